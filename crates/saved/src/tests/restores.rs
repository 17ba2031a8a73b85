//! A backup's records, in every order.

use super::copies::rig;
use super::*;

/// A parent that goes on, and its conflicted child.
fn with_remainder() -> (Rig, Tx, Tx) {
    let parent = spend(&[coin(0)], 2_000).build();
    let child = spend(&[Utxo::of(&parent, 0), coin(1)], 2_000).build();
    let mut rig = rig();
    rig.submit(&[&parent, &child]).unwrap();
    rig.mine(&[&spend(&[coin(1)], 500).build()]);
    (rig, parent, child)
}

#[test]
fn an_abandoned_record_s_remainder_ends_in_any_order_of_imports() {
    let (mut rig, parent, child) = with_remainder();
    let mut exports = rig.exports();
    rig.answer(Request::Abandon(child.txid()));
    exports.push(rig.exports().remove(0));
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        rig.disk = Arc::default();
        rig.restart();
        rig.import_all(&order.map(|at| exports[at].clone()));
        assert_eq!(rig.state(&parent), None, "{order:?}");
    }
}

#[test]
fn a_restore_never_offers_the_remainder_of_a_record_that_it_finds_abandoned() {
    let (mut rig, parent, child) = with_remainder();
    let older = rig.backup();
    rig.answer(Request::Abandon(child.txid()));
    let newer = rig.backup();
    rig.disk = Arc::default();
    rig.restart();
    rig.restore(&[newer, older].concat());
    assert!(!rig.pool.contains(&parent.txid()));
}

#[test]
fn a_backup_at_the_reply_to_a_bump_offers_no_beaten_parent() {
    let [parent, bump] = [2_000, 30_000].map(|fee_sat| spend(&[coin(0)], fee_sat).build());
    let child = spend(&[Utxo::of(&parent, 0)], 20_000).build();
    let (mut home, mut new) = (rig(), rig());
    [&parent, &child].into_iter().for_each(|tx| _ = home.submit(&[tx]).unwrap());
    let call = home.send(&[&bump]);
    home.verdict(call).unwrap();
    new.restore(&home.backup());
    new.answer(Request::Abandon(bump.txid()));
    new.restart();
    new.settle();
    assert!(new.state(&child).is_some());
    assert!(!new.pool.contains(&parent.txid()));
}
