//! Two stores take calls in turns while their clocks are sometimes fast, and are then merged.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::{History, Lead, Merge, Timeline};

const HOUR: Duration = Duration::from_secs(3_600);

/// A store, and what its driver keeps beside the key.
struct Side {
    rig: Rig,
    timeline: Timeline,
    ceiling: Timestamp,
}

impl Side {
    fn new() -> Self {
        let rig = Rig { audit: None, ..rig() };
        Self { rig, timeline: Timeline::default(), ceiling: Timestamp(0) }
    }

    fn note(&mut self) {
        let highest = self.rig.saved.highest_stamp();
        self.timeline.note(self.ceiling, highest, self.rig.clock());
        self.ceiling = highest;
    }

    fn history(&self) -> History {
        let mut history = History::new(self.timeline.clone());
        self.rig.backup().iter().for_each(|bytes| history.add(bytes));
        history
    }

    /// As `ferro packages restore` does. Returns false if it refuses.
    fn merge(&mut self, other: &Self) -> bool {
        let (node, backup) = (&self.history(), &other.history());
        let merge = Merge { node, backup };
        let lead = merge
            .outranked_at_node()
            .map(|since| Lead::above(Merge::base_of_repeats(other.ceiling), since));
        let raise = merge.raise_backup(self.ceiling.max(other.ceiling)).filter(|_| lead.is_none());
        if !merge.disputes(lead, raise.as_ref()).is_empty() {
            return false;
        }
        let repeats = lead.map(|lead| self.rig.repeats_behind(lead)).unwrap_or_default();
        let raised =
            |bytes: Vec<u8>| raise.as_ref().and_then(|it| it.apply(&bytes)).unwrap_or(bytes);
        self.rig.restore(&repeats);
        self.rig.restore(&Vec::from_iter(other.rig.backup().into_iter().map(raised)));
        true
    }
}

#[test]
fn a_merge_leaves_the_last_call_in_true_time_or_is_refused() {
    let (tx, mut merged) = (justice(2_000).build(), 0);
    for seed in 0..300 {
        let (mut rng, mut sides) = (SmallRng::seed_from_u64(seed), [Side::new(), Side::new()]);
        let (mut now, mut is_armed, mut is_watched) = (sides[0].rig.now + 9 * HOUR, false, false);
        for step in 0..rng.random_range(2..12) {
            let side = &mut sides[rng.random_range(0..2)];
            now = now.max(side.rig.now) + Duration::from_secs(rng.random_range(5..400));
            side.rig.now = now;
            let is_fast = rng.random_ratio(1, 6);
            side.rig.skew = HOUR * u32::from(is_fast);
            // Each payment is new, so it is in no dispute.
            let pay = |rig: &mut Rig, at| _ = rig.answer(lone(&spend(&[coin(at)], 900).build()));
            match rng.random_range(0..5) {
                0 => {
                    side.rig.arm(package(&tx));
                    is_armed = true
                }
                1 => {
                    side.rig.change(disarm());
                    is_armed = false
                }
                2 => {
                    side.rig.change(watch());
                    is_watched = true
                }
                3 => {
                    side.rig.change(unwatch());
                    is_watched = false
                }
                _ => pay(&mut side.rig, 10 + step),
            }
            side.note();
            if is_fast {
                side.rig.skew = Duration::ZERO;
                pay(&mut side.rig, 30 + step);
                side.note();
            }
            now = side.rig.now;
        }
        let [mut node, other] = sides;
        node.rig.now = now + HOUR * rng.random_range(0..3);
        if node.merge(&other) {
            merged += 1;
            assert_eq!(node.rig.rows(), (is_watched.into(), is_armed.into()), "seed {seed}");
        }
    }
    assert!(merged > 150, "{merged}");
}
