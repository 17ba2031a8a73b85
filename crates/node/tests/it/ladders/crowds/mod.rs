//! Random histories of several ladders that meet by a coin, by version 3 or in a full cluster.
//!
//! The history keeps its own account of what gives each ladder a reason to climb ([`crowd`]): a rival, a block that
//! could have held it, its deadline, or its wallet's wish to replace another. With none of those it stays on its first
//! rung. It is judged by what the builders hold ([`checks`]), and never asks for a status, which would mend a record.

mod checks;
mod crowd;
mod obstacles;
mod venue;

use ferro_chain::{ChainView, Script, Tx};
use ferro_node::{Arming, BlockCall, Call, LadderSubmission, Reply, SavedReply};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::FAR_DEADLINE;
use crate::model::{Trial, Violation, replay, search};
use crowd::{BYSTANDER_SAT, Crowd, Deadline, LAST_BLOCKS, Meeting, TOP};
use venue::Venue;

/// The ten seconds of the promise.
const REST_S: u64 = 10;

#[test]
fn ladders_that_meet_pay_what_they_must_and_in_time() {
    search::<Crowds>(600);
}

#[test]
fn crowds_that_once_failed_pass() {
    replay::<Crowds>(&[1_000_180, 1_001_409]);
}

struct Crowds {
    venue: Venue,
    crowd: Crowd,
    /// Without this there are no rivals, no near deadlines, and no blocks that leave anything out.
    is_hostile: bool,
    rng: SmallRng,
    story: Vec<String>,
}

impl Trial for Crowds {
    const TEST: &str = "ladders_that_meet_pay_what_they_must_and_in_time";
    const STEPS: u64 = 12;

    fn new(seed: u64, _: bool) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (venue, crowd) = (Venue::new(seed, &mut rng), Crowd::new(&mut rng));
        let Venue { builders, keepers, has_courier, rig } = &venue;
        let shapes = Vec::from_iter(
            crowd.ladders.iter().map(|it| (it.fee_sat(0), it.delay, it.claim.is_some())),
        );
        let story = vec![
            format!(
                "builders {builders:?}, keepers {keepers:?}, courier {has_courier}, links of {:?}",
                rig.delay
            ),
            format!("{:?}, with first fees, delays and claims {shapes:?}", crowd.meeting),
        ];
        Self { venue, crowd, is_hostile: rng.random(), rng, story }
    }

    fn step(&mut self, dice: u64) -> Result<(), Violation> {
        self.rng = SmallRng::seed_from_u64(dice);
        match self.rng.random_range(0..16) {
            _ if self.crowd.ladders.iter().all(|it| it.deadline.is_none()) => self.save_some(),
            0..=2 => self.save_some(),
            3..=6 if !self.crowd.is_out => self.show_root(),
            3..=4 => self.send_bystander(),
            5..=6 if self.is_hostile => self.send_rival(),
            7..=9 if self.is_hostile => self.mine(Some(Vec::new())),
            10..=11 => self.undo_blocks(),
            12 => self.restart(),
            _ => self.mine(None),
        }
        self.rest();
        self.crowd.check(&self.venue)
    }

    fn story(self) -> Vec<String> {
        self.story
    }
}

impl Crowds {
    fn rest(&mut self) {
        let Self { venue, crowd, story, .. } = self;
        venue.run_s(REST_S, crowd);
        crowd.allow(|crowd, ladder| crowd.is_pressing(ladder, venue.chain()).then_some(TOP));
        for host in venue.keepers.clone() {
            for event in std::mem::take(&mut venue.rig.hosts[host].events) {
                story.extend(crowd.note(&event).map(|text| format!("      at {host}: {text}")));
            }
        }
        let rungs_at = |host| {
            let digit =
                |it: &crowd::Ladder| char::from_digit(venue.rung_at(host, &it.rungs)? as u32, 10);
            String::from_iter(crowd.ladders.iter().map(|it| digit(it).unwrap_or('-')))
        };
        let pools = Vec::from_iter((0..venue.rig.hosts.len()).map(rungs_at));
        story.push(format!("    height {}, pools {}", venue.chain().tip().height, pools.join(" ")));
    }

    fn save_some(&mut self) {
        let mut order = Vec::from_iter(0..self.crowd.ladders.len());
        order.shuffle(&mut self.rng);
        order.truncate(self.rng.random_range(1..=order.len() + 2));
        let share_armed = [0.0, 0.5, 1.0][self.rng.random_range(0..3)];
        for at in order {
            let (ladder, chain) = (&self.crowd.ladders[at], self.venue.chain());
            let is_near = self.is_hostile && self.rng.random();
            let blocks =
                if is_near { ladder.delay + self.rng.random_range(3..6) } else { FAR_DEADLINE };
            let is_open = self.crowd.is_open(ladder, chain);
            match ladder.deadline {
                _ if self.crowd.has_lost(ladder, chain) => {}
                Some(Deadline::Height(height)) if is_open => self.submit(at, height),
                Some(Deadline::AfterRoot(FAR_DEADLINE)) => self.arm(at, FAR_DEADLINE),
                Some(_) => {}
                None if is_open && !self.rng.random_bool(share_armed) => {
                    self.submit(at, chain.tip().height + blocks);
                }
                // A count starts with the root only if that was missing.
                None => self.arm(at, if self.crowd.is_out { FAR_DEADLINE } else { blocks }),
            }
        }
    }

    fn arm(&mut self, at: usize, blocks: u32) {
        self.story.push(format!("arm {at} for {blocks} blocks"));
        let ladder = &mut self.crowd.ladders[at];
        ladder.deadline = Some(Deadline::AfterRoot(blocks));
        let (txs, rungs) = (Vec::from_iter(ladder.claim.clone()), ladder.rungs.clone());
        let reply = self.venue.call(
            Call::Arm(Arming {
                txs,
                ladder: Some((rungs, blocks)),
                funding: None,
                rung_is_goal: false,
            }),
            &mut self.crowd,
        );
        assert!(matches!(reply, Reply::Saved(SavedReply::Watching(Ok(_)))), "{reply:?}");
    }

    fn submit(&mut self, at: usize, deadline_height: u32) {
        self.story.push(format!("submit {at} for height {deadline_height}"));
        let Self { venue, crowd, .. } = self;
        // A first submission replaces the ladder that it double-spends.
        let is_bump = crowd.meeting == Meeting::Coin && crowd.ladders[at].deadline.is_none();
        let pooled = venue.keepers.clone().flat_map(|host| crowd.fees_sat(host, venue));
        let replaced_sat = pooled.max().filter(|_| is_bump).unwrap_or(0);
        let ladder = &crowd.ladders[at];
        let start = ladder.rung_to_replace(replaced_sat);
        let parents = [crowd.root.clone()].into_iter().chain(ladder.claim.clone()).collect();
        let call = LadderSubmission {
            parents,
            children: ladder.rungs.clone(),
            deadline_height,
            rung_is_goal: false,
        };
        let pools = (0..venue.rig.hosts.len()).map(|host| venue.rig.node(host).pool());
        let to_enter = pools.filter_map(|pool| crowd.rung_to_enter(ladder, pool)).max();
        match venue.call(Call::Ladder(call), crowd) {
            Reply::Saved(SavedReply::Ladder(Ok(answer))) if answer.verdict.is_ok() => {
                let ladder = &mut crowd.ladders[at];
                ladder.allowed = ladder.allowed.max(start.max(to_enter).unwrap_or(0));
                (ladder.deadline, crowd.is_out) = (Some(Deadline::Height(deadline_height)), true);
            }
            reply => assert!(start.is_none(), "a ladder is refused: {reply:?}"),
        }
    }

    fn show_root(&mut self) {
        if self.rng.random_ratio(1, 4) {
            self.mine(Some(vec![self.crowd.root.clone()]));
        } else {
            self.push("the root", self.crowd.root.clone());
        }
        self.crowd.is_out = true;
    }

    fn send_bystander(&mut self) {
        if let Some(bystander) = self.crowd.bystanders.pop() {
            self.push("a bystander", bystander.clone());
            self.crowd.sent.push((bystander, BYSTANDER_SAT));
            // Gossip has yet to spread it.
            if self.rng.random() {
                self.save_some();
            }
        }
    }

    fn send_rival(&mut self) {
        let at = self.rng.random_range(0..self.crowd.ladders.len());
        let (victim, chain) = (&self.crowd.ladders[at], self.venue.chain());
        if !self.crowd.is_due(victim, chain) {
            return;
        }
        let fee_sat = victim.fee_sat(self.rng.random_range(0..TOP - 1)) + 500;
        let rival = victim.rival.clone().fee_sat(fee_sat).build();
        self.crowd.sent.push((rival.clone(), fee_sat));
        // A keeper may outbid it in the turn in which it comes, so that no pool is seen to hold it.
        self.crowd.allow(|crowd, ladder| {
            let pools = self.venue.keepers.clone().map(|host| self.venue.rig.node(host).pool());
            let rungs = pools
                .map(|pool| crowd.rung_after_rival(ladder, (&crowd.ladders[at], &rival), pool));
            rungs.max()?.filter(|_| crowd.is_due(ladder, chain))
        });
        self.push(&format!("a rival of {at} for {fee_sat} sat"), rival);
    }

    fn push(&mut self, name: &str, tx: Tx) {
        let host = self.rng.random_range(0..self.venue.rig.hosts.len());
        self.story.push(format!("{name} comes to {host}"));
        self.venue.rig.push_as_stranger(host, &[vec![tx]]);
    }

    /// Makes a block of these transactions, or else of all that a builder holds.
    fn mine(&mut self, txs: Option<Vec<Tx>>) {
        let Self { venue, crowd, rng, .. } = self;
        let builder = rng.random_range(venue.builders.clone());
        self.story.push(format!("{builder} mines {:?}", txs.as_ref().map(Vec::len)));
        // Blocks count against a ladder that waits behind one which can climb no further.
        let has_top = crowd.ladders.iter().any(|it| venue.rung_at(builder, &it.rungs) == Some(TOP));
        crowd.allow(|crowd, ladder| {
            // After a reorganization the builders may differ.
            let holds = |host| venue.rung_at(host, &ladder.rungs).is_some();
            let is_left_out = txs.is_some() || venue.builders.clone().any(holds) && !holds(builder);
            let is_passed_over = (is_left_out || has_top) && crowd.is_due(ladder, venue.chain());
            is_passed_over.then_some(ladder.allowed + 1)
        });
        // A keeper may take all those steps in one turn, so that no pool is seen between them.
        if txs.as_ref().is_some_and(Vec::is_empty) {
            crowd.allow(|crowd, ladder| {
                let pools = venue.keepers.clone().map(|host| venue.rig.node(host).pool());
                let rungs = pools.map(|pool| crowd.rung_after_empty_block(ladder, pool));
                rungs.max()?.filter(|_| crowd.is_due(ladder, venue.chain()))
            });
        }
        let block = BlockCall::Generate { payout: Script::faucet(), txs, submit: true };
        venue.rig.call(builder, Call::Block(block));
    }

    /// Every host rules out the last few blocks.
    fn undo_blocks(&mut self) {
        let chain = self.venue.chain();
        let height = chain.tip().height.saturating_sub(self.rng.random_range(0..3)).max(1);
        let Some(hash) = chain.hash_at(height) else { return };
        self.story.push(format!("undo from height {height}"));
        // For a moment the builders' heartbeats still name the old height, and any of those blocks may have the root.
        self.crowd.allow(|crowd, ladder| {
            let Deadline::AfterRoot(blocks) = ladder.deadline.filter(|_| crowd.is_out)? else {
                return None;
            };
            (chain.tip().height + LAST_BLOCKS >= height + blocks).then_some(TOP)
        });
        for host in 0..self.venue.rig.hosts.len() {
            self.venue.rig.call(host, Call::Block(BlockCall::Invalidate(hash)));
        }
    }

    fn restart(&mut self) {
        let host = self.rng.random_range(self.venue.keepers.clone());
        // A node that is all alone would lose the root, and have nobody to confirm its tip.
        if self.venue.rig.hosts.len() > 1 {
            self.story.push(format!("restart {host}"));
            self.venue.rig.kill(host, 0);
            self.venue.rig.start(host);
        }
    }
}
