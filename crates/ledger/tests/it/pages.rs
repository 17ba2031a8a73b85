//! The steps of some pages in `journal/bugs`, each under its name.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::wallet::Utxo;
use ferro_chain::{Tx, Txid};
use ferro_ledger::{Account, Arming, Fact, Ledger, Origin, Stamp, What};

use crate::channel::{funding, part, save, tx};

/// Checks what these calls leave saved, and what they withhold.
fn check(page: &str, calls: &[&What], saved: &[&Tx], withheld: &[&Tx]) {
    let mut ledger = Ledger::default();
    for (what, stamp) in calls.iter().zip(1..) {
        ledger.add(Arc::new(Fact { stamp: Stamp(stamp), what: (*what).clone() }));
    }
    let view = Vec::from_iter(ledger.view().into_values());
    let txids = |txs: &[&Tx]| BTreeSet::<Txid>::from_iter(txs.iter().map(|tx| tx.txid()));
    let left = Vec::from_iter(view.iter().flat_map(|it| &it.parts).flat_map(|part| part.txs()));
    assert_eq!(txids(&left), txids(saved), "{page}");
    let held_back = view.iter().flat_map(|it| it.withheld.iter().copied());
    assert_eq!(BTreeSet::from_iter(held_back), txids(withheld), "{page}");
}

fn parent() -> Tx {
    tx(&[Utxo::genesis(0)], 1_000)
}

/// It also spends these genesis coins.
fn child(coins: &[u32], fee_sat: u64) -> Tx {
    let coins = coins.iter().copied().map(Utxo::genesis).chain([Utxo::of(&parent(), 0)]);
    tx(&Vec::from_iter(coins), fee_sat)
}

fn submit(members: &[&Tx]) -> What {
    save(part(members, &[]), Origin::Submission, &[parent()])
}

fn abandon(tx: &Tx) -> What {
    What::Abandon(tx.txid())
}

#[test]
fn pages_about_bumps() {
    let (p, p2) = (&parent(), &tx(&[Utxo::genesis(0)], 9_000));
    let (c, c2) = (&child(&[1], 2_000), &child(&[2], 5_000));
    let (both, [of_p, of_c, of_p2]) = (&submit(&[p, c]), &[p, c, p2].map(|tx| submit(&[tx])));
    check(
        "abandoned-bump-takes-a-live-records-parent",
        &[both, &submit(&[p, c2]), &abandon(c2)],
        &[p, c],
        &[],
    );
    check("childs-record-offers-a-beaten-payment", &[of_p, of_c, of_p2, &abandon(p2)], &[c], &[p]);
    check("repeat-hides-a-beaten-payment", &[of_p, of_c, of_p2, of_c], &[c, p2], &[p]);
    check(
        "child-saved-again-keeps-its-parent-beaten",
        &[both, of_p2, &abandon(p2), both],
        &[p, c],
        &[],
    );
}

#[test]
fn pages_about_armings() {
    let (low, top, bump) = (&child(&[1], 2_000), &child(&[1], 512_000), &child(&[], 3_000));
    let payment = &tx(&[Utxo::genesis(1)], 5_000);
    let arming =
        Origin::Arming(Arming { awaited: [parent().txid()].into(), funding: Some(funding()) });
    let ladder = &save(part(&[], &[low, top]), arming.clone(), &[parent()]);
    let (disarm, fire, of_bump) =
        (&What::Disarm(funding()), &What::Fire(Stamp(1)), &submit(&[bump]));
    let (of_payment, armed_bump) =
        (&submit(&[payment]), &save(part(&[bump], &[]), arming, &[parent()]));
    let pages: [(_, &[_], &[_]); 9] = [
        ("abandonarmed-ends-a-groups-fired-justice", &[ladder, fire, disarm], &[low, top]),
        ("disarmed-ladder-fires-between-two-restores", &[ladder, disarm, fire], &[]),
        ("abandonarmed-ends-a-later-arming", &[ladder, disarm, ladder], &[low, top]),
        ("bump-misses-a-groups-fresh-firing", &[ladder, fire, of_bump], &[bump]),
        (
            "later-backup-leaves-a-bumped-armed-ladder-live",
            &[ladder, of_bump, &abandon(bump), fire],
            &[],
        ),
        (
            "restored-fee-coin-payment-ends-a-fired-justice",
            &[ladder, of_payment, fire],
            &[payment, low, top],
        ),
        ("repeated-payment-ends-an-armed-sweep", &[of_bump, ladder, of_bump], &[bump, low, top]),
        (
            "arming-a-saved-package-ends-a-later-ladder",
            &[of_bump, ladder, armed_bump],
            &[bump, low, top],
        ),
        (
            "repeat-of-a-payment-ends-a-fired-justice",
            &[of_payment, ladder, &What::Fire(Stamp(2)), of_payment],
            &[payment, low, top],
        ),
    ];
    pages.into_iter().for_each(|(page, calls, saved)| check(page, calls, saved, &[]));
}

#[test]
fn pages_about_repeats() {
    let (low, top) = (&child(&[1], 1_000), &child(&[1], 4_000));
    let ladder = |rungs: &[&Tx]| save(part(&[], rungs), Origin::Submission, &[parent()]);
    let old = &ladder(&[low, top]);
    for coins in [&[1][..], &[1, 2]] {
        let (first, last) = (&child(coins, 3_000), &child(coins, 3_000_000));
        let new = &ladder(&[first, last]);
        check("repeat-of-a-ladder-ends-its-bump", &[old, new, old], &[low, top, first, last], &[]);
        check("a new wish", &[old, new, &abandon(low), old], &[low, top], &[]);
    }
}

#[test]
fn one_account_supersedes_nothing_of_another() {
    let (old, bump) = (&child(&[], 1_000), &child(&[], 5_000));
    let mut of_another = submit(&[bump]);
    let What::Save(save) = &mut of_another else { unreachable!() };
    save.account = Account(1);
    check("its own", &[&submit(&[old]), &submit(&[bump])], &[bump], &[]);
    check("another's", &[&submit(&[old]), &of_another], &[old, bump], &[]);
}
