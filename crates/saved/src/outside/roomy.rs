//! A pool with room, made for one question: what would a package pay to replace what the builders hold?
//!
//! It gets the pooled clusters around the package, and then the saved records around those in the order in which they
//! were acknowledged. So the pool's own rules decide which of them have replaced each other.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::{StandInVerifier, Tx, Txid};
use ferro_delivery::Majority;
use ferro_pool::blockers::Subject;
use ferro_pool::{Bid, BidAccepted, Limits, Options, Pool, Reason, Refusal, SatRate};
use ferro_relay::{childless, connected_parts};
use ferro_wire::Moment;

use crate::StorageError;
use crate::catalog::{Entry, RecordSlot, State};
use crate::chain_status::RungOutlook;
use crate::context::Context;
use crate::record::{RecordKind, Submitter};
use crate::records::Records;
use crate::siblings::paying_siblings;
use crate::supersede::double_spends;

/// One question reads at most this many records, and no more once it has read this many bytes.
const MAX_READ: (usize, u64) = (256, 4 << 20);

/// A package, and the saved records that it may meet.
pub(crate) struct Trial<'a> {
    pub txs: &'a [Tx],
    /// Those that the node's pool lacks, with the siblings that pay for them.
    pub ancestors: &'a [Tx],
    pub caller: Submitter,
    pub records: &'a Records,
    pub rung_of: &'a dyn Fn(RecordSlot) -> usize,
}

impl Trial<'_> {
    /// The verdict, unless the node's own pool knows as much, or no fee would help. The builders may well have less
    /// than the saved records.
    pub(crate) fn verdict(
        &self,
        cx: &mut Context<'_>,
    ) -> Result<Option<Result<BidAccepted, Refusal>>, StorageError> {
        self.verdict_withholding(0, cx)
    }

    /// The same, if it paid so much less.
    pub(crate) fn verdict_withholding(
        &self,
        withheld_sat: u64,
        cx: &mut Context<'_>,
    ) -> Result<Option<Result<BidAccepted, Refusal>>, StorageError> {
        if self.may_replace(cx) { self.replay(withheld_sat, cx) } else { Ok(None) }
    }

    /// The quote for a package that meets no rival, and that the node's own pool finds `shortfall_sat` short. If the
    /// builders hold it, or another rung in its place, a copy that pays that much more would have to replace that.
    pub(crate) fn quote(
        &self,
        shortfall_sat: u64,
        cx: &mut Context<'_>,
    ) -> Result<Option<u64>, StorageError> {
        let is_saved_outside = |txid| {
            !cx.pool.contains(&txid)
                && self
                    .records
                    .catalog
                    .candidates(Subject::Tx(txid))
                    .any(|(_, entry)| may_be_held(entry))
        };
        if !childless(self.txs).into_iter().all(is_saved_outside) {
            return Ok(Some(shortfall_sat));
        }
        Ok(match self.replay(0, cx)? {
            None => Some(shortfall_sat),
            Some(Ok(verdict)) => verdict.accepted.has_added().then_some(shortfall_sat),
            Some(Err(refusal)) => refusal.shortfall_sat.map(|other| other.max(shortfall_sat)),
        })
    }

    fn replay(
        &self,
        withheld_sat: u64,
        cx: &mut Context<'_>,
    ) -> Result<Option<Result<BidAccepted, Refusal>>, StorageError> {
        let [clusters, families] = self.surroundings(cx)?;
        if families.is_empty() && self.ancestors.is_empty() {
            return Ok(None);
        }
        let limits = Limits {
            max_vbytes: u32::MAX.into(),
            min_relay_sat_per_vbyte: SatRate::whole(0),
            ..cx.pool.limits().clone()
        };
        let mut pool =
            Pool::new(limits, Arc::new(StandInVerifier::new(0)), cx.clock.now.as_micros());
        // The node's own pool has ruled on the witnesses.
        let options = Options { skip_signatures: true, ..Options::default() };
        for txs in clusters.iter().chain(&families).chain(&connected_parts(self.ancestors)) {
            _ = pool.submit(txs, cx.chain, options);
        }
        let txs = Vec::from_iter(self.txs.iter().map(|tx| pool.twin_of(tx).unwrap_or(tx).clone()));
        let bid = Bid { txs: &txs, ancestors: self.ancestors, going_price: None };
        let verdict =
            pool.test_bid(bid, cx.chain, Options { quote: true, withheld_sat, ..options });
        let is_outbid =
            |it: &Refusal| matches!(it.reason, Reason::InsufficientFee | Reason::ReplacementFailed);
        Ok(Some(verdict).filter(|verdict| verdict.as_ref().err().is_none_or(is_outbid)))
    }

    /// Whether the package may have a conflict, while some record is out of the pool.
    pub(crate) fn may_replace(&self, cx: &Context<'_>) -> bool {
        let (catalog, stats) = (&self.records.catalog, self.records.catalog.stats());
        let mut new = self.all().filter(|tx| !cx.pool.contains(&tx.txid()));
        stats.unjudged + stats.waiting + stats.conflicted > 0
            && new.any(|tx| {
                let outside = || {
                    let mut rivals = rivals(tx, self.records, cx);
                    rivals.retain(|slot| {
                        may_be_held(&catalog[*slot]) && self.doubt_of(*slot).is_some()
                    });
                    rivals
                };
                tx.outpoints().any(|coin| cx.pool.spender(&coin).is_some())
                    || self.may_count(outside(), cx)
            })
    }

    /// Whether any of these rivals may be taken to be at the builders. The others must change no answer at all.
    fn may_count(&self, rivals: BTreeSet<RecordSlot>, cx: &Context<'_>) -> bool {
        if rivals.iter().any(|slot| self.doubt_of(*slot) == Some(false)) {
            return true;
        }
        let bytes = rivals.iter().map(|slot| u64::from(self.records.catalog[*slot].disk_bytes));
        let are_too_many = rivals.len() > MAX_READ.0 || bytes.sum::<u64>() > MAX_READ.1;
        let counts = |slot: RecordSlot| {
            let record = self.records.get(slot).ok()?;
            let outlook =
                RungOutlook::of(record.txids((self.rung_of)(slot)), &record, cx.pool, cx.chain);
            Some(connected_parts(&outlook.unconfirmed).iter().any(|it| !self.may_be_pinned_by(it)))
        };
        are_too_many || rivals.into_iter().any(|slot| counts(slot).unwrap_or(true))
    }

    /// Whether a record may be a pin that no builder will take. `None` if they have refused it.
    fn doubt_of(&self, slot: RecordSlot) -> Option<bool> {
        match self.records.cache.majority(slot) {
            Majority::Refuses | Majority::HoldsRival => None,
            Majority::Unknown | Majority::Disputes => {
                Some(!self.records.catalog[slot].submitter.is_believed_by(self.caller))
            }
            Majority::Holds => Some(false),
        }
    }

    fn all(&self) -> impl Iterator<Item = &Tx> {
        self.txs.iter().chain(self.ancestors)
    }

    /// The pooled clusters and the saved families that spends and conflicts join to the package. The nearest
    /// are read first, and the earliest are given first.
    fn surroundings(&self, cx: &mut Context<'_>) -> Result<[Vec<Vec<Tx>>; 2], StorageError> {
        let catalog = &self.records.catalog;
        let (mut clusters, mut families) = (Vec::new(), Vec::new());
        let (mut copied, mut read, mut bytes) = (BTreeSet::new(), BTreeSet::new(), 0);
        let (mut visited, mut next) = (BTreeSet::new(), Vec::from_iter(self.all().cloned()));
        while !next.is_empty() {
            let mut txs = std::mem::take(&mut next);
            for cluster in clusters_around(&txs, &mut copied, cx.pool) {
                txs.extend_from_slice(&cluster);
                clusters.push(cluster);
            }
            txs.retain(|tx| visited.insert(tx.txid()));
            // Another's pins must not use up the reads before the records that surely count.
            let mut found = neighbours(&txs, self.records, cx);
            found.retain(|slot| self.doubt_of(*slot).is_some());
            found.sort_by_key(|slot| self.doubt_of(*slot));
            for slot in found {
                if read.len() < MAX_READ.0 && bytes < MAX_READ.1 && read.insert(slot) {
                    bytes += u64::from(catalog[slot].disk_bytes);
                    for family in self.families_of(slot, cx)? {
                        next.extend_from_slice(&family);
                        families.push((slot, family));
                    }
                }
            }
        }
        families.sort_by_key(|(slot, _)| catalog[*slot].recency());
        Ok([clusters, families.into_iter().map(|(_, family)| family).collect()])
    }

    /// The parts of a record that the builders probably hold.
    fn families_of(
        &self,
        slot: RecordSlot,
        cx: &mut Context<'_>,
    ) -> Result<Vec<Vec<Tx>>, StorageError> {
        let (records, mut families) = (self.records, Vec::new());
        let Some(is_doubted) = self.doubt_of(slot) else { return Ok(families) };
        let record = records.get(slot)?;
        let outlook =
            RungOutlook::of(record.txids((self.rung_of)(slot)), &record, cx.pool, cx.chain);
        let price =
            if record.kind() == RecordKind::Ladder { cx.rung_price() } else { cx.saving_price };
        for family in connected_parts(&outlook.unconfirmed) {
            // An armed record fires unverified, and the dry run would give a forgery the benefit of the doubt.
            let is_unproven =
                || !record.is_verified && cx.pool.signature_check(&family, cx.chain).is_some();
            if !outlook.is_open() || is_doubted && (self.may_be_pinned_by(&family) || is_unproven())
            {
                continue;
            }
            let mut verdict = cx.dry_run((&family, &[]), record.is_verified, price, false);
            if family.len() > 1 && verdict.as_ref().is_err_and(|refusal| refusal.reason.is_fee()) {
                let siblings = paying_siblings(records, &family, cx.pool, cx.chain)?;
                verdict = cx.dry_run((&family, &siblings), record.is_verified, price, false);
            }
            families.extend(verdict.is_ok().then_some(family));
        }
        Ok(families)
    }

    /// Whether a family is in the package's way, and could be refused for a coin that the package does not spend. One
    /// that is not in its way can only replace others that are.
    fn may_be_pinned_by(&self, family: &[Tx]) -> bool {
        let spent = BTreeSet::from_iter(self.all().flat_map(Tx::outpoints));
        let own = BTreeSet::from_iter(family.iter().map(Tx::txid));
        let coins = || family.iter().flat_map(Tx::outpoints);
        let is_in_the_way = coins().any(|coin| spent.contains(&coin))
            || spent.iter().any(|coin| own.contains(&coin.txid));
        is_in_the_way && !coins().all(|coin| spent.contains(&coin) || own.contains(&coin.txid))
    }
}

/// The latest of the doubted records in the way of a stranger's `txs` that the builders have yet to answer for, and when it left.
pub(crate) fn unanswered_rival(
    txs: &[Tx],
    records @ Records { catalog, cache, .. }: &Records,
    cx: &Context<'_>,
) -> Option<(RecordSlot, Moment)> {
    let is_doubted =
        |entry: &Entry| !entry.submitter.is_believed_by(Submitter::STRANGER) && may_be_held(entry);
    let new = txs.iter().filter(|tx| !cx.pool.contains(&tx.txid()));
    let found =
        new.flat_map(|tx| rivals(tx, records, cx)).filter(|slot| is_doubted(&catalog[*slot]));
    found.filter_map(|slot| Some((slot, cache.unanswered_since(slot)?))).max_by_key(|(_, at)| *at)
}

/// The block that conflicted a record may just have been undone.
fn may_be_held(entry: &Entry) -> bool {
    entry.is_open() && entry.state != State::Pooled || entry.is_conflicted()
}

/// The records that have a conflict of `tx`. The other children of an unconfirmed version 3 parent count too.
fn rivals(tx: &Tx, records: &Records, cx: &Context<'_>) -> BTreeSet<RecordSlot> {
    let catalog = &records.catalog;
    let mut found = catalog.suspects((tx.txid(), tx.outpoints()), may_be_held, || false);
    if !found.is_empty() {
        // A trial finds out which of the others are none.
        let likely = catalog.likely_double_spenders(tx.txid(), tx.outpoints());
        let is_rival = |slot| records.get(slot).map_or(true, |it| double_spends(&it, tx));
        found.retain(|slot| likely.contains(slot) || is_rival(*slot));
    }
    for coin in tx.outpoints().filter(|coin| tx.version() == 3 && cx.chain.coin(coin).is_none()) {
        found.extend(catalog.candidates(Subject::Tx(coin.txid)).map(|(slot, _)| slot));
    }
    found
}

/// The records outside the pool that conflict with `txs`, and then those that have any of them. The latest come first.
fn neighbours(txs: &[Tx], records: &Records, cx: &Context<'_>) -> Vec<RecordSlot> {
    let (catalog, mut found) = (&records.catalog, BTreeSet::new());
    for tx in txs {
        let holders = catalog.candidates(Subject::Tx(tx.txid())).map(|(slot, _)| (true, slot));
        let all = rivals(tx, records, cx).into_iter().map(|slot| (false, slot)).chain(holders);
        let mut outside = all.filter(|(_, slot)| may_be_held(&catalog[*slot])).peekable();
        // Any number of records may have a confirmed member.
        if outside.peek().is_some() && cx.chain.confirmed_height(&tx.txid()).is_none() {
            found.extend(outside.map(|(has, slot)| (has, Reverse(catalog[slot].recency()), slot)));
        }
    }
    found.into_iter().map(|(.., slot)| slot).collect()
}

/// The clusters that `txs` spend from or conflict with, except those that are `copied` already.
fn clusters_around(txs: &[Tx], copied: &mut BTreeSet<Option<Txid>>, pool: &Pool) -> Vec<Vec<Tx>> {
    let coins = txs.iter().flat_map(Tx::outpoints);
    let touched = coins.flat_map(|coin| [pool.key_of(&coin.txid), pool.spender(&coin)]).flatten();
    let cluster = |key| pool.cluster_of(key).filter_map(|key| pool.tx(key));
    let new = touched.filter(|key| copied.insert(cluster(*key).next().map(Tx::txid)));
    new.map(|key| cluster(key).cloned().collect()).collect()
}
