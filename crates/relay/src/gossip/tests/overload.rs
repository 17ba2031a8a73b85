//! More than a node can check, or hold.

use ferro_pool::Limits;
use ferro_wire::gossip::{GossipMessage, Magnitude, Offer, PageEnd};
use smallvec::smallvec;

use super::hostile::{SALT, announce};
use super::mesh::Mesh;
use super::*;
use crate::CloseReason;

/// Member 0 feeds member 1, which checks 64 signatures in `job_ms`.
fn with_slow_checks(job_ms: u64, limits: Limits) -> Mesh {
    let mut mesh = Mesh::line(2);
    mesh.make_signatures_costly(1, limits);
    mesh.members[1].job_ms = job_ms;
    mesh
}

/// Gives member 0 three times what member 1 can check, for three seconds, at fees from 1,000 to
/// 10,999 sat. Each tenth of a second also has a rescue, which must cross within half a second.
fn overload(mesh: &mut Mesh) -> Vec<(u64, Tx)> {
    let (mut payments, mut rescues) = (Vec::new(), Vec::new());
    for tenth in 0..30 {
        for coin in tenth * 960..(tenth + 1) * 960 {
            let fee_sat = 1_000 + u64::from(coin) * 7_919 % 10_000;
            payments.push((fee_sat, payment(coin, fee_sat)));
            mesh.submit(0, &[&payments[payments.len() - 1].1]);
        }
        let parent = payment(1_000_000 + tenth, 0);
        let child = child(&parent, 0, 90_000);
        mesh.submit(0, &[&parent, &child]);
        rescues.push(child);
        mesh.run_ms(100);
        assert!(rescues.iter().rev().skip(4).all(|child| mesh.holds(1, &[child])), "{tenth}");
    }
    payments
}

fn share_held(mesh: &Mesh, payments: &[(u64, Tx)], fees_sat: std::ops::Range<u64>) -> f64 {
    let band = || payments.iter().filter(|(fee_sat, _)| fees_sat.contains(fee_sat));
    band().filter(|(_, tx)| mesh.holds(1, &[tx])).count() as f64 / band().count() as f64
}

#[test]
fn a_node_that_cannot_keep_up_takes_rescues_and_the_dearest_and_then_catches_up() {
    let mut mesh = with_slow_checks(20, Limits::default());
    let payments = overload(&mut mesh);
    assert!(share_held(&mesh, &payments, 9_000..11_000) > 0.9);
    assert!(share_held(&mesh, &payments, 1_000..6_000) < 0.1);

    mesh.run_ms(8_000);
    assert_eq!(mesh.members[1].pool.len(), mesh.members[0].pool.len());
    let stats = mesh.members[1].gossip.stats();
    assert_eq!((stats.pauses, stats.timeouts, stats.duplicate_bodies), (0, 0, 0));
}

/// Member 0 offers what sixteen links bring it, and member 1 can check half of that.
#[test]
fn a_node_that_cannot_keep_up_with_a_flood_takes_the_dearest() {
    let (mut mesh, mut payments) = (with_slow_checks(10, Limits::default()), Vec::new());
    for puppet in 2..18 {
        mesh.link(puppet, 0);
        mesh.say(puppet, 0, GossipMessage::Open(SALT));
    }
    for coin in 0..78_000 {
        let fee_sat = 1_000 << (coin * 7_919 % 8_191 / 1_024);
        let (tx, puppet) = (payment(coin, fee_sat), 2 + coin as usize % 16);
        let (feerate, size) = (fee_sat * 1_000 / u64::from(tx.vsize()), tx.size().into());
        let [feerate, size] = [feerate, size].map(Magnitude::of);
        let offers = vec![Offer { id: SALT.short_id(&tx), feerate, size }];
        mesh.say(puppet, 0, GossipMessage::Announce { again: false, is_fed: false, offers });
        mesh.say(puppet, 0, GossipMessage::Deliver(vec![smallvec![tx.clone()]]));
        payments.extend((coin >= 39_000).then_some((fee_sat, tx)));
        if coin % 130 == 129 {
            mesh.run_ms(10);
            mesh.to_puppets.clear();
        }
    }
    mesh.run_ms(300);
    let shares =
        [0, 1, 2, 3, 4, 5, 6, 7].map(|n| share_held(&mesh, &payments, 1_000 << n..2_000 << n));
    assert!(
        shares[7] > 0.9 && shares[6] > 0.5 && shares[..4].iter().all(|share| *share < 0.05),
        "{shares:?}"
    );
}

#[test]
fn a_node_that_is_short_of_cpu_waits_longer_for_a_peer_but_not_for_ever() {
    for (timer_ms, waits_ms) in [(1, 600..900), (130, 1_200..3_000)] {
        let mut mesh = Mesh::line(2);
        mesh.members[1].timer_ms = timer_ms;
        mesh.link(2, 1);
        mesh.say(2, 1, GossipMessage::Open(SALT));
        let withheld = payment(0, 5_000);
        mesh.say(2, 1, announce(SALT.short_id(&withheld)));
        mesh.submit(0, &[&withheld]);
        mesh.run_ms(waits_ms.start);
        assert!(!mesh.holds(1, &[&withheld]), "{timer_ms}");
        mesh.run_ms(waits_ms.end - waits_ms.start);
        assert!(mesh.holds(1, &[&withheld]), "{timer_ms}");
    }
}

#[test]
fn a_node_that_needs_its_time_for_a_block_fetches_nothing_until_it_is_done() {
    let (mut mesh, tx) = (Mesh::line(2), payment(0, 5_000));
    (mesh.has_receipts, mesh.members[1].is_connecting) = (true, true);
    mesh.submit(0, &[&payment(1, 5_000)]);
    mesh.run_ms(300);
    assert_eq!(mesh.members[1].pool.len(), 1, "it has time for both");
    mesh.members[1].timer_ms = 70;
    mesh.run_ms(3_000);
    mesh.submit(0, &[&tx]);
    mesh.run_ms(2_000);
    assert_eq!(mesh.members[1].gossip.stats().bodies, 1);
    mesh.members[1].is_connecting = false;
    mesh.run_ms(300);
    assert!(mesh.holds(1, &[&tx]));
}

/// Member 0 checks 1,600 signatures a second, and eight peers each offer it twice as many.
#[test]
fn a_node_that_is_behind_keeps_its_intake_short_and_downloads_little_twice() {
    // In a hurry, a sixteenth of what is pushed may be waste.
    for (has_receipts, most_bodies) in [(false, 17_000), (true, 16_160)] {
        let mut mesh = Mesh::new(9);
        mesh.make_signatures_costly(0, Limits::default());
        (mesh.members[0].job_ms, mesh.has_receipts) = (40, has_receipts);
        (1..9).for_each(|peer| mesh.link(0, peer));
        for coin in 0..16_000 {
            let tx = payment(coin, 1_000 + u64::from(coin) * 7_919 % 10_000);
            (1..9).for_each(|peer| mesh.submit_verified(peer, &tx));
            if coin % 32 == 0 {
                mesh.run_ms(10);
            }
        }
        let stats = mesh.members[0].gossip.stats();
        assert!(stats.bodies - stats.duplicate_bodies - stats.accepted < 800, "{stats:?}");
        mesh.run_ms(7_000);
        let stats = mesh.members[0].gossip.stats();
        assert!(stats.accepted == 16_000 && stats.bodies < most_bodies, "{stats:?}");
    }
}

#[test]
fn a_node_with_few_turns_keeps_up_with_several_peers_that_fetch_all_it_offers() {
    let mut mesh = Mesh::new(1);
    mesh.members[0].timer_ms = 20;
    for puppet in 1..=3 {
        mesh.link(puppet, 0);
        mesh.say(puppet, 0, GossipMessage::Open(SALT));
    }
    // Each puppet fetches 4 MB a second. One slice a turn would be 3 MB for all of them.
    let mut delivered = 0;
    for step in 0..230 {
        for coin in (20 * step..20 * (step + 1)).filter(|_| step < 200) {
            let tx = TxBuilder::new([Utxo::genesis(coin)]).witness_pad(1_700).fee_sat(5_000);
            mesh.submit_verified(0, &tx.build());
        }
        mesh.run_ms(10);
        for (puppet, message) in std::mem::take(&mut mesh.to_puppets) {
            match message {
                GossipMessage::Announce { offers, .. } => {
                    let ids = offers.iter().map(|offer| offer.id).collect();
                    mesh.say(puppet, 0, GossipMessage::Fetch { whole_chunks: false, ids });
                }
                GossipMessage::Deliver(packages) => delivered += packages.len(),
                _ => {}
            }
        }
    }
    assert_eq!((delivered, mesh.members[0].gossip.stats().pauses), (3 * 4_000, 0));
}

#[test]
fn a_route_through_a_slow_peer_is_better_than_none() {
    let mut mesh = Mesh::new(1);
    mesh.link(0, 1);
    mesh.say(1, 0, GossipMessage::Open(SALT));
    mesh.say(1, 0, GossipMessage::Page { end: PageEnd::Last, offers: Vec::new() });
    mesh.say(1, 0, GossipMessage::Route { hops: 1, millis: 50 });
    mesh.say(1, 0, announce(SALT.short_id(&payment(0, 5_000))));
    mesh.run_ms(2_000);
    assert_eq!(mesh.members[0].gossip.stats().timeouts, 1);

    assert_eq!(mesh.members[0].gossip.routes(), [ferro_wire::LinkId(1)]);
}

#[test]
fn what_falls_under_the_floor_while_it_waits_is_not_fetched() {
    let mut mesh = with_slow_checks(20, Limits { max_vbytes: 1_000_000, ..Limits::default() });
    let payments = overload(&mut mesh);
    mesh.run_ms(3_000);
    assert_eq!(share_held(&mesh, &payments, 9_500..11_000), 1.0);
    let stats = mesh.members[1].gossip.stats();
    assert!(stats.bodies < payments.len() as u64 / 2 && stats.pauses == 0, "{stats:?}");
}

#[test]
fn a_child_waits_for_the_check_of_its_parent() {
    let mut mesh = with_slow_checks(50, Limits::default());
    let mut chain = vec![payment(0, 9_000)];
    (1..8).for_each(|link| chain.push(child(&chain[link - 1], 0, 5_000 - 500 * link as u64)));
    let chain: Vec<&Tx> = chain.iter().collect();
    mesh.submit(0, &chain);
    mesh.run_ms(800);
    assert!(mesh.holds(1, &chain));
    assert!(mesh.members[1].gossip.stats().refusals.is_empty());
}

#[test]
fn a_job_that_finds_a_bad_signature_ends_the_link_and_what_waited_is_asked_of_others() {
    let mut mesh = with_slow_checks(300, Limits::default());
    let forged = TxBuilder::new([Utxo::genesis(0)]).fee_sat(9_000).bad_signature().build();
    let sound = payment(1, 5_000);
    mesh.link(2, 1);
    mesh.say(2, 1, GossipMessage::Open(SALT));
    for tx in [&forged, &sound] {
        mesh.say(2, 1, announce(SALT.short_id(tx)));
        mesh.say(2, 1, GossipMessage::Deliver(vec![smallvec![tx.clone()]]));
    }
    assert!(mesh.closed.is_empty(), "nothing has been checked yet");
    mesh.submit(0, &[&sound]);
    mesh.run_ms(1_000);
    assert!(matches!(mesh.closed[..], [(1, 2, CloseReason::Misbehaved(_))]));
    assert!(mesh.holds(1, &[&sound]) && !mesh.holds(1, &[&forged]));
}

#[test]
fn packages_that_spend_from_each_other_do_not_wait_for_each_other() {
    let mut mesh = with_slow_checks(50, Limits::default());
    let mut chain = vec![payment(0, 9_000)];
    (1..4).for_each(|link| chain.push(child(&chain[link - 1], 0, 5_000)));
    mesh.link(2, 1);
    mesh.say(2, 1, GossipMessage::Open(SALT));
    for places in [&[0][..], &[1, 3], &[2]] {
        let package = places.iter().map(|place| chain[*place].clone()).collect();
        mesh.say(2, 1, announce(SALT.short_id(&chain[places[0]])));
        mesh.say(2, 1, GossipMessage::Deliver(vec![package]));
    }
    mesh.run_ms(1_000);
    assert!(mesh.holds(1, &[&chain[0]]));
}
