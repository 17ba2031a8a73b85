//! What has confirmed here reaches builders on another branch, by the ways that it would take if it were new.

use ferro_wire::carry::{Body, CarryMessage};

use super::*;

fn rule_out_the_first_block(rig: &mut Rig, builders: std::ops::Range<usize>) {
    let first = rig.node(0).chain().hash_at(1).unwrap();
    builders.for_each(|at| _ = rig.call(at, Call::Block(BlockCall::Invalidate(first))));
    run_ms(rig, 500);
}

/// Otherwise a builder that returns gets a rescue from its fellows.
fn leave_it_to_the_source(rig: &mut Rig) {
    rig.tamper = Some(Box::new(|_, message| !matches!(message, CarryMessage::Herd(_))));
}

#[test]
fn a_payment_that_is_sent_again_goes_through_a_carrier() {
    for when_gossip_fails in [false, true] {
        let (mut settings, tx) = (behind_a_carrier(), payment(0, 5_000));
        settings[RELAY].courier.when_gossip_fails = when_gossip_fails;
        let mut rig = settled(Rig::new(settings, 1));
        submit_at(&mut rig, RELAY, &[&tx], false);
        make_block(&mut rig, &[&tx]);
        rule_out_the_first_block(&mut rig, 0..BUILDERS);
        run_ms(&mut rig, 60_000);
        assert_eq!(rig.node(RELAY).courier().stats(), Default::default());
        assert!(rig.node(RELAY).delivery().stats().own.questions > 0);
    }
}

#[test]
fn carriers_take_a_confirmed_package_to_a_builder_that_cannot_read_its_block() {
    let (mut settings, tx) = (behind_a_carrier(), payment(0, 5_000));
    settings[RELAY].courier.enabled = false;
    let mut rig = settled(Rig::new(settings, 1));
    leave_it_to_the_source(&mut rig);
    make_block(&mut rig, &[]);
    rule_out_the_first_block(&mut rig, 2..3);
    rig.hosts[2].hears_blocks = false;
    rig.call(2, Call::SetNetworkActive(false));
    submit(&mut rig, &[&tx]);
    make_block(&mut rig, &[&tx]);
    run_ms(&mut rig, 20_000);
    rig.call(2, Call::SetNetworkActive(true));
    run_ms(&mut rig, 40_000);
    assert!(rig.node(2).pool().contains(&tx.txid()));
}

/// The builders rule out a block of the relay's payments, and restart. Returns how many they lack 30 s later.
fn lacking_after_a_lost_block(when_gossip_fails: bool, hinder: impl FnOnce(&mut Rig)) -> usize {
    let mut settings = behind_a_carrier();
    settings[RELAY].courier.when_gossip_fails = when_gossip_fails;
    settings[RELAY + 1].membership.listen_port = 0;
    let mut rig = settled(Rig::new(settings, 1));
    let txs = Vec::from_iter((0..2_000).map(|coin| payment(coin, 5_000)));
    txs.iter().for_each(|tx| send_raw(&mut rig, RELAY, tx));
    run_ms(&mut rig, 10_000);
    make_block(&mut rig, &Vec::from_iter(&txs));
    hinder(&mut rig);
    rule_out_the_first_block(&mut rig, 0..BUILDERS);
    restart(&mut rig, 0..BUILDERS);
    run_ms(&mut rig, 30_000);
    (0..BUILDERS).map(|builder| txs.len() - rig.node(builder).pool().len()).sum()
}

/// As a carrier of 5c6418f6 does with what has confirmed, and one that has pruned the block.
fn drop_carried_parcels(rig: &mut Rig) {
    rig.tamper = Some(Box::new(
        |_, message| !matches!(message, CarryMessage::Request(it) if matches!(it.body, Body::Parcel(..))),
    ));
}

fn keep_blocks_from_the_builders(rig: &mut Rig) {
    rig.hosts[..BUILDERS].iter_mut().for_each(|builder| builder.hears_blocks = false);
}

#[test]
fn a_builder_that_restarts_reads_a_ruled_out_block_that_only_strangers_stand_on() {
    assert_eq!(lacking_after_a_lost_block(false, drop_carried_parcels), 0);
}

#[test]
fn carriers_bring_a_block_of_payments_back_as_fast_as_builders_take_them() {
    assert_eq!(lacking_after_a_lost_block(false, keep_blocks_from_the_builders), 0);
}

#[test]
fn the_courier_brings_back_all_the_payments_of_a_block_that_carriers_drop() {
    let hinder = |rig: &mut Rig| {
        keep_blocks_from_the_builders(rig);
        drop_carried_parcels(rig);
    };
    assert_eq!(lacking_after_a_lost_block(true, hinder), 0);
}

#[test]
fn a_contract_s_transaction_from_sendrawtransaction_is_kept_for_a_builder_that_lacks_its_block() {
    let tx = TxBuilder::new([Utxo::genesis(0)]).version(3).fee_sat(5_000).build();
    let mut rig = settled(Rig::new(behind_a_carrier(), 1));
    leave_it_to_the_source(&mut rig);
    make_block(&mut rig, &[]);
    rule_out_the_first_block(&mut rig, 2..3);
    rig.hosts[2].hears_blocks = false;
    rig.call(2, Call::SetNetworkActive(false));
    run_ms(&mut rig, 20_000);
    submit_at(&mut rig, RELAY, &[&tx], false);
    make_block(&mut rig, &[&tx]);
    run_ms(&mut rig, 20_000);
    rig.call(2, Call::SetNetworkActive(true));
    run_ms(&mut rig, 40_000);
    assert!(rig.node(2).pool().contains(&tx.txid()));
}
