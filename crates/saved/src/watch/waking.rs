//! Decides when an armed row fires, and when it ends.
//!
//! A check asks the pool and the chain, so it is right at any time, and may be made too often. The scan calls for
//! one when a parent comes or a funding is spent, and an alarm when a lock ends or that spend is buried.
//!
//! Each member fires by itself. The row stays, and fires again after a crash, until the leader or the lone node
//! finds its ordinary record durable. From then on reorganizations are that record's business.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_chain::{ChainView, DiskAllowance, GENESIS_TXID, OutPoint};
use ferro_wire::Moment;

use super::armed::{Armed, Arming, Lock};
use super::codec::Codec;
use super::request::{Name, Step, WatchChange};
use super::row::{BlockId, Finding, Key, Row};
use super::scan::Scan;
use super::slots::Slot;
use super::table::{Table, read};
use crate::calls::Calls;
use crate::calls::firing::Fired;
use crate::context::Context;
use crate::disk::Store;
use crate::reconciler::Reconciler;

/// About 2 ms if the rows sleep on, and ten times that if all fire. Each slice more would keep the last justice
/// waiting for a whole turn of the main loop.
const CHECKS_PER_SLICE: usize = 512;
/// How long a fired row waits for its record to be durable, before that is asked again.
const PAUSE: Duration = Duration::from_millis(250);
/// A member that starts waits this long for a leader, who may know that its rows were abandoned.
const START_PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Waking {
    /// By the height, and by the median time, at which they are due.
    alarms: [BTreeSet<(u32, Slot)>; 2],
    /// Where and when the round through the ending rows goes on.
    round: (Slot, Moment),
    keep_blocks: u32,
    started_at: Option<Moment>,
    held_until: Moment,
}

/// The parts that a check works on.
pub(super) struct Parts<'a> {
    pub table: &'a mut Table,
    pub scan: &'a mut Scan,
    pub calls: &'a mut Calls,
    pub reconciler: &'a mut Reconciler,
}

impl Waking {
    pub fn new(keep_blocks: u32) -> Self {
        let (alarms, round, started_at, held_until) = Default::default();
        Self { alarms, round, keep_blocks, started_at, held_until }
    }

    /// After a reorganization, any lock may end sooner, and any funding be unspent.
    pub fn handle_tip_change(
        &mut self,
        is_reorganization: bool,
        table: &mut Table,
        chain: &dyn ChainView,
    ) {
        let tip = chain.tip();
        for (alarms, now) in self.alarms.iter_mut().zip([tip.height, tip.median_time]) {
            let later = alarms.split_off(&(now, Slot::END));
            std::mem::replace(alarms, later)
                .into_iter()
                .for_each(|(_, slot)| table.woken.insert(slot));
            if is_reorganization {
                std::mem::take(alarms)
                    .into_iter()
                    .for_each(|(_, slot)| table.unchecked_armed.insert(slot));
            }
        }
    }

    pub fn poll_timeout(&self, table: &Table) -> Moment {
        let has_checks = !table.woken.is_empty() || !table.unchecked_armed.is_empty();
        let moments = [
            has_checks.then_some(self.held_until),
            (!table.ending.is_empty()).then_some(self.round.1),
        ];
        moments.into_iter().flatten().min().unwrap_or(Moment::NEVER)
    }

    pub fn run_slice(&mut self, parts: &mut Parts<'_>, cx: &mut Context<'_>) {
        let (now, allowance) = (cx.clock.now, DiskAllowance::new(cx.chain));
        let is_starting = now < *self.started_at.get_or_insert(now) + START_PATIENCE;
        if cx
            .log
            .as_ref()
            .is_some_and(|log| !log.is_caught_up() && (is_starting || log.leader().is_some()))
        {
            return self.held_until = now + PAUSE / 10;
        }
        let chain = cx.chain;
        for _ in (0..CHECKS_PER_SLICE).take_while(|_| allowance.is_left(chain)) {
            let Table { woken, unchecked_armed, .. } = parts.table;
            let Some(slot) = woken.pop_first().or_else(|| unchecked_armed.pop_first()) else {
                return parts.scan.closings.clear();
            };
            if !parts.table.fired.contains(slot) {
                self.check(slot, parts, cx);
            }
        }
    }

    /// The next few rows that have done their job. Only whoever `may_end` them looks.
    pub fn poll_ended(
        &mut self,
        may_end: impl FnOnce() -> bool,
        parts: &mut Parts<'_>,
        cx: &Context<'_>,
    ) -> Option<WatchChange> {
        if parts.table.ending.is_empty() || cx.clock.now < self.round.1 {
            return None;
        }
        self.round.1 = cx.clock.now + PAUSE;
        let count = (parts.table.woken.is_empty() && may_end()).then_some(CHECKS_PER_SLICE)?;
        let slots = Vec::from_iter(parts.table.ending.members_from(self.round.0).take(count + 1));
        self.round.0 = slots.get(count).copied().unwrap_or_default();
        if slots.len() > count {
            self.round.1 = cx.clock.now + PAUSE / 10;
        }
        let (store, mut ended) = (&parts.reconciler.records.store, Vec::new());
        for slot in slots.into_iter().take(count) {
            let row = parts.scan.row(slot, store);
            let Some((row, armed)) = row.as_ref().and_then(|row| Some((row, row.item.armed()?)))
            else {
                continue;
            };
            let closed_in = noted_block(slot, row, store)
                .filter(|block| block.height > 0 && block.is_in(cx.chain));
            let is_buried = closed_in
                .is_some_and(|block| self.buried_at(block) <= cx.agreed_height)
                && armed.lacks_parent(cx.pool, cx.chain);
            let is_settled = |arming| {
                parts.calls.is_settled(
                    &fired(arming, armed, parts.table.index_of(slot, row)),
                    parts.reconciler,
                    cx,
                )
            };
            if is_buried || armed.open().is_ok_and(is_settled) {
                ended.push(Step::Remove(Name::Row { slot, serial: row.serial, is_buried }));
            }
        }
        (!ended.is_empty()).then(|| WatchChange::of(ended))
    }

    fn check(&mut self, slot: Slot, parts: &mut Parts<'_>, cx: &mut Context<'_>) {
        let (store, chain) = (&mut parts.reconciler.records.store, cx.chain);
        let Some(row) = parts.scan.row(slot, store) else { return };
        let Some(armed) = row.item.armed() else { return };
        let noted = noted_block(slot, &row, store);
        let mut note = |block| {
            let finding = Finding { serial: row.serial, block, spender: None };
            (noted != Some(block))
                .then(|| store.put_later(Key::Finding(slot).number(), finding.encode()));
        };
        if armed.lacks_parent(cx.pool, chain) {
            if let Some(funding) = armed.funding.filter(|funding| is_spent(funding, chain)) {
                let known =
                    [noted, parts.scan.closings.get(&funding).copied()].into_iter().flatten();
                let closed_in =
                    known.into_iter().find(|block| block.height > 0 && block.is_in(chain));
                let block = closed_in.unwrap_or_else(|| BlockId::at(cx.tip_height(), chain));
                note(block);
                match self.buried_at(block) {
                    height if height <= cx.tip_height() => parts.table.ending.insert(slot),
                    height => _ = self.alarms[0].insert((height, slot)),
                }
            }
            return;
        }
        note(BlockId::at(0, chain));
        let Ok(arming) = armed.open() else { return };
        match arming.lock(cx.pool, chain) {
            Some(Lock::Height(height)) => _ = self.alarms[0].insert((height, slot)),
            Some(Lock::MedianTime(time)) => _ = self.alarms[1].insert((time, slot)),
            None => {
                let after = parts.table.index_of(slot, &row);
                parts.calls.fire(fired(arming, armed, after), parts.reconciler, cx);
                parts.table.ending.insert(slot);
                parts.table.fired.insert(slot);
            }
        }
    }

    fn buried_at(&self, block: BlockId) -> u32 {
        block.height.saturating_add(self.keep_blocks)
    }
}

/// A ladder that was armed after its parent had come counts its blocks from the latest of its parents.
fn fired(arming: Arming, armed: &Armed, after: u64) -> Fired {
    let parents = if armed.awaited.is_empty() {
        Vec::from_iter(arming.parents())
    } else {
        armed.awaited.clone()
    };
    let (children, blocks) = arming.ladder.unzip();
    let deadline = blocks.map(|blocks| (parents, blocks));
    Fired { txs: arming.txs, children: children.unwrap_or_default(), deadline, after }
}

fn noted_block(slot: Slot, row: &Row, store: &Store) -> Option<BlockId> {
    let finding = read::<Finding>(Key::Finding(slot), store).ok()??;
    (finding.serial == row.serial).then_some(finding.block)
}

fn is_spent(coin: &OutPoint, chain: &dyn ChainView) -> bool {
    chain.coin(coin).is_none()
        && (coin.txid == *GENESIS_TXID || chain.confirmed_height(&coin.txid).is_some())
        && chain.knows_spender_of(coin)
}
