//! How soon a full pool sync ends, and what it may cost.

use std::time::Duration;

use bitcoin::hashes::Hash;
use ferro_chain::BlockHash;
use ferro_wire::gossip::{GossipMessage, Magnitude, PageEnd, PageStart, Salt, Sketch};

use super::mesh::Mesh;
use super::*;

/// Two members with no link, which both hold `count` payments. Returns those, cheapest first.
fn sharing(count: u32) -> (Mesh, Vec<Tx>) {
    let mut mesh = Mesh::new(2);
    let shared: Vec<Tx> = (1..=count).map(|coin| payment(coin, 2_000 + u64::from(coin))).collect();
    for tx in &shared {
        (0..2).for_each(|index| mesh.submit(index, &[tx]));
    }
    mesh.run_ms(200);
    (mesh, shared)
}

#[test]
fn a_new_link_finds_the_cheapest_of_a_large_pool_in_seconds() {
    let (mut mesh, _) = sharing(50_000);
    let cheapest = payment(0, 1_000);
    mesh.submit(0, &[&cheapest]);
    mesh.run_ms(200);
    mesh.link(0, 1);
    mesh.run_ms(2_000);
    assert!(mesh.holds(1, &[&cheapest]));
}

#[test]
fn a_peer_that_still_lacks_our_newest_block_is_swept_and_the_block_is_not_downloaded() {
    let (mut mesh, shared) = sharing(9_000);
    let cheapest = payment(0, 1_000);
    mesh.submit(0, &[&cheapest]);
    mesh.run_ms(200);
    mesh.mine(1, &shared[4_000..]);
    mesh.link(0, 1);
    mesh.run_ms(1_000);
    assert!(mesh.holds(1, &[&cheapest]));
    assert_eq!(mesh.members[1].gossip.stats().bodies, 1);
}

#[test]
fn a_peer_that_stays_a_block_behind_is_not_swept_once_we_have_forgotten_that_block() {
    let (mut mesh, shared) = sharing(100);
    mesh.mine(1, &shared);
    mesh.run_ms(8_000);
    mesh.link(0, 1);
    mesh.run_ms(3_000);
    assert_eq!(mesh.members[1].gossip.stats().offers, 0);
}

#[test]
fn whoever_causes_one_sync_after_another_has_nothing_listed() {
    let (mut mesh, _) = sharing(30_000);
    mesh.link(0, 1);
    mesh.run_ms(100);
    for _ in 0..100 {
        mesh.say(0, 1, GossipMessage::Undone { tip: 7 });
        mesh.run_ms(100);
    }
    let stats = mesh.members[1].gossip.stats();
    assert!(stats.chunks_named > 10 * 30_000, "{stats:?}");
    assert_eq!(stats.offers, 0);
}

#[test]
fn many_who_cause_one_sync_after_another_share_one_budget_and_starve_nobody() {
    let (mut mesh, _) = sharing(30_000);
    let (strangers, cheapest) = (10..70, payment(0, 1_000));
    mesh.submit(0, &[&cheapest]);
    for stranger in strangers.clone() {
        mesh.link(stranger, 1);
        mesh.say(stranger, 1, GossipMessage::Open(Salt(1)));
    }
    for step in 0..80 {
        for (stranger, message) in std::mem::take(&mut mesh.to_puppets) {
            if matches!(message, GossipMessage::SyncPool { .. }) {
                let end = PageEnd::More(Magnitude::MAX);
                mesh.say(stranger, 1, GossipMessage::Page { end, offers: Vec::new() });
            }
        }
        if step == 50 {
            mesh.link(0, 1);
        }
        mesh.run_ms(100);
    }
    assert!(mesh.holds(1, &[&cheapest]));
    let named = mesh.members[1].gossip.stats().chunks_named;
    assert!((10_000_000..21_000_000).contains(&named), "{named}");
}

#[test]
fn a_pass_finds_all_that_is_missing_and_lists_little_else() {
    for missing in [1, 300, 3_000] {
        let (mut mesh, _) = sharing(30_000);
        let own = |member: u32| {
            let first = 100_000 * (member + 1);
            let fee_sat = |nth| 2_000 + u64::from(nth * 30_000 / missing);
            Vec::from_iter((0..missing).map(|nth| payment(first + nth, fee_sat(nth))))
        };
        for member in 0..2 {
            own(member).iter().for_each(|tx| mesh.submit(member as usize, &[tx]));
        }
        mesh.run_ms(200);
        mesh.link(0, 1);
        mesh.run_ms(3_000);
        assert!(own(0).iter().all(|tx| mesh.holds(1, &[tx])));
        assert!(own(1).iter().all(|tx| mesh.holds(0, &[tx])));
        let offers = mesh.members[1].gossip.stats().offers;
        assert!(offers <= 10 * u64::from(missing), "{offers} offers for {missing}");
    }
}

/// An overload causes one sync after another, as these messages do. The payment then comes unannounced, as
/// one whose offer was shed.
#[test]
fn a_missed_payment_does_not_wait_for_a_list_of_all_that_the_node_holds() {
    let (mut mesh, _) = sharing(160_000);
    mesh.link(0, 1);
    for _ in 0..10 {
        mesh.run_ms(1_000);
        mesh.say(0, 1, GossipMessage::Undone { tip: 7 });
    }
    let mut listed = 0;
    while std::mem::replace(&mut listed, mesh.members[1].gossip.stats().offers) != listed {
        mesh.run_ms(500);
    }
    let (cheapest, before) = (payment(0, 1_000), mesh.members[1].gossip.stats().bodies);
    mesh.drive(0, |gossip, _| gossip.keep_quiet(&cheapest));
    mesh.submit_verified(0, &cheapest);
    mesh.drive(0, |gossip, cx| gossip.tell_of_branch(BlockHash::all_zeros(), cx));
    let took_ms = super::jamming::time_ms(&mut mesh, (1, &[&cheapest]), |_| {});
    assert_eq!(mesh.members[1].gossip.stats().bodies, before + 1, "it comes in the end, and alone");
    assert!(took_ms <= 10_000, "{took_ms} ms");
}

#[test]
fn a_peer_that_syncs_too_fast_is_held_to_its_allowance_and_is_still_read() {
    let (mut mesh, _) = sharing(3_000);
    mesh.link(0, 9);
    mesh.say(9, 0, GossipMessage::Open(Salt(1)));
    for _ in 0..200 {
        let (start, sketch) = (PageStart::Next, Sketch::EMPTY);
        mesh.say(9, 0, GossipMessage::SyncPool { start, limit: u16::MAX, height: 0, sketch });
        mesh.run_ms(1);
    }
    // Each page is charged 192,000 bytes, of 8 MiB at once and 4 MiB a second.
    let pages =
        mesh.to_puppets.iter().filter(|(_, sent)| matches!(sent, GossipMessage::Page { .. }));
    assert!((40..50).contains(&pages.count()) && mesh.paused.is_empty());
}

/// The milliseconds in which an empty pool gets 40,000 payments from three neighbours across the world.
fn refill_ms(timer_ms: u64) -> u64 {
    let mut mesh = Mesh::new(4);
    for tx in (0..40_000).map(|coin| payment(coin, 2_000 + u64::from(coin))) {
        (1..4).for_each(|index| mesh.submit(index, &[&tx]));
    }
    mesh.run_ms(200);
    mesh.delay = Duration::from_millis(120);
    (1..4).for_each(|neighbour| mesh.link(0, neighbour));
    let mut steps = (100..30_000).step_by(100);
    let is_full = |elapsed_ms: &u64| {
        mesh.members[0].timer_ms = if elapsed_ms % 1_000 < 500 { timer_ms } else { 1 };
        mesh.run_ms(100);
        mesh.members[0].pool.len() == 40_000
    };
    steps.find(is_full).unwrap()
}

#[test]
fn an_empty_pool_is_refilled_across_the_world_in_seconds() {
    let took_ms = refill_ms(1);
    assert!(took_ms <= 2_700, "{took_ms}");
}

#[test]
fn short_stalls_hardly_slow_a_refill() {
    let took_ms = refill_ms(200);
    assert!(took_ms <= 4_000, "{took_ms}");
}

/// Each side holds what the other lacks at every feerate, so no sketch matches, and each fellow lists all that it has.
#[test]
fn a_builder_that_returns_from_a_cut_has_its_fellows_pools_in_time() {
    const FELLOWS: u8 = 30;
    let mut mesh = Mesh::with_builders(1 + FELLOWS, 1 + FELLOWS);
    (mesh.has_receipts, mesh.delay) = (true, Duration::from_millis(100));
    let fellows = 1..=usize::from(FELLOWS);
    let payments = Vec::from_iter((0..160_000).map(|coin| payment(coin, 2_000 + u64::from(coin))));
    for (coin, tx) in payments.iter().enumerate() {
        let side = if coin % 4 == 0 { 0..=0 } else { fellows.clone() };
        side.for_each(|index| mesh.submit_verified(index, tx));
    }
    mesh.run_ms(2_000);
    fellows.for_each(|fellow| mesh.link(0, fellow));
    let is_full = |_: &u64| {
        mesh.run_ms(100);
        mesh.members[0].pool.len() == payments.len()
    };
    let took_ms = (100..30_000).step_by(100).find(is_full);
    // Dials and judging take no time here, and need the rest of the ten seconds.
    assert!(took_ms.is_some_and(|took_ms| took_ms <= 6_000), "{took_ms:?} ms");
    let stats = mesh.members[0].gossip.stats();
    assert!(stats.offers <= 10 * stats.accepted && stats.duplicate_bodies == 0, "{stats:?}");
}
