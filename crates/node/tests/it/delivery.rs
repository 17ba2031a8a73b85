//! Whatever has happened, the builders get each open record that they would take, and receipts are true.

mod absences;
mod confirmed;
mod full_relays;
mod herds;
mod passing_on;
mod shapes;
mod short_builders;
mod sizes;
mod starting;
mod summaries;
mod telling;
mod twins;

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Script, Tx};
use ferro_node::{BlockCall, Builders, Call, Reply, Settings, Submission};
use ferro_wire::Purpose;
use ferro_wire::courier::CourierMessage;

use crate::fallback::{BUILDERS, RELAY, assert_arrives, island, offer, payment, run_ms, send_raw};
use crate::rig::{Rig, contact, network};

fn settled(mut rig: Rig) -> Rig {
    run_ms(&mut rig, 20_000);
    rig
}

fn connected() -> Rig {
    settled(Rig::new(network(BUILDERS, 1, 1_000_000, true), 1))
}

/// An island that gets its blocks from the first builder. A package overtakes a block that must be fetched.
fn distant_island() -> Rig {
    let mut rig = island();
    (rig.hosts[RELAY].settings.peers.addnode, rig.delay) =
        (vec![contact(0)], Duration::from_millis(20));
    restart(&mut rig, RELAY..RELAY + 1);
    settled(rig)
}

fn link_only_to(node: &mut Settings, peer: Option<usize>) {
    (node.peers.outbound, node.peers.bootstrap) = (0, Vec::new());
    node.peers.addnode = Vec::from_iter(peer.map(contact));
}

/// The relay's only peer is another relay.
fn behind_a_carrier() -> Vec<Settings> {
    let mut settings = network(BUILDERS, 2, 1_000_000, true);
    link_only_to(&mut settings[RELAY], Some(RELAY + 1));
    settings[RELAY].membership.listen_port = 0;
    settings
}

fn submit(rig: &mut Rig, txs: &[&Tx]) {
    submit_at(rig, RELAY, txs, true);
}

fn submit_at(rig: &mut Rig, host: usize, txs: &[&Tx], by_courier: bool) {
    let txs = txs.iter().copied().cloned().collect();
    rig.call(host, Call::Submit(Submission { txs, max_feerate: None, by_courier }));
    run_ms(rig, 500);
}

/// A stranger's courier gives each of these builders a package.
fn hand(rig: &mut Rig, builders: std::ops::Range<usize>, txs: &[&Tx]) {
    let txs: Vec<Tx> = txs.iter().copied().cloned().collect();
    builders.for_each(|builder| _ = rig.say_as_stranger(builder, Purpose::Courier, [offer(&txs)]));
    run_ms(rig, 10);
}

fn make_block(rig: &mut Rig, txs: &[&Tx]) {
    let txs = Some(txs.iter().copied().cloned().collect());
    rig.call(0, Call::Block(BlockCall::Generate { payout: Script::faucet(), txs, submit: true }));
    run_ms(rig, 500);
}

/// Replaces the whole chain, of one block, by two empty ones.
fn reorganize(rig: &mut Rig) {
    let first = rig.node(0).chain().hash_at(1).unwrap();
    rig.call(0, Call::Block(BlockCall::Invalidate(first)));
    run_ms(rig, 100);
    (0..2).for_each(|_| make_block(rig, &[]));
}

fn restart(rig: &mut Rig, hosts: std::ops::Range<usize>) {
    hosts.clone().for_each(|host| rig.kill(host, 0));
    hosts.for_each(|host| rig.start(host));
}

/// How many builders the relay says to hold a package, and to refuse it.
fn receipts(rig: &mut Rig, tx: &Tx) -> (usize, usize) {
    let builders = builders_at(rig, RELAY, tx);
    (builders.holding, builders.refusing.len())
}

fn builders_at(rig: &mut Rig, host: usize, tx: &Tx) -> Builders {
    let Reply::PackageStatus(Some(status)) = rig.status(host, tx.txid()) else {
        panic!("it is saved")
    };
    status.builders
}

fn count_events(rig: &Rig, host: usize, name: &str) -> usize {
    rig.hosts[host].events.iter().filter(|event| event.kind.as_str() == name).count()
}

#[test]
fn a_payment_leaves_an_island_after_its_node_restarts() {
    let (mut rig, tx) = (settled(island()), payment(0, 5_000));
    send_raw(&mut rig, RELAY, &tx);
    run_ms(&mut rig, 1_000);
    restart(&mut rig, RELAY..RELAY + 1);
    assert_arrives(&mut rig, (BUILDERS, &tx), |_| {});
}

#[test]
fn a_payment_leaves_an_island_once_its_cheap_parent_has_confirmed() {
    let mut rig = distant_island();
    (0..BUILDERS).for_each(|at| {
        rig.hosts[at].settings.pool.min_relay_sat_per_vbyte = ferro_pool::SatRate::whole(20)
    });
    restart(&mut rig, 0..BUILDERS);
    let mut rig = settled(rig);
    let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(5_000).pad(3_000).build();
    let child = TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(11_000).build();
    [&parent, &child].into_iter().for_each(|tx| send_raw(&mut rig, RELAY, tx));
    run_ms(&mut rig, 30_000);
    assert_eq!(rig.node(RELAY).delivery().stats().own.payments_by_courier, 0, "the control");
    make_block(&mut rig, &[&parent]);
    assert_arrives(&mut rig, (BUILDERS, &child), |_| {});
}

#[test]
fn a_payment_leaves_an_island_after_its_node_was_cut_off() {
    let (mut rig, tx) = (settled(island()), payment(0, 5_000));
    send_raw(&mut rig, RELAY, &tx);
    rig.call(RELAY, Call::SetNetworkActive(false));
    run_ms(&mut rig, 20_000);
    rig.call(RELAY, Call::SetNetworkActive(true));
    assert_arrives(&mut rig, (BUILDERS, &tx), |_| {});
}

#[test]
fn a_payment_leaves_an_island_for_the_only_builder_left() {
    let (mut rig, tx) = (settled(island()), payment(0, 5_000));
    (1..BUILDERS).for_each(|builder| rig.kill(builder, 0));
    send_raw(&mut rig, RELAY, &tx);
    assert_arrives(&mut rig, (1, &tx), |_| {});
}

#[test]
fn a_payment_returns_to_builders_that_had_it_and_restart() {
    let (mut rig, tx) = (connected(), payment(0, 5_000));
    send_raw(&mut rig, RELAY, &tx);
    run_ms(&mut rig, 60_000);
    rig.carries_gossip = false;
    assert_eq!(rig.node(RELAY).delivery().stats().own.payments_by_courier, 0);
    restart(&mut rig, 0..BUILDERS);
    assert_arrives(&mut rig, (BUILDERS, &tx), |_| {});
}

#[test]
fn a_payment_that_a_package_displaces_at_some_builders_returns() {
    for builders in [BUILDERS, 1] {
        let mut rig = connected();
        let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(2_000).outputs(2).build();
        let spend =
            |vout, fee_sat| TxBuilder::new([Utxo::of(&parent, vout)]).fee_sat(fee_sat).build();
        let (tx, rival, payer) = (spend(0, 10_000), spend(0, 500), spend(1, 11_000));
        [&parent, &tx].into_iter().for_each(|tx| send_raw(&mut rig, RELAY, tx));
        run_ms(&mut rig, 30_000);
        // The slow sync of gossip would find it in a pool this small.
        rig.carries_gossip = false;
        hand(&mut rig, 0..builders, &[&parent, &rival, &payer]);
        assert!(!rig.node(0).pool().contains(&tx.txid()));
        assert_arrives(&mut rig, (BUILDERS, &tx), |_| {});
    }
}

#[test]
fn a_payment_that_gossip_delivers_stays_hidden_through_a_pause_a_builders_restart_and_a_reorganization()
 {
    let (mut rig, tx) = (connected(), payment(0, 5_000));
    send_raw(&mut rig, RELAY, &tx);
    run_ms(&mut rig, 100);
    rig.hosts[RELAY].is_paused = true;
    run_ms(&mut rig, 4_000);
    rig.hosts[RELAY].is_paused = false;
    run_ms(&mut rig, 30_000);
    restart(&mut rig, 1..2);
    run_ms(&mut rig, 30_000);
    make_block(&mut rig, &[&tx]);
    reorganize(&mut rig);
    run_ms(&mut rig, 30_000);
    assert!(rig.node(0).pool().contains(&tx.txid()));
    assert_eq!(rig.node(RELAY).courier().stats(), Default::default());
}

#[test]
fn gossip_brings_a_builder_what_confirmed_on_a_branch_that_it_has_ruled_out() {
    let (mut rig, tx) = (settled(Rig::new(network(2, 0, 1_000_000, false), 1)), payment(0, 5_000));
    make_block(&mut rig, &[]);
    let first = rig.node(1).chain().hash_at(1).unwrap();
    rig.call(1, Call::Block(BlockCall::Invalidate(first)));
    rig.call(0, Call::SetNetworkActive(false));
    send_raw(&mut rig, 0, &tx);
    run_ms(&mut rig, 500);
    make_block(&mut rig, &[&tx]);
    assert_eq!(rig.node(0).chain().confirmed_height(&tx.txid()), Some(2));
    rig.call(0, Call::SetNetworkActive(true));
    run_ms(&mut rig, 10_000);
    assert!(rig.node(1).pool().contains(&tx.txid()));
}

#[test]
fn a_payment_that_blocks_keep_leaving_out_stays_signed_for_by_every_builder() {
    let (mut rig, tx) = (connected(), payment(0, 5_000));
    send_raw(&mut rig, RELAY, &tx);
    for _ in 0..4 {
        run_ms(&mut rig, 10_000);
        make_block(&mut rig, &[]);
    }
    assert_eq!(receipts(&mut rig, &tx), (BUILDERS, 0));
}

#[test]
fn a_payment_after_an_idle_day_opens_no_link() {
    let mut settings = network(5, 1, 1_000_000, true);
    settings[5].courier.warm_s = 3;
    let mut rig = settled(Rig::new(settings, 1));
    let greeted = rig.node(5).peers().stats().greeted;
    send_raw(&mut rig, 5, &payment(0, 5_000));
    run_ms(&mut rig, 20_000);
    assert_eq!((rig.node(5).peers().stats().greeted, rig.node(5).courier().links()), (greeted, 3));
}

#[test]
fn a_package_that_a_builder_refused_while_it_was_behind_is_offered_again() {
    let mut rig = distant_island();
    rig.carries_previews = false;
    rig.hosts[1].is_paused = true;
    make_block(&mut rig, &[]);
    let tx = TxBuilder::new([Utxo::genesis(0)]).fee_sat(5_000).lock_time(1).build();
    submit(&mut rig, &[&tx]);
    rig.hosts[1].is_paused = false;
    run_ms(&mut rig, 30);
    assert_eq!(receipts(&mut rig, &tx), (2, 1));
    run_ms(&mut rig, 5_000);
    assert_eq!(receipts(&mut rig, &tx), (BUILDERS, 0));
}

#[test]
fn a_package_is_offered_again_when_its_cluster_has_room() {
    let mut rig = settled(island());
    let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(5_000).outputs(64).build();
    let child = |vout| TxBuilder::new([Utxo::of(&parent, vout), Utxo::genesis(100 + vout)]);
    let mut cluster = vec![parent.clone(), child(1).fee_sat(100_000).pad(40_000).build()];
    cluster.extend((2..64).map(|vout| child(vout).fee_sat(5_000).build()));
    hand(&mut rig, 0..BUILDERS, &Vec::from_iter(&cluster));
    let rescue = child(0).fee_sat(20_000).build();
    submit(&mut rig, &[&parent, &rescue]);
    assert_eq!(receipts(&mut rig, &rescue), (0, BUILDERS));
    hand(&mut rig, 0..BUILDERS, &[&payment(102, 120_000)]);
    assert_arrives(&mut rig, (BUILDERS, &rescue), |_| {});
}

#[test]
fn a_receipt_that_rested_on_an_undone_block_is_withdrawn() {
    let (mut rig, tx) = (distant_island(), payment(0, 5_000));
    submit(&mut rig, &[&tx]);
    make_block(&mut rig, &[&tx]);
    (1..BUILDERS).for_each(|builder| rig.hosts[builder].is_paused = true);
    reorganize(&mut rig);
    (1..BUILDERS).for_each(|builder| rig.hosts[builder].is_paused = false);
    run_ms(&mut rig, 500);
    assert_eq!(receipts(&mut rig, &tx), (BUILDERS, 0));
    let rival = TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(50_000).build();
    hand(&mut rig, 0..BUILDERS, &[&rival]);
    run_ms(&mut rig, 5_000);
    assert_eq!(receipts(&mut rig, &tx), (0, BUILDERS));
}

#[test]
fn a_receipt_is_never_for_a_heavier_twin() {
    let mut rig = settled(island());
    let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(0);
    let (own, twin) = (parent.build(), parent.witness_pad(50_000).build());
    let child = TxBuilder::new([Utxo::of(&own, 0)]).fee_sat(15_000).build();
    hand(&mut rig, 0..BUILDERS, &[&twin, &child]);
    submit(&mut rig, &[&own, &child]);
    for _ in 0..10 {
        let has_own = |builder: &usize| {
            let pool = rig.node(*builder).pool();
            pool.key_of(&own.txid()).and_then(|key| pool.tx(key)) == Some(&own)
        };
        let holding = (0..BUILDERS).filter(has_own).count();
        assert_eq!(receipts(&mut rig, &child), (holding, BUILDERS - holding));
        run_ms(&mut rig, 1_000);
    }
}

#[test]
fn a_parcel_sheds_an_ancestor_that_has_confirmed_again() {
    let mut rig = settled(island());
    let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(200_000).pad(60_000).build();
    let child =
        TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(900_000).pad(50_000).sequence(1).build();
    make_block(&mut rig, &[&parent]);
    submit(&mut rig, &[&child]);
    reorganize(&mut rig);
    run_ms(&mut rig, 5_000);
    assert_eq!(receipts(&mut rig, &child), (0, BUILDERS));
    make_block(&mut rig, &[&parent]);
    assert_arrives(&mut rig, (BUILDERS, &child), |_| {});
}

#[test]
fn children_of_a_confirmed_member_pay_for_each_other_but_do_not_wait_for_each_other() {
    for (rival_fee_sat, is_outbid) in [(10_000, true), (500_000, false)] {
        let mut rig = settled(island());
        let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(2_000).outputs(2).build();
        let spend =
            |vout, fee_sat| TxBuilder::new([Utxo::of(&parent, vout)]).fee_sat(fee_sat).build();
        let (claim, payer) = (spend(0, 9_000), spend(1, 80_000));
        make_block(&mut rig, &[&parent]);
        hand(&mut rig, 0..BUILDERS, &[&spend(0, rival_fee_sat)]);
        submit(&mut rig, &[&parent, &claim, &payer]);
        assert!(rig.node(0).pool().contains(&payer.txid()));
        assert_eq!(rig.node(0).pool().contains(&claim.txid()), is_outbid);
    }
}

/// A builder, and a relay whose pool is too full for anything that a wallet pays.
fn full_relay(when_gossip_fails: bool) -> Rig {
    full_relay_of(1, when_gossip_fails)
}

fn full_relay_of(builders: usize, when_gossip_fails: bool) -> Rig {
    let mut settings = network(builders, 1, 30_000_000, true);
    settings[builders].pool.max_vbytes = 10_000;
    settings[builders].courier.when_gossip_fails = when_gossip_fails;
    let mut rig = settled(Rig::new(settings, 1));
    let junk =
        |coin| vec![TxBuilder::new([Utxo::genesis(coin)]).fee_sat(900_000).pad(2_900).build()];
    rig.push_as_stranger(builders, &Vec::from_iter((9_000..9_005).map(junk)));
    run_ms(&mut rig, 1_000);
    rig
}

#[test]
fn every_waiting_payment_returns_to_a_builder_that_restarts() {
    for when_gossip_fails in [true, false] {
        let mut rig = full_relay(when_gossip_fails);
        let txs: Vec<Tx> = (0..200).map(|coin| payment(coin, 1_000)).collect();
        txs.iter().for_each(|tx| send_raw(&mut rig, 1, tx));
        run_ms(&mut rig, 60_000);
        restart(&mut rig, 0..1);
        run_ms(&mut rig, 10_000);
        // Without the courier, each block has some pushed on.
        for _ in (0..4).filter(|_| !when_gossip_fails) {
            make_block(&mut rig, &[]);
            run_ms(&mut rig, 5_000);
        }
        assert!(
            txs.iter().all(|tx| rig.node(0).pool().contains(&tx.txid())),
            "{when_gossip_fails}"
        );
    }
}

#[test]
fn without_a_courier_a_waiting_payment_returns_before_the_next_block() {
    let mut rig = full_relay(false);
    let txs: Vec<Tx> = (0..40).map(|coin| payment(coin, 1_000)).collect();
    let are_held = |rig: &mut Rig| txs.iter().all(|tx| rig.node(0).pool().contains(&tx.txid()));
    txs.iter().for_each(|tx| send_raw(&mut rig, 1, tx));
    run_ms(&mut rig, 10_000);
    assert!(are_held(&mut rig), "the control");
    restart(&mut rig, 0..1);
    run_ms(&mut rig, 30_000);
    assert!(are_held(&mut rig));
}

#[test]
fn a_waiting_package_that_memory_has_no_room_for_returns_to_a_builder_that_restarts() {
    let mut rig = full_relay(false);
    let heavy =
        |coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(5_000_000).witness_pad(398_000);
    (100..143).for_each(|coin| send_raw(&mut rig, 1, &heavy(coin).build()));
    (200..600).for_each(|coin| send_raw(&mut rig, 1, &payment(coin, 5_000)));
    let tx = payment(0, 1_000);
    rig.call(
        1,
        Call::Submit(Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: true }),
    );
    run_ms(&mut rig, 5_000);
    restart(&mut rig, 0..1);
    assert_arrives(&mut rig, (1, &tx), |_| {});
}

#[test]
fn a_confirmed_package_is_not_held_by_a_builder_on_another_branch() {
    let (mut rig, tx) = (distant_island(), payment(0, 5_000));
    submit(&mut rig, &[&tx]);
    make_block(&mut rig, &[&tx]);
    assert_eq!(receipts(&mut rig, &tx), (BUILDERS, 0));
    let block = rig.node(1).chain().tip().hash;
    rig.call(1, Call::Block(BlockCall::Invalidate(block)));
    run_ms(&mut rig, 500);
    assert_eq!(receipts(&mut rig, &tx), (BUILDERS - 1, 0));
}

/// A deadline is three blocks, and the courier needs a few round trips to dial and to deliver.
#[test]
#[should_panic(expected = "known bug blocks-outrun-a-rescue")]
fn a_rescue_is_in_one_of_three_blocks_that_follow_a_heal_at_once() {
    let (mut rig, tx) = (connected(), payment(0, 5_000));
    rig.delay = Duration::from_millis(150);
    rig.call(RELAY, Call::SetNetworkActive(false));
    submit(&mut rig, &[&tx]);
    rig.call(RELAY, Call::SetNetworkActive(true));
    for _ in 0..3 {
        run_ms(&mut rig, 40);
        let block = BlockCall::Generate { payout: Script::faucet(), txs: None, submit: true };
        rig.call(0, Call::Block(block));
    }
    run_ms(&mut rig, 1_700);
    let builder = rig.node(0);
    assert_eq!(builder.chain().tip().height, 3);
    let is_confirmed = builder.chain().confirmed_height(&tx.txid()).is_some();
    assert!(is_confirmed || builder.pool().contains(&tx.txid()), "it takes over two seconds");
    assert!(is_confirmed, "known bug blocks-outrun-a-rescue");
}

/// A stranger stands in for the gossip that reaches only some builders.
fn payment_that_reaches(builders: usize, reached: &[usize]) -> (Rig, Tx) {
    let mut rig = Rig::new(network(builders, 1, 1_000_000, true), 1);
    let tx = payment(0, 5_000);
    run_ms(&mut rig, 20_000);
    rig.carries_gossip = false;
    send_raw(&mut rig, builders, &tx);
    reached.iter().for_each(|builder| hand(&mut rig, *builder..builder + 1, &[&tx]));
    (rig, tx)
}

#[test]
fn a_payment_that_gossip_brings_to_two_builders_of_three_reaches_the_third() {
    let (mut rig, tx) = payment_that_reaches(BUILDERS, &[0, 1]);
    assert_arrives(&mut rig, (BUILDERS, &tx), |_| {});
}

#[test]
fn a_payment_that_gossip_brings_to_three_builders_of_four_reaches_the_fourth() {
    let has_arrived = |cut_off: &usize| {
        let reached = Vec::from_iter((0..4).filter(|builder| builder != cut_off));
        let (mut rig, tx) = payment_that_reaches(4, &reached);
        run_ms(&mut rig, 10_000);
        rig.node(*cut_off).pool().contains(&tx.txid())
    };
    assert_eq!((0..4).filter(has_arrived).count(), 4);
}

/// Five builders with no room to spare for listeners, and a relay that keeps no link warm. One builder dials it.
fn crowded_builders(dialler: usize) -> Rig {
    let mut settings = network(5, 1, 30_000_000, true);
    settings[5].courier.warm_from_start = false;
    settings[dialler].peers.addnode = vec![contact(5)];
    let mut rig = Rig::new(settings, 1);
    for builder in (0..5).flat_map(|builder| [builder; 128]) {
        rig.say_as_stranger(builder, Purpose::Courier, [CourierMessage::Check(Vec::new()).into()]);
        run_ms(&mut rig, 0);
    }
    run_ms(&mut rig, 5_000);
    rig
}

/// The relay is down by then, so no courier can have done it.
#[test]
fn gossip_between_builders_brings_every_payment_back_to_one_that_restarts_unheard() {
    for restarted in 0..5 {
        let mut rig = settled(crowded_builders(0));
        (0..2_000).for_each(|coin| send_raw(&mut rig, 5, &payment(coin, 5_000)));
        run_ms(&mut rig, 20_000);
        assert_eq!(rig.node(5).delivery().stats().own.payments_by_courier, 0);
        rig.kill(5, 0);
        restart(&mut rig, restarted..restarted + 1);
        run_ms(&mut rig, 10_000);
        assert_eq!(rig.node(restarted).pool().len(), 2_000, "{restarted}");
    }
}

/// One of them cannot reach the others, and the relay's gossip carries only blocks.
fn builder_apart(apart: usize) -> Rig {
    let mut rig = crowded_builders(apart);
    (0..5).filter(|builder| *builder != apart).for_each(|other| rig.cut(apart, other));
    rig.carries_gossip = false;
    settled(rig)
}

#[test]
fn every_payment_reaches_a_builder_that_has_no_link_to_the_others_even_if_it_restarts() {
    for (apart, restarts) in (0..5).flat_map(|apart| [(apart, false), (apart, true)]) {
        let mut rig = builder_apart(apart);
        let txs: Vec<Tx> = (0..320).map(|coin| payment(coin, 5_000)).collect();
        txs.iter().for_each(|tx| send_raw(&mut rig, 5, tx));
        for builder in (0..5).filter(|builder| restarts || *builder != apart) {
            txs.chunks(64)
                .for_each(|chunk| hand(&mut rig, builder..builder + 1, &Vec::from_iter(chunk)));
        }
        if restarts {
            run_ms(&mut rig, 2_000);
            restart(&mut rig, apart..apart + 1);
            while !rig.node(apart).is_ready() {
                run_ms(&mut rig, 100);
            }
        }
        run_ms(&mut rig, 9_900);
        assert_eq!(rig.node(apart).pool().len(), txs.len(), "{apart}, {restarts}");
    }
}

#[test]
fn a_builder_does_not_count_itself_for_a_heavier_twin() {
    let mut rig = island();
    rig.hosts[0].settings.pool.defences.witness_swap = false;
    restart(&mut rig, 0..1);
    let (mut rig, tx) = (settled(rig), TxBuilder::new([Utxo::genesis(0)]).fee_sat(50_000));
    let (own, twin) = (tx.build(), tx.witness_pad(50_000).build());
    hand(&mut rig, 0..1, &[&twin]);
    let txs = vec![own.clone()];
    rig.call(0, Call::Submit(Submission { txs, max_feerate: None, by_courier: true }));
    run_ms(&mut rig, 500);
    let Reply::PackageStatus(Some(status)) = rig.ask(0, Call::PackageStatus(own.txid())) else {
        panic!("it is saved")
    };
    assert_eq!((status.builders.holding, status.builders.refusing.len()), (BUILDERS - 1, 1));
}

#[test]
fn a_builder_that_was_long_away_soon_counts_as_holding_a_confirmed_package() {
    for away_s in (40..70).step_by(6) {
        let (mut rig, tx) = (connected(), payment(0, 5_000));
        submit(&mut rig, &[&tx]);
        make_block(&mut rig, &[&tx]);
        rig.call(1, Call::SetNetworkActive(false));
        run_ms(&mut rig, 1_000 * away_s);
        rig.call(1, Call::SetNetworkActive(true));
        for _ in 0..8 {
            receipts(&mut rig, &tx);
            run_ms(&mut rig, 1_000);
        }
        assert_eq!(receipts(&mut rig, &tx), (BUILDERS, 0), "{away_s}");
    }
}

#[test]
fn a_rescue_needs_only_one_of_its_two_links_to_be_read() {
    let links = [(Purpose::Courier, 0), (Purpose::Rescue, 600)];
    for ((unread, millis), is_first) in
        links.into_iter().flat_map(|link| [(link, true), (link, false)])
    {
        let (mut rig, tx) = (settled(island()), payment(0, 5_000));
        if !is_first {
            submit(&mut rig, &[&payment(1, 5_000)]);
        }
        rig.drops_offers_on = Some(unread);
        submit(&mut rig, &[&tx]);
        run_ms(&mut rig, millis);
        assert_eq!(receipts(&mut rig, &tx), (BUILDERS, 0), "{unread:?}");
    }
}
