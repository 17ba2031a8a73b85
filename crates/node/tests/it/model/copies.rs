//! Copies of one ladder on several nodes, with real builders and couriers.
//!
//! Blocks are ample, and each rival is priced to lose to one known rung. So the rung that the
//! builders should hold is known exactly, however many nodes hold the ladder and whichever were away.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Script, Tx};
use ferro_node::{BlockCall, Call, LadderSubmission};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::checks::Violation;
use super::search::Trial;
use crate::rig::{self, Rig};

const RUNGS: usize = 24;
/// What each rung pays more than the one below it.
const RUNG_SAT: u64 = 2_000;
/// Time for a node to link up again and for its courier to hear from every builder.
const REST: Duration = Duration::from_secs(15);

pub struct Copies {
    rig: Rig,
    /// The hosts below this are builders, and the others hold the ladder.
    builders: usize,
    parent: Tx,
    rungs: Vec<Tx>,
    /// The builders must hold a rung this high once a holder is up.
    owed: usize,
    /// No pool may ever hold a higher one.
    allowed: usize,
    /// Blocks that no holder has had time to act on. One may count them after a rival.
    unseen_blocks: usize,
    /// Whether a block has passed over a rung that had been shown for a while, before a holder's eyes.
    is_climb_due: bool,
    /// Whether nothing has happened since the last check.
    is_at_rest: bool,
    highest: usize,
    story: Vec<String>,
}

impl Trial for Copies {
    const TEST: &str = "copies_of_a_ladder";
    const STEPS: u64 = 16;

    fn new(seed: u64, _: bool) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (builders, holders) = (rng.random_range(1..=3), rng.random_range(2..=3));
        let mut rig = Rig::new(rig::network(builders, holders, 100_000, true), seed);
        // Without gossip, the builders' receipts are all that a holder has to go by.
        rig.carries_gossip = rng.random();
        let version = rng.random_range(2..=3);
        let parent = TxBuilder::new([Utxo::genesis(0)]).version(version).anchor().build();
        let child = TxBuilder::new([Utxo::anchor_of(&parent), Utxo::genesis(1)]).version(version);
        let rung = |index| child.clone().fee_sat((index as u64 + 1) * RUNG_SAT).build();
        let gossip = if rig.carries_gossip { "with" } else { "without" };
        let story = vec![format!("{builders} builders and {holders} holders, {gossip} gossip")];
        let rungs = (0..RUNGS).map(rung).collect();
        let mut copies = Self {
            rig,
            builders,
            parent,
            rungs,
            owed: 0,
            allowed: 0,
            unseen_blocks: 0,
            is_climb_due: false,
            is_at_rest: true,
            highest: 0,
            story,
        };
        copies.run_for(REST);
        for host in copies.holders() {
            let (parents, children) = (vec![copies.parent.clone()], copies.rungs.clone());
            let ladder =
                LadderSubmission { parents, children, deadline_height: 1_000, rung_is_goal: false };
            copies.rig.call(host, Call::Ladder(ladder));
        }
        copies.run_for(REST);
        copies
    }

    fn step(&mut self, dice: u64) -> Result<(), Violation> {
        let rng = &mut SmallRng::seed_from_u64(dice);
        loop {
            match rng.random_range(0..10) {
                0..=2 => self.pass_over(),
                3..=4 => self.outbid(rng),
                _ => self.come_or_go(rng),
            }
            if rng.random_bool(0.8) {
                break;
            }
            self.is_at_rest = false;
            self.story.push("  and at once".into());
            self.run_for(Duration::from_millis(rng.random_range(0..300)));
        }
        self.run_for(REST);
        self.rig.dismiss_strangers();
        self.check()
    }

    fn story(self) -> Vec<String> {
        self.story
    }
}

impl Copies {
    fn holders(&self) -> std::ops::Range<usize> {
        self.builders..self.rig.hosts.len()
    }

    fn is_up(&self, host: usize) -> bool {
        self.rig.is_running(host) && !self.rig.hosts[host].is_paused
    }

    fn is_held(&self) -> bool {
        self.holders().any(|host| self.is_up(host))
    }

    fn pass_over(&mut self) {
        self.story.push("  an empty block".into());
        let txs = Some(Vec::new());
        let call = BlockCall::Generate { payout: Script::faucet(), txs, submit: true };
        self.rig.call(0, Call::Block(call));
        self.allowed += 1;
        self.unseen_blocks += 1;
        self.is_climb_due |= self.is_at_rest && self.is_held();
    }

    /// Gives every builder a rival that only rungs from some way above the present one can replace.
    fn outbid(&mut self, rng: &mut SmallRng) {
        let winner = self.allowed + rng.random_range(1..=3);
        if winner >= RUNGS {
            return;
        }
        self.story.push(format!("  a rival that loses to rung {winner}"));
        let coins = [Utxo::anchor_of(&self.parent), Utxo::genesis(2 + winner as u32)];
        let rival = TxBuilder::new(coins).version(self.parent.version());
        let rival = rival.fee_sat(winner as u64 * RUNG_SAT + RUNG_SAT / 2).build();
        for builder in 0..self.builders {
            self.rig.push_as_stranger(builder, &[vec![self.parent.clone(), rival.clone()]]);
        }
        (self.owed, self.allowed) = (winner, winner + self.unseen_blocks);
        self.is_climb_due = false;
    }

    fn come_or_go(&mut self, rng: &mut SmallRng) {
        let host = rng.random_range(self.holders());
        self.is_climb_due &= !self.is_up(host);
        let happening = if !self.rig.is_running(host) {
            self.rig.start(host);
            "starts"
        } else if self.rig.hosts[host].is_paused {
            self.rig.hosts[host].is_paused = false;
            "resumes"
        } else if rng.random() {
            self.rig.kill(host, 0);
            "is killed"
        } else {
            self.rig.hosts[host].is_paused = true;
            "is paused"
        };
        self.story.push(format!("  holder {host} {happening}"));
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.rig.now + span;
        while let Some(host) = self.rig.turn(end) {
            self.highest = self.highest.max(self.pooled_rung(host).unwrap_or(0));
        }
    }

    fn pooled_rung(&self, host: usize) -> Option<usize> {
        let pool = self.rig.is_running(host).then(|| self.rig.node(host).pool())?;
        let spender = pool.tx(pool.spender(&Utxo::anchor_of(&self.parent).outpoint)?)?;
        self.rungs.iter().position(|rung| rung == spender)
    }

    fn check(&mut self) -> Result<(), Violation> {
        let pooled: Vec<_> = (0..self.rig.hosts.len()).map(|host| self.pooled_rung(host)).collect();
        self.story.push(format!("Pooled rungs: {pooled:?}"));
        let is_held = self.is_held();
        self.owed =
            (self.owed + usize::from(std::mem::take(&mut self.is_climb_due))).min(RUNGS - 1);
        self.is_at_rest = true;
        // Only a holder that is down may have a rung that the builders lack.
        let shown =
            (0..pooled.len()).filter(|host| self.is_up(*host)).filter_map(|host| pooled[host]);
        self.owed = shown.fold(self.owed, usize::max);
        let lowest = pooled[..self.builders].iter().min().copied().flatten();
        let kind = if self.highest > self.allowed {
            "copies of a ladder climb too far"
        } else if is_held && lowest < Some(self.owed) {
            "a builder lacks the rung that is called for"
        } else {
            if is_held {
                (self.owed, self.unseen_blocks) = (lowest.unwrap_or(0), 0);
            }
            return Ok(());
        };
        let Self { owed, allowed, highest, .. } = self;
        let detail = format!("rungs {owed} to {allowed} would do, and the highest was {highest}");
        Err(Violation { kind: kind.into(), detail })
    }
}
