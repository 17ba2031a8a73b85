//! Random calls of a wallet about one channel. No pool refuses any, so they are wilder than a node's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{GENESIS_TXID, OutPoint, Tx};
use ferro_ledger::{Account, Arming, Fact, Origin, Part, Save, Stamp, What};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

const CALLS: u64 = 16;

/// Two rival closes, each with children, bumps, siblings and grandchildren.
pub struct Channel {
    packages: Vec<Part>,
    ladders: Vec<Part>,
    txs: Vec<Tx>,
}

pub fn funding() -> OutPoint {
    Utxo::genesis(0).outpoint
}

pub fn tx(coins: &[Utxo], fee_sat: u64) -> Tx {
    TxBuilder::new(coins.to_vec()).fee_sat(fee_sat).outputs(3).build()
}

pub fn part(members: &[&Tx], rungs: &[&Tx]) -> Part {
    let owned = |txs: &[&Tx]| txs.iter().copied().cloned().collect();
    Part::new(owned(members), owned(rungs))
}

/// `known` has its ancestors, and maybe others.
pub fn save(whole: Part, origin: Origin, known: &[Tx]) -> What {
    let (mut ancestors, mut open) = (Vec::new(), Vec::from_iter(whole.txs()));
    while let Some(child) = open.pop() {
        for parent in known.iter().filter(|it| child.outpoints().any(|coin| coin.txid == it.txid()))
        {
            if !whole.has(parent.txid()) && !ancestors.contains(parent) {
                ancestors.push(parent.clone());
                open.push(parent);
            }
        }
    }
    let values_sat =
        BTreeMap::from_iter((0..3).map(Utxo::genesis).map(|it| (it.outpoint, it.value_sat)));
    What::Save(Save { account: Account(0), whole, origin, ancestors, values_sat })
}

impl Channel {
    pub fn new() -> Self {
        let [funding, fee_a, fee_b] = [0, 1, 2].map(Utxo::genesis);
        let (mut packages, mut ladders) = (Vec::new(), Vec::new());
        for close in [1_000, 40_000].map(|fee_sat| tx(std::slice::from_ref(&funding), fee_sat)) {
            let child = |vout, fee_coin: Option<&Utxo>, fee_sat| {
                tx(
                    &Vec::from_iter([Utxo::of(&close, vout)].into_iter().chain(fee_coin.cloned())),
                    fee_sat,
                )
            };
            let fee_coins = [None, Some(&fee_a), Some(&fee_b)];
            let children =
                fee_coins.map(|coin| [2_000, 6_000, 18_000].map(|fee| child(0, coin, fee)));
            let children = Vec::from_iter(children.as_flattened());
            let siblings = [2_500, 9_000].map(|fee_sat| child(1, None, fee_sat));
            let grandchild = tx(&[Utxo::of(children[0], 0)], 1_500);
            let line = [&close, children[0], &grandchild];
            packages.extend([&line[..1], &line[2..], &line[1..], &line].map(|txs| part(txs, &[])));
            packages.extend(
                children.iter().step_by(2).map(|it| part(&[&close, it, &siblings[0]], &[])),
            );
            for first in [&[][..], &[&close]] {
                let txs = children.iter().copied().chain(&siblings);
                packages.extend(txs.map(|it| part(&[first, &[it]].concat(), &[])));
                let runs = [0..2, 0..3, 1..3, 3..5, 3..6, 6..8, 6..9];
                ladders.extend(runs.map(|run| part(first, &children[run])));
                ladders.push(part(first, &[children[0], children[4]]));
            }
        }
        packages.extend(
            [3_000, 30_000].map(|fee| part(&[&tx(std::slice::from_ref(&fee_a), fee)], &[])),
        );
        let txs = packages.iter().flat_map(Part::txs).cloned().collect();
        Self { packages, ladders, txs }
    }

    /// Stamped 1, 2 and so on. A third of the calls name something that was sent before.
    pub fn history(&self, rng: &mut SmallRng) -> Vec<Arc<Fact>> {
        let mut facts: Vec<Arc<Fact>> = Vec::new();
        for stamp in (1..=CALLS).map(Stamp) {
            let armed = facts.iter().filter(|it| it.save().is_some_and(|it| it.arming().is_some()));
            let fires = armed.choose(rng).filter(|_| rng.random_bool(0.15));
            let used = facts.iter().filter_map(|it| Some(&it.save()?.whole)).choose(rng);
            let fresh = if rng.random_bool(0.3) { &self.ladders } else { &self.packages };
            let (fresh, verb) = (fresh.choose(rng).unwrap(), rng.random_range(0..100));
            let whole = used.filter(|_| verb < 13 || rng.random_bool(0.3)).unwrap_or(fresh).clone();
            let what = match (fires, verb) {
                (Some(armed), _) => What::Fire(armed.stamp),
                (_, 0..13) => What::Abandon(whole.txs().choose(rng).unwrap().txid()),
                (_, 13..18) => What::Disarm(funding()),
                (_, 18..42) => {
                    let parents = whole.txs().flat_map(Tx::outpoints).map(|coin| coin.txid);
                    let mut awaited = BTreeSet::from_iter(parents.filter(|it| !whole.has(*it)));
                    let is_early = rng.random_bool(0.7);
                    awaited.retain(|txid| is_early && *txid != *GENESIS_TXID);
                    save(
                        whole,
                        Origin::Arming(Arming { awaited, funding: Some(funding()) }),
                        &self.txs,
                    )
                }
                _ => save(whole, Origin::Submission, &self.txs),
            };
            facts.push(Arc::new(Fact { stamp, what }));
        }
        facts
    }
}
