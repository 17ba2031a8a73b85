//! What is checked of a call before it is saved, and the order of a batch.

mod fee_cap;
mod kept_out;
mod pairing;

use ferro_pool::{MemberOutcome, Reason};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::BatchId;
use crate::disk::format::{Body, RecordState};
use crate::{Export, Import, LadderSubmission, LadderVerdict};
use crate::{Submitter, Test};

pub(super) fn lone(tx: &Tx) -> Request {
    Request::Submit(Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: false })
}

/// Payments that spend each other and a few coins, with fees that are often too low.
fn tangle(rng: &mut SmallRng) -> Vec<Tx> {
    let (mut coins, mut txs) = (Vec::from_iter((0..6).map(coin)), Vec::new());
    let version = rng.random_range(2..=3);
    for _ in 0..16 {
        let first = coins.len() - 1 - rng.random_range(0..coins.len());
        let mut inputs = vec![first, rng.random_range(0..coins.len())];
        inputs.truncate(rng.random_range(1..=2));
        inputs.dedup();
        let inputs = Vec::from_iter(inputs.into_iter().map(|at| coins[at].clone()));
        let fee_sat = [0, 500, 2_000, 6_000][rng.random_range(0..4)] * rng.random_range(1..4);
        let tx = spend(&inputs, fee_sat).version(version).outputs(2).build();
        coins.extend([0, 1].map(|vout| Utxo::of(&tx, vout)));
        txs.push(tx);
    }
    txs
}

#[test]
fn a_batch_gets_the_answers_that_its_calls_would_get_one_by_one() {
    for seed in 0..2_000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let txs = tangle(&mut rng);
        let max_vbytes = [1_000, 1_000_000][rng.random_range(0..2)];
        let [alone, together] = [None, Some(BatchId(1))].map(|batch| {
            let limits = Limits { cluster_txs: 4, cluster_vbytes: 900, ..Limits::default() };
            let mut rig = Rig::new(Limits { max_vbytes, ..limits });
            for (at, tx) in (0..).zip(&txs) {
                let sequence = Sequence { batch, ..Sequence::default() };
                rig.with(|saved, cx| saved.handle_request(CallId(at), lone(tx), sequence, cx));
                if batch.is_none() {
                    rig.sync();
                }
            }
            let verdicts = Vec::from_iter((0..txs.len() as u64).map(|at| rig.verdict(CallId(at))));
            rig.settle();
            (verdicts, Vec::from_iter(txs.iter().map(|tx| rig.state(tx))))
        });
        for (at, (alone, together)) in alone.0.iter().zip(&together.0).enumerate() {
            assert_eq!(alone, together, "call {at} of seed {seed}");
        }
        assert_eq!(alone.1, together.1, "seed {seed}");
    }
}

#[test]
fn a_payment_that_fails_as_confirmed_saves_nothing() {
    for confirms_in_mid_write in [false, true] {
        let (mut rig, (parent, child)) = (Rig::new(Limits::default()), rescue(10_000, 1));
        rig.submit(&[&parent, &child]).unwrap();
        let before = rig.disk.records();
        let early = confirms_in_mid_write.then(|| rig.call(lone(&parent)));
        rig.reorganize(0, &[vec![parent.clone()]]);
        let call = early.unwrap_or_else(|| rig.call(lone(&parent)));
        assert_eq!(rig.verdict(call).unwrap().members[0].standing, MemberOutcome::Confirmed);
        assert_eq!(rig.state(&parent), Some(PackageState::Pooled));
        assert_eq!(rig.disk.records(), before);
    }
}

#[test]
fn a_remembered_parent_joins_only_the_rungs_that_spend_it() {
    for is_pooled in [true, false] {
        let (mut rig, change) =
            (Rig::new(Limits::default()), spend(&[coin(5)], 0).outputs(2).build());
        assert!(rig.submit(&[&change]).unwrap_err().reason.is_fee());
        assert!(!is_pooled || rig.relay(&[&change, &spend(&[Utxo::of(&change, 1)], 900).build()]));
        let parent = spend(&[coin(0)], 0).outputs(2).anchor().build();
        let coins = [Utxo::anchor_of(&parent), coin(1), Utxo::of(&change, 0)];
        let children = vec![spend(&coins[..2], 2_000).build(), spend(&coins, 20_000).build()];
        let top = children[1].txid();
        let ladder = LadderSubmission {
            parents: vec![parent],
            children,
            deadline_height: 4,
            rung_is_goal: false,
        };
        let call = rig.call(Request::Ladder(ladder));
        rig.sync();
        let reply = &rig.replies[&call];
        assert!(
            matches!(reply, Reply::Ladder(Ok(LadderVerdict { rung: 0, verdict: Ok(_) }))),
            "{reply:?}"
        );
        rig.restart();
        (0..2).for_each(|_| rig.mine(&[]));
        assert!(rig.pool.contains(&top));
    }
}

#[test]
fn a_list_that_is_too_long_is_refused_before_any_signature() {
    let mut rig = Rig::new(Limits::default());
    let txs = Vec::from_iter((0..65).map(|at| spend(&[coin(at)], 900).ecdsa().build()));
    let (parents, children) = (txs.clone(), txs[..1].to_vec());
    let calls = [
        Request::Submit(Submission { txs: txs.clone(), max_feerate: None, by_courier: true }),
        Request::Ladder(LadderSubmission {
            parents,
            children,
            deadline_height: 9,
            rung_is_goal: false,
        }),
    ];
    calls.into_iter().for_each(|call| _ = rig.call(call));
    let test = Test { txs, max_feerate: None, submitter: Submitter::WALLET };
    rig.with(|saved, cx| saved.handle_test(CallId(0), test, cx));
    assert!(rig.saved.poll_check().is_none() && rig.replies.len() == 3);
    for reply in rig.replies.values() {
        let (Reply::Judged(verdict) | Reply::Ladder(Ok(LadderVerdict { verdict, .. }))) = reply
        else {
            panic!("{reply:?}")
        };
        assert_eq!(verdict.as_ref().unwrap_err().reason, Reason::PackageTooManyTransactions);
    }
}

/// A saved payment, and its body with a chain of this many ancestors put in.
fn with_ancestors(count: usize, pad_bytes: usize) -> (Rig, Body) {
    let mut rig = Rig::new(Limits::default());
    rig.submit(&[&spend(&[coin(0)], 900).build()]).unwrap();
    let mut body = Body::decode(&rig.disk.records()[&0]).unwrap();
    let ancestor = |at| spend(&[coin(1 + at as u32)], 900).pad(pad_bytes).build();
    body.record.ancestors = (0..count).map(ancestor).collect();
    (rig, body)
}

#[test]
fn an_import_is_no_larger_than_a_node_makes_a_record() {
    let import = |count, pad_bytes| {
        let (_, body) = with_ancestors(count, pad_bytes);
        Import::decode(&Export::new(body, RecordState::default(), Vec::new()).bytes)
    };
    assert!(import(511, 0).is_ok() && import(512, 0).is_err());
    let trimmed = import(100, 90_000).unwrap().body.encode().len();
    assert!((7 << 20..8 << 20).contains(&trimmed));
}

#[test]
fn a_start_cuts_down_a_record_that_an_older_program_imported() {
    let (mut rig, body) = with_ancestors(2_000, 0);
    rig.disk.apply([(0, Some(body.encode()))]);
    rig.restart();
    let records = &rig.saved.reconciler.records;
    let (slot, _) = records.catalog.range(0..1).next().unwrap();
    assert_eq!(records.get(slot).unwrap().all_txs().count(), 512);
}

#[test]
fn a_repeat_of_a_confirmed_package_keeps_its_priority() {
    let mut rig = Rig::new(Limits::default());
    let (parent, child) = rescue(5_000, 1);
    let priorities = |rig: &Rig| {
        let catalog = &rig.saved.reconciler.records.catalog;
        Vec::from_iter(catalog.range(0..catalog.slot_count()).map(|(_, entry)| entry.priority))
    };
    rig.submit(&[&parent, &child]).unwrap();
    let before = priorities(&rig);
    rig.mine(&[&parent, &child]);
    rig.submit(&[&parent, &child]).unwrap();
    rig.restart();
    assert_eq!(priorities(&rig), before);
}
