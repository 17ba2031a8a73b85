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

impl Rig {
    /// Arms a justice while a neighbour's payment is only pooled. A restart then empties the pool.
    fn arm_and_lose_the_payment(&mut self, funding: Option<Utxo>) {
        assert!(self.relay(&[&payment()]));
        self.arm(Arming { funding: funding.map(|it| it.outpoint), ..ladder(funded, 9) });
        self.restart();
        assert!(!self.pool.contains(&payment().txid()));
    }
}

#[test]
fn a_row_keeps_the_parent_of_its_fee_coin_that_was_only_pooled() {
    for (funding, is_repeated) in [(None, false), (Some(coin(0)), false), (Some(coin(0)), true)] {
        let mut rig = rig();
        rig.arm_and_lose_the_payment(funding.clone());
        if is_repeated {
            rig.arm(Arming { funding: funding.map(|it| it.outpoint), ..ladder(funded, 8) });
        }
        rig.confirm_the_cheat();
        assert_eq!(rig.state(&funded(1_000).build()), Some(Pooled));
    }
}

#[test]
fn a_row_sends_no_kept_parent_past_its_rival_and_keeps_no_close() {
    for is_close in [false, true] {
        let mut rig = rig();
        rig.arm_and_lose_the_payment(is_close.then(|| coin(1)));
        assert!(is_close || rig.relay(&[&spend(&[coin(1)], 400).build()]));
        rig.confirm_the_cheat();
        assert_eq!(rig.state(&funded(1_000).build()), Some(Armed));
    }
}

#[test]
fn a_saved_parent_that_no_fee_would_get_in_is_missing() {
    let funds = TxBuilder::new([coin(1)])
        .fee_sat(1_000)
        .pay(1_000_000, ferro_chain::Script::faucet())
        .build();
    let child = || spend(&[Utxo::of(&funds, 0)], 1_000);
    let sibling = spend(&[Utxo::of(&funds, 1), coin(2)], 500).build();
    let parents = [
        (child().build(), false),
        (child().sequence(1_000).build(), true),
        (child().version(3).build(), true),
    ];
    for (parent, is_missing) in parents {
        let mut rig = rig();
        let claim = spend(&[Utxo::of(&parent, 0)], 5_000).build();
        rig.arm(package(&claim));
        assert!(rig.relay(&[&spend(&[coin(2)], 50_000).build()]));
        rig.arm(Arming { txs: vec![funds.clone(), parent, sibling.clone()], ..package(&claim) });
        rig.mine(&[]);
        rig.finish();
        assert_eq!(rig.state(&claim) == Some(Armed), is_missing);
    }
}

#[test]
fn a_saved_parent_that_is_under_the_floor_and_has_a_rival_is_missing() {
    let mut rig = rig().into_relay(true);
    assert!(rig.answer(lone(&payment())).refusal().is_none());
    rig.arm(ladder(funded, 9));
    assert!(rig.relay(&[&spend(&[coin(1)], 50_000).build()]));
    rig.confirm_the_cheat();
    assert_eq!(rig.state(&funded(1_000).build()), Some(Armed));
}
