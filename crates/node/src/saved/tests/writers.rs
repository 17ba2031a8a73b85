//! Random histories of one channel on three nodes, behind two gateways whose clocks are wrong.
//!
//! Calls are lost or late, gateways restart, a disk is emptied or rolled back, and old backups are
//! restored. The gateways here are naive stand-ins, which make one call at a time.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::copies::rig;
use super::*;
use crate::{LadderSubmission, Mark, Query};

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
    /// That of its last try.
    mark: Mark,
    /// What its gateway had heard of.
    heard: Vec<Mark>,
    is_acknowledged: bool,
    /// The disks that were lost before it.
    losses: u32,
}

struct World {
    rng: ChaCha8Rng,
    nodes: [Rig; 3],
    /// The last call of each.
    gateways: [Mark; 2],
    /// Whether they trade ticks with the nodes. Those of earlier versions do not.
    has_hearsay: bool,
    /// What each has heard from the nodes since its start.
    heard: [Vec<Mark>; 2],
    late: Vec<(usize, Request, GivenStamp)>,
    backups: Vec<Vec<u8>>,
    made: Vec<Made>,
    losses: u32,
    may_lose_disk: bool,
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

    fn is_open_on(self, node: &Rig) -> bool {
        let names: BTreeSet<Txid> = match self.request() {
            Request::Submit(it) => it.txs.iter().map(Tx::txid).collect(),
            Request::Ladder(it) => it.parents.iter().chain(&it.children).map(Tx::txid).collect(),
            _ => return false,
        };
        node.list(Query::default(), 100).iter().filter(|it| it.state.is_some()).any(|it| {
            let export = it.export().unwrap().unwrap();
            BTreeSet::from_iter(export.txids.into_iter().chain(export.rungs)) == names
        })
    }
}

impl World {
    fn restart_gateway(&mut self, index: usize) {
        self.gateways[index] =
            Mark { writer: self.rng.random(), tick: self.rng.random_range(0..1 << 50) };
        self.heard[index].clear();
    }

    fn call(&mut self, act: Act, gateway: usize) {
        let (mut above, mut seen, mut copies) = (0, self.heard[gateway].clone(), 0);
        let reach = [0.5, 0.8, 1.0].choose(&mut self.rng).copied().unwrap();
        for _ in 0..4 {
            self.gateways[gateway].tick += 1;
            let (mark, mut is_overruled) = (self.gateways[gateway], false);
            let stamp = Stamp(mark.tick.max(above));
            let given = GivenStamp { stamp, mark: Some(mark), seen: seen.clone().into() };
            copies = 0;
            for (index, node) in self.nodes.iter_mut().enumerate() {
                if !self.rng.random_bool(reach) {
                    self.late.push((index, act.request(), given.clone()));
                    continue;
                }
                match node.answer(act.request(), Some(given.clone())) {
                    Reply::LaterStamp(Stamp(stamp), marks) => {
                        let lead = if self.has_hearsay { mark.tick + 2 } else { 0 };
                        (above, is_overruled) = (above.max(stamp + 1).max(lead), true);
                        seen.extend(marks);
                    }
                    Reply::Judged(it) => copies += usize::from(it.is_ok()),
                    Reply::Ladder(it) => {
                        copies += usize::from(it.is_ok_and(|it| it.verdict.is_ok()))
                    }
                    _ => copies += 1,
                }
            }
            if !is_overruled {
                break;
            }
            copies = 0;
        }
        let is_acknowledged = copies >= if act == Act::AbandonParent { 3 } else { 2 };
        let (mark, heard) = (self.gateways[gateway], self.heard[gateway].clone());
        self.made.push(Made { act, mark, heard, is_acknowledged, losses: self.losses });
    }

    fn share_marks(&mut self, node: usize, gateway: usize) {
        let news = [&[self.gateways[gateway]], &*self.heard[gateway]].concat();
        self.heard[gateway].extend(self.nodes[node].saved.share_marks(&news));
    }

    fn fault(&mut self) {
        let index = self.rng.random_range(0..3);
        match self.rng.random_range(0..if self.has_hearsay { 12 } else { 8 }) {
            0 => self.restart_gateway(index % 2),
            1 => self.backups.extend(self.nodes[index].exports()),
            2 => _ = self.backups.choose(&mut self.rng).map(|it| self.nodes[index].import(it)),
            3 if self.may_lose_disk => {
                (self.nodes[index], self.may_lose_disk) = (rig(), false);
                self.losses += 1;
            }
            4 => self.nodes[index].restart(),
            5 => self.repair(),
            choice @ 6..10 if self.has_hearsay => self.share_marks(index, choice % 2),
            _ => {
                self.late.shuffle(&mut self.rng);
                if let Some((index, request, given)) = self.late.pop() {
                    self.nodes[index].answer(request, Some(given));
                }
            }
        }
    }

    fn repair(&mut self) {
        self.may_lose_disk = true;
        for _ in 0..4 {
            if self.nodes.iter().all(|it| it.digests() == self.nodes[0].digests()) {
                return;
            }
            let mut all: Vec<_> = self.nodes.iter().flat_map(Rig::exports).collect();
            for node in &mut self.nodes {
                all.shuffle(&mut self.rng);
                all.iter().for_each(|bytes| _ = node.import(bytes));
            }
        }
        panic!("the repair does not end");
    }

    /// Returns how many records had to be open, and how many had to be ended.
    fn judge(&self, seed: u64) -> [usize; 2] {
        let mut judged = [0; 2];
        for (at, it) in self.made.iter().enumerate().filter(|it| it.1.act != Act::AbandonParent) {
            let is_open = self.nodes.each_ref().map(|node| it.act.is_open_on(node));
            let story = || format!("seed {seed}, call {at}, open on {is_open:?}: {:#?}", self.made);
            assert!(is_open == [is_open[0]; 3], "the nodes differ: {}", story());
            if it.is_acknowledged && !self.made[at..].iter().any(|later| later.act.ends(it.act)) {
                assert!(is_open[0], "it is lost: {}", story());
                judged[0] += 1;
            }
            let mut saves = (0..self.made.len()).filter(|other| self.made[*other].act == it.act);
            // A child goes on by itself when only its parent is replaced.
            let was_made = |act| self.made.iter().any(|made| made.act == act);
            let may_be_left = matches!(it.act, Act::Lone(fee_sat) if was_made(Act::Package(fee_sat)) && was_made(Act::Payment));
            if !may_be_left && saves.all(|other| self.is_ended(other)) {
                assert!(!is_open[0], "it is back: {}", story());
                judged[1] += 1;
            }
        }
        judged
    }

    /// Whether a later call has ended this one, and must have seen it.
    fn is_ended(&self, at: usize) -> bool {
        let it = &self.made[at];
        let enders = self.made[at..].iter().filter(|later| later.act.ends(it.act));
        enders.filter(|later| later.is_acknowledged).any(|later| {
            let [was_sure, was_kept] = [it.is_acknowledged, it.losses == later.losses];
            let reaches = |mark: &Mark| mark.writer == it.mark.writer && *mark >= it.mark;
            later.heard.iter().chain([&later.mark]).any(reaches)
                || if later.act == Act::AbandonParent { was_sure } else { was_sure && was_kept }
        })
    }
}

#[test]
fn whatever_the_clocks_say_nothing_acknowledged_is_lost_and_nothing_ended_comes_back() {
    run(false, 4, 300);
}

#[test]
fn hearsay_loses_nothing_acknowledged_and_ends_all_that_was_heard_of() {
    run(true, 6, 1_000);
}

/// Each call is followed by fewer than `faults`.
fn run(has_hearsay: bool, faults: i32, seeds: u64) {
    let seeds = std::env::var("FERRO_STEPS").map_or(seeds, |it| it.parse().unwrap());
    let mut judged = [0; 2];
    for seed in 0..seeds {
        let mut world = World {
            rng: ChaCha8Rng::seed_from_u64(seed),
            nodes: [(); 3].map(|()| rig()),
            gateways: Default::default(),
            has_hearsay,
            heard: Default::default(),
            late: Vec::new(),
            backups: Vec::new(),
            made: Vec::new(),
            losses: 0,
            may_lose_disk: true,
        };
        (0..2).for_each(|index| world.restart_gateway(index));
        for step in 0..world.rng.random_range(2..9) {
            let (act, gateway) = (Act::draw(&mut world.rng, step), world.rng.random_bool(0.3));
            world.call(act, gateway.into());
            (0..world.rng.random_range(0..faults)).for_each(|_| world.fault());
        }
        world.repair();
        judged.iter_mut().zip(world.judge(seed)).for_each(|(sum, more)| *sum += more);
    }
    assert!(judged.iter().all(|count| *count > seeds as usize / 2), "{judged:?}");
}
