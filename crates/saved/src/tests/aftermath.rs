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

#[test]
fn a_coming_reorganization_sends_only_what_its_undone_blocks_have_conflicted() {
    let mut rig = Rig::new(Limits::default());
    let [old, abandoned, confirmed] = [5, 6, 7].map(|index| spend(&[coin(index)], 500).build());
    let ((parent, child), (_, rival)) = (rescue(5_000, 1), rescue(9_000, 2));
    rig.submit(&[&parent, &child]).unwrap();
    [&old, &abandoned, &confirmed].into_iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
    rig.mine(&[&spend(&[coin(5)], 600).build()]);
    rig.mine(&[&parent, &rival, &confirmed, &spend(&[coin(6)], 600).build()]);
    rig.answer(Request::Abandon(abandoned.txid()));
    while rig.saved.poll_effect().is_some() {}

    rig.saved.resend_conflicted_above(1);
    rig.settle();
    let sent = std::iter::from_fn(|| rig.saved.poll_effect()).filter_map(|effect| match effect {
        crate::Effect::Resend { contents, .. } => Some(contents.txs.to_vec()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(sent), [[parent, child]]);
}

#[test]
fn ending_a_conflicted_record_recalls_what_a_coming_reorganization_has_sent() {
    let mut rig = Rig::new(Limits::default());
    let ((parent, child), (_, rival)) = (rescue(5_000, 1), rescue(9_000, 2));
    rig.submit(&[&parent, &child]).unwrap();
    rig.mine(&[&parent, &rival]);
    while rig.saved.poll_effect().is_some() {}

    let mut offered = Vec::new();
    let mut count_offers = |rig: &mut Rig| {
        rig.settle();
        while let Some(effect) = rig.saved.poll_effect() {
            match effect {
                crate::Effect::Resend { id, .. } => offered.push(id),
                crate::Effect::Forget(id) => offered.retain(|it| *it != id),
                _ => {}
            }
        }
        offered.len()
    };
    for _ in 0..2 {
        rig.saved.resend_conflicted_above(0);
        assert_eq!(count_offers(&mut rig), 1);
    }
    rig.answer(Request::Abandon(child.txid()));
    assert_eq!(count_offers(&mut rig), 0);
}
