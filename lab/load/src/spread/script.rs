//! What every host of a run is told, and the traffic that follows from it.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use bitcoin::hashes::Hash;
use ferro_chain::BlockHash;
use ferro_launcher::Plan;
use ferro_measure::Setup;
use ferro_workload::{Class, FIRST_ATTACKER_COIN, Part, Profile, Submission, Terrain, Workload};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::LoadError;
use crate::hostile::HIGHEST_FLOOR;
use crate::hostile::hosts::Timetable;
use crate::watcher::GIVE_UP_US;

/// How many blocks a reorganization undoes.
pub(super) const DEPTH: u32 = 6;
/// How many blocks it adds to the chain in all, of which a rescue may be able to use none.
const REORG_BLOCKS: u32 = DEPTH + 2;

/// A reorganization is over, and has reached everyone, within this time of its start.
const REORG_REACH: Duration = Duration::from_secs(30);

/// A run, as all its hosts must describe it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Script {
    /// When the traffic starts, by the first builder's clock.
    pub start_unix_s: u64,
    /// The traffic of all hosts together.
    pub profile: Profile,
    /// The workload's seed.
    pub seed: u64,
    /// The first genesis coin to spend.
    pub first_coin: u32,
    /// How long the run goes on after the traffic, for the last packages and blocks to get around.
    pub settle: Duration,
    /// When the first builder begins six blocks that it will then undo.
    pub reorg_at: Option<Duration>,
    /// Whether the hosts that attack play the hostile benchmark.
    pub hostility: Option<Hostility>,
    /// Whether the mass exit has simulated signatures. The other rescues always have real ones.
    pub simulates_exits: bool,
    /// When the hosts that the plan calls `narrowed` are to have a narrow network.
    pub narrow: Option<Range<Duration>>,
    /// When those that it calls `cut-off` are to be cut off from the rest.
    pub cut: Option<Range<Duration>>,
}

/// The settings of a hostile run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hostility {
    /// How long before the start the pools begin to be filled.
    pub fill: Duration,
    /// How many channels close at once, with the second block.
    pub herd: u32,
    /// The size of the attacks.
    pub scale_percent: u32,
    /// How long after the run's end the split attacks begin.
    pub splits_after: Duration,
}

impl Script {
    pub(super) fn length(&self) -> Duration {
        self.profile.duration + self.settle
    }

    /// The last part of the run. A block that first shows in it need not have reached everyone.
    pub(super) fn quiet(&self) -> Duration {
        self.settle / 4
    }

    /// How long the builders are asked for a package, before it counts as never arriving.
    pub(super) fn patience_us(&self) -> u64 {
        GIVE_UP_US + self.cut.as_ref().map_or(0, |cut| (cut.end - cut.start).as_micros() as u64)
    }

    /// The moments of the run at which the builders' schedule has a block.
    pub(super) fn blocks(&self, plan: &Plan) -> impl Iterator<Item = Duration> {
        let interval_s = plan.block_interval().map(|interval| interval.as_secs());
        let is_due = move |after_s: &u64| {
            interval_s.is_some_and(|every_s| (self.start_unix_s + after_s).is_multiple_of(every_s))
        };
        (0..self.length().as_secs()).filter(is_due).map(Duration::from_secs)
    }

    /// Whether the script may have set its builder back at this time.
    pub(super) fn may_rewind(&self, at_us: u64) -> bool {
        let now = Duration::from_micros(at_us);
        self.reorg_at.is_some_and(|at| (at..at + REORG_REACH).contains(&now))
    }

    /// For a hostile run that starts at `start`.
    pub(super) fn timetable(&self, plan: &Plan, start: Instant) -> Option<Timetable> {
        let Hostility { fill, herd, scale_percent, splits_after } = self.hostility?;
        Some(Timetable {
            fill: start.checked_sub(fill).unwrap_or_else(Instant::now),
            start,
            end: start + self.profile.duration,
            settled: start + self.length(),
            splits: start + self.length() + splits_after,
            blocks: self.blocks(plan).map(|after| start + after).collect(),
            reorganization: self.reorg_at.map(|at| start + at),
            herd,
            scale_percent,
        })
    }

    /// The whole run's setup, but for the tip.
    pub(super) fn setup(&self, plan: &Plan) -> Result<Setup, LoadError> {
        Ok(Setup {
            unix_us: self.start_unix_s.saturating_mul(1_000_000),
            nodes: plan.nodes(),
            builders: plan.builders(),
            tip: BlockHash::all_zeros(),
            height: 0,
            alone: false,
            seed: self.seed,
            first_coin: self.first_coin,
            profile: self.profile.clone(),
            terrain: terrain(plan)?,
        })
    }

    /// Every timed package, numbered by its place in the list. No answer can change them, so a
    /// builder's observer knows what to look for without being told.
    pub(super) fn timed(&self, plan: &Plan) -> Result<Vec<Submission>, LoadError> {
        let coins = self.coins(plan, None)?;
        let workload =
            Workload::part(&self.profile, &terrain(plan)?, coins, self.seed, Part::Timed);
        // A cut may follow a storm, whose junk is then still in the pools.
        let floor =
            if self.hostility.is_some() || self.cut.is_some() { HIGHEST_FLOOR } else { 0.0 };
        let mut stand_ins = StandIns::of(plan, self.seed);
        let timed = workload
            .with_floor(floor)
            .with_ecdsa_rescues(true)
            .with_simulated_exits(self.simulates_exits)
            .map(|package| stand_ins.take_share(package))
            .filter(|package| package.eligible || package.class.is_rescue());
        Ok(timed
            .zip(0..)
            .map(|(package, id)| Submission {
                id,
                deadline_blocks: self.deadline_blocks(&package),
                by_gossip: package.is_package() && plan.lacks_courier(package.entry_node),
                ..package
            })
            .collect())
    }

    /// One host's other traffic from `joined` on, addressed by the nodes' places in its share.
    pub(super) fn untimed(
        &self,
        plan: &Plan,
        host: usize,
        timed: &[Submission],
        joined: Duration,
    ) -> Result<Option<Workload>, LoadError> {
        let cold: HashSet<_> =
            timed.iter().filter(|package| package.cold).map(|package| package.entry_node).collect();
        let entries = entry_nodes(plan);
        let is_used = |node| entries.binary_search(&node).is_ok() && !cold.contains(&node);
        let places = plan.share(host).into_iter().enumerate();
        let own: Vec<_> =
            places.filter(|(_, node)| is_used(node.index)).map(|place| place.0).collect();
        if own.is_empty() {
            return Ok(None);
        }
        let all = entries.iter().filter(|node| is_used(**node)).count();
        let share = (own.len() + plan.hosts()[host].stands_in) as f64 / (all + absent(plan)) as f64;
        let part = Part::Untimed { host, share, from: joined };

        // An earlier attempt spent under its share of the coins for the time that has passed.
        let coins = self.coins(plan, Some(host))?;
        let passed = joined.div_duration_f64(self.profile.duration).min(1.0);
        let coins = coins.start + (coins.len() as f64 * passed) as u32..coins.end;
        let terrain = Terrain { entry_nodes: own, ..terrain(plan)? };
        Ok(Some(Workload::part(&self.profile, &terrain, coins, self.seed, part)))
    }

    /// A rescue that meets the reorganization is given its blocks on top.
    fn deadline_blocks(&self, package: &Submission) -> Option<u32> {
        let due = Duration::from_micros(package.scheduled_us);
        let meets = self.reorg_at.is_some_and(|at| at.abs_diff(due) < REORG_REACH);
        package.deadline_blocks.map(|blocks| blocks + if meets { REORG_BLOCKS } else { 0 })
    }

    /// The coins of one host, or of the timed packages.
    fn coins(&self, plan: &Plan, host: Option<usize>) -> Result<Range<u32>, LoadError> {
        let whole = u64::from(self.profile.genesis_coins());
        let weights = plan.hosts().iter().map(|host| (host.nodes() + host.stands_in) as u64);
        let nodes_before = |host| weights.clone().take(host).sum::<u64>();
        let per_node = 2 * whole / (entry_nodes(plan).len() + absent(plan)) as u64 + 1_000;
        let boundary = |host| whole + per_node * nodes_before(host);
        let range = host.map_or(0..whole, |host| boundary(host)..boundary(host + 1));
        let coin = |offset| {
            let coin = u32::try_from(u64::from(self.first_coin) + offset).ok();
            coin.filter(|coin| *coin <= FIRST_ATTACKER_COIN)
                .ok_or(LoadError::OutOfCoins(FIRST_ATTACKER_COIN))
        };
        Ok(coin(range.start)?..coin(range.end)?)
    }
}

/// Wallets use the ordinary relays, if there are any.
fn entry_nodes(plan: &Plan) -> Vec<usize> {
    let end = plan.nodes() - plan.wallets();
    (plan.builders() % end..end).filter(|node| !plan.is_in_group(*node)).collect()
}

/// How many relays the network lacks, that some hosts stand in for.
fn absent(plan: &Plan) -> usize {
    plan.hosts().iter().map(|host| host.stands_in).sum()
}

/// Moves the share of the mass exit that absent relays would have had to those that stand in for them.
/// The other timed packages are few, and stay where they are measured.
struct StandIns {
    nodes: Vec<usize>,
    share: f64,
    rng: ChaCha8Rng,
}

impl StandIns {
    fn of(plan: &Plan, seed: u64) -> Self {
        let standing = plan.members().into_iter().filter(|it| plan.hosts()[it.host].stands_in > 0);
        let entries = entry_nodes(plan);
        Self {
            nodes: standing.map(|it| it.index).filter(|node| entries.contains(node)).collect(),
            share: absent(plan) as f64 / (entries.len() + absent(plan)) as f64,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    fn take_share(&mut self, package: Submission) -> Submission {
        let moves = package.class == Class::Exit && self.rng.random_bool(self.share);
        match self.nodes.choose(&mut self.rng).filter(|_| moves) {
            Some(&entry_node) => Submission { entry_node, ..package },
            None => package,
        }
    }
}

fn terrain(plan: &Plan) -> Result<Terrain, LoadError> {
    Ok(Terrain {
        entry_nodes: entry_nodes(plan),
        block_vbytes: plan.block_vbytes(),
        block_interval: plan.block_interval(),
        pool_vbytes: plan.pool_vbytes(true)?.min(plan.pool_vbytes(false)?),
    })
}

/// Tells the script's one step back, and the climb that follows, from a builder's other tips.
#[derive(Default)]
pub(super) struct Rewind {
    highest: u32,
    /// The best height since the step back.
    regained: Option<u32>,
}

impl Rewind {
    /// Takes the height of the builder's next tip.
    pub(super) fn explains(&mut self, height: u32, is_due: bool) -> bool {
        let is_own = is_due && height <= self.highest && self.regained < Some(height);
        if is_own || self.regained.is_some() {
            self.regained = self.regained.max(Some(height));
        }
        self.highest = self.highest.max(height);
        is_own
    }
}

#[cfg(test)]
mod tests {
    use ferro_launcher::{Layout, Options};

    use super::*;

    #[test]
    fn a_measured_host_has_the_wallets_that_it_would_have_in_the_larger_network() {
        let hosts = "192.0.2.1 builders=1\n192.0.2.2 relays=100\n192.0.2.3 relays=9 stands-in=891";
        let layout = Layout {
            builder_weight: 3,
            first_port: 9_000,
            remote_rpc: false,
            no_courier_every: None,
        };
        let options = Options { nodes: 110, builders: 1, ..Options::default() };
        let plan = Plan::new(hosts, &options, &layout).unwrap();
        let profile = Profile::peak(500.0, Duration::from_secs(20));
        let script = Script {
            start_unix_s: 0,
            profile: Profile { exits_per_s: 200.0, rescues_per_s: 0.0, ..profile },
            seed: 1,
            first_coin: 0,
            settle: Duration::ZERO,
            reorg_at: None,
            hostility: None,
            simulates_exits: true,
            narrow: None,
            cut: None,
        };
        let timed = script.timed(&plan).unwrap();
        let exits = timed.iter().filter(|package| package.class == Class::Exit);
        let measured = exits.clone().filter(|package| package.entry_node <= 100).count();
        let untimed = |host| script.untimed(&plan, host, &timed, Duration::ZERO).unwrap().unwrap();
        let [own, others] = [1, 2].map(|host| untimed(host).count());
        for (part, whole) in [(measured, exits.count()), (own, own + others)] {
            assert!((5..=12).contains(&(100 * part / whole)), "{part} of {whole}");
        }
    }

    #[test]
    fn only_one_step_back_is_the_scripts_own() {
        let kept = |heights: &[u32], is_due| {
            let mut rewind = Rewind::default();
            heights
                .iter()
                .copied()
                .filter(|height| !rewind.explains(*height, is_due))
                .collect::<Vec<_>>()
        };
        assert_eq!(kept(&[9, 3, 5, 9, 10], true), [9, 10]);
        assert_eq!(kept(&[9, 3, 5, 4, 10, 8], true), [9, 4, 10, 8]);
        assert_eq!(kept(&[9, 3, 10], false), [9, 3, 10]);
    }
}
