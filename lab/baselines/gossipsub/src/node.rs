//! One gossipsub node: TCP, Noise and yamux on one thread, with the library's default mesh.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use cpu_time::ProcessTime;
use ferro_transport::Latency;
use ferro_wire::NodeId;
use futures::StreamExt;
use libp2p::core::ConnectedPoint;
use libp2p::core::upgrade::Version;
use libp2p::gossipsub::{self, Behaviour, IdentTopic, MessageAuthenticity, MessageId};
use libp2p::identity::Keypair;
use libp2p::multiaddr::Protocol;
use libp2p::swarm::{self, SwarmEvent};
use libp2p::{Multiaddr, Swarm, Transport, noise, tcp, yamux};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep_until};

use crate::socket::{self, Meter};
use crate::{Args, WARM_UP};

/// How long after the traffic a message may still arrive: past gossipsub's five-second history.
const GRACE: Duration = Duration::from_secs(6);

/// What one node saw, from the start of the traffic.
#[derive(Serialize, Deserialize)]
pub struct Record {
    /// For each submission, from when it was due until it arrived with the right bytes.
    pub took_s: Vec<Option<f64>>,
    pub links: usize,
    pub cpu_s: f64,
    pub received_bytes: u64,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: &Args, index: usize, start: SystemTime) -> anyhow::Result<Record> {
    let traffic = args.traffic();
    // A package is one message, so a parent never travels without its child.
    let bodies: Vec<Vec<u8>> = traffic
        .iter()
        .map(|it| it.txs.iter().flat_map(|tx| tx.bytes()).copied().collect())
        .collect();
    let by_id: HashMap<MessageId, usize> = bodies.iter().map(|it| id_of(it)).zip(0..).collect();
    let start = Instant::now() + start.duration_since(SystemTime::now())?;
    let due = |at: usize| start + Duration::from_micros(traffic[at].scheduled_us);

    let (meter, topic) = (Arc::new(Meter::default()), IdentTopic::new("tx"));
    let mut swarm = new_swarm(args, index, meter.clone())?;
    swarm.behaviour_mut().subscribe(&topic)?;
    swarm.listen_on(address_of(args, index))?;
    idle_until(&mut swarm, start - WARM_UP * 2 / 3).await;
    for (_, to) in links(args).into_iter().filter(|(from, _)| *from == index) {
        swarm.dial(address_of(args, to))?;
    }
    idle_until(&mut swarm, start).await;

    let (cpu, received_before) = (ProcessTime::now(), meter.read().received_bytes);
    let links = swarm.connected_peers().count();
    let mut took_s = vec![None; traffic.len()];
    let mut own = (0..traffic.len()).filter(|&at| traffic[at].entry_node == index).peekable();
    let end = start + Duration::from_secs(args.seconds) + GRACE;
    let mut alarm = std::pin::pin!(sleep_until(own.peek().map_or(end, |&at| due(at))));
    loop {
        let at = tokio::select! {
            () = &mut alarm => {
                let Some(at) = own.next() else { break };
                alarm.as_mut().reset(own.peek().map_or(end, |&at| due(at)));
                // A message that full queues turn away is reported as never having arrived.
                drop(swarm.behaviour_mut().publish(topic.clone(), bodies[at].clone()));
                at
            }
            event = swarm.select_next_some() => match event {
                SwarmEvent::Behaviour(gossipsub::Event::Message { message_id, .. }) => {
                    by_id[&message_id]
                }
                _ => continue,
            },
        };
        took_s[at].get_or_insert(due(at).elapsed().as_secs_f64());
    }
    let received_bytes = meter.read().received_bytes - received_before;
    Ok(Record { took_s, links, cpu_s: cpu.elapsed().as_secs_f64(), received_bytes })
}

fn new_swarm(args: &Args, index: usize, meter: Arc<Meter>) -> anyhow::Result<Swarm<Behaviour>> {
    let mut config = gossipsub::ConfigBuilder::default();
    config
        .validation_mode(gossipsub::ValidationMode::Anonymous)
        .max_transmit_size(512 << 10)
        .message_id_fn(|message| id_of(&message.data));
    if index >= args.honest() {
        // A message is then forwarded once it has been approved, and none ever is.
        config.validate_messages();
    }
    let behaviour = Behaviour::new(MessageAuthenticity::Anonymous, config.build()?)
        .map_err(anyhow::Error::msg)?;

    let (key, first_port) = (Keypair::generate_ed25519(), args.first_port);
    let transport = tcp::tokio::Transport::new(tcp::Config::default())
        .and_then(move |stream, ends| async move {
            let one_way = match ends {
                ConnectedPoint::Dialer { address, .. } => match address.iter().nth(1) {
                    Some(Protocol::Tcp(port)) => delay_between(index, (port - first_port).into()),
                    _ => unreachable!("every address has a port"),
                },
                ConnectedPoint::Listener { .. } => Duration::ZERO,
            };
            socket::prepare(stream.0, meter, one_way)
        })
        .upgrade(Version::V1)
        .authenticate(noise::Config::new(&key)?)
        .multiplex(yamux::Config::default())
        .boxed();
    let config = swarm::Config::with_tokio_executor().with_idle_connection_timeout(WARM_UP * 100);
    Ok(Swarm::new(transport, behaviour, key.public().to_peer_id(), config))
}

/// Who dials whom. In each round, every node picks one that it has no link with yet.
fn links(args: &Args) -> Vec<(usize, usize)> {
    let mut rng = StdRng::seed_from_u64(args.seed);
    let mut links = Vec::new();
    for from in (0..args.outbound).flat_map(|_| 0..args.nodes) {
        let is_new = |&to: &usize| {
            to != from && !links.contains(&(from, to)) && !links.contains(&(to, from))
        };
        let chosen = (0..args.nodes).filter(is_new).choose(&mut rng);
        links.extend(chosen.map(|to| (from, to)));
    }
    links
}

async fn idle_until(swarm: &mut Swarm<Behaviour>, until: Instant) {
    swarm.take_until(sleep_until(until)).for_each(async |_| ()).await;
}

/// Neighbouring numbers sit in different regions.
fn delay_between(a: usize, b: usize) -> Duration {
    Latency::World.one_way(NodeId([a as u8; 32]), NodeId([b as u8; 32]))
}

fn address_of(args: &Args, index: usize) -> Multiaddr {
    let port = args.first_port + index as u16;
    Multiaddr::from(std::net::Ipv4Addr::LOCALHOST).with(Protocol::Tcp(port))
}

/// Twenty bytes of the content's hash, as in Ethereum.
fn id_of(body: &[u8]) -> MessageId {
    MessageId::new(&Sha256::digest(body)[..20])
}
