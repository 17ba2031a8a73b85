//! Which pooled transactions the [feed](super::feed) has brought, and which it is expected to.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_pool::TxKey;
use ferro_wire::{Fingerprint, Moment};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Way {
    /// It has been passed on in a batch, and never is again.
    Fed,
    /// It came another way, and for a while is offered only to those who have no feed.
    Held,
}

#[derive(Clone, Copy)]
struct Mark {
    key: TxKey,
    /// Part of the wtxid, since a new witness is news.
    digest: u16,
    way: Way,
    at_ms: u32,
}

/// By index in the pool, which bounds it.
#[derive(Default)]
pub(super) struct Marks(Vec<Option<Mark>>);

impl Marks {
    pub(super) fn set(&mut self, (key, tx): (TxKey, &Tx), way: Way, now: Moment) {
        self.0.resize(self.0.len().max(key.index() + 1), None);
        self.0[key.index()] = Some(Mark { key, digest: digest(tx), way, at_ms: millis(now) });
    }

    pub(super) fn way(&self, key: TxKey, tx: &Tx) -> Option<Way> {
        self.find(key).filter(|mark| mark.digest == digest(tx)).map(|mark| mark.way)
    }

    /// Whether it was marked less than `span` ago.
    pub(super) fn is_younger(&self, key: TxKey, span: Duration, now: Moment) -> bool {
        let age_ms = |mark: Mark| u128::from(millis(now).wrapping_sub(mark.at_ms));
        self.find(key).is_some_and(|mark| age_ms(mark) < span.as_millis())
    }

    fn find(&self, key: TxKey) -> Option<Mark> {
        self.0.get(key.index()).copied().flatten().filter(|mark| mark.key == key)
    }
}

fn digest(tx: &Tx) -> u16 {
    Fingerprint::of(tx).digest as u16
}

fn millis(now: Moment) -> u32 {
    (now.as_micros() / 1_000) as u32
}
