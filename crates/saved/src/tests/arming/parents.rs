//! A justice whose fee coin is the change of a saved payment, which the pool does not hold.

use super::*;

/// It pays enough for a full pool.
fn cheat() -> Tx {
    spend(&[coin(0)], 50_000).build()
}

fn payment() -> Tx {
    spend(&[coin(1)], 500).build()
}

fn funded(fee_sat: u64) -> TxBuilder {
    spend(&[Utxo::of(&cheat(), 0), Utxo::of(&payment(), 0)], fee_sat * 50)
}

impl Rig {
    fn confirm_the_cheat(&mut self) {
        assert!(self.relay(&[&cheat()]));
        self.reorganize(0, &[vec![cheat()]]);
        self.settle();
    }
}

#[test]
fn a_parent_that_only_its_fee_keeps_out_counts_as_pooled() {
    // The payment, the arming and the cheat's block, in each order.
    for order in ["pac", "pca", "apc", "acp", "cpa", "cap"] {
        for mut rig in lone_and_leader().map(|rig| rig.into_relay(true)) {
            for step in order.chars() {
                match step {
                    'p' => assert!(rig.answer(lone(&payment())).refusal().is_none()),
                    'a' => rig.arm(Arming { funding: Some(coin(0).outpoint), ..ladder(funded, 9) }),
                    _ => rig.confirm_the_cheat(),
                }
                rig.finish();
            }
            assert_eq!(rig.state(&funded(1_000).build()), Some(Pooled), "{order}");
            if order != "cap" {
                rig.mine(&[]);
                assert_eq!(rig.deadline(), 10, "{order}");
            }
        }
    }
}

#[test]
fn a_parent_that_a_rival_keeps_out_is_missing() {
    let mut rig = rig();
    rig.submit(&[&payment()]).unwrap();
    rig.arm(ladder(funded, 9));
    assert!(rig.relay(&[&spend(&[coin(1), coin(2)], 5_000).build()]));
    rig.settle();
    rig.confirm_the_cheat();
    assert_eq!(rig.state(&funded(1_000).build()), Some(Armed));
    rig.mine(&[&spend(&[coin(2)], 500).build()]);
    assert_eq!(rig.state(&funded(1_000).build()), Some(Pooled));
}

#[test]
fn a_parent_that_has_just_fired_and_is_kept_out_counts_as_pooled() {
    let claim = spend(&[Utxo::of(&cheat(), 0)], 500).build();
    let sweep = spend(&[Utxo::of(&claim, 0)], 50_000).build();
    for mut rig in lone_and_leader().map(|rig| rig.into_relay(true)) {
        rig.arm(package(&claim));
        rig.arm(package(&sweep));
        rig.confirm_the_cheat();
        rig.finish();
        assert_eq!(rig.state(&sweep), Some(Pooled));
    }
}
