//! Another account's records are rivals only as far as the pools have them, and hide no other rival.

use ferro_delivery::Majority;

use super::*;
use crate::Effect;
use crate::tests::outside::full_relay;

fn pin() -> Tx {
    spend(&[coin(0), coin(1)], 300_000).pad(20_000).build()
}

fn claim(fee_sat: u64) -> Tx {
    spend(&[coin(0)], fee_sat).build()
}

#[test]
fn another_accounts_unanswered_pin_raises_no_rung() {
    for (pinner, victim) in [(MALLORY, ALICE), (MALLORY, 0), (0, ALICE)] {
        let mut rig = full_relay();
        rig.accept(pinner, package(&[&pin()]));
        let call = rig.call_in(by(victim), ladder([3_000, 400_000].map(claim).into()));
        let Reply::Ladder(Ok(answer)) = rig.reply(call) else { panic!("no verdict") };
        assert_eq!((answer.rung, answer.verdict.err()), (0, None));
    }
}

#[test]
fn its_own_record_and_one_that_the_builders_hold_must_be_outbid() {
    for (owner, majority) in [(ALICE, Majority::Unknown), (MALLORY, Majority::Holds)] {
        let mut rig = full_relay();
        rig.accept(owner, package(&[&pin()]));
        while let Some(effect) = rig.saved.poll_effect() {
            if let Effect::Package { id, .. } = effect {
                rig.saved.handle_majority((id, pin().txid(), majority));
            }
        }
        let refusal = rig.refusal_to(ALICE, package(&[&claim(3_000)])).unwrap();
        assert!(refusal.shortfall_sat > Some(290_000), "{refusal:?}");
    }
}

#[test]
fn an_accounts_unanswered_pin_keeps_no_strangers_claim_out() {
    let mut rig = full_relay();
    rig.accept(MALLORY, package(&[&pin()]));
    rig.submit_as_stranger(&[&claim(3_000)]).unwrap();
}

#[test]
fn anothers_bumps_hide_no_rival() {
    let mut rig = Rig { audit: None, ..Rig::new(Limits::default()) };
    rig.accept(ALICE, package(&[&claim(1_000)]));
    let rival = |index: u32| spend(&[coin(0), coin(index)], 500 * u64::from(index)).build();
    (10..80).for_each(|index| rig.accept(MALLORY, package(&[&rival(index)])));
    rig.events.clear();
    assert!(rig.relay(&[&rival(99)]));
    rig.settle();
    assert!(rig.events.iter().any(|event| event.owner == Submitter::of_account(ALICE)));
}
