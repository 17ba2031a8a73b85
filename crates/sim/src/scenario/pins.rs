//! Channels whose closes are contested: pinned first, and cycled once the pin is outbid.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use rand::seq::IndexedRandom;

use super::Script;
use crate::stage::Stage;

/// A new contest begins this often.
const EVERY: Duration = Duration::from_millis(500);
/// The time between moves: enough for each to have spread.
const MOVE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Pins {
    next_contest: Duration,
    contests: Vec<Contest>,
}

struct Contest {
    next_move: Duration,
    /// Who submits what, and the label under which the rescue is then timed.
    moves: VecDeque<(usize, Vec<Tx>, Option<&'static str>)>,
    rescue: Vec<Tx>,
}

impl Script for Pins {
    fn step(&mut self, stage: &mut Stage) {
        let now = stage.elapsed();
        if now >= self.next_contest && now + MOVE * 3 < stage.duration() {
            self.next_contest = now + EVERY;
            self.contests.push(Contest::new(stage));
        }
        for contest in self.contests.iter_mut().filter(|contest| contest.next_move <= now) {
            contest.next_move = now + MOVE;
            let Some((host, txs, label)) = contest.moves.pop_front() else { continue };
            stage.submit(host, &txs);
            if let Some(label) = label {
                stage.watch(label, contest.rescue.clone());
            }
        }
        self.contests.retain(|contest| !contest.moves.is_empty());
    }
}

impl Contest {
    fn new(stage: &mut Stage) -> Self {
        let [wallet, attacker] =
            [(); 2].map(|()| *stage.wallet_nodes.choose(&mut stage.rng).unwrap_or(&0));
        let [funding, ours, theirs, bait] = [(); 4].map(|()| stage.coin());
        let commitment = |outputs| {
            TxBuilder::new([funding.clone()]).version(3).outputs(outputs).anchor().build()
        };
        let child = |parent: &Tx, coin: &Utxo, fee_sat| {
            TxBuilder::new([Utxo::anchor_of(parent), coin.clone()]).version(3).fee_sat(fee_sat)
        };
        let (revoked, honest) = (commitment(3), commitment(2));
        let pin = vec![revoked.clone(), child(&revoked, &theirs, 6_000).pad(800).build()];
        let rescue = vec![honest.clone(), child(&honest, &ours, 60_000).build()];
        let displacer = child(&honest, &bait, 61_000).build();
        let withdrawal = TxBuilder::new([bait]).fee_sat(62_000).build();
        let moves = VecDeque::from([
            (attacker, pin, None),
            (wallet, rescue.clone(), Some("pinned")),
            (attacker, vec![displacer], None),
            (attacker, vec![withdrawal], Some("cycled")),
        ]);
        Self { next_move: stage.elapsed(), moves, rescue }
    }
}
