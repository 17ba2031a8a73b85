//! Finds the spends of the rows.
//!
//! A new row is checked once against the coins. From then on, every transaction that enters the pool or the
//! chain is looked up in the index. The scan takes its blocks from the chain, starting at a saved mark, so
//! a crash or a day's downtime only makes it longer. Where a block is missing, all rows are checked again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_chain::{Chain, ChainView, DiskAllowance, GENESIS_TXID, OutPoint, Tx, prefetch};
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;
use ferro_wire::Moment;

use super::row::{BlockId, Finding, Item, Key, Mark, Row, Spender};
use super::search::{Search, SearchOutcome, Sought};
use super::slots::RowSlot;
use super::spend::{Spend, SpendState};
use super::table::{CHANNEL, Table, read};
use crate::disk::Store;
use crate::{Event, EventKind, Submitter};

/// For a block in memory about 5 ms: a justice waits for a turn of the main loop between any two slices. For one
/// in the disk's cache, about 1 ms.
const TXS_PER_SLICE: [u32; 2] = [32_768, 1_024];
const ROWS_PER_SLICE: usize = 256;
/// How long a row that the disk would not give back is left alone.
const RETRY: Duration = Duration::from_secs(1);

/// What the scan sees of the node. The chain is not between tips.
pub struct ScanContext<'a> {
    /// The chain, with its stored blocks.
    pub chain: &'a Chain,
    /// The pool that is in step with it.
    pub pool: &'a Pool,
    /// Until then the coins are those of the past, and asking them would be wasted.
    pub is_ready: bool,
    /// The present time.
    pub now: Moment,
}

#[derive(Default)]
pub(super) struct Scan {
    is_started: bool,
    tip_height: u32,
    /// How many transactions of the next block have been read.
    position: u32,
    /// What has entered the pool during this input.
    pub arrivals: Vec<Tx>,
    /// The rows whose spends have left the chain, until that is told.
    undone: VecDeque<RowSlot>,
    /// By the serials of their rows. Some may have left the pool since the last block.
    pub pooled: BTreeMap<u64, (OutPoint, Submitter)>,
    pub searching: BTreeMap<u64, Sought>,
    /// Outputs of transactions that a snapshot may have left out. Some may have shown up since the last block.
    pub forgotten: BTreeMap<u64, (OutPoint, Submitter)>,
    /// Those of these two kinds that are to be checked again once the blocks below a snapshot have come.
    postponed: BTreeMap<u64, RowSlot>,
    pub search: Search,
    /// What the search has found, until it is recorded.
    searched: Vec<(Sought, Option<Finding>)>,
    /// The blocks that have just spent fundings, until those channels have been checked.
    pub closings: BTreeMap<OutPoint, BlockId>,
    /// The rows that are to be checked again, since a read has failed.
    pub unreadable: Vec<RowSlot>,
    retry_at: Moment,
    pub events: Vec<Event>,
}

impl Scan {
    /// Goes on from where the last run had got to. All rows and findings are loaded.
    pub fn start(&mut self, table: &mut Table, store: &mut Store, chain: &Chain) {
        let (tree, tip) = (chain.tree(), chain.tip_id());
        let marked = table.mark.and_then(|mark| tree.find(&mark.block.hash));
        if marked.is_none() || chain.has_forgotten() {
            table.doubt_all(store);
        }
        table.scanned_height = tree[marked.map_or(tip, |id| tree.fork(id, tip))].height();
        (self.is_started, self.tip_height) = (true, chain.tip().height);
        for found in table.findings.values_mut() {
            found.is_active =
                found.block.height <= table.scanned_height && found.block.is_in(chain);
            if !found.is_active {
                table.unchecked.insert(found.slot);
            }
        }
    }

    /// The chain has kept its blocks up to `fork_height`. Returns whether it had more.
    pub fn handle_tip_change(
        &mut self,
        fork_height: u32,
        table: &mut Table,
        chain: &dyn ChainView,
    ) -> bool {
        let is_reorganization = fork_height < self.tip_height;
        self.tip_height = chain.tip().height;
        if table.is_idle() {
            (table.scanned_height, self.position) = (self.tip_height, 0);
        } else if is_reorganization {
            (table.scanned_height, self.position) = (table.scanned_height.min(fork_height), 0);
            for found in table.findings.values_mut() {
                if found.is_active && found.block.height > fork_height {
                    found.is_active = false;
                    self.undone.push_back(found.slot);
                }
            }
            self.search.clear();
            self.closings.retain(|_, block| block.height <= fork_height);
            let doubted = std::mem::take(&mut self.searching).into_values();
            doubted.for_each(|sought| table.unchecked.insert(sought.slot));
        }
        is_reorganization
    }

    /// Looks up all [`arrivals`](Self::arrivals) together, so that they share their waits for memory.
    pub fn read_arrivals(&mut self, table: &mut Table, store: &Store) {
        let txs = std::mem::take(&mut self.arrivals);
        for (slot, coin, tx) in look_up(&txs, table).filter(|(slot, ..)| *slot != CHANNEL) {
            // Listeners must hear that a spend is undone before they hear that it is back in the pool.
            if !self.undone.is_empty() {
                table.unchecked.insert(slot);
            } else if let Some(watch) =
                self.watch(slot, store).filter(|(_, watched)| *watched == coin)
            {
                self.tell_pooled(watch, table.census.owner(slot), tx);
            }
        }
    }

    pub fn handle_searched(&mut self, outcome: SearchOutcome) {
        let is_wanted = |sought: &Sought| self.searching.contains_key(&sought.serial);
        self.searched.append(&mut self.search.finish(outcome, is_wanted));
    }

    pub fn forget(&mut self, serial: u64) {
        self.pooled.remove(&serial);
        self.forgotten.remove(&serial);
        self.postponed.remove(&serial);
        self.searching.remove(&serial);
    }

    /// Whether every spend is among the findings, the pooled or the sought.
    pub fn is_complete(&self, table: &Table) -> bool {
        table.scanned_height == self.tip_height
            && table.unchecked.is_empty()
            && self.undone.is_empty()
            && self.unreadable.is_empty()
    }

    pub fn poll_timeout(&self, table: &Table, is_ready: bool) -> Moment {
        let has_work = table.scanned_height < self.tip_height
            || !self.undone.is_empty()
            || !self.searched.is_empty()
            || self.search.has_job()
            || is_ready && !table.unchecked.is_empty();
        match has_work {
            _ if !self.is_started => Moment::NEVER,
            true => Moment::START,
            false if self.unreadable.is_empty() && self.postponed.is_empty() => Moment::NEVER,
            false => self.retry_at,
        }
    }

    pub fn run_slice(&mut self, table: &mut Table, store: &mut Store, cx: &ScanContext<'_>) {
        if self.retry_at <= cx.now {
            self.retry_at = cx.now + RETRY;
            self.unreadable.drain(..).for_each(|slot| table.doubt(slot));
            if !cx.chain.is_backfilling() {
                for (serial, slot) in std::mem::take(&mut self.postponed) {
                    self.forget(serial);
                    table.unchecked.insert(slot);
                }
            }
        }
        let allowance = DiskAllowance::new(cx.chain);
        for _ in (0..ROWS_PER_SLICE).take_while(|_| allowance.is_left(cx.chain)) {
            if let Some(slot) = self.undone.pop_front() {
                self.tell_undone(slot, table, store);
            } else if table.scanned_height < self.tip_height {
                return self.read_block(table, store, cx);
            } else if let Some((sought, finding)) = self.searched.pop() {
                self.end_search(sought, finding, table, store, cx.chain);
            } else if let Some(slot) = cx.is_ready.then(|| table.unchecked.pop_first()).flatten() {
                self.check(slot, table, store, cx);
            } else {
                return;
            }
        }
    }

    /// Lets the next start go on from here, if that would miss nothing.
    pub fn save_mark(&self, table: &mut Table, store: &mut Store, chain: &Chain) {
        // A start that did not know the mark's block would have to check every row.
        let has_checked_armed = table.unchecked_armed.is_empty() && table.woken.is_empty();
        if self.is_complete(table) && has_checked_armed && chain.steps_being_saved().is_empty() {
            let mark = self.covered(table, chain);
            table.set_mark((!table.is_idle()).then_some(mark), store);
        }
    }

    /// What has all its spends among the findings, once the scan [is complete](Self::is_complete).
    pub fn covered(&self, table: &Table, chain: &dyn ChainView) -> Mark {
        let open = self.searching.keys().take(1).chain(self.postponed.keys().take(1));
        let serial = open.min().map_or(table.head.last_serial, |serial| serial - 1);
        Mark { block: BlockId::at(self.tip_height, chain), serial }
    }

    fn read_block(&mut self, table: &mut Table, store: &mut Store, cx: &ScanContext<'_>) {
        let (chain, height) = (cx.chain, table.scanned_height + 1);
        let reader = chain.active_at(height).and_then(|id| chain.reader(id));
        let count = reader.as_ref().map_or(0, |reader| reader.tx_count());
        let body = reader.as_ref().and_then(|reader| reader.in_memory());
        let (start, end) = (
            self.position.min(count),
            count.min(self.position + TXS_PER_SLICE[usize::from(body.is_none())]),
        );
        let (block, stored);
        let txs = match body {
            Some(body) => Some(&body.txs()[start as usize..end as usize]),
            None => {
                stored = reader.as_ref().and_then(|reader| reader.transactions(start..end).ok());
                stored.as_deref()
            }
        };
        (block, self.position) = (BlockId::at(height, chain), end);
        match txs {
            Some(txs) => self.read_txs(txs, block, table, store, chain),
            None => table.doubt_all(store),
        }
        if txs.is_none() || end == count {
            (table.scanned_height, self.position) = (height, 0);
            self.pooled.retain(|_, (outpoint, _)| cx.pool.spender(outpoint).is_some());
            let is_known = |_: &u64, (coin, _): &mut (OutPoint, _)| {
                chain.confirmed_height(&coin.txid).is_some()
            };
            for (serial, _) in self.forgotten.extract_if(.., is_known) {
                // Its transaction may have come with the old blocks, which the scan does not read.
                self.postponed
                    .remove(&serial)
                    .into_iter()
                    .for_each(|slot| table.unchecked.insert(slot));
            }
        }
    }

    fn read_txs(
        &mut self,
        txs: &[Tx],
        block: BlockId,
        table: &mut Table,
        store: &mut Store,
        chain: &Chain,
    ) {
        for (slot, coin, tx) in look_up(txs, table) {
            if slot == CHANNEL {
                self.closings.insert(coin, block);
                Vec::from_iter(table.channel(coin, RowSlot(0)))
                    .into_iter()
                    .for_each(|slot| table.doubt(slot));
            } else if let Some((serial, _)) =
                self.watch(slot, store).filter(|(_, watched)| *watched == coin)
            {
                let finding = Finding { serial, block, spender: Some(Spender::of(tx)) };
                self.record((slot, coin), finding, table, store, chain);
            }
        }
    }

    /// Asks the coins and the pool about a row, with the scan at the tip.
    fn check(&mut self, slot: RowSlot, table: &mut Table, store: &mut Store, cx: &ScanContext<'_>) {
        let ScanContext { chain, pool, .. } = *cx;
        let Some((serial, outpoint)) = self.watch(slot, store) else { return };
        let owner = table.census.owner(slot);
        if let Some(found) =
            table.findings.get_mut(&serial).filter(|found| found.block.is_in(chain))
        {
            found.is_active = true;
        } else if let Some(tx) = pool.spender(&outpoint).and_then(|key| pool.tx(key)) {
            self.tell_pooled((serial, outpoint), owner, tx);
        } else if chain.coin(&outpoint).is_none() && !self.searching.contains_key(&serial) {
            let genesis = (outpoint.txid == *GENESIS_TXID).then_some(1);
            let made_at = genesis.or_else(|| chain.confirmed_height(&outpoint.txid));
            if chain.has_damaged_coins() {
                return self.unreadable.push(slot);
            }
            if chain.is_backfilling() && (made_at.is_some() || chain.has_forgotten()) {
                self.postponed.insert(serial, slot);
            }
            let Some(made_at) = made_at else {
                if chain.has_forgotten()
                    && !pool.contains(&outpoint.txid)
                    && self.forgotten.insert(serial, (outpoint, owner)).is_none()
                {
                    self.tell(
                        owner,
                        Spend { outpoint, spender: None, state: SpendState::Forgotten },
                    );
                }
                return;
            };
            let sought = Sought { slot, serial, outpoint, made_at };
            self.searching.insert(serial, sought);
            if !chain.is_backfilling() {
                self.search.add(sought, chain);
            }
        }
    }

    fn end_search(
        &mut self,
        Sought { slot, serial, outpoint, .. }: Sought,
        finding: Option<Finding>,
        table: &mut Table,
        store: &mut Store,
        chain: &Chain,
    ) {
        // A job from before a reorganization may have read the other branch.
        if finding.as_ref().is_none_or(|finding| finding.block.is_in(chain))
            && self.searching.remove(&serial).is_some()
            && let Some(finding) = finding
        {
            self.record((slot, outpoint), finding, table, store, chain);
        }
    }

    fn record(
        &mut self,
        (slot, outpoint): (RowSlot, OutPoint),
        finding: Finding,
        table: &mut Table,
        store: &mut Store,
        chain: &Chain,
    ) {
        self.forget(finding.serial);
        if table.record((slot, &finding), store, chain) {
            self.tell(table.census.owner(slot), Spend::found(outpoint, finding));
        }
    }

    fn tell(&mut self, owner: Submitter, spend: Spend) {
        let spender = spend.spender.iter().map(|spender| spender.txid);
        let txids = [spend.outpoint.txid].into_iter().chain(spender).collect();
        self.events.push(Event {
            txids,
            children: None,
            owner,
            kind: EventKind::Spend(Box::new(spend)),
        });
    }

    fn tell_pooled(&mut self, (serial, outpoint): (u64, OutPoint), owner: Submitter, tx: &Tx) {
        self.pooled.insert(serial, (outpoint, owner));
        self.tell(
            owner,
            Spend { outpoint, spender: Some(Spender::of(tx)), state: SpendState::Pooled },
        );
    }

    fn tell_undone(&mut self, slot: RowSlot, table: &mut Table, store: &Store) {
        if let Some((serial, outpoint)) = self.watch(slot, store) {
            table.unchecked.insert(slot);
            let finding = read::<Finding>(Key::Finding(slot), store).ok().flatten();
            if let Some(Finding { block, spender, .. }) =
                finding.filter(|_| !table.is_spent(serial))
            {
                self.tell(
                    table.census.owner(slot),
                    Spend { outpoint, spender, state: SpendState::Undone(block) },
                );
            }
        }
    }

    /// The serial and the outpoint of a row that watches one.
    fn watch(&mut self, slot: RowSlot, store: &Store) -> Option<(u64, OutPoint)> {
        let Row { serial, item: Item::Watch(outpoint, _), .. } = self.row(slot, store)? else {
            return None;
        };
        Some((serial, outpoint))
    }

    /// One that cannot be read keeps the scan from being complete, until it has been checked.
    pub fn row(&mut self, slot: RowSlot, store: &Store) -> Option<Row> {
        read(Key::Row(slot), store).inspect_err(|_| self.unreadable.push(slot)).ok()?
    }
}

/// Wakes the armed rows that may wait for `txs`. Returns the slots that may have one of their inputs, with that.
fn look_up<'a>(
    txs: &'a [Tx],
    table: &mut Table,
) -> impl Iterator<Item = (RowSlot, OutPoint, &'a Tx)> + use<'a> {
    let (has_armed, mut starts, mut count) =
        (!table.armed.is_empty(), Vec::with_capacity(txs.len()), 0);
    let subjects = prefetch::with_inputs(txs).flat_map(|tx| {
        starts.push(count);
        count += tx.input_count() + usize::from(has_armed);
        tx.outpoints().map(Subject::Coin).chain(has_armed.then(|| Subject::Tx(tx.txid())))
    });
    let mut spends = Vec::new();
    for (place, slot) in table.index.find_places(subjects) {
        let (position, slot) = (starts.partition_point(|start| *start <= place) - 1, RowSlot(slot));
        match (
            txs[position].outpoint((place - starts[position]) as u32),
            table.armed.contains(slot),
        ) {
            (Some(coin), false) => spends.push((slot, coin, &txs[position])),
            (None, true) => table.woken.insert(slot),
            _ => {}
        }
    }
    spends.into_iter()
}
