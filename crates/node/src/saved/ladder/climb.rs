//! The lowest rung that a ladder may show, and the things that raise it: blocks, the deadline,
//! builders' refusals, and copies on other nodes.

use std::time::Duration;

use ferro_chain::BlockHash;
use ferro_pool::Refusal;
use ferro_relay::Moment;
use ferro_relay::courier::Receipts;

use crate::saved::context::{Coming, Context};
use crate::saved::disk::format::Progress;
use crate::saved::record::Record;

/// Only the top rung will do from this many blocks before the deadline.
const BLOCKS_ON_TOP: u32 = 2;
/// A rung can overtake the block that made another node climb to it. So a block that comes this soon
/// after a copy's rung has not passed that rung over.
const COPY_GRACE: Duration = Duration::from_secs(10);
/// A pool refills over about this long after a start. Meanwhile its template can lack room that the whole
/// pool's has, because a large chunk fits for now. A climb cannot be taken back.
const REFILL: Duration = Duration::from_secs(1);

/// One ladder's place.
#[derive(Clone, Copy, Debug)]
pub(in crate::saved) struct Climb {
    pub progress: Progress,
    pub deadline_height: u32,
    top: u8,
    earlier: Option<EarlierRung>,
    /// The highest rung to which one builder's refusal alone may raise the ladder, and the tip at
    /// which that was decided.
    lone_reach: Option<(u8, u32)>,
    /// Until when a builder's template is no reason to leave the rung that it shows.
    steady_until: Moment,
}

/// The rung that a ladder has just left, while blocks may still come that were made before it did.
/// Those passed over this rung, and not the new one.
#[derive(Clone, Copy, Debug)]
struct EarlierRung {
    rung: u8,
    until: Moment,
    /// The height and hash of the last such block, if it is known.
    last: Option<(u32, BlockHash)>,
}

impl Climb {
    /// `None` if the record is not a ladder.
    pub fn new(record: &Record, progress: Progress) -> Option<Self> {
        let (deadline_height, top) = (record.deadline_height()?, record.rung_count() as u8 - 1);
        Some(Self {
            progress,
            deadline_height,
            top,
            earlier: None,
            lone_reach: None,
            steady_until: Moment::START,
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
    pub fn ahead_of(&self) -> Option<BlockHash> {
        Some(self.earlier?.last?.1)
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
        let (pool, tip_height, now) = (&*cx.pool, cx.tip_height(), cx.clock.now);
        let counted_height = self.progress.counted_height.replace(tip_height);
        let passed = counted_height.map_or(0, |height| tip_height.saturating_sub(height));
        let passed = u8::try_from(passed).unwrap_or(u8::MAX);
        self.earlier.take_if(|it| it.until <= now || passed > 0 && it.is_on_other_branch(cx));
        let reached = match &mut self.earlier {
            Some(EarlierRung { rung, .. }) => {
                *rung = rung.saturating_add(passed);
                *rung
            }
            None => self.progress.shown.saturating_add(passed),
        };
        self.raise(reached);
        self.earlier.take_if(|it| it.last.is_some_and(|(height, _)| height <= tip_height));
        if tip_height.saturating_add(BLOCKS_ON_TOP) >= self.deadline_height {
            self.raise(self.top);
        }
        if let Some(rung) = record.rungs().iter().position(|it| pool.contains(&it.child.txid())) {
            self.follow_copy(rung as u8, now);
        }
    }

    /// Shows this rung from now on.
    pub fn show(&mut self, rung: usize, cx: &Context<'_>) {
        self.progress.shown = rung as u8;
        self.outbid(rung as u8, cx);
        // On the top rung there is no need to count the blocks that pass it over, which saves
        // writing a note for each.
        if self.is_on_top() {
            self.progress.counted_height = None;
        }
    }

    /// The chain has settled the ladder, so blocks no longer pass it over.
    pub fn settle(&mut self, confirmed_rung: Option<usize>) {
        if let Some(rung) = confirmed_rung {
            (self.progress.shown, self.progress.least) = (rung as u8, rung as u8);
        }
        (self.progress.counted_height, self.earlier) = (None, None);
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
        let (chain, now) = (cx.chain, cx.clock.now);
        let rungs = record.rungs();
        let fees_sat: Vec<_> =
            rungs.iter().map(|rung| record.fee_sat(&rung.child, chain)).collect();
        let (shown, mut asked) = (self.shown(), Vec::new());
        // A price that no rung meets is ignored. Climbing would only cost more once the pin is gone.
        let rung_to_pay = |refusal: &Refusal| {
            let needed_sat = fees_sat[shown]?.saturating_add(refusal.shortfall_sat.unwrap_or(1));
            fees_sat.iter().position(|fee_sat| fee_sat.is_some_and(|it| it >= needed_sat))
        };
        for (_, refusal) in receipts.refusing.iter().filter(|(_, it)| it.reason.is_fee()) {
            // One builder is believed here, because it can only name a rung that some node has
            // already broadcast.
            match rungs.iter().rposition(|rung| refusal.conflicts.contains(&rung.child.txid())) {
                Some(own) if own > shown => self.follow_copy(own as u8, now),
                _ => asked.extend(rung_to_pay(refusal).map(|rung| rung as u8)),
            }
        }
        asked.sort_unstable_by(|a, b| b.cmp(a));
        let is_rash = (2..20).contains(&builder_count)
            && asked.first().is_some_and(|most| *most > self.lone_reach(chain.tip().height));
        let ignored = builder_count / 20 + usize::from(is_rash);
        if let Some(&rung) = asked.get(ignored) {
            self.outbid(rung, cx);
        }
    }

    /// Moves to this rung because of a rival or the price. A block that is already on its way was
    /// made earlier, so it does not count as passing the rung over. Nor do those that a node finds when it
    /// is back in touch: a courier link can outlive its gossip links.
    pub fn outbid(&mut self, rung: u8, cx: &Context<'_>) {
        if let Some(Coming { height, hash, .. }) = cx.coming {
            self.raise_ahead_of_blocks(rung, Some((height, hash)), cx.clock.now);
        } else if cx.is_out_of_touch {
            self.raise_ahead_of_blocks(rung, None, cx.clock.now);
        } else if rung > self.progress.least {
            (self.progress.least, self.earlier) = (rung, None);
        }
    }

    /// The network already has this rung, from another node or by hand. It is no rival.
    pub fn follow_copy(&mut self, rung: u8, now: Moment) {
        self.raise_ahead_of_blocks(rung, None, now);
    }

    fn raise_ahead_of_blocks(&mut self, rung: u8, last: Option<(u32, BlockHash)>, now: Moment) {
        if rung > self.progress.least {
            let earlier = self.earlier.filter(|it| now < it.until);
            self.earlier = Some(EarlierRung {
                rung: earlier.map_or(self.progress.least, |it| it.rung),
                until: now + COPY_GRACE,
                last: last.filter(|_| earlier.is_none_or(|it| it.last.is_some())),
            });
            self.progress.least = rung;
        }
    }

    fn raise(&mut self, rung: u8) {
        self.progress.least = self.progress.least.max(rung.min(self.top));
    }

    /// The highest rung to which one builder alone can raise the ladder at this tip: halfway to the
    /// top from where it stood when a builder first asked.
    fn lone_reach(&mut self, tip_height: u32) -> u8 {
        self.lone_reach.take_if(|(_, height)| *height != tip_height);
        self.lone_reach.get_or_insert(((self.progress.shown + self.top).div_ceil(2), tip_height)).0
    }
}

impl EarlierRung {
    /// Whether the chain has grown by other blocks than those that were known to be on their way.
    fn is_on_other_branch(&self, cx: &Context<'_>) -> bool {
        self.last.is_some_and(|(height, hash)| match cx.chain.hash_at(height) {
            Some(connected) => connected != hash,
            None => cx.coming.is_none_or(|it| !it.extends_tip),
        })
    }
}
