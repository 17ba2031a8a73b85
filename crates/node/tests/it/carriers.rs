//! Packages reach the builders through other nodes, ahead of gossip and past whatever those nodes' pools say.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, Settings, Submission};
use ferro_wire::LinkId;

use crate::fallback::{payment, run_ms};
use crate::rig::{Rig, contact, network, request};

const WALLET: usize = 3;
const LINK_MS: u64 = 30;
/// Three links, and the wallet's disk.
const ROUTE_MS: u64 = 3 * (LINK_MS + 5);

/// The builder is three links from the wallet's node, and nobody has a courier. Ticks are so rare that gossip is slow.
fn route_with(change: impl Fn(usize, &mut Settings)) -> Rig {
    let mut settings = network(1, WALLET, 1_000_000, false);
    for (host, settings) in settings.iter_mut().enumerate() {
        settings.peers.bootstrap.clear();
        settings.peers.addnode = host.checked_sub(1).map(contact).into_iter().collect();
        (settings.peers.outbound, settings.gossip.tick_ms) = (0, 2_000);
        change(host, settings);
    }
    let mut rig = Rig::new(settings, 1);
    rig.delay = Duration::from_millis(LINK_MS);
    run_ms(&mut rig, 30_000);
    rig
}

fn route() -> Rig {
    route_with(|_, _| {})
}

/// The same, but these hosts' pools are full of what pays over 60 sat/vB, and that the builder refuses.
fn route_through_junk(full: &[usize]) -> Rig {
    let mut rig = route_with(|host, settings| {
        settings.chain.signature_extra_hashes = 128;
        if full.contains(&host) {
            settings.pool.max_vbytes = 200_000;
        }
    });
    let pin = TxBuilder::new((100..130).map(Utxo::genesis)).fee_sat(50_000_000).build();
    let junk = |coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(u64::from(coin) * 6_000);
    let junk = Vec::from_iter((100..130).map(|coin| vec![junk(coin).pad(9_000).build()]));
    rig.carries_gossip = false;
    rig.push_as_stranger(0, &[vec![pin]]);
    full.iter().for_each(|host| rig.push_as_stranger(*host, &junk));
    run_ms(&mut rig, 4_100);
    rig.carries_gossip = true;
    rig
}

fn child(parent: &Tx, fee_sat: u64) -> TxBuilder {
    TxBuilder::new([Utxo::of(parent, 0)]).fee_sat(fee_sat)
}

fn submit(rig: &mut Rig, txs: &[Tx]) {
    let submission = Submission { txs: txs.to_vec(), max_feerate: None, by_courier: true };
    rig.call(WALLET, Call::Submit(submission));
}

fn holds(rig: &Rig, host: usize, txs: &[Tx]) -> bool {
    txs.iter().all(|tx| rig.node(host).pool().contains(&tx.txid()))
}

#[track_caller]
fn assert_arrives_within(rig: &mut Rig, txs: &[Tx], millis: u64) {
    submit(rig, txs);
    run_ms(rig, millis);
    assert!(holds(rig, 0, txs));
}

#[test]
fn a_heavy_package_crosses_relays_without_waiting_for_a_tick() {
    let parent = TxBuilder::new([Utxo::genesis(0)]).witness_pad(300_000).build();
    let package = [parent.clone(), child(&parent, 200_000).build()];
    assert_arrives_within(&mut route(), &package, 3 * ROUTE_MS);
}

#[test]
fn a_package_that_a_relay_already_has_is_passed_on() {
    let (mut rig, rescue) = (route(), vec![payment(0, 5_000)]);
    rig.carries_gossip = false;
    (1..WALLET).for_each(|relay| rig.push_as_stranger(relay, std::slice::from_ref(&rescue)));
    run_ms(&mut rig, 10_000);
    rig.carries_gossip = true;
    assert_arrives_within(&mut rig, &rescue, ROUTE_MS);
}

#[test]
fn junk_that_the_next_hop_refuses_neither_delays_a_rescue_nor_pauses_its_forwarder() {
    for (count, pad, fee_sat) in [(400, 24_000, 900_000), (1_000, 0, 20_000)] {
        let mut rig = route();
        let pin = TxBuilder::new((1..=count).map(Utxo::genesis)).fee_sat(5_000_000).build();
        rig.push_as_stranger(WALLET - 1, &[vec![pin]]);
        run_ms(&mut rig, 1);
        let junk = |coin| TxBuilder::new([Utxo::genesis(coin)]).witness_pad(pad).fee_sat(fee_sat);
        let junk = Vec::from_iter((1..=count).map(|coin| vec![junk(coin).build()]));
        rig.send_on_as_stranger(WALLET, &junk);
        assert_arrives_within(&mut rig, &[payment(0, 2_000)], ROUTE_MS);
        run_ms(&mut rig, 1_000);
        assert_eq!(rig.pauses_of_hosts, 0, "{pad}");
    }
}

#[test]
fn a_bump_loop_holds_up_no_other_replacement() {
    let mut rig = route();
    assert_arrives_within(&mut rig, &[payment(0, 1_000)], ROUTE_MS);
    let bumps = Vec::from_iter((1..=200).map(|step| vec![payment(1, step * 1_000)]));
    rig.send_on_as_stranger(WALLET, &bumps);
    assert_arrives_within(&mut rig, &[payment(0, 5_000)], ROUTE_MS);
    run_ms(&mut rig, 6_000);
    assert!(holds(&rig, 0, &[payment(1, 200_000)]));
}

#[test]
fn a_package_is_carried_through_relays_that_junk_has_filled() {
    let (mut rig, parent) = (route_through_junk(&[1, WALLET]), payment(0, 0));
    let rescue = [parent.clone(), child(&parent, 9_000).build()];
    assert_arrives_within(&mut rig, &rescue, ROUTE_MS);
    assert!(!holds(&rig, 1, &rescue));

    // Its signatures are verified first. The rig would notice if the builder blamed the relay.
    let (parent, links) = (payment(2, 0), rig.node(1).peers().iter().count());
    let forged = vec![parent.clone(), child(&parent, 9_000).bad_signature().build()];
    rig.send_on_as_stranger(1, &[forged]);
    run_ms(&mut rig, 100);
    assert_eq!(rig.node(1).peers().iter().count(), links, "the stranger is thrown out");
}

#[test]
fn a_relay_carries_on_no_witness_that_it_has_not_verified() {
    let mut rig = route_through_junk(&[1]);
    // The builder lacks the parent, so it verifies whichever witness it is sent.
    let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(500_000);
    let (sound, forged) = (parent.build(), parent.bad_signature().build());
    rig.carries_gossip = false;
    rig.push_as_stranger(1, &[vec![sound.clone()]]);
    run_ms(&mut rig, 1);
    rig.carries_gossip = true;
    let under_the_floor = child(&sound, 1_000).build();
    rig.send_on_as_stranger(1, &[vec![forged, under_the_floor.clone()]]);
    run_ms(&mut rig, 200);
    assert!(holds(&rig, 0, &[sound, under_the_floor]));
}

#[test]
fn a_relay_that_only_carried_a_package_is_offered_the_parent_that_it_has_room_for() {
    let (mut rig, parent) = (route_through_junk(&[1]), payment(0, 500_000));
    let package = vec![parent.clone(), child(&parent, 1_000).build()];
    rig.send_on_as_stranger(1, std::slice::from_ref(&package));
    run_ms(&mut rig, LINK_MS + 5);
    assert!(holds(&rig, 0, &package) && !holds(&rig, 1, &package[..1]));
    run_ms(&mut rig, 2_500);
    assert!(holds(&rig, 1, &package[..1]));
}

#[test]
fn a_saved_package_crosses_a_new_link_first() {
    let (mut rig, parent) = (route(), payment(0, 0));
    rig.push_as_stranger(WALLET, &Vec::from_iter((1..5_000).map(|at| vec![payment(at, 90_000)])));
    rig.cut(WALLET, WALLET - 1);
    let package = [parent.clone(), child(&parent, 2_000).build()];
    submit(&mut rig, &package);
    run_ms(&mut rig, 10_000);
    rig.dismiss_strangers();
    run_ms(&mut rig, 0);
    rig.cuts.clear();
    while rig.node(WALLET).peers().iter().next().is_none() {
        run_ms(&mut rig, 1);
    }
    run_ms(&mut rig, 2 * ROUTE_MS);
    assert!(holds(&rig, 0, &package));
}

/// A stranger at the builder's neighbour sends junk for ten seconds that only a floor keeps out there.
fn after_junk(coin: fn(u64) -> u32) -> (Rig, LinkId) {
    let mut rig = route_through_junk(&[1]);
    let link = rig.send_on_as_stranger(1, &[]);
    for fee_sat in 1_000..3_000 {
        assert!(rig.say_on(1, link, request(&[payment(coin(fee_sat), fee_sat)])));
        run_ms(&mut rig, 5);
    }
    (rig, link)
}

fn cheap_rescue() -> [Tx; 2] {
    let parent = TxBuilder::new([Utxo::genesis(0)]).pad(1_000).build();
    [parent.clone(), child(&parent, 50_000).build()]
}

#[test]
fn junk_does_not_use_up_what_can_be_carried_through_a_floor() {
    for coin in [|_| 1, |fee_sat| fee_sat as u32] {
        assert_arrives_within(&mut after_junk(coin).0, &cheap_rescue(), ROUTE_MS);
    }
}

#[test]
fn spends_of_many_coins_do_not_stop_a_rescue_that_outbids_them_on_their_own_link() {
    let (mut rig, link) = after_junk(|fee_sat| fee_sat as u32);
    rig.say_on(1, link, request(&cheap_rescue()));
    run_ms(&mut rig, 100);
    assert!(holds(&rig, 0, &cheap_rescue()));
}

#[test]
fn a_twin_that_is_too_heavy_to_carry_through_a_floor_does_not_stand_in_for_the_rescue() {
    let (mut rig, rescue) = (route_through_junk(&[1]), cheap_rescue());
    let twin = TxBuilder::new([Utxo::genesis(0)]).pad(1_000).witness_pad(300_000).build();
    rig.send_on_as_stranger(1, &[vec![twin, rescue[1].clone()]]);
    run_ms(&mut rig, 100);
    assert_arrives_within(&mut rig, &rescue, ROUTE_MS);
}

#[test]
fn a_package_returns_past_relays_that_refuse_it_to_a_builder_that_has_restarted() {
    let (mut rig, rescue) = (route_through_junk(&[1]), cheap_rescue());
    assert_arrives_within(&mut rig, &rescue, ROUTE_MS);
    run_ms(&mut rig, 10_000);
    rig.kill(0, 0);
    rig.start(0);
    run_ms(&mut rig, 10_000);
    assert!(holds(&rig, 0, &rescue));
}
