//! At a full relay, only the builders' word makes another's record a rival that must be outbid.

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
