//! A parcel need not be one package. Whatever its shape, it can be asked after and carried.

use ferro_wire::courier::MAX_NAMES;

use super::*;

/// The relay has either a courier or a carrier. That peer's floor stops gossip. Signatures are verified in jobs.
fn way(has_courier: bool) -> Rig {
    let mut settings = behind_a_carrier();
    settings.iter_mut().for_each(|node| node.chain.signature_extra_hashes = 128);
    settings[RELAY].courier.enabled = has_courier;
    settings[RELAY].gossip.express = !has_courier;
    settings[RELAY + 1].pool.min_relay_sat_per_vbyte = ferro_pool::SatRate::whole(1_000);
    settled(Rig::new(settings, 1))
}

fn joint() -> TxBuilder {
    TxBuilder::new([Utxo::genesis(0)]).fee_sat(1_000).outputs(2)
}

/// Saves two children of a confirmed member, each with this many ancestors of its own. Returns all that is unconfirmed.
fn submit_two_families(rig: &mut Rig, ancestors: usize) -> Vec<Tx> {
    let (joint, mut all) = (joint().build(), Vec::new());
    make_block(rig, &[&joint]);
    let children = [0, 1].map(|vout| {
        let next = |tx: &Tx| Some(TxBuilder::new([Utxo::of(tx, 0)]).fee_sat(1_000).build());
        let chain = std::iter::successors(Some(payment(1 + vout, 1_000)), next).take(ancestors);
        let chain = Vec::from_iter(chain);
        submit(rig, &Vec::from_iter(&chain));
        let coins = [Utxo::of(&joint, vout), Utxo::of(&chain[ancestors - 1], 0)];
        all.extend(chain);
        TxBuilder::new(coins).fee_sat(5_000).build()
    });
    submit(rig, &[&joint, &children[0], &children[1]]);
    all.extend(children);
    all
}

fn pooled(rig: &Rig, host: usize, txs: &[Tx]) -> usize {
    txs.iter().filter(|tx| rig.node(host).pool().contains(&tx.txid())).count()
}

#[test]
fn a_parcel_of_any_length_arrives_keeps_its_receipts_and_returns_after_a_restart() {
    let cases = [true, false].map(|has_courier| [1, MAX_NAMES / 2].map(|it| (has_courier, it)));
    let outcomes = cases.as_flattened().iter().map(|&(has_courier, ancestors)| {
        let mut rig = way(has_courier);
        let txs = submit_two_families(&mut rig, ancestors);
        let copies = |rig: &Rig| {
            let node = rig.node(RELAY);
            node.courier().stats().offers + node.delivery().stats().own.retries
        };
        run_ms(&mut rig, 10_000);
        let before = copies(&rig);
        run_ms(&mut rig, 40_000);
        let (holding, _) = receipts(&mut rig, &txs[txs.len() - 1]);
        let needless_copies = copies(&rig) - before;
        restart(&mut rig, 0..BUILDERS);
        run_ms(&mut rig, 15_000);
        (holding, needless_copies, txs.len() - pooled(&rig, 1, &txs))
    });
    assert_eq!(Vec::from_iter(outcomes), [(BUILDERS, 0, 0); 4]);
}

#[test]
fn a_parcel_that_has_outgrown_a_package_is_carried_for_its_pieces() {
    let mut rig = way(false);
    let txs = submit_two_families(&mut rig, MAX_NAMES / 2);
    for last_ancestor in [MAX_NAMES / 2 - 1, MAX_NAMES - 1] {
        rig.call(RELAY, Call::Abandon(txs[last_ancestor].txid()));
    }
    reorganize(&mut rig);
    run_ms(&mut rig, 10_000);
    restart(&mut rig, 0..BUILDERS);
    run_ms(&mut rig, 30_000);
    assert!(pooled(&rig, 1, &txs) >= MAX_NAMES, "{}", pooled(&rig, 1, &txs));
}

/// A joint's two children, of which the first is outbid by a pin at every builder.
fn submit_beside_a_pin(rig: &mut Rig, joint: &Tx, second_fee_sat: u64) -> [Tx; 2] {
    hand(
        rig,
        0..BUILDERS,
        &[&TxBuilder::new([Utxo::genesis(1)]).pad(9_000).fee_sat(20_000).build()],
    );
    let first = TxBuilder::new([Utxo::of(joint, 0), Utxo::genesis(1)]).fee_sat(5_000).build();
    let second = TxBuilder::new([Utxo::of(joint, 1)]).fee_sat(second_fee_sat).build();
    submit(rig, &[joint, &first, &second]);
    run_ms(rig, 9_000);
    [first, second]
}

#[test]
fn carried_children_of_a_confirmed_member_pay_for_each_other() {
    let (mut rig, joint) = (way(false), joint().build());
    make_block(&mut rig, &[&joint]);
    let children = submit_beside_a_pin(&mut rig, &joint, 50_000);
    assert_eq!(receipts(&mut rig, &children[0]), (BUILDERS, 0));
}

#[test]
fn carried_children_get_their_refusals_although_a_twin_of_their_parent_has_confirmed() {
    let outcomes = [100, 900].map(|confirmed_pad| {
        let mut rig = way(false);
        make_block(&mut rig, &[&joint().witness_pad(confirmed_pad).build()]);
        let children = submit_beside_a_pin(&mut rig, &joint().witness_pad(100).build(), 1_000);
        receipts(&mut rig, &children[0])
    });
    assert_eq!(outcomes, [(0, BUILDERS); 2]);
}
