//! TLS for LDK's RPC client, which has none: it calls a port on loopback, and this passes the bytes on.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

/// Returns the address to give [`Ferro::new`](crate::Ferro::new), which works for as long as the runtime does.
/// It fails unless a server answers at `host`, with a certificate that an authority in `ca_pem` has signed.
pub async fn tunnel(host: &str, port: u16, ca_pem: &[u8]) -> anyhow::Result<SocketAddr> {
    let mut roots = RootCertStore::empty();
    for authority in CertificateDer::pem_slice_iter(ca_pem) {
        roots.add(authority?)?;
    }
    #[allow(deprecated, reason = "the post-quantum provider is a long build in C")]
    let provider = Arc::new(ring::default_provider());
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let (connector, name) =
        (TlsConnector::from(Arc::new(config)), ServerName::try_from(host.to_owned())?);
    let dial = move || {
        let (connector, name) = (connector.clone(), name.clone());
        async move {
            let stream = TcpStream::connect((&*name.to_str(), port)).await?;
            stream.set_nodelay(true)?;
            connector.connect(name, stream).await
        }
    };
    dial().await?;

    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        loop {
            let Ok((mut near, _)) = listener.accept().await else { continue };
            let far = dial();
            tokio::spawn(async move {
                let mut far =
                    far.await.inspect_err(|error| tracing::warn!("cannot reach ferro: {error}"))?;
                near.set_nodelay(true)?;
                copy_bidirectional(&mut near, &mut far).await
            });
        }
    });
    Ok(address)
}
