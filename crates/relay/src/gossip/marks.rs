//! Which pooled transactions the [feed](super::feed) has brought, and which it is expected to.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_pool::TxKey;
use ferro_wire::{Fingerprint, Moment};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Way {
    /// The upstream has brought it first.
    Fed,
    /// The upstream has brought it too, after it came another way.
    Repeated,
    /// It came another way, and for a while is offered only to those who have no feed.
    Held,
}

impl Way {
    pub(super) fn is_brought(self) -> bool {
        self != Self::Held
    }
}

#[derive(Clone, Copy)]
struct Mark {
    key: TxKey,
    /// Part of the wtxid, since a new witness is news.
    digest: u16,
    way: Option<Way>,
    /// It has been in a batch of ours, and never is again.
    is_sent: bool,
    at_ms: u32,
}

/// By index in the pool, which bounds it.
#[derive(Default)]
pub(super) struct Marks(Vec<Option<Mark>>);

impl Marks {
    pub(super) fn set(&mut self, (key, tx): (TxKey, &Tx), way: Way, now: Moment) {
        let mark = self.touch(key, tx);
        (mark.way, mark.at_ms) = (Some(way), millis(now));
    }

    pub(super) fn set_sent(&mut self, key: TxKey, tx: &Tx) {
        self.touch(key, tx).is_sent = true;
    }

    pub(super) fn way(&self, key: TxKey, tx: &Tx) -> Option<Way> {
        self.find(key).filter(|mark| mark.digest == digest(tx))?.way
    }

    pub(super) fn is_sent(&self, key: TxKey, tx: &Tx) -> bool {
        self.find(key).is_some_and(|mark| mark.digest == digest(tx) && mark.is_sent)
    }

    /// Whether it was marked less than `span` ago.
    pub(super) fn is_younger(&self, key: TxKey, span: Duration, now: Moment) -> bool {
        let age_ms = |mark: Mark| u128::from(millis(now).wrapping_sub(mark.at_ms));
        self.find(key).is_some_and(|mark| age_ms(mark) < span.as_millis())
    }

    fn touch(&mut self, key: TxKey, tx: &Tx) -> &mut Mark {
        self.0.resize(self.0.len().max(key.index() + 1), None);
        let (digest, place) = (digest(tx), &mut self.0[key.index()]);
        place.take_if(|mark| (mark.key, mark.digest) != (key, digest));
        place.get_or_insert(Mark { key, digest, way: None, is_sent: false, at_ms: 0 })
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
