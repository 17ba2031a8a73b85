//! What a beacon costs a builder. `node`'s tests have listeners and beacons together.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{AcceptAllVerifier, BuilderKey, ChainParams, ChainView, MemoryView};
use ferro_pool::{Limits, Options, Pool};
use ferro_wire::courier::Report;
use ferro_wire::heartbeat::{Heartbeat, HeartbeatMessage, Nonce};
use ferro_wire::{LinkId, Message, Moment};

use super::Beacon;
use crate::{LinkAction, Outbox};

const SECRET: [u8; 32] = [1; 32];

struct Builder {
    beacon: Beacon,
    pool: Pool,
    now: Moment,
}

fn params() -> ChainParams {
    ChainParams { builders: [BuilderKey::public_key(&SECRET)].into(), ..ChainParams::default() }
}

fn nonce_of(link: LinkId) -> Nonce {
    Nonce(u128::from(link.0).to_le_bytes())
}

impl Builder {
    fn asked_by(listeners: u64) -> Self {
        let (key, now) = (BuilderKey::new(&SECRET, &params()).unwrap(), Moment::START);
        let mut beacon = Beacon::new(key, 0, MemoryView::new().tip().into(), now);
        (0..listeners).map(LinkId).for_each(|link| beacon.handle_ask(link, nonce_of(link)));
        let limits = Limits { block_vbytes: 1_000, ..Limits::default() };
        Self { beacon, pool: Pool::new(limits, Arc::new(AcceptAllVerifier), 1), now }
    }

    /// Returns what it sends in this time, as it reads at the other end.
    fn run_ms(&mut self, ms: u64) -> Vec<(LinkId, HeartbeatMessage)> {
        let (end, mut outbox) = (self.now + Duration::from_millis(ms), Outbox::default());
        while self.beacon.poll_timeout(&self.pool) < end {
            self.now = self.beacon.poll_timeout(&self.pool).max(self.now);
            self.beacon.advance(&self.pool, &mut outbox, self.now);
        }
        self.now = end;
        let read = |action| {
            let LinkAction::Send { link, message } = action else { panic!("{action:?}") };
            let mut bytes = Vec::new();
            message.encode(&mut bytes);
            let Ok(Message::Heartbeat(message)) = Message::decode(&bytes) else { panic!() };
            (link, message)
        };
        std::iter::from_fn(|| outbox.poll()).map(read).collect()
    }

    fn beats_ms(&mut self, ms: u64) -> Vec<(LinkId, Arc<Heartbeat>)> {
        let beat = |(link, message)| match message {
            HeartbeatMessage::Beat(heartbeat) => (link, heartbeat),
            other => panic!("{other:?}"),
        };
        self.run_ms(ms).into_iter().map(beat).collect()
    }
}

#[test]
fn fields_of_a_later_release_are_signed_and_survive_being_passed_on() {
    let Some((_, HeartbeatMessage::Answer(plain, _))) = Builder::asked_by(1).run_ms(1).pop() else {
        panic!("it did not answer");
    };
    let forged = Heartbeat { later_fields: vec![7; 9], ..Heartbeat::clone(&plain) };
    assert!(!forged.is_genuine(&params()));
    let later = forged.signed_by(&BuilderKey::new(&SECRET, &params()).unwrap());
    let (mut message, mut bytes) = (Message::from(HeartbeatMessage::Beat(later.into())), vec![]);
    for _hop in 0..2 {
        bytes.clear();
        message.encode(&mut bytes);
        message = Message::decode(&bytes).unwrap();
    }
    let Message::Heartbeat(HeartbeatMessage::Beat(heard)) = message else { panic!("{message:?}") };
    assert!(heard.is_genuine(&params()));
    assert_eq!((heard.status, &heard.later_fields[..]), (plain.status, &[7; 9][..]));
}

#[test]
fn a_few_signatures_answer_thousands_of_questions() {
    let (mut answered, mut signatures) = (BTreeSet::new(), BTreeSet::new());
    for (link, message) in Builder::asked_by(12_001).run_ms(3_000) {
        if let HeartbeatMessage::Answer(heartbeat, proof) = message {
            assert_eq!((proof.nonce, proof.root()), (nonce_of(link), heartbeat.root));
            assert!(!signatures.insert(heartbeat.signature) || heartbeat.is_genuine(&params()));
            assert!(answered.insert(link));
        }
    }
    assert_eq!((answered.len(), signatures.len()), (12_001, 121));
}

#[test]
fn every_listener_hears_of_a_change_at_a_bounded_pace() {
    let mut builder = Builder::asked_by(4_100);
    builder.run_ms(2_500);
    let tx = TxBuilder::new([Utxo::genesis(0)]).pad(3_000).fee_sat(30_000).build();
    builder.pool.submit(&[tx], &MemoryView::new(), Options::default()).unwrap();
    let report = Report::of(&builder.pool);

    let (first, rest) = (builder.beats_ms(1_000), builder.beats_ms(1_100));
    assert_eq!(first.len(), 2_000);
    let sent = first.iter().chain(&rest);
    assert!(sent.clone().map(|(link, _)| link.0).eq(0..4_100));
    assert!(sent.into_iter().all(|(_, heartbeat)| heartbeat.status.report == report));
}

#[test]
fn the_most_couriers_that_a_builder_takes_each_hear_it_every_eight_seconds() {
    let mut builder = Builder::asked_by(16_000);
    builder.run_ms(10_000);
    let links: BTreeSet<_> = builder.beats_ms(8_000).into_iter().map(|(link, _)| link).collect();
    assert_eq!(links.len(), 16_000);
}

#[test]
fn thousands_of_listeners_get_no_beat_while_answers_or_riders_keep_them_told() {
    let mut builder = Builder::asked_by(9_600);
    builder.run_ms(20_000);
    let (asking, riding, mut beaten) = (LinkId(1), LinkId(2), Vec::new());
    for _ in 0..3 {
        builder.beacon.handle_ask(asking, nonce_of(asking));
        let Builder { beacon, pool, now } = &mut builder;
        assert!(beacon.ride_along(riding, pool, &mut Outbox::default(), *now));
        assert!(
            !beacon.ride_along(riding, pool, &mut Outbox::default(), *now),
            "it has just had one"
        );
        let sent = builder.run_ms(5_000).into_iter();
        beaten
            .extend(sent.filter(|(_, it)| matches!(it, HeartbeatMessage::Beat(_))).map(|it| it.0));
    }
    assert!(!beaten.contains(&asking) && !beaten.contains(&riding));
    assert!(beaten.len() <= 2 * 9_598, "{} beats in 15 s", beaten.len());
    assert_eq!(BTreeSet::from_iter(beaten).len(), 9_598);
}

#[test]
fn fellows_hear_within_a_second_of_a_congestion_that_is_more_than_a_stall() {
    let mut builder = Builder::asked_by(39);
    (0..39).for_each(|it| builder.beacon.handle_builder_up(LinkId(it), super::bit_of(it as u16)));
    builder.run_ms(1_000);
    let mut says_so_after = |lateness: &[bool]| {
        for &are_late in lateness {
            let fellows = crate::Fellows { count: 39, are_late, ..Default::default() };
            builder.beacon.review(fellows, &Default::default(), false, builder.now);
            builder.run_ms(400);
        }
        let beats = builder.beats_ms(600);
        assert_eq!(BTreeSet::from_iter(beats.iter().map(|(link, _)| link)).len(), 39);
        beats.iter().all(|(_, heartbeat)| heartbeat.status.is_congested)
    };
    assert!(!says_so_after(&[true, true, false]));
    assert!(says_so_after(&[true, true, true, false]));
    assert!(!says_so_after(&[false; 30]));
}
