//! A saved package that only a full pool keeps out is replaced by the same rules as a pooled one.

use super::*;
use crate::{BatchId, LadderSubmission, Submitter, Test};

impl Rig {
    /// Makes it a relay whose builders take 2 sat/vB. If it `is_full`, its own pool wants 100.
    pub(in crate::tests) fn into_relay(mut self, is_full: bool) -> Self {
        self.going_price = Some(FeeRate::new(2, 1));
        if is_full {
            self.pool = Self::new(Limits { max_vbytes: 20_000, ..Limits::default() }).pool;
            for index in 100..130 {
                self.relay(&[&spend(&[coin(index)], 100_000 + 2_000 * u64::from(index - 100))
                    .pad(900)
                    .build()]);
            }
        }
        self
    }

    /// The refusal that a test and then a submission both give.
    fn refusal_of(&mut self, txs: &[&Tx]) -> Option<Refusal> {
        let (max_feerate, submitter) = (None, Submitter::WALLET);
        let test = Test { txs: txs.iter().copied().cloned().collect(), max_feerate, submitter };
        self.with(|saved, cx| saved.handle_test(CallId(0), test, cx));
        let (tested, call) = (self.replies.remove(&CallId(0)).unwrap(), self.send(txs));
        assert_eq!(tested.refusal(), self.reply(call).refusal());
        tested.refusal().cloned()
    }
}

#[test]
fn a_rival_of_a_kept_out_record_gets_the_verdict_of_a_pool_with_room() {
    let (parent, saved) = rescue(9_000, 1);
    let rivals = [
        vec![Utxo::anchor_of(&parent), coin(1)],
        vec![Utxo::anchor_of(&parent), coin(2), coin(3)],
        vec![Utxo::of(&parent, 0)],
    ];
    for (coins, fee_sat) in
        rivals.iter().flat_map(|coins| [10, 4_000, 9_001].map(|fee_sat| (coins, fee_sat)))
    {
        let rival = |fee_sat| spend(coins, fee_sat).version(3).build();
        let lone = || Rig::new(Limits::default());
        let rigs =
            [lone().into_relay(false), lone().into_relay(true), Rig::leader().into_relay(true)];
        let [with_room, full, member] = rigs.map(|mut rig| {
            assert_eq!(rig.refusal_of(&[&parent, &saved]), None);
            assert_eq!(rig.pool.contains(&saved.txid()), rig.pool.len() == 2);
            let refusal = rig.refusal_of(&[&parent, &rival(fee_sat)]).expect("it pays too little");
            let enough_sat = fee_sat + refusal.shortfall_sat.unwrap();
            assert!(rig.refusal_of(&[&parent, &rival(enough_sat - 1)]).is_some());
            assert_eq!(rig.refusal_of(&[&parent, &rival(enough_sat)]), None);
            (refusal.conflicts, enough_sat)
        });
        assert_eq!([&full, &member], [&with_room; 2]);
    }
}

#[test]
fn a_ladder_starts_on_a_rung_that_replaces_a_kept_out_record() {
    let mut rig = Rig::new(Limits::default()).into_relay(true);
    let payment = |fee_sat| spend(&[coin(0)], fee_sat).build();
    rig.submit(&[&payment(2_000)]).unwrap();
    let mut verdict = |fees_sat: [u64; 3]| {
        let (parents, children) = (Vec::new(), fees_sat.map(payment).to_vec());
        let ladder =
            LadderSubmission { parents, children, deadline_height: 100, rung_is_goal: false };
        let Reply::Ladder(Ok(answer)) = rig.answer(Request::Ladder(ladder)) else { panic!() };
        (answer.rung, answer.verdict.is_ok())
    };
    assert_eq!(verdict([500, 1_000, 2_001]), (2, false));
    assert_eq!(verdict([2_001, 3_000, 4_000]), (1, true));
    assert_eq!(*rig.status(payment(2_001).txid()).unwrap().txids, [payment(3_000).txid()]);
}

#[test]
fn a_bump_of_one_kept_out_child_keeps_the_help_of_the_other() {
    let mut rig = Rig::new(Limits::default());
    rig.settings.couriers_all = true;
    rig.restart();
    let mut rig = rig.into_relay(true);
    let parent = spend(&[coin(0)], 0).outputs(2).pad(1_000).build();
    let child = |vout, fee_sat| spend(&[Utxo::of(&parent, vout)], fee_sat).build();
    rig.submit(&[&parent, &child(0, 3_000)]).unwrap();
    rig.submit(&[&parent, &child(1, 9_000)]).unwrap();
    rig.going_price = Some(FeeRate::new(20, 1));
    let refusal = rig.status(child(0, 3_000).txid()).unwrap().refusal.unwrap();
    let enough_sat = 3_000 + refusal.shortfall_sat.unwrap();
    assert!(rig.refusal_of(&[&parent, &child(0, enough_sat - 1)]).is_some());
    assert_eq!(rig.refusal_of(&[&parent, &child(0, enough_sat)]), None);
}

#[test]
fn calls_around_a_kept_out_payment_are_judged_as_if_each_were_answered_first() {
    let old = spend(&[coin(0)], 1_000).build();
    let child = |fee_sat| lone(&spend(&[Utxo::of(&old, 0)], fee_sat).build());
    let bump = |fee_sat| spend(&[coin(0)], fee_sat).outputs(2).build();
    let (parents, children) = (Vec::new(), [2_000, 4_000, 8_000].map(bump).to_vec());
    let ladder = Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 100,
        rung_is_goal: false,
    });
    let stories = [
        ([lone(&bump(2_000)), child(3_500)], None),
        ([child(4_000), lone(&bump(2_000))], None),
        ([child(4_000), ladder], Some(2)),
        ([Request::Abandon(old.txid()), lone(&bump(900))], Some(0)),
    ];
    for (nth, (calls, rung)) in stories.into_iter().enumerate() {
        for rig in [Rig::new(Limits::default()), Rig::leader()] {
            let mut rig = rig.into_relay(true);
            assert!(rig.answer(lone(&old)).refusal().is_none());
            let sequence = Sequence { batch: Some(BatchId(1)), ..Sequence::default() };
            let ids = calls.clone().map(|call| rig.call_in(sequence.clone(), call));
            let [first, second] = ids.map(|id| rig.reply(id));
            let taken = match &second {
                Reply::Ladder(Ok(answer)) if answer.verdict.is_ok() => Some(answer.rung),
                Reply::Judged(Ok(_)) => Some(0),
                _ => None,
            };
            assert_eq!((first.refusal(), taken), (None, rung), "story {nth}: {second:?}");
        }
    }
}

#[test]
fn a_beaten_parent_does_not_come_back_through_the_record_of_its_child() {
    let old = spend(&[coin(0)], 1_000).outputs(2).build();
    let child = |vout, fee_sat| lone(&spend(&[Utxo::of(&old, vout)], fee_sat).build());
    let mut rig = Rig::new(Limits::default()).into_relay(true);
    for call in [lone(&old), child(0, 500)] {
        assert!(rig.answer(call).refusal().is_none());
    }
    let calls = [lone(&spend(&[coin(0)], 2_000).build()), child(1, 6_000)];
    let sequence = Sequence { batch: Some(BatchId(1)), ..Sequence::default() };
    let ids = calls.map(|call| rig.call_in(sequence.clone(), call));
    let reasons = ids.map(|id| rig.reply(id).refusal().map(|refusal| refusal.reason));
    assert_eq!(reasons, [None, Some(ferro_pool::Reason::MissingInputs)]);
}

#[test]
fn a_member_under_the_floor_can_be_spent_although_a_rival_has_replaced_another() {
    for mut rig in [Rig::new(Limits::default()), Rig::leader()].map(|rig| rig.into_relay(true)) {
        let parent = spend(&[coin(0)], 100_000).outputs(2).build();
        let [replaced, cheap] =
            [0, 1].map(|vout| spend(&[Utxo::of(&parent, vout)], 500).outputs(2).build());
        let payer = spend(&[Utxo::of(&replaced, 0), Utxo::of(&cheap, 0)], 200_000).build();
        assert_eq!(rig.refusal_of(&[&parent, &replaced, &cheap, &payer]), None);
        assert!(rig.relay(&[&spend(&[Utxo::of(&parent, 0), coin(1)], 900_000).build()]));
        assert!(rig.relay(&[&spend(&[coin(2)], 900_000).pad(1_900).build()]));
        rig.settle();
        assert!(!rig.pool.contains(&cheap.txid()));
        let child = |parent| spend(&[Utxo::of(parent, 1)], 100_000).build();
        let refusal = rig.refusal_of(&[&child(&replaced)]).expect("its parent has a rival");
        assert_eq!(refusal.reason, ferro_pool::Reason::MissingInputs);
        assert_eq!(rig.refusal_of(&[&child(&cheap)]), None);
    }
}
