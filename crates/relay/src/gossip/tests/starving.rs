//! A trickle of junk that outbids a rescue, on a link that is given less than that.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_pool::Limits;
use ferro_wire::gossip::{GossipMessage, Magnitude, Offer};
use smallvec::smallvec;

use super::hostile::SALT;
use super::jamming::time_ms;
use super::mesh::Mesh;
use super::sharing::{add_strangers, bring, run};
use super::throttling::junk;
use super::*;

/// The puppet that brings the junk.
const FEEDER: usize = 200;

/// Member 0 has dialled member 1, and checks 8,000 signatures a second. The junk has half as many, in bursts,
/// and 500 twins a second. One of fifty strangers offers a third witness just before member 1's offer of a twin comes, and
/// delivers it just afterwards. So that offer has waited, and its second copy shrinks the link's quota.
fn cross_among_second_copies(wallets_node: usize) -> u64 {
    let (mut mesh, mut coins, mut steps) = (Mesh::new(3), 1.., 0);
    mesh.make_signatures_costly(0, Limits::default());
    (mesh.members[0].job_ms, mesh.delay) = (8, Duration::from_millis(150));
    [(0, 1), (2, 1)].into_iter().for_each(|(from, to)| mesh.link(from, to));
    add_strangers(&mut mesh, 0, 10..60);
    add_strangers(&mut mesh, 1, FEEDER..FEEDER + 1);
    // A stranger that has brought nothing is not waited for.
    (10..60).for_each(|coin| bring(&mut mesh, (coin, 0), payment(!(coin as u32), 500)));
    mesh.run_ms(1_000);
    mesh.to_puppets.clear();
    let (mut thirds, mut unoffered, mut owed) = (BTreeMap::new(), VecDeque::new(), VecDeque::new());
    let mut attack = |mesh: &mut Mesh| {
        steps += 1;
        for _ in (0..60).filter(|_| steps % 50 == 0) {
            let inputs = coins.by_ref().take(33).map(Utxo::genesis);
            mesh.submit_verified(1, &TxBuilder::new(inputs).fee_sat(500_000).build());
        }
        // What both have keeps the link from being eager, since then nothing would wait.
        let needless = junk(coins.next().unwrap()).build();
        (0..2).for_each(|member| mesh.submit_verified(member, &needless));
        for coin in coins.by_ref().take(5) {
            bring(mesh, (FEEDER, 1), junk(coin).witness_pad(1).build());
            mesh.submit_verified(0, &junk(coin).build());
            let third = junk(coin).witness_pad(2).build();
            unoffered.push_back((steps + 14, 10 + coin as usize % 50, SALT.short_id(&third)));
            thirds.insert(SALT.short_id(&third), third);
        }
        while let Some((_, stranger, id)) = unoffered.pop_front_if(|offer| offer.0 <= steps) {
            let offers = vec![Offer { id, feerate: Magnitude(120), size: Magnitude::of(200) }];
            mesh.say(stranger, 0, GossipMessage::Announce { again: false, is_fed: false, offers });
        }
        for sent in std::mem::take(&mut mesh.to_puppets) {
            if let (stranger @ 10..60, GossipMessage::Fetch { ids, .. }) = sent {
                owed.extend(ids.into_iter().map(|id| (steps + 13, stranger, id)));
            }
        }
        while let Some((_, stranger, id)) = owed.pop_front_if(|debt| debt.0 <= steps) {
            mesh.say(stranger, 0, GossipMessage::Deliver(vec![smallvec![thirds[&id].clone()]]));
        }
    };
    run(&mut mesh, 15_000, &mut attack);
    let rescue = payment(0, 2_000);
    mesh.submit(wallets_node, &[&rescue]);
    time_ms(&mut mesh, (0, &[&rescue]), attack)
}

#[test]
fn second_copies_of_offers_that_have_waited_do_not_hold_a_rescue() {
    assert!(cross_among_second_copies(2) <= 3_000);
}

#[test]
fn junk_does_not_hold_a_rescue_whose_node_has_only_been_dialled() {
    let took_ms = cross_among_second_copies(1);
    assert!(took_ms <= PROMISED_MS);
}
