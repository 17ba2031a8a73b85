//! Calls and records that wait for their real signatures to be verified, which the pool never does.

use std::collections::{BTreeMap, VecDeque};

use ferro_pool::SignatureCheck;

/// Each `T` waits for one check. When that is done it starts again, and finds the answers in the pool.
pub(super) struct Checks<T> {
    waiting: BTreeMap<u64, T>,
    unstarted: VecDeque<(u64, SignatureCheck)>,
    next_token: u64,
}

/// The two users of [`Checks`]. Their tokens are even and odd, and so never the same.
#[derive(Clone, Copy)]
pub(super) enum Owner {
    Calls,
    Reconciler,
}

impl<T> Checks<T> {
    pub(super) fn new(owner: Owner) -> Self {
        Self { waiting: BTreeMap::new(), unstarted: VecDeque::new(), next_token: owner as u64 }
    }

    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn push(&mut self, check: SignatureCheck, waiter: T) {
        self.next_token += 2;
        self.waiting.insert(self.next_token, waiter);
        self.unstarted.push_back((self.next_token, check));
    }

    /// The next check to hand to a job, with its token.
    pub(super) fn poll(&mut self) -> Option<(u64, SignatureCheck)> {
        self.unstarted.pop_front()
    }

    /// What waited for a check that is done, if the token is one of these.
    pub(super) fn finish(&mut self, token: u64) -> Option<T> {
        self.waiting.remove(&token)
    }
}
