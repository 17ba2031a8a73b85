//! Has the builders make blocks, and judges the rescues' deadlines by them.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_chain::{BlockHash, Txid};
use ferro_measure::{Confirmation, Ledger};
use tokio::time::{sleep, timeout};

use super::cast::Cast;
use super::quickest;
use super::rescues::Outcome;
use crate::Run;

/// For a builder to catch up, make a block, and show it.
const BLOCK_PATIENCE: Duration = Duration::from_secs(15);
const POLL_GAP: Duration = Duration::from_millis(50);
/// If the builder whose turn it is has not caught up by then, the quickest is asked.
const TURN_PATIENCE: Duration = Duration::from_secs(5);

/// Asks the builders that nobody attacks, in turn. A victim that missed its turn would only be
/// passed over by the schedule, and asking makes every run meet its blocks at the same moments.
pub(super) struct Miner {
    run: Arc<Run>,
    builders: Range<usize>,
    /// It invalidates blocks, and so is never asked.
    reorganizer: usize,
    turns: usize,
}

impl Miner {
    pub(super) fn new(run: &Arc<Run>, cast: &Cast) -> Self {
        let (builders, reorganizer) = (cast.spared_builders.clone(), cast.reorganizer());
        Self { run: run.clone(), builders, reorganizer, turns: 0 }
    }

    pub(super) fn set_reorganizer(&mut self, builder: usize) {
        self.reorganizer = builder;
    }

    /// Makes a block on the longest chain, and returns once it is in the ledger, or cannot be had.
    pub(super) async fn mine(&mut self) {
        let run = &*self.run;
        let honest = self.builders.clone().filter(|builder| *builder != self.reorganizer);
        let running = honest.filter(|builder| run.nodes[*builder].is_running());
        let Some(in_turn) = running.clone().cycle().nth(self.turns) else { return };
        self.turns += 1;
        let height = self.height().await;
        let mine = async {
            let builder =
                match timeout(TURN_PATIENCE, quickest::at_height(run, [in_turn], height)).await {
                    Ok(builder) => builder,
                    Err(_) => quickest::at_height(run, running, height).await,
                };
            let builder = &run.nodes[builder].client;
            builder.call::<Vec<BlockHash>>("generatetoaddress", (1, FAUCET_ADDRESS)).await.ok()?;
            while self.height().await == height {
                sleep(POLL_GAP).await;
            }
            Some(())
        };
        _ = timeout(BLOCK_PATIENCE, mine).await;
    }

    pub(super) async fn height(&self) -> u32 {
        self.run.recorder.read(Ledger::height).await
    }

    pub(super) async fn confirmations(&self, txids: HashSet<Txid>) -> HashMap<Txid, Confirmation> {
        self.run.recorder.read(move |ledger| ledger.confirmations(&txids)).await
    }

    /// Makes up to `blocks_left` blocks while they could still save a rescue, and returns how many rescues were not
    /// confirmed by their deadlines, or were undone and have not confirmed again.
    pub(super) async fn see_out_deadlines(
        &mut self,
        outcomes: &[Outcome],
        mut blocks_left: u32,
    ) -> usize {
        let children: HashSet<Txid> =
            outcomes.iter().flat_map(|outcome| outcome.children.clone()).collect();
        loop {
            let (found, height) = (self.confirmations(children.clone()).await, self.height().await);
            let (mut missed, mut open) = (Vec::new(), Vec::new());
            for outcome @ Outcome { children, deadline_height, .. } in outcomes {
                let mut rungs = children.iter().filter_map(|child| found.get(child));
                let was_in_time = rungs.clone().any(|rung| rung.first_height <= *deadline_height);
                match (was_in_time, rungs.any(|rung| rung.stands)) {
                    (true, true) => {}
                    (false, _) if height >= *deadline_height => missed.push(outcome),
                    _ => open.push(outcome),
                }
            }
            if open.is_empty() || blocks_left == 0 {
                for (what, outcomes) in [("past its deadline", &missed), ("unconfirmed", &open)] {
                    for outcome in outcomes {
                        eprintln!("{what} at block {height}: {}", outcome.story(self.run.start));
                    }
                }
                return missed.len() + open.len();
            }
            blocks_left -= 1;
            self.mine().await;
        }
    }
}
