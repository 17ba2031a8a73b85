//! Whatever an account stores is charged to it.

use super::*;
use crate::{Arming, Claim, Memo, WatchChange, WatchLimit};

const QUOTA_BYTES: u64 = ALLOWANCE.quota_bytes;

/// Only its small first rung is ever shown.
pub(super) fn padded_rungs(index: u32, pad: usize) -> Vec<Tx> {
    let top = spend(&[coin(index)], 1_000_000).witness_pad(pad);
    vec![spend(&[coin(index)], 1_000).build(), top.build()]
}

/// One that waits for a parent which never comes.
pub(super) fn sleeper(index: u32, fee_sat: u64, pad: usize) -> Arming {
    let never = spend(&[coin(index)], 500).build();
    let txs = vec![spend(&[Utxo::of(&never, 0)], fee_sat).witness_pad(pad).build()];
    Arming { txs, ladder: None, funding: Some(coin(index).outpoint), rung_is_goal: false }
}

pub(super) fn due(children: Vec<Tx>) -> Arming {
    Arming { txs: Vec::new(), ladder: Some((children, 1_000)), funding: None, rung_is_goal: false }
}

pub(super) fn lone_and_leader() -> [Rig; 2] {
    // The ledger's rules know no named accounts.
    [Rig::new(Limits::default()), Rig::leader()].map(|rig| Rig { audit: None, ..rig })
}

impl Rig {
    pub(super) fn arm_as(
        &mut self,
        sequence: Sequence,
        arming: Arming,
    ) -> Result<usize, WatchLimit> {
        let armed = arming.vet(&self.pool, &self.chain).unwrap().unwrap();
        self.with(|saved, cx| saved.handle_arming(CallId(0), armed, sequence, cx));
        let reply = self.reply(CallId(0));
        let Reply::Watching(answer) = reply else { panic!("{reply:?}") };
        self.rest();
        answer
    }

    fn arm_in_slot(
        &mut self,
        account: u32,
        sequence: u64,
        pad: usize,
    ) -> Result<usize, WatchLimit> {
        let claim = Some(Claim { slot: "close".parse().unwrap(), sequence });
        let memo = Memo { claim, ..Memo::default() }.shared();
        self.arm_as(Sequence { memo, ..by(account) }, sleeper(1, 1_000 + sequence, pad))
    }

    pub(super) fn begin_change(&mut self, account: u32, change: WatchChange) -> CallId {
        self.calls += 1;
        let Sequence { submitter, allowance, .. } = by(account);
        self.saved.handle_watch(CallId(self.calls), change.made_by(submitter, allowance), None);
        CallId(self.calls)
    }

    fn change_as(&mut self, account: u32, change: WatchChange) {
        let call = self.begin_change(account, change);
        self.rest();
        let reply = self.reply(call);
        assert!(matches!(reply, Reply::Watching(Ok(_)) | Reply::Abandoned(Ok(()))), "{reply:?}");
    }

    fn abandon_as(&mut self, account: u32, tx: &Tx) {
        let call = self.call_in(by(account), Request::Abandon(tx.txid()));
        assert!(matches!(self.reply(call), Reply::Abandoned(Ok(()))));
    }

    /// Returns whether the call was saved. Only the account's own quota may refuse it.
    fn fits(&mut self, account: u32, request: Request) -> bool {
        let refusal = self.refusal_to(account, request);
        refusal
            .inspect(|it| assert!(it.is_own_quota && it.detail.contains("quota_bytes"), "{it:?}"))
            .is_none()
    }

    pub(super) fn rest(&mut self) {
        if self.log.is_some() { self.commit() } else { self.settle() }
    }

    fn assert_stores_at_most(&self, quotas: u64) {
        let bytes = self.disk.records().values().map(|it| it.len() as u64).sum::<u64>();
        assert!(bytes <= quotas * QUOTA_BYTES, "the disk has {bytes} bytes");
    }

    pub(super) fn usage_of(&self, account: u32) -> crate::Usage {
        let owner = Submitter::of_account(account);
        self.saved.usages(Some(owner))[&owner]
    }
}

#[test]
fn a_repeated_arming_is_charged_for_what_it_adds() {
    for mut rig in lone_and_leader() {
        (0..40).for_each(|index| _ = rig.arm_as(by(MALLORY), sleeper(index, 1_000, 0)).unwrap());
        let repeat = |index| rig.arm_as(by(MALLORY), sleeper(index, 1_000, 100_000));
        let answers = Vec::from_iter((0..40).map(repeat));
        assert!(matches!(answers[..], [Ok(_), .., Err(WatchLimit::OwnArmed(_))]), "{answers:?}");
        rig.assert_stores_at_most(2);
        rig.arm_as(by(MALLORY), sleeper(39, 1_000, 0)).unwrap();
    }
}

#[test]
fn a_firing_that_is_submitted_again_is_charged_as_a_submission() {
    for mut rig in lone_and_leader() {
        for rungs in (0..40).map(|index| padded_rungs(index, 100_000)) {
            if rig.arm_as(by(MALLORY), due(rungs.clone())).is_ok() {
                rig.fits(MALLORY, ladder(rungs));
            }
        }
        assert!(rig.usage_of(MALLORY).open_bytes <= 4 * QUOTA_BYTES);
        rig.assert_stores_at_most(5);
    }
}

#[test]
fn settled_records_are_charged_whether_submitted_or_armed() {
    for is_armed in [false, true] {
        for mut rig in lone_and_leader() {
            for rungs in (0..30).map(|index| padded_rungs(index, 100_000)) {
                match is_armed {
                    true => _ = rig.arm_as(by(MALLORY), due(rungs.clone())),
                    false => _ = rig.fits(MALLORY, ladder(rungs.clone())),
                }
                rig.mine(&[&rungs[0]]);
            }
            rig.assert_stores_at_most(3);
        }
    }
}

#[test]
fn a_ladder_that_begins_with_anothers_confirmed_payment_is_charged() {
    for mut rig in lone_and_leader() {
        for rungs in (0..30).map(|index| padded_rungs(index, 100_000)) {
            rig.mine(&[&rungs[0]]);
            rig.fits(MALLORY, ladder(rungs));
        }
        rig.assert_stores_at_most(3);
    }
}

#[test]
fn a_past_that_fees_have_paid_for_refuses_no_rescue() {
    for mut rig in lone_and_leader() {
        for index in 0..30 {
            let tx = spend(&[coin(index)], 30_000).witness_pad(100_000).build();
            rig.accept(ALICE, package(&[&tx]));
            rig.mine(&[&tx]);
        }
        rig.restart();
        rig.settle();
        let usage = rig.usage_of(ALICE);
        assert_eq!((usage.settled, usage.unpaid_bytes, usage.fees_sat), (30, 0, 900_000));
    }
}

#[test]
fn a_bump_may_pass_the_quota_but_not_without_end() {
    for is_gradual in [false, true] {
        for mut rig in lone_and_leader() {
            (0..20)
                .for_each(|at| rig.accept(MALLORY, package(&[&spend(&[coin(at)], 300).build()])));
            let pads = if is_gradual { 7..18 } else { 17..18 };
            for (index, power) in (0..20).flat_map(|at| pads.clone().map(move |it| (at, it))) {
                let bump = spend(&[coin(index)], 100 << power).witness_pad(1 << power);
                rig.fits(MALLORY, package(&[&bump.build()]));
            }
            let most_bytes = if is_gradual { 4 } else { 2 } * QUOTA_BYTES;
            assert!((QUOTA_BYTES..=most_bytes).contains(&rig.usage_of(MALLORY).open_bytes));
        }
    }
}

#[test]
fn an_account_with_full_quotas_still_bumps_abandons_and_is_defended() {
    for mut rig in lone_and_leader() {
        let [first, second] = [2, 3].map(|index| spend(&[coin(index)], 500).build());
        [&first, &second].into_iter().for_each(|tx| rig.accept(ALICE, package(&[tx])));
        let justice = sleeper(4, 5_000, 0);
        rig.arm_as(by(ALICE), justice.clone()).unwrap();
        rig.arm_in_slot(ALICE, 1, 0).unwrap();
        let mut coins = 10..;
        for pad in [100_000, 10_000, 1_000, 0] {
            while rig.fits(ALICE, ladder(padded_rungs(coins.next().unwrap(), pad))) {}
            while rig.arm_as(by(ALICE), sleeper(coins.next().unwrap(), 1_000, pad)).is_ok() {}
        }

        let rungs = (1..=64).map(|rung| spend(&[coin(2)], 1_000 * rung).build());
        rig.accept(ALICE, ladder(rungs.collect()));
        rig.abandon_as(ALICE, &second);
        rig.arm_in_slot(ALICE, 2, 20_000).unwrap();
        assert!(rig.relay(&[&spend(&[coin(4)], 500).build()]));
        rig.rest();
        assert!(rig.pool.contains(&justice.txs[0].txid()));
        rig.accept(ALICE, package(&[&sleeper(4, 9_000, 100).txs[0]]));
    }
}

#[test]
fn an_accounts_ended_records_stop_no_others_payment_and_its_own_for_a_minute() {
    for mut rig in lone_and_leader() {
        rig.settings.quota_bytes = 4 * QUOTA_BYTES;
        rig.restart();
        rig.log.is_some().then(|| rig.lead(true));
        let payment = |index| crate::tests::calls::lone(&spend(&[coin(index)], 1_000).build());
        let old = spend(&[coin(0)], 500).build();
        rig.accept(ALICE, package(&[&old]));
        rig.abandon_as(ALICE, &old);
        let ended_bytes = rig.usage_of(ALICE).ended_bytes;
        for rungs in (10..50).map(|index| padded_rungs(index, 250_000)) {
            rig.accept(MALLORY, ladder(rungs.clone()));
            rig.abandon_as(MALLORY, &rungs[0]);
            rig.assert_stores_at_most(5);
            rig.accept(ALICE, payment(100 + rig.calls as u32));
        }
        assert!(!rig.fits(MALLORY, payment(1)));
        rig.run_for(Duration::from_secs(62));
        rig.accept(MALLORY, payment(1));
        assert_eq!(rig.usage_of(ALICE).ended_bytes, ended_bytes);
    }
}

#[test]
fn the_nodes_own_ended_records_are_trimmed_to_where_payments_fit() {
    let mut rig = Rig::new(Limits::default());
    rig.settings.quota_bytes = QUOTA_BYTES;
    rig.restart();
    for rungs in (10..15).map(|index| padded_rungs(index, 100_000)) {
        rig.answer(ladder(rungs.clone()));
        rig.answer(Request::Abandon(rungs[0].txid()));
    }
    rig.run_for(Duration::from_secs(62));
    rig.submit(&[&spend(&[coin(0)], 1_000).build()]).unwrap();
}

#[test]
fn tombstones_push_out_only_their_owners_oldest_of_their_kind_and_no_mark() {
    for mut rig in lone_and_leader() {
        for account in [ALICE, MALLORY] {
            rig.arm_in_slot(account, 5, 0).unwrap();
            rig.change_as(account, WatchChange::disarm_channel(coin(1).outpoint));
        }
        for first in (100..200).step_by(10) {
            let coins = (first..first + 10).map(|index| coin(index).outpoint);
            rig.change_as(MALLORY, WatchChange::unwatch(coins.collect()));
        }
        assert_eq!([ALICE, MALLORY].map(|it| rig.usage_of(it).tombstones), [1, 17]);
        (100..140)
            .for_each(|at| rig.change_as(MALLORY, WatchChange::disarm_channel(coin(at).outpoint)));
        assert_eq!([ALICE, MALLORY].map(|it| rig.usage_of(it).tombstones), [1, 32]);
        for account in [ALICE, MALLORY] {
            let claim = Some(Claim { slot: "close".parse().unwrap(), sequence: 4 });
            let sequence =
                Sequence { memo: Memo { claim, ..Memo::default() }.shared(), ..by(account) };
            let armed = sleeper(1, 900, 0).vet(&rig.pool, &rig.chain).unwrap().unwrap();
            rig.with(|saved, cx| saved.handle_arming(CallId(0), armed, sequence, cx));
            assert!(matches!(rig.reply(CallId(0)), Reply::Misarmed(_)));
        }
    }
}

#[test]
fn an_accounts_long_calls_hold_anothers_up_for_one_entry() {
    let [mut rig, _] = lone_and_leader();
    let flood = [0, 1, 2].map(|nth| {
        let coins =
            (0..5_000).map(|vout| OutPoint::new(coin(nth).outpoint.txid, 5_000 * nth + vout));
        rig.begin_change(MALLORY, WatchChange::unwatch(coins.collect()))
    });
    let call = rig.begin_change(ALICE, WatchChange::watch(vec![coin(0).outpoint]));
    while !rig.replies.contains_key(&call) {
        rig.with(Saved::handle_timeout);
        rig.sync();
    }
    assert!(flood.iter().all(|call| !rig.replies.contains_key(call)));
    flood.into_iter().for_each(|call| _ = rig.reply(call));
}

#[test]
fn only_a_state_that_replaces_another_may_use_a_full_disks_reserve() {
    let [mut rig, _] = lone_and_leader();
    for (sequence, is_ending) in [(1, false), (2, true)] {
        let claim = Some(Claim { slot: "close".parse().unwrap(), sequence });
        let call = Sequence { memo: Memo { claim, ..Memo::default() }.shared(), ..by(ALICE) };
        let armed = sleeper(1, 1_000 + sequence, 0).vet(&rig.pool, &rig.chain).unwrap().unwrap();
        rig.with(|saved, cx| saved.handle_arming(CallId(0), armed, call, cx));
        rig.with(Saved::handle_timeout);
        assert_eq!(Vec::from_iter(rig.writes.iter().map(|write| write.is_ending)), [is_ending]);
        rig.settle();
    }
}

#[test]
fn the_ancestors_of_armings_take_one_more_quota_at_most_and_none_of_anothers() {
    for mut rig in lone_and_leader() {
        for (index, account) in (10..50).map(|it| (it, if it < 49 { MALLORY } else { ALICE })) {
            let parent = spend(&[coin(index)], 60_000).witness_pad(50_000).build();
            assert!(rig.relay(&[&parent]));
            let txs = vec![spend(&[Utxo::of(&parent, 0)], 1_000).lock_time(500).build()];
            rig.arm_as(by(account), Arming { txs, ..sleeper(0, 0, 0) }).unwrap();
        }
        rig.assert_stores_at_most(2);
        assert!(rig.usage_of(MALLORY).ancestor_bytes <= QUOTA_BYTES);
        assert!(rig.usage_of(ALICE).ancestor_bytes > 50_000);
    }
}

#[test]
fn confirmed_ancestors_that_it_never_sent_refuse_no_account_a_rescue() {
    let payout = spend(&[coin(1)], 60_000).outputs(900).build();
    let close = |nth: u32| spend(&[coin(100 + nth), Utxo::of(&payout, nth)], 1_000).build();
    for (mut rig, is_armed) in
        [false, true].into_iter().flat_map(|it| lone_and_leader().map(|rig| (rig, it)))
    {
        rig.mine(&[&payout]);
        let closes = Vec::from_iter((0..60).map(close));
        if is_armed {
            closes.iter().for_each(|tx| _ = rig.arm_as(by(ALICE), due(vec![tx.clone()])).unwrap());
        } else {
            let calls =
                Vec::from_iter(closes.iter().map(|tx| rig.call_in(by(ALICE), package(&[tx]))));
            assert!(calls.into_iter().all(|call| rig.reply(call).refusal().is_none()));
        }
        rig.mine(&Vec::from_iter(&closes));
        let usage = rig.usage_of(ALICE);
        let unpaid_bytes = usage.unpaid_bytes + usage.unpaid_armed_bytes;
        assert!((QUOTA_BYTES / 4..QUOTA_BYTES * 3 / 4).contains(&unpaid_bytes), "{usage:?}");
    }
}

#[test]
fn an_unpaid_past_refuses_no_rescue_that_pays_for_its_size_until_it_fills_three_quotas() {
    for mut rig in lone_and_leader() {
        let mut coins = 10..;
        for pad in [100_000, 10_000, 5_000] {
            while let rungs = padded_rungs(coins.next().unwrap(), pad)
                && rig.fits(ALICE, ladder(rungs.clone()))
            {
                rig.mine(&[&rungs[0]]);
            }
        }
        // Each pays for its size, and then loses to a rival.
        let mut count = 0;
        while let index = coins.next().unwrap()
            && rig
                .fits(ALICE, package(&[&spend(&[coin(index)], 20_000).witness_pad(50_000).build()]))
        {
            rig.mine(&[&spend(&[coin(index)], 500).build()]);
            count += 1;
        }
        assert!(count >= 5, "{count}");
        assert!(rig.usage_of(ALICE).unpaid_bytes <= 3 * QUOTA_BYTES);
    }
}

#[test]
fn old_slots_refuse_only_a_new_slot() {
    let [mut rig, _] = lone_and_leader();
    let arm = |rig: &mut Rig, slot: u32, sequence| {
        let claim = Some(Claim { slot: slot.to_string().parse().unwrap(), sequence });
        let memo = Memo { claim, ..Memo::default() }.shared();
        let answer = rig.arm_as(Sequence { memo, ..by(ALICE) }, sleeper(1, 1_000 + sequence, 0));
        rig.change_as(ALICE, WatchChange::disarm_channel(coin(1).outpoint));
        answer
    };
    let refusal = (0..10_000).find_map(|slot| arm(&mut rig, slot, 1).err()).unwrap();
    assert!(refusal.to_string().contains("slots"), "{refusal}");
    assert!(rig.usage_of(ALICE).unpaid_armed_bytes > QUOTA_BYTES * 19 / 10);
    arm(&mut rig, 0, 2).unwrap();
    (10..12).for_each(|it| _ = rig.arm_as(by(ALICE), sleeper(it, 1_000, 100_000)).unwrap());
}
