//! Channels whose closes are contested: pinned first, and cycled once the pin is outbid.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_attack::pins::{self, MOVE};
use ferro_chain::Tx;
use ferro_measure::{Comeback, Poll, Return};
use rand::seq::IndexedRandom;

use super::Script;
use crate::stage::{Role, Stage, holds};

/// A new contest begins this often.
const EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Pins {
    next_contest: Duration,
    started: usize,
    contests: Vec<Contest>,
    /// The rescues that were displaced and are not yet back.
    cycles: Vec<Cycle>,
}

struct Contest {
    next_move: Duration,
    moves: VecDeque<Move>,
    wallet: usize,
    attacker: usize,
    txs: pins::Contest,
}

#[derive(Clone, Copy)]
enum Move {
    Pin,
    Rescue,
    Displace,
    Withdraw,
}

struct Cycle {
    rescue: [Tx; 2],
    displacer: Tx,
    comeback: Comeback,
}

impl Script for Pins {
    fn step(&mut self, stage: &mut Stage) {
        let now = stage.elapsed();
        if now >= self.next_contest && now + MOVE * 3 < stage.duration() {
            self.next_contest = now + EVERY;
            let interval = Duration::from_secs(stage.plan.block_interval_s().into());
            let unix_ms = stage.network.world.host_mut(0).clock().unix_ms;
            if pins::fits_between_blocks(Duration::from_millis(unix_ms), interval) {
                self.contests.push(Contest::new(stage));
                self.started += 1;
            }
        }
        for contest in self.contests.iter_mut().filter(|contest| contest.next_move <= now) {
            self.cycles.extend(contest.make_move(stage));
        }
        self.contests.retain(|contest| !contest.moves.is_empty());
        self.cycles
            .retain_mut(|cycle| cycle.observe(stage).map(|times| record(stage, times)).is_none());
    }

    fn is_done(&self, stage: &Stage) -> bool {
        self.cycles.is_empty() || stage.elapsed() >= stage.limit()
    }

    fn finish(&mut self, stage: &mut Stage) {
        self.cycles.iter().for_each(|_| record(stage, Return::NEVER));
        if self.started == 0 {
            stage.violations.push("no contest fitted into the traffic between two blocks".into());
        }
    }
}

impl Contest {
    fn new(stage: &mut Stage) -> Self {
        let [wallet, attacker] =
            [(); 2].map(|()| *stage.wallet_nodes.choose(&mut stage.rng).unwrap_or(&0));
        Self {
            next_move: stage.elapsed(),
            moves: [Move::Pin, Move::Rescue, Move::Displace, Move::Withdraw].into(),
            wallet,
            attacker,
            txs: pins::Contest::new([(); 4].map(|()| stage.coin()), 1),
        }
    }

    /// Returns the cycle that the move begins, if that is to be timed.
    fn make_move(&mut self, stage: &mut Stage) -> Option<Cycle> {
        let (now, pins::Contest { pin, rescue, displacer, withdrawal }) =
            (stage.elapsed(), &self.txs);
        self.next_move = now + MOVE;
        // Under faults, blocks come at any moment. Only the wait after the healing is timed.
        let is_timed = !stage.plan.scenario.heals();
        match self.moves.pop_front()? {
            Move::Pin => stage.submit(self.attacker, pin),
            Move::Rescue => {
                stage.submit(self.wallet, rescue);
                if is_timed {
                    stage.watch("pinned", Role::Rescue, rescue.to_vec());
                }
            }
            Move::Displace => {
                stage.submit(self.attacker, std::slice::from_ref(displacer));
                let (now_us, withdrawn_us) = (micros(now), micros(self.next_move));
                return is_timed.then(|| Cycle {
                    rescue: rescue.clone(),
                    displacer: displacer.clone(),
                    comeback: Comeback::new(stage.network.builders, now_us, withdrawn_us),
                });
            }
            Move::Withdraw => stage.submit(self.attacker, std::slice::from_ref(withdrawal)),
        }
        None
    }
}

impl Cycle {
    fn observe(&mut self, stage: &Stage) -> Option<Return> {
        let now_us = micros(stage.elapsed());
        let poll = Poll { asked_us: now_us, answered_us: now_us };
        for (builder, node) in stage.network.running_builders() {
            let has_rescue = self.rescue.iter().all(|tx| holds(node, &tx.txid()));
            self.comeback.observe(builder, has_rescue, holds(node, &self.displacer.txid()), poll);
        }
        self.comeback.result()
    }
}

fn record(stage: &mut Stage, times: Return) {
    stage.record_time("cycled", Role::Rescue, times.after_conflict_s);
    stage.record_time("cycled, from the withdrawal", Role::Promised, times.after_withdrawal_s);
    stage.record_time("cycled, whole absence", Role::Reported, times.absence_s);
}

fn micros(span: Duration) -> u64 {
    span.as_micros() as u64
}
