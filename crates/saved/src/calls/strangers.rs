//! The strangers' calls that save nothing: those that bring nothing new, and those beyond their quota.
//!
//! If the first did, anybody could make records without end, and without a coin, by grouping other people's
//! transactions in new ways.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::Txid;
use ferro_pool::blockers::Subject;
use ferro_pool::{BidAccepted, MemberOutcome};

use super::relations::readable;
use super::unpooled;
use crate::ancestors::parents;
use crate::cache::Shown;
use crate::chain_status::RungOutlook;
use crate::context::ClientPackage;
use crate::reconciler::Reconciler;
use crate::record::Record;
use crate::records::Records;
use crate::{Context, Reply, StorageError};

/// Whether each member of a stranger's `record` has confirmed, or is a member of another that is open.
pub(super) fn is_needless(
    record: &Record,
    verdict: &BidAccepted,
    records: &Records,
) -> Result<bool, StorageError> {
    let enters_pool = verdict.kept_out.is_none() && verdict.accepted.has_added();
    if record.submitter.is_named() || enters_pool {
        return Ok(false);
    }
    let members = record.members.iter().zip(&verdict.accepted.members);
    let unconfirmed = members.filter(|(_, member)| member.standing != MemberOutcome::Confirmed);
    let mut unsaved = Vec::from_iter(unconfirmed.map(|(tx, _)| tx));
    if unsaved.is_empty() {
        return Ok(true);
    }
    let (catalog, id) = (&records.catalog, record.id());
    let holders = unsaved.iter().flat_map(|tx| catalog.candidates(Subject::Tx(tx.txid())));
    let holders = holders.filter(|(_, entry)| {
        !entry.submitter.is_named() && entry.is_open() && catalog.is_committed(entry)
    });
    let holders = BTreeSet::from_iter(holders.map(|(slot, _)| slot));
    // A repeat takes no more room, and is sent on again.
    if holders.iter().any(|slot| catalog[*slot].id == id) {
        return Ok(false);
    }
    // A rescue must not have to travel with what somebody else has added to it.
    let mut rescue = only_childless(record);
    for slot in readable(holders, catalog) {
        let holder = records.get(slot)?;
        if !holder.is_verified || !holder.beaten.is_empty() {
            continue;
        }
        unsaved.retain(|tx| {
            !holder
                .members
                .iter()
                .any(|held| held.txid() == tx.txid() && held.weight() <= tx.weight())
        });
        rescue.take_if(|child| only_childless(&holder) == Some(*child));
        if unsaved.is_empty() && rescue.is_none() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Pools a package if there is room, and sends it to the builders. No record changes.
pub(super) fn send_unsaved(
    package: &ClientPackage,
    record: Record,
    reconciler: &mut Reconciler,
    cx: &mut Context<'_>,
) -> Reply {
    let is_news = match unpooled::submit(package, reconciler, cx) {
        Ok(verdict) => verdict.accepted.has_added(),
        Err(refusal) => return Reply::Judged(Err(refusal)),
    };
    let record = Arc::new(record);
    let txs = RungOutlook::of(record.txids(0), &record, cx.pool, cx.chain).unconfirmed;
    reconciler.records.cache.send_unsaved(&Shown::new(record, 0, &txs, cx), is_news, cx.clock.now);
    Reply::Unsaved
}

/// The member that descends from all the others, if there is one.
fn only_childless(record: &Record) -> Option<Txid> {
    let spent = BTreeSet::from_iter(record.members.iter().flat_map(parents));
    let mut childless = record.names().filter(|txid| !spent.contains(txid));
    childless.next().filter(|_| childless.next().is_none())
}
