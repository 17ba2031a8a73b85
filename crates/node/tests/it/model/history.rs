//! One history: a rig, the model beside it, and the bookkeeping that keeps the two in step.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::{BuilderKey, ChainView, Tip, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_node::{CallId, LadderVerdict, Node, Reply};
use ferro_relay::Moment;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::catalog::Catalog;
use super::ledger::{BlockTree, Ledger, Move};
use super::record::{Cause, Presence, Record};
use super::records::Records;
use super::setup::{MINER, Setup};
use crate::rig::{self, Rig};

/// A node that takes this many inputs while no time passes is going round in circles.
const MAX_TURNS: u32 = 200_000;

pub struct History {
    pub setup: Setup,
    pub rng: SmallRng,
    pub rig: Rig,
    pub key: BuilderKey,
    pub catalog: Catalog,
    pub blocks: BlockTree,
    /// The chain as the node under test has it, and as the miner does.
    pub ledger: Ledger,
    pub miner_ledger: Ledger,
    pub records: Records,
    pub unanswered: BTreeMap<CallId, Request>,
    pub span: Span,
    /// When the power will fail.
    pub crash: Option<Crash>,
    /// The node has had time to catch up with its writes, if they work from then on.
    pub disk_sound_since: Option<Moment>,
    /// What happened, if the history is being told.
    pub story: Option<Vec<String>>,
    txs_told: usize,
    tip: Tip,
    pool_changes: u64,
}

/// A call that changes what is saved.
pub enum Request {
    Save(Box<Record>),
    Abandon(Txid),
}

impl Request {
    fn record_mut(&mut self) -> Option<&mut Record> {
        if let Self::Save(record) = self { Some(record) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    AfterInputs(u32),
    /// The moment that the client has its reply.
    AtReply,
}

/// What has happened since the last check.
#[derive(Default)]
pub struct Span {
    pub actions: u32,
    pub connected: u32,
    pub disconnected: u32,
    pub has_crashed: bool,
    /// Each content that the pool has had between two inputs, with its floor.
    pub pools: Vec<(Vec<Tx>, FeeRate)>,
}

impl History {
    pub fn new(seed: u64, is_told: bool) -> Self {
        let setup = Setup::new(seed);
        let settings = setup.settings();
        let key = rig::builder_key(MINER, &settings[MINER].params);
        let mut rig = Rig::new(settings, seed);
        rig.carries_gossip = false;
        let mut history = Self {
            tip: rig.node(MINER).chain().tip(),
            setup,
            rng: SmallRng::seed_from_u64(seed),
            rig,
            key,
            catalog: Catalog::default(),
            blocks: BlockTree::default(),
            ledger: Ledger::default(),
            miner_ledger: Ledger::default(),
            records: Records::default(),
            unanswered: BTreeMap::new(),
            span: Span::default(),
            crash: None,
            disk_sound_since: Some(Moment::START),
            story: is_told.then(Vec::new),
            txs_told: 0,
            pool_changes: 0,
        };
        history.wait_until_ready();
        history
    }

    /// The node under test.
    pub fn node(&self) -> &Node {
        self.rig.node(self.setup.subject())
    }

    /// Adds a line to the story, after any transactions that are new.
    pub fn tell(&mut self, line: impl FnOnce(&Self) -> String) {
        if self.story.is_some() {
            let new = std::mem::replace(&mut self.txs_told, self.catalog.count())..self.txs_told;
            let mut lines: Vec<_> =
                new.map(|number| format!("      {}", self.catalog.describe(number))).collect();
            lines.push(line(self));
            self.story.get_or_insert_default().append(&mut lines);
        }
    }

    pub fn tell_pool(&mut self) {
        self.tell(|it| {
            let (pool, height) = (it.node().pool(), it.ledger.height());
            let mut txs = pool.all_txs();
            it.catalog.sort_parents_first(&mut txs);
            let floor = pool.floor().fee as f64 / f64::from(pool.floor().size);
            format!("    tip {height}, floor {floor:.1}, pool {}", it.catalog.names(&txs))
        });
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Runs until `is_done`, and for `limit` at most.
    pub fn run_until(&mut self, limit: Duration, mut is_done: impl FnMut(&Self) -> bool) {
        let end = self.rig.now + limit;
        let mut turns = 0..MAX_TURNS;
        while !is_done(self)
            && let Some(host) = self.rig.turn(end)
        {
            assert!(turns.next().is_some(), "the node never comes to rest");
            if host == self.setup.subject() {
                self.observe();
            }
        }
    }

    pub fn wait_until_ready(&mut self) {
        self.run_until(Duration::from_secs(600), |it| it.node().is_ready());
        assert!(self.node().is_ready(), "the node never catches up with the chain");
    }

    /// Takes note of what the last input did, and cuts the power if that is due.
    pub fn observe(&mut self) {
        self.observe_chain(true);
        self.observe_pool();
        for event in std::mem::take(&mut self.rig.hosts[self.setup.subject()].events) {
            let pending = self.unanswered.values_mut().filter_map(Request::record_mut);
            self.records.all.iter_mut().chain(pending).for_each(|record| record.hear(&event));
            self.tell(|it| {
                let txs = event.txids.iter().flat_map(|txid| it.catalog.get(txid).cloned());
                let names = it.catalog.names(&txs.collect::<Vec<_>>());
                format!("    event: {} {names}", event.kind.as_str())
            });
        }
        let unanswered = self.unanswered.len();
        while let Some((id, reply)) = self.rig.replies.pop_front() {
            if let Some(request) = self.unanswered.remove(&id) {
                self.take_reply(id, request, Some(reply));
            }
        }
        match &mut self.crash {
            Some(Crash::AfterInputs(left @ 1..)) => *left -= 1,
            Some(Crash::AtReply) if self.unanswered.len() == unanswered => {}
            Some(_) => {
                self.kill();
                self.start();
            }
            None => {}
        }
    }

    pub fn kill(&mut self) {
        self.tell(|_| "  the power fails".into());
        (self.crash, self.span.has_crashed) = (None, true);
        self.rig.kill(self.setup.subject(), self.rng.random_range(0..3));
        for (id, request) in std::mem::take(&mut self.unanswered) {
            self.take_reply(id, request, None);
        }
        self.records.note_crash();
    }

    pub fn start(&mut self) {
        self.rig.start(self.setup.subject());
        self.pool_changes = u64::MAX;
        self.tip.height = u32::MAX;
        self.observe_chain(false);
        self.observe_pool();
        self.wait_until_ready();
    }

    /// `is_seen` is false if the node has started on an older tip, without undoing any block.
    fn observe_chain(&mut self, is_seen: bool) {
        let tip = self.node().chain().tip();
        if std::mem::replace(&mut self.tip, tip) == tip {
            return;
        }
        let moved = self.ledger.follow(&self.blocks, tip.hash, tip.height);
        self.span.connected += moved.connected;
        self.span.disconnected += moved.disconnected;
        let moved = if is_seen { moved } else { Move::default() };
        self.records.follow(&moved, &self.catalog, &self.ledger, self.setup.keep_blocks);
        for record in self.unanswered.values_mut().filter_map(Request::record_mut) {
            record.follow(&moved, &self.catalog, &self.ledger);
        }
        let undone = moved.undone.iter().flat_map(|txid| self.catalog.get(txid));
        self.records.note_foreign(undone);
        for climb in self.records.live_mut().flat_map(|record| &mut record.climb) {
            climb.note_tip(tip.height);
        }
    }

    fn observe_pool(&mut self) {
        let pool = self.rig.node(self.setup.subject()).pool();
        let changes = pool.totals().stats.changes;
        if std::mem::replace(&mut self.pool_changes, changes) == changes {
            return;
        }
        self.span.pools.push((pool.all_txs(), pool.floor()));
        for record in self.records.live_mut().filter(|record| record.climb.is_some()) {
            let shown = record.shown(pool).unwrap_or(0);
            record.climb.iter_mut().for_each(|climb| climb.highest = climb.highest.max(shown));
        }
    }

    /// `reply` is `None` if a crash came first. Calls are stamped in the order of their ids.
    fn take_reply(&mut self, id: CallId, request: Request, reply: Option<Reply>) {
        self.tell(|_| format!("    reply {}: {}", id.0 % 1000, summary(reply.as_ref())));
        let is_done = match &reply {
            None => Err(Presence::Unknown),
            Some(Reply::InDoubt(_)) => Err(Presence::InDoubt),
            Some(Reply::Judged(verdict) | Reply::Ladder(Ok(LadderVerdict { verdict, .. }))) => {
                Ok(verdict.is_ok())
            }
            Some(Reply::Abandoned(result)) => Ok(result.is_ok()),
            Some(_) => Ok(false),
        };
        let mut record = match request {
            Request::Abandon(_) if is_done == Ok(false) => return,
            Request::Abandon(txid) => {
                let outcome = is_done.err().unwrap_or(Presence::Gone(Cause::Abandoned));
                return self.records.abandon(&txid, id.0, outcome);
            }
            Request::Save(record) => *record,
        };
        record.stamp = id.0;
        record.presence = match is_done {
            Ok(true) => Presence::Saved,
            Ok(false) => Presence::Gone(Cause::NeverSaved),
            Err(unsure) => unsure,
        };
        if let Some(climb) = &mut record.climb {
            climb.note_tip(self.ledger.height());
            if let Some(Reply::Ladder(Ok(LadderVerdict { rung, .. }))) = reply {
                climb.highest = climb.highest.max(rung);
            }
        }
        self.records.add(record, &self.catalog);
    }
}

fn summary(reply: Option<&Reply>) -> String {
    match reply {
        Some(Reply::Judged(Ok(_))) => "saved".into(),
        Some(Reply::Ladder(Ok(LadderVerdict { rung, verdict: Ok(_) }))) => format!("rung {rung}"),
        Some(
            Reply::Judged(Err(refusal))
            | Reply::Ladder(Ok(LadderVerdict { verdict: Err(refusal), .. })),
        ) => refusal.reason.to_string(),
        Some(Reply::Ladder(Err(error))) => error.to_string(),
        Some(other) => format!("{other:?}"),
        None => "none".into(),
    }
}
