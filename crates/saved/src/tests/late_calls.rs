//! Random histories of one channel on a lone node or a leader, behind two routers.
//!
//! Calls are late or doubled, the node restarts with a wrong clock, and old backups are merged into it. The
//! routers here are naive stand-ins, which make one call at a time.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::copies::rig;
use super::*;
use crate::{LadderSubmission, PackageId, Query};

/// Every child spends the same output of one parent, and is named by its fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Act {
    /// A rival of the parent, which pays more than that and less than any child.
    Payment,
    Package(u64),
    Lone(u64),
    Ladder(u64, u64),
    AbandonParent,
}

/// A call that is over.
#[derive(Debug)]
struct Made {
    act: Act,
    is_acknowledged: bool,
}

struct World {
    rng: ChaCha8Rng,
    node: Rig,
    /// The highest index that each router knows.
    known: [u64; 2],
    /// Tries that are still on their way.
    late: Vec<(Act, u64)>,
    backups: Vec<Vec<u8>>,
    made: Vec<Made>,
}

impl Act {
    fn draw(rng: &mut ChaCha8Rng, step: u64) -> Self {
        let fee_sat = 2_000 * rng.random_range(step / 2 + 1..step + 3);
        match rng.random_range(0..9) {
            0 | 1 => Self::Payment,
            2..5 => Self::Package(fee_sat),
            5 => Self::Lone(fee_sat),
            6 | 7 => Self::Ladder(fee_sat, fee_sat + 2_000 * rng.random_range(1..3)),
            _ => Self::AbandonParent,
        }
    }

    fn request(self) -> Request {
        let parent = spend(&[coin(0)], 200).outputs(2).build();
        let child = |fee_sat| spend(&[Utxo::of(&parent, 0)], fee_sat).build();
        let txs = match self {
            Self::Payment => vec![spend(&[coin(0)], 1_000).build()],
            Self::Package(fee_sat) => vec![parent.clone(), child(fee_sat)],
            Self::Lone(fee_sat) => vec![child(fee_sat)],
            Self::Ladder(low, high) => {
                let (children, parents) = (vec![child(low), child(high)], vec![parent]);
                return Request::Ladder(LadderSubmission {
                    parents,
                    children,
                    deadline_height: 99,
                    rung_is_goal: false,
                });
            }
            Self::AbandonParent => return Request::Abandon(parent.txid()),
        };
        Request::Submit(Submission { txs, max_feerate: None, by_courier: true })
    }

    /// The rules of the specification, for these few transactions.
    fn ends(self, earlier: Self) -> bool {
        use Act::*;
        match (self, earlier) {
            (Payment | AbandonParent, it) => matches!(it, Package(_) | Ladder(..)),
            (Package(_) | Ladder(..), Payment) => true,
            (Package(new) | Lone(new) | Ladder(_, new), Package(old) | Lone(old)) => new > old,
            (Package(new) | Lone(new) | Ladder(_, new), Ladder(low, high)) => {
                new > low && new != high
            }
            _ => false,
        }
    }

    /// The same wish with all its members.
    fn with_parent(self) -> Self {
        if let Self::Lone(fee_sat) = self { Self::Package(fee_sat) } else { self }
    }

    fn is_open_on(self, node: &Rig) -> bool {
        let names: BTreeSet<Txid> = match self.request() {
            Request::Submit(it) => it.txs.iter().map(Tx::txid).collect(),
            Request::Ladder(it) => it.parents.iter().chain(&it.children).map(Tx::txid).collect(),
            _ => return false,
        };
        node.list(Query::default(), 100).iter().filter(|listed| listed.state.is_some()).any(
            |listed| {
                let export = listed.export().unwrap().unwrap();
                BTreeSet::from_iter(export.txids.into_iter().chain(export.rungs)) == names
            },
        )
    }
}

impl World {
    fn call(&mut self, act: Act, router: usize) {
        let is_acknowledged = loop {
            let after = self.known[router];
            self.late.extend(self.rng.random_bool(0.4).then_some((act, after)));
            if self.rng.random_bool(0.2) {
                break false;
            }
            let reply = self.node.answer_after(after, act.request());
            self.known[router] = self.node.saved.highest_index();
            match reply {
                Reply::Void { .. } => {}
                Reply::Judged(verdict) => break verdict.is_ok(),
                Reply::Ladder(ladder) => break ladder.is_ok_and(|ladder| ladder.verdict.is_ok()),
                other => break matches!(other, Reply::Abandoned(Ok(()))),
            }
        };
        self.made.push(Made { act, is_acknowledged });
    }

    fn fault(&mut self) {
        match self.rng.random_range(0..6) {
            0 => self.backups.extend(self.node.exports()),
            1 | 2 => _ = self.backups.choose(&mut self.rng).map(|bytes| self.node.import(bytes)),
            3 => {
                self.node.skew = Duration::from_secs(self.rng.random_range(0..1 << 30));
                self.node.restart();
                self.node.settle();
            }
            _ => {
                self.late.shuffle(&mut self.rng);
                self.late.pop().map(|(act, after)| self.node.answer_after(after, act.request()));
            }
        }
    }

    /// Returns how many records had to be open on `node`, and how many had to be ended.
    fn judge(&self, node: &Rig, seed: u64) -> [usize; 2] {
        let mut judged = [0; 2];
        for (at, made) in self.made.iter().enumerate() {
            let is_open = made.act.is_open_on(node);
            // A child has the parent that any call has given it.
            let whole = made.act.with_parent();
            let may_be_whole = matches!(made.act, Act::Lone(_))
                && self.made.iter().any(|other| other.act == whole);
            let may_end = |later: &Made| {
                (later.act.ends(made.act) || may_be_whole && later.act == Act::AbandonParent)
                    && !self.must_repeat(later.act, at)
            };
            let story = || format!("seed {seed}, call {at}: {:?}", self.made);
            if made.act == Act::AbandonParent {
                continue;
            }
            if made.is_acknowledged && !self.made[at..].iter().any(may_end) {
                assert!(
                    is_open || may_be_whole && whole.is_open_on(node),
                    "it is lost: {}",
                    story()
                );
                judged[0] += 1;
            }
            let mut saves = (0..self.made.len()).filter(|other| {
                self.made[*other].act == made.act || self.made[*other].act.with_parent() == made.act
            });
            // A child goes on by itself when only its parent is replaced.
            let was_made = |act| self.made.iter().any(|made| made.act == act);
            let may_be_left = was_made(Act::Payment)
                && matches!(made.act, Act::Lone(fee_sat) if was_made(Act::Package(fee_sat)));
            if !may_be_left && saves.all(|other| self.is_ended(other)) {
                assert!(!is_open, "it is back: {}", story());
                judged[1] += 1;
            }
        }
        judged
    }

    fn is_ended(&self, at: usize) -> bool {
        let ends_it = |(nth, later): (usize, &Made)| {
            later.is_acknowledged && later.act.ends(self.made[at].act) && !self.may_repeat(nth, at)
        };
        self.made.iter().enumerate().skip(at).any(ends_it)
    }

    /// Whether the `nth` call may repeat one from before `at`. It then ends nothing that came in between.
    fn may_repeat(&self, nth: usize, at: usize) -> bool {
        let act = self.made[nth].act;
        let is_same = |made: &Made| made.act.with_parent() == act.with_parent();
        let abandons = |made: &Made| {
            made.is_acknowledged && made.act == Act::AbandonParent && made.act.ends(act)
        };
        let start = self.made[..nth].iter().rposition(abandons).unwrap_or(0);
        act != Act::AbandonParent && self.made[start.min(at)..at].iter().any(is_same)
    }

    /// Whether every later call for the same must.
    fn must_repeat(&self, act: Act, at: usize) -> bool {
        let first =
            self.made[..at].iter().rposition(|made| made.is_acknowledged && made.act == act);
        first.is_some_and(|first| {
            self.made[first..].iter().all(|made| made.act != Act::AbandonParent)
        })
    }
}

fn lone_or_leader(is_lone: bool) -> Rig {
    if is_lone { rig() } else { Rig::leader() }
}

fn is_remainder(rig: &Rig, id: PackageId) -> bool {
    let listed = rig.list(Query { ids: Some([id].into()), ..Query::default() }, 1);
    listed[0].export().unwrap().unwrap().is_remainder
}

/// Shows `check` the end of each history.
fn run(seeds: u64, mut check: impl FnMut(&mut World, u64) -> [usize; 2]) {
    let seeds = std::env::var("FERRO_STEPS").map_or(seeds, |steps| steps.parse().unwrap());
    let mut judged = [0; 2];
    for seed in 0..seeds {
        let (known, late, backups, made) = Default::default();
        let (rng, node) = (ChaCha8Rng::seed_from_u64(seed), lone_or_leader(seed % 2 == 0));
        let mut world = World { rng, node, known, late, backups, made };
        for step in 0..world.rng.random_range(2..9) {
            let (act, router) = (Act::draw(&mut world.rng, step), world.rng.random_bool(0.3));
            world.call(act, router.into());
            (0..world.rng.random_range(0..6)).for_each(|_| world.fault());
        }
        judged.iter_mut().zip(check(&mut world, seed)).for_each(|(sum, more)| *sum += more);
    }
    assert!(judged.iter().all(|count| *count > seeds as usize / 2), "{judged:?}");
}

#[test]
fn whatever_the_clocks_say_nothing_acknowledged_is_lost_and_nothing_ended_comes_back() {
    run(1_300, |world, seed| world.judge(&world.node, seed));
}

#[test]
fn a_backup_restores_the_same_records_in_any_order_and_mixed_with_older_ones() {
    run(600, |world, seed| {
        let snapshot = world.node.saved.snapshot();
        let export = |place| snapshot.read(place).unwrap().export().unwrap().unwrap().bytes;
        let backup = Vec::from_iter((0..snapshot.count()).map(export));
        let live = |rig: &Rig| {
            Vec::from_iter(
                rig.summary().into_iter().filter_map(|(id, _, is_live)| is_live.then_some(id)),
            )
        };
        let mut judged = [0; 2];
        let mixed = [world.node.exports(), world.backups.clone()].concat();
        for (mut exports, is_mixed) in
            [(backup, false), (world.node.exports(), false), (mixed, true)]
        {
            let mut target = lone_or_leader(world.rng.random());
            target.skew = Duration::from_secs(1 << 30);
            exports.shuffle(&mut world.rng);
            target.import_all(&exports);
            let (mut restored, expected) = (live(&target), live(&world.node));
            // An old live copy leaves its parent behind if it meets a lone child before the bump that carried that.
            restored.retain(|record| {
                !is_mixed || expected.contains(record) || !is_remainder(&target, *record)
            });
            assert_eq!(restored, expected, "seed {seed}: {:?}", world.made);
            judged = world.judge(&target, seed);
        }
        judged
    });
}

#[test]
fn late_calls_and_backups_do_no_more_harm_when_few_records_are_kept_and_hints_are_often_wrong() {
    crate::cramped::Room::cramp();
    whatever_the_clocks_say_nothing_acknowledged_is_lost_and_nothing_ended_comes_back();
    a_backup_restores_the_same_records_in_any_order_and_mixed_with_older_ones();
}
