//! Records that go from one node to another.

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::PackageState::{Conflicted, Pooled, Waiting};
use crate::{
    Import, ImportOutcome, LadderSubmission, Listed, Listing, PackageId, Query, RecordKind,
};

impl Rig {
    pub(super) fn list(&self, query: Query, count: usize) -> Vec<Listed> {
        let mut listing = Listing::new(query, count);
        while !self.saved.list(&mut listing, &self.chain).unwrap() {}
        listing.into_page()
    }

    pub(super) fn exports(&self) -> Vec<Vec<u8>> {
        let export = |listed: &Listed| listed.export().unwrap().unwrap().bytes;
        self.list(Query { with_superseded: true, ..Query::default() }, usize::MAX)
            .iter()
            .map(export)
            .collect()
    }

    pub(super) fn import(&mut self, bytes: &[u8]) -> ImportOutcome {
        let reply = self.answer(Request::Import(Box::new(Import::decode(bytes).unwrap())));
        let Reply::Imported(outcome) = reply else { panic!("{reply:?}") };
        outcome
    }

    pub(super) fn import_all(&mut self, exports: &[Vec<u8>]) {
        exports.iter().for_each(|bytes| _ = self.import(bytes));
        self.audit(true);
    }

    /// Each record's name and timestamp, and whether it is wanted.
    pub(super) fn summary(&self) -> Vec<(PackageId, Timestamp, bool)> {
        let all = self.list(Query { with_superseded: true, ..Query::default() }, usize::MAX);
        let mut all =
            Vec::from_iter(all.iter().map(|one| (one.id, one.timestamp, one.state.is_some())));
        all.sort();
        all
    }
}

pub(super) fn rig() -> Rig {
    Rig::new(Limits::default())
}

pub(super) fn package(fee_sat: u64) -> Request {
    let txs = <[Tx; 2]>::from(rescue(fee_sat, 1)).into();
    Request::Submit(Submission { txs, max_feerate: None, by_courier: true })
}

#[test]
fn nodes_that_import_the_same_records_in_any_order_end_up_alike() {
    let [first, bump, other] =
        [(10_000, 1), (20_000, 1), (5_000, 2)].map(|(fee, number)| rescue(fee, number).1);
    let ladder = LadderSubmission {
        parents: vec![rescue(0, 1).0],
        children: vec![other.clone(), rescue(9_000, 2).1],
        deadline_height: 50,
        rung_is_goal: false,
    };
    let calls = [
        Request::Ladder(ladder),
        package(10_000),
        package(10_000),
        package(20_000),
        Request::Abandon(bump.txid()),
    ];
    let (mut home, mut exports) = (rig(), Vec::new());
    for request in calls {
        home.answer(request);
        exports.extend(home.exports());
    }
    for seed in 0..60 {
        let mut away = if seed < 30 { rig() } else { Rig::leader() };
        exports.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        exports.iter().for_each(|bytes| _ = away.import(bytes));
        away.restart();
        away.settle();
        assert_eq!(away.summary(), home.summary(), "seed {seed}");
        assert_eq!([&first, &bump, &other].map(|tx| away.state(tx)), [None, None, Some(Pooled)]);
        assert!(exports.iter().all(|bytes| away.import(bytes) != ImportOutcome::Saved));
    }
}

#[test]
fn an_import_is_saved_although_the_pool_refuses_it() {
    let (mut home, mut away) = (rig(), rig());
    home.answer(package(10_000));
    assert!(away.relay(&[&spend(&[coin(0)], 90_000).build()]));
    assert_eq!(away.import(&home.exports()[0]), ImportOutcome::Saved);
    assert_eq!(away.state(&rescue(10_000, 1).1), Some(Waiting));
}

#[test]
fn an_import_that_is_shown_to_wait_for_its_turn_is_told_to() {
    let (mut home, mut away) = (rig(), rig());
    home.answer(package(10_000));
    away.call(Request::Import(Box::new(Import::decode(&home.exports()[0]).unwrap())));
    away.sync();
    assert_eq!([(); 2].map(|()| away.state(&rescue(10_000, 1).1)), [Some(Waiting); 2]);
    away.settle();
    assert_eq!(away.story(), ["saved", "waiting", "restored"]);
}

#[test]
fn an_imported_record_ends_with_the_same_block_as_its_original() {
    let (mut home, mut away, child) = (rig(), rig(), rescue(10_000, 1).1);
    home.answer(package(10_000));
    let rival = spend(&[coin(0)], 0).build();
    for rig in [&mut home, &mut away] {
        rig.mine(&[&rival]);
        (0..143).for_each(|_| rig.mine(&[]));
    }
    let export = home.exports().remove(0);
    away.import(&export);
    assert_eq!(away.state(&child), Some(Conflicted));
    away.mine(&[]);
    assert!(away.is_disk_empty());
    away.import(&export);
    assert!(away.is_disk_empty());
}

#[test]
fn a_ladder_stays_ended_in_a_copy_that_lacks_its_conflicted_bump() {
    let parent = spend(&[coin(0)], 200).outputs(2).build();
    let [anchor, output] = [0, 1].map(|vout| Utxo::of(&parent, vout));
    // The conflict takes the bump and the cheap rung, and leaves the dear one valid.
    let coins = [anchor, coin(1), output.clone()];
    let children = [spend(&coins, 1_000).build(), spend(&coins[..2], 900_000).build()];
    let bump = spend(&coins, 5_000).build();
    let block = [&parent, &spend(&[output], 9_000).build()];
    // The bump is buried at the source, or only by the time of the restore.
    for blocks_before in [150, 0] {
        let (mut source, mut target) = (rig(), rig());
        let (parents, rungs) = (vec![parent.clone()], children.to_vec());
        let ladder =
            LadderSubmission { parents, children: rungs, deadline_height: 20, rung_is_goal: false };
        assert!(matches!(source.answer(Request::Ladder(ladder)), Reply::Ladder(Ok(_))));
        source.submit(&[&parent, &bump]).unwrap();
        source.mine(&block);
        (0..blocks_before).for_each(|_| source.mine(&[]));
        target.mine(&block);
        (0..150).for_each(|_| target.mine(&[]));
        let mut exports = source.exports();
        exports.sort_by_key(|export| Import::decode(export).unwrap().body.record.rung_count());
        exports.iter().for_each(|export| _ = target.import(export));
        assert!(target.pool.is_empty() && target.state(&children[1]).is_none());
    }
}

#[test]
fn a_bumped_payment_stays_ended_in_a_copy_that_lacks_its_confirmed_bump() {
    let [old, new] = [1_000, 5_000].map(|fee_sat| spend(&[coin(0)], fee_sat).build());
    for blocks_before in [30, 0] {
        let (mut source, mut target) = (rig(), rig());
        for tx in [&old, &new] {
            let payment =
                Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: false };
            source.answer(Request::Submit(payment));
        }
        source.mine(&[&new]);
        (0..blocks_before).for_each(|_| source.mine(&[]));
        target.mine(&[&new]);
        (0..30).for_each(|_| target.mine(&[]));
        let exports = source.exports();
        // The bump comes first, as in any transfer.
        let timestamp = |export: &&Vec<u8>| Import::decode(export).unwrap().body.record.timestamp;
        let ends = [exports.iter().max_by_key(timestamp), exports.iter().min_by_key(timestamp)];
        ends.into_iter().flatten().for_each(|export| _ = target.import(export));
        assert_eq!(target.state(&old), None);
    }
}

#[test]
fn a_record_that_a_full_pool_has_evicted_counts_as_refused() {
    let mut rig = Rig::new(Limits { max_vbytes: 1_000, ..Limits::default() });
    let payment = spend(&[coin(0)], 200).build();
    rig.submit(&[&payment]).unwrap();
    (1..20).for_each(|at| _ = rig.relay(&[&spend(&[coin(at)], 9_000).build()]));
    rig.run_for(Duration::from_secs(1));
    assert_eq!((rig.state(&payment), rig.saved.stats().refused), (Some(Waiting), 1));
}

#[test]
fn pages_have_abandonments_first_and_then_the_best() {
    let mut rig = rig();
    let txs = Vec::from_iter(
        (0..9).map(|number| spend(&[coin(number)], 500 + 100 * u64::from(number)).build()),
    );
    txs.iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
    rig.call(Request::Abandon(txs[8].txid()));
    rig.settle();
    let mut all: Vec<Listed> = Vec::new();
    for _ in 0..4 {
        all.extend(
            rig.list(Query { after: all.last().map(|last| last.cursor), ..Query::default() }, 3),
        );
    }
    let txids = all.iter().map(|listed| listed.export().unwrap().unwrap().txids[0]);
    assert!(txids.eq([8, 7, 6, 5, 4, 3, 2, 1, 0, 8].map(|index| txs[index].txid())));
    assert_eq!((all[0].kind, all[9].state), (RecordKind::Abandonment, None));
}

#[test]
fn an_export_with_any_bit_changed_is_refused() {
    let mut rig = rig();
    rig.answer(package(10_000));
    let sound = rig.exports().remove(0);
    for bit in 0..sound.len() * 8 {
        let mut damaged = sound.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(Import::decode(&damaged).is_err(), "bit {bit}");
    }
}
