//! Keeps idle courier links open to one builder of a local network, as the relays of a far larger
//! network would. Each has the real [`Peers`] behind it and asks for heartbeats.
//! One that is lost is dialled again as soon as a courier with a package would.
//! It prints what they exchange. `lab/tools/many-couriers` measures the builder meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_daemon::config::NetworkFile;
use ferro_relay::peers::{Membership, Peers, Settings};
use ferro_relay::{Backoff, Outbox};
use ferro_transport::{Config, Event, Identity, Transport};
use ferro_wire::carry::{Body, Request};
use ferro_wire::courier::{CourierMessage, ParcelId, Priority, Question};
use ferro_wire::heartbeat::{HeartbeatMessage, Nonce};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{LinkId, Message, Moment, Purpose};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::timeout_at;

/// The links take turns, so that they dial and tick at different times.
const STEP: Duration = Duration::from_millis(1);
const STEPS_PER_TICK: usize = 1_000;
const STEPS_PER_ROUND: usize = 3_300;
const LONGEST_WAIT: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Args {
    /// The network file
    network: PathBuf,
    /// The builder's place in that file
    builder: usize,
    links: usize,
    /// Have each check one package in each round, as if it carried that
    #[arg(long)]
    carrying: bool,
    /// Have each ask for a signed receipt in each round, as if a neighbour had a payment open
    #[arg(long)]
    paying: bool,
    /// Open this many links for rescues too
    #[arg(long, default_value_t = 0)]
    rescue_links: usize,
}

struct Relay {
    peers: Peers,
    /// Present once the builder has greeted it.
    link: Option<LinkId>,
    backoff: Backoff,
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args = Args::parse();
    let network = Arc::new(NetworkFile::load(&args.network).unwrap().network());
    let builder = network.published[args.builder];
    assert!(builder.address.ip().is_loopback(), "only for a network on this machine");
    ferro_daemon::raise_file_limit();
    let identity = Identity::from_secret([1; 32]);
    let me = Membership { id: identity.id(), listen_port: 0, network };
    let mut transport = Transport::new(&identity, Config::default());
    let (mut relays, mut outbox) = (Vec::new(), Outbox::default());
    let mut heard = BTreeMap::<_, usize>::new();
    let package = [0, 1].map(|coin| TxBuilder::new([Utxo::genesis(coin)]).build());
    let questions =
        Vec::from_iter(Question::new(ParcelId { priority: Priority(0), serial: 0 }, &package));
    let (mut owners, mut dials, mut rng) =
        (BTreeMap::new(), BTreeSet::new(), SmallRng::seed_from_u64(1));
    let (count, mut linked) = (args.links + args.rescue_links, 0);

    for step in 0.. {
        let now = Moment::START + STEP * step as u32;
        if relays.len() < count {
            let settings = Settings { outbound: 0, ..Settings::default() };
            let peers = Peers::new(settings, me.clone(), &[], [0; 32], now);
            relays.push(Relay { peers, link: None, backoff: Backoff::default() });
            dials.insert((now, step));
        }
        for (_, at) in dials.extract_if(..(now + STEP, 0), |_| true) {
            let link = if at < args.links {
                outbox.dial(builder)
            } else {
                outbox.dial_for_rescues(builder)
            };
            relays[at].peers.handle_dial(&mut outbox, now, link, builder);
            owners.insert(link, at);
        }
        for relay in relays.iter_mut().skip(step % STEPS_PER_TICK).step_by(STEPS_PER_TICK) {
            relay.peers.handle_timeout(&mut outbox, now, |_| 0);
        }
        let due =
            relays.iter().take(args.links).skip(step % STEPS_PER_ROUND).step_by(STEPS_PER_ROUND);
        for link in due.filter_map(|relay| relay.link) {
            args.ask(link, &questions, &mut outbox);
        }
        loop {
            std::iter::from_fn(|| outbox.poll()).for_each(|action| transport.apply(action));
            let step_ends = transport.instant(now + STEP);
            let Ok(event) = timeout_at(step_ends, transport.next_event()).await else { break };
            let (Event::Up { link, .. } | Event::Message { link, .. } | Event::Down { link, .. }) =
                event
            else {
                continue;
            };
            let relay = &mut relays[owners[&link]];
            if matches!(event, Event::Down { .. }) {
                dials
                    .insert((now + relay.backoff.next_wait(LONGEST_WAIT, &mut rng), owners[&link]));
            }
            let was_linked = relay.link.is_some();
            *heard.entry(relay.handle(link, event, &mut outbox, now)).or_default() += 1;
            linked = linked + usize::from(relay.link.is_some()) - usize::from(was_linked);
            if linked == count && !was_linked {
                println!("all linked");
            }
        }
        if (step + 1) % (10 * STEPS_PER_TICK) == 0 {
            println!("{} links, in ten seconds: {:?}", args.links, std::mem::take(&mut heard));
        }
    }
}

impl Args {
    /// Sends one link's questions of a round.
    fn ask(&self, link: LinkId, questions: &[Question], outbox: &mut Outbox) {
        if self.carrying {
            outbox.send(link, CourierMessage::Check(questions.to_vec()));
        }
        if self.paying {
            let request = Request::patient(1 << self.builder, Body::Questions(questions.into()));
            outbox.send(link, Request { asker: link.0, ..request });
        }
    }
}

impl Relay {
    /// Does what a relay would, and names the event.
    fn handle(
        &mut self,
        link: LinkId,
        event: Event,
        outbox: &mut Outbox,
        now: Moment,
    ) -> &'static str {
        match event {
            Event::Up { remote, .. } => {
                self.peers.handle_link_up(outbox, now, link, remote);
                "opened"
            }
            Event::Message { message: Message::Peer(message), .. } => {
                let is_greeting = matches!(message, PeerMessage::Hello(_));
                self.peers.handle_message(outbox, now, link, message);
                if !is_greeting {
                    return "pings";
                } else if self
                    .peers
                    .info(link)
                    .is_some_and(|info| info.peer.purpose == Purpose::Courier)
                {
                    outbox.send(link, HeartbeatMessage::Ask(Nonce::default(), !0));
                }
                (self.link, self.backoff) = (Some(link), Backoff::default());
                "greetings"
            }
            Event::Message { message, .. } => {
                self.peers.handle_traffic(link);
                match message {
                    Message::Heartbeat(_) => "heartbeats",
                    Message::Courier(CourierMessage::Checked(_)) => "checks",
                    Message::Carry(_) => "statements",
                    _ => "others",
                }
            }
            _ => {
                self.peers.handle_link_down(now, link, None);
                self.link = None;
                "lost"
            }
        }
    }
}
