//! What a relay with a feed is offered and fetches, whatever its neighbours do, and when it is short of time.

use ferro_chain::Tx;
use ferro_wire::LinkId;
use ferro_wire::gossip::feed::FeedMessage;
use ferro_wire::gossip::{GossipMessage, Magnitude, Offer, Package, Salt};
use ferro_wire::peers::Features;

use super::feeding::{Hostile, PUPPET, SETTLING_MS, is_fed, partings, say, settled, upstream};
use super::mesh::Mesh;
use super::{PARCEL, PROMISED_MS, payment};
use crate::gossip::GossipStats;

fn stats(mesh: &Mesh, index: usize) -> &GossipStats {
    mesh.members[index].gossip.stats()
}

fn submit_own(mesh: &mut Mesh, index: usize, tx: &Tx) {
    mesh.submit(index, &[tx]);
    mesh.drive(index, |gossip, cx| {
        gossip.hold_own(std::slice::from_ref(tx), PARCEL, cx.pool, cx.clock.now)
    });
}

fn announce(txs: &[Tx]) -> GossipMessage {
    let (feerate, size) = (Magnitude::of(9_000), Magnitude::of(200));
    let offers = txs.iter().map(|tx| Offer { id: Salt(1).short_id(tx), feerate, size }).collect();
    GossipMessage::Announce { again: false, is_fed: false, offers }
}

fn asked_of_puppets(mesh: &mut Mesh) -> usize {
    let count = |(_, said)| if let GossipMessage::Fetch { ids, .. } = said { ids.len() } else { 0 };
    mesh.to_puppets.drain(..).map(count).sum()
}

#[test]
fn a_source_leaves_to_the_feeds_what_the_builders_have_answered_for() {
    let (mut mesh, rescue) = (settled(4, &[(1, 0), (2, 1), (3, 2), (3, 1)]), payment(0, 900));
    submit_own(&mut mesh, 3, &rescue);
    mesh.run_ms(200);
    mesh.submit(0, &[&rescue]);
    mesh.delivered.push(PARCEL);
    mesh.run_ms(PROMISED_MS);
    assert!((1..4).all(|at| (stats(&mesh, at).offers, stats(&mesh, at).bodies) == (0, 1)));
}

#[test]
fn a_source_without_receipts_offers_its_package_even_if_its_upstream_has_sent_it_back() {
    let (mut hostile, rescue) = (Hostile::new(), payment(0, 900));
    submit_own(&mut hostile.mesh, 3, &rescue);
    hostile.beat(vec![vec![rescue.clone()].into()], |_| {});
    (0..3).for_each(|_| hostile.beat(Vec::new(), |_| {}));
    assert!(hostile.mesh.holds(0, &[&rescue]));
}

/// Member 2 has dialled nobody, so it can have no feed.
#[test]
fn a_relay_without_a_feed_passes_on_to_those_with_one_only_what_is_overdue() {
    let mut mesh = settled(5, &[(1, 0), (1, 2), (3, 2), (3, 4), (4, 0)]);
    assert_eq!([1, 2, 3].map(|at| is_fed(&mesh, at)), [true, false, true]);
    for coin in 1..100 {
        mesh.submit(0, &[&payment(coin, 900)]);
        mesh.run_ms(20);
    }
    mesh.run_ms(PROMISED_MS);
    assert_eq!(mesh.members[2].pool.len(), 99);
    assert!(
        [1, 3].iter().all(|at| (stats(&mesh, *at).offers, stats(&mesh, *at).bodies) == (0, 99))
    );
    let rescue = payment(0, 900);
    submit_own(&mut mesh, 3, &rescue);
    mesh.run_ms(900);
    assert!(mesh.holds(2, &[&rescue]) && !mesh.holds(1, &[&rescue]));
    mesh.run_ms(500);
    assert!(mesh.holds(1, &[&rescue]));
}

#[test]
fn any_number_of_peers_that_outrun_the_feed_share_one_budget_and_leave_an_honest_link_its_part() {
    for puppets in [1, 40] {
        let mut mesh = settled(3, &[(1, 0), (2, 1)]);
        for puppet in PUPPET..PUPPET + puppets {
            mesh.link(puppet, 1);
            mesh.say(puppet, 1, GossipMessage::Open(Salt(1)));
        }
        let txs = Vec::from_iter((1..=4_000).map(|coin| payment(coin, 900)));
        for (at, part) in txs.chunks(100).enumerate() {
            mesh.say(PUPPET + at % puppets, 1, announce(part));
        }
        assert!((256..=512).contains(&asked_of_puppets(&mut mesh)));
        mesh.submit(2, &[&payment(0, 900)]);
        txs.iter().for_each(|tx| mesh.submit(0, &[tx]));
        mesh.run_ms(1_000);
        assert!(mesh.holds(0, &[&payment(0, 900)]), "it has waited with theirs");
        mesh.run_ms(SETTLING_MS);
        assert!(mesh.holds(1, &Vec::from_iter(&txs)) && asked_of_puppets(&mut mesh) == 0);
    }
}

/// The upstream is twelve seconds behind, and says so. There is no other.
#[test]
fn an_upstream_that_is_behind_is_not_taken_to_withhold_and_a_starved_relay_waits_for_it() {
    for timer_ms in [1, 150] {
        let (mut hostile, mut owed) = (Hostile::new(), Vec::new());
        for stranger in PUPPET + 1..PUPPET + 7 {
            hostile.mesh.link(stranger, 1);
            hostile.mesh.say(stranger, 1, GossipMessage::Open(Salt(1)));
            say(&mut hostile.mesh, stranger, 1, FeedMessage::Follow(true));
        }
        let first = Vec::from_iter((5_000..6_000).map(|coin| vec![payment(coin, 900)].into()));
        hostile.beat(first, |_| {});
        hostile.mesh.members[2].timer_ms = timer_ms;
        for round in 0..36 {
            let txs = Vec::from_iter((0..20).map(|at| payment(20 * round + at, 900)));
            txs.iter().for_each(|tx| hostile.mesh.submit(0, &[tx]));
            owed.extend(txs.into_iter().map(|tx| Package::from_iter([tx])));
            let sent = owed.drain(..owed.len().saturating_sub(20 * 24)).collect();
            let lag_tenths = (owed.len() / 4) as u8;
            hostile.beat(sent, |stamp| stamp.lag_tenths = lag_tenths);
            let due = payment(20 * round.saturating_sub(19), 900);
            assert!(timer_ms > 1 || round < 19 || hostile.mesh.holds(2, &[&due]), "{round}");
        }
        let stats = stats(&hostile.mesh, 2);
        assert!(is_fed(&hostile.mesh, 2) && stats.partings.is_empty(), "{stats:?}");
        assert_eq!(stats.duplicate_bodies == 0, timer_ms > 1);
    }
}

#[test]
fn an_upstream_that_says_it_is_far_behind_is_left_for_one_that_is_not() {
    let mut hostile = Hostile::new();
    (0..2).for_each(|_| hostile.beat(Vec::new(), |stamp| stamp.lag_tenths = 60));
    assert_eq!((partings(&hostile.mesh, 2, "late"), upstream(&hostile.mesh, 2)), (1, Some(1)));
}

#[test]
fn what_a_block_has_overtaken_is_dropped_without_a_question() {
    let (mut hostile, txs) = (Hostile::new(), [payment(0, 900)]);
    hostile.mesh.mine(2, &txs);
    hostile.beat(vec![txs.to_vec().into()], |_| {});
    let stats = stats(&hostile.mesh, 2);
    assert!(stats.refusals.is_empty() && stats.completions == 0, "{stats:?}");
}

#[test]
fn no_auditor_is_asked_for_what_a_block_has_brought_before_the_feed() {
    let (mut hostile, txs) = (Hostile::new(), [payment(0, 900), payment(1, 900)]);
    hostile.mesh.mine(2, &txs[..1]);
    let GossipMessage::Announce { offers, .. } = announce(&txs) else { unreachable!() };
    say(&mut hostile.mesh, PUPPET, 2, FeedMessage::Audit(offers));
    hostile.mesh.to_puppets.clear();
    hostile.mesh.run_ms(3_000);
    assert_eq!(asked_of_puppets(&mut hostile.mesh), 1);
}

/// Member 2 has dialled nobody, so it can have no feed.
#[test]
fn a_starved_relay_in_heavy_traffic_leaves_a_neighbour_without_a_feed_to_its_audits() {
    for count in [10, 1_000] {
        let mut mesh = settled(3, &[(1, 0), (1, 2)]);
        (1..count).for_each(|coin| mesh.submit(0, &[&payment(coin, 900)]));
        mesh.members[1].timer_ms = 150;
        mesh.run_ms(PROMISED_MS);
        mesh.submit(0, &[&payment(0, 900)]);
        mesh.run_ms(2_000);
        assert_eq!([1, 2].map(|at| mesh.holds(at, &[&payment(0, 900)])), [true, count == 10]);
        mesh.run_ms(5_500);
        assert!(mesh.holds(2, &[&payment(0, 900)]));
    }
}

/// Member 9 follows the last builder, and has been dialled by none.
#[test]
fn a_builder_among_fellows_hears_from_relays_only_what_is_overdue_and_one_without_them_everything()
{
    for has_fellows in [true, false] {
        let mut mesh = Mesh::with_builders(10, 9);
        (mesh.features, mesh.has_receipts) = (Features::FEED, true);
        mesh.link(9, 8);
        (1..9).filter(|_| has_fellows).for_each(|fellow| mesh.link(fellow, 0));
        mesh.run_ms(SETTLING_MS);
        mesh.link(9, 0);
        for puppet in PUPPET..PUPPET + 3 {
            mesh.link(0, puppet);
            mesh.say(puppet, 0, GossipMessage::Open(Salt(1)));
            mesh.say(puppet, 0, announce(&[payment(puppet as u32, 900)]));
        }
        mesh.run_ms(SETTLING_MS);
        assert_eq!(stats(&mesh, 0).hurried_ticks == 0, has_fellows, "late relays besiege it");
        mesh.submit(8, &[&payment(0, 900)]);
        mesh.run_ms(PROMISED_MS);
        let relay = mesh.members[0].gossip.peer_stats(LinkId(9)).unwrap();
        assert_eq!(relay.accepted + relay.needless + relay.sound_names == 0, has_fellows);
        mesh.submit(9, &[&payment(1, 900)]);
        mesh.run_ms(300);
        assert!(mesh.holds(0, &[&payment(0, 900), &payment(1, 900)]));
    }
}

/// Member 3 joins with an empty pool, between two feeds of the same builder.
#[test]
fn what_a_new_relay_finds_in_its_neighbours_pools_is_offered_only_to_its_upstream() {
    let mut mesh = settled(4, &[(1, 0), (2, 0)]);
    (0..200).for_each(|coin| mesh.submit(0, &[&payment(coin, 900)]));
    mesh.run_ms(PROMISED_MS);
    [1, 2].into_iter().for_each(|to| mesh.link(3, to));
    mesh.run_ms(PROMISED_MS);
    let other = if upstream(&mesh, 3) == Some(1) { 2 } else { 1 };
    assert_eq!((mesh.members[3].pool.len(), stats(&mesh, other).offers), (200, 0));
}
