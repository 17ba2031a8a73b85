//! The wallets of a census, and how long their packages take.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::Txid;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_measure::{PROMISED_S, Percentiles, quorum};
use ferro_node::{BatchId, Call, CallId, Reply, SavedReply};
use ferro_wire::Moment;
use ferro_workload::{Class, Part, Profile, Terrain, Workload};

use crate::stage::{Role, Stage, holds, submission};
use crate::trouble::has_courier;

/// The relays that share one ranking of popularity, as those of one machine do in `ferro net load`.
const RELAYS_PER_MARKET: usize = 20;
/// The genesis coins of the timed wallets, and of all the others.
const TIMED_COINS: u32 = 1 << 24;
const UNTIMED_COINS: u32 = 1 << 29;
/// One in this many of the exit's packages is timed, and of a herd's.
const TIMED_EXITS: u64 = 5;
const TIMED_CLOSES: u32 = 50;
const HERD: u32 = 15_000;
/// A herd comes in batches of this size, this far apart. A real node verifies and saves about that fast.
const HERD_BATCHES: (u32, Duration) = (100, Duration::from_millis(10));
const HERD_BITS_PER_S: u64 = 100_000_000;
/// What the builders that are not slow may take for a rescue by courier, and what all may for a herd, in seconds.
const MOST_P99_S: f64 = 0.3;
const MOST_HERD_S: f64 = 5.0;
/// The labels of each [`Kind`]'s times: to 95% of all builders, and of those that are not slowed.
const LABELS: [[&str; 2]; 4] = [
    ["rescues by courier", "rescues by courier, to builders that are not slow"],
    ["carried rescues", "carried rescues, to builders that are not slow"],
    ["payments", "payments, to builders that are not slow"],
    ["the herd", "the herd, to builders that are not slow"],
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    ByCourier,
    Carried,
    Payment,
    Herd,
}

#[derive(Default)]
pub(super) struct Load {
    workloads: Vec<Workload>,
    /// The workload of each call that has no reply yet, and its number there.
    calls: BTreeMap<CallId, (usize, u64)>,
    travelling: Vec<Timed>,
}

struct Timed {
    kind: Kind,
    txid: Txid,
    since: Moment,
    lacking: Vec<usize>,
    /// Whether its time has been recorded: to all builders, and to those that are not slowed.
    is_recorded: [bool; 2],
}

impl Load {
    pub fn new(stage: &Stage) -> Self {
        let Stage { plan, network, .. } = stage;
        let peak = Profile::peak(plan.tx_per_s(), stage.duration());
        // The bursts are spread out, so that one period can be compared with the next.
        let calm = Profile { tx_per_s: peak.mean_tx_per_s(), burst_tx_per_s: 0.0, ..peak };
        let terrain = |relays: &[usize]| Terrain {
            entry_nodes: relays.to_vec(),
            block_vbytes: plan.block_vbytes(),
            block_interval: Some(Duration::from_secs(60)),
            pool_vbytes: plan.pool_vbytes(),
        };
        let relays = Vec::from_iter(network.builders..network.nodes);
        let exit = Profile { exits_per_s: plan.exits_per_s(), ..calm.clone() };
        let timed =
            Workload::part(&exit, &terrain(&relays), 0..TIMED_COINS, plan.seed, Part::Timed);
        let coins = UNTIMED_COINS / relays.len().div_ceil(RELAYS_PER_MARKET) as u32;
        let untimed = relays.chunks(RELAYS_PER_MARKET).enumerate().map(|(host, own)| {
            let (share, from) = (own.len() as f64 / relays.len() as f64, Duration::ZERO);
            let (first, part) =
                (TIMED_COINS + host as u32 * coins, Part::Untimed { host, share, from });
            Workload::part(&calm, &terrain(own), first..first + coins, plan.seed, part)
        });
        Self { workloads: [timed].into_iter().chain(untimed).collect(), ..Self::default() }
    }

    /// Makes the calls that fall due in the next step, and sees what has arrived.
    pub fn step(&mut self, stage: &mut Stage) {
        let (horizon, start) = (stage.network.world.horizon(), stage.start);
        for number in 0..self.workloads.len() {
            while self.workloads[number].next_at().is_some_and(|at| start + at < horizon)
                && let Some(next) = self.workloads[number].next()
            {
                let at = start + Duration::from_micros(next.scheduled_us);
                let call = stage.call_later(at, next.entry_node, submission(&next.txs));
                self.calls.insert(call, (number, next.id));
                let kind = match has_courier(next.entry_node, stage.network.builders) {
                    _ if !next.is_package() => Kind::Payment,
                    true => Kind::ByCourier,
                    false => Kind::Carried,
                };
                let is_sampled = next.class != Class::Exit || next.id.is_multiple_of(TIMED_EXITS);
                if let Some(last) = next.txs.last().filter(|_| next.eligible && is_sampled) {
                    self.time(kind, last.txid(), at, stage);
                }
            }
        }
        self.travelling.retain_mut(|timed| !timed.is_over(stage));
    }

    /// One relay closes thousands of channels.
    pub fn send_herd(&mut self, stage: &mut Stage) {
        let (builders, now) = (stage.network.builders, stage.network.world.now());
        let operator = (builders..).find(|it| has_courier(*it, builders)).expect("most have one");
        stage.network.world.host_mut(operator).uplink_bits_per_s = Some(HERD_BITS_PER_S);
        for close in 0..HERD {
            let parent = TxBuilder::new([stage.coin()]).version(3).outputs(2).anchor().fee_sat(0);
            let parent = parent.build();
            let child = TxBuilder::new([Utxo::anchor_of(&parent), stage.coin()]).version(3);
            let child = child.fee_sat(10_000).build();
            if (close + 1).is_multiple_of(TIMED_CLOSES) {
                self.time(Kind::Herd, child.txid(), now, stage);
            }
            let batch = close / HERD_BATCHES.0;
            let call = Call::Batched(BatchId(batch.into()), Box::new(submission(&[parent, child])));
            stage.call_later(now + HERD_BATCHES.1 * batch, operator, call);
        }
    }

    pub fn handle_reply(&mut self, call: CallId, reply: &Reply) {
        if let Some((number, id)) = self.calls.remove(&call) {
            let is_taken = matches!(reply, Reply::Saved(SavedReply::Judged(Ok(_))));
            self.workloads[number].handle_answer(id, is_taken);
        }
    }

    pub fn is_done(&self) -> bool {
        self.travelling.is_empty()
    }

    pub fn judge(&mut self, stage: &mut Stage) {
        let spread =
            |label| Some(Percentiles::from_iter(stage.times.get(label)?.1.iter().copied()));
        let by_courier = spread(LABELS[Kind::ByCourier as usize][1]).map(|it| it.p99_s);
        let herd = spread(LABELS[Kind::Herd as usize][0]).map(|it| it.max_s);
        if let Some(p99_s) = by_courier.filter(|p99_s| *p99_s > MOST_P99_S) {
            stage.violations.push(format!("builders that are not slow have a p99 of {p99_s:.2} s"));
        }
        if let Some(took_s) = herd.filter(|took_s| *took_s > MOST_HERD_S) {
            stage.violations.push(format!("the herd took {took_s:.2} s"));
        }
    }

    fn time(&mut self, kind: Kind, txid: Txid, at: Moment, stage: &Stage) {
        let (trouble, builders) = (stage.plan.trouble, stage.network.builders);
        let [begins, ends, _] = trouble.seconds().map(|at| stage.start + Duration::from_secs(at));
        // What a partition has held up is timed from the healing.
        let is_held_up = trouble.is_a_partition() && at + Duration::from_secs(1) >= begins;
        self.travelling.push(Timed {
            kind,
            txid,
            since: if is_held_up { at.max(ends) } else { at },
            lacking: (0..builders).collect(),
            is_recorded: [false, [0, builders].contains(&trouble.slowed(builders))],
        });
    }
}

impl Timed {
    /// Records its times once they are known. One that is far too late has not arrived.
    fn is_over(&mut self, stage: &mut Stage) -> bool {
        let (world, builders) = (&stage.network.world, stage.network.builders);
        if world.now() < self.since {
            return false;
        }
        self.lacking.retain(|it| !world.host(*it).node().is_some_and(|it| holds(it, &self.txid)));
        let age_s = (world.now() - self.since).as_secs_f64();
        let took_s = |among: usize| {
            let lacking = self.lacking.iter().filter(|it| **it < among).count();
            let arrived = (among - lacking >= quorum(among)).then_some(age_s);
            arrived.or((age_s > 1.5 * PROMISED_S).then_some(f64::INFINITY))
        };
        let (trouble, labels) = (stage.plan.trouble, LABELS[self.kind as usize]);
        let role = if self.kind == Kind::Payment { Role::Promised } else { Role::Rescue };
        if let Some(took_s) = took_s(builders - trouble.slowed(builders))
            && !std::mem::replace(&mut self.is_recorded[1], true)
        {
            stage.record_time(labels[1], role, took_s);
        }
        // A builder that lacks the packets cannot take everything, and rescues go first.
        let lacks_room =
            trouble.slowed(builders) > 0 && !trouble.is_of_time() || trouble.is_a_partition();
        let role = if self.kind == Kind::Payment && lacks_room { Role::Reported } else { role };
        if let Some(took_s) = took_s(builders)
            && !std::mem::replace(&mut self.is_recorded[0], true)
        {
            stage.record_time(labels[0], role, took_s);
        }
        self.is_recorded == [true; 2]
    }
}
