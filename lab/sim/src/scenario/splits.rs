//! Branches of equal work meet, and no block comes to decide between them.

use std::time::Duration;

use ferro_chain::Script as Payout;
use ferro_node::{BlockCall, Call};

use super::Script;
use crate::stage::Stage;

/// How long the tie lasts once the sides can meet, and how long the run goes on after that.
const STANDOFF: Duration = Duration::from_secs(20);

/// The seed chooses two branches or three, one to three blocks deep. One seed in five has no
/// partition, only builders that make their block at the same moment.
pub(super) struct Splits {
    /// Whether the last side leaves out its last block, so that there is no tie.
    is_uneven: bool,
    steps_taken: u32,
}

impl Splits {
    pub(super) fn new(is_uneven: bool) -> Self {
        Self { is_uneven, steps_taken: 0 }
    }
}

impl Script for Splits {
    fn step(&mut self, stage: &mut Stage) {
        let seed = stage.plan.seed;
        let sides = stage.network.builders.min(2 + seed as usize % 2);
        let is_cut = !seed.is_multiple_of(5);
        let depth = if is_cut { 1 + (seed % 3) as u32 } else { 1 };
        // The traffic goes on for a quarter of its time after the healing.
        let healed = stage.duration() * 3 / 4;
        let due = match self.steps_taken {
            step if step <= depth => healed * 9 / 10 * step / depth,
            step if step == depth + 1 => healed,
            step if step == depth + 2 => healed + STANDOFF,
            _ => return,
        };
        if stage.elapsed() < due {
            return;
        }
        match self.steps_taken {
            0 => {
                stage.submissions.get_or_insert_default();
                divide(stage, if is_cut { sides } else { 1 });
            }
            step if step <= depth => {
                let building = sides - usize::from(self.is_uneven && step == depth);
                (0..building).for_each(|builder| build(stage, builder));
            }
            step if step == depth + 1 => {
                divide(stage, 1);
                stage.calm_from = Some(healed);
            }
            _ => build(stage, 0),
        }
        self.steps_taken += 1;
    }

    fn is_done(&self, stage: &Stage) -> bool {
        stage.elapsed() >= stage.duration() * 3 / 4 + STANDOFF * 2
    }
}

fn divide(stage: &mut Stage, sides: usize) {
    for index in 0..stage.network.nodes {
        stage.network.world.set_side(index, (index % sides) as u8);
    }
}

fn build(stage: &mut Stage, builder: usize) {
    let block = BlockCall::Generate { payout: Payout::faucet(), txs: None, submit: true };
    stage.call(builder, Call::Block(block));
}
