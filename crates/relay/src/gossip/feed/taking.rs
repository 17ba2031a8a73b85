//! From the backlog to the pool, in slices that are no larger than the node's windows for offers.
//!
//! So a node that has stalled takes little at a time, and one that is short of time connects a block first.

use std::time::Duration;

use ferro_chain::{DiskAllowance, Tx};
use ferro_wire::gossip::bytes_of;
use ferro_wire::{LinkId, Moment};

use super::backlog::Arrival;
use super::passing::{GROUP, has_changed, pooled_key};
use crate::gossip::wants::Source;
use crate::gossip::{Context, Gossip};
use crate::intake::{self, Origin, SLICE_OPS};

/// The upstream's packages that the intake may have at once. The rest keep their order in the backlog.
const MAX_JUDGING: usize = 512;
/// A slice that begins this soon after the last may be twice as large.
const PROMPT: Duration = Duration::from_millis(100);
/// The slow line waits this long for the rest of a batch, so that its signatures share a job.
const GATHERING: Duration = Duration::from_millis(50);

impl Gossip {
    /// When [`take_feed`](Self::take_feed) is next wanted.
    pub fn poll_feed(&self) -> Moment {
        let backlog = &self.feed.backlog;
        let has_work = !backlog.fresh.is_empty()
            || backlog.slow.link().is_some_and(|link| self.downloads.judging(link) < MAX_JUDGING)
            || self.feed.inbox.has_due(backlog);
        if has_work && self.downloads.slice_bytes() > 0 { Moment::START } else { Moment::NEVER }
    }

    /// What batches have brought, and the pool has yet to judge.
    pub fn unjudged(&self) -> impl Iterator<Item = &Tx> {
        self.feed.backlog.fresh.packages().chain(self.feed.backlog.slow.packages()).flatten()
    }

    /// Judges a slice of what the upstream has sent, and of the inbox. The pool must be in step with the chain.
    pub fn take_feed(&mut self, cx: &mut Context<'_>) {
        self.read_inbox(cx);
        if let Some(link) = self.feed.backlog.fresh.link() {
            self.take_fresh(link, cx);
        }
        let backlog = &self.feed.backlog;
        if let Some(link) = backlog.slow.link()
            && (backlog.fresh.is_empty() || cx.clock.now - backlog.slow.oldest() >= GATHERING)
        {
            self.take_slow(link, cx);
        }
        self.end_slice(cx);
    }

    fn take_fresh(&mut self, link: LinkId, cx: &mut Context<'_>) {
        let (start_ops, disk) = (cx.pool.metered_ops(), DiskAllowance::new(cx.view));
        let (bar, mut bytes) = (self.offered_below(link, cx.clock.now), 0);
        // A window widens while the node is idle, so only the last slice shows what it can judge without a stall.
        let (groups, at) = self.feed.last_slice;
        let groups = if cx.clock.now - at < PROMPT { GROUP.1.min(2 * groups) } else { 1 };
        self.feed.last_slice = (groups, cx.clock.now);
        let mut is_overtaken = [false; GROUP.0];
        for taken in 0..GROUP.0 * groups {
            let fresh = &mut self.feed.backlog.fresh;
            if taken % GROUP.0 == 0 {
                for (is_it, txs) in is_overtaken.iter_mut().zip(fresh.packages()) {
                    *is_it = self.common.inventory.confirmed.has_package(txs);
                }
                let wanted = || fresh.packages().zip(is_overtaken).filter(|(_, is_it)| !is_it);
                let coming = || wanted().flat_map(|(txs, _)| txs.iter().take(4));
                cx.pool.expect(coming());
                cx.view.prefetch_coins(&mut coming());
            }
            let Some(arrival) = fresh.pop(link) else { break };
            if is_overtaken[taken % GROUP.0] {
                self.drop_overtaken(link, &arrival.package, cx);
                continue;
            }
            bytes += bytes_of(&arrival.package);
            self.take_at_once(arrival, bar, cx);
            if bytes >= self.downloads.slice_bytes()
                || cx.pool.metered_ops() - start_ops >= SLICE_OPS
                || !disk.is_left(cx.view)
            {
                break;
            }
        }
    }

    fn take_at_once(&mut self, arrival: Arrival, bar: u64, cx: &mut Context<'_>) {
        let Arrival { link, ref package, .. } = arrival;
        let Context { clock, pool, view, outbox, intake, .. } = cx;
        let mut judging = intake::Context { clock: *clock, pool, view: *view, outbox };
        let accepted = intake.admit_at_once(Origin::Gossip(link), package, &mut judging);
        if accepted.is_none() && !package.iter().all(|tx| pooled_key(tx, cx).is_some()) {
            return self.feed.backlog.slow.push(arrival);
        }
        self.downloads.fetcher(link, &mut self.common, cx).note_fed(package, accepted.as_ref());
        self.pass_on((link, bar), package, accepted.as_ref().is_some_and(has_changed), cx);
    }

    fn drop_overtaken(&mut self, link: LinkId, txs: &[Tx], cx: &mut Context<'_>) {
        let mut fetcher = self.downloads.fetcher(link, &mut self.common, cx);
        fetcher.note_fed(txs, None);
        fetcher.neighbour.stats.wasted_bytes += bytes_of(txs);
    }

    /// These go the way of a push, with its second chances.
    fn take_slow(&mut self, link: LinkId, cx: &mut Context<'_>) {
        let mut bytes = 0;
        while self.downloads.judging(link) < MAX_JUDGING
            && bytes < self.downloads.slice_bytes()
            && let Some(Arrival { package, .. }) = self.feed.backlog.slow.pop(link)
        {
            bytes += bytes_of(&package);
            let is_pooled = package.iter().all(|tx| pooled_key(tx, cx).is_some());
            let mut fetcher = self.downloads.fetcher(link, &mut self.common, cx);
            if is_pooled {
                fetcher.note_fed(&package, None);
                self.pass_on((link, 0), &package, false, cx);
            } else if is_confirmed(&package, fetcher.cx) {
                self.drop_overtaken(link, &package, cx);
            } else {
                fetcher.take_unasked(package, Source::Feed);
            }
        }
    }
}

/// Whether a block has overtaken a package. The intake would take it for an orphan, and ask for its parents.
fn is_confirmed(txs: &[Tx], cx: &Context<'_>) -> bool {
    txs.last().is_some_and(|tx| cx.view.confirmed_height(&tx.txid()).is_some())
}
