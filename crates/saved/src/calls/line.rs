//! Keeps related calls in order while unrelated ones share a disk write.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::table::ShardedMap;
use ferro_chain::{Tx, Txid};
use smallvec::SmallVec;

use crate::Submitter;

use crate::{BatchId, Reply};

/// More than the batches that can be under way at once. Nothing says when the last call of one has come.
const MAX_HALTED: usize = 16_384;

/// The calls that have arrived and not yet taken effect.
///
/// A call *claims* its txids and the outpoints that it spends. It waits for the last earlier call
/// that claims one of those, or one of its parents. So a client may send a parent, its child and a
/// bump without waiting for replies. The line is as long as the RPC server lets calls pile up.
///
/// Calls that share no claim can still bear on each other, through the pool. So a call of a batch
/// may start early, but it is decided only when it [is first](Self::is_first) in its batch.
#[derive(Debug)]
pub(super) struct CallQueue<T> {
    hasher: KeyedHasher,
    last_claimant: ShardedMap<u64, Ticket>,
    places: BTreeMap<Ticket, QueuedCall<T>>,
    batches: BTreeSet<(BatchId, Ticket)>,
    /// The latest batches whose other calls must have no effect.
    halted: BTreeMap<BatchId, Halt>,
    tickets_issued: u64,
}

/// A call's place in the [`CallQueue`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(u64);

/// Why a call must be sent again, and so the rest of its batch too.
#[derive(Clone, Copy, Debug)]
pub(super) enum Halt {
    NotLeader,
    Void { committed: u64 },
}

impl Halt {
    /// The reply to the calls behind it.
    pub(super) fn reply(self) -> Reply {
        match self {
            Self::NotLeader => Reply::NotLeader,
            Self::Void { committed } => Reply::Void { committed, has_ended: false },
        }
    }
}

/// What a call touches, as hashes. A collision only makes a call wait needlessly.
#[derive(Debug, Default)]
pub(super) struct Footprint {
    claims: SmallVec<[u64; 6]>,
    parents: SmallVec<[u64; 4]>,
    /// Who has made the call. A firing is nobody's.
    pub caller: Option<Submitter>,
}

impl Footprint {
    /// Makes it meet only other footprints that are set apart.
    pub(super) fn set_apart(&mut self) {
        self.claims.iter_mut().chain(&mut self.parents).for_each(|hash| *hash = !*hash);
    }
}

#[derive(Debug)]
struct QueuedCall<T> {
    claims: SmallVec<[u64; 6]>,
    caller: Option<Submitter>,
    batch: Option<BatchId>,
    /// Present while the call may not start, or is held.
    call: Option<T>,
    waits_for: usize,
    followers: Vec<Ticket>,
}

impl<T> CallQueue<T> {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            hasher: KeyedHasher::new(seed),
            last_claimant: ShardedMap::new(seed),
            places: BTreeMap::new(),
            batches: BTreeSet::new(),
            halted: BTreeMap::new(),
            tickets_issued: 0,
        }
    }

    /// The footprint of a call with these transactions, that also names `txid`.
    pub(super) fn footprint<'a>(
        &self,
        txs: impl IntoIterator<Item = &'a Tx>,
        txid: Option<Txid>,
    ) -> Footprint {
        let mut footprint = Footprint::default();
        footprint.claims.extend(txid.map(|txid| self.hasher.hash(&txid)));
        for tx in txs {
            footprint.claims.push(self.hasher.hash(&tx.txid()));
            for outpoint in tx.outpoints() {
                footprint.claims.push(self.hasher.hash(&outpoint));
                footprint.parents.push(self.hasher.hash(&outpoint.txid));
            }
        }
        footprint
    }

    /// Adds the txids of these, and not their coins.
    pub(super) fn claim<'a>(&self, footprint: &mut Footprint, txs: impl Iterator<Item = &'a Tx>) {
        footprint.claims.extend(txs.map(|tx| self.hasher.hash(&tx.txid())));
    }

    /// Takes a place, and hands the call back if it may start at once.
    pub(super) fn enter(
        &mut self,
        footprint: Footprint,
        batch: Option<BatchId>,
        call: T,
    ) -> Option<(Ticket, T)> {
        self.tickets_issued += 1;
        let ticket = Ticket(self.tickets_issued);
        let mut waits_for = 0;
        for hash in footprint.claims.iter().chain(&footprint.parents) {
            let Some(earlier) = self.last_claimant.get(hash) else { continue };
            let earlier = self.places.get_mut(earlier).expect("claims leave with their call");
            if earlier.followers.last() != Some(&ticket) {
                earlier.followers.push(ticket);
                waits_for += 1;
            }
        }
        for hash in &footprint.claims {
            self.last_claimant.insert(*hash, ticket);
        }
        let (call, ready) = if waits_for == 0 { (None, Some(call)) } else { (Some(call), None) };
        let Footprint { claims, caller, .. } = footprint;
        let place = QueuedCall { claims, caller, batch, call, waits_for, followers: Vec::new() };
        self.places.insert(ticket, place);
        self.batches.extend(batch.map(|batch| (batch, ticket)));
        ready.map(|call| (ticket, call))
    }

    /// Whether a call of `owner` names one of `txs`, or spends one of their coins.
    pub(super) fn is_claimed_by<'a>(
        &self,
        owner: Submitter,
        txs: impl Iterator<Item = &'a Tx>,
    ) -> bool {
        let footprint = self.footprint(txs, None);
        let claimed = footprint.claims.iter().filter(|hash| self.last_claimant.get(hash).is_some());
        let claimed = BTreeSet::from_iter(claimed);
        let wallets = self.places.values().filter(|place| place.caller == Some(owner));
        !claimed.is_empty() && wallets.flat_map(|it| &it.claims).any(|it| claimed.contains(it))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// Whether the calls before this one in its batch have all left.
    pub(super) fn is_first(&self, ticket: Ticket) -> bool {
        self.places[&ticket].batch.is_none_or(|batch| self.first_of(batch) == Some(ticket))
    }

    /// Halts the calls behind this one in its batch, even those that have yet to arrive.
    pub(super) fn halt_batch(&mut self, ticket: Ticket, halt: Halt) {
        self.places[&ticket].batch.inspect(|batch| self.halt(*batch, halt));
    }

    pub(super) fn halt(&mut self, batch: BatchId, halt: Halt) {
        self.halted.insert(batch, halt);
        if self.halted.len() > MAX_HALTED {
            self.halted.pop_first();
        }
    }

    pub(super) fn halt_of(&self, ticket: Ticket) -> Option<Halt> {
        self.halted.get(&self.places[&ticket].batch?).copied()
    }

    pub(super) fn is_halted(&self, batch: BatchId) -> bool {
        self.halted.contains_key(&batch)
    }

    /// Keeps a call that has started until it is the first of its batch.
    pub(super) fn hold(&mut self, ticket: Ticket, call: T) {
        self.places.get_mut(&ticket).expect("it has a place").call = Some(call);
    }

    /// Gives up a place, and returns the calls that may go on now, oldest first.
    pub(super) fn leave(&mut self, ticket: Ticket) -> Vec<(Ticket, T)> {
        let place = self.places.remove(&ticket).expect("a call leaves once");
        for hash in &place.claims {
            if self.last_claimant.get(hash) == Some(&ticket) {
                self.last_claimant.remove(hash);
            }
        }
        let release = |follower: Ticket| {
            let place = self.places.get_mut(&follower).expect("a follower cannot have left");
            place.waits_for -= 1;
            Some((follower, place.call.take_if(|_| place.waits_for == 0)?))
        };
        let mut ready: Vec<_> = place.followers.into_iter().filter_map(release).collect();
        if let Some(next) = self.leave_batch(place.batch, ticket) {
            ready.push(next);
            ready.sort_by_key(|(ticket, _)| *ticket);
        }
        ready
    }

    /// A call is decided, and keeps only its claims. Returns the next of its batch, if that may go on now.
    pub(super) fn pass(&mut self, ticket: Ticket) -> Option<(Ticket, T)> {
        self.leave_batch(self.places[&ticket].batch, ticket)
    }

    fn leave_batch(&mut self, batch: Option<BatchId>, ticket: Ticket) -> Option<(Ticket, T)> {
        let batch = batch.filter(|batch| self.batches.remove(&(*batch, ticket)))?;
        let first = self.first_of(batch)?;
        let next = self.places.get_mut(&first).filter(|next| next.waits_for == 0)?;
        Some((first, next.call.take()?))
    }

    fn first_of(&self, batch: BatchId) -> Option<Ticket> {
        self.batches
            .range((batch, Ticket(0))..=(batch, Ticket(u64::MAX)))
            .next()
            .map(|entry| entry.1)
    }
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};

    use super::*;

    #[test]
    fn only_related_calls_wait() {
        let spend = |coins: &[Utxo], fee| TxBuilder::new(coins.to_vec()).fee_sat(fee).build();
        let parent = spend(&[Utxo::genesis(0)], 500);
        let other = spend(&[Utxo::genesis(1)], 500);
        let child = spend(&[Utxo::of(&parent, 0), Utxo::genesis(1)], 500);
        let mut line = CallQueue::new(1);
        let mut enter = |tx: &Tx, name| line.enter(line.footprint([tx], None), None, name);

        let (first, _) = enter(&parent, "parent").unwrap();
        let (second, _) = enter(&other, "other").unwrap();
        assert!(enter(&child, "child").is_none());
        assert!(enter(&child, "again").is_none());

        assert!(line.leave(first).is_empty());
        let [(third, "child")] = line.leave(second)[..] else { panic!("the child is next") };
        let [(fourth, "again")] = line.leave(third)[..] else { panic!("then its copy") };
        assert!(line.leave(fourth).is_empty() && line.last_claimant.is_empty());
    }
}
