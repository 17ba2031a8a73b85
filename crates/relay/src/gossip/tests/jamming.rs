//! Attacks by someone who has read this code, and who knows the rescue beforehand.

use std::collections::BTreeMap;

use ferro_wire::gossip::{GossipMessage, MAX_ITEMS, Magnitude, Offer, Package};
use ferro_wire::prefix_of;
use smallvec::smallvec;

use super::hostile::{SALT, announce, with_puppets};
use super::mesh::Mesh;
use super::*;

/// Runs until a member holds `txs`, with `attack` called every 10 ms. Fails if that takes over
/// `most_ms`, and then says how long it did take.
pub(super) fn assert_arrives(
    mesh: &mut Mesh,
    goal: (usize, &[&Tx]),
    most_ms: u64,
    attack: impl FnMut(&mut Mesh),
) {
    let took_ms = time_ms(mesh, goal, attack);
    assert!(took_ms <= most_ms, "it took {took_ms} ms");
}

/// As [`assert_arrives`], but returns the time. After 30 s it gives up, and that counts as for ever.
pub(super) fn time_ms(
    mesh: &mut Mesh,
    (member, txs): (usize, &[&Tx]),
    mut attack: impl FnMut(&mut Mesh),
) -> u64 {
    let took_ms = (10..=30_000).step_by(10).find(|_| {
        attack(mesh);
        mesh.run_ms(10);
        mesh.holds(member, txs)
    });
    println!("it took {took_ms:?} ms");
    took_ms.unwrap_or(u64::MAX)
}

/// Puppet 2 has member 1 refuse `victim`, and is then cut off, which takes its orphan away.
fn have_refused(mesh: &mut Mesh, victim: &[&Tx]) {
    mesh.say(2, 1, GossipMessage::Push(vec![victim.iter().copied().cloned().collect()]));
    assert!(!mesh.holds(1, victim));
    mesh.say(2, 1, GossipMessage::Open(SALT));
}

#[test]
fn a_refusal_does_not_live_on_in_a_transaction_with_its_conflict_s_prefix() {
    let pin = |fee_sat| TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(fee_sat).build();
    let pins: BTreeMap<u32, u64> =
        (5_100..100_000).map(|fee_sat| (prefix_of(pin(fee_sat).txid()), fee_sat)).collect();
    let (pin, decoy) = (200_000..)
        .map(|fee_sat| payment(1, fee_sat))
        .find_map(|decoy| Some((pin(*pins.get(&prefix_of(decoy.txid()))?), decoy)))
        .unwrap();
    let (mut mesh, victim) = (with_puppets(1), payment(0, 5_000));
    mesh.submit(1, &[&pin]);
    have_refused(&mut mesh, &[&victim]);
    mesh.submit(1, &[&decoy]);
    mesh.run_ms(1_500);
    mesh.submit(0, &[&victim]);
    assert_arrives(&mut mesh, (1, &[&victim]), 300, |_| {});
}

#[test]
fn a_refusal_by_a_full_cluster_ends_when_another_member_leaves() {
    let mut mesh = with_puppets(1);
    let commitment = TxBuilder::new([Utxo::genesis(0)]).outputs(64).fee_sat(90_000).build();
    let spend = |vout| [Utxo::of(&commitment, vout), Utxo::genesis(100 + vout)];
    mesh.submit(1, &[&commitment]);
    for vout in 1..64 {
        mesh.submit(1, &[&TxBuilder::new(spend(vout)).fee_sat(6_000 + u64::from(vout)).build()]);
    }
    mesh.run_ms(500);
    let victim = child(&commitment, 0, 5_000);
    have_refused(&mut mesh, &[&victim]);
    mesh.submit(1, &[&payment(163, 20_000)]);
    mesh.run_ms(1_500);
    mesh.submit(0, &[&victim]);
    assert_arrives(&mut mesh, (1, &[&victim]), 400, |_| {});
}

#[test]
fn small_children_of_a_heavy_parent_that_the_next_node_refuses_do_not_block_the_link() {
    for (junk_pad, rescue_pad) in [(360_000, 0), (60_000, 100_000)] {
        let mut mesh = with_puppets(1);
        let pin_and_feed = |coin| {
            let heavy = TxBuilder::new([Utxo::genesis(coin)]).outputs(50).witness_pad(junk_pad);
            let heavy = heavy.fee_sat(20_000_000).build();
            mesh.submit(1, &[&payment(coin, 20_000_000)]);
            mesh.submit(0, &[&heavy]);
            heavy
        };
        let heavy: Vec<Tx> = (1..=20).map(pin_and_feed).collect();
        let parent = TxBuilder::new([Utxo::genesis(0)]).witness_pad(rescue_pad).build();
        let rescue = [&parent, &child(&parent, 0, 2_000 + rescue_pad as u64)];
        let mut step = 0;
        let mut attack = |mesh: &mut Mesh| {
            step += 1;
            let junk = child(&heavy[step % 20], step as u32 / 20 % 50, 300 + step as u64);
            mesh.submit(0, &[&junk]);
        };
        for _ in 0..400 {
            attack(&mut mesh);
            mesh.run_ms(10);
        }
        // The child alone is refused, so that the rescue needs a request for its relatives too.
        have_refused(&mut mesh, &rescue[1..]);
        mesh.submit(0, &rescue);
        assert_arrives(&mut mesh, (1, &rescue), 500, attack);
    }
}

#[test]
fn a_backlog_of_cheap_junk_does_not_hold_a_heavier_rescue_that_outbids_it() {
    let mut mesh = Mesh::line(3);
    let mut coins = 1..;
    let mut attack = |mesh: &mut Mesh, count| {
        for coin in coins.by_ref().take(count) {
            let junk = TxBuilder::new([Utxo::genesis(coin)]).witness_pad(4_000).fee_sat(1_200);
            mesh.submit_verified(1, &junk.build());
        }
    };
    attack(&mut mesh, 6_000);
    mesh.run_ms(200);
    let parent = TxBuilder::new([Utxo::genesis(0)]).pad(25_000).build();
    let rescue = [&parent, &child(&parent, 0, 500_000)];
    mesh.submit(0, &rescue);
    assert_arrives(&mut mesh, (2, &rescue), 800, |mesh| attack(mesh, 11));
}

/// 120 strangers each ask member 1 for `heavy` as often as one request can, and ten seconds pass.
fn have_strangers_ask_for(mesh: &mut Mesh, heavy: &Tx) {
    for puppet in 2..122 {
        mesh.link(puppet, 1);
        mesh.say(puppet, 1, GossipMessage::Open(SALT));
    }
    for (puppet, sent) in std::mem::take(&mut mesh.to_puppets) {
        if let GossipMessage::Open(salt) = sent {
            let ids = vec![salt.short_id(heavy); MAX_ITEMS];
            mesh.say(puppet, 1, GossipMessage::Fetch { whole_chunks: false, ids });
        }
    }
    mesh.run_ms(10_000);
}

#[test]
fn strangers_that_ask_for_megabytes_do_not_hold_up_a_new_inbound_peer() {
    let mut mesh = Mesh::new(2);
    let heavy = TxBuilder::new([Utxo::genesis(1)]).witness_pad(390_000).fee_sat(100_000).build();
    mesh.submit(1, &[&heavy]);
    (2..2_000).for_each(|coin| mesh.submit(1, &[&payment(coin, 1_000)]));
    have_strangers_ask_for(&mut mesh, &heavy);
    mesh.link(0, 1);
    mesh.run_ms(2_000);
    for coin in 3_000..3_020 {
        let rescue = payment(coin, 5_000);
        mesh.submit(1, &[&rescue]);
        assert_arrives(&mut mesh, (0, &[&rescue]), 700, |mesh| mesh.to_puppets.clear());
    }
}

/// Four such hops miss the aim of two seconds.
#[test]
fn a_withholder_with_a_good_record_costs_each_hop_no_more_than_the_bound() {
    let (mut mesh, rescue) = (Mesh::line(5), payment(0, 5_000));
    for (member, puppet) in (1..5).flat_map(|member| (10..20).map(move |puppet| (member, puppet))) {
        let own = payment((member * 100 + puppet) as u32, 5_000);
        mesh.link(puppet, member);
        mesh.say(puppet, member, GossipMessage::Open(SALT));
        mesh.say(puppet, member, announce(SALT.short_id(&own)));
        mesh.run_ms(400);
        mesh.say(puppet, member, GossipMessage::Deliver(vec![Package::from_iter([own])]));
    }
    mesh.submit(0, &[&rescue]);
    let mut reached = 0;
    assert_arrives(&mut mesh, (4, &[&rescue]), 4 * 800, |mesh| {
        if mesh.holds(reached, &[&rescue]) {
            reached += 1;
            (10..20).for_each(|puppet| mesh.say(puppet, reached, announce(SALT.short_id(&rescue))));
        }
    });
}

#[test]
fn a_pool_sync_that_strangers_have_put_off_still_brings_everything() {
    let mut mesh = Mesh::new(2);
    let heavy = TxBuilder::new([Utxo::genesis(1)]).witness_pad(90_000).fee_sat(100_000).build();
    mesh.submit(1, &[&heavy]);
    for coin in 2..1_000 {
        let parent = payment(coin, 0);
        mesh.submit(1, &[&parent, &child(&parent, 0, 1_000)]);
    }
    have_strangers_ask_for(&mut mesh, &heavy);
    mesh.link(0, 1);
    // A fair share of what strangers are served is 200 kB a second.
    mesh.run_ms(12_000);
    assert_eq!(mesh.members[0].gossip.stats().completions, 0);
    assert_eq!(mesh.members[0].pool.len(), mesh.members[1].pool.len());
}

#[test]
fn heavy_junk_is_relayed_no_faster_than_its_rate() {
    let mut mesh = Mesh::with_builders(2, 1);
    [(1, 0), (2, 1)].into_iter().for_each(|(from, to)| mesh.link(from, to));
    mesh.say(2, 1, GossipMessage::Open(SALT));
    mesh.run_ms(3_000);
    for coin in 0..1_000 {
        let junk = TxBuilder::new([Utxo::genesis(coin)]).witness_pad(100_000).fee_sat(900_000);
        mesh.say(2, 1, GossipMessage::Push(vec![smallvec![junk.build()]]));
        mesh.run_ms(4);
    }
    // The burst of 16 MiB, and four seconds at 4 MiB.
    let bytes = mesh.members[0].gossip.stats().bodies * 100_000;
    assert!(bytes < 34 << 20, "{bytes}");
}

/// No order can tell this rescue from its imitations (`journal/crowds.md`). It waits for the backlog that it finds.
#[test]
#[should_panic(expected = "known bug imitation-holds-a-rescue-in-gossip")]
fn strangers_at_two_relays_in_a_row_cannot_hold_it_for_ten_seconds() {
    let took_ms = cross_relays_whose_strangers_imitate(&[1, 2]);
    assert!(took_ms <= 30_000, "it is held for ever");
    assert!(took_ms <= PROMISED_MS, "known bug imitation-holds-a-rescue-in-gossip");
}

/// Each of `members` has 100 strangers. Eighty offer it 4.8 MB/s. Just before the rescue, each stranger
/// offers one more piece under each of five great feerates. The junk is as heavy as the rescue, and outbids it.
fn cross_relays_whose_strangers_imitate(members: &[usize]) -> u64 {
    let mut mesh = Mesh::line(4);
    let puppet = |member, at: u32| 10 + 100 * member + at as usize;
    for (member, at) in members.iter().flat_map(|member| (0..100).map(|at| (*member, at))) {
        mesh.link(puppet(member, at), member);
        mesh.say(puppet(member, at), member, GossipMessage::Open(SALT));
    }
    let mut coins = 1..;
    let mut feed = |mesh: &mut Mesh, at: u32, feerate: u8| {
        for (member, coin) in members.iter().zip(&mut coins) {
            let junk = TxBuilder::new([Utxo::genesis(coin)]).witness_pad(24_000).fee_sat(185_000);
            let (junk, from) = (junk.build(), puppet(*member, at));
            let (id, size) = (SALT.short_id(&junk), Magnitude::of(24_000));
            let offers = vec![Offer { id, feerate: Magnitude(feerate), size }];
            mesh.say(
                from,
                *member,
                GossipMessage::Announce { again: false, is_fed: false, offers },
            );
            mesh.say(from, *member, GossipMessage::Deliver(vec![smallvec![junk]]));
        }
        mesh.to_puppets.clear();
    };
    for step in 0..1_600 {
        feed(&mut mesh, step % 80, 100);
        mesh.run_ms(if step < 800 { 2 } else { 5 });
    }
    for (feerate, at) in (0..5).flat_map(|class| (0..100).map(move |at| (223 + 8 * class, at))) {
        feed(&mut mesh, at, feerate);
        mesh.run_ms(u64::from(at % 10 == 0));
    }
    let parent = TxBuilder::new([Utxo::genesis(0)]).pad(25_000).build();
    let rescue = [&parent, &child(&parent, 0, 500_000)];
    mesh.submit(0, &rescue);
    let mut turns = (0..80).cycle();
    let took_ms = time_ms(&mut mesh, (3, &rescue), |mesh| {
        turns.by_ref().take(2).for_each(|at| feed(mesh, at, 100));
    });
    assert!(mesh.closed.is_empty());
    took_ms
}
