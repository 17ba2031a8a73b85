//! Takes a call's time and memory before they are spent.
//!
//! Each kind of costly work has a few places, and callers wait for one while they hold nothing but
//! their request. So a crowd puts only those few in front of a rescue, and has only so many copies
//! in memory. Strangers and readers have places of their own, and wait only for each other.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A kind of work that callers take turns at.
#[derive(Clone, Copy)]
pub(super) enum Errand {
    /// Short reads, on their way through the main loop.
    Reading,
    /// A long answer, while a worker writes it.
    Writing,
    /// The same if it reads the disk, which must hold up no other answer.
    Searching,
    /// The same for an index, which an Electrum server needs sooner than readers of blocks would allow.
    Indexing,
    /// A copy of the pool, until it is written.
    Listing,
    /// The same for its changes, which an index needs sooner than a crowd of listings would allow.
    Feeding,
    /// The same for a template.
    Template,
    /// Any other call that can take the main loop for milliseconds, until it is answered.
    Inquiry,
}

impl Errand {
    const ALL: [Self; 8] = [
        Self::Reading,
        Self::Writing,
        Self::Searching,
        Self::Indexing,
        Self::Listing,
        Self::Feeding,
        Self::Template,
        Self::Inquiry,
    ];

    pub const fn places(self) -> usize {
        match self {
            Self::Reading => 1_024,
            Self::Writing | Self::Searching | Self::Indexing | Self::Inquiry => 4,
            Self::Listing | Self::Feeding | Self::Template => 2,
        }
    }
}

/// Places, until it is dropped.
pub(super) type Turn = OwnedSemaphorePermit;

pub(super) struct Turns([Arc<Semaphore>; Errand::ALL.len()]);

impl Turns {
    pub fn new() -> Self {
        Self(Errand::ALL.map(|errand| Arc::new(Semaphore::new(errand.places()))))
    }

    /// Waits, first come first served, for `count` places.
    pub async fn take(&self, errand: Errand, count: usize) -> Turn {
        let places = self.0[errand as usize].clone();
        let turn = places.acquire_many_owned(count.min(errand.places()) as u32);
        turn.await.expect("it is never closed")
    }
}
