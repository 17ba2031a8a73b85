//! The fee cap is the same at a lone node and a leader, whether or not the pool has room.

use ferro_pool::{MemberOutcome, Reason};

use super::*;
use crate::{FeeCap, Submitter, Test};

fn rigs() -> [Rig; 3] {
    let lone = || Rig::new(Limits::default());
    [lone().into_relay(false), lone().into_relay(true), Rig::leader().into_relay(true)]
}

/// The refusal that a test and then a submission both give.
fn judge(rig: &mut Rig, txs: &[&Tx], cap: FeeCap) -> Option<Refusal> {
    let (txs, max_feerate) = (Vec::from_iter(txs.iter().copied().cloned()), Some(cap));
    let test = Test { txs: txs.clone(), max_feerate, submitter: Submitter::WALLET };
    rig.with(|saved, cx| saved.handle_test(CallId(0), test, cx));
    let tested = rig.replies.remove(&CallId(0)).unwrap();
    let reply = rig.answer(Request::Submit(Submission { txs, max_feerate, by_courier: true }));
    assert_eq!(tested.refusal(), reply.refusal());
    tested.refusal().cloned()
}

fn is_capped(rig: &mut Rig, txs: &[&Tx], cap: FeeCap) -> bool {
    judge(rig, txs, cap).inspect(|it| assert_eq!(it.reason, Reason::MaxFeeExceeded)).is_some()
}

#[test]
fn the_default_is_cores_or_a_hundred_times_the_going_price() {
    for (price, cap) in [(2, 10_000), (100, 10_000), (300, 30_000)] {
        for mut rig in rigs() {
            rig.going_price = Some(FeeRate::new(price, 1));
            let most_sat = cap * u64::from(spend(&[coin(1)], 0).vsize());
            let [over, at] = [1, 0].map(|sat| spend(&[coin(1)], most_sat + sat).build());
            assert!(is_capped(&mut rig, &[&over], FeeCap::Default));
            assert!(!is_capped(&mut rig, &[&at], FeeCap::Default));
        }
    }
}

#[test]
fn a_small_child_may_pay_for_a_large_parent_whether_or_not_that_comes_with_it() {
    let parent = spend(&[coin(1)], 20_000).pad(9_000).build();
    let child = spend(&[Utxo::of(&parent, 0)], 5_000_000).build();
    for (mut together, mut apart) in rigs().into_iter().zip(rigs()) {
        assert!(!is_capped(&mut together, &[&parent, &child], FeeCap::Default));
        assert!([&parent, &child].iter().all(|tx| !is_capped(&mut apart, &[tx], FeeCap::Default)));
    }
}

#[test]
fn a_child_that_pays_the_least_does_not_get_a_mistake_through() {
    let mistake = spend(&[coin(1)], 90_000_000).build();
    let child = |fee_sat| spend(&[Utxo::of(&mistake, 0)], fee_sat);
    let child = child(2 * u64::from(child(0).vsize())).build();
    for mut rig in rigs() {
        assert!(is_capped(&mut rig, &[&mistake, &child], FeeCap::Default));
    }
}

#[test]
fn a_quote_passes_the_default_and_a_mistake_beside_a_conflict_does_not() {
    let large_pin = spend(&[coin(1)], 3_000_000).pad(90_000).build();
    let steep_pin = spend(&[coin(1)], 3_000_000).build();
    for (pin, pad) in [(large_pin, 0), (steep_pin, 400)] {
        for mut rig in rigs() {
            assert_eq!(judge(&mut rig, &[&pin], FeeCap::EachTx(FeeRate::new(99_000, 1))), None);
            let bump = |fee_sat| spend(&[coin(1)], fee_sat).pad(pad).build();
            let refusal = judge(&mut rig, &[&bump(5_000)], FeeCap::Default).unwrap();
            assert!(is_capped(&mut rig, &[&bump(99_000_000)], FeeCap::Default));
            let paid = bump(5_000 + refusal.shortfall_sat.unwrap());
            assert!(!is_capped(&mut rig, &[&paid], FeeCap::Default));
        }
    }
}

#[test]
fn a_callers_own_cap_is_on_each_transaction_and_a_quote_says_if_it_is_in_the_way() {
    let payment = |fee_sat| spend(&[coin(1)], fee_sat).build();
    let cap = |fee| FeeCap::EachTx(FeeRate::new(fee, payment(0).vsize()));
    for mut rig in rigs() {
        assert!(is_capped(&mut rig, &[&payment(1_100)], cap(1_099)));
        assert!(!is_capped(&mut rig, &[&payment(1_100)], cap(1_100)));
        assert!(is_capped(&mut rig, &[&payment(1_000)], cap(999)));
        let mut refusal = |fee| judge(&mut rig, &[&payment(1_000)], cap(fee)).unwrap();
        let needed = 1_000 + refusal(1_000).shortfall_sat.unwrap().cast_signed();
        let named = [needed - 1, needed].map(|fee| refusal(fee).detail.contains("maxfeerate"));
        assert_eq!(named, [true, false]);
    }
}

#[test]
fn a_refusal_names_the_members_that_are_pooled_or_confirmed() {
    let grandparent = spend(&[coin(1)], 500_000).build();
    let parent = spend(&[Utxo::of(&grandparent, 0)], 500_000).build();
    let child = spend(&[Utxo::of(&parent, 0)], 0).build();
    for mut rig in rigs() {
        rig.mine(&[&grandparent]);
        assert!(rig.relay(&[&parent]));
        let refusal = judge(&mut rig, &[&grandparent, &parent, &child], FeeCap::Default).unwrap();
        let known = refusal.known.unwrap();
        let standings =
            [&grandparent, &parent, &child].map(|tx| Some(known.get(&tx.wtxid())?.standing));
        assert_eq!(standings, [Some(MemberOutcome::Confirmed), Some(MemberOutcome::Pooled), None]);
        let twice = judge(&mut rig, &[&parent, &parent], FeeCap::Default).unwrap();
        assert_eq!(twice.known, None, "some member must bear the refusal");
    }
}
