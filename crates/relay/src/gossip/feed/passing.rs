//! What goes into batches. A builder sends what its announcer has listed. A relay sends what its own pool has taken
//! from its upstream, and each transaction only once, so every hop applies its own rules first. It also fills the
//! gaps in its own feed, so that an upstream's fault is not held against every relay below it.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_pool::{Accepted, MemberOutcome, TxKey};
use ferro_wire::gossip::feed::Stamp;
use ferro_wire::gossip::{bytes_of, sat_per_kvb};
use ferro_wire::{Fingerprint, LinkId, Moment};
use smallvec::SmallVec;

use super::audits::AUDITED_BY;
use super::{Parting, budget, floor_of};
use crate::Budget;
use crate::gossip::marks::Way;
use crate::gossip::packing::{self, LIGHT_BYTES, Listing};
use crate::gossip::wants::Source;
use crate::gossip::{Context, Gossip};
use crate::intake::{Outcome, Verdict};

/// The longest time from one stamp to the next.
const STAMP_EVERY: Duration = Duration::from_millis(500);
/// A builder's batches between those, each second and at once. So sparse traffic waits only for a tick.
const EARLY_BATCHES: (u64, u64) = (1, 8);
/// So many packages are prefetched before any is judged, and a slice judges at most so many such groups.
pub(super) const GROUP: (usize, usize) = (24, 5);

/// When batches leave.
pub(super) struct Sealing {
    /// At a builder, the position in the announcer's log up to which all has been sent.
    sealed: usize,
    stamp_due: Moment,
    /// The wall clock at the first stamp, and when that was. A clock that is set back must not make a whole feed stale.
    epoch: Option<(u64, Moment)>,
    early_batches: Budget,
    /// At a relay, whether the last tick found something unsent.
    is_overdue: bool,
}

impl Sealing {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            sealed: 0,
            stamp_due: now,
            epoch: None,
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
    /// Passes on what the intake has accepted from the upstream. This comes before the downloads forget their requests.
    pub(in crate::gossip) fn pass_on_verdicts(
        &mut self,
        link: LinkId,
        verdicts: &[Verdict],
        cx: &mut Context<'_>,
    ) {
        let bar = self.offered_below(link, cx.clock.now);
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
    pub(in crate::gossip) fn end_slice(&mut self, cx: &mut Context<'_>) {
        let Some(upstream) = &mut self.feed.following.upstream else { return };
        let (link, backlog) = (upstream.link, &self.feed.backlog);
        let is_verifying = self.downloads.judging(link) > 0 && backlog.slow.is_empty();
        if !upstream.charge(self.common.neighbours[&link].stats.wasted_bytes, cx.clock.now) {
            self.leave_upstream(Parting::Junk, cx);
        } else if upstream.has_news() && backlog.fresh.is_empty() && !is_verifying {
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

    pub(super) fn has_unsent_batch(&self) -> bool {
        self.feed.sealing.is_overdue
    }

    /// Sends a builder's batch, if one is due. Returns when the next is.
    pub(super) fn seal(&mut self, cx: &mut Context<'_>) -> Moment {
        let (listed, now) = (self.announcer.listed(), cx.clock.now);
        // What has been listed is offered no more, so one whose feed has ended must find it among its names.
        let owes_names = self.feed.members.values().any(|member| member.is_owed_names);
        let is_needed =
            owes_names || self.feed.followers.count() > 0 || self.feed.has_fed_neighbours();
        let sealing = &mut self.feed.sealing;
        if !is_needed || cx.roots.key.is_none() {
            sealing.skip_to(listed);
            return Moment::NEVER;
        }
        let is_early = now + self.ticker.period / 2 < sealing.stamp_due;
        let is_sparse = (1..=GROUP.0).contains(&(listed - sealing.sealed));
        let is_due = !is_early || is_sparse && sealing.early_batches.try_spend(1, now);
        if is_due || owes_names {
            let range = std::mem::replace(&mut sealing.sealed, listed)..listed;
            let recents =
                self.common.inventory.recent.range(range).filter(|it| it.listing.is_some());
            let keys = Vec::from_iter(recents.filter_map(|it| Some((it.key?, it.again))));
            for group in keys.chunks(GROUP.0) {
                cx.pool.prefetch_entries(group.iter().map(|(key, _)| *key));
                group.iter().for_each(|&(key, again)| self.add_listed(key, again, cx));
            }
        }
        if is_due {
            self.feed.sealing.stamp_due = now + STAMP_EVERY;
            let (first_ms, since) = *self.feed.sealing.epoch.get_or_insert((cx.clock.unix_ms, now));
            let millis = first_ms + (now - since).as_millis() as u64;
            let sign = |key| Box::new(Stamp::new(key, millis, floor_of(cx.pool)));
            let stamp = self.root_key(cx).map(sign);
            self.feed.followers.send(stamp, &self.common, cx.outbox);
        }
        self.feed.sealing.stamp_due.earlier_by(self.ticker.period / 2)
    }

    fn flush(&mut self, cx: &mut Context<'_>) {
        let lag = cx.clock.now - self.feed.backlog.fresh.oldest();
        let stamp = self.feed.following.take_stamp(floor_of(cx.pool), lag);
        self.feed.followers.send(stamp, &self.common, cx.outbox);
        self.feed.sealing.is_overdue = false;
    }

    /// What pays less than this must still be offered to some neighbour, other than the one that sent it. One such
    /// neighbour has every transaction listed, so a starved relay leaves them to its audits if they know those.
    pub(super) fn offered_below(&mut self, sender: LinkId, now: Moment) -> u64 {
        let is_sparing = self.downloads.is_starved(now) && !self.downloads.is_besieged;
        if is_sparing {
            self.feed.audits.go_to_all_until = now + AUDITED_BY;
        }
        let is_spared = |link| is_sparing && self.feed.members.contains_key(link);
        let others =
            self.common.neighbours.iter().filter(|(link, _)| **link != sender && !is_spared(*link));
        others.map(|(_, neighbour)| neighbour.offered_below_sat_per_kvb).max().unwrap_or(0)
    }

    /// Passes on the members of an accepted package that have not been yet. `is_new` means that the pool has just changed.
    pub(super) fn pass_on(
        &mut self,
        (link, bar): (LinkId, u64),
        txs: &[Tx],
        is_new: bool,
        cx: &mut Context<'_>,
    ) {
        let marks = &self.common.inventory.marks;
        let unfed = |tx: &Tx| {
            pooled_key(tx, cx).filter(|key| !marks.way(*key, tx).is_some_and(Way::is_brought))
        };
        let keys: SmallVec<[TxKey; 2]> = txs.iter().filter_map(unfed).collect();
        let Some(neighbour) = self.common.neighbours.get_mut(&link) else { return };
        if keys.is_empty() {
            return neighbour.stats.wasted_bytes += bytes_of(txs);
        }
        let bit = neighbour.bit;
        self.feed.share.note_brought(keys.len());
        if let Some(upstream) = self.feed.following.upstream.as_mut().filter(|it| it.link == link) {
            upstream.misses.note_brought(cx.pool.costly_signatures(txs) > 0, is_new);
        }
        // Otherwise it waits for the announcer's rates, as if it had been fetched.
        let Some(sat_per_kvb) = self.send_once(&keys, cx) else { return };
        for (&key, tx) in keys.iter().filter_map(|key| Some((key, cx.pool.tx(*key)?))) {
            let (fingerprint, inventory) = (Fingerprint::of(tx), &mut self.common.inventory);
            inventory.marks.set(
                (key, tx),
                if is_new { Way::Fed } else { Way::Repeated },
                cx.clock.now,
            );
            // Our own payment goes on in its place in the batch, like any other.
            let was_hidden = inventory.hidden.remove(&fingerprint).is_some();
            if was_hidden {
                self.common.sketcher.set_digest(key, fingerprint.digest);
            }
            if (is_new || was_hidden) && sat_per_kvb < bar {
                self.announcer.offer_fed(key, tx, inventory).known |= bit;
            }
        }
    }

    /// Adds pooled transactions to the batch, unless they have been in one. Returns their feerate, if they may be relayed now.
    pub(super) fn send_once(&mut self, keys: &[TxKey], cx: &mut Context<'_>) -> Option<u64> {
        let (pool, marks) = (&*cx.pool, &self.common.inventory.marks);
        let feerate = pool.chunk_feerate(*keys.last()?)?;
        let is_sent = |key: &TxKey| pool.tx(*key).is_some_and(|tx| marks.is_sent(*key, tx));
        if !keys.iter().all(is_sent) {
            let bytes = packing::bytes_at(keys.iter().copied(), pool);
            if !packing::is_relayable(feerate, pool)
                || !self.announcer.try_spend(bytes, cx.clock.now)
            {
                return None;
            }
            self.add_to_batch(keys, sat_per_kvb(feerate), cx);
        }
        Some(sat_per_kvb(feerate))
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
        let is_unsent = |key| pool.tx(key).is_some_and(|tx| !marks.is_sent(key, tx));
        keys.retain(|key| again || is_unsent(*key));
        if !keys.is_empty() {
            self.add_to_batch(&keys, sat_per_kvb(feerate), cx);
        }
    }

    fn add_to_batch(&mut self, keys: &[TxKey], sat_per_kvb: u64, cx: &mut Context<'_>) {
        let (package, now) = (packing::package_of(keys.iter().copied(), cx.pool), cx.clock.now);
        for (at, (&key, tx)) in keys.iter().zip(&package).enumerate() {
            self.common.inventory.marks.set_sent(key, tx);
            let is_child = |other: &Tx| other.outpoints().any(|spent| spent.txid == tx.txid());
            // A parent is named only if it pays for itself. Its child may be gone by the time of the audit.
            let listing = match package[at + 1..].iter().any(is_child) {
                true => Listing::without_descendants(key, cx.pool),
                false => Some(Listing { sat_per_kvb, bytes: bytes_of(&package[..=at]) }),
            };
            listing.into_iter().for_each(|listing| self.feed.audits.log(key, tx, listing, now));
        }
        self.feed.followers.push(package, sat_per_kvb, &self.common, cx.outbox);
    }
}

/// The key of this very transaction, witness and all.
pub(super) fn pooled_key(tx: &Tx, cx: &Context<'_>) -> Option<TxKey> {
    cx.pool.key_of(&tx.txid()).filter(|key| cx.pool.tx(*key) == Some(tx))
}

pub(super) fn has_changed(accepted: &Accepted) -> bool {
    let is_new = |standing| matches!(standing, MemberOutcome::Added | MemberOutcome::Swapped);
    accepted.members.iter().any(|member| is_new(member.standing))
}
