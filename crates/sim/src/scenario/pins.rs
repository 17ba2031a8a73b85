//! Channels whose closes are contested: pinned first, and cycled once the pin is outbid.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_lab::attack::pins::{self, MOVE};
use rand::seq::IndexedRandom;

use super::Script;
use crate::stage::Stage;

/// A new contest begins this often.
const EVERY: Duration = Duration::from_millis(500);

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
        let pins::Contest { pin, rescue, displacer, withdrawal } =
            pins::Contest::new([(); 4].map(|()| stage.coin()), 1);
        let rescue = rescue.to_vec();
        let moves = VecDeque::from([
            (attacker, pin.to_vec(), None),
            (wallet, rescue.clone(), Some("pinned")),
            (attacker, vec![displacer], None),
            (attacker, vec![withdrawal], Some("cycled")),
        ]);
        Self { next_move: stage.elapsed(), moves, rescue }
    }
}
