//! One history: a rig, the model beside it, and the bookkeeping that keeps the two in step.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::{BuilderKey, ChainView, Tip, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_node::{Call, CallId, EventKind, Node, PackageId};
use ferro_saved::Audit;
use ferro_wire::Moment;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::armings::Armings;
use super::calls::{Backup, Request, is_success};
use super::catalog::Catalog;
use super::checks::Violation;
use super::ledger::{BlockTree, Ledger};
use super::records::Records;
use super::setup::{MINER, Setup};
use crate::rig::{self, Rig};

/// A node that takes this many inputs while no time passes is going round in circles.
const MAX_TURNS: u32 = 200_000;

/// A start takes a moment, so the timestamps of two lives of the node differ.
const START_TIME: Duration = Duration::from_millis(10);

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
    pub armings: Armings,
    pub audit: Audit,
    pub unanswered: BTreeMap<CallId, Request>,
    /// The calls that a twin has yet to get.
    pub sent: Vec<(CallId, Call)>,
    /// Whether each call that any node has answered was acknowledged.
    pub successes: BTreeMap<CallId, bool>,
    /// The payments that were refused for their fee since the node started, and when.
    pub refused_payments: BTreeMap<Txid, (Tx, Moment)>,
    pub backups: Vec<Backup>,
    /// The strangers' children that pay for the parents of ladders.
    pub sponsors: Vec<Tx>,
    /// Where the model has each record that the node has listed.
    pub places: BTreeMap<PackageId, usize>,
    pub blocks_connected: usize,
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
    restorations: u64,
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
    pub calls: u32,
    pub has_crashed: bool,
    /// The highest block whose body the node had deleted at the last check.
    pub pruned_height: u32,
    /// Whether the check is to end by listing records for later imports.
    pub wants_backup: bool,
    /// Each state that the pool has been in between two inputs.
    pub pools: Vec<Snapshot>,
    /// The packages that were sent or restored. One can enter the pool and leave it in one input.
    pub arrivals: Vec<Vec<Tx>>,
    /// What the records sent to the builders at the last check, although the pool had no room for it.
    pub kept_out: Vec<Vec<Tx>>,
    /// Whether the pool has restored anything by itself, which no event tells of.
    pub has_restored: bool,
    /// When the pool, the going price or the tip last changed.
    pub changed_at: Moment,
    /// What was wrong with a reply.
    pub violation: Option<Violation>,
}

pub struct Snapshot {
    pub txs: Vec<Tx>,
    pub floor: FeeRate,
    pub going_price: FeeRate,
}

impl Snapshot {
    pub fn of(node: &Node) -> Self {
        Self {
            txs: node.pool().all_txs(),
            floor: node.pool().floor(),
            going_price: node.going_price(),
        }
    }
}

impl History {
    pub fn with(setup: Setup, seed: u64, is_told: bool) -> Self {
        let settings = setup.settings();
        let key = rig::builder_key(MINER, &settings[MINER].params);
        let mut rig = Rig::new(settings, seed);
        rig.hosts[setup.subject()].restarts_itself = false;
        (rig.carries_gossip, rig.carries_parcels) = (false, false);
        let mut history = Self {
            tip: rig.node(MINER).chain().tip(),
            records: Records { is_pruned: setup.is_pruned, ..Records::default() },
            setup,
            rng: SmallRng::seed_from_u64(seed),
            rig,
            key,
            catalog: Catalog::default(),
            blocks: BlockTree::default(),
            ledger: Ledger::default(),
            miner_ledger: Ledger::default(),
            armings: Armings::default(),
            audit: Audit::default(),
            unanswered: BTreeMap::new(),
            sent: Vec::new(),
            successes: BTreeMap::new(),
            refused_payments: BTreeMap::new(),
            backups: Vec::new(),
            sponsors: Vec::new(),
            places: BTreeMap::new(),
            blocks_connected: 0,
            span: Span::default(),
            crash: None,
            disk_sound_since: Some(Moment::START),
            story: is_told.then(Vec::new),
            txs_told: 0,
            pool_changes: 0,
            restorations: 0,
        };
        history.wait_until_ready();
        history.tell(|history| history.setup.to_string());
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
        self.tell(|history| {
            let (pool, height) = (history.node().pool(), history.ledger.height());
            let mut txs = pool.all_txs();
            history.catalog.sort_parents_first(&mut txs);
            let rate = |feerate: FeeRate| feerate.fee as f64 / f64::from(feerate.size);
            let (floor, price) = (rate(pool.floor()), rate(history.node().going_price()));
            let names = history.catalog.names(&txs);
            format!("    tip {height}, floor {floor:.1}, going price {price:.1}, pool {names}")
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
            if host == self.setup.subject() || self.setup.has_twin {
                self.observe();
            }
        }
    }

    pub fn wait_until_ready(&mut self) {
        let wait = |waiting: &mut Self| {
            waiting.run_until(Duration::from_secs(600), |history| history.node().is_ready())
        };
        wait(self);
        // A pruned node can find at its start that it must start over, which a daemon would do.
        if !self.node().is_ready() && self.rig.hosts[self.setup.subject()].wants_restart {
            self.kill();
            self.boot();
            wait(self);
        }
        assert!(self.node().is_ready(), "the node never catches up with the chain");
    }

    /// Takes note of what the last input did, and cuts the power if that is due.
    pub fn observe(&mut self) {
        self.observe_chain(true);
        self.observe_pool();
        for event in std::mem::take(&mut self.rig.hosts[self.setup.subject()].events) {
            let pending = self.unanswered.values_mut().map(|request| &mut request.record);
            self.records.all.iter_mut().chain(pending).for_each(|record| record.hear(&event));
            let txs: Vec<Tx> =
                event.txids.iter().flat_map(|txid| self.catalog.get(txid).cloned()).collect();
            self.tell(|history| {
                format!("    event: {} {}", event.kind.as_str(), history.catalog.names(&txs))
            });
            match event.kind {
                EventKind::Saved { .. } | EventKind::Restored | EventKind::Climbed { .. } => {
                    self.span.arrivals.push(txs)
                }
                EventKind::Displaced { by, .. } if !by.is_empty() => self.span.arrivals.push(by),
                _ => {}
            }
        }
        let unanswered = self.unanswered_ids().count();
        while let Some((id, reply)) = self.rig.replies.pop_front() {
            self.successes.insert(id, is_success(&reply));
            if let Some(request) = self.unanswered.remove(&id) {
                self.take_reply(id, request, Some(reply));
            } else if let Some(call) = self.armings.unanswered.remove(&id) {
                self.take_row_reply(call, Some(&reply));
            }
        }
        self.observe_rows();
        let has_reply = self.unanswered_ids().count() < unanswered;
        if has_reply {
            self.note_for_audit();
        }
        match &mut self.crash {
            Some(Crash::AfterInputs(left @ 1..)) => *left -= 1,
            Some(Crash::AtReply) if !has_reply => {}
            Some(_) => {
                self.kill();
                self.start();
            }
            None => {}
        }
    }

    pub fn unanswered_ids(&self) -> impl Iterator<Item = &CallId> {
        self.unanswered.keys().chain(self.armings.unanswered.keys())
    }

    pub fn kill(&mut self) {
        self.tell(|_| "  the power fails".into());
        (self.crash, self.span.has_crashed) = (None, true);
        self.rig.kill(self.setup.subject(), self.rng.random_range(0..3));
        for (id, request) in std::mem::take(&mut self.unanswered) {
            self.take_reply(id, request, None);
        }
        for call in std::mem::take(&mut self.armings.unanswered).into_values() {
            self.take_row_reply(call, None);
        }
        self.armings.note_crash();
        self.records.note_crash();
        self.refused_payments.clear();
    }

    pub fn start(&mut self) {
        self.boot();
        self.wait_until_ready();
    }

    fn boot(&mut self) {
        self.rig.now += START_TIME;
        self.rig.start(self.setup.subject());
        self.pool_changes = u64::MAX;
        self.tip.height = u32::MAX;
        self.observe_chain(false);
        self.observe_pool();
    }

    /// `is_seen` is false if the node has started on an older tip, without undoing any block.
    fn observe_chain(&mut self, is_seen: bool) {
        let tip = self.node().chain().tip();
        if std::mem::replace(&mut self.tip, tip) == tip {
            return;
        }
        let mut moved = self.ledger.follow(&self.blocks, tip.hash, tip.height);
        self.span.connected += moved.connected;
        self.span.disconnected += moved.disconnected;
        self.blocks_connected += moved.connected as usize;
        self.pool_changes = u64::MAX;
        if !is_seen {
            moved.undone.clear();
        }
        self.records.follow(&moved, &self.catalog, &self.ledger, self.setup.keep_blocks);
        self.armings.follow(&self.catalog, &self.ledger, self.setup.keep_blocks);
        for row in self.armings.rows.iter().filter(|row| !row.is_gone()) {
            self.records.leftovers.note_tip(&row.record, &self.catalog, &self.ledger);
        }
        for Request { record, .. } in self.unanswered.values_mut() {
            record.follow(&moved, &self.catalog, &self.ledger);
            record.met_new_tip = true;
            // The call may wait for its turn, and then has no need to save what has confirmed.
            let is_needed = |txid: &Txid| {
                record.name.txids.contains(txid) || self.ledger.confirmed_height(txid).is_none()
            };
            record.on_disk.retain(is_needed);
        }
    }

    fn observe_pool(&mut self) {
        let pool = self.rig.node(self.setup.subject()).pool();
        let (changes, restorations) =
            (pool.totals().stats.changes, pool.totals().stats.restorations);
        self.span.has_restored |=
            std::mem::replace(&mut self.restorations, restorations) < restorations;
        let price = self.rig.node(self.setup.subject()).going_price();
        let is_same_price = self.span.pools.last().is_some_and(|pool| pool.going_price == price);
        if std::mem::replace(&mut self.pool_changes, changes) == changes && is_same_price {
            return;
        }
        self.span.changed_at = self.rig.now;
        self.span.pools.push(Snapshot::of(self.rig.node(self.setup.subject())));
        for record in self.records.live_mut().filter(|record| record.climb.is_some()) {
            let shown = record.shown(pool).unwrap_or(0);
            record.climb.iter_mut().for_each(|climb| climb.highest = climb.highest.max(shown));
        }
    }
}
