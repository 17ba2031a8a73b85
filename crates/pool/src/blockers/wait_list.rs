//! Who waits for what.

use std::collections::{BTreeMap, BTreeSet};

use super::room::RoomQueue;
use super::{Blockers, Room, Subject, Tag, TagIndex};
use crate::{Change, Pool};

/// Waiters, each filed under its [`Blockers`]. `W` is the owner's small name for a package.
///
/// A waiter that is named stays on the list until the owner removes it or files it again. The list
/// has no bound of its own: each owner has its own quota.
#[derive(Debug)]
pub struct WaitList<W> {
    index: TagIndex<W>,
    tags: BTreeMap<W, Box<[Tag]>>,
    room_queue: RoomQueue<W>,
    rooms: BTreeMap<W, Room>,
    next_block: BTreeSet<W>,
    /// Whether the floor may have fallen, or the pool shrunk, since the last round began.
    may_have_room: bool,
}

impl<W: Copy + Ord> WaitList<W> {
    /// An empty list. `seed` must be unknown to peers.
    pub fn new(seed: u64) -> Self {
        Self {
            index: TagIndex::new(seed),
            tags: BTreeMap::new(),
            room_queue: RoomQueue::new(),
            rooms: BTreeMap::new(),
            next_block: BTreeSet::new(),
            may_have_room: false,
        }
    }

    /// Files a waiter under `blockers`, in place of whatever it waited for.
    pub fn insert(&mut self, waiter: W, blockers: &Blockers) {
        self.remove(waiter);
        let txids = blockers.txids.iter().copied().map(Subject::Tx);
        let tags = self.index.tags(txids.chain(blockers.coins.iter().copied().map(Subject::Coin)));
        if !tags.is_empty() {
            self.index.insert(&tags, waiter);
            self.tags.insert(waiter, tags.into());
        }
        if let Some(room) = blockers.room {
            self.room_queue.insert(waiter, room);
            self.rooms.insert(waiter, room);
        }
        if blockers.next_block {
            self.next_block.insert(waiter);
        }
    }

    /// Takes a waiter off the list, if it is on it.
    pub fn remove(&mut self, waiter: W) {
        if let Some(tags) = self.tags.remove(&waiter) {
            self.index.remove(&tags, waiter);
        }
        if let Some(room) = self.rooms.remove(&waiter) {
            self.room_queue.remove(waiter, room);
        }
        self.next_block.remove(&waiter);
    }

    /// Shows `wake` the waiters that `change` may have helped. One may come more than once.
    pub fn handle_change(&mut self, change: &Change, pool: &Pool, mut wake: impl FnMut(W)) {
        self.may_have_room |= matches!(change, Change::Removed { .. });
        if !self.index.is_empty() {
            pool.subjects_of(change, |subject| self.index.find(subject).for_each(&mut wake));
        }
    }

    /// The tip has moved. Returns the waiters that waited for that.
    pub fn handle_block(&mut self) -> BTreeSet<W> {
        self.may_have_room = true;
        std::mem::take(&mut self.next_block)
    }

    /// Whether a new round might find a waiter that has room.
    pub fn wants_round(&self) -> bool {
        self.may_have_room && !self.room_queue.is_empty()
    }

    /// Starts a round of [`next_with_room`](Self::next_with_room). This costs a step for each distinct
    /// size that waits, so an owner with many waiters should not do it for every change.
    pub fn start_round(&mut self, pool: &Pool) {
        self.may_have_room = false;
        self.room_queue.start_round(pool.floor());
    }

    /// Whether a round is under way.
    pub fn is_in_round(&self) -> bool {
        self.room_queue.is_in_round()
    }

    /// The best waiter that this round has not named yet, and that `pool` has room for now.
    pub fn next_with_room(&mut self, pool: &Pool) -> Option<W> {
        self.room_queue.next(pool)
    }
}
