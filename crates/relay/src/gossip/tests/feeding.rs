//! The feed, with honest and hostile upstreams. Member 0 is the builder.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_pool::Limits;
use ferro_wire::LinkId;
use ferro_wire::gossip::feed::{FeedMessage, Stamp, Standing};
use ferro_wire::gossip::{GossipMessage, Magnitude, Offer, Package, Salt};
use ferro_wire::peers::Features;

use super::mesh::Mesh;
use super::{PARCEL, PROMISED_MS, child, payment};
use crate::CloseReason;

pub(super) const PUPPET: usize = 100;
/// Until feeds have replaced offers, a few hops deep.
pub(super) const SETTLING_MS: u64 = 4_000;

pub(super) fn mesh_of(count: u8, links: &[(usize, usize)]) -> Mesh {
    let mut mesh = Mesh::with_builders(count, 1);
    (mesh.features, mesh.has_receipts) = (Features::FEED, true);
    links.iter().for_each(|(from, to)| mesh.link(*from, *to));
    mesh
}

pub(super) fn settled(count: u8, links: &[(usize, usize)]) -> Mesh {
    let mut mesh = mesh_of(count, links);
    mesh.run_ms(SETTLING_MS);
    mesh
}

pub(super) fn upstream(mesh: &Mesh, index: usize) -> Option<usize> {
    mesh.members[index].gossip.feed_status().upstream.map(|link| link.0 as usize)
}

pub(super) fn is_fed(mesh: &Mesh, index: usize) -> bool {
    mesh.members[index].gossip.feed_status().is_fed
}

pub(super) fn partings(mesh: &Mesh, index: usize, why: &str) -> u64 {
    mesh.members[index].gossip.stats().partings.get(why).copied().unwrap_or(0)
}

pub(super) fn say(mesh: &mut Mesh, from: usize, to: usize, message: FeedMessage) {
    mesh.say(from, to, GossipMessage::Feed(message));
}

/// A payment has left through a carrier, which has 1.5 s.
fn hide(mesh: &mut Mesh, index: usize, tx: &Tx) {
    mesh.drive(index, |gossip, cx| {
        gossip.hide(
            (tx, PARCEL),
            cx.pool,
            cx.clock.now + Duration::from_millis(1_500),
            cx.clock.now,
        )
    });
}

/// Member 2 dials a puppet that claims to be next to a builder, and then the honest member 1. Member 3 follows it.
pub(super) struct Hostile {
    pub(super) mesh: Mesh,
    pub(super) millis: u64,
}

impl Hostile {
    pub(super) fn new() -> Self {
        let mut mesh = mesh_of(4, &[(1, 0), (2, PUPPET), (3, 2)]);
        mesh.say(PUPPET, 2, GossipMessage::Open(Salt(1)));
        let standing = Standing { fed_from: Magnitude(0), hops: Some(0) };
        say(&mut mesh, PUPPET, 2, FeedMessage::Standing(standing));
        mesh.run_ms(200);
        mesh.link(2, 1);
        let mut hostile = Self { mesh, millis: 0 };
        (0..20).for_each(|_| hostile.beat(Vec::new(), |_| {}));
        assert_eq!([2, 3].map(|at| upstream(&hostile.mesh, at)), [Some(PUPPET), Some(2)]);
        assert!(is_fed(&hostile.mesh, 3));
        hostile
    }

    /// Half a second, in which the puppet sends these with a true stamp, unless it is changed.
    pub(super) fn beat(&mut self, packages: Vec<Package>, change: impl FnOnce(&mut Stamp)) {
        self.millis += 500;
        let mut stamp = Stamp::new(&self.mesh.keys[0], self.millis, Magnitude(0));
        change(&mut stamp);
        say(&mut self.mesh, PUPPET, 2, FeedMessage::Batch { packages, stamp: Some(stamp.into()) });
        self.mesh.run_ms(500);
    }

    /// How long a transaction that the builder takes now needs to reach member 3, while the puppet goes on so.
    pub(super) fn lag_ms(&mut self, tx: &Tx, mut beat: impl FnMut(&mut Self)) -> u64 {
        self.mesh.submit(0, &[tx]);
        let has_come = |_: &u64| {
            beat(self);
            self.mesh.holds(3, &[tx])
        };
        500 * (1..100).find(has_come).expect("it never came")
    }
}

#[test]
fn a_feed_brings_each_package_once_and_nothing_is_offered() {
    for is_costly in [false, true] {
        let mut mesh = mesh_of(4, &[(1, 0), (2, 1), (3, 2), (3, 1)]);
        (0..4)
            .filter(|_| is_costly)
            .for_each(|at| mesh.make_signatures_costly(at, Limits::default()));
        mesh.run_ms(SETTLING_MS);
        let parent = payment(0, 0);
        let (rescue, payments) =
            (child(&parent, 0, 9_000), Vec::from_iter((1..200).map(|coin| payment(coin, 900))));
        let options = ferro_pool::Options { skip_signatures: true, ..Default::default() };
        let package = [parent.clone(), rescue.clone()];
        mesh.drive(0, |_, cx| drop(cx.pool.submit(&package, cx.view, options).unwrap()));
        payments.iter().for_each(|tx| mesh.submit_verified(0, tx));
        mesh.run_ms(1_500);
        for index in 1..4 {
            let stats = mesh.members[index].gossip.stats();
            assert!(mesh.holds(index, &Vec::from_iter(payments.iter().chain(&package))));
            assert_eq!((stats.offers, stats.bodies), (0, 201), "{index}");
        }
        mesh.run_ms(PROMISED_MS);
        assert!((1..4).all(|at| mesh.members[at].gossip.stats().partings.is_empty()));
        assert_eq!(mesh.members[3].gossip.usefulness(LinkId(2)), 200, "an auditor is of use");
    }
}

#[test]
fn a_node_without_the_feature_gets_offers_and_none_of_its_messages() {
    let mut mesh = mesh_of(4, &[(1, 0), (2, 1)]);
    mesh.features = Features(0x80);
    mesh.link(3, 2);
    mesh.link(PUPPET, 2);
    mesh.run_ms(SETTLING_MS);
    assert_eq!([2, 3].map(|index| is_fed(&mesh, index)), [true, false]);
    let (down, up) = (payment(0, 900), payment(1, 900));
    mesh.submit(0, &[&down]);
    mesh.submit(3, &[&up]);
    mesh.run_ms(1_500);
    assert!((0..4).all(|index| mesh.holds(index, &[&down, &up])));
    mesh.run_ms(PROMISED_MS);
    assert!(!mesh.to_puppets.iter().any(|(_, said)| matches!(said, GossipMessage::Feed(_))));
    assert_eq!(mesh.closed, []);
}

#[test]
fn what_no_feed_has_is_offered_at_once_and_a_flood_of_it_soon_after() {
    let mut mesh = settled(5, &[(1, 0), (2, 1), (3, 2), (4, 3)]);
    let flood = Vec::from_iter((1..2_000).map(|coin| payment(coin, 900)));
    mesh.submit(4, &[&payment(0, 900)]);
    mesh.run_ms(1_000);
    assert!(mesh.holds(0, &[&payment(0, 900)]));
    flood.iter().for_each(|tx| mesh.submit(4, &[tx]));
    mesh.run_ms(1_500);
    assert!(mesh.members[0].pool.totals().txs < 700);
    mesh.run_ms(5_000);
    assert!(mesh.holds(0, &Vec::from_iter(&flood)));
}

#[test]
fn an_upstream_cannot_stop_a_package_by_sending_it_first() {
    let (mut hostile, rescue) = (Hostile::new(), payment(0, 900));
    hostile.mesh.submit(3, &[&rescue]);
    hostile.beat(vec![vec![rescue.clone()].into()], |_| {});
    hostile.beat(Vec::new(), |_| {});
    assert!(hostile.mesh.holds(0, &[&rescue]));
}

#[test]
fn what_an_offer_and_a_batch_bring_in_the_same_slice_is_still_offered() {
    let (mut hostile, rescue) = (Hostile::new(), payment(0, 900));
    let batch = FeedMessage::Batch { packages: vec![vec![rescue.clone()].into()], stamp: None };
    hostile.mesh.drive(2, |gossip, cx| {
        cx.pool.submit(std::slice::from_ref(&rescue), cx.view, Default::default()).unwrap();
        gossip.handle_message(LinkId(PUPPET as u64), GossipMessage::Feed(batch), cx);
        gossip.take_feed(cx);
    });
    (0..2).for_each(|_| hostile.beat(Vec::new(), |_| {}));
    assert!(hostile.mesh.holds(0, &[&rescue]));
}

#[test]
fn audits_bring_what_an_upstream_withholds_and_then_replace_it() {
    let mut hostile = Hostile::new();
    hostile.mesh.connect_block(1);
    assert!(hostile.lag_ms(&payment(0, 900), |it| it.beat(Vec::new(), |_| {})) < PROMISED_MS);
    assert_eq!(upstream(&hostile.mesh, 2), Some(PUPPET), "one miss proves nothing");
    for round in 1..30 {
        (0..20).for_each(|at| hostile.mesh.submit(0, &[&payment(20 * round + at, 900)]));
        hostile.beat(Vec::new(), |_| {});
    }
    assert_eq!(
        (partings(&hostile.mesh, 2, "withholding"), upstream(&hostile.mesh, 2)),
        (1, Some(1))
    );
    assert!(hostile.mesh.members[3].gossip.stats().partings.is_empty(), "its follower is blamed");
}

#[test]
fn an_upstream_that_is_late_for_a_while_is_kept_and_one_that_stays_late_is_left() {
    let (mut hostile, mut owed) = (Hostile::new(), Vec::new());
    for round in 0..100 {
        let txs = Vec::from_iter((0..20).map(|at| payment(20 * round + at, 900)));
        txs.iter().for_each(|tx| hostile.mesh.submit(0, &[tx]));
        owed.extend(txs.into_iter().map(|tx| Package::from_iter([tx])));
        let late_rounds = if (30..42).contains(&round) || round >= 60 { 13 } else { 0 };
        let sent = owed.drain(..owed.len().saturating_sub(20 * late_rounds)).collect();
        hostile.beat(sent, |_| {});
        if round == 59 {
            let stats = hostile.mesh.members[2].gossip.stats();
            assert!(stats.audit_finds > 0 && stats.partings.is_empty(), "{stats:?}");
        }
    }
    assert_eq!((partings(&hostile.mesh, 2, "late"), upstream(&hostile.mesh, 2)), (1, Some(1)));
}

#[test]
fn a_herd_takes_as_long_as_its_signatures_and_holds_up_nothing_else() {
    let mut mesh = settled(5, &[(1, 0), (2, 1), (3, 2), (4, 0)]);
    mesh.link(2, 4);
    mesh.run_ms(PROMISED_MS);
    mesh.members[2].job_ms = 500;
    let close = |coin| TxBuilder::new([Utxo::genesis(coin)]).ecdsa().fee_sat(900).build();
    let herd = Vec::from_iter((1..2_500).map(close));
    herd.iter().for_each(|tx| mesh.submit_verified(0, tx));
    mesh.run_ms(2_000);
    mesh.submit(0, &[&payment(0, 900)]);
    mesh.run_ms(1_000);
    assert!(mesh.holds(3, &[&payment(0, 900)]) && mesh.members[3].pool.totals().txs < 500);
    mesh.run_ms(25_000);
    assert!(mesh.holds(3, &Vec::from_iter(&herd)));
    for member in &mesh.members[1..] {
        let stats = member.gossip.stats();
        assert!(stats.bodies < 5_000 && stats.partings.is_empty(), "{stats:?}");
    }
}

#[test]
fn a_node_that_is_short_of_time_connects_a_block_first_and_sheds_its_oldest_if_it_stays_so() {
    let mut mesh = settled(2, &[(1, 0)]);
    for (coin, span_ms) in [(0, 3_000), (1, 22_000)] {
        (mesh.members[1].timer_ms, mesh.members[1].is_connecting) = (150, true);
        mesh.run_ms(1_000);
        mesh.submit(0, &[&payment(coin, 900)]);
        mesh.run_ms(span_ms);
        assert!(!mesh.holds(1, &[&payment(coin, 900)]));
        let stats = mesh.members[1].gossip.stats();
        assert_eq!(stats.sheddings, u64::from(coin));
        assert!(is_fed(&mesh, 1) && stats.partings.is_empty() && stats.offers == 0, "{stats:?}");
        (mesh.members[1].timer_ms, mesh.members[1].is_connecting) = (1, false);
        mesh.run_ms(1_000);
        assert!(mesh.holds(1, &[&payment(coin, 900)]));
    }
}

#[test]
fn an_upstream_whose_stamps_stop_lag_or_loop_is_left_within_seconds() {
    let ways: [fn(&mut Hostile); 4] = [
        |it| it.mesh.run_ms(500),
        |it| {
            it.millis -= 500;
            it.beat(Vec::new(), |_| {});
        },
        |it| {
            it.millis -= 450;
            it.beat(Vec::new(), |_| {});
        },
        |it| {
            let name = xxhash_rust::xxh3::xxh3_64(&[2; 32]) as u32;
            it.beat(Vec::new(), |stamp| stamp.path.push(name));
        },
    ];
    for way in ways {
        let mut hostile = Hostile::new();
        assert!(hostile.lag_ms(&payment(0, 900), way) <= 3_000);
        (0..7).for_each(|_| way(&mut hostile));
        assert_eq!((partings(&hostile.mesh, 2, "stale"), upstream(&hostile.mesh, 2)), (1, Some(1)));
    }
}

#[test]
fn a_besieged_builder_offers_what_it_had_left_to_the_feeds_and_all_that_follows() {
    let mut mesh = Mesh::with_builders(3, 2);
    (mesh.features, mesh.has_receipts) = (Features::FEED, true);
    mesh.link(2, 1);
    mesh.run_ms(SETTLING_MS);
    mesh.link(0, 2);
    mesh.link(0, PUPPET);
    mesh.say(PUPPET, 0, GossipMessage::Open(Salt(1)));
    mesh.run_ms(SETTLING_MS);
    let (before, after) = (payment(0, 900), payment(1, 900));
    mesh.submit(0, &[&before]);
    mesh.run_ms(500);
    assert!(upstream(&mesh, 2) == Some(1) && !mesh.holds(2, &[&before]));
    let (id, feerate) = (Salt(1).short_id(&payment(2, 900)), Magnitude::of(9_000));
    let offers = vec![Offer { id, feerate, size: Magnitude::of(200) }];
    mesh.say(PUPPET, 0, GossipMessage::Announce { again: false, is_fed: false, offers });
    mesh.run_ms(1_200);
    assert!(mesh.holds(2, &[&before]));
    mesh.submit(0, &[&after]);
    mesh.run_ms(400);
    assert!(mesh.holds(2, &[&after]));
}

#[test]
fn the_relays_of_a_root_that_falls_silent_find_another() {
    let mut mesh = Mesh::with_builders(5, 2);
    (mesh.features, mesh.has_receipts) = (Features::FEED, true);
    [(2, 0), (3, 2), (4, 3)].into_iter().for_each(|(from, to)| mesh.link(from, to));
    mesh.run_ms(SETTLING_MS);
    mesh.link(3, 1);
    mesh.members[0].timer_ms = u64::MAX;
    let txs = Vec::from_iter((0..150).map(|coin| payment(coin, 900)));
    for (at, tx) in txs.iter().enumerate() {
        mesh.submit(1, &[tx]);
        mesh.run_ms(100);
        for (due, relay) in (0..at.max(50) - 50).flat_map(|due| [2, 3, 4].map(|it| (due, it))) {
            assert!(mesh.holds(relay, &[&txs[due]]), "{relay} lacks {due}");
        }
    }
    assert_eq!([3, 4].map(|relay| upstream(&mesh, relay)), [Some(1), Some(3)]);
}

#[test]
fn an_upstream_that_stalls_briefly_is_kept_and_only_a_node_with_time_takes_offers_meanwhile() {
    for timer_ms in [1, 150] {
        let mut hostile = Hostile::new();
        hostile.mesh.members[2].timer_ms = timer_ms;
        hostile.mesh.run_ms(2_500);
        assert_eq!(is_fed(&hostile.mesh, 2), timer_ms > 1);
        hostile.millis += 2_500;
        (0..3).for_each(|_| hostile.beat(Vec::new(), |_| {}));
        for (relay, former) in [(2, PUPPET), (3, 2)] {
            assert!(is_fed(&hostile.mesh, relay) && upstream(&hostile.mesh, relay) == Some(former));
            assert!(hostile.mesh.members[relay].gossip.stats().partings.is_empty());
        }
    }
}

#[test]
fn packages_cross_between_the_feeds_of_builders_that_only_relays_join() {
    for (middle, is_cut_off) in [((3, 4), false), ((4, 3), false), ((3, 4), true)] {
        let mut mesh = Mesh::with_builders(6, 2);
        (mesh.features, mesh.has_receipts) = (Features::FEED, true);
        [(2, 0), (3, 2), (5, 1), (4, 5)].into_iter().for_each(|(from, to)| mesh.link(from, to));
        mesh.run_ms(SETTLING_MS);
        mesh.link(middle.0, middle.1);
        mesh.run_ms(PROMISED_MS);
        assert_eq!([3, 4].map(|relay| upstream(&mesh, relay)), [Some(2), Some(5)]);
        mesh.has_receipts = !is_cut_off;
        mesh.run_ms(3_000);
        let txs = [payment(0, 900), payment(1, 900)];
        (0..2).for_each(|builder| mesh.submit(builder, &[&txs[builder]]));
        mesh.run_ms(if is_cut_off { 1_500 } else { 8_000 });
        assert!((0..6).all(|index| mesh.holds(index, &[&txs[0], &txs[1]])), "{middle:?}");
    }
}

#[test]
fn a_forged_stamp_ends_the_link() {
    let mut hostile = Hostile::new();
    hostile.beat(Vec::new(), |stamp| stamp.millis += 1);
    assert_eq!(hostile.mesh.closed, [(2, PUPPET, CloseReason::Misbehaved("a forged stamp"))]);
}

#[test]
fn what_is_under_the_feeds_floor_is_offered() {
    let mut hostile = Hostile::new();
    let full = |it: &mut Hostile| it.beat(Vec::new(), |stamp| stamp.floor = Magnitude::of(50_000));
    (0..8).for_each(|_| full(&mut hostile));
    assert!(hostile.lag_ms(&payment(0, 900), full) <= 1_000);
    assert_eq!(upstream(&hostile.mesh, 2), Some(PUPPET));
}

#[test]
fn junk_and_repeats_go_no_further_and_end_their_upstream() {
    let heavy = |fee_sat| TxBuilder::new([Utxo::genesis(0)]).pad(90_000).fee_sat(fee_sat).build();
    for step_sat in [0, 1] {
        let mut hostile = Hostile::new();
        hostile.lag_ms(&payment(1, 900), |it| it.beat(Vec::new(), |_| {}));
        hostile.beat(Vec::new(), |_| {});
        let before = hostile.mesh.members[3].gossip.stats().bodies;
        for round in 0..50 {
            let packages =
                (0..4).map(|at| vec![heavy(200_000 + step_sat * (4 * round + at))].into());
            hostile.beat(packages.collect(), |_| {});
            let again = (0..4).map(|_| vec![heavy(200_000)].into()).collect();
            say(&mut hostile.mesh, PUPPET, 2, FeedMessage::Batch { packages: again, stamp: None });
        }
        assert_eq!(partings(&hostile.mesh, 2, "junk"), 1);
        assert_eq!(hostile.mesh.members[3].gossip.stats().bodies - before, 1);
    }
}

#[test]
fn a_restored_package_is_fed_again() {
    let mut mesh = settled(3, &[(1, 0), (2, 1)]);
    let rescue = payment(0, 2_000);
    let rival = TxBuilder::new([Utxo::genesis(0), Utxo::genesis(1)]).fee_sat(5_000).build();
    for tx in [&rescue, &rival, &payment(1, 20_000)] {
        mesh.submit(0, &[tx]);
    }
    mesh.run_ms(1_000);
    assert!(mesh.holds(0, &[&rescue]) && mesh.holds(2, &[&rescue]));
}

#[test]
fn strangers_keep_a_roots_slots_only_until_a_chosen_peer_asks() {
    let mut mesh = mesh_of(3, &[]);
    for puppet in PUPPET..PUPPET + 6 {
        mesh.link(puppet, 0);
        mesh.say(puppet, 0, GossipMessage::Open(Salt(1)));
        say(&mut mesh, puppet, 0, FeedMessage::Follow(true));
    }
    mesh.link(0, 1);
    mesh.link(2, 0);
    mesh.run_ms(SETTLING_MS);
    assert_eq!([1, 2].map(|index| upstream(&mesh, index)), [Some(0), None]);
    assert_eq!(mesh.members[0].gossip.feed_status().followers, 4);
    mesh.submit(0, &[&payment(0, 900)]);
    mesh.run_ms(500);
    assert!([1, 2].iter().all(|index| mesh.holds(*index, &[&payment(0, 900)])));
}

#[test]
fn a_source_says_nothing_of_its_payment_until_the_feed_brings_it_or_fails_to() {
    for is_delivered in [true, false] {
        let (mut mesh, tx) = (settled(3, &[(1, 0), (2, 1), (PUPPET, 1)]), payment(0, 900));
        mesh.say(PUPPET, 1, GossipMessage::Open(Salt(1)));
        mesh.submit(1, &[&tx]);
        mesh.delivered.push(PARCEL);
        hide(&mut mesh, 1, &tx);
        mesh.run_ms(3_500);
        let has_spoken = |mesh: &Mesh| {
            mesh.to_puppets.iter().any(|(_, said)| matches!(said, GossipMessage::Announce { .. }))
        };
        assert!(!has_spoken(&mesh) && !mesh.holds(2, &[&tx]));
        if is_delivered {
            mesh.submit(0, &[&tx]);
        }
        mesh.run_ms(if is_delivered { 500 } else { 1_500 });
        assert!(has_spoken(&mesh) && mesh.holds(2, &[&tx]));
        assert_eq!(mesh.members[2].gossip.stats().offers, u64::from(!is_delivered));
    }
}

#[test]
fn a_payment_without_receipts_is_offered_as_soon_as_it_would_be_without_a_feed() {
    let (mut mesh, tx) = (settled(3, &[(1, 0), (2, 1)]), payment(0, 900));
    mesh.submit(2, &[&tx]);
    hide(&mut mesh, 2, &tx);
    mesh.run_ms(1_400);
    assert!(!mesh.holds(1, &[&tx]));
    mesh.run_ms(700);
    assert!(mesh.holds(0, &[&tx]));
}

#[test]
fn a_node_that_sends_a_herd_feeds_nobody_and_one_that_is_cut_off_takes_offers() {
    let mut mesh = settled(3, &[(1, 0), (2, 1)]);
    mesh.drive(1, |gossip, cx| (0..5_000).for_each(|_| gossip.note_own_package(cx.clock.now)));
    mesh.run_ms(1_000);
    assert_eq!([1, 2].map(|index| is_fed(&mesh, index)), [true, false]);
    mesh.has_receipts = false;
    mesh.run_ms(1_000);
    assert!(!is_fed(&mesh, 1));
}
