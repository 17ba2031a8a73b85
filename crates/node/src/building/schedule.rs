//! Whose turn it is to make a block.

use std::time::Duration;

use ferro_chain::ChainParams;
use ferro_relay::heartbeats::bit_of;
use ferro_wire::courier::BuilderSet;

/// The wall clock is cut into rounds of one block interval, and round `n` belongs to builder `n`
/// modulo their number. If no block comes, the next builder steps in after a grace period, and the
/// one after that a period later.
///
/// Records end by the blocks that most builders have, so a minority's branch must grow more slowly than theirs.
/// Builders that are [present](Self::set_present) fill every round if they are at least half, however many absent
/// ones come first. If they are fewer, they leave a round empty after each block.
///
/// Whether a round has its block is judged by when a block arrived here. Its timestamp can only say
/// that it came a little early, so a builder whose clock is hours ahead stalls nobody.
pub(super) struct Schedule {
    interval_ms: u64,
    grace_ms: u64,
    builders: u64,
    index: u64,
    present: BuilderSet,
    /// The round of the last block. Until there is one, the round in which the builder started.
    filled_round: Option<u64>,
    height: u32,
}

impl Schedule {
    /// The schedule of builder `index`, unless blocks are made only on request.
    pub(super) fn new(params: &ChainParams, index: u16) -> Option<Self> {
        let interval_ms = u64::from(params.block_interval_s) * 1000;
        (interval_ms > 0).then_some(Self {
            interval_ms,
            grace_ms: (interval_ms / 6).clamp(1_000, 10_000),
            builders: params.builders.len() as u64,
            index: index.into(),
            present: (0..params.builders.len() as u16).map(bit_of).sum(),
            filled_round: None,
            height: 0,
        })
    }

    /// Says which of the other builders are heard to follow this one's branch.
    pub(super) fn set_present(&mut self, others: BuilderSet) {
        self.present = others | bit_of(self.index as u16);
    }

    /// Notes the height and timestamp of the best block. A bare header fills no round: its block may never come.
    pub(super) fn observe(&mut self, height: u32, timestamp_s: u32, unix_ms: u64) {
        if std::mem::replace(&mut self.height, height) < height || self.filled_round.is_none() {
            let claimed_ms = u64::from(timestamp_s) * 1000;
            let made_ms = claimed_ms.clamp(unix_ms, unix_ms + self.interval_ms / 2);
            self.filled_round = Some(made_ms / self.interval_ms);
        }
    }

    /// Gives the present round its block, or gives up on it.
    pub(super) fn fill(&mut self, unix_ms: u64) {
        self.filled_round = Some(unix_ms / self.interval_ms);
    }

    /// How long until it is worth looking again. Zero means that a block is due.
    pub(super) fn wait(&self, unix_ms: u64) -> Duration {
        let (round, elapsed_ms) = (unix_ms / self.interval_ms, unix_ms % self.interval_ms);
        let is_minority = 2 * u64::from(self.present.count_ones()) < self.builders;
        // A round further ahead than the next was filled before the clock was set back.
        let near = round.saturating_sub(is_minority.into())..=round + 1;
        let is_filled = self.filled_round.is_some_and(|filled| near.contains(&filled));
        let due_ms = if is_filled { self.interval_ms } else { self.rank(round) * self.grace_ms };
        Duration::from_millis(due_ms.min(self.interval_ms).saturating_sub(elapsed_ms))
    }

    /// How many grace periods go to the builders that come first in a round. The absent ones share half of it.
    fn rank(&self, round: u64) -> u64 {
        let order = (round..).map(|turn| turn % self.builders);
        let earlier = order.take_while(|builder| *builder != self.index);
        let earlier: BuilderSet = earlier.map(|builder| bit_of(builder as u16)).sum();
        let [present, absent] =
            [self.present, !self.present].map(|set| u64::from((earlier & set).count_ones()));
        present + absent.min((self.interval_ms / self.grace_ms / 2).max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs four builders whose clocks are off by `skews_ms` (`None` is dead) for an hour, and
    /// returns when each block was made, and by whom.
    fn run(skews_ms: [Option<i64>; 4]) -> Vec<(u64, usize)> {
        const START_MS: u64 = 60_000 * 4 * 1_000_000 + 30_000;
        let params = ChainParams { builders: [[0; 32]; 4].into(), ..ChainParams::default() };
        let mut schedules = [0, 1, 2, 3].map(|index| Schedule::new(&params, index).unwrap());
        let (mut blocks, mut timestamp_s) = (Vec::new(), 0);
        for now_ms in (START_MS..START_MS + 3_600_000).step_by(250) {
            for (index, schedule) in schedules.iter_mut().enumerate() {
                let Some(skew_ms) = skews_ms[index] else { continue };
                let unix_ms = now_ms.saturating_add_signed(skew_ms);
                schedule.observe(blocks.len() as u32, timestamp_s, unix_ms);
                if schedule.wait(unix_ms).is_zero() {
                    schedule.fill(unix_ms);
                    blocks.push((now_ms, index));
                    timestamp_s = (unix_ms / 1000) as u32;
                }
            }
        }
        blocks
    }

    fn longest_gap_s(blocks: &[(u64, usize)]) -> u64 {
        blocks.windows(2).map(|pair| (pair[1].0 - pair[0].0) / 1000).max().unwrap()
    }

    #[test]
    fn builders_take_turns() {
        let blocks = run([Some(0); 4]);
        assert_eq!((blocks.len(), longest_gap_s(&blocks)), (60, 60));
        assert!(blocks.windows(2).all(|pair| (pair[0].1 + 1) % 4 == pair[1].1));
    }

    #[test]
    fn the_next_builder_steps_in_for_dead_ones() {
        let blocks = run([Some(0), None, None, Some(0)]);
        assert_eq!((blocks.len(), longest_gap_s(&blocks)), (60, 80));
    }

    #[test]
    fn skewed_clocks_neither_stall_the_chain_nor_flood_it() {
        for skew_ms in [-86_400_000, -7_217_000, -20_000, -300, 300, 20_000, 7_217_000] {
            let blocks = run([Some(0), Some(skew_ms), Some(0), Some(0)]);
            assert!((40..=80).contains(&blocks.len()), "{} blocks at {skew_ms} ms", blocks.len());
            assert!(longest_gap_s(&blocks) <= 150, "at {skew_ms} ms");
        }
    }
}
