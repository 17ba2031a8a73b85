//! A call that is sent again changes only what it says anew, whichever parents and options it has.

mod histories;

use ferro_pool::Reason;

use super::calls::lone;
use super::copies::rig;
use super::*;
use crate::PackageState::{Pooled, Waiting};
use crate::{Deadline, Goal, LadderSubmission, LadderVerdict, Memo, Query, Submitter};

fn lone_and_leader() -> [Rig; 2] {
    [rig(), Rig::leader()]
}

fn package(txs: &[&Tx]) -> Request {
    let txs = txs.iter().copied().cloned().collect();
    Request::Submit(Submission { txs, max_feerate: None, by_courier: true })
}

fn ladder(parents: &[&Tx], children: &[Tx], deadline_height: u32) -> Request {
    let (parents, children) = (parents.iter().copied().cloned().collect(), children.to_vec());
    Request::Ladder(LadderSubmission { parents, children, deadline_height, rung_is_goal: false })
}

/// Spends of one coin, for these fees.
fn spends(fees_sat: &[u64]) -> Vec<Tx> {
    fees_sat.iter().map(|fee_sat| spend(&[coin(0)], *fee_sat).build()).collect()
}

fn saying(label: Option<&str>, height: Option<u32>) -> Sequence {
    let (label, deadline) = (label.map(|it| it.parse().unwrap()), height.map(Deadline::Height));
    Sequence { memo: Memo { label, deadline, ..Memo::default() }.shared(), ..Sequence::default() }
}

impl Rig {
    fn ask(&mut self, sequence: Sequence, request: Request) -> Reply {
        let call = self.call_in(sequence, request);
        self.reply(call)
    }

    fn grant(&mut self, sequence: Sequence, request: Request) {
        let reply = self.ask(sequence, request);
        let (Reply::Judged(Ok(_)) | Reply::Ladder(Ok(LadderVerdict { verdict: Ok(_), .. }))) =
            reply
        else {
            panic!("{reply:?}")
        };
    }

    fn await_rest(&mut self) {
        (0..2).for_each(|_| if self.log.is_some() { self.commit() } else { self.settle() });
    }

    /// A member then wins the election too.
    fn restart_and_lead(&mut self) {
        self.await_rest();
        self.restart();
        self.log.is_some().then(|| self.lead(true));
        self.await_rest();
    }

    fn memo_of(&mut self, tx: &Tx) -> (Option<String>, Option<u32>) {
        let status = self.status(tx.txid()).expect("it is saved");
        (status.label.map(|label| label.to_string()), status.deadline_height)
    }

    fn wanted_count(&self) -> usize {
        self.list(Query::default(), usize::MAX).iter().filter(|it| it.state.is_some()).count()
    }

    fn goals(&self) -> Vec<Goal> {
        let wanted =
            self.list(Query::default(), usize::MAX).into_iter().filter(|it| it.state.is_some());
        wanted.filter_map(|it| Some(it.ladder?.goal)).collect()
    }
}

#[test]
fn a_child_that_comes_again_without_its_remembered_parent_is_a_repeat() {
    for mut rig in lone_and_leader() {
        let (parent, child) = rescue(5_000, 1);
        assert!(rig.answer(lone(&parent)).refusal().is_some());
        rig.grant(saying(Some("seven"), Some(40)), lone(&child));
        rig.restart_and_lead();
        rig.grant(Sequence::default(), lone(&child));
        assert_eq!(
            (rig.memo_of(&child), rig.wanted_count()),
            ((Some("seven".into()), Some(40)), 1)
        );
        assert_eq!(*rig.status(child.txid()).unwrap().txids, [parent.txid(), child.txid()]);
    }
}

#[test]
fn a_repeat_that_adds_a_parent_takes_its_records_place_in_a_restore_too() {
    let parent = spend(&[coin(0)], 1_000).build();
    let rungs = [1_000, 90_000].map(|fee_sat| spend(&[Utxo::of(&parent, 0)], fee_sat).build());
    for (mut rig, is_reversed) in lone_and_leader().into_iter().zip([false, true]) {
        assert!(rig.relay(&[&parent]));
        rig.grant(saying(Some("seven"), None), ladder(&[], &rungs, 4));
        let older = rig.backup();
        rig.grant(Sequence::default(), ladder(&[&parent], &rungs, 100));
        let (mut spare, mut backups) = (self::rig(), [older, rig.backup()]);
        is_reversed.then(|| backups.reverse());
        spare.restore(&backups.concat());
        for mut rig in [rig, spare] {
            rig.restart_and_lead();
            assert_eq!(
                (rig.memo_of(&parent), rig.wanted_count()),
                ((Some("seven".into()), Some(100)), 1)
            );
        }
    }
}

#[test]
fn a_batch_of_one_wish_leaves_one_record_with_all_its_members() {
    let parent = spend(&[coin(0)], 1_000).build();
    let child = spend(&[Utxo::of(&parent, 0)], 1_000).build();
    for (mut rig, is_reversed) in
        [false, true].into_iter().flat_map(|it| lone_and_leader().map(|rig| (rig, it)))
    {
        assert!(rig.relay(&[&parent]));
        let mut requests = [package(&[&parent, &child]), package(&[&child])];
        is_reversed.then(|| requests.reverse());
        let batch = Sequence { batch: Some(crate::BatchId(1)), ..Sequence::default() };
        let calls = requests.map(|request| rig.call_in(batch.clone(), request));
        assert!(calls.iter().all(|call| rig.reply(*call).refusal().is_none()));
        assert_eq!((rig.status(child.txid()).unwrap().txids.len(), rig.wanted_count()), (2, 1));
    }
}

#[test]
fn neither_a_remembered_parent_nor_one_that_a_repeat_leaves_out_changes_a_goal() {
    for mut rig in lone_and_leader() {
        let funds = spend(&[coin(2)], 0).outputs(2).build();
        assert!(rig.answer(lone(&funds)).refusal().is_some());
        assert!(rig.relay(&[&funds, &spend(&[Utxo::of(&funds, 1)], 2_000).build()]));
        let close = spend(&[coin(1)], 300).anchor().build();
        let coins = [Utxo::anchor_of(&close), Utxo::of(&funds, 0)];
        let rungs = [1_000, 4_000].map(|fee_sat| spend(&coins, fee_sat).build());
        for parents in [&[&close][..], &[]] {
            rig.grant(Sequence::default(), ladder(parents, &rungs, 50));
            assert_eq!(rig.goals(), [Goal::Parents]);
        }
    }
}

#[test]
fn a_superseded_ladder_that_is_sent_again_does_not_outbid_its_bump() {
    for mut rig in lone_and_leader() {
        let coins = [coin(0), coin(1)];
        let rungs = [1_000, 900_000].map(|fee_sat| spend(&coins, fee_sat).build());
        // It leaves out a coin, which must not hide it.
        let bump = spend(&coins[1..], 3_000).build();
        rig.grant(Sequence::default(), ladder(&[], &rungs, 500));
        rig.grant(Sequence::default(), package(&[&bump]));
        for _ in 0..2 {
            let reply = rig.answer(ladder(&[], &rungs, 500));
            assert_eq!(reply.refusal().map(|it| it.reason), Some(Reason::InsufficientFee));
            rig.restart_and_lead();
            assert_eq!([&rungs[0], &bump].map(|tx| rig.state(tx)), [None, Some(Pooled)]);
        }
        rig.answer(Request::Abandon(bump.txid()));
        rig.grant(Sequence::default(), ladder(&[], &rungs, 500));
        assert!(rig.pool.contains(&rungs[1].txid()));
    }
}

#[test]
fn a_forgotten_ladder_that_is_sent_again_ends_no_bump() {
    for step_sat in [0, 40_000] {
        let mut rig = rig();
        rig.audit = None;
        let nth = |n: u64| {
            [1_000 + 300 * n, 90_000 + step_sat * n]
                .map(|fee_sat| spend(&[coin(0)], fee_sat).sequence(u32::MAX - n as u32).build())
        };
        (0..=70).for_each(|n| rig.grant(Sequence::default(), ladder(&[], &nth(n), 100)));
        assert_eq!(rig.wanted_count(), 1);
        assert!(rig.answer(ladder(&[], &nth(0), 100)).refusal().is_some());
        assert_eq!(*rig.status(nth(70)[0].txid()).unwrap().txids, [nth(70)[0].txid()]);
        // Nor does one end a dearer ladder because its first rung is acceptable.
        rig.grant(Sequence::default(), ladder(&[], &spends(&[50_000, 90_000]), 100));
        assert_eq!(rig.wanted_count(), if step_sat == 0 { 1 } else { 2 });
    }
}

#[test]
fn a_late_call_changes_nothing_that_a_later_one_has_said() {
    let claim = spend(&[coin(0)], 5_000).build();
    for late in [saying(Some("old"), None), saying(None, Some(500))] {
        for (mut rig, is_parked) in [(rig(), false), (Rig::leader(), false), (Rig::leader(), true)]
        {
            rig.grant(saying(Some("new"), Some(3)), package(&[&claim]));
            let routing = Some(Routing { after: 0, is_parked });
            let reply = rig.ask(Sequence { routing, ..late.clone() }, package(&[&claim]));
            assert!(matches!(reply, Reply::Void { .. }), "{reply:?}");
            assert_eq!(rig.memo_of(&claim), (Some("new".into()), Some(3)));
        }
    }
}

#[test]
fn a_parked_repeat_brings_its_new_label_into_the_log() {
    let (mut rig, claim) = (Rig::leader(), spend(&[coin(0)], 5_000).build());
    rig.grant(saying(Some("old"), Some(500)), package(&[&claim]));
    let routing =
        Some(Routing { after: rig.saved.reconciler.records.highest_index(), is_parked: true });
    rig.ask(Sequence { routing, ..saying(Some("new"), None) }, package(&[&claim]));
    rig.await_rest();
    assert_eq!(rig.memo_of(&claim), (Some("new".into()), Some(500)));
}

#[test]
fn two_accounts_ladders_with_one_goal_are_no_rivals_whatever_else_they_list() {
    let mut rig = rig();
    rig.audit = None;
    let funding = spend(&[coin(0)], 1_000).build();
    rig.mine(&[&funding]);
    let close = spend(&[Utxo::of(&funding, 0)], 0).version(3).outputs(2).anchor().build();
    let calls = [(1, &[&close][..]), (2, &[&funding, &close])].map(|(id, parents)| {
        let child =
            |n: u64| spend(&[Utxo::anchor_of(&close), coin(id)], (700 + 300 * u64::from(id)) << n);
        let rungs = Vec::from_iter((0..9).map(|n| child(n).version(3).build()));
        let sequence = Sequence { submitter: Submitter::of_account(id), ..Sequence::default() };
        rig.grant(sequence, ladder(parents, &rungs, 100));
        rungs[0].txid()
    });
    rig.settle();
    assert!(calls.iter().any(|first_rung| rig.pool.contains(first_rung)));
}

#[test]
fn one_ladder_pays_for_a_rival_whichever_call_meets_its_climb() {
    let parent = spend(&[coin(0)], 1_000).outputs(3).build();
    let rungs =
        |vout| [1_000, 256_000].map(|fee_sat| spend(&[Utxo::of(&parent, vout)], fee_sat).build());
    for vout in 0..3 {
        let mut rig = Rig::leader();
        (0..2)
            .for_each(|vout| rig.grant(Sequence::default(), ladder(&[&parent], &rungs(vout), 100)));
        assert!(rig.relay(&[&spend(&[coin(0)], 50_000).build()]));
        rig.run_for(Duration::from_millis(10));
        rig.deliver_notes();
        // The leader has picked the payer, and calls the roll. The third ladder is a new one.
        rig.grant(Sequence::default(), ladder(&[&parent], &rungs(vout), 100));
        (0..3).for_each(|_| rig.await_rest());
        let paid = (0..3).filter(|vout| rig.pool.contains(&rungs(*vout)[1].txid()));
        assert_eq!(paid.count(), 1, "{vout}");
    }
}

#[test]
fn a_child_notes_its_beaten_parent_before_the_records_that_tell_of_that_are_forgotten() {
    let mut leader = Rig::leader();
    leader.audit = None;
    let payments = spends(&Vec::from_iter((1..=100).map(|n| 2_000 * n)));
    let child = spend(&[Utxo::of(&payments[0], 0)], 200).build();
    for tx in [&payments[0], &child].into_iter().chain(&payments[1..]) {
        leader.grant(Sequence::default(), package(&[tx]));
    }
    leader.answer(Request::Abandon(payments[99].txid()));
    let mut member = Rig::leader();
    member.audit = None;
    member.lead(false);
    (member.log().has_other_leader, member.log().is_catching_up) = (true, true);
    member.log().entries.clone_from(&leader.log().entries);
    member.apply_entries();
    member.log().is_catching_up = false;
    member.settle();
    assert_eq!((member.state(&child), member.pool.len()), (Some(Waiting), 0));
}

#[test]
fn a_bump_keeps_what_the_latest_record_of_its_line_has_said() {
    let bump = |fee_sat, coins: &[u32]| {
        package(&[&spend(&Vec::from_iter(coins.iter().copied().map(coin)), fee_sat).build()])
    };
    let last = spend(&[coin(0), coin(1)], 900_000).build();
    let kept = |rig: &mut Rig| {
        rig.grant(Sequence::default(), package(&[&last]));
        rig.memo_of(&last)
    };
    // A ladder's deadline is not in its memo.
    let mut rig = rig();
    rig.grant(Sequence::default(), ladder(&[], &spends(&[1_000, 2_000]), 20));
    assert_eq!(kept(&mut rig), (None, Some(20)));
    // So many have ended that the open one is not among the first that the index gives.
    let mut rig = self::rig();
    rig.grant(saying(Some("seven"), Some(20)), bump(1_000, &[0]));
    (2..=65).for_each(|n| rig.grant(Sequence::default(), bump(1_000 * n, &[0])));
    assert_eq!(kept(&mut rig), (Some("seven".into()), Some(20)));
    // A parked bump ends nothing.
    let mut rig = Rig::leader();
    rig.grant(saying(Some("old"), Some(14)), bump(1_000, &[0]));
    let routing = Some(Routing { after: 1, is_parked: true });
    let last = spend(&[coin(0)], 9_000).build();
    rig.call_in(Sequence { routing, ..saying(Some("new"), Some(30)) }, bump(5_000, &[0]));
    rig.call_in(Sequence { routing, ..Sequence::default() }, package(&[&last]));
    rig.await_rest();
    assert_eq!(rig.memo_of(&last), (Some("new".into()), Some(30)));
}

#[test]
fn a_ladder_that_is_sent_again_with_its_side_member_bumped_keeps_only_the_bump() {
    for mut rig in lone_and_leader() {
        let parent = spend(&[coin(0)], 1_000).outputs(2).build();
        let sides = [1_000, 9_000].map(|fee_sat| spend(&[Utxo::of(&parent, 1)], fee_sat).build());
        let rungs = [2_000, 20_000].map(|fee_sat| spend(&[Utxo::of(&parent, 0)], fee_sat).build());
        for side in &sides {
            rig.grant(Sequence::default(), ladder(&[&parent, side], &rungs, 100));
            rig.await_rest();
        }
        let status = rig.status(rungs[0].txid()).unwrap();
        assert!(
            status.txids.contains(&sides[1].txid()) && !status.txids.contains(&sides[0].txid())
        );
        assert_eq!(status.state, Pooled);
    }
}
