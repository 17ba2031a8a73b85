//! Records that a running node cannot read, and the ancestors that only their disk had.

use std::collections::BTreeSet;

use super::copies::{package, rig};
use super::*;
use crate::PackageState::Pooled;
use crate::disk::format::Serial;
use crate::{ImportOutcome, Loss, SALVAGE_MARK};

/// A rig that has saved the child of a confirmed parent. No pool takes that parent back by itself.
fn with_child() -> (Rig, Tx) {
    let (mut rig, (parent, child)) = (rig(), rescue(5_000, 1));
    rig.mine(&[&parent]);
    rig.submit(&[&child]).unwrap();
    (rig, child)
}

impl Rig {
    fn mend_first_record(&mut self) {
        let key = Serial(0).body_key();
        self.disk.apply([(key, None)]);
        self.saved.write_again(&BTreeSet::from([key]), &self.chain);
        self.settle();
    }

    /// Starts on a chain that lacks its last blocks, and has never heard of them.
    fn miss_reorganization(&mut self, depth: usize) {
        (0..depth).for_each(|_| _ = self.chain.disconnect());
        self.restart();
        self.settle();
    }
}

#[test]
fn a_record_that_is_mended_from_memory_keeps_its_confirmed_parent_however_old_that_is_by_then() {
    for blocks in [0, 10] {
        let (mut rig, child) = with_child();
        (0..blocks).for_each(|_| rig.mine(&[]));
        rig.mend_first_record();
        rig.miss_reorganization(blocks + 1);
        assert_eq!(rig.state(&child), Some(Pooled), "after {blocks} blocks");
    }
}

#[test]
fn an_older_parent_does_not_take_the_room_of_one_that_a_mended_record_had() {
    let mut rig = rig();
    let [old, new] = [0, 1].map(|at| spend(&[coin(at)], 50_000).pad(20_000).build());
    let child = spend(&[Utxo::of(&old, 0), Utxo::of(&new, 0)], 5_000).build();
    rig.mine(&[&old]);
    (0..5).for_each(|_| rig.mine(&[]));
    rig.mine(&[&new]);
    rig.submit(&[&child]).unwrap();
    (0..13).for_each(|_| rig.mine(&[]));
    rig.mend_first_record();
    rig.miss_reorganization(14);
    assert_eq!(rig.state(&child), Some(Pooled));
}

#[test]
fn a_record_that_cannot_be_read_during_a_reorganization_still_gets_its_undone_parent() {
    let (mut rig, child) = with_child();
    rig.disk.apply([(Serial(0).body_key(), None)]);
    rig.reorganize(1, &[vec![], vec![]]);
    rig.settle();
    rig.pool = self::rig().pool;
    rig.mend_first_record();
    rig.miss_reorganization(0);
    assert_eq!(rig.state(&child), Some(Pooled));
}

#[test]
fn a_backup_gives_its_ancestors_to_a_later_copy_that_lacks_them() {
    let (mut rig, child) = with_child();
    let backup = rig.exports().remove(0);
    (0..10).for_each(|_| rig.mine(&[]));
    rig.disk = Arc::default();
    rig.restart();
    rig.submit(&[&child]).unwrap();
    let before = rig.summary();
    let outcomes = [(); 2].map(|()| rig.import(&backup));
    rig.miss_reorganization(11);
    assert_eq!((rig.state(&child), rig.summary()), (Some(Pooled), before));
    assert_eq!(outcomes, [ImportOutcome::Saved, ImportOutcome::Known]);
}

/// The two histories leave the same record, so whatever revived it in one would in the other.
#[test]
fn a_lost_bump_s_predecessor_stays_ended_until_its_wallet_submits_it_again() {
    let left = [false, true].map(|is_abandoned| {
        let mut rig = rig();
        [2_000, 9_000].into_iter().for_each(|fee_sat| _ = rig.answer(package(fee_sat)));
        if is_abandoned {
            rig.answer(Request::Abandon(rescue(9_000, 1).1.txid()));
        }
        let mut intact = rig.disk.records();
        intact.retain(|key, _| Serial::of_key(*key) == Serial(0));
        rig.disk = Arc::new(intact.clone().into_iter().chain([SALVAGE_MARK]).collect());
        rig.disk.set_loss(Some(Loss::Damaged));
        rig.miss_reorganization(0);
        assert!(rig.pool.all_txs().is_empty() && rig.saved.incomplete().is_some());
        rig.answer(package(2_000));
        assert_eq!(rig.state(&rescue(2_000, 1).1), Some(Pooled));
        intact
    });
    assert_eq!(left[0], left[1]);
}
