//! From an address, or an accepted socket, to an encrypted channel with a known peer.
//!
//! No round trip is spent on negotiation. The dialler's first message
//! leaves right behind the last of Noise's three, and arrives two and a half round trips after the
//! dial.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ferro_wire::{Contact, NodeId};
use futures::future::BoxFuture;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, sleep};

use crate::channel::Channel;
use crate::cipher::Cipher;
use crate::noise::{Credentials, Opening, Remote};
use crate::pass::{Pass, PassMaker};
use crate::socket::{self, Meter};
use crate::{Config, Identity, LinkError};

/// A handshake under way.
pub(crate) type Handshake = BoxFuture<'static, Result<Milestone, LinkError>>;

/// How far a handshake has got.
pub(crate) enum Milestone {
    /// A dial's socket has connected, which took this long.
    Reached(Duration, Handshake),
    /// A caller's first message is in. The rest is costly, and waits for a turn of its own.
    Opened(Option<Pass>, Handshake),
    Done(Remote, Box<Channel>),
}

/// Starts handshakes in one node's name.
pub(crate) struct Handshaker {
    credentials: Arc<Credentials>,
    source: Option<IpAddr>,
    passes: HashMap<NodeId, Arc<PassMaker>>,
}

impl Handshaker {
    pub(crate) fn new(identity: &Identity, config: &Config) -> Self {
        let credentials =
            Arc::new(Credentials::new(identity, Cipher::of_this_host(), config.compact));
        Self {
            credentials,
            source: config.source,
            passes: PassMaker::for_builders(&config.builders),
        }
    }

    pub(crate) fn dial(&self, contact: Contact, meter: Arc<Meter>, one_way: Duration) -> Handshake {
        let (credentials, source) = (Arc::clone(&self.credentials), self.source);
        let passes = self.passes.get(&contact.id).cloned();
        Box::pin(async move {
            let began = Instant::now();
            if !one_way.is_zero() {
                // TCP's own round trip.
                sleep(2 * one_way).await;
            }
            let socket = socket::prepare(connect(contact.address, source).await?, meter, one_way)?;
            let rest = Box::pin(async move {
                let (remote, channel) =
                    credentials.initiate(socket, contact.id, passes.as_deref()).await?;
                Ok(Milestone::Done(remote, Box::new(channel)))
            });
            Ok(Milestone::Reached(began.elapsed(), rest))
        })
    }

    pub(crate) fn accept(&self, stream: TcpStream, meter: Arc<Meter>) -> Handshake {
        let credentials = Arc::clone(&self.credentials);
        Box::pin(async move {
            let mut socket = socket::prepare(stream, meter, Duration::ZERO)?;
            let opening = Opening::receive(&mut socket).await?;
            let pass = opening.pass();
            let rest = Box::pin(async move {
                let (remote, channel) = credentials.respond(socket, opening).await?;
                Ok(Milestone::Done(remote, Box::new(channel)))
            });
            Ok(Milestone::Opened(pass, rest))
        })
    }
}

/// One socket serves a whole dial, and TCP repeats its first packet. More would each cost an overloaded
/// listener's network several packets: see `journal/silent-builders.md`.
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
