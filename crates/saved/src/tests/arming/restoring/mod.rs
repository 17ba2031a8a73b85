//! Restores leave what one node would hold that had got the same calls, in any order and with any clocks.
//!
//! A store takes calls and several backups, loses its disk or gets an old one, takes more calls, and is given those
//! backups. `RESTORE_SEEDS=0..5000` runs more histories.

mod model;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::LadderSubmission;
use model::Thing::{Funded, Justice, Ladder, Payment};
use model::{Call, Model, Thing};

const THINGS: [Thing; 8] = [
    Justice(3_000),
    Justice(9_000),
    Justice(30_000),
    Funded(6_000),
    Payment(2_500),
    Payment(8_000),
    Ladder(2_000, 15_000),
    Ladder(12_000, 20_000),
];

struct World {
    rng: ChaCha8Rng,
    is_group: bool,
    things: Vec<Thing>,
    /// Those that were acknowledged.
    calls: Vec<Call>,
    story: Vec<String>,
}

impl Thing {
    /// Its transaction, or its rungs.
    fn txs(self) -> Vec<Tx> {
        let output = Utxo::of(&cheat(), 0);
        match self {
            Justice(fee_sat) => vec![justice(fee_sat).build()],
            Funded(fee_sat) => vec![spend(&[output, coin(1)], fee_sat).build()],
            Payment(fee_sat) => vec![spend(&[coin(1)], fee_sat).build()],
            Ladder(lowest, highest) => [lowest, highest].map(|it| justice(it).build()).into(),
        }
    }
}

impl Call {
    /// Returns whether it was acknowledged.
    fn make(self, rig: &mut Rig) -> bool {
        let request = match self {
            Self::Submit(thing, has_cheat) => {
                let (parents, children) = (Vec::from_iter(has_cheat.then(cheat)), thing.txs());
                match thing {
                    Ladder(..) => Request::Ladder(LadderSubmission {
                        parents,
                        children,
                        deadline_height: 500,
                        rung_is_goal: false,
                    }),
                    _ => {
                        let txs = [parents, children].concat();
                        Request::Submit(Submission { txs, max_feerate: None, by_courier: true })
                    }
                }
            }
            Self::Abandon(thing) => Request::Abandon(thing.txs()[0].txid()),
            _ => {
                match self {
                    Self::Arm(thing @ Ladder(..)) => rig.arm(Arming {
                        txs: Vec::new(),
                        ladder: Some((thing.txs(), 500)),
                        funding: Some(coin(0).outpoint),
                        rung_is_goal: false,
                    }),
                    Self::Arm(thing) => rig.arm(package(&thing.txs()[0])),
                    Self::Watch(is_on) => rig.change(if is_on { watch() } else { unwatch() }),
                    Self::Disarm => rig.change(disarm()),
                    Self::Cheat => rig.mine_the_cheat(),
                    _ => {}
                }
                return true;
            }
        };
        let reply = rig.answer(request);
        reply.refusal().is_none() && !matches!(reply, Reply::Abandoned(Err(_)))
    }
}

impl World {
    fn call(&mut self, rig: &mut Rig, most: usize) {
        self.look_for_parent(rig);
        for _ in 0..self.rng.random_range(0..=most) {
            let thing = *self.things.choose(&mut self.rng).unwrap();
            let (is_payment, has_cheated) =
                (matches!(thing, Payment(_)), rig.chain.tip().height > 0);
            let call = match self.rng.random_range(0..14) {
                0..4 if !is_payment => Call::Arm(thing),
                4..6 => Call::Abandon(thing),
                6 => Call::Disarm,
                7 => Call::Watch(self.rng.random()),
                8 | 9 if !has_cheated => Call::Cheat,
                _ => Call::Submit(thing, !is_payment && !has_cheated),
            };
            if call.make(rig) {
                self.calls.push(call);
                self.story.push(format!("{call:?}"));
            }
            rig.finish();
            self.look_for_parent(rig);
        }
    }

    fn look_for_parent(&mut self, rig: &Rig) {
        let is_there = rig.pool.contains(&cheat().txid()) || rig.chain.tip().height > 0;
        self.calls.extend(is_there.then_some(Call::Parent));
    }

    /// Starts it again with an empty pool, and with a clock that may be minutes fast or slow.
    fn restart(&mut self, rig: &mut Rig) {
        rig.skew =
            Duration::from_secs(*[0, 600, 600, 600, 1_200, 1_200].choose(&mut self.rng).unwrap());
        self.story.push(format!("clock {:?}", rig.skew));
        rig.restart();
        self.is_group.then(|| rig.lead(true));
        rig.finish();
    }

    fn empty(&self) -> Rig {
        Rig { skew: Duration::from_secs(600), ..if self.is_group { Rig::leader() } else { rig() } }
    }

    /// Another node, which has had the first `count` calls, and is then started beside the key of `rig`.
    fn old_disk(&mut self, count: usize, rig: &Rig) -> Rig {
        let mut old = self.empty();
        for call in &self.calls[..count] {
            assert!(call.make(&mut old));
            old.finish();
        }
        old.disk.raise_ceiling(rig.disk.ceiling());
        old.now = old.now.max(rig.now);
        self.restart(&mut old);
        if old.chain.tip().height < rig.chain.tip().height {
            old.mine_the_cheat();
        }
        old
    }

    fn judge(&self, rig: &mut Rig, models: &[Model], when: &str) -> Result<Vec<bool>, String> {
        let held = Vec::from_iter(self.things.iter().map(|it| rig.state(&it.txs()[0]).is_some()));
        let story = self.story.join(", ");
        for (thing, is_held) in self.things.iter().zip(&held) {
            if models.iter().all(|model| model.holds(*thing) != *is_held) {
                let fate = if *is_held { "back" } else { "lost" };
                return Err(format!("{thing:?} is {fate} {when}: {story}"));
            }
        }
        let is_right = (rig.rows().0 > 0) == models[0].is_watched;
        is_right.then_some(held).ok_or_else(|| format!("the watch is wrong {when}: {story}"))
    }
}

impl Drop for World {
    fn drop(&mut self) {
        // The audit knows neither the seed nor the story.
        std::thread::panicking().then(|| eprintln!("{}", self.story.join(", ")));
    }
}

fn run(seed: u64) -> Result<(), String> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let things = THINGS.choose_multiple(&mut rng, 1 + seed as usize % 3).copied().collect();
    let (calls, story) = (Vec::new(), vec![format!("SEED {seed}")]);
    let mut world = World { rng, is_group: seed % 2 == 1, things, calls, story };
    let mut first = world.empty();
    world.call(&mut first, 2);
    let shared = world.calls.len();
    world.story.push("COPY".into());
    let (mut home, mut backups) = (world.old_disk(shared, &first), Vec::new());
    for number in 0..2 {
        world.call(&mut home, 3);
        backups.push((number, world.calls.len(), home.backup()));
        world.story.push(format!("BACKUP {number}"));
    }
    let kept = if world.rng.random() { shared } else { 0 };
    world.story.push(format!("BACK TO {kept}"));
    let (mut rig, lost) = (world.old_disk(kept, &home), world.calls.len());
    world.calls.push(Call::Restored(kept));
    backups.push(backups.choose(&mut world.rng).unwrap().clone());
    backups.shuffle(&mut world.rng);
    for (number, count, backup) in &backups {
        world.call(&mut rig, 2);
        world.story.push(format!("RESTORE {number}"));
        rig.restore(backup);
        world.calls.push(Call::Restored(*count));
    }

    let models = Vec::from_iter(Model::outcomes(&world.calls, lost));
    let held = world.judge(&mut rig, &models, "after the restores")?;
    world.restart(&mut rig);
    let mut next = world.old_disk(0, &rig);
    next.restore(&rig.backup());
    for (rig, when) in [(&mut rig, "after a restart"), (&mut next, "in the next backup")] {
        if world.judge(rig, &models, when)? != held {
            return Err(format!("it has changed {when}: {}", world.story.join(", ")));
        }
    }
    Ok(())
}

#[test]
fn restores_leave_what_one_node_would_hold() {
    let range = std::env::var("RESTORE_SEEDS").unwrap_or("0..600".into());
    let (start, end) = range.split_once("..").expect("a range");
    let once_failed = [10_343, 11_233, 11_254, 13_642].into_iter().filter(|_| start == "0");
    let seeds = (start.parse().unwrap()..end.parse().unwrap()).chain(once_failed);
    let failures = Vec::from_iter(seeds.filter_map(|it| Some(format!("{it}: {}", run(it).err()?))));
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn restores_leave_the_same_when_few_records_are_kept_and_hints_are_often_wrong() {
    crate::cramped::Room::cramp();
    restores_leave_what_one_node_would_hold();
}
