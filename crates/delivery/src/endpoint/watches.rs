//! Whom a builder tells when a transaction enters or leaves its pool.
//!
//! Transactions go by the starts of their txids, as in a question. A watch fires once.

use std::collections::BTreeSet;

use ferro_chain::table::ShardedMap;
use ferro_pool::{Change, RemoveCause};
use ferro_relay::Waiters;
use ferro_wire::LinkId;
use ferro_wire::carry::Key;
use ferro_wire::courier::{ParcelId, start_of};

/// The first watch on a pooled transaction is always kept, since its fee has paid for more memory than that. Further
/// ones cost an asker little, so they are capped, at some tens of MiB. Past the cap an asker with few can still add
/// some, or whoever came first would leave none for anyone else.
const MAX_FURTHER: usize = 200_000;
const ASSURED: usize = 8;
/// Each first watch also makes room for the other members of a group of three, up to this many in all.
const OTHER_MEMBERS: usize = 2;
const MAX_COPIES: usize = 2_000_000;
/// The watches for hints that are sure to be kept. Those that strangers push out cost their askers a round.
/// As many again are kept for large offers, and those cost their senders an offer.
const HINTS: usize = 1 << 17;
/// The watches that fire in one slice. One transaction may have all of them.
const WATCHES_PER_SLICE: usize = 256;
/// The confirmed transactions that are sure to be remembered: more than a block has.
const CONFIRMED_TXS: usize = 250_000;

/// Somebody who is given notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Asker {
    Courier(LinkId),
    Carried(u64),
}

/// An asker, and its name for a parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Watch {
    Courier(LinkId, ParcelId),
    Carried { asker: u64, key: Key, is_urgent: bool },
}

/// Why a watch has fired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Notice {
    Lost,
    Hint,
}

/// The transactions that each answer depends on.
pub(super) struct Watches {
    askers: ShardedMap<Asker, Account>,
    /// For the parcels that are held.
    first: ShardedMap<u64, Watch>,
    further: Waiters<Watch, Option<Notice>>,
    /// Where the search for the further watches of askers that have gone has got to.
    swept: Option<(u64, Watch)>,
    /// For all other parcels. The newer of two generations comes first, here and below.
    hinted: [Waiters<Watch, ()>; 2],
    /// For large offers that were outbid. Their senders wait for a hint, so each that is pushed out gives one.
    awaited: Waiters<Watch, ()>,
    last_pushed_out: Option<(u64, Watch)>,
    pushed_out: BTreeSet<Watch>,
    /// An asker goes on until it has the block too, and names too little of a txid to look in the chain.
    confirmed: [ShardedMap<u64, ()>; 2],
    /// First watches that have fired. The pool bounds them.
    lost: Vec<Watch>,
    reorganizations: u64,
}

#[derive(Default)]
struct Account {
    further: usize,
    lapses: u64,
}

impl Watches {
    /// `seed` must be secret.
    pub fn new(seed: u64) -> Self {
        let (further, swept, hinted, lost) = Default::default();
        let (first, confirmed) = (ShardedMap::new(seed), [seed; 2].map(ShardedMap::new));
        let (awaited, last_pushed_out, pushed_out) = Default::default();
        Self {
            askers: ShardedMap::new(seed),
            first,
            further,
            swept,
            hinted,
            awaited,
            last_pushed_out,
            pushed_out,
            confirmed,
            lost,
            reorganizations: 0,
        }
    }

    pub fn add_asker(&mut self, asker: Asker) {
        self.askers.get_or_insert_with(asker, Account::default);
    }

    pub fn has_asker(&self, asker: Asker) -> bool {
        self.askers.contains_key(&asker)
    }

    /// Its watches go when their room is needed.
    pub fn remove_asker(&mut self, asker: Asker) {
        self.askers.remove(&asker);
    }

    /// How often the builder may have lost one of an asker's parcels without a notice.
    pub fn lapses(&self, asker: Asker) -> u64 {
        self.reorganizations + self.askers.get(&asker).map_or(0, |account| account.lapses)
    }

    /// Whether anyone has been told that a pooled transaction is held.
    pub fn is_watched(&self, start: u64) -> bool {
        self.first.contains_key(&start)
    }

    /// Watches for the loss of a pooled transaction. If there is no room, that counts as a lapse.
    pub fn watch_held(&mut self, watch: Watch, start: u64) {
        let first = self.first.get_or_insert_with(start, || watch);
        if first.is_same(watch) {
            return;
        } else if !self.askers.contains_key(&first.asker()) {
            *first = watch;
            return;
        }
        (0..2).for_each(|_| self.sweep_one());
        let Some(account) = self.askers.get_mut(&watch.asker()) else { return };
        let (count, room) =
            (self.further.len(), MAX_FURTHER + (OTHER_MEMBERS * self.first.len()).min(MAX_COPIES));
        self.further.insert(watch, &[start]);
        if self.further.len() > count.max(room) && account.further >= ASSURED {
            self.further.remove(watch, &[start]);
            account.lapses += 1;
        }
        account.further += self.further.len() - count;
    }

    /// Watches for any transaction to come or go.
    pub fn watch_for_hint(&mut self, watch: Watch, start: u64) {
        if self.hinted[0].len() >= HINTS {
            self.hinted[1] = std::mem::take(&mut self.hinted[0]);
        }
        self.hinted[0].insert(watch, &[start]);
    }

    /// The same, with a watch that never ends in silence.
    pub fn promise_hint(&mut self, watch: Watch, start: u64) {
        self.awaited.insert(watch, &[start]);
        if self.awaited.len() > HINTS
            && let Some((start, watch)) =
                self.awaited.next_after(self.last_pushed_out).or(self.awaited.next_after(None))
        {
            self.last_pushed_out = Some((start, watch));
            self.awaited.remove(watch, &[start]);
            self.pushed_out.insert(watch);
        }
    }

    pub fn handle_change(&mut self, change: &Change) {
        let (tx, cause) = match change {
            Change::Added { tx, .. } => (tx, None),
            Change::Removed { cause: RemoveCause::WitnessSwapped, .. } => return,
            Change::Removed { tx, cause, .. } => (tx, Some(cause)),
        };
        let start = start_of(&tx.txid());
        self.hinted.iter_mut().for_each(|generation| _ = generation.mark(start, ()));
        self.awaited.mark(start, ());
        let Some(cause) = cause else { return };
        let notice = (*cause != RemoveCause::Confirmed).then_some(Notice::Lost);
        if let Some(first) = self.first.remove(&start) {
            self.lost.extend(notice.map(|_| first));
            self.further.mark(start, notice);
        }
        if notice.is_none() {
            if self.confirmed[0].len() == CONFIRMED_TXS {
                self.confirmed.reverse();
                self.confirmed[0].clear();
            }
            self.confirmed[0].insert(start, ());
        }
    }

    /// Whether a transaction is known to be in the chain.
    pub fn has_confirmed(&self, start: u64) -> bool {
        self.confirmed.iter().any(|generation| generation.contains_key(&start))
    }

    /// Blocks have been undone. What was held in them has no watch.
    pub fn handle_reorganization(&mut self) {
        self.reorganizations += 1;
        self.confirmed.iter_mut().for_each(ShardedMap::clear);
    }

    pub fn has_work(&self) -> bool {
        !self.lost.is_empty()
            || self.further.is_marked()
            || self.awaited.is_marked()
            || !self.pushed_out.is_empty()
            || self.hinted.iter().any(Waiters::is_marked)
    }

    /// Takes a slice of the notices that are due.
    pub fn fire_some(&mut self) -> Vec<(Watch, Notice)> {
        let mut notices = Vec::new();
        for _ in 0..WATCHES_PER_SLICE {
            let Some((watch, notice)) = self.fire_one() else { break };
            let notice = notice.filter(|_| self.askers.contains_key(&watch.asker()));
            notices.extend(notice.map(|notice| (watch, notice)));
        }
        notices
    }

    fn fire_one(&mut self) -> Option<(Watch, Option<Notice>)> {
        if let Some(watch) = self.lost.pop() {
            return Some((watch, Some(Notice::Lost)));
        } else if let Some((watch, notice)) = self.further.next_woken() {
            if let Some(account) = self.askers.get_mut(&watch.asker()) {
                account.further = account.further.saturating_sub(1);
            }
            return Some((watch, notice));
        }
        let woken =
            [&mut self.awaited].into_iter().chain(&mut self.hinted).find_map(Waiters::next_woken);
        let watch = woken.map(|(watch, ())| watch).or_else(|| self.pushed_out.pop_first())?;
        Some((watch, Some(Notice::Hint)))
    }

    fn sweep_one(&mut self) {
        self.swept = self.further.next_after(self.swept);
        if let Some((start, watch)) = self.swept
            && !self.askers.contains_key(&watch.asker())
        {
            self.further.remove(watch, &[start]);
        }
    }
}

impl Watch {
    fn asker(self) -> Asker {
        match self {
            Self::Courier(link, _) => Asker::Courier(link),
            Self::Carried { asker, .. } => Asker::Carried(asker),
        }
    }

    /// An urgent parcel is asked after patiently.
    fn is_same(self, later: Self) -> bool {
        match later {
            Self::Carried { asker, key, .. } if self != later => {
                self == Self::Carried { asker, key, is_urgent: true }
            }
            _ => self == later,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_promised_hint_is_given_or_still_watched_for() {
        let (mut watches, count) = (Watches::new(1), 3 * HINTS);
        watches.add_asker(Asker::Courier(LinkId(1)));
        let watch = |serial| Watch::Courier(LinkId(1), ParcelId { serial, ..ParcelId::BEST });
        (0..count as u64).for_each(|serial| watches.promise_hint(watch(serial), serial % 1_000));
        let mut hinted = BTreeSet::new();
        while watches.has_work() {
            hinted.extend(watches.fire_some().into_iter().map(|(watch, _)| watch));
        }
        assert_eq!((watches.awaited.len(), hinted.len()), (HINTS, count - HINTS));
        let next = |last| watches.awaited.next_after(last);
        let mut kept = std::iter::successors(next(None), |last| next(Some(*last)));
        assert!(kept.all(|(_, watch)| !hinted.contains(&watch)));
    }
}
