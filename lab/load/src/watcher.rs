//! Polls one builder for the packages that are on their way.
//!
//! One `gettxspendingprevout` asks about all of them and describes a single moment. What has been
//! mined no longer shows there, so each transaction is also looked up in the chain, once per tip.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{BlockHash, OutPoint, Tx, Txid};
use ferro_measure::{Arrivals, Event, Percentiles, Poll};
use ferro_rpc::client::{CallError, Client};
use ferro_workload::Submission;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::MissedTickBehavior;

use super::Run;

pub(super) const POLL_PERIOD: Duration = Duration::from_millis(5);
/// Older packages are in only every tenth poll, so a network in trouble is not buried in questions.
const YOUNG_US: u64 = 3_000_000;
/// Three times what is promised. What has not arrived by then counts as never arriving.
pub(super) const GIVE_UP_US: u64 = 30_000_000;
/// A fault can cut a package off for longer than that, but is over by this long after the traffic.
const LAST_FAULT: Duration = Duration::from_secs(90);

/// The packages being timed, shared by all the builders' watchers.
pub(super) struct Watchlist {
    arrivals: Arrivals,
    packages: BTreeMap<u64, Arc<Watched>>,
    gaps_us: Vec<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Watched {
    pub(super) id: u64,
    pub(super) scheduled_us: u64,
    /// A lookout asks nothing about it before this.
    pub(super) from_us: u64,
    probes: Vec<Probe>,
}

/// How to recognize one transaction: in a pool by what it spends, and in the chain by an output
/// that nobody will spend. A parent without such an output is vouched for by its child.
#[derive(Clone, Serialize, Deserialize)]
struct Probe {
    spent: OutPoint,
    unspent: OutPoint,
}

impl Watched {
    pub(super) fn new(submission: &Submission) -> Self {
        Self::of(submission.id, submission.scheduled_us, &submission.txs)
    }

    pub(super) fn of(id: u64, scheduled_us: u64, txs: &[Tx]) -> Self {
        let spent: HashSet<OutPoint> = txs.iter().flat_map(Tx::outpoints).collect();
        let probe = |tx: &Tx| {
            let mut outputs = (0..tx.output_count() as u32).map(|n| OutPoint::new(tx.txid(), n));
            let unspent = outputs.find(|output| !spent.contains(output))?;
            Some(Probe { spent: tx.outpoints().next()?, unspent })
        };
        Self { id, scheduled_us, from_us: 0, probes: txs.iter().filter_map(probe).collect() }
    }

    pub(super) fn not_before(self, from_us: u64) -> Self {
        Self { from_us, ..self }
    }

    /// Whether this round of polls asks about it.
    pub(super) fn is_due(&self, now_us: u64, round: u64) -> bool {
        self.scheduled_us + YOUNG_US > now_us || Self::are_all_due(round)
    }

    pub(super) fn are_all_due(round: u64) -> bool {
        round.is_multiple_of(10)
    }
}

impl Watchlist {
    pub(super) fn new(builders: usize) -> Self {
        Self { arrivals: Arrivals::new(builders), packages: BTreeMap::new(), gaps_us: Vec::new() }
    }

    pub(super) fn watch(&mut self, submission: &Submission) {
        self.packages.insert(submission.id, Arc::new(Watched::new(submission)));
        self.arrivals.watch(submission.id);
    }

    pub(super) fn is_watching(&self, id: u64) -> bool {
        self.packages.contains_key(&id)
    }

    pub(super) fn forget(&mut self, id: u64) {
        self.packages.remove(&id);
        self.arrivals.forget(id);
    }

    pub(super) fn set_running(&mut self, builder: usize, running: bool, now_us: u64) {
        self.arrivals.set_running(builder, running, now_us);
    }

    pub(super) fn note_gap(&mut self, gap_us: u64) {
        self.gaps_us.push(gap_us as u32);
    }

    /// The times between successive answers from one builder.
    pub(super) fn polling_gap(&self) -> Percentiles {
        self.gaps_us.iter().map(|gap_us| f64::from(*gap_us) / 1e6).collect()
    }

    fn due(&mut self, now_us: u64, round: u64, may_give_up: bool) -> Vec<Arc<Watched>> {
        while may_give_up
            && let Some(oldest) = self.packages.values().next()
            && oldest.scheduled_us + GIVE_UP_US < now_us
        {
            self.forget(oldest.id);
        }
        self.packages.values().filter(|package| package.is_due(now_us, round)).cloned().collect()
    }
}

/// Polls `builder` whenever something is being timed, for ever.
pub(super) async fn watch(run: Arc<Run>, builder: usize) {
    let node = &run.nodes[builder];
    let mut ticks = tokio::time::interval(POLL_PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut view, mut last_answer_us) = (BuilderView::default(), None);
    for round in 0.. {
        ticks.tick().await;
        let asked_us = run.now_us();
        let may_give_up =
            !run.outlast_faults || run.start.elapsed() > run.setup.profile.duration + LAST_FAULT;
        let due = run.watchlist().due(asked_us, round, may_give_up);
        let previous_us = last_answer_us.take();
        if due.is_empty() || !node.is_running() {
            continue;
        }
        // Whether the builder has stopped is for its monitor to say.
        let Ok(held) = node.unless_stopped(view.poll(&node.client, &due)).await else { continue };
        let poll = Poll { asked_us, answered_us: run.now_us() };
        last_answer_us = Some(poll.answered_us);

        let mut watchlist = run.watchlist();
        previous_us.inspect(|previous_us| watchlist.note_gap(poll.answered_us - previous_us));
        for (id, held) in due.iter().map(|package| package.id).zip(held) {
            if held && watchlist.arrivals.is_lacking(id, builder) {
                run.trace.note_shown((false, id), builder, poll);
            }
            if let Some(at_us) = watchlist.arrivals.observe(id, builder, held, poll) {
                watchlist.forget(id);
                run.recorder.record(Event::Arrived { at_us, id });
            }
        }
    }
}

/// Which transactions are known to be in one builder's chain, or known not to be.
#[derive(Default)]
pub(super) struct BuilderView {
    tip: Option<BlockHash>,
    is_confirmed: HashMap<Txid, bool>,
}

#[derive(Deserialize)]
struct Spender {
    spendingtxid: Option<Txid>,
}

impl BuilderView {
    /// The tip at the last poll.
    pub(super) fn tip(&self) -> Option<BlockHash> {
        self.tip
    }

    /// Asks, in one request, whether the builder holds each of `packages`.
    pub(super) async fn poll(
        &mut self,
        client: &Client,
        packages: &[Arc<Watched>],
    ) -> Result<Vec<bool>, CallError> {
        let probes = || packages.iter().flat_map(|package| &package.probes);
        let spent: Vec<_> = probes()
            .map(|probe| json!({"txid": probe.spent.txid, "vout": probe.spent.vout}))
            .collect();
        let unknown: Vec<OutPoint> = (probes().map(|probe| probe.unspent))
            .filter(|output| !self.is_confirmed.contains_key(&output.txid))
            .collect();
        let mut calls =
            vec![("gettxspendingprevout", json!([spent])), ("getbestblockhash", json!([]))];
        calls.extend(unknown.iter().map(|out| ("gettxout", json!([out.txid, out.vout, false]))));

        let mut replies = client.batch(calls).await?.into_iter();
        let mut next = || replies.next().expect("a batch has a reply for each call");
        let spenders: Vec<Spender> = next().parse()?;
        let tip = Some(next().parse()?);
        for output in unknown {
            self.is_confirmed.insert(output.txid, next().parse::<Option<IgnoredAny>>()?.is_some());
        }
        // What was just looked up may belong to either tip, so it is forgotten too.
        if self.tip != tip {
            self.tip = tip;
            self.is_confirmed.clear();
        }

        let pooled: HashSet<Txid> =
            spenders.iter().filter_map(|spender| spender.spendingtxid).collect();
        let holds = |Probe { unspent, .. }: &Probe| {
            pooled.contains(&unspent.txid) || self.is_confirmed.get(&unspent.txid) == Some(&true)
        };
        Ok(packages.iter().map(|package| package.probes.iter().all(holds)).collect())
    }
}
