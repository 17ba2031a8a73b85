//! Each property also runs with a planted fault, which it must catch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_ledger::{Fact, Facts, Ledger, Stamp, Wanted, What, standing};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::channel::Channel;

/// `FERRO_HISTORIES` asks for another number.
const HISTORIES: u64 = 300;

/// The property gets a history, and whether to plant its fault.
fn check(holds: impl Fn(Vec<Arc<Fact>>, &mut SmallRng, bool) -> bool) {
    let histories = std::env::var("FERRO_HISTORIES").map_or(HISTORIES, |it| it.parse().unwrap());
    let channel = Channel::new();
    let [failed, caught] = [false, true].map(|is_planted| {
        let fails = |seed: &u64| {
            let rng = &mut SmallRng::seed_from_u64(*seed);
            !holds(channel.history(rng), rng, is_planted)
        };
        Vec::from_iter((0..histories).filter(fails))
    });
    println!("{} of {histories} fail, and {} with the fault", failed.len(), caught.len());
    assert_eq!(failed, [], "these seeds fail");
    assert!(caught.len() as u64 > histories / 10, "the planted fault is seldom caught");
}

fn ledger_of<'a>(facts: impl IntoIterator<Item = &'a Arc<Fact>>) -> Ledger {
    let mut ledger = Ledger::default();
    facts.into_iter().for_each(|fact| ledger.add(fact.clone()));
    ledger
}

/// Facts come shuffled and repeated, as from several backups. The fault is to store an ending for good.
#[test]
fn any_order_gives_the_same() {
    check(|history, rng, is_planted| {
        let mut arrivals = history.clone();
        arrivals.extend((0..5).map(|_| history.choose(rng).unwrap().clone()));
        arrivals.shuffle(rng);
        let (mut ledger, mut ended) = (Ledger::default(), BTreeMap::new());
        for fact in arrivals {
            ledger.add(fact);
            for call in ledger.facts().iter().filter(|_| is_planted) {
                if let Some(standing) = ledger.standing(call).filter(|it| it.parts.is_empty()) {
                    ended.entry(call.clone()).or_insert_with(|| standing.clone());
                }
            }
        }
        let facts = Facts::from_iter(history.iter().cloned());
        let mut calls = history.iter().filter(|fact| fact.save().is_some());
        calls.all(|call| ended.get(call).or(ledger.standing(call)) == Some(&standing(call, &facts)))
    });
}

/// One store forgets all that it may after each call. The fault is to forget any call that has ended.
#[test]
fn forgetting_is_never_noticed() {
    check(|history, rng, is_planted| {
        let (mut everything, mut kept) = (Ledger::default(), Ledger::default());
        history.into_iter().all(|fact| {
            everything.add(fact.clone());
            kept.add(fact);
            let mut old = Vec::from_iter(kept.facts().iter().cloned());
            old.shuffle(rng);
            if is_planted {
                old.retain(|fact| kept.standing(fact).is_none_or(|it| !it.parts.is_empty()));
                kept = ledger_of(&old);
            } else {
                old.iter().for_each(|fact| _ = kept.forget(fact));
            }
            kept.view() == everything.view()
        })
    });
}

/// A repeat of any submission that is still wanted, or was only superseded, ends no other call. The fault is to
/// abandon it first, which makes it a new wish.
#[test]
fn a_repeat_ends_nothing() {
    check(|history, _, is_planted| {
        let ledger = ledger_of(&history);
        let mut submissions =
            history.iter().filter(|it| it.save().is_some_and(|it| it.arming().is_none()));
        submissions.all(|call| {
            let whole = &call.save().unwrap().whole;
            let abandons =
                |fact: &Arc<Fact>| matches!(fact.what, What::Abandon(txid) if whole.has(txid));
            if history.iter().any(|fact| fact > call && abandons(fact)) {
                return true;
            }
            let mut ledger = ledger.clone();
            if is_planted {
                let what = What::Abandon(whole.txs().last().unwrap().txid());
                ledger.add(Arc::new(Fact { stamp: Stamp(100), what }));
            }
            let others = |ledger: &Ledger| {
                let parts = ledger.view().into_values().flat_map(|wanted| wanted.parts);
                BTreeSet::from_iter(parts.filter(|part| part != whole))
            };
            let before = others(&ledger);
            ledger.add(Arc::new(Fact { stamp: Stamp(101), what: call.what.clone() }));
            others(&ledger) == before
        })
    });
}

/// Clocks jump, the disk is lost or rolled back, and two backups come in any order among later calls. The store must
/// end as one that never lost what the backups have. The fault is to keep no ceiling of stamps beside the key.
#[test]
fn restores_undo_no_call() {
    check(|history, rng, is_planted| {
        let (mut store, mut known) = (BTreeSet::<Arc<Fact>>::new(), BTreeSet::new());
        let (mut copies, mut backups, mut stamps) = (Vec::new(), Vec::new(), BTreeMap::new());
        let (lost_at, mut clock_ms, mut last, mut ceiling) =
            (rng.random_range(6..12), 10_000_000, 0, 0);
        let highest = |store: &BTreeSet<Arc<Fact>>| store.last().map_or(0, |fact| fact.stamp.0);
        for (nth, call) in history.iter().enumerate() {
            if nth == lost_at {
                backups = Vec::from_iter(copies.choose_multiple(rng, 2).cloned());
                store = copies.get(rng.random_range(0..=nth)).cloned().unwrap_or_default();
                known = backups.iter().chain([&store]).flatten().cloned().collect();
                last = highest(&store).max(if is_planted { 0 } else { ceiling });
            }
            if let Some(backup) = backups.pop_if(|_| rng.random_bool(0.3)) {
                store.extend(backup);
                last = last.max(highest(&store));
            }
            clock_ms =
                clock_ms + 601_000 - [600_000, 600_000, 600_000, 0, 1_200_000].choose(rng).unwrap();
            last = clock_ms.max(last + 1);
            ceiling = ceiling.max(last + 10_000);
            stamps.insert(call.stamp, Stamp(last));
            let what = match &call.what {
                What::Fire(armed_at) => What::Fire(stamps[armed_at]),
                what => what.clone(),
            };
            let fact = Arc::new(Fact { stamp: Stamp(last), what });
            store.insert(fact.clone());
            known.insert(fact);
            copies.push(store.clone());
        }
        let is_known =
            |call: &&Arc<Fact>| known.iter().any(|fact| fact.stamp == stamps[&call.stamp]);
        let in_call_order = ledger_of(history.iter().filter(is_known)).view();
        let restored = ledger_of(backups.iter().chain([&store]).flatten()).view();
        let expected =
            in_call_order.into_iter().map(|(call, wanted)| (stamps[&call.stamp], wanted));
        let found = restored.into_iter().map(|(call, wanted)| (call.stamp, wanted));
        BTreeMap::<Stamp, Wanted>::from_iter(expected) == found.collect()
    });
}
