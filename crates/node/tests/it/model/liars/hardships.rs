//! The same ladder, with a liar that nags, copies, false starts, failing disks and refills. Its rungs have real signatures.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use ferro_chain::ChainView;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, Import, LadderSubmission, Reply, SavedReply, Submission};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Liars, TOP};
use crate::ladders::exports;
use crate::ladders::world::World;
use crate::model::checks::Violation;
use crate::model::search::Trial;
use crate::rig::Health;

/// Other wallets' records, which take a slow node half a minute to verify.
static OTHERS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| exports(300));
const SIGNATURE_TIME: Duration = Duration::from_millis(100);

pub struct Hardships(Liars);

impl Trial for Hardships {
    const TEST: &str = "a_ladder_bears_hardships";
    const STEPS: u64 = 5;

    fn new(seed: u64, _: bool) -> Self {
        let mut liars = Liars::with(seed, World::sign_rungs);
        liars.world.liar().nags = true;
        if seed.is_multiple_of(2) {
            liars.change_the_lie(&mut SmallRng::seed_from_u64(seed));
        }
        Self(liars)
    }

    fn step(&mut self, dice: u64) -> Result<(), Violation> {
        let rng = &mut SmallRng::seed_from_u64(dice);
        // Some steps leave nothing to test, so they come last. The low bits of the dice count the steps.
        let is_last = u64::from(dice as u16) == Self::STEPS - 1;
        match rng.random_range(0..10) {
            0 if is_last => self.submit_on_a_remembered_parent()?,
            1..5 if is_last => self.meet_deadline_with_a_full_disk(),
            _ if is_last => self.meet_deadline_in_a_refill(),
            0 => self.pass_over_a_copy(rng),
            1 => self.stop_on_a_mended_disk(rng)?,
            2 => self.start_falsely(rng),
            3 => self.import_a_later_copy(),
            _ => self.0.act(rng),
        }
        self.0.rest();
        self.check_news()?;
        self.0.check()
    }

    fn story(self) -> Vec<String> {
        self.0.story
    }
}

impl Hardships {
    /// A higher rung comes by gossip, as if another node held the ladder too.
    fn show_copy(&mut self, rng: &mut SmallRng) {
        let Liars { world, owed, allowed, story, .. } = &mut self.0;
        let rung = TOP.min(*owed + rng.random_range(1..4));
        story.push(format!("  a copy's rung {rung}"));
        (*owed, *allowed) = (rung, rung.max(*allowed));
        world.rig.push_as_stranger(world.wallet, &[vec![world.rungs[rung].clone()]]);
        world.run_ms(rng.random_range(1_000..9_000));
        world.rig.dismiss_strangers();
    }

    fn pass_over_a_copy(&mut self, rng: &mut SmallRng) {
        self.show_copy(rng);
        self.0.pass_over(rng);
    }

    /// The node's own backup would tell it nothing new, and would not be saved.
    fn import_a_later_copy(&mut self) {
        self.0.story.push("  an import from a node to which the wallet has repeated it".into());
        let (world, mut other) = (&mut self.0.world, World::new(1, 0, 0));
        other.rungs.clone_from(&world.rungs);
        other.run_ms((world.rig.now - other.rig.now).as_millis() as u64);
        other.submit(self.0.deadline_height);
        let copy = other.listed().export().expect("the disk works").expect("it is saved");
        let import = Import::decode(&copy.bytes).expect("it is whole");
        world.rig.call(world.wallet, Call::Import(Box::new(import)));
    }

    fn stop_on_a_mended_disk(&mut self, rng: &mut SmallRng) -> Result<(), Violation> {
        self.0.story.push("  a disk that is mended just before a stop, and has missed".into());
        let wallet = self.0.world.wallet;
        self.0.world.rig.hosts[wallet].saved.health = Health::ReadOnly;
        self.show_copy(rng);
        let world = &mut self.0.world;
        let rung = |world: &World| world.listed().ladder.map(|ladder| ladder.rung);
        let before = rung(world);
        world.rig.hosts[wallet].saved.health = Health::Sound;
        world.rig.stop(wallet);
        world.rig.start(wallet);
        if rung(world) < before {
            let detail = format!("it was {before:?}, and is {:?}", rung(world));
            return Err(Violation { kind: "a stop loses a rung".into(), detail });
        }
        Ok(())
    }

    fn start_falsely(&mut self, rng: &mut SmallRng) {
        self.0
            .story
            .push("  a lost chain, and a start that is wrongly declared ready, over".into());
        let wallet = self.0.world.wallet;
        self.0.world.rig.kill(wallet, 0);
        self.0.world.rig.hosts[wallet].chain = Arc::default();
        (0..rng.random_range(0..3)).for_each(|_| self.0.pass_over(rng));
        let world = &mut self.0.world;
        world.run_s(1);
        (0..wallet).for_each(|builder| world.rig.hosts[builder].is_paused = true);
        world.rig.start(wallet);
        world.rig.assume_ready(wallet);
        world.run_ms(rng.random_range(100..900));
        (0..wallet).for_each(|builder| world.rig.hosts[builder].is_paused = false);
    }

    /// The tip stops only after more blocks than there are rungs, so the ladder sits those out.
    fn meet_deadline_with_a_full_disk(&mut self) {
        self.0.story.push("  the chain's disk fills, the tip stops, and the deadline comes".into());
        let world = &mut self.0.world;
        world.rig.delay = Duration::ZERO;
        world.rig.call(world.wallet, Call::Abandon(world.parent.txid()));
        world.run_s(1);
        world.rig.hosts[world.wallet].chain.set_full(true);
        while world.rig.node(world.wallet).chain().tip().height == world.height() {
            world.pass_over(false);
        }
        world.submit(world.height() + 3);
        world.run_s(1);
        world.pass_over(false);
        (self.0.owed, self.0.allowed) = (TOP, TOP);
    }

    fn submit_on_a_remembered_parent(&mut self) -> Result<(), Violation> {
        self.0.story.push("  a second ladder, whose top rung needs a refused payment".into());
        let World { rig, wallet, .. } = &mut self.0.world;
        let [parent, free] =
            [90, 91].map(|coin| TxBuilder::new([Utxo::genesis(coin)]).anchor().build());
        let payment = Submission { txs: vec![free.clone()], max_feerate: None, by_courier: false };
        rig.call(*wallet, Call::Submit(payment));
        let coins = [Utxo::anchor_of(&parent), Utxo::genesis(92), Utxo::anchor_of(&free)];
        let child = |count: usize, fee_sat| {
            TxBuilder::new(coins[..count].to_vec()).fee_sat(fee_sat).build()
        };
        let (parents, children) = (vec![parent], vec![child(2, 2_000), child(3, 20_000)]);
        let id = rig.call(
            *wallet,
            Call::Ladder(LadderSubmission {
                parents,
                children,
                deadline_height: 1_000,
                rung_is_goal: false,
            }),
        );
        self.0.world.run_s(1);
        match self.0.world.rig.replies.iter().find(|reply| reply.0 == id) {
            Some((_, Reply::Saved(SavedReply::Ladder(Ok(it))))) if it.verdict.is_ok() => Ok(()),
            other => Err(Violation {
                kind: "a sound ladder is refused".into(),
                detail: format!("{other:?}"),
            }),
        }
    }

    fn meet_deadline_in_a_refill(&mut self) {
        self.0.story.push("  the relay loses its records, and is refilled at the deadline".into());
        let Liars { world, deadline_height, .. } = &mut self.0;
        let wallet = world.wallet;
        let ladder = world.listed().export().expect("the disk works").expect("it is saved").bytes;
        world.rig.kill(wallet, 0);
        world.rig.hosts[wallet].saved.wipe();
        while world.height() + 2 < *deadline_height {
            world.pass_over(false);
        }
        world.rig.start(wallet);
        world.run_s(super::REST_S);
        world.rig.hosts[wallet].signature_time = SIGNATURE_TIME;
        for bytes in OTHERS.iter().chain([&ladder]) {
            let import = Import::decode(bytes).expect("it is whole");
            world.rig.call(wallet, Call::Import(Box::new(import)));
        }
        (self.0.owed, self.0.allowed) = (TOP, TOP);
    }

    /// Each event names every rung, and the relay has every builder's price.
    fn check_news(&mut self) -> Result<(), Violation> {
        let World { rig, wallet, parent, rungs, .. } = &mut self.0.world;
        let names = Vec::from_iter(rungs.iter().map(|rung| rung.txid()));
        let mut events = std::mem::take(&mut rig.hosts[*wallet].events);
        events.retain(|event| event.txids.contains(&parent.txid()));
        let reports = rig.node(*wallet).report_count();
        let (kind, detail) =
            match events.iter().find(|event| event.children.as_deref() != Some(&names)) {
                Some(event) => ("an event does not name every rung", format!("{event:?}")),
                None if reports < *wallet => {
                    ("a builder's report is lost", format!("{reports} are left"))
                }
                None => return Ok(()),
            };
        Err(Violation { kind: kind.into(), detail })
    }
}
