//! Keeps idle courier links open to one builder of a local network, as the relays of a far larger
//! network would. Each has the real [`Peers`] behind it and asks for heartbeats.
//! It prints what they exchange. `tools/many-couriers` measures the builder meanwhile.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_daemon::config::NetworkFile;
use ferro_relay::Outbox;
use ferro_relay::peers::{Membership, Peers, Settings};
use ferro_transport::{Config, Event, Identity, Transport};
use ferro_wire::courier::{CourierMessage, ParcelId, Priority, Question};
use ferro_wire::heartbeat::{HeartbeatMessage, Nonce};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{LinkId, Message, Moment};
use tokio::time::timeout_at;

/// The links take turns, so that they dial and tick at different times.
const STEP: Duration = Duration::from_millis(1);
const STEPS_PER_TICK: usize = 1_000;
const STEPS_PER_ROUND: usize = 3_000;

#[derive(Parser)]
struct Args {
    /// The network file
    network: PathBuf,
    /// The builder's place in that file
    builder: usize,
    links: usize,
    /// Have each check one package every three seconds, as if it carried that
    #[arg(long)]
    carrying: bool,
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
    let question = Question::new(ParcelId { priority: Priority(0), serial: 0 }, &package);

    for step in 0.. {
        let now = Moment::START + STEP * step as u32;
        if relays.len() < args.links {
            let settings = Settings { outbound: 0, ..Settings::default() };
            let mut relay = Peers::new(settings, me.clone(), &[], [0; 32], now);
            relay.handle_dial(&mut outbox, now, LinkId(step as u64), builder);
            transport.dial(LinkId(step as u64), builder);
            relays.push(relay);
        }
        for relay in relays.iter_mut().skip(step % STEPS_PER_TICK).step_by(STEPS_PER_TICK) {
            relay.handle_timeout(&mut outbox, now, |_| 0);
        }
        let due = (step % STEPS_PER_ROUND..relays.len()).step_by(STEPS_PER_ROUND);
        for link in due.filter(|link| args.carrying && *link < step) {
            outbox
                .send(LinkId(link as u64), CourierMessage::Check(Vec::from_iter(question.clone())));
        }
        loop {
            std::iter::from_fn(|| outbox.poll()).for_each(|action| transport.apply(action));
            let step_ends = transport.instant(now + STEP);
            let Ok(event) = timeout_at(step_ends, transport.next_event()).await else { break };
            *heard.entry(handle(event, &mut relays, &mut outbox, now)).or_default() += 1;
        }
        if (step + 1) % (10 * STEPS_PER_TICK) == 0 {
            println!("{} links, in ten seconds: {:?}", args.links, std::mem::take(&mut heard));
        }
    }
}

/// Does what a relay would, and names the event.
fn handle(event: Event, relays: &mut [Peers], outbox: &mut Outbox, now: Moment) -> &'static str {
    match event {
        Event::Up { link, remote, .. } => {
            relays[link.0 as usize].handle_link_up(outbox, now, link, remote);
            outbox.send(link, HeartbeatMessage::Ask(Nonce::default(), !0));
            "opened"
        }
        Event::Message { link, message: Message::Peer(message) } => {
            let name = if matches!(message, PeerMessage::Hello(_)) { "greetings" } else { "pings" };
            relays[link.0 as usize].handle_message(outbox, now, link, message);
            name
        }
        Event::Message { link, message } => {
            relays[link.0 as usize].handle_traffic(link);
            match message {
                Message::Heartbeat(_) => "heartbeats",
                Message::Courier(CourierMessage::Checked(_)) => "checks",
                _ => "others",
            }
        }
        _ => "lost",
    }
}
