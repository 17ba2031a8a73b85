//! Ways to make a node ignore, or not make, an honest offer.

use ferro_wire::LinkId;
use ferro_wire::gossip::{GossipMessage, MAX_ITEMS, Package, ShortId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use smallvec::smallvec;

use super::hostile::{SALT, announce, with_puppets};
use super::mesh::Mesh;
use super::*;
use crate::gossip::fetching::MAX_WAIT;

#[test]
fn spoiled_copies_from_peers_that_take_turns_delay_an_inbound_peer_by_no_more_than_the_bound() {
    let mut mesh = with_puppets(4);
    let parent = payment(0, 0);
    let paying = || TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(2_000);
    let package = [&parent, &paying().build()];
    // One tick, the offer, the wait, one tick, and a round trip for each of two questions.
    let bound_ms = 100 + 30 + MAX_WAIT.as_millis() as u64 + 100 + 2 * 60;
    for step in 0..(500 + bound_ms) / 10 {
        if step == 50 {
            mesh.submit(0, &package);
        }
        let (puppet, spoiled) =
            (2 + step as usize % 4, paying().witness_pad(step as usize).build());
        let is_request = |sent: &GossipMessage| {
            matches!(sent, GossipMessage::Fetch { .. } | GossipMessage::Complete { .. })
        };
        let owed = mesh.to_puppets.extract_if(.., |(to, sent)| *to == puppet && is_request(sent));
        let count =
            |(_, sent)| if let GossipMessage::Fetch { ids, .. } = sent { ids.len() } else { 1 };
        let gone = vec![Package::new(); owed.map(count).sum()];
        mesh.say(puppet, 1, announce(SALT.short_id(package[1])));
        mesh.say(puppet, 1, GossipMessage::Push(vec![smallvec![spoiled]]));
        mesh.say(puppet, 1, GossipMessage::Deliver(gone));
        mesh.run_ms(10);
    }
    assert!(mesh.holds(1, &package));
}

/// They offer it, its twins and collisions, earn good records, answer with anything or nothing, and come back when cut off.
#[test]
fn no_adversary_delays_an_honest_offer_beyond_the_bound() {
    let rescue = payment(0, 200);
    let twin =
        |pad| TxBuilder::new([Utxo::genesis(0)]).fee_sat(200).outputs(3).witness_pad(pad).build();
    for seed in 0..100 {
        let (mut mesh, mut rng, mut coins) = (Mesh::line(2), ChaCha8Rng::seed_from_u64(seed), 1..);
        let (puppets, head_start) =
            (rng.random_range(3..[6, 102][seed as usize % 2]), rng.random_range(0..60));
        // One tick, the offer, the wait, one tick, and a round trip.
        for step in 0..head_start + (100 + 30 + MAX_WAIT.as_millis() + 100 + 60) / 10 {
            if step == head_start {
                mesh.submit(0, &[&rescue]);
            }
            for _ in 0..rng.random_range(0..8) {
                let puppet = rng.random_range(2..puppets);
                if mesh.members[1].gossip.peer_stats(LinkId(puppet as u64)).is_none() {
                    if rng.random() {
                        mesh.link(puppet, 1)
                    } else {
                        mesh.link(1, puppet)
                    }
                    mesh.say(puppet, 1, GossipMessage::Open(SALT));
                }
                let twin = twin(rng.random_range(1_000..1_003));
                let message = match rng.random_range(0..12) {
                    0..4 => announce(SALT.short_id(&rescue)),
                    4 | 5 => announce(SALT.short_id(&twin)),
                    6 => announce(ShortId { prefix: rng.random(), tag: 0 }),
                    7 => GossipMessage::Deliver(vec![smallvec![twin]]),
                    8 => GossipMessage::Deliver(vec![Package::new()]),
                    9 => GossipMessage::Push(vec![smallvec![twin]]),
                    _ => GossipMessage::Push(vec![smallvec![payment(coins.next().unwrap(), 500)]]),
                };
                mesh.say(puppet, 1, message);
            }
            mesh.run_ms(10);
        }
        assert!(mesh.holds(1, &[&rescue]), "seed {seed}");
    }
}

#[test]
fn a_refusal_does_not_outlive_its_reason() {
    let mut mesh = with_puppets(1);
    let (victim, pin) = (payment(0, 5_000), TxBuilder::new([0, 1].map(Utxo::genesis)));
    mesh.submit(1, &[&pin.fee_sat(5_100).build()]);
    mesh.say(2, 1, GossipMessage::Push(vec![smallvec![victim.clone()]]));
    // The attacker leaves, which takes its orphan away, and then withdraws the pin.
    mesh.say(2, 1, GossipMessage::Open(SALT));
    mesh.submit(1, &[&payment(1, 9_000)]);
    mesh.run_ms(1_500);
    mesh.submit(0, &[&victim]);
    mesh.run_ms(300);
    assert!(mesh.holds(1, &[&victim]));
}

#[test]
fn a_payment_cannot_be_hidden_behind_children_that_are_replaced_before_they_are_fetched() {
    let mut mesh = Mesh::line(2);
    let victim = payment(0, 1_000);
    mesh.submit(0, &[&victim]);
    for step in 1..50 {
        mesh.submit(0, &[&child(&victim, 0, step * 5_000)]);
        mesh.run_ms(10);
    }
    assert!(mesh.holds(1, &[&victim]));
}

#[test]
fn a_payment_cannot_be_hidden_behind_a_child_that_the_next_node_refuses() {
    let mut mesh = Mesh::line(2);
    let victim = payment(0, 1_000);
    let cover = TxBuilder::new([Utxo::of(&victim, 0), Utxo::genesis(1)]).fee_sat(9_000).build();
    mesh.submit(1, &[&TxBuilder::new([Utxo::genesis(1)]).pad(5_000).fee_sat(20_000).build()]);
    mesh.submit(0, &[&victim, &cover]);
    mesh.run_ms(300);
    assert!(mesh.holds(1, &[&victim]));
}

#[test]
fn a_request_for_megabytes_is_answered_in_slices_and_does_not_hold_up_another_peer() {
    let mut mesh = with_puppets(100);
    let heavy = TxBuilder::new([Utxo::genesis(0)]).pad(90_000).fee_sat(100_000).build();
    mesh.submit(1, &[&heavy]);
    mesh.run_ms(300);
    let salts = mesh.to_puppets.drain(..).filter_map(|(puppet, sent)| match sent {
        GossipMessage::Open(salt) => Some((puppet, salt.short_id(&heavy))),
        _ => None,
    });
    for (puppet, id) in salts.collect::<Vec<(usize, ShortId)>>() {
        mesh.say(puppet, 1, GossipMessage::Fetch { whole_chunks: false, ids: vec![id; MAX_ITEMS] });
        assert!(mesh.to_puppets.drain(..).count() <= 1);
    }
    // Each new offer is credit, which must not buy a whole slice every time.
    for coin in 2..12 {
        mesh.submit(1, &[&payment(coin, 5_000)]);
        mesh.run_ms(100);
    }
    mesh.to_puppets.clear();
    let rescue = payment(1, 5_000);
    mesh.submit(1, &[&rescue]);
    mesh.run_ms(200);
    assert!(mesh.holds(0, &[&rescue]));
    let served =
        mesh.to_puppets.iter().filter(|(_, message)| matches!(message, GossipMessage::Deliver(_)));
    let served = served.count();
    assert!((20..70).contains(&served), "{served}, and they have 24 MiB a second between them");
}

#[test]
fn a_payment_does_not_wait_for_a_heavy_child_that_is_held_back() {
    let mut mesh = with_puppets(1);
    let heavy = |coin| TxBuilder::new([coin]).witness_pad(390_000).fee_sat(9_000_000).build();
    let victim = payment(0, 1_000);
    for coin in 1..100 {
        mesh.say(2, 1, GossipMessage::Push(vec![smallvec![heavy(Utxo::genesis(coin))]]));
    }
    mesh.run_ms(200);
    mesh.say(
        2,
        1,
        GossipMessage::Push(vec![smallvec![victim.clone(), heavy(Utxo::of(&victim, 0))]]),
    );
    mesh.run_ms(1_500);
    assert!(mesh.holds(0, &[&victim]) && mesh.members[0].pool.len() < 99);
}
