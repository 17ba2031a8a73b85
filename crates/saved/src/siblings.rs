//! The saved transactions that help to pay for a parent which this pool has no room for.

use std::collections::BTreeSet;

use ferro_chain::{ChainView, Tx};
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;
use ferro_relay::connected_parts;

use super::ancestors::parents;
use super::catalog::{Entry, State, Told};
use super::chain_status::RungOutlook;
use super::record::{Record, RecordKind};
use super::records::Records;
use crate::StorageError;

/// Each may take a read of the disk. The oldest comes first, since that brought the parent.
const MAX_PAYING_PACKAGES: usize = 4;

/// One that has not been reconciled since the start, or since it left the pool, may be kept out by the floor or the cap too.
pub(super) fn may_be_kept_out(entry: &Entry) -> bool {
    let has_just_left = entry.state == State::Waiting && entry.told == Told::Displaced;
    entry.is_open() && (entry.is_under_floor || entry.state == State::Unjudged || has_just_left)
}

/// The rest of the kept-out packages that hold any of `family`. Several children may share the cost of one
/// parent, and the builders have them all.
pub(super) fn paying_siblings(
    records: &Records,
    family: &[Tx],
    pool: &Pool,
    chain: &dyn ChainView,
) -> Result<Vec<Tx>, StorageError> {
    let holders = family.iter().flat_map(|tx| records.catalog.candidates(Subject::Tx(tx.txid())));
    let packages =
        holders.filter(|(_, entry)| entry.kind == RecordKind::Package && may_be_kept_out(entry));
    let packages = BTreeSet::from_iter(packages.map(|(slot, entry)| (entry.serial, slot)));
    let (mut known, mut siblings) = (BTreeSet::from_iter(family.iter().map(Tx::txid)), Vec::new());
    for (_, slot) in packages.into_iter().take(MAX_PAYING_PACKAGES) {
        let record = records.get(slot)?;
        let outlook = RungOutlook::of(record.txids(0), &record, pool, chain);
        if outlook.is_open() && outlook.dormancy().is_none() {
            siblings.extend(outlook.unconfirmed.into_iter().filter(|tx| known.insert(tx.txid())));
        }
    }
    Ok(without_conflicts(family, siblings))
}

/// Takes out of `others` the siblings that double-spend `txs` or a later sibling, and their descendants.
/// Such a one pays for nothing. The ancestors of `txs` all stay.
pub(super) fn without_conflicts(txs: &[Tx], mut others: Vec<Tx>) -> Vec<Tx> {
    if others.is_empty() {
        return others;
    }
    let (mut siblings, mut needed) = (Vec::from_iter(&others), Vec::from_iter(txs));
    let mut spent = BTreeSet::new();
    while let Some(tx) = needed.pop() {
        spent.extend(tx.outpoints());
        let parents = BTreeSet::from_iter(parents(tx));
        needed.extend(siblings.extract_if(.., |other| parents.contains(&other.txid())));
    }
    let mut lost = Vec::new();
    for sibling in siblings.into_iter().rev() {
        match sibling.outpoints().any(|coin| spent.contains(&coin)) {
            true => lost.push(sibling.txid()),
            false => spent.extend(sibling.outpoints()),
        }
    }
    while let Some(txid) = lost.pop() {
        let is_lost = |tx: &mut Tx| tx.txid() == txid || parents(tx).any(|parent| parent == txid);
        lost.extend(others.extract_if(.., is_lost).map(|tx| tx.txid()));
    }
    others
}

/// Those that pay for what a ladder's rungs spend from. If they cannot be read, the rungs pay alone.
pub(super) fn of_ladder(
    ladder: &Record,
    records: &Records,
    pool: &Pool,
    chain: &dyn ChainView,
) -> Vec<Tx> {
    let shared = ladder.members.iter().chain(&ladder.ancestors);
    let out = Vec::from_iter(shared.filter(|tx| !pool.contains(&tx.txid())).cloned());
    let mut siblings = paying_siblings(records, &out, pool, chain).unwrap_or_default();
    siblings.retain(|tx| ladder.find(&tx.txid()).is_none());
    without_conflicts(&Vec::from_iter(ladder.submitted_txs().cloned()), siblings)
}

/// Those of `others` that spends join to `txs`. A package with any other would not be connected.
pub(super) fn joined_to(txs: &[Tx], others: &[Tx]) -> Vec<Tx> {
    if others.is_empty() {
        return Vec::new();
    }
    let is_own = |tx: &Tx| txs.iter().any(|own| own.txid() == tx.txid());
    let all = Vec::from_iter(txs.iter().chain(others.iter().filter(|tx| !is_own(tx))).cloned());
    let parts = connected_parts(&all).into_iter().filter(|part| part.iter().any(is_own));
    parts.flatten().filter(|tx| !is_own(tx)).collect()
}
