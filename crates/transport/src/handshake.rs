//! From an address, or an accepted socket, to an encrypted channel with a known peer.
//!
//! Both ends know what they will speak, so nothing is negotiated. The dialler's first message
//! leaves right behind the last of Noise's three, and arrives two and a half round trips after the
//! dial.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ferro_relay::{Contact, NodeId};
use futures::future::BoxFuture;
use libp2p_core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade};
use tokio::net::{TcpSocket, TcpStream};

use crate::identity::node_id;
use crate::socket::{self, Meter, Socket};
use crate::{Identity, LinkError};

/// Mixed into the handshake, so that it fails with anything that frames its bytes differently.
const PROLOGUE: &[u8] = b"ferro link 1";

/// An encrypted byte stream.
pub(crate) type Channel = libp2p_noise::Output<Box<dyn Socket>>;

/// A handshake under way.
pub(crate) type Handshake = BoxFuture<'static, Result<(NodeId, Channel), LinkError>>;

/// Starts handshakes in one node's name.
pub(crate) struct Handshaker {
    noise: libp2p_noise::Config,
    source: Option<IpAddr>,
}

impl Handshaker {
    pub(crate) fn new(identity: &Identity, source: Option<IpAddr>) -> Self {
        let noise = libp2p_noise::Config::new(&identity.keypair()).expect("ed25519 always signs");
        Self { noise: noise.with_prologue(PROLOGUE.to_vec()), source }
    }

    pub(crate) fn dial(&self, contact: Contact, meter: Arc<Meter>, one_way: Duration) -> Handshake {
        let (noise, source) = (self.noise.clone(), self.source);
        Box::pin(async move {
            if !one_way.is_zero() {
                // TCP's own round trip.
                tokio::time::sleep(2 * one_way).await;
            }
            let socket = socket::prepare(connect(contact.address, source).await?, meter, one_way)?;
            let (peer, channel) = noise.upgrade_outbound(socket, "").await?;
            let id =
                node_id(peer).filter(|id| *id == contact.id).ok_or(LinkError::WrongIdentity)?;
            Ok((id, channel))
        })
    }

    pub(crate) fn accept(&self, stream: TcpStream, meter: Arc<Meter>) -> Handshake {
        let noise = self.noise.clone();
        Box::pin(async move {
            let socket = socket::prepare(stream, meter, Duration::ZERO)?;
            let (peer, channel) = noise.upgrade_inbound(socket, "").await?;
            Ok((node_id(peer).ok_or(LinkError::WrongIdentity)?, channel))
        })
    }
}

async fn connect(address: SocketAddr, source: Option<IpAddr>) -> std::io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let kind = |ip: IpAddr| (ip.is_ipv4(), ip.is_loopback());
    // Binding takes a port out of use for every other connection, so it is not done needlessly.
    let is_needed =
        |source: &IpAddr| kind(*source) == kind(address.ip()) && *source != address.ip();
    if let Some(source) = source.filter(is_needed) {
        socket.bind(SocketAddr::new(source, 0))?;
    }
    socket.connect(address).await
}
