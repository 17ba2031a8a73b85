//! Every kind of message, empty, at its largest, repeated and out of order, on every kind of link.
//!
//! `FERRO_SEED` draws other samples.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::time::{Duration, Instant};

use bitcoin::hex::FromHex;
use ferro_attack::connection::hello;
use ferro_attack::oddities::{extremes, kinds, sample};
use ferro_chain::{Block, BuilderKey, Tx};
use ferro_daemon::config::Secret;
use ferro_launcher::Directory;
use ferro_transport::{Config, Event, Identity, Transport};
use ferro_wire::gossip::{GossipMessage, Salt};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{Contact, LinkId, Message, Purpose};
use futures_util::future::join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::harness::{Network, Node, PATIENCE, RUNTIME, payment, rescue};

const SAMPLES_OF_EACH_KIND: usize = 3;
/// Each is followed by a ping, and a node answers only four of those at once.
const MESSAGES_PER_LINK: usize = 3;
const MESSAGES_PER_BATCH: usize = 100;
const LINKS_AT_ONCE: usize = 8;
const PING_AGAIN: Duration = Duration::from_millis(500);

/// How a stranger comes to have a link.
#[derive(Clone, Copy, Debug)]
enum Way {
    Dials(Purpose),
    IsDialled,
    NeverGreets,
}

#[test]
fn no_odd_message_stops_a_relay_or_a_builder() {
    let seed = std::env::var("FERRO_SEED").map_or(1, |seed| seed.parse().unwrap());
    let rng = &mut SmallRng::seed_from_u64(seed);
    let network = Network::start("--nodes 3 --builders 2");
    let (confirmed, pooled) = (payment(0, 1_000), rescue(1, 2, 5_000));
    let block = network[0].mine_only([&confirmed]);
    network.until_all("the block", |node| node.tip() == block);
    network[2].accept(&pooled);
    network.until_all("the package", |node| node.holds(&pooled));

    let directory = Directory::new(network.dir()).unwrap();
    let params = directory.network_file().unwrap().chain_params();
    let secret = directory.config(&network[0].entry.name).unwrap().secret;
    let bytes = Vec::from_hex(network[0].call("getblock", json!([block, 0])).as_str().unwrap());
    let key = BuilderKey::new(&secret.0, &params).unwrap();
    let block = Block::decode_and_sign(&bytes.unwrap(), &key).unwrap();

    let txs = [&[confirmed, payment(3, 1_000)][..], &pooled].concat();
    let dead_end = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let mut messages = odd_messages(&block, &txs, rng);
    messages.iter_mut().for_each(|message| point_at(dead_end.local_addr().unwrap(), message));
    messages.shuffle(rng);
    println!("FERRO_SEED={seed}: {} messages of {} kinds", messages.len(), kinds().len());

    let (contacts, id) =
        (directory.contacts().unwrap(), directory.network_file().unwrap().network().id);
    let door = |index: usize, way| Door {
        node: &network[index],
        contact: contacts[index],
        network: id,
        way,
    };
    let (builder, relay) = (0, 2);
    let messages = &messages;
    let as_peer = [builder, relay].map(|index| async move {
        let tolerated = door(index, Way::Dials(Purpose::Gossip)).try_all(messages).await;
        // A node is slow to dial, and waits for a greeting. So these get fewer.
        door(index, Way::IsDialled).try_together(&tolerated).await;
        let ungreeted = messages.chunks(2).take(2 * LINKS_AT_ONCE);
        join_all(ungreeted.map(|pair| door(index, Way::NeverGreets).try_each(pair))).await;
    });
    let as_sender = [Purpose::Courier, Purpose::Rescue]
        .map(|purpose| door(builder, Way::Dials(purpose)).try_all(messages));
    RUNTIME.block_on(join_all(as_sender));
    RUNTIME.block_on(join_all(as_peer));

    let package = rescue(4, 5, 5_000);
    network[2].accept(&package);
    network.until_all("a rescue", |node| node.holds(&package));
    network.mine(1);
    assert_eq!(network[2].status(&package[1])["state"], "confirmed");
}

fn odd_messages(block: &Block, txs: &[Tx], rng: &mut SmallRng) -> Vec<Message> {
    let mut words = vec![vec![1, 0, 0, 0], vec![0; 8], vec![0; 32]];
    words.push(AsRef::<[u8]>::as_ref(&block.hash()).to_vec());
    words.push(block.header().encode().to_vec());
    let outline = block.outline().encode();
    words.push([&(outline.len() as u32).to_le_bytes(), &outline[..]].concat());
    words.extend(txs.iter().map(|tx| AsRef::<[u8]>::as_ref(&tx.txid())[..8].to_vec()));
    let mut messages = Vec::new();
    for kind in kinds() {
        let samples = (0..10_000).filter_map(|_| sample(kind, &words, txs, rng));
        let mut samples = Vec::from_iter(samples.take(10 * SAMPLES_OF_EACH_KIND));
        assert!(!samples.is_empty(), "no message of kind {kind:?} was found");
        // Lengths tell a kind's forms apart, and the longest has something in each of its lists.
        samples.sort_by_key(Message::encoded_len);
        let spread = samples.iter().rev().step_by(10);
        let start = messages.len();
        for message in spread.flat_map(extremes) {
            if !messages[start..].contains(&message) {
                messages.push(message);
            }
        }
    }
    messages
}

/// Nodes dial the addresses that they are told of, so those must all be the test's own.
fn point_at(address: SocketAddr, message: &mut Message) {
    match message {
        Message::Peer(PeerMessage::Hello(hello)) => hello.listen_port = address.port(),
        Message::Peer(PeerMessage::Contacts(contacts)) => {
            contacts.iter_mut().for_each(|contact| contact.address = address);
        }
        _ => {}
    }
}

/// One kind of link to one node.
#[derive(Clone, Copy)]
struct Door<'a> {
    node: &'a Node,
    contact: Contact,
    network: u64,
    way: Way,
}

impl Door<'_> {
    /// Sends each message twice running, and then all that were tolerated together. Returns those.
    async fn try_all(self, messages: &[Message]) -> Vec<&Message> {
        let shares = messages.chunks(messages.len().div_ceil(LINKS_AT_ONCE));
        let tolerated = join_all(shares.map(|share| self.try_each(share))).await.concat();
        println!("{} tolerates {} on {:?}", self.node.entry.name, tolerated.len(), self.way);
        assert!(tolerated.len() > 20, "hardly anything got past the greeting");
        self.try_together(&tolerated).await;
        tolerated
    }

    /// Sends the short ones in the opposite order, and without waiting. Long ones would have the link paused.
    async fn try_together(self, messages: &[&Message]) {
        let short = Vec::from_iter(
            messages.iter().copied().filter(|message| message.encoded_len() < 4_096),
        );
        for batch in short.chunks(MESSAGES_PER_BATCH) {
            self.open().await.is_tolerated(batch.iter().rev().copied()).await;
        }
    }

    async fn try_each(self, messages: &[Message]) -> Vec<&Message> {
        let (mut left, mut tolerated) = (messages.iter().peekable(), Vec::new());
        while left.peek().is_some() {
            let mut stranger = self.open().await;
            for message in left.by_ref().take(MESSAGES_PER_LINK) {
                if !stranger.is_tolerated([message, message]).await {
                    break;
                }
                tolerated.push(message);
            }
        }
        tolerated
    }

    async fn open(self) -> Stranger {
        let tries = async {
            loop {
                if let Some(stranger) = self.try_to_open().await {
                    return stranger;
                }
                let answer = self.node.client.call::<Value>("uptime", json!([])).await;
                answer.unwrap_or_else(|error| {
                    panic!("{} has stopped: {error}", self.node.entry.name)
                });
            }
        };
        timeout(PATIENCE, tries).await.unwrap_or_else(|_| panic!("no link: {:?}", self.way))
    }

    async fn try_to_open(self) -> Option<Stranger> {
        let identity = Identity::from_secret(Secret::random().0);
        let mut stranger =
            Stranger { transport: Transport::new(&identity, Config::default()), ping: 1 << 30 };
        if let Way::IsDialled = self.way {
            let address = stranger.transport.listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
            let call = json!([Contact { id: identity.id(), address }.to_string(), "onetry"]);
            self.node.client.call::<Value>("addnode", call).await.ok()?;
            let Event::Incoming(incoming) = stranger.transport.next_event().await else {
                return None;
            };
            stranger.transport.accept(Stranger::LINK, incoming);
        } else {
            stranger.transport.dial(Stranger::LINK, self.contact);
        }
        stranger.wait_for(|event| matches!(event, Event::Up { .. })).await?;
        let purpose = match self.way {
            Way::Dials(purpose) => purpose,
            Way::IsDialled => Purpose::Gossip,
            Way::NeverGreets => return Some(stranger),
        };
        let open = (purpose == Purpose::Gossip).then(|| GossipMessage::Open(Salt(1)).into());
        let greeting = Vec::from_iter([hello(self.network, purpose)].into_iter().chain(open));
        stranger.is_tolerated(&greeting).await.then_some(stranger)
    }
}

/// A new identity, with one link.
struct Stranger {
    transport: Transport,
    /// The number of its last ping. Odd pings have small or very large ones.
    ping: u32,
}

impl Stranger {
    const LINK: LinkId = LinkId(1);

    /// Whether the link is still up once the node has read these.
    async fn is_tolerated(&mut self, messages: impl IntoIterator<Item = &Message>) -> bool {
        messages.into_iter().for_each(|message| self.transport.send(Self::LINK, message));
        self.ping += 1;
        let (pong, start) = (Message::from(PeerMessage::Pong(self.ping)), Instant::now());
        let is_pong =
            |event: &Event| matches!(event, Event::Message { message, .. } if *message == pong);
        while start.elapsed() < PATIENCE {
            self.transport.send(Self::LINK, &PeerMessage::Ping(self.ping).into());
            if let Ok(answer) = timeout(PING_AGAIN, self.wait_for(is_pong)).await {
                return answer.is_some();
            }
        }
        panic!("the node neither answers nor hangs up");
    }

    /// Gives nothing if the link ends first.
    async fn wait_for(&mut self, is_awaited: impl Fn(&Event) -> bool) -> Option<()> {
        loop {
            self.transport.flush();
            match self.transport.next_event().await {
                event if is_awaited(&event) => return Some(()),
                Event::Down { .. } => return None,
                Event::Malformed { error, .. } => panic!("the node sent no message: {error}"),
                Event::Incoming(_)
                | Event::Up { .. }
                | Event::Message { .. }
                | Event::Drained { .. } => {}
            }
        }
    }
}
