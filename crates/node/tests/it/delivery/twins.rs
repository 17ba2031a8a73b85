//! A builder takes its own wallet's lighter witness, as it takes a courier's.

use super::*;

fn twins() -> [Tx; 2] {
    let tx = TxBuilder::new([Utxo::genesis(0)]).fee_sat(50_000);
    [tx.build(), tx.witness_pad(50_000).build()]
}

#[test]
fn a_builder_takes_its_own_witness_although_a_heavier_twin_came_first() {
    for by_courier in [true, false] {
        let (mut rig, [own, twin]) = (settled(island()), twins());
        hand(&mut rig, 0..1, &[&twin]);
        submit_at(&mut rig, 0, &[&own], by_courier);
        assert_eq!(rig.node(0).pool().twin_of(&own), Some(&own));
        assert_eq!(builders_at(&mut rig, 0, &own).refusing, []);
    }
}

#[test]
fn a_builder_takes_its_own_witness_back_when_a_twin_s_block_is_undone() {
    let (mut rig, [own, twin]) = (connected(), twins());
    submit_at(&mut rig, 0, &[&own], true);
    make_block(&mut rig, &[&twin]);
    reorganize(&mut rig);
    assert_eq!(rig.node(0).pool().twin_of(&own), Some(&own));
}
