//! TLS: a server's [`Certificate`], and a client's [`Trust`]. Both follow their files without a restart.

mod certificate;
mod pem;
mod trust;
mod vetting;

use std::net::IpAddr;
use std::sync::Arc;

pub use certificate::{Certificate, CertificateFiles};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
pub use trust::Trust;
pub(crate) use trust::{explain, is_awaiting_renewal};

/// The first byte that a client of TLS sends.
pub(crate) const HANDSHAKE_RECORD: u8 = 22;

/// Whether what is sent to `address` stays on this machine, and so needs no encryption.
pub fn is_loopback(address: IpAddr) -> bool {
    address.to_canonical().is_loopback()
}

#[allow(deprecated, reason = "links use ring too; the post-quantum one is a long build in C")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}
