//! What pool sync costs a relay that has a feed, and that it still repairs. Member 0 is the builder.

use ferro_wire::gossip::{GossipMessage, Magnitude, PageEnd, PageStart, Salt, Sketch};
use ferro_wire::peers::Features;

use super::jamming::assert_arrives;
use super::mesh::Mesh;
use super::*;
use crate::gossip::PassCause;

const POOLED: u32 = 40_000;

/// Members that hold the same payments, but for the last `empty`. Member 1 follows the builder.
fn fed(count: u8, empty: usize) -> Mesh {
    let mut mesh = Mesh::with_builders(count, 1);
    (mesh.features, mesh.has_receipts) = (Features::FEED, true);
    for tx in (1..=POOLED).map(|coin| payment(coin, 2_000 + u64::from(coin))) {
        (0..usize::from(count) - empty).for_each(|index| mesh.submit_verified(index, &tx));
    }
    mesh.run_ms(300);
    mesh.link(1, 0);
    mesh.run_ms(4_000);
    assert!(mesh.members[1].gossip.feed_status().is_fed);
    mesh
}

fn named(mesh: &Mesh) -> u64 {
    mesh.members[1].gossip.stats().chunks_named
}

/// Member 1 dials the even puppets, and the odd ones dial it.
fn link_puppets(mesh: &mut Mesh, puppets: std::ops::Range<usize>) {
    for puppet in puppets {
        if puppet % 2 == 0 {
            mesh.link(1, puppet)
        } else {
            mesh.link(puppet, 1)
        }
        mesh.say(puppet, 1, GossipMessage::Open(Salt(1)));
    }
}

/// Each puppet answers every request for a page so.
fn answer(mesh: &mut Mesh, end: PageEnd) {
    for (puppet, message) in std::mem::take(&mut mesh.to_puppets) {
        if matches!(message, GossipMessage::SyncPool { .. }) {
            mesh.say(puppet, 1, GossipMessage::Page { end, offers: Vec::new() });
        }
    }
}

#[test]
fn nothing_is_sketched_for_peers_that_stay_at_another_height() {
    let mut mesh = fed(2, 0);
    let before = named(&mesh);
    link_puppets(&mut mesh, 10..30);
    for _ in 0..50 {
        answer(&mut mesh, PageEnd::OtherTip);
        mesh.run_ms(100);
    }
    assert!(named(&mesh) - before < u64::from(POOLED), "{}", named(&mesh) - before);
}

#[test]
fn endless_passes_take_little_and_do_not_keep_an_honest_peer_waiting() {
    let mut mesh = fed(3, 0);
    let cheapest = payment(0, 1_000);
    mesh.submit(2, &[&cheapest]);
    link_puppets(&mut mesh, 10..24);
    let stall = |mesh: &mut Mesh, seconds: u32| {
        for _ in 0..10 * seconds {
            answer(mesh, PageEnd::More(Magnitude::MAX));
            mesh.run_ms(100);
        }
    };
    stall(&mut mesh, 25);
    let before = named(&mesh);
    stall(&mut mesh, 10);
    assert!(named(&mesh) - before < 10 * 75_000, "{}", named(&mesh) - before);
    mesh.link(1, 2);
    stall(&mut mesh, 1);
    assert!(mesh.holds(1, &[&cheapest]));
    assert_eq!(mesh.members[1].gossip.stats().passes[PassCause::Link as usize], 16);
}

#[test]
fn peers_that_have_the_pool_listed_and_fetch_nothing_share_one_allowance() {
    let mut mesh = fed(2, 0);
    link_puppets(&mut mesh, 10..30);
    for _ in 0..100 {
        for puppet in 10..30 {
            let (start, sketch) = (PageStart::Top, Sketch::EMPTY);
            mesh.say(puppet, 1, GossipMessage::SyncPool { start, limit: 8_000, height: 0, sketch });
        }
        mesh.run_ms(100);
    }
    let listed = mesh.to_puppets.iter().map(|(_, sent)| match sent {
        GossipMessage::Page { offers, .. } => offers.len(),
        _ => 0,
    });
    // Two savings of 1,500,000 and ten seconds of 80,000, at 16 an offer, and a page of debt in each.
    assert!((180_000..255_000).contains(&listed.sum::<usize>()));
}

#[test]
fn an_empty_relay_is_refilled_by_one_that_spares_itself() {
    let mut mesh = fed(5, 3);
    for empty in 2..5 {
        mesh.link(empty, 1);
        let last = payment(1, 2_001);
        assert_arrives(&mut mesh, (empty, &[&last]), 3_000, |_| {});
        mesh.run_ms(500);
        assert_eq!(mesh.members[empty].pool.len(), POOLED as usize);
    }
}
