//! Tells the other copies of a ladder that it has ended, by way of the builders, in case the gateway
//! cannot reach their nodes. They only [hold](super::hold) it on that word.
//!
//! A *seal* is keyed with the writer of a submission, which is random and is shown to no peer, and with
//! the top rung's signature. So showing rungs gives nobody the key. It covers a tick, so it says nothing of a
//! later submission of the same ladder.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use ferro_chain::hashing::sha256;
use ferro_wire::Moment;
use ferro_wire::courier::{Ending, MAX_SEALS, Seal};

use crate::saved::catalog::RecordSlot;
use crate::saved::disk::format::Serial;
use crate::saved::order::Mark;
use crate::saved::record::Record;

/// A builder keeps nothing, so the word is repeated for links that were down. The pause doubles.
const PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(16)];
/// Each telling reads a record, and goes to every builder.
const RATE: (u32, Duration) = (4, Duration::from_millis(200));
/// Bounds what a wallet's loop of bumps, or a start with many ended ladders, can queue.
const MAX_QUEUED: usize = 4_096;
/// The open ladders that are read for one word. Those that share a rung nearly always end each other.
pub(in crate::saved) const MAX_SHARING_A_RUNG: usize = 4;

/// The ended ladders of which the builders are still to be told.
#[derive(Debug, Default)]
pub(in crate::saved) struct Endings {
    /// By when each is due. One that has not been told yet comes first.
    queue: BTreeSet<(Moment, Turn)>,
    /// How many have been told lately, and when that is forgotten.
    spent: (u32, Moment),
}

/// One telling of one ladder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    /// The latest ladder goes first.
    serial: Reverse<Serial>,
    slot: RecordSlot,
    pause: Duration,
}

impl Endings {
    pub fn add(&mut self, slot: RecordSlot, serial: Serial) {
        let turn = Turn { serial: Reverse(serial), slot, pause: PAUSES[0] };
        self.queue.insert((Moment::START, turn));
        if self.queue.len() > MAX_QUEUED {
            self.queue.pop_last();
        }
    }

    pub fn poll_timeout(&self) -> Moment {
        let may_at = if self.spent.0 < RATE.0 { Moment::START } else { self.spent.1 };
        self.queue.first().map_or(Moment::NEVER, |(at, _)| may_at.max(*at))
    }

    /// Takes the next turn that is due, and forgets the ladders for which word is no longer `of_use`.
    pub fn next(
        &mut self,
        now: Moment,
        of_use: impl Fn(RecordSlot, Serial) -> bool,
    ) -> Option<RecordSlot> {
        while self.poll_timeout() <= now {
            let (_, turn) = self.queue.pop_first()?;
            if of_use(turn.slot, turn.serial.0) {
                let pause = PAUSES[1].min(2 * turn.pause);
                self.queue.insert((now + turn.pause, Turn { pause, ..turn }));
                let (count, until) = self.spent;
                self.spent = if now < until { (count + 1, until) } else { (1, now + RATE.1) };
                return Some(turn.slot);
            }
        }
        None
    }
}

/// The word that a ladder has ended, with all the submissions that its record has seen. It names the
/// rung that was `shown`.
pub(in crate::saved) fn ending_of(ladder: &Record, shown: usize) -> Option<Ending> {
    let mut marks = Vec::from_iter(ladder.order.marks());
    let is_own = |mark: &Mark| ladder.order.own_marks().any(|it| it == *mark);
    marks.sort_by_cached_key(|it| Reverse((is_own(it), it.tick)));
    let seal = |mark: &Mark| Some(Seal { tick: mark.tick, code: code(ladder, *mark)? });
    let seals = Vec::from_iter(marks.iter().filter_map(seal).take(MAX_SEALS));
    let rung = ladder.rungs().get(shown)?.child.txid();
    (!seals.is_empty()).then(|| Ending { rung, seals: seals.into() })
}

/// Whether another copy says that every submission which saved this ladder has ended.
pub(in crate::saved) fn proves_end(seals: &[Seal], ladder: &Record) -> bool {
    ladder.order.own_marks().all(|own| {
        let is_sound = |it: &Seal| code(ladder, Mark { tick: it.tick, ..own }) == Some(it.code);
        seals.iter().any(|it| it.tick >= own.tick && is_sound(it))
    })
}

/// Callers that give only a stamp are writer 0, which is no secret.
fn code(ladder: &Record, Mark { writer, tick }: Mark) -> Option<[u8; 16]> {
    let top = ladder.rungs().last().filter(|_| writer != 0)?.child.wtxid();
    let [writer, tick, id] = [writer, tick, ladder.id().0].map(u64::to_le_bytes);
    sha256(&[b"ended", &writer, top.as_ref(), &id, &tick]).first_chunk().copied()
}
