//! The wallets: plays the workload against the network, and records what they would see.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_chain::{BlockHash, ChainView, Tx, Txid};
use ferro_measure::{Answer, Event, Ledger, Percentiles, Report, Setup};
use ferro_node::{CallId, Node, Reply, SavedReply};
use ferro_wire::Moment;
use ferro_workload::{Profile, Terrain, Workload};

use crate::Scenario;
use crate::engine::{Probe, Usage};
use crate::network::Network;
use crate::stage::{self, Stage, have_arrived, holds};

/// How often the tips of nodes other than builders are looked at.
const TIP_POLL: Duration = Duration::from_millis(100);

pub(crate) struct Traffic {
    workload: Workload,
    ledger: Ledger,
    start: Moment,
    /// The eligible packages that have not reached the builders.
    travelling: BTreeMap<u64, Vec<Txid>>,
    tips: Vec<Option<BlockHash>>,
    next_tip_poll: Moment,
    blocks_seen: BTreeSet<BlockHash>,
    usage_before: Vec<Usage>,
}

impl Traffic {
    pub(crate) fn new(stage: &mut Stage) -> Self {
        let peak = Profile::peak(stage.plan.tx_per_s(), stage.duration());
        let Stage { plan, network, wallet_nodes, are_pools_full, .. } = stage;
        // A group's rescues come from its own script.
        let rescues_per_s = if plan.scenario.has_group() { 1.0 } else { peak.rescues_per_s };
        let profile = Profile { exits_per_s: plan.exits_per_s(), rescues_per_s, ..peak };
        // A census has wallets of its own.
        let duration =
            if plan.scenario == Scenario::Census { Duration::ZERO } else { profile.duration };
        let profile = Profile { duration, ..profile };
        let interval = Duration::from_secs(plan.block_interval_s().into());
        let terrain = Terrain {
            entry_nodes: wallet_nodes.clone(),
            block_vbytes: plan.block_vbytes(),
            block_interval: Some(interval).filter(|interval| !interval.is_zero()),
            pool_vbytes: plan.pool_vbytes(),
        };
        let tips = network.running_builders().map(|(_, node)| node.chain().tip());
        let tip = tips.max_by_key(|tip| tip.height).expect("a builder runs");
        let setup = Setup {
            unix_us: network.world.host(0).clock().unix_ms * 1000,
            nodes: network.nodes,
            builders: network.builders,
            height: tip.height,
            tip: tip.hash,
            alone: plan.scenario == Scenario::Peak,
            seed: plan.seed,
            first_coin: 0,
            profile,
            terrain,
        };
        let coins = 0..stage::FIRST_COIN;
        let workload = Workload::new(&setup.profile, &setup.terrain, coins, plan.seed);
        let mut ledger = Ledger::new(setup);
        if *are_pools_full {
            ledger.record(Event::PoolFull { at_us: 0, node: 0 });
        }
        Self {
            workload,
            ledger,
            start: network.world.now(),
            travelling: BTreeMap::new(),
            tips: vec![None; network.nodes],
            next_tip_poll: Moment::START,
            blocks_seen: BTreeSet::from([tip.hash]),
            usage_before: network.world.survey(|_, host| host.usage()),
        }
    }

    /// Hands each node the submissions that fall due in the next step.
    pub(crate) fn submit(&mut self, stage: &mut Stage) {
        let (horizon, scenario) = (stage.network.world.horizon(), stage.plan.scenario);
        while self.workload.next_at().is_some_and(|at| self.start + at < horizon) {
            let Some(mut submission) = self.workload.next() else { break };
            // Under faults a rescue may cost time, so only the wait after the healing is timed.
            submission.eligible &= !scenario.heals();
            if submission.scheduled_us < scenario.untimed_s() * 1_000_000 {
                (submission.eligible, submission.deadline_blocks) = (false, None);
            }
            if let Some(blocks) = &mut submission.deadline_blocks {
                *blocks += scenario.lost_blocks();
            }
            if submission.eligible {
                self.travelling
                    .insert(submission.id, submission.txs.iter().map(Tx::txid).collect());
            }
            for tx in &submission.txs {
                stage.network.world.mark(tx.txid(), Probe::Workload);
            }
            let at = self.start + Duration::from_micros(submission.scheduled_us);
            let call = stage::submission(&submission.txs);
            let id = CallId(submission.id);
            stage.call_at(at, submission.entry_node, id, call);
            if let Some(submitted) = stage.submissions.as_mut().and_then(|all| all.get_mut(&id)) {
                submitted.is_rescue = submission.class.is_rescue();
            }
            self.ledger.record(Event::Sent { at_us: submission.scheduled_us, submission });
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        node: usize,
        at: Moment,
        CallId(id): CallId,
        reply: Reply,
    ) {
        let answer = match reply {
            Reply::Saved(SavedReply::Judged(Ok(_))) => Answer::Accepted,
            Reply::Saved(SavedReply::Judged(Err(refusal))) => {
                Answer::Refused(refusal.reason.as_str().into())
            }
            Reply::Saved(SavedReply::InDoubt(error)) => Answer::None(error.to_string()),
            Reply::NotReady(_) => Answer::None("catching up".into()),
            other => Answer::Nonsense(format!("{other:?}")),
        };
        self.workload.handle_answer(id, answer == Answer::Accepted);
        self.ledger.record(Event::Answered {
            at_us: self.micros(at),
            id,
            node,
            answer,
            reply: None,
        });
    }

    /// Looks at the builders after a step, and now and then at every tip.
    pub(crate) fn observe(&mut self, network: &mut Network) {
        let at_us = self.micros(network.world.now());
        self.travelling.retain(|&id, txids| {
            let has_arrived = have_arrived(network, |node| txids.iter().all(|id| holds(node, id)));
            if has_arrived {
                self.ledger.record(Event::Arrived { at_us, id });
            }
            !has_arrived
        });
        if network.world.now() >= self.next_tip_poll {
            self.next_tip_poll = network.world.now() + TIP_POLL;
            self.observe_tips(network);
        }
    }

    /// Whether every submission has been made, has arrived, and has met or missed its deadline.
    pub(crate) fn is_done(&self) -> bool {
        self.workload.next_at().is_none()
            && self.travelling.is_empty()
            && !self.ledger.awaits_blocks()
    }

    /// Whether all running nodes are on one tip at this moment.
    pub(crate) fn tips_agree(&mut self, network: &mut Network) -> bool {
        self.observe_tips(network);
        let mut tips = self.tips.iter().flatten();
        tips.next().is_none_or(|first| tips.all(|tip| tip == first))
    }

    /// Records what each node has consumed since the traffic began.
    pub(crate) fn record_usage(&mut self, network: &mut Network) {
        let now = network.world.survey(|_, host| host.usage());
        for (node, (now, before)) in
            now.iter().zip(&self.usage_before).enumerate().take(network.nodes)
        {
            self.ledger.record(Event::Usage(ferro_measure::Usage {
                node,
                cpu_us: Some((now.cpu - before.cpu).as_micros() as u64),
                peak_memory_bytes: None,
                received_bytes: now.received_bytes - before.received_bytes,
            }));
        }
    }

    pub(crate) fn report(mut self, network: &mut Network) -> Report {
        self.observe_tips(network);
        for (node, builder) in network.running_builders() {
            let txids = builder.pool().entries().map(|entry| entry.tx.txid()).collect();
            self.ledger.record(Event::Pool { node, txids });
        }
        let step = network.world.horizon() - network.world.now();
        self.ledger.report(Percentiles::from_iter([step.as_secs_f64()]))
    }

    fn observe_tips(&mut self, network: &mut Network) {
        let at_us = self.micros(network.world.now());
        let tips = network.world.survey(|_, host| host.node().map(|node| node.chain().tip().hash));
        for (node, tip) in tips.into_iter().enumerate().take(network.nodes) {
            if std::mem::replace(&mut self.tips[node], tip) != tip
                && let (Some(hash), Some(running)) = (tip, network.world.host(node).node())
            {
                self.read_new_blocks(running);
                self.ledger.record(Event::Tip { at_us, took_us: 0, node, hash });
            }
        }
    }

    /// Records the blocks of a node's chain that no other has shown.
    fn read_new_blocks(&mut self, node: &Node) {
        let chain = node.chain();
        let mut id = chain.tip_id();
        while chain.tree()[id].height() > 0 && self.blocks_seen.insert(chain.tree()[id].hash()) {
            let entry = &chain.tree()[id];
            let block = chain.reader(id).and_then(|reader| reader.block().ok());
            let txs = block.iter().flat_map(|block| block.txs());
            let txids: Vec<Txid> = txs.map(|tx| tx.txid()).collect();
            txids.iter().for_each(|txid| self.workload.handle_confirmed(txid));
            let hash = entry.hash();
            let height = entry.height();
            let previous = chain.tree()[entry.parent()].hash();
            self.ledger.record(Event::Block(ferro_measure::Block {
                hash,
                previous,
                height,
                txids,
            }));
            id = entry.parent();
        }
    }

    fn micros(&self, moment: Moment) -> u64 {
        (moment - self.start).as_micros() as u64
    }
}
