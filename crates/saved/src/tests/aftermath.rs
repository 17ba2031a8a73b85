//! What a start or a failed read must not cost.

use super::copies::rig;
use super::*;

#[test]
fn a_shared_ancestor_gets_no_key_that_an_unread_file_may_have() {
    let mut rig = rig();
    let keys = [0, 1].map(|number| {
        let records = &mut rig.saved.reconciler.records;
        let tx = spend(&[coin(number)], 500).build();
        let key = records.shared.import(&tx, &mut records.store, rig.now).unwrap();
        rig.settle();
        rig.disk.apply([(key, None)]);
        rig.restart();
        key
    });
    assert_ne!(keys[0], keys[1]);
}

#[test]
fn a_child_can_spend_a_remainder_that_pays_no_fee() {
    let (mut rig, (parent, first)) = (rig(), rescue(5_000, 1));
    rig.submit(&[&parent, &first]).unwrap();
    rig.mine(&[&spend(&[coin(1)], 500).build()]);
    rig.restart();
    rig.settle();
    rig.submit(&[&rescue(5_000, 2).1]).unwrap();
    assert!(rig.pool.contains(&parent.txid()));
}
