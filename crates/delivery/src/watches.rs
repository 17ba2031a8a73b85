//! Which senders to tell when a transaction enters or leaves a builder's pool.

use std::collections::BTreeMap;

use ferro_chain::Txid;
use ferro_chain::hashing::KeyedHasher;
use ferro_pool::{Change, RemoveCause};
use ferro_wire::LinkId;
use ferro_wire::courier::{ParcelId, start_of};

use ferro_relay::Generations;
use ferro_relay::Waiters;

/// Watches cost a sender little, so they are capped, at some tens of MiB in all. Past the cap a sender
/// with few can still add some, or whoever came first would leave none for anyone else.
const MAX_WATCHES: usize = 200_000;
const WATCHES_ASSURED: usize = 8;
/// The first watch on a pooled transaction is outside the cap, since its fee has paid for more memory than that.
/// It also makes room for the other members of a group of three, up to this many in all.
const OTHER_MEMBERS: usize = 2;
const MAX_COPIES: usize = 2_000_000;
/// For one parcel. A pin of 64 transactions fits.
pub(super) const MAX_TXIDS: usize = 64;
/// The watches that are ended in one slice. One transaction, or one link, may have all of them.
const WATCHES_PER_SLICE: usize = 256;
/// The confirmed transactions that are sure to be remembered, in a few MiB. A stranger that has us watch more
/// only makes others offer theirs once again.
const CONFIRMED_TXS: usize = 1 << 17;

/// The transactions that each receipt depends on. A watch fires once. If there is no room to watch
/// a refusal, it fires at once, so that the sender keeps trying. If there is no room to watch a
/// held parcel, that counts as a lapse.
#[derive(Debug)]
pub(super) struct Watches {
    hasher: KeyedHasher,
    /// For refused parcels, and for held ones. The first are few, and every new transaction is looked
    /// up among them.
    waiters: [Waiters<(LinkId, ParcelId), Happening>; 2],
    by_sender: BTreeMap<LinkId, Sender>,
    /// Links that are gone, and still have watches to end.
    closed: Vec<LinkId>,
    /// Refused parcels that lost their watch since the last slice.
    unwatched: Vec<(LinkId, ParcelId)>,
    /// How many held parcels of each sender lost their watch.
    lapses: BTreeMap<LinkId, u64>,
    /// The starts of the txids that confirmed while they were watched, and of their parents. A sender asks after
    /// those until it has the block too, and a question names too little of a txid to look in the chain.
    confirmed: Generations<u64, (), CONFIRMED_TXS>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Happening {
    /// The last answer is out of date.
    News,
    /// A transaction that was held has confirmed, so it is still held.
    Confirmed,
}

#[derive(Debug, Default)]
struct Sender {
    /// The keys of each parcel, and whether it is held.
    parcels: BTreeMap<ParcelId, (Box<[u64]>, bool)>,
    count: usize,
}

impl Watches {
    pub(super) fn new(seed: u64) -> Self {
        let (waiters, by_sender, closed, unwatched, lapses) = Default::default();
        Self {
            hasher: KeyedHasher::new(seed),
            waiters,
            by_sender,
            closed,
            unwatched,
            lapses,
            confirmed: Generations::default(),
        }
    }

    /// Replaces the watch for a parcel: on its own transactions if it `is_held`, and otherwise on
    /// those in its way. Where there is no room, the sender's worst parcels lose theirs. Returns how
    /// many transactions it watches.
    pub(super) fn set(
        &mut self,
        link: LinkId,
        id: ParcelId,
        txids: &[Txid],
        is_held: bool,
    ) -> usize {
        self.remove(link, id);
        let txids = &txids[..txids.len().min(MAX_TXIDS)];
        if txids.is_empty() {
            return 0;
        }
        let keys: Box<[u64]> = txids.iter().map(|txid| self.hasher.hash(txid)).collect();
        let watched_txs = self.waiters[1].key_count();
        self.waiters[usize::from(is_held)].insert((link, id), &keys);
        let is_first = self.waiters[1].key_count() - watched_txs == keys.len();
        let room = MAX_WATCHES + watched_txs + (OTHER_MEMBERS * watched_txs).min(MAX_COPIES);
        let sender = self.by_sender.entry(link).or_default();
        sender.count += keys.len();
        sender.parcels.insert(id, (keys, is_held));
        while !is_first
            && self.waiters.iter().map(Waiters::len).sum::<usize>() > room
            && let Some(sender) = self.by_sender.get(&link).filter(|it| it.count > WATCHES_ASSURED)
            && let Some((&worst, &(_, is_held))) = sender.parcels.last_key_value()
        {
            self.unwatched.extend((!is_held).then_some((link, worst)));
            *self.lapses.entry(link).or_default() += u64::from(is_held);
            self.remove(link, worst);
        }
        txids.len()
    }

    pub(super) fn lapses(&self, link: LinkId) -> u64 {
        self.lapses.get(&link).copied().unwrap_or(0)
    }

    pub(super) fn is_watching_held(&self, link: LinkId, id: ParcelId) -> bool {
        self.by_sender.get(&link).and_then(|sender| sender.parcels.get(&id)).is_some_and(|it| it.1)
    }

    pub(super) fn handle_change(&mut self, change: &Change) {
        let (tx, if_held) = match change {
            _ if self.waiters.iter().all(Waiters::is_empty) => return,
            Change::Added { tx, .. } => (tx, None),
            Change::Removed { cause: RemoveCause::WitnessSwapped, .. } => return,
            Change::Removed { tx, cause: RemoveCause::Confirmed, .. } => {
                (tx, Some(Happening::Confirmed))
            }
            Change::Removed { tx, .. } => (tx, Some(Happening::News)),
        };
        let ([refused, held], key) = (&mut self.waiters, self.hasher.hash(&tx.txid()));
        refused.mark(key, Happening::News);
        if if_held.is_some_and(|it| held.mark(key, it) && it == Happening::Confirmed) {
            let parents = tx.outpoints().take(MAX_TXIDS).map(|it| it.txid);
            parents.chain([tx.txid()]).for_each(|it| self.confirmed.insert(start_of(&it), ()));
        }
    }

    /// Whether the transaction whose txid starts so is known to be in the chain.
    pub(super) fn has_confirmed(&self, start: u64) -> bool {
        self.confirmed.get(&start).is_some()
    }

    pub(super) fn handle_reorganization(&mut self) {
        self.confirmed = Generations::default();
    }

    pub(super) fn remove_sender(&mut self, link: LinkId) {
        self.lapses.remove(&link);
        self.closed.extend(self.by_sender.contains_key(&link).then_some(link));
    }

    pub(super) fn has_work(&self) -> bool {
        self.waiters.iter().any(Waiters::is_marked)
            || !self.closed.is_empty()
            || !self.unwatched.is_empty()
    }

    /// Ends a slice of the watches that are over, and returns those whose answer is out of date.
    pub(super) fn fire_some(&mut self) -> Vec<(LinkId, ParcelId)> {
        let (mut notices, mut ended) = (std::mem::take(&mut self.unwatched), 0);
        while ended < WATCHES_PER_SLICE
            && let Some(((link, id), happening)) =
                self.waiters.iter_mut().find_map(Waiters::next_woken)
        {
            // The others of several transactions are no longer watched, so the sender must ask again.
            let count = self.remove(link, id);
            notices.extend((happening == Happening::News || count > 1).then_some((link, id)));
            ended += count;
        }
        while ended < 2 * WATCHES_PER_SLICE
            && let Some(&link) = self.closed.last()
        {
            match self.by_sender.get(&link).and_then(|sender| sender.parcels.keys().next()) {
                Some(&id) => ended += self.remove(link, id),
                None => _ = self.closed.pop(),
            }
        }
        notices
    }

    /// Returns how many transactions the parcel watched.
    fn remove(&mut self, link: LinkId, id: ParcelId) -> usize {
        let Some(sender) = self.by_sender.get_mut(&link) else { return 0 };
        let Some((keys, is_held)) = sender.parcels.remove(&id) else { return 0 };
        sender.count -= keys.len();
        if sender.count == 0 {
            self.by_sender.remove(&link);
        }
        self.waiters[usize::from(is_held)].remove((link, id), &keys);
        keys.len()
    }
}
