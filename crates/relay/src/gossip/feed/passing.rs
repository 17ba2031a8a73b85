//! What goes into batches. A builder sends what its announcer has listed. A relay sends what its own pool has taken
//! from its upstream, and each transaction only once, so every hop applies its own rules first.

use std::time::Duration;

use ferro_chain::{DiskAllowance, Tx};
use ferro_pool::{Accepted, MemberOutcome, TxKey};
use ferro_wire::gossip::feed::Stamp;
use ferro_wire::gossip::{Package, bytes_of, sat_per_kvb};
use ferro_wire::{Fingerprint, LinkId, Moment};
use smallvec::SmallVec;

use super::upstream::Parting;
use super::{budget, floor_of};
use crate::Budget;
use crate::gossip::marks::Way;
use crate::gossip::packing::{self, LIGHT_BYTES, Listing};
use crate::gossip::wants::Source;
use crate::gossip::{Context, Gossip};
use crate::intake::{self, Origin, Outcome, SLICE_OPS, Verdict};

/// The longest time from one stamp to the next.
const STAMP_EVERY: Duration = Duration::from_millis(500);
/// A builder's batches between those, each second and at once. So sparse traffic waits only for a tick.
const EARLY_BATCHES: (u64, u64) = (1, 8);
/// So many packages are prefetched before any is judged, and a slice judges at most so many such groups.
const GROUP: (usize, usize) = (24, 5);
/// The upstream's packages that the intake may have at once. The rest keep their order in our own queue.
const MAX_JUDGING: usize = 512;

/// When batches leave.
pub(super) struct Sealing {
    /// At a builder, the position in the announcer's log up to which all has been sent.
    sealed: usize,
    stamp_due: Moment,
    early_batches: Budget,
    /// At a relay, whether the last tick found something unsent.
    is_overdue: bool,
}

impl Sealing {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            sealed: 0,
            stamp_due: now,
            early_batches: budget(EARLY_BATCHES, now),
            is_overdue: false,
        }
    }

    /// Nobody needs batches.
    pub(super) fn skip_to(&mut self, listed: usize) {
        (self.sealed, self.is_overdue) = (listed, false);
    }
}

impl Gossip {
    /// When [`take_feed`](Self::take_feed) is next wanted.
    pub fn poll_feed(&self) -> Moment {
        let has_work = match &self.feed.following.upstream {
            Some(upstream) if !upstream.queued().is_empty() => {
                self.downloads.judging(upstream.link) < MAX_JUDGING
            }
            _ => self.feed.audits.has_queued(),
        };
        if has_work { Moment::START } else { Moment::NEVER }
    }

    /// Judges a slice of what the upstream has sent, or else of the audits. The pool must be in step with the chain.
    pub fn take_feed(&mut self, cx: &mut Context<'_>) {
        // An audit would find all that is still in our own queue.
        let Some(link) = self.feed.following.link().filter(|_| self.has_fed_queue()) else {
            return self.look_up_audit(cx);
        };
        let (start_ops, disk) = (cx.pool.metered_ops(), DiskAllowance::new(cx.view));
        let bar = self.offered_below(link);
        for taken in 0..GROUP.0 * GROUP.1 {
            let Some(upstream) = &mut self.feed.following.upstream else { break };
            if taken % GROUP.0 == 0 {
                let coming = upstream.queued().iter().take(GROUP.0);
                coming.flat_map(|txs| txs.iter().take(2)).for_each(|tx| cx.pool.prefetch_for(tx));
            }
            let Some(package) = upstream.pop() else { break };
            self.take_package((link, bar), package, cx);
            if cx.pool.metered_ops() - start_ops >= SLICE_OPS || !disk.is_left(cx.view) {
                break;
            }
        }
        self.end_slice(link, cx);
    }

    /// Passes on what the intake has accepted from the upstream. This comes before the downloads forget their requests.
    pub(in crate::gossip) fn pass_on_verdicts(
        &mut self,
        link: LinkId,
        verdicts: &[Verdict],
        cx: &mut Context<'_>,
    ) {
        let bar = self.offered_below(link);
        for verdict in verdicts {
            let Outcome::Accepted(accepted) = &verdict.outcome else { continue };
            match verdict.token.and_then(|token| self.downloads.source_of(link, token)) {
                Some(Source::Feed) => {
                    self.pass_on((link, bar), &verdict.txs, has_changed(accepted), cx)
                }
                source => self.note_outside((link, source), (&verdict.txs, accepted), cx),
            }
        }
    }

    /// Leaves an upstream that wastes too much, and sends the batch if nothing more is about to join it.
    pub(in crate::gossip) fn end_slice(&mut self, link: LinkId, cx: &mut Context<'_>) {
        let upstream = self.feed.following.upstream.as_mut();
        let Some(upstream) = upstream.filter(|upstream| upstream.link == link) else { return };
        if !upstream.charge(self.common.neighbours[&link].stats.wasted_bytes, cx.clock.now) {
            self.leave_upstream(Parting::Junk, cx);
        } else if upstream.has_news() && !self.has_fed_queue() && self.downloads.judging(link) == 0
        {
            self.flush(cx);
        }
    }

    /// Sends what has waited at a relay for a whole tick, so that neither a long job nor a block holds up a stamp.
    pub(super) fn flush_overdue(&mut self, cx: &mut Context<'_>) {
        let has_news = self.feed.following.upstream.as_ref().is_some_and(|it| it.has_news());
        if self.feed.sealing.is_overdue {
            self.flush(cx);
        } else {
            self.feed.sealing.is_overdue = has_news || self.feed.followers.has_unsent();
        }
    }

    pub(in crate::gossip) fn has_unsent_batch(&self) -> bool {
        self.feed.sealing.is_overdue
    }

    /// Sends a builder's batch, if one is due. Returns when the next is.
    pub(super) fn seal(&mut self, cx: &mut Context<'_>) -> Moment {
        let (listed, now) = (self.announcer.listed(), cx.clock.now);
        let is_needed = self.feed.followers.count() > 0 || self.feed.has_fed_neighbours();
        let sealing = &mut self.feed.sealing;
        let Some(key) = cx.roots.key.filter(|_| is_needed) else {
            sealing.skip_to(listed);
            return Moment::NEVER;
        };
        let is_early = now + self.ticker.period / 2 < sealing.stamp_due;
        let is_sparse = (1..=GROUP.0).contains(&(listed - sealing.sealed));
        if !is_early || is_sparse && sealing.early_batches.try_spend(1, now) {
            sealing.stamp_due = now + STAMP_EVERY;
            let range = std::mem::replace(&mut sealing.sealed, listed)..listed;
            let recents =
                self.common.inventory.recent.range(range).filter(|it| it.listing.is_some());
            let keys = Vec::from_iter(recents.filter_map(|it| Some((it.key?, it.again))));
            for group in keys.chunks(GROUP.0) {
                cx.pool.prefetch_entries(group.iter().map(|(key, _)| *key));
                group.iter().for_each(|&(key, again)| self.add_listed(key, again, cx));
            }
            let stamp = Stamp::new(key, cx.clock.unix_ms, floor_of(cx.pool));
            self.feed.followers.send(Some(Box::new(stamp)), &self.common, cx.outbox);
        }
        self.feed.sealing.stamp_due.earlier_by(self.ticker.period / 2)
    }

    fn flush(&mut self, cx: &mut Context<'_>) {
        let stamp = self.feed.following.take_stamp(floor_of(cx.pool));
        self.feed.followers.send(stamp, &self.common, cx.outbox);
        self.feed.sealing.is_overdue = false;
    }

    fn has_fed_queue(&self) -> bool {
        self.feed.following.upstream.as_ref().is_some_and(|it| !it.queued().is_empty())
    }

    /// What pays less than this must still be offered to some neighbour, other than the one that sent it.
    fn offered_below(&self, sender: LinkId) -> u64 {
        let others = self.common.neighbours.iter().filter(|(link, _)| **link != sender);
        others.map(|(_, neighbour)| neighbour.offered_below_sat_per_kvb).max().unwrap_or(0)
    }

    /// Nearly every package needs no job and is accepted. Any other goes the way of a push, with its second chances.
    fn take_package(
        &mut self,
        from @ (link, _): (LinkId, u64),
        package: Package,
        cx: &mut Context<'_>,
    ) {
        let Context { clock, pool, view, outbox, intake, .. } = cx;
        let mut judging = intake::Context { clock: *clock, pool, view: *view, outbox };
        let accepted = intake.admit_at_once(Origin::Gossip(link), &package, &mut judging);
        let is_pooled = accepted.is_none() && package.iter().all(|tx| pooled_key(tx, cx).is_some());
        let mut fetcher = self.downloads.fetcher(link, &mut self.common, cx);
        if accepted.is_none() && !is_pooled {
            return fetcher.take_unasked(package, Source::Feed);
        }
        fetcher.note_fed(&package, accepted.as_ref());
        self.pass_on(from, &package, accepted.as_ref().is_some_and(has_changed), cx);
    }

    /// Passes on the members of an accepted package that have not been yet. `is_new` means that the pool has just changed.
    fn pass_on(
        &mut self,
        (link, bar): (LinkId, u64),
        txs: &[Tx],
        is_new: bool,
        cx: &mut Context<'_>,
    ) {
        let marks = &self.common.inventory.marks;
        let unsent =
            |tx: &Tx| pooled_key(tx, cx).filter(|key| marks.way(*key, tx) != Some(Way::Fed));
        let keys: SmallVec<[TxKey; 2]> = txs.iter().filter_map(unsent).collect();
        let Some(neighbour) = self.common.neighbours.get_mut(&link) else { return };
        let Some(feerate) = keys.last().and_then(|key| cx.pool.chunk_feerate(*key)) else {
            return neighbour.stats.wasted_bytes += bytes_of(txs);
        };
        let (bit, bytes) = (neighbour.bit, packing::bytes_at(keys.iter().copied(), cx.pool));
        // Otherwise it waits for the announcer's rates, as if it had been fetched.
        if !packing::is_relayable(feerate, cx.pool)
            || !self.announcer.try_spend(bytes, cx.clock.now)
        {
            return;
        }
        self.feed.following.upstream.iter_mut().for_each(|upstream| upstream.brought += 1);
        for (&key, tx) in keys.iter().filter_map(|key| Some((key, cx.pool.tx(*key)?))) {
            let (fingerprint, inventory) = (Fingerprint::of(tx), &mut self.common.inventory);
            // Our own payment goes on in its place in the batch, like any other.
            let was_hidden = inventory.hidden.remove(&fingerprint).is_some();
            if was_hidden {
                self.common.sketcher.set_digest(key, fingerprint.digest);
            }
            if (is_new || was_hidden) && sat_per_kvb(feerate) < bar {
                self.announcer.offer(key, tx, Some(Way::Fed), inventory).known |= bit;
            }
        }
        self.add_to_batch(&keys, sat_per_kvb(feerate), cx);
    }

    /// Adds what a builder has listed, with the relatives that its offer stands for.
    fn add_listed(&mut self, key: TxKey, again: bool, cx: &mut Context<'_>) {
        let (pool, marks) = (&*cx.pool, &self.common.inventory.marks);
        let Some((tx, feerate)) = pool.tx(key).zip(pool.chunk_feerate(key)) else { return };
        let mut keys = SmallVec::<[TxKey; 2]>::new();
        if feerate.size != tx.vsize() {
            // Children may pay for a parent only together, so light ones go along.
            keys.extend(pool.chunk_of(key).iter().flat_map(|chunk| chunk.keys()));
            if packing::bytes_at(keys.iter().copied(), pool) > 2 * LIGHT_BYTES {
                keys = packing::ancestors_in_chunk(key, pool).collect();
            }
        }
        for relative in packing::companions(key, pool).into_iter().chain([key]) {
            keys.extend((!keys.contains(&relative)).then_some(relative));
        }
        let is_unsent = |key| pool.tx(key).is_some_and(|tx| marks.way(key, tx) != Some(Way::Fed));
        keys.retain(|key| again || is_unsent(*key));
        if !keys.is_empty() {
            self.add_to_batch(&keys, sat_per_kvb(feerate), cx);
        }
    }

    fn add_to_batch(&mut self, keys: &[TxKey], sat_per_kvb: u64, cx: &mut Context<'_>) {
        let (package, now) = (packing::package_of(keys.iter().copied(), cx.pool), cx.clock.now);
        for (&key, tx) in keys.iter().zip(&package) {
            self.common.inventory.marks.set((key, tx), Way::Fed, now);
            let listing = match keys {
                [_] => Some(Listing { sat_per_kvb, bytes: tx.size().into() }),
                _ => Listing::of(key, cx.pool),
            };
            listing.into_iter().for_each(|listing| self.feed.audits.log(key, tx, listing, now));
        }
        self.feed.followers.push(package, sat_per_kvb, &self.common, cx.outbox);
    }
}

/// The key of this very transaction, witness and all.
fn pooled_key(tx: &Tx, cx: &Context<'_>) -> Option<TxKey> {
    cx.pool.key_of(&tx.txid()).filter(|key| cx.pool.tx(*key) == Some(tx))
}

fn has_changed(accepted: &Accepted) -> bool {
    let is_new = |standing| matches!(standing, MemberOutcome::Added | MemberOutcome::Swapped);
    accepted.members.iter().any(|member| is_new(member.standing))
}
