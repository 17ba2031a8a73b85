//! Saved packages between a real pool, a chain in memory and a disk that can fail.
//!
//! These are stories. The naive model that judges random histories is in `tests/it`.

mod accounts;
mod aftermath;
mod ancestors;
mod arming;
mod calls;
mod calls_in_doubt;
mod copies;
mod endings;
mod firing;
mod first_sending;
mod hints;
mod ladder_guards;
mod ladders;
mod late_calls;
mod members;
mod mending;
mod old_format;
mod outside;
mod refills;
mod remainders;
mod repeats;
mod restores;
mod risks;
mod salvage;
mod samples;
mod scenarios;
mod strangers;
mod wishes;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{BlockHash, ChainView, MemoryView, OutPoint, StandInVerifier, Tx, Txid};
use ferro_pool::{Accepted, FeeRate, Limits, Options, Pool, Refusal};
use ferro_relay::heartbeats::Round;
use ferro_wire::courier::BuilderSet;
use ferro_wire::{Clock, Moment};

use super::ladder::base::Heights;
use super::scanner::BlockContents;
use super::{
    Context, Event, Joined, MemorySaved, PackageState, PackageStatus, Request, Routing, Saved,
    SavedReader, SavedSettings, Sequence, Submission, Timestamp,
};
use crate::{Audit, CallId, Disagreement, Output, Reply, StorageError, Write};

/// The audit reads the whole store each time.
const MAX_AUDITED: usize = 64;
/// A lone node has done all its work after this long.
const AT_REST: Duration = Duration::from_secs(3);

/// Plays the part of the node and its driver.
struct Rig {
    saved: Saved,
    pool: Pool,
    chain: MemoryView,
    now: Moment,
    /// How far its wall clock is ahead.
    skew: Duration,
    settings: SavedSettings,
    /// Present if it plays a relay, which goes by this price and not by its own template.
    going_price: Option<FeeRate>,
    /// What old blocks cost, if no quorum of the builders has reported.
    unproven_price: Option<FeeRate>,
    coming: Option<BlockHash>,
    /// The tip of the only builder, if that is not the node's, and whether it can be asked.
    builders_height: Option<u32>,
    is_out_of_touch: bool,
    named: Named,
    /// Present if it plays a group's member.
    log: Option<members::TestLog>,
    disk: Arc<MemorySaved>,
    is_disk_full: bool,
    writes: VecDeque<Write>,
    replies: BTreeMap<CallId, Reply>,
    calls: u64,
    events: Vec<Event>,
    /// Absent in a story that the ledger's rules cannot tell.
    audit: Option<Audit>,
    /// Whether it may be halfway through a restore.
    has_just_imported: bool,
}

/// The heights that the only builder has named. It is asked after each input.
#[derive(Default)]
struct Named(Vec<u32>);

impl Heights for Named {
    fn next_round(&self) -> Round {
        Round(self.0.len() as u64 + 1)
    }

    fn all(&self) -> BuilderSet {
        1
    }

    fn at_most(&self, height: u32, since: Round, among: BuilderSet) -> BuilderSet {
        among
            & BuilderSet::from(self.0[since.0 as usize - 1..].iter().any(|named| *named <= height))
    }
}

impl Rig {
    /// The pool's own restoration and the background pass are off, so whatever comes back was woken.
    fn new(mut limits: Limits) -> Self {
        limits.defences.restoration = false;
        let settings = SavedSettings { rechecks_per_s: 0, ..SavedSettings::default() };
        let disk = Arc::new(MemorySaved::default());
        Self {
            saved: Saved::load(&settings, disk.clone(), &MemoryView::new(), 1).unwrap(),
            pool: Pool::new(limits, Arc::new(StandInVerifier::new(0)), 1),
            chain: MemoryView::new(),
            now: Moment::START,
            skew: Duration::ZERO,
            settings,
            going_price: None,
            unproven_price: None,
            coming: None,
            builders_height: None,
            is_out_of_touch: false,
            named: Named::default(),
            log: None,
            disk,
            is_disk_full: false,
            writes: VecDeque::new(),
            replies: BTreeMap::new(),
            calls: 0,
            events: Vec::new(),
            audit: Some(Audit::default()),
            has_just_imported: false,
        }
    }

    /// Loses all but the disk and the chain, and does no work yet.
    fn restart(&mut self) {
        self.saved = Saved::load(&self.settings, self.disk.clone(), &self.chain, 2).unwrap();
        self.pool = Self::new(self.pool.limits().clone()).pool;
        self.writes.clear();
    }

    /// Starts again beside the key of `lost`, as that node does on another disk.
    fn take_key_of(&mut self, lost: &Self) {
        self.disk.raise_ceiling(lost.disk.ceiling());
        self.restart();
        self.log.is_some().then(|| self.lead(true));
    }

    fn with<T>(&mut self, act: impl FnOnce(&mut Saved, &mut Context<'_>) -> T) -> T {
        let clock = Clock { now: self.now, unix_ms: (self.now + self.skew).as_micros() / 1_000 };
        let going_price = self.going_price.unwrap_or(self.pool.next_block_price());
        let mut cx = Context {
            is_builder: self.going_price.is_none(),
            going_price,
            saving_price: self.unproven_price.unwrap_or(going_price),
            pool: &mut self.pool,
            chain: &self.chain,
            log: self.log.as_mut().map(|log| log as _),
            clock,
            is_ready: true,
            expects_better_tip: false,
            agreed_height: self.chain.tip().height,
            coming: self.coming,
            held_back_from: None,
            steps_being_saved: 0..0,
            heights: &self.named,
        };
        let result = act(&mut self.saved, &mut cx);
        if !self.is_out_of_touch {
            let round = self.named.next_round();
            self.named.0.push(self.builders_height.unwrap_or(0).max(self.chain.tip().height));
            self.saved.handle_answered(round);
        }
        for change in self.pool.drain_changes() {
            self.saved.handle_pool_change(&change, &self.pool, self.now);
        }
        let mut outputs = VecDeque::new();
        self.saved.drain_outputs(&mut outputs, self.now);
        for output in outputs {
            match output {
                Output::Write(write) => self.writes.push_back(write),
                Output::Reply(id, reply) => _ = self.replies.insert(id, reply),
                Output::Event(event) => self.events.push(event),
            }
        }
        result
    }

    fn call(&mut self, request: Request) -> CallId {
        self.call_in(Sequence::default(), request)
    }

    fn call_in(&mut self, sequence: Sequence, request: Request) -> CallId {
        self.calls += 1;
        if let (Request::Import(import), Some(audit)) = (&request, &mut self.audit) {
            audit.note_import(import, &self.chain);
            self.has_just_imported = true;
        }
        let id = CallId(self.calls);
        self.with(|saved, cx| saved.handle_request(id, request, sequence, cx));
        id
    }

    fn route(&mut self, request: Request, after: u64, is_parked: bool) -> CallId {
        let routing = Some(Routing { after, is_parked });
        self.call_in(Sequence { routing, ..Sequence::default() }, request)
    }

    /// Waits until all is done.
    fn reply(&mut self, call: CallId) -> Reply {
        if self.log.is_some() {
            self.commit();
        } else {
            self.settle()
        }
        self.has_just_imported = false;
        self.replies.remove(&call).unwrap()
    }

    fn answer(&mut self, request: Request) -> Reply {
        let call = self.call(request);
        self.reply(call)
    }

    fn answer_after(&mut self, after: u64, request: Request) -> Reply {
        let call = self.route(request, after, false);
        self.reply(call)
    }

    fn send(&mut self, txs: &[&Tx]) -> CallId {
        let txs = txs.iter().copied().cloned().collect();
        self.call(Request::Submit(Submission { txs, max_feerate: None, by_courier: false }))
    }

    fn verdict(&mut self, id: CallId) -> Result<Accepted, Refusal> {
        self.sync();
        let Some(Reply::Judged(verdict)) = self.replies.remove(&id) else { panic!("no verdict") };
        verdict
    }

    fn submit(&mut self, txs: &[&Tx]) -> Result<Accepted, Refusal> {
        let id = self.send(txs);
        let verdict = self.verdict(id);
        self.settle();
        verdict
    }

    /// A package from a peer. Returns whether it was accepted.
    fn relay(&mut self, txs: &[&Tx]) -> bool {
        let txs: Vec<Tx> = txs.iter().copied().cloned().collect();
        self.with(|_, cx| cx.pool.submit(&txs, cx.chain, Options::default()).is_ok())
    }

    /// Takes back `depth` blocks and adds `blocks`.
    fn reorganize(&mut self, depth: usize, blocks: &[Vec<Tx>]) {
        let mut undone: Vec<Vec<Tx>> = (0..depth).filter_map(|_| self.chain.disconnect()).collect();
        undone.reverse();
        blocks.iter().for_each(|block| self.chain.connect(block));
        let joined = blocks.iter().map(|block| Joined::InMemory(Arc::new(block.clone()))).collect();
        let [old, new] =
            [&undone[..], blocks].map(|branch| Vec::from_iter(branch.iter().map(Vec::as_slice)));
        self.with(|saved, cx| {
            cx.pool.note_block_price(cx.pool.limits().min_relay_feerate());
            cx.pool.apply_tip_change(&old, &new, cx.chain, 0);
            let undone = undone.iter().map(|txs| Arc::new(txs.clone()) as _).collect();
            saved.handle_tip_change(undone, joined, cx);
        });
    }

    fn mine(&mut self, txs: &[&Tx]) {
        self.reorganize(0, &[txs.iter().copied().cloned().collect()]);
        self.settle();
    }

    /// Finishes every write.
    fn sync(&mut self) {
        while let Some(Write { id, changes, ceiling, .. }) = self.writes.pop_front() {
            let result =
                if self.is_disk_full { Err(StorageError::Failed("full".into())) } else { Ok(()) };
            self.disk.raise_ceiling(ceiling);
            self.disk.apply(changes.into_iter().filter(|_| result.is_ok()));
            self.with(|saved, cx| saved.handle_written(id, result, cx));
        }
    }

    /// Runs timers and writes until `span` has passed.
    fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        self.sync();
        while self.timeout() <= end {
            self.now = self.now.max(self.timeout());
            self.with(Saved::handle_timeout);
            self.sync();
        }
        self.now = end;
        self.audit(span >= AT_REST && self.log.is_none());
    }

    /// Holds the records to the ledger's rules. Those that a member has parked are no facts yet.
    pub(super) fn audit(&mut self, is_at_rest: bool) {
        let catalog = &self.saved.reconciler.records.catalog;
        let count = catalog.slot_count() + self.saved.watch_stats().armed;
        if catalog.stats().parked == 0
            && count <= MAX_AUDITED
            && let Some(audit) = &mut self.audit
            && let Ok(exports) = Audit::exports(self.saved.snapshot())
        {
            if !is_at_rest || self.has_just_imported {
                audit.note(&exports, &self.chain);
            } else if let Err(Disagreement { kind, story, .. }) = audit.check(&exports, &self.chain)
            {
                panic!("{kind}:\n{story}");
            }
        }
    }

    fn timeout(&self) -> Moment {
        self.saved.poll_timeout(true, self.chain.tip().height)
    }

    fn is_disk_empty(&self) -> bool {
        self.disk.records().is_empty()
    }

    fn story(&self) -> Vec<&'static str> {
        self.events.iter().map(|event| event.kind.as_str()).collect()
    }

    fn settle(&mut self) {
        self.run_for(AT_REST);
    }

    fn status(&mut self, txid: Txid) -> Option<PackageStatus> {
        self.with(|saved, cx| saved.status(txid, cx)).unwrap().map(|local| local.status)
    }

    fn state(&mut self, tx: &Tx) -> Option<PackageState> {
        self.status(tx.txid()).map(|status| status.state)
    }
}

impl BlockContents for Vec<Tx> {
    fn txs(&self) -> &[Tx] {
        self
    }

    fn find(&self, txid: &Txid) -> Option<&Tx> {
        self.iter().find(|tx| tx.txid() == *txid)
    }

    fn spender(&self, coin: &OutPoint) -> Option<&Tx> {
        self.iter().find(|tx| tx.outpoints().any(|spent| spent == *coin))
    }
}

/// A zero-fee commitment, and a child that pays `fee_sat` out of genesis coin `wallet`.
fn rescue(fee_sat: u64, wallet: u32) -> (Tx, Tx) {
    let parent = spend(&[coin(0)], 0).version(3).outputs(2).anchor().build();
    let child = spend(&[Utxo::anchor_of(&parent), coin(wallet)], fee_sat).version(3).build();
    (parent, child)
}

fn spend(coins: &[Utxo], fee_sat: u64) -> TxBuilder {
    TxBuilder::new(coins.to_vec()).fee_sat(fee_sat)
}

fn coin(index: u32) -> Utxo {
    Utxo::genesis(index)
}
