//! Turns a run's events into its report.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use ferro_chain::{Tx, Txid};
use ferro_workload::{Class, Footing, Submission};

use super::arrivals::quorum;
use super::chain::{BestChain, ChainLog, Confirmation};
use super::event::{Answer, Event, Setup, Usage};
use super::report::{
    Blocks, Condition, Costs, Delivery, Gates, PROMISED_S, Report, Row, Traffic, Violation,
    Violations,
};
use super::stats::{Percentiles, seconds};
use super::subtotal::Subtotal;

/// The running account of one run. It holds no transaction bodies.
#[derive(Debug)]
pub struct Ledger {
    setup: Setup,
    records: BTreeMap<u64, Record>,
    chain: ChainLog,
    height: u32,
    /// The deadline of each rescue's child that no block has held yet.
    open_deadlines: HashMap<Txid, u32>,
    stopped: BTreeSet<usize>,
    ever_stopped: BTreeSet<usize>,
    pools_filled: bool,
    /// How many builders' pools were read at the end, and how many held each transaction.
    pools_read: usize,
    holders: HashMap<Txid, usize>,
    usage: Vec<Usage>,
    subtotals: Vec<Subtotal>,
    tally: Tally,
}

/// Counts for a progress display.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// Transactions sent.
    pub sent_txs: usize,
    /// Transactions acknowledged.
    pub accepted_txs: usize,
    /// Their serialized size.
    pub accepted_bytes: u64,
    /// Rescues that reached the builders.
    pub rescued: usize,
    /// The longest that one of those took.
    pub slowest_rescue_s: f64,
    /// Blocks seen.
    pub blocks: usize,
}

#[derive(Debug)]
struct Record {
    /// Without its transactions.
    submission: Submission,
    txids: Box<[Txid]>,
    bytes: u32,
    lag_us: u64,
    deadline_height: Option<u32>,
    /// The node that gave the answer that counts, that answer, and when it came.
    answer: Option<(usize, Answer, u64)>,
    arrived_us: Option<u64>,
}

impl Record {
    fn is_accepted(&self) -> bool {
        matches!(self.answer, Some((_, Answer::Accepted, _)))
    }

    fn since_scheduled_s(&self, at_us: u64) -> f64 {
        seconds(at_us.saturating_sub(self.submission.scheduled_us))
    }

    fn delivery_s(&self) -> f64 {
        let refused = matches!(self.answer, Some((_, Answer::Refused(_), _)));
        let arrived_us = self.arrived_us.filter(|_| !refused);
        arrived_us.map_or(f64::INFINITY, |at_us| self.since_scheduled_s(at_us))
    }
}

impl Ledger {
    /// An empty account.
    pub fn new(setup: Setup) -> Self {
        Self {
            height: setup.height,
            setup,
            records: BTreeMap::new(),
            chain: ChainLog::default(),
            open_deadlines: HashMap::new(),
            stopped: BTreeSet::new(),
            ever_stopped: BTreeSet::new(),
            pools_filled: false,
            pools_read: 0,
            holders: HashMap::new(),
            usage: Vec::new(),
            subtotals: Vec::new(),
            tally: Tally::default(),
        }
    }

    /// Takes the next event. A submission must have been `Sent` before anything else about it.
    pub fn record(&mut self, event: Event) {
        match event {
            Event::Sent { at_us, submission } => self.record_sent(at_us, submission),
            Event::Answered { at_us, id, node, answer, .. } => {
                if let Some(record) = self.records.get_mut(&id).filter(|r| !r.is_accepted()) {
                    record.answer = Some((node, answer, at_us));
                    if record.is_accepted() {
                        self.tally.accepted_txs += record.txids.len();
                        self.tally.accepted_bytes += u64::from(record.bytes);
                    }
                }
            }
            Event::Arrived { at_us, id } => {
                let Some(record) = self.records.get_mut(&id) else { return };
                record.arrived_us = Some(at_us);
                if record.submission.class.is_rescue() {
                    let Tally { rescued, slowest_rescue_s, .. } = &mut self.tally;
                    *rescued += 1;
                    *slowest_rescue_s = slowest_rescue_s.max(record.delivery_s());
                }
            }
            Event::Tip { at_us, node, hash, .. } => self.chain.record_tip(node, hash, at_us),
            Event::Block(block) => {
                self.tally.blocks += 1;
                self.height = self.height.max(block.height);
                block.txids.iter().for_each(|txid| _ = self.open_deadlines.remove(txid));
                self.chain.record_block(block);
            }
            Event::Liveness { node, running: true, .. } => _ = self.stopped.remove(&node),
            Event::Liveness { node, running: false, .. } => {
                self.stopped.insert(node);
                self.ever_stopped.insert(node);
            }
            Event::PoolFull { .. } => self.pools_filled = true,
            Event::Pool { txids, .. } => {
                self.pools_read += 1;
                txids.into_iter().for_each(|txid| *self.holders.entry(txid).or_default() += 1);
            }
            Event::Usage(usage) => self.usage.push(usage),
        }
    }

    /// Counts traffic that another ledger has judged. It has no part in any percentile.
    pub fn add_subtotal(&mut self, subtotal: Subtotal) {
        self.subtotals.push(subtotal);
    }

    /// How far the run has got.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// The height of the highest block so far.
    pub fn height(&self) -> u32 {
        self.height
    }

    /// Where each of `txids` confirmed, for those that did. They need not be of this run's traffic.
    pub fn confirmations(&self, txids: &HashSet<Txid>) -> HashMap<Txid, Confirmation> {
        self.chain.confirmations(txids)
    }

    /// Every transaction that was acknowledged, and by which node.
    pub fn acknowledged(&self) -> impl Iterator<Item = (usize, Txid)> {
        let by_node = self.records.values().filter_map(|record| match record.answer {
            Some((node, Answer::Accepted, _)) => Some((node, &record.txids)),
            _ => None,
        });
        by_node.flat_map(|(node, txids)| txids.iter().map(move |txid| (node, *txid)))
    }

    /// The original of each fee bump that was not refused.
    pub fn bumped(&self) -> impl Iterator<Item = Txid> {
        self.records.values().filter_map(|record| {
            match (record.submission.footing, &record.answer) {
                (_, Some((_, Answer::Refused(_), _))) => None,
                (Footing::Replaces(original), _) => Some(original),
                _ => None,
            }
        })
    }

    /// Whether some rescue is neither confirmed nor past its deadline, so that a verdict needs
    /// another block.
    pub fn awaits_blocks(&self) -> bool {
        self.open_deadlines.values().any(|deadline| *deadline > self.height)
    }

    /// Whether the running nodes are on one tip, and its blocks have been recorded.
    pub fn tips_agree(&self) -> bool {
        self.chain.tips_agree(|node| !self.stopped.contains(&node), self.setup.tip)
    }

    /// For each large block, the moments at which the nodes first showed its height, in order.
    pub fn large_blocks_reached_us(&self) -> impl Iterator<Item = Vec<(u64, usize)>> {
        self.chain.large_blocks_reached_us()
    }

    /// The best tip, and the running nodes that are not on it.
    pub fn stragglers(&self) -> Option<(ferro_chain::BlockHash, Vec<usize>)> {
        self.chain.stragglers(|node| !self.stopped.contains(&node))
    }

    /// Judges everything recorded so far. `polling_gap` is how finely arrivals were observed.
    pub fn report(&self, polling_gap: Percentiles) -> Report {
        self.judge(polling_gap, false)
    }

    /// The same, for nodes that are flooded. A call that one of them never answered has cost time,
    /// and is counted as unanswered, but it is no wrong answer.
    pub fn report_under_attack(&self, polling_gap: Percentiles) -> Report {
        self.judge(polling_gap, true)
    }

    fn judge(&self, polling_gap: Percentiles, may_be_silent: bool) -> Report {
        let mut violations = Violations::default();
        let is_running = |node| !self.stopped.contains(&node);
        let chain = self.chain.audit(is_running, self.setup.alone, &mut violations);
        let mut traffic = self.traffic(&chain, may_be_silent, &mut violations);
        let mut delivery = self.delivery(&chain, &mut violations);
        let spreads = self.chain.spreads_us().map(|spread| seconds(spread.end() - spread.start()));
        let mut blocks = Blocks {
            count: chain.blocks,
            stale: chain.stale_blocks,
            confirmed_txs: chain.heights.len(),
            foreign_txs: chain.foreign_txs,
            spread: spreads.collect(),
            to_median: self
                .chain
                .median_spreads_us()
                .map(|took_us| took_us.map_or(f64::INFINITY, seconds))
                .collect(),
        };
        for subtotal in &self.subtotals {
            subtotal.add_to(&mut traffic, &mut delivery, &mut blocks, &mut violations);
        }
        for node in self.ever_stopped.iter().filter(|_| self.setup.alone) {
            violations.add(Violation::NodeStopped, || format!("node {node}"));
        }
        let costs = |builders: bool| {
            let usage = self.usage.iter().filter(|usage| {
                (usage.node < self.setup.builders) == builders
                    && !self.ever_stopped.contains(&usage.node)
            });
            Costs::new(&usage.copied().collect::<Vec<_>>(), &traffic)
        };
        let times = self.times();
        let rescues =
            times.iter().filter(|row| row.class.is_rescue() && row.condition == Condition::Any);
        Report {
            setup: self.setup.clone(),
            p99_s: rescues.map(|row| row.time.p99_s).fold(f64::NAN, f64::max),
            gates: self.gates(&chain),
            times,
            polling_gap,
            blocks,
            relays: costs(false),
            builders: costs(true),
            traffic,
            delivery,
            nodes_stopped: self.ever_stopped.len(),
            pools_filled: self.pools_filled,
            violations,
        }
    }

    fn record_sent(&mut self, at_us: u64, mut submission: Submission) {
        self.chain.record_sent(&submission);
        let txs = std::mem::take(&mut submission.txs);
        self.tally.sent_txs += txs.len();
        let deadline_height = submission.deadline_blocks.map(|blocks| self.height + blocks);
        self.open_deadlines.extend(txs.last().map(Tx::txid).zip(deadline_height));
        let record = Record {
            txids: txs.iter().map(Tx::txid).collect(),
            bytes: txs.iter().map(Tx::size).sum(),
            lag_us: at_us.saturating_sub(submission.scheduled_us),
            deadline_height,
            answer: None,
            arrived_us: None,
            submission,
        };
        self.records.insert(record.submission.id, record);
    }

    fn eligible(&self) -> impl Iterator<Item = &Record> {
        self.records.values().filter(|record| record.submission.eligible)
    }

    fn times(&self) -> Vec<Row> {
        let kind = |record: &Record| (record.submission.by_gossip, record.submission.class);
        let kinds: BTreeSet<(bool, Class)> = self.eligible().map(kind).collect();
        let mut rows = Vec::new();
        for (by_gossip, class) in kinds {
            let conditions =
                if class.is_rescue() { &Condition::ALL[..] } else { &[Condition::Any] };
            for &condition in conditions {
                let time = (self.eligible())
                    .filter(|r| {
                        kind(r) == (by_gossip, class) && self.meets(&r.submission, condition)
                    })
                    .map(Record::delivery_s)
                    .collect();
                rows.push(Row { class, by_gossip, condition, time });
            }
        }
        rows
    }

    fn meets(&self, sent: &Submission, condition: Condition) -> bool {
        let connecting = self.chain.is_connecting(sent.scheduled_us);
        match condition {
            Condition::Any => true,
            Condition::Calm => !connecting && !sent.in_burst && !sent.cold,
            Condition::BlockConnecting => connecting,
            Condition::Burst => sent.in_burst,
            Condition::Cold => sent.cold,
        }
    }

    fn gates(&self, chain: &BestChain) -> Gates {
        let mut gates = Gates::default();
        for record in self.records.values() {
            let Submission { eligible, class, .. } = record.submission;
            gates.eligible += usize::from(eligible);
            gates.late += usize::from(eligible && record.delivery_s() > PROMISED_S);
            gates.ineligible_rescues += usize::from(class.is_rescue() && !eligible);
            let Some(deadline) = record.deadline_height else { continue };
            gates.deadlines += 1;
            match record.txids.last().and_then(|child| chain.heights.get(child)) {
                Some(height) if *height <= deadline => {}
                None if self.height < deadline => gates.deadlines_not_reached += 1,
                _ => gates.deadlines_missed += 1,
            }
        }
        gates
    }

    fn traffic(
        &self,
        chain: &BestChain,
        may_be_silent: bool,
        violations: &mut Violations,
    ) -> Traffic {
        let (mut refusals, mut unanswered) = (BTreeMap::new(), 0);
        for record in self.records.values() {
            let Some((node, answer, answered_us)) = &record.answer else {
                unanswered += 1;
                continue;
            };
            match answer {
                Answer::Refused(reason) => *refusals.entry(reason.clone()).or_default() += 1,
                Answer::None(_) => unanswered += 1,
                Answer::Accepted | Answer::Nonsense(_) => {}
            }
            let is_excused = may_be_silent && answer.is_inconclusive();
            if !is_excused && !self.is_plausible(record, *node, answer, chain) {
                let Submission { id, footing, .. } = record.submission;
                let (txid, at_s) = (record.txids[record.txids.len() - 1], seconds(*answered_us));
                let example = || {
                    format!(
                        "node {node} at {at_s:.1} s, submission {id} ({footing:?}, {txid}): {answer:?}"
                    )
                };
                violations.add(Violation::WrongAnswer, example);
            }
        }
        let accepted = self.records.values().filter(|record| record.is_accepted());
        let reply_s = |r: &Record| r.answer.as_ref().map(|(.., at_us)| r.since_scheduled_s(*at_us));
        Traffic {
            submissions: self.records.len(),
            offered_txs: self.tally.sent_txs,
            accepted_txs: self.tally.accepted_txs,
            accepted_bytes: self.tally.accepted_bytes,
            refusals,
            unanswered,
            reply: accepted.filter_map(reply_s).collect(),
            generator_lag: self.records.values().map(|record| seconds(record.lag_us)).collect(),
        }
    }

    /// Whether a correct node could have given this answer, in a run like this one.
    fn is_plausible(
        &self,
        record: &Record,
        node: usize,
        answer: &Answer,
        chain: &BestChain,
    ) -> bool {
        let sent = &record.submission;
        let reason = match answer {
            Answer::Accepted => return sent.footing.required_refusal().is_none(),
            Answer::None(_) => return self.ever_stopped.contains(&node),
            Answer::Nonsense(_) => return false,
            Answer::Refused(reason) => reason.as_str(),
        };
        if let Some(required) = sent.footing.required_refusal() {
            return reason == required;
        }
        // A parent is missing from a node that evicted it, lost it in a restart, or never saw it.
        let upset = self.pools_filled || !self.ever_stopped.is_empty() || chain.stale_blocks > 0;
        match (reason, sent.footing) {
            ("mempool min fee not met", _) => self.pools_filled && !sent.eligible,
            ("bad-txns-inputs-missingorspent", Footing::Replaces(original)) => {
                upset || chain.heights.contains_key(&original)
            }
            ("bad-txns-inputs-missingorspent", footing) => upset && footing != Footing::Genesis,
            ("too-large-cluster", _) => {
                let sent_us = sent.scheduled_us + record.lag_us;
                self.chain.overfills_cluster(&record.txids, (node, sent_us), self.setup.tip)
            }
            _ => false,
        }
    }

    /// Where the acknowledged ordinary traffic ended up, leaving out bumps and what they replace.
    fn delivery(&self, chain: &BestChain, violations: &mut Violations) -> Delivery {
        let bumped: BTreeSet<Txid> = (self.records.values())
            .flat_map(|record| match record.submission.footing {
                Footing::Replaces(original) => vec![original, record.txids[0]],
                _ => Vec::new(),
            })
            .collect();
        let mut delivery = Delivery::default();
        for record in self.records.values().filter(|record| !record.submission.class.is_rescue()) {
            let Some((node, Answer::Accepted, _)) = &record.answer else { continue };
            for txid in record.txids.iter().filter(|txid| !bumped.contains(*txid)) {
                if chain.heights.contains_key(txid) {
                    delivery.confirmed += 1;
                } else if self.holders.get(txid).is_some_and(|n| *n >= quorum(self.pools_read)) {
                    delivery.at_builders += 1;
                } else {
                    delivery.missing += 1;
                    if !self.pools_filled && !self.ever_stopped.contains(node) {
                        violations
                            .add(Violation::Undelivered, || format!("{txid} from node {node}"));
                    }
                }
            }
        }
        delivery
    }
}
