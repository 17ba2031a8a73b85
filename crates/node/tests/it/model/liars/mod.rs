//! One ladder at a relay, with a builder that lies, others that are silent, and every fault that
//! might be mistaken for a reason to climb.
//!
//! There is no rival and every block has room. So the ladder owes one rung for each block that was
//! made after it, and the liar may add what the threat model grants to one builder of a few.

use std::sync::Arc;

use ferro_linearize::FeeRate;
use ferro_node::{Call, Import};
use ferro_pool::{Reason, Refusal};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::checks::Violation;
use super::search::Trial;
use crate::ladders::world::World;

mod hardships;

pub use hardships::Hardships;

const RUNGS: usize = 48;
const TOP: usize = RUNGS - 1;
/// Time for the relay to link up again, catch up, and hear from every builder.
const REST_S: u64 = 15;

pub struct Liars {
    world: World,
    deadline_height: u32,
    /// The builders must hold a rung this high, and may hold one this high.
    owed: usize,
    allowed: usize,
    /// Whether the liar has had its halfway since the last block.
    has_had_its_say: bool,
    is_refusing: bool,
    backups: Vec<Vec<u8>>,
    story: Vec<String>,
}

impl Trial for Liars {
    const TEST: &str = "among_liars";
    const STEPS: u64 = 16;

    fn new(seed: u64, _: bool) -> Self {
        Self::with(seed, |_| {})
    }

    fn step(&mut self, dice: u64) -> Result<(), Violation> {
        self.act(&mut SmallRng::seed_from_u64(dice));
        self.rest();
        self.check()
    }

    fn story(self) -> Vec<String> {
        self.story
    }
}

impl Liars {
    fn with(seed: u64, prepare: fn(&mut World)) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let builders = rng.random_range(3..=5);
        let mut world = World::new(builders, RUNGS, seed);
        prepare(&mut world);
        world.rig.delay = std::time::Duration::from_millis(*[0, 20, 150].choose(rng).unwrap());
        world.liar().price = rng.random_bool(0.7).then_some(FeeRate::new(50_000, 1));
        let (blocks, is_dear, is_cut_off) =
            (rng.random_range(0..6), rng.random(), rng.random_bool(0.5));
        world.set_wallet_linked(!is_cut_off);
        (0..blocks).for_each(|_| world.pass_over(is_dear));
        world.run_s(3);
        let deadline_height = blocks + rng.random_range(5..40);
        world.submit(deadline_height);
        world.set_wallet_linked(true);
        world.run_s(REST_S);
        let story = vec![format!(
            "{builders} builders, {blocks} blocks (dear: {is_dear}, missed: {is_cut_off}), \
             and a ladder for {deadline_height}"
        )];
        let (owed, allowed, has_had_its_say, is_refusing, backups) = Default::default();
        Self { world, deadline_height, owed, allowed, has_had_its_say, is_refusing, backups, story }
    }

    fn act(&mut self, rng: &mut SmallRng) {
        match rng.random_range(0..10) {
            0 => self.pass_over(rng),
            1 => self.pause_over_blocks(rng),
            2 | 3 => self.restart(rng),
            4 | 5 => self.change_the_lie(rng),
            6 | 7 => self.repeat(),
            _ => self.back_up_and_import(rng),
        }
    }

    fn rest(&mut self) {
        for _ in 0..REST_S {
            self.world.run_s(1);
            self.world.rig.repeat_lie();
        }
    }

    fn pass_over(&mut self, rng: &mut SmallRng) {
        let is_dear = rng.random();
        self.story.push(format!("  a block (dear: {is_dear})"));
        self.world.pass_over(is_dear);
        (self.owed, self.allowed) = (self.owed + 1, self.most() + 1);
        self.has_had_its_say = false;
        if self.world.height() + 2 >= self.deadline_height {
            (self.owed, self.allowed) = (TOP, TOP);
        }
    }

    /// The builders' reports then arrive before the blocks that they follow.
    fn pause_over_blocks(&mut self, rng: &mut SmallRng) {
        self.story.push("  the relay is paused for".into());
        self.world.rig.hosts[self.world.wallet].is_paused = true;
        (0..rng.random_range(1..4)).for_each(|_| self.pass_over(rng));
        self.world.run_ms(rng.random_range(0..3_000));
        self.world.rig.hosts[self.world.wallet].is_paused = false;
    }

    fn restart(&mut self, rng: &mut SmallRng) {
        let (wallet, loses_chain) = (self.world.wallet, rng.random_bool(0.3));
        let silent = 0..rng.random_range(0..wallet);
        self.story.push(format!("  a restart (chain lost: {loses_chain}, slow: {silent:?}) over"));
        self.world.rig.kill(wallet, 0);
        if loses_chain {
            self.world.rig.hosts[wallet].chain = Arc::default();
        }
        (0..rng.random_range(0..3)).for_each(|_| self.pass_over(rng));
        self.world.run_s(1);
        silent.clone().for_each(|host| self.world.rig.hosts[host].is_paused = true);
        self.world.rig.start(wallet);
        self.world.run_ms(rng.random_range(0..12_000));
        silent.for_each(|host| self.world.rig.hosts[host].is_paused = false);
    }

    fn change_the_lie(&mut self, rng: &mut SmallRng) {
        let refusal = Refusal::new(Reason::InsufficientFee, "");
        let guess = self.world.rungs.choose(rng).expect("there is a rung").txid();
        let (told, refusal) = match rng.random_range(0..4) {
            0 => ("stops refusing", None),
            1 => ("names a rung", Some(Refusal { conflicts: vec![guess], ..refusal })),
            _ => ("asks for one sat more", Some(Refusal { shortfall_sat: Some(1), ..refusal })),
        };
        self.story.push(format!("  the liar {told}"));
        self.is_refusing = refusal.is_some();
        self.world.liar().refusal = refusal;
    }

    fn repeat(&mut self) {
        self.story.push("  the wallet repeats the ladder".into());
        self.world.submit(self.deadline_height);
    }

    fn back_up_and_import(&mut self, rng: &mut SmallRng) {
        self.story.push("  a backup, and an import of any so far".into());
        let export = self.world.listed().export().expect("the disk works").expect("it is saved");
        self.backups.push(export.bytes);
        let import = Import::decode(self.backups.choose(rng).expect("there is one"));
        self.world
            .rig
            .call(self.world.wallet, Call::Import(Box::new(import.expect("it is whole"))));
    }

    /// Between two blocks, the liar's word can take the ladder halfway from where the first left it.
    fn most(&self) -> usize {
        let allowed = self.allowed.min(TOP);
        if self.is_refusing && !self.has_had_its_say {
            (allowed + TOP).div_ceil(2)
        } else {
            allowed
        }
    }

    fn check(&mut self) -> Result<(), Violation> {
        let rung = self.world.rung_at(0);
        self.story.push(format!("Rung {rung:?} at height {}", self.world.height()));
        let most = self.most();
        let kind = match rung {
            Some(rung) if rung > most => "a ladder overpays",
            Some(rung) if rung >= self.owed.min(TOP) => {
                self.has_had_its_say |= rung > self.allowed;
                (self.owed, self.allowed) = (rung, if self.has_had_its_say { most } else { rung });
                return Ok(());
            }
            _ => "a builder lacks the rung that is called for",
        };
        let detail = format!("rungs {} to {most} would do, and it is {rung:?}", self.owed);
        Err(Violation { kind: kind.into(), detail })
    }
}
