//! What audits have found that the upstream had not brought, and what that says of it.
//!
//! A crowded host is seconds late after each block, and much later with a herd's signatures. To take that for
//! withholding would send its followers back to offers just when they can least afford them.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_pool::TxKey;
use ferro_wire::Moment;

use super::Parting;

/// What the upstream has still not brought by this long after an audit did, it has withheld.
const GRACE: Duration = Duration::from_secs(4);
/// Fewer misses than this prove nothing. Whatever an upstream withholds unpunished still comes by the audits.
const LEAST: u64 = 8;
/// What it may withhold for every 64 that it brings, of plain packages and of those with costly signatures.
const WITHHELD_IN_64: [u64; 2] = [1, 256];
/// All counts halve this often.
const HALF_LIFE: Duration = Duration::from_secs(6);
/// The most finds that wait for the upstream. Far fewer would end it.
const MAX_SUSPECTS: usize = 1 << 16;

pub(super) struct Misses {
    /// Each find with its time, and whether it has costly signatures.
    suspects: VecDeque<(Moment, TxKey, bool)>,
    brought: [u64; 2],
    withheld: [u64; 2],
    /// The plain finds that it did bring, after the audit.
    late: u64,
    halves_at: Moment,
}

impl Misses {
    pub(super) fn new(now: Moment) -> Self {
        let (suspects, brought, withheld, late) = Default::default();
        Self { suspects, brought, withheld, late, halves_at: now + HALF_LIFE }
    }

    /// A plain package counts only if it `is_new`. A costly one shows in any case that its sender is busy with those.
    pub(super) fn note_brought(&mut self, is_costly: bool, is_new: bool) {
        self.brought[usize::from(is_costly)] += u64::from(is_costly || is_new);
    }

    pub(super) fn note_found(&mut self, key: TxKey, is_costly: bool, now: Moment) {
        if self.suspects.len() < MAX_SUSPECTS {
            self.suspects.push_back((now, key, is_costly));
        }
    }

    /// Says whether the upstream has failed. All that it had sent by `judged_until` has been judged, and
    /// `was_brought` knows what came of each find that is still pooled.
    pub(super) fn review(
        &mut self,
        was_brought: impl Fn(TxKey) -> Option<bool>,
        judged_until: Moment,
    ) -> Option<Parting> {
        while let Some((_, key, is_costly)) =
            self.suspects.pop_front_if(|(at, ..)| *at + GRACE <= judged_until)
        {
            match was_brought(key) {
                Some(true) => self.late += u64::from(!is_costly),
                Some(false) => self.withheld[usize::from(is_costly)] += 1,
                None => {}
            }
        }
        let withholds = |kind: usize| {
            self.withheld[kind] >= LEAST.max(self.brought[kind] * WITHHELD_IN_64[kind] / 64)
        };
        let parting = match () {
            () if withholds(0) || withholds(1) => Some(Parting::Withholding),
            () => (self.late >= LEAST.max(self.brought[0])).then_some(Parting::Late),
        };
        if judged_until >= self.halves_at {
            self.halves_at = judged_until + HALF_LIFE;
            let counts = self.brought.iter_mut().chain(&mut self.withheld).chain([&mut self.late]);
            counts.for_each(|count| *count /= 2);
        }
        parting
    }
}
