//! Which senders to tell when a transaction enters or leaves a builder's pool.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::Txid;
use ferro_chain::hashing::KeyedHasher;

use super::ParcelId;
use crate::LinkId;

/// Watches cost a sender nothing, so they are capped, at some tens of MiB in all. Past the cap a sender
/// with few can still add some, or whoever came first would leave none for anyone else.
const MAX_WATCHES: usize = 250_000;
const WATCHES_ASSURED: usize = 32;
/// For one parcel. A pin of 64 transactions fits.
const MAX_TXIDS: usize = 64;

/// Each watch fires once. A sender learns of what is not watched when it asks after a block.
#[derive(Debug)]
pub(super) struct Watches {
    hasher: KeyedHasher,
    by_txid: BTreeSet<(u64, LinkId, ParcelId)>,
    by_sender: BTreeMap<LinkId, Sender>,
}

/// What became of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Happening {
    Added,
    Confirmed,
    Dropped,
}

#[derive(Debug, Default)]
struct Sender {
    parcels: BTreeMap<ParcelId, Watch>,
    count: usize,
}

#[derive(Debug)]
struct Watch {
    hashes: Box<[u64]>,
    is_holding: bool,
}

impl Watches {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            hasher: KeyedHasher::new(seed),
            by_txid: BTreeSet::new(),
            by_sender: BTreeMap::new(),
        }
    }

    /// Replaces the watch for a parcel. Where there is no room, the sender's worst parcels lose theirs.
    pub(super) fn set(&mut self, link: LinkId, id: ParcelId, txids: &[Txid], is_holding: bool) {
        self.remove(link, id);
        if txids.is_empty() {
            return;
        }
        let hashes: Box<[u64]> =
            txids.iter().take(MAX_TXIDS).map(|it| self.hasher.hash(it)).collect();
        self.by_txid.extend(hashes.iter().map(|hash| (*hash, link, id)));
        let sender = self.by_sender.entry(link).or_default();
        sender.count += hashes.len();
        sender.parcels.insert(id, Watch { hashes, is_holding });
        while self.by_txid.len() > MAX_WATCHES
            && let Some(sender) = self.by_sender.get(&link).filter(|it| it.count > WATCHES_ASSURED)
            && let Some((&worst, _)) = sender.parcels.last_key_value()
        {
            self.remove(link, worst);
        }
    }

    /// Ends the watches that this concerns, and returns those whose answer is now out of date.
    pub(super) fn fire(&mut self, txid: &Txid, happening: Happening) -> Vec<(LinkId, ParcelId)> {
        if self.by_txid.is_empty() {
            return Vec::new();
        }
        let hash = self.hasher.hash(txid);
        let watchers = self.by_txid.range((hash, LinkId(0), ParcelId::FIRST)..);
        let mut fired: Vec<_> =
            watchers.take_while(|it| it.0 == hash).map(|&(_, link, id)| (link, id)).collect();
        fired.retain(|&(link, id)| {
            let watch = &self.by_sender[&link].parcels[&id];
            let (is_holding, is_only) = (watch.is_holding, watch.hashes.len() == 1);
            match happening {
                Happening::Added if is_holding => return false,
                Happening::Confirmed if is_holding && !is_only => return false,
                _ => self.remove(link, id),
            }
            !is_holding || happening == Happening::Dropped
        });
        fired
    }

    pub(super) fn remove_sender(&mut self, link: LinkId) {
        for (id, watch) in self.by_sender.remove(&link).unwrap_or_default().parcels {
            for hash in watch.hashes {
                self.by_txid.remove(&(hash, link, id));
            }
        }
    }

    fn remove(&mut self, link: LinkId, id: ParcelId) {
        let Some(sender) = self.by_sender.get_mut(&link) else { return };
        let Some(watch) = sender.parcels.remove(&id) else { return };
        sender.count -= watch.hashes.len();
        for hash in watch.hashes {
            self.by_txid.remove(&(hash, link, id));
        }
    }
}
