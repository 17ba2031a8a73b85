//! Whom a builder tells when a transaction leaves its pool, of those who have asked through a carrier.
//!
//! Their links come and go unseen, so an entry lasts as long as its transaction is pooled. An asker that
//! finds no room learns of a loss when it next renews its receipt.

use ferro_chain::table::ShardedMap;
use ferro_pool::{Change, RemoveCause};
use ferro_wire::carry::Key;
use ferro_wire::courier::start_of;
use smallvec::SmallVec;

use crate::signer::Address;

/// The askers of one transaction. The first keeps its place, so that strangers who ask later cannot take it.
const PER_TX: usize = 4;
/// Once there are this many, which take under 100 MiB, only a transaction's first asker is kept.
const CROWD: usize = 500_000;
/// The confirmed transactions that are sure to be remembered: more than a block has.
const CONFIRMED_TXS: usize = 250_000;

type Askers = SmallVec<[(Address, Key); 1]>;

/// Transactions go by the starts of their txids, as in a question.
pub(crate) struct Notices {
    askers: ShardedMap<u64, Askers>,
    count: usize,
    /// An asker goes on until it has the block too, and names too little of a txid to look in the chain.
    /// The newer of two generations comes first.
    confirmed: [ShardedMap<u64, ()>; 2],
}

impl Notices {
    pub fn new(seed: u64) -> Self {
        Self { askers: ShardedMap::new(seed), count: 0, confirmed: [seed; 2].map(ShardedMap::new) }
    }

    /// The transaction must be pooled.
    pub fn watch(&mut self, start: u64, to: &Address, key: Key) {
        let askers = self.askers.get_or_insert_with(start, Askers::new);
        if askers.iter().any(|(other, other_key)| *other_key == key && other == to) {
            return;
        }
        if askers.is_empty() || askers.len() < PER_TX && self.count < CROWD {
            self.count += 1;
        } else if askers.len() > 1 {
            askers.remove(1);
        } else {
            return;
        }
        askers.push((to.clone(), key));
    }

    /// Returns those whose last answer this change has put out of date.
    pub fn handle_change(&mut self, change: &Change) -> Option<Askers> {
        let Change::Removed { tx, cause, .. } = change else { return None };
        let start = start_of(&tx.txid());
        let is_news = self.count > 0 && *cause != RemoveCause::WitnessSwapped;
        let askers = is_news.then(|| self.askers.remove(&start))??;
        self.count -= askers.len();
        if *cause != RemoveCause::Confirmed {
            return Some(askers);
        }
        if self.confirmed[0].len() == CONFIRMED_TXS {
            self.confirmed.reverse();
            self.confirmed[0].clear();
        }
        self.confirmed[0].insert(start, ());
        None
    }

    pub fn has_confirmed(&self, start: u64) -> bool {
        self.confirmed.iter().any(|generation| generation.contains_key(&start))
    }

    pub fn handle_reorganization(&mut self) {
        self.confirmed.iter_mut().for_each(ShardedMap::clear);
    }
}
