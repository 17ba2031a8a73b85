//! The lowest rung that a ladder may show, and the things that raise it: blocks, the deadline,
//! builders' refusals, and copies on other nodes.
//!
//! A climb cannot be taken back, so each needs evidence that no single builder can make up.

use std::ops::RangeInclusive;
use std::time::Duration;

use ferro_chain::BlockHash;
use ferro_pool::Refusal;
use ferro_relay::courier::Receipts;
use ferro_wire::Moment;

use crate::saved::context::Context;
use crate::saved::disk::progress::{Cutoff, Progress};
use crate::saved::record::Record;

/// Only the top rung will do from this many blocks before the deadline.
pub(super) const BLOCKS_ON_TOP: u32 = 2;
/// A pool refills over about this long after a start. Meanwhile its template can lack room that the whole
/// pool's has, because a large chunk fits for now. A climb cannot be taken back.
const REFILL: Duration = Duration::from_secs(1);

/// One ladder's place.
#[derive(Clone, Copy, Debug)]
pub(in crate::saved) struct Climb {
    pub progress: Progress,
    pub deadline_height: u32,
    top: u8,
    /// Until when a builder's template is no reason to leave the rung that it shows.
    steady_until: Moment,
    /// Whether this node's tip has been at the counted height since the node started.
    has_been_level: bool,
}

impl Climb {
    /// `None` if the record is not a ladder.
    pub fn new(record: &Record, progress: Progress) -> Option<Self> {
        let (deadline_height, top) = (record.deadline_height()?, record.rung_count() as u8 - 1);
        Some(Self {
            progress,
            deadline_height,
            top,
            steady_until: Moment::START,
            has_been_level: false,
        })
    }

    pub fn shown(&self) -> usize {
        self.progress.shown.into()
    }

    pub fn least(&self) -> usize {
        self.progress.least.into()
    }

    pub fn rung_count(&self) -> usize {
        usize::from(self.top) + 1
    }

    /// The block that was already made, and is still on its way, when it came to its rung.
    pub fn ahead_of(&self, cx: &Context<'_>) -> Option<BlockHash> {
        let Progress { left, begun, .. } = self.progress;
        left.map(|(_, cutoff)| cutoff).or(begun)?.awaited_block(cx)
    }

    pub fn is_on_top(&self) -> bool {
        self.progress.shown == self.top
    }

    /// It is about to be offered to a pool that may still be refilling.
    pub fn resume(&mut self, now: Moment) {
        self.steady_until = now + REFILL;
    }

    /// Whether this rung is kept for now even if a builder's template has no room for it.
    pub fn is_steady_on(&self, rung: usize, now: Moment) -> bool {
        rung == self.shown() && now < self.steady_until
    }

    /// Takes account of the blocks since the last look, the deadline, and its own rungs in the pool.
    pub fn catch_up(&mut self, record: &Record, cx: &Context<'_>) {
        let heights = self.take_uncounted(cx);
        self.count(heights, cx);
        if cx.reached_height().saturating_add(BLOCKS_ON_TOP) >= self.deadline_height {
            self.raise(self.top);
        }
        if let Some(rung) = pooled_rung(record, cx) {
            self.follow_copy(rung as u8, cx);
        }
    }

    /// Shows this rung from now on.
    pub fn show(&mut self, rung: usize, cx: &Context<'_>) {
        self.progress.shown = rung as u8;
        self.outbid(rung as u8, cx);
        // On the top rung there is no need to count the blocks that pass it over, which saves
        // writing a note for each.
        if self.is_on_top() {
            self.settle(None);
        }
    }

    /// The chain has settled the ladder, so blocks no longer pass it over.
    pub fn settle(&mut self, confirmed_rung: Option<usize>) {
        let Progress { shown, least, .. } = self.progress;
        let (shown, least) = confirmed_rung.map_or((shown, least), |it| (it as u8, it as u8));
        self.progress = Progress { shown, least, ..Progress::default() };
    }

    /// Takes what another node's copy of the ladder says, if that has climbed further.
    pub fn import(&mut self, theirs: Progress) {
        let ours = self.progress;
        if theirs.least > ours.least {
            self.progress = Progress {
                counted_height: ours.counted_height.max(theirs.counted_height),
                counted_s: ours.counted_s.max(theirs.counted_s),
                has_lost_blocks: ours.has_lost_blocks,
                lone_reach: ours.lone_reach.into_iter().chain(theirs.lone_reach).min(),
                ..theirs
            };
        }
    }

    /// Climbs when so many builders ask for more that 95% of them cannot hold the rung, and only as
    /// far as it takes for that many to. The rest can lie as they like.
    ///
    /// Among fewer than 20, one builder is that many, and its lie looks just like a pin that only it
    /// holds. So what no other builder confirms is paid only halfway to the top for each block.
    pub fn heed_builders(
        &mut self,
        record: &Record,
        receipts: &Receipts,
        builder_count: usize,
        cx: &Context<'_>,
    ) {
        let (rungs, shown) = (record.rungs(), self.shown());
        let fees_sat: Vec<_> =
            rungs.iter().map(|rung| record.fee_sat(&rung.child, cx.chain)).collect();
        // A price that no rung meets is ignored. Climbing would only cost more once the pin is gone.
        let rung_to_pay = |refusal: &Refusal| {
            let needed_sat = fees_sat[shown]?.saturating_add(refusal.shortfall_sat.unwrap_or(1));
            fees_sat.iter().position(|fee_sat| fee_sat.is_some_and(|it| it >= needed_sat))
        };
        // A builder that names a higher rung asks for that one. It proves nothing: a txid covers no
        // signature, and can be guessed.
        let request = |refusal: &Refusal| match rungs
            .iter()
            .rposition(|rung| refusal.conflicts.contains(&rung.child.txid()))
        {
            Some(own) if own > shown => Some((own as u8, true)),
            _ => Some((rung_to_pay(refusal)? as u8, false)),
        };
        let refusals = receipts.refusing.iter().filter(|(_, it)| it.reason.is_fee());
        let mut asked: Vec<_> = refusals.filter_map(|(_, refusal)| request(refusal)).collect();
        asked.sort_unstable_by(|a, b| b.cmp(a));
        let is_rash = (2..20).contains(&builder_count)
            && asked.first().is_some_and(|(most, _)| *most > self.lone_reach());
        match asked.get(builder_count / 20 + usize::from(is_rash)) {
            Some(&(rung, _)) if asked.contains(&(rung, true)) => self.follow_copy(rung, cx),
            Some(&(rung, _)) => self.outbid(rung, cx),
            None => {}
        }
    }

    /// Moves to this rung because of a rival or the price.
    pub fn outbid(&mut self, rung: u8, cx: &Context<'_>) {
        self.raise_at(rung, Cutoff::now(cx));
    }

    /// The network already has this rung, from another node or by hand. It is no rival.
    pub fn follow_copy(&mut self, rung: u8, cx: &Context<'_>) {
        // One builder may have raised that copy, and must not get halfway again at each node.
        if rung > self.progress.least {
            self.lone_reach();
        }
        self.raise_at(rung, Cutoff::of_copy(cx));
    }

    /// The heights of the blocks that it has yet to count. A tip that is lower after a start, or on
    /// its way to a higher one, will pass through blocks that were counted before.
    fn take_uncounted(&mut self, cx: &Context<'_>) -> RangeInclusive<u32> {
        let (tip_height, progress) = (cx.tip_height(), &mut self.progress);
        let is_invalidated = self.has_been_level && cx.coming.is_none();
        let counted = progress.counted_height.filter(|it| *it <= tip_height || !is_invalidated);
        let counted = counted.unwrap_or_else(|| {
            (progress.begun, progress.counted_s) = (Some(Cutoff::now(cx)), None);
            tip_height
        });
        let mut first = counted.min(tip_height) + 1;
        // If the counted blocks are lost for good, those in their place are dated later. But one that
        // a start finds there was only a rival, and would have cost nothing without the start.
        let made_s = |height| (cx.chain.origin_at(height).1.span_ms().end() / 1_000) as u32;
        let is_later = |height| progress.counted_s.is_some_and(|it| made_s(height) > it);
        while progress.has_lost_blocks && first > 1 && is_later(first - 1) {
            first -= 1;
        }
        progress.has_lost_blocks = counted > tip_height;
        self.has_been_level |= counted <= tip_height;
        progress.counted_height = Some(counted.max(tip_height));
        if progress.counted_s.is_some() || counted <= tip_height {
            // Builders' clocks differ, so the tip need not be the latest.
            let latest_s = (first.min(tip_height)..=tip_height).map(made_s).max();
            progress.counted_s = progress.counted_s.max(latest_s);
        }
        first..=tip_height
    }

    /// Each of these blocks costs one rung more than the rung that it passed over.
    fn count(&mut self, heights: RangeInclusive<u32>, cx: &Context<'_>) {
        if heights.is_empty() {
            return;
        }
        let Progress { shown: mut reached, begun, left, lone_reach, .. } = self.progress;
        let mut begun = begun.filter(|it| it.has_come(cx));
        let mut left = left.filter(|(_, it)| it.has_come(cx));
        let mut has_counted = false;
        for height in heights {
            if begun.is_some_and(|it| it.is_after_block(height, cx)) {
                continue;
            }
            has_counted = true;
            if let Some((rung, _)) = left.as_mut().filter(|it| it.1.is_after_block(height, cx)) {
                *rung = self.top.min(*rung + 1);
                reached = reached.max(*rung);
            } else {
                (reached, left) = (reached.saturating_add(1), None);
                begun = begun.map(|it| Cutoff { expects_old: false, coming: None, ..it });
            }
        }
        let lone_reach = lone_reach.filter(|_| !has_counted);
        self.progress = Progress { begun, left, lone_reach, ..self.progress };
        self.raise(reached);
    }

    /// Raises it for something other than a block, so that older blocks count from the rung before.
    fn raise_at(&mut self, rung: u8, cutoff: Cutoff) {
        let Progress { least, left, .. } = &mut self.progress;
        if rung > *least {
            let merged = left.and_then(|(rung, earlier)| Some((rung, earlier.merged(cutoff)?)));
            (*left, *least) = (merged.or(Some((*least, cutoff))), rung);
        }
    }

    fn raise(&mut self, rung: u8) {
        self.progress.least = self.progress.least.max(rung.min(self.top));
    }

    /// The highest rung to which one builder alone can raise the ladder before the next block:
    /// halfway to the top from where it stood when a builder first asked.
    fn lone_reach(&mut self) -> u8 {
        *self.progress.lone_reach.get_or_insert((self.progress.shown + self.top).div_ceil(2))
    }
}

/// The rung of a ladder that is in the pool, if any.
pub(in crate::saved) fn pooled_rung(record: &Record, cx: &Context<'_>) -> Option<usize> {
    record.rungs().iter().position(|it| cx.pool.contains(&it.child.txid()))
}
