//! What a scenario acts on: the network, the clients' calls, and the findings so far.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::wallet::Utxo;
use ferro_chain::{BlockHash, ChainView, Tx};
use ferro_measure::quorum;
use ferro_node::{Call, CallId, Node, Reply, SavedReply, Submission};
use ferro_wire::Moment;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::engine::Note;
use crate::network::Network;
use crate::{Plan, audit};

/// Calls from this number up are the scenario's, and those below are the workload's.
const FIRST_CALL: u64 = 1 << 62;
/// The scenario's own wallets spend from here up, clear of the workload and of the attackers.
pub(crate) const FIRST_COIN: u32 = 1 << 30;
/// How often some pools are audited.
const AUDIT_EVERY: Duration = Duration::from_millis(250);
/// The pooled transactions audited each time. A small network is covered whole, a large one in turns.
const AUDIT_TXS: usize = 20_000;

pub(crate) struct Stage {
    pub(crate) network: Network,
    pub(crate) plan: Plan,
    pub(crate) rng: ChaCha8Rng,
    /// The nodes that wallets are attached to.
    pub(crate) wallet_nodes: Vec<usize>,
    /// When the traffic began.
    pub(crate) start: Moment,
    pub(crate) violations: Vec<String>,
    /// What the scenario measured, beside the common figures.
    pub(crate) figures: BTreeMap<&'static str, f64>,
    /// The scenario's own packages that are on their way.
    pub(crate) watches: Vec<Watch>,
    /// The seconds that those of each class took.
    pub(crate) times: BTreeMap<&'static str, (Role, Vec<f64>)>,
    /// Whether the pools were filled before the traffic began.
    pub(crate) are_pools_full: bool,
    /// Every submission, by its call, for those scenarios that judge them at the end.
    pub(crate) submissions: Option<BTreeMap<CallId, Submitted>>,
    /// When the last fault ends, once that is known.
    pub(crate) calm_from: Option<Duration>,
    /// Lines for whoever follows the run.
    pub(crate) notes: Vec<String>,
    /// Whether the run is to end at once, because it has failed and would only take more memory.
    pub(crate) is_given_up: bool,
    next_call: u64,
    next_coin: u32,
    next_audit: Moment,
    next_audited: usize,
    /// Each node's tip and count of pool changes, when it was last audited.
    audited: BTreeMap<usize, (BlockHash, u64)>,
}

/// A package that must reach the builders.
pub(crate) struct Watch {
    label: &'static str,
    role: Role,
    txs: Vec<Tx>,
    since: Moment,
}

/// What a class of times counts toward.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// The headline, and the ten seconds of promise 3.
    Rescue,
    /// The ten seconds.
    Promised,
    /// Neither.
    Reported,
}

/// A package that a node was given.
pub(crate) struct Submitted {
    pub(crate) host: usize,
    pub(crate) txs: Vec<Tx>,
    pub(crate) by_courier: bool,
    /// Whether it is one of the workload's rescues.
    pub(crate) is_rescue: bool,
    pub(crate) is_acknowledged: bool,
}

impl Stage {
    pub(crate) fn new(plan: &Plan, network: Network) -> Self {
        Self {
            plan: plan.clone(),
            rng: ChaCha8Rng::seed_from_u64(!plan.seed),
            wallet_nodes: network.wallet_nodes().collect(),
            start: network.world.now(),
            network,
            violations: Vec::new(),
            figures: BTreeMap::new(),
            watches: Vec::new(),
            submissions: None,
            calm_from: None,
            times: BTreeMap::new(),
            are_pools_full: false,
            notes: Vec::new(),
            is_given_up: false,
            next_call: FIRST_CALL,
            next_coin: FIRST_COIN,
            next_audit: Moment::START,
            next_audited: 0,
            audited: BTreeMap::new(),
        }
    }

    /// The time since the traffic began.
    pub(crate) fn elapsed(&self) -> Duration {
        self.network.world.now() - self.start
    }

    /// How long the traffic lasts.
    pub(crate) fn duration(&self) -> Duration {
        Duration::from_secs(self.plan.seconds)
    }

    /// By this time, everything that is still under way is late, or has missed its deadline.
    pub(crate) fn limit(&self) -> Duration {
        self.duration() + Duration::from_secs(12 + 5 * u64::from(self.plan.block_interval_s()))
    }

    /// A genesis coin that nobody has spent.
    pub(crate) fn coin(&mut self) -> Utxo {
        self.next_coin += 1;
        Utxo::genesis(self.next_coin)
    }

    /// Makes a call of the scenario's own, now.
    pub(crate) fn call(&mut self, host: usize, call: Call) -> CallId {
        self.call_later(self.network.world.now(), host, call)
    }

    /// The same for one that reaches the node only `at` that moment.
    pub(crate) fn call_later(&mut self, at: Moment, host: usize, call: Call) -> CallId {
        self.next_call += 1;
        self.call_at(at, host, CallId(self.next_call), call);
        CallId(self.next_call)
    }

    /// Submits a package as a wallet would: by courier too, if it has several transactions.
    pub(crate) fn submit(&mut self, host: usize, txs: &[Tx]) {
        self.call(host, submission(txs));
    }

    pub(crate) fn call_at(&mut self, at: Moment, host: usize, id: CallId, call: Call) {
        if let (Some(submissions), Call::Submit(Submission { txs, by_courier, .. })) =
            (&mut self.submissions, &call)
        {
            submissions.insert(
                id,
                Submitted {
                    host,
                    txs: txs.clone(),
                    by_courier: *by_courier,
                    is_rescue: false,
                    is_acknowledged: false,
                },
            );
        }
        self.network.world.host_mut(host).call(at, id, call);
    }

    /// Notes an answer, and says whether it is for the workload.
    pub(crate) fn note_reply(&mut self, id: CallId, reply: &Reply) -> bool {
        if let Some(submitted) = self.submissions.as_mut().and_then(|all| all.get_mut(&id)) {
            submitted.is_acknowledged = matches!(reply, Reply::Saved(SavedReply::Judged(Ok(_))));
        }
        id.0 < FIRST_CALL
    }

    /// Times a package from now until the builders hold it. If its rival confirms, that is never.
    pub(crate) fn watch(&mut self, label: &'static str, role: Role, txs: Vec<Tx>) {
        self.watches.push(Watch { label, role, txs, since: self.network.world.now() });
    }

    pub(crate) fn record_time(&mut self, label: &'static str, role: Role, took_s: f64) {
        self.times.entry(label).or_insert((role, Vec::new())).1.push(took_s);
    }

    /// Whatever is still watched has not arrived.
    pub(crate) fn give_up_watching(&mut self) {
        for Watch { label, role, .. } in std::mem::take(&mut self.watches) {
            self.record_time(label, role, f64::INFINITY);
        }
    }

    /// Runs the world before the traffic begins, until `is_ready` or for `patience` at most. The
    /// builders' wall clocks stand still, so that no scheduled block falls due.
    pub(crate) fn wait_until(&mut self, patience: Duration, is_ready: impl Fn(&Self) -> bool) {
        let end = self.network.world.now() + patience;
        while self.network.world.now() < end && !is_ready(self) {
            self.step();
        }
        self.start = self.network.world.now();
    }

    /// One step of that. Returns each reply, with its host and its call.
    pub(crate) fn step(&mut self) -> Vec<(usize, CallId, Box<Reply>)> {
        self.network.slow_the_builders();
        let mut replies = Vec::new();
        for (host, note) in self.network.world.step() {
            match note {
                Note::Broke(promise) => self.violations.push(format!("node {host}: {promise}")),
                Note::Replied(_, id, reply) => replies.push((host, id, reply)),
            }
        }
        replies
    }

    pub(crate) fn wait(&mut self, span: Duration) {
        self.wait_until(span, |_| false);
    }

    /// Looks at the builders after a step, and audits some pools when it is time.
    pub(crate) fn observe(&mut self) {
        let (now, network) = (self.network.world.now(), &self.network);
        let has_arrived = |Watch { txs, .. }: &mut Watch| {
            have_arrived(network, |node| txs.iter().all(|tx| holds(node, &tx.txid())))
        };
        let arrived: Vec<Watch> = self.watches.extract_if(.., has_arrived).collect();
        for Watch { label, role, since, .. } in arrived {
            self.record_time(label, role, (now - since).as_secs_f64());
        }
        if now >= self.next_audit {
            self.next_audit = now + AUDIT_EVERY;
            let mut audited_txs = 0;
            for _ in 0..self.network.nodes {
                self.next_audited = (self.next_audited + 1) % self.network.nodes;
                audited_txs += 20 + self.audit(self.next_audited);
                if audited_txs > AUDIT_TXS {
                    break;
                }
            }
        }
    }

    /// Audits every node's pool.
    pub(crate) fn audit_all(&mut self) {
        let block_vbytes = self.plan.block_vbytes();
        let faults =
            self.network.world.survey(|index, host| fault_of(index, host.node()?, block_vbytes));
        self.violations.extend(faults.into_iter().flatten());
    }

    /// Audits one node's pool unless nothing has changed, and says how many transactions that took.
    fn audit(&mut self, index: usize) -> usize {
        let Some(node) = self.network.world.host(index).node() else { return 0 };
        let state = (node.chain().tip().hash, node.pool().totals().stats.changes);
        if self.audited.insert(index, state) == Some(state) {
            return 0;
        }
        self.violations.extend(fault_of(index, node, self.plan.block_vbytes()));
        node.pool().len()
    }
}

pub(crate) fn submission(txs: &[Tx]) -> Call {
    Call::Submit(Submission { txs: txs.to_vec(), max_feerate: None, by_courier: txs.len() > 1 })
}

/// Whether `has_it` is true of 95% of the running builders.
pub(crate) fn have_arrived(network: &Network, has_it: impl Fn(&Node) -> bool) -> bool {
    let running = network.running_builders().count();
    let mut lacking = network.running_builders().filter(|(_, node)| !has_it(node));
    running > 0 && lacking.nth(running - quorum(running)).is_none()
}

/// Whether a node has the transaction in its pool or its chain.
pub(crate) fn holds(node: &Node, txid: &ferro_chain::Txid) -> bool {
    node.pool().contains(txid) || node.chain().confirmed_height(txid).is_some()
}

fn fault_of(index: usize, node: &Node, block_vbytes: u64) -> Option<String> {
    let fault = audit::check_pool(node.pool(), node.chain(), block_vbytes).err()?;
    Some(format!("node {index}: promise 1 or 5: {fault}"))
}
