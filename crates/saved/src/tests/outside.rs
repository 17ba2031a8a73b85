//! Readers are never shown two transactions that spend one coin.

use ferro_delivery::Majority;

use super::*;
use crate::{BatchId, Effect, LadderSubmission};

/// A pool that has room only for what pays more than 1,000 sat/vB.
pub(super) fn full_relay() -> Rig {
    let mut rig = Rig::new(Limits { max_vbytes: 1_000, ..Limits::default() });
    assert!(rig.relay(&[&spend(&[coin(9)], 900_000).pad(850).build()]));
    rig.going_price = Some(FeeRate::new(10, 1));
    rig
}

/// An index, which asks only about the transactions that it is told of.
#[derive(Default)]
struct Reader(BTreeMap<Txid, bool>);

impl Reader {
    /// `moved` have entered the pool or left it.
    fn assert_sees(&mut self, rig: &mut Rig, moved: &[&Tx], expected: &[&Tx]) {
        let Rig { saved, pool, chain, .. } = rig;
        let stirred = Vec::from_iter(moved.iter().flat_map(|tx| saved.stirred_by(tx)));
        for txid in saved.take_stirred(true).into_iter().chain(stirred) {
            self.0.insert(txid, saved.shown_outside(txid, pool, chain).unwrap().is_some());
        }
        let mut listed = Vec::new();
        assert_eq!(saved.list_kept_out(0, &mut listed, (pool, chain)).unwrap(), None);
        let told = self.0.iter().filter(|(_, is_there)| **is_there).map(|(txid, _)| *txid);
        let txids = std::collections::BTreeSet::from_iter(expected.iter().map(|tx| tx.txid()));
        assert_eq!(txids, listed.into_iter().collect());
        assert_eq!(txids, told.collect());
        for tx in expected {
            for coin in tx.outpoints() {
                assert_eq!(saved.kept_out_spenders(pool, chain)(coin).unwrap().as_ref(), Some(*tx));
            }
        }
    }
}

#[test]
fn a_rival_hides_a_waiting_family_for_as_long_as_it_is_shown_itself() {
    for is_pooled in [true, false] {
        let (mut rig, mut reader) = (full_relay(), Reader::default());
        let payment = spend(&[coin(0)], 2_000).build();
        let child = spend(&[Utxo::of(&payment, 0)], 2_000).build();
        [&payment, &child].into_iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
        reader.assert_sees(&mut rig, &[], &[&payment, &child]);

        let bump = |fee_sat| spend(&[coin(0), coin(1)], fee_sat).build();
        if is_pooled {
            assert!(rig.relay(&[&bump(400_000)]));
            reader.assert_sees(&mut rig, &[&bump(400_000)], &[]);
        } else {
            rig.submit_as_stranger(&[&bump(9_000)]).unwrap();
            reader.assert_sees(&mut rig, &[], &[&bump(9_000)]);
        }

        let (cycler, pooled) = (spend(&[coin(1)], 800_000).build(), bump(400_000));
        assert!(rig.relay(&[&cycler]));
        rig.settle();
        assert!(!rig.pool.contains(&payment.txid()));
        let moved = Vec::from_iter([&cycler].into_iter().chain(is_pooled.then_some(&pooled)));
        reader.assert_sees(&mut rig, &moved, &[&payment, &child]);
    }
}

#[test]
fn only_the_last_of_many_waiting_bumps_is_shown() {
    let (mut rig, mut reader) = (full_relay(), Reader::default());
    let parent = spend(&[coin(0)], 2_000).build();
    for nth in 10..30 {
        let bump = spend(&[Utxo::of(&parent, 0), coin(nth)], 500 * u64::from(nth)).build();
        rig.submit(&[&parent, &bump]).unwrap();
        reader.assert_sees(&mut rig, &[], &[&parent, &bump]);
    }
}

/// Saves a transaction of 100 inputs, which the pool has no room for.
fn keep_out_a_sweep(rig: &mut Rig, nth: u32) -> Tx {
    let sweep = spend(&Vec::from_iter((100 * nth..100 * (nth + 1)).map(coin)), 200_000).build();
    rig.submit(&[&sweep]).unwrap();
    sweep
}

#[test]
fn all_the_coins_of_a_waiting_record_take_no_more_effort_than_one() {
    let mut rig = full_relay();
    let sweep = keep_out_a_sweep(&mut rig, 1);
    for is_hidden in [false, true] {
        assert!(!is_hidden || rig.relay(&[&spend(&[coin(199)], 900_000).build()]));
        let [one, many] = [1, 1_000].map(|count| {
            let before = rig.saved.effort();
            let mut spender = rig.saved.kept_out_spenders(&rig.pool, &rig.chain);
            for coin in Vec::from_iter(sweep.outpoints()).into_iter().cycle().take(count) {
                assert_eq!(spender(coin).unwrap().is_none(), is_hidden);
            }
            rig.saved.effort() - before
        });
        assert!(one > 100 && many == one, "{one} for one, and {many} for many");
    }
}

#[test]
fn a_slice_of_a_listing_has_fewer_records_if_they_are_large() {
    let mut rig = full_relay();
    let sweeps = Vec::from_iter((1..=60).map(|nth| keep_out_a_sweep(&mut rig, nth).txid()));
    let (mut listed, mut next) = (Vec::new(), Some(0));
    while let Some(start) = next {
        let before = listed.len();
        next = rig.saved.list_kept_out(start, &mut listed, (&rig.pool, &rig.chain)).unwrap();
        assert!(listed.len() - before < sweeps.len(), "one slice had them all");
    }
    assert_eq!(listed, sweeps);
}

#[test]
fn a_beaten_transaction_is_not_taken_for_its_parent_after_a_start() {
    let mut rig = full_relay();
    let first = spend(&[coin(0)], 2_000).build();
    let [second, bump] = [2_000, 9_000].map(|fee| spend(&[Utxo::of(&first, 0)], fee).build());
    let third = spend(&[Utxo::of(&second, 0)], 2_000).build();
    [&first, &second, &third, &bump].into_iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
    let catalog = &mut rig.saved.reconciler.records.catalog;
    let (slot, _) =
        catalog.candidates(ferro_pool::blockers::Subject::Tx(third.txid())).next().unwrap();
    catalog.update(slot, |entry| entry.state = crate::catalog::State::Unjudged);
    for tx in [second, third] {
        assert_eq!(rig.saved.kept_out(tx.txid(), &rig.pool, &rig.chain).unwrap(), []);
    }
}

#[test]
fn an_index_is_told_when_a_sibling_hides_a_child_and_when_that_ends() {
    for is_confirmed in [false, true] {
        let (mut rig, mut reader) = (full_relay(), Reader::default());
        let parent = spend(&[coin(0)], 2_000).version(3).outputs(2).build();
        let first = spend(&[Utxo::of(&parent, 0)], 2_000).version(3).build();
        let second = spend(&[Utxo::of(&parent, 1), coin(1)], 9_000).version(3).build();
        [&parent, &first].into_iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
        reader.assert_sees(&mut rig, &[], &[&parent, &first]);
        rig.submit(&[&second]).unwrap();
        reader.assert_sees(&mut rig, &[], &[&parent, &second]);

        if is_confirmed {
            rig.mine(&[&parent]);
            reader.assert_sees(&mut rig, &[], &[&first, &second]);
        } else {
            let cycler = spend(&[coin(1)], 800_000).build();
            assert!(rig.relay(&[&cycler]));
            rig.settle();
            reader.assert_sees(&mut rig, &[&cycler], &[&parent, &first]);
        }
    }
}

/// The builders may refuse each of them, for a rival that this relay lacks.
#[test]
fn a_strangers_unanswered_pins_keep_no_claim_out() {
    let mut rig = full_relay();
    for nth in 1..4 {
        let pin = spend(&[coin(0), coin(nth)], 300_000 * u64::from(nth)).pad(20_000).build();
        rig.submit_as_stranger(&[&pin]).unwrap();
    }
    rig.submit_as_stranger(&[&spend(&[coin(0)], 3_000).build()]).unwrap();
}

#[test]
fn a_strangers_rival_waits_for_the_builders_and_holds_up_only_its_batch() {
    for (majority, is_accepted) in [(Majority::Holds, false), (Majority::HoldsRival, true)] {
        let mut rig = full_relay();
        let first = spend(&[coin(0), coin(1)], 9_000).build();
        let rival = spend(&[coin(0), coin(2)], 5_000).build();
        let child = spend(&[Utxo::of(&rival, 0)], 5_000).build();
        let calls =
            [&first, &rival, &child].map(|tx| rig.call_as_stranger(&[tx], Some(BatchId(1))));
        rig.run_for(Duration::from_millis(500));
        assert_eq!(calls.map(|call| rig.replies.contains_key(&call)), [true, false, false]);
        let parcel = std::iter::from_fn(|| rig.saved.poll_effect()).find_map(|it| match it {
            Effect::Package { id, .. } => Some(id),
            _ => None,
        });
        let wallets = rig.send(&[&spend(&[coin(2)], 100).build()]);
        rig.verdict(wallets).unwrap_err();

        rig.saved.handle_majority((parcel.unwrap(), first.txid(), majority));
        rig.run_for(Duration::from_millis(1));
        assert_eq!(calls.map(|call| rig.verdict(call).is_ok()), [true, is_accepted, is_accepted]);
    }
}

#[test]
fn an_unanswered_withdrawal_ends_a_pin_that_the_builders_have_held() {
    let mut rig = full_relay();
    let [pin, withdrawal] = [([0, 1], 300_000), ([1, 2], 330_000)]
        .map(|(coins, fee_sat)| spend(&coins.map(coin), fee_sat).pad(20_000).build());
    rig.submit_as_stranger(&[&pin]).unwrap();
    while let Some(effect) = rig.saved.poll_effect() {
        if let Effect::Package { id, .. } = effect {
            rig.saved.handle_majority((id, pin.txid(), Majority::Holds));
        }
    }
    let claim = spend(&[coin(0)], 3_000).build();
    rig.submit(&[&claim]).unwrap_err();
    rig.submit_as_stranger(&[&withdrawal]).unwrap();
    rig.submit(&[&claim]).unwrap();
}

#[test]
fn a_part_of_a_waiting_package_has_no_quote() {
    let mut rig = full_relay();
    let parent = spend(&[coin(0)], 500).build();
    let quote = |rig: &mut Rig| rig.submit(&[&parent]).err().and_then(|it| it.shortfall_sat);
    assert!(quote(&mut rig).is_some());
    let rungs = [2_000, 9_000].map(|fee_sat| spend(&[Utxo::of(&parent, 0)], fee_sat).build());
    let (parents, children) = (vec![parent.clone()], rungs.to_vec());
    rig.answer(Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 100,
        rung_is_goal: false,
    }));
    assert_eq!(rig.state(&parent), Some(PackageState::Waiting));
    assert_eq!(quote(&mut rig), None);
}

#[test]
fn the_quote_for_a_lower_rung_pays_for_the_rung_that_waits() {
    let mut rig = full_relay();
    let rung = |fee_sat| spend(&[coin(0)], fee_sat).build();
    let (parents, children) = (Vec::new(), [500, 9_000].map(rung).to_vec());
    rig.answer(Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 100,
        rung_is_goal: false,
    }));
    let quoted_sat = 500 + rig.submit(&[&rung(500)]).unwrap_err().shortfall_sat.unwrap();
    rig.submit(&[&rung(quoted_sat - 1)]).unwrap_err();
    rig.submit(&[&rung(quoted_sat)]).unwrap();
}
