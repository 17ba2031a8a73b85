//! How soon a full pool sync ends, and what it may cost.

use bitcoin::hashes::Hash;
use ferro_chain::BlockHash;
use ferro_wire::gossip::{GossipMessage, MAX_ITEMS, PageEnd, PageStart, Salt};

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
fn whoever_causes_one_sync_after_another_soon_gets_them_at_the_slow_pace() {
    let (mut mesh, _) = sharing(30_000);
    mesh.link(0, 1);
    mesh.run_ms(100);
    let mut pages_in_ten_seconds = || {
        let before = mesh.members[1].gossip.stats().offers;
        for _ in 0..100 {
            mesh.say(0, 1, GossipMessage::Undone { tip: 7 });
            mesh.run_ms(100);
        }
        (mesh.members[1].gossip.stats().offers - before) / MAX_ITEMS as u64
    };
    let pages = [(); 3].map(|()| pages_in_ten_seconds());
    assert!(pages[0] > 100 && pages[2] <= 60, "{pages:?}");
}

/// An overload causes one sync after another, as these messages do. The payment then comes unannounced, as
/// one whose offer was shed.
#[test]
#[should_panic(expected = "known bug shed-payments-wait-for-a-pass-of-the-pool")]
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
    assert!(took_ms <= 10_000, "known bug shed-payments-wait-for-a-pass-of-the-pool: {took_ms} ms");
}

#[test]
fn a_peer_that_syncs_too_fast_gets_empty_pages_and_is_still_read() {
    let (mut mesh, _) = sharing(3_000);
    mesh.link(9, 0);
    mesh.say(9, 0, GossipMessage::Open(Salt(1)));
    for _ in 0..200 {
        mesh.say(
            9,
            0,
            GossipMessage::SyncPool { start: PageStart::Next, limit: u16::MAX, height: 0 },
        );
    }
    mesh.run_ms(200);
    let empty = GossipMessage::Page { end: PageEnd::More, offers: Vec::new() };
    assert_eq!(mesh.to_puppets.last(), Some(&(9, empty)));
    assert_eq!(mesh.members[0].gossip.stats().pauses, 0);
}
