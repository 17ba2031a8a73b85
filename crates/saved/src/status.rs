//! What a client can ask about its saved packages.

use std::sync::Arc;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_delivery::{BuilderRefusal, heavier_twin};
use ferro_pool::blockers::Subject;
use ferro_pool::{Pool, Refusal};
use ferro_relay::connected_parts;
use ferro_relay::heartbeats::Freshness;
use ferro_wire::courier::ParcelId;

use super::catalog::{Entry, State, Told};
use super::chain_status::RungOutlook;
use super::context::Context;
use super::reconciler::{Judged, Reconciler};
use super::record::RecordKind;
use super::siblings::{may_be_kept_out, paying_siblings};
use super::stamps::Timestamp;
use crate::{Label, StorageError, Submitter};

/// Where a saved package stands, at one moment of the pool and the chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackageStatus {
    /// Its state.
    pub state: PackageState,
    /// The package, as it was submitted.
    pub txids: Arc<[Txid]>,
    /// When it was last submitted.
    pub timestamp: Timestamp,
    /// Whose it is.
    pub submitter: Submitter,
    /// The wallet's name for it.
    pub label: Option<Label>,
    /// What `txids` pay, but for any that had confirmed when it was saved. An earlier release noted nothing.
    pub fee_sat: Option<u64>,
    /// The height to be confirmed by.
    pub deadline_height: Option<u32>,
    /// Those of its last member to confirm, or 0 unless all have.
    pub confirmations: u32,
    /// While it is waiting or unknown: what this node's pool says to it now, with the quote.
    pub refusal: Option<Refusal>,
    /// While it is unknown: an ancestor that is in neither the chain, the pool nor the record.
    pub missing: Option<Txid>,
    /// What the builders say.
    pub builders: Builders,
}

/// The builders' answers about one package. Those not counted have not been asked, have not
/// answered yet, or cannot be reached.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Builders {
    /// Whether they are being asked about all of it. If not, `holding` says nothing.
    pub asked: bool,
    /// How many the network has.
    pub total: usize,
    /// How many hold the whole package.
    pub holding: usize,
    /// Those whose last answer was a refusal.
    pub refusing: Vec<BuilderRefusal>,
    /// How many the node hears at all, and how lately.
    pub freshness: Freshness,
}

/// The states of the specification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PackageState {
    /// What is unconfirmed of it is in this node's pool.
    Pooled,
    /// It was displaced or evicted, or is not yet valid again.
    Waiting,
    /// The node lacks the ancestor that would tell its state.
    Unknown,
    /// All of it is in the chain.
    Confirmed,
    /// A conflict of it, or of an ancestor, is in the chain.
    Conflicted,
    /// It sleeps until its parents exist and its locks have ended.
    Armed,
}

impl PackageState {
    /// Every state that a listing has.
    pub const ALL: [Self; 5] =
        [Self::Pooled, Self::Waiting, Self::Unknown, Self::Confirmed, Self::Conflicted];

    /// Its name in the specification.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Pooled => "pooled",
            Self::Waiting => "waiting",
            Self::Unknown => "unknown",
            Self::Confirmed => "confirmed",
            Self::Conflicted => "conflicted",
            Self::Armed => "armed",
        }
    }

    /// What the last reconciliation made of a record.
    pub(super) fn of(entry: &Entry) -> Self {
        Self::from_parts(entry.state, entry.told == Told::Unknown)
    }

    fn from_parts(state: State, lacks_ancestor: bool) -> Self {
        match state {
            State::Unjudged | State::Waiting | State::Conflicted { .. } if lacks_ancestor => {
                Self::Unknown
            }
            State::Unjudged | State::Waiting => Self::Waiting,
            State::Pooled => Self::Pooled,
            State::Confirmed { .. } => Self::Confirmed,
            State::Conflicted { .. } => Self::Conflicted,
        }
    }
}

/// A package's status without the builders' answers, and what is needed to add those.
pub struct LocalStatus {
    /// All but the builders' answers.
    pub status: PackageStatus,
    /// Its name in delivery's hands.
    pub parcel: Option<ParcelId>,
    /// Why this node, if it is a builder, does not hold it. It may be pooled with a heavier witness.
    pub own_refusal: Option<Refusal>,
    /// See [`Reconciler::key_of_climb`].
    pub(super) state_key: Option<u64>,
}

/// The status of the latest package that holds `txid`. It does not depend on how far the background work
/// has got.
pub(super) fn status(
    reconciler: &mut Reconciler,
    sought: (Txid, Option<Submitter>),
    cx: &mut Context<'_>,
) -> Result<Option<LocalStatus>, StorageError> {
    let Some(judged) = latest(reconciler, sought, cx)? else { return Ok(None) };
    let (slot, record) = (judged.slot, judged.record.clone());
    let (mut refusal, mut own_refusal, mut missing) =
        (None, None, judged.outlook.forgotten_parent());
    let (mut state, mut is_dormant) = (reconciler.records.catalog[slot].state, false);
    if state.settled_height().is_none() {
        missing = judged.outlook.missing_ancestor();
        let rungs: Vec<_> =
            judged.outlook.rungs.iter().map(|rung| rung.unconfirmed.clone()).collect();
        let mut dormancies = Vec::from_iter(judged.outlook.rungs.iter().map(RungOutlook::dormancy));
        // A ladder must not be found on a rung that the tip rules out. Any other record that is out
        // keeps its turn, or asking would put it ahead of better ones.
        if record.kind() == RecordKind::Ladder || state != State::Pooled && cx.is_pooled(&rungs[0])
        {
            reconciler.place(judged, false, cx);
        }
        let txs = &rungs[reconciler.ladders.shown(slot)];
        let dormancy = dormancies.swap_remove(reconciler.ladders.shown(slot));
        is_dormant = dormancy.is_some();
        state =
            if dormancy.is_none() && cx.is_pooled(txs) { State::Pooled } else { State::Waiting };
        refusal = match dormancy {
            None if state == State::Waiting => why_out(txs, record.is_verified, reconciler, cx)?,
            dormancy => dormancy,
        };
        own_refusal = refusal.clone().or_else(|| Some(heavier_twin(txs, cx.pool)?.1));
        // A block may overtake the record's turn, so listeners hear now what this client is shown.
        match (missing, &refusal) {
            (Some(missing), _) => reconciler.tell_of_missing(slot, &record, missing),
            (_, Some(refusal)) => reconciler.tell_of_refusal(slot, &record, refusal.clone()),
            _ if state == State::Waiting => reconciler.tell_of_delay(slot, &record),
            _ => reconciler.tell_of_return(slot, &record),
        }
    }
    let status = PackageStatus {
        state: PackageState::from_parts(state, missing.is_some()),
        txids: record.txids(reconciler.ladders.shown(slot)).collect(),
        timestamp: record.timestamp,
        submitter: record.submitter,
        label: record.label(),
        fee_sat: record.paid_sat(reconciler.ladders.shown(slot)),
        deadline_height: record.due_height(cx),
        confirmations: match state {
            State::Confirmed { height } => cx.tip_height() - height + 1,
            _ => 0,
        },
        refusal,
        missing,
        builders: Builders::default(),
    };
    let parcel = reconciler.records.cache.whole_parcel(slot).filter(|_| !is_dormant);
    let state_key = reconciler.key_of_climb(slot);
    Ok(Some(LocalStatus { status, parcel, own_refusal, state_key }))
}

/// The latest record that has `txid` as a member, and has neither ended nor been abandoned.
pub(super) fn latest(
    reconciler: &mut Reconciler,
    (txid, viewer): (Txid, Option<Submitter>),
    cx: &Context<'_>,
) -> Result<Option<Judged>, StorageError> {
    loop {
        // With a leader, answers are sure, and a parked call may yet be dropped.
        let is_sure = cx.log.as_ref().is_some_and(|log| log.leader().is_some());
        let is_shown = |entry: &Entry| {
            entry.is_wanted()
                && entry.submitter.is_shown_to(viewer)
                && !(is_sure && entry.is_in_doubt)
        };
        let found = reconciler.records.named(txid, is_shown).next();
        let Some((slot, record)) = found.transpose()? else { return Ok(None) };
        if let Some(judged) = reconciler.judge(slot, record, cx)? {
            return Ok(Some(judged));
        }
    }
}

/// A saved transaction that only the floor or the cap keeps out of the pool, followed by its unconfirmed
/// ancestors and by the [siblings](paying_siblings) that pay for those. Empty if there is none with this txid.
pub(super) fn kept_out(
    reconciler: &Reconciler,
    txid: Txid,
    pool: &Pool,
    chain: &dyn ChainView,
) -> Result<Vec<Tx>, StorageError> {
    family_outside(reconciler, (txid, Need::Read), pool, chain)
}

/// The same for the parent of a call, which may be any that is valid, whatever keeps the rest of its record out.
pub(super) fn spendable(
    reconciler: &Reconciler,
    txid: Txid,
    pool: &Pool,
    chain: &dyn ChainView,
) -> Result<Vec<Tx>, StorageError> {
    family_outside(reconciler, (txid, Need::Call), pool, chain)
}

/// The same for the parent of an armed record. No pool will judge that before it is sent, so the parent gets no
/// benefit of any doubt: it is known to be valid on this tip, and meets no pooled rival.
pub(super) fn surely_spendable(
    reconciler: &Reconciler,
    txid: Txid,
    pool: &Pool,
    chain: &dyn ChainView,
) -> Result<Vec<Tx>, StorageError> {
    family_outside(reconciler, (txid, Need::Firing), pool, chain)
}

/// What a saved transaction outside the pool is wanted for.
#[derive(Clone, Copy)]
enum Need {
    Read,
    Call,
    Firing,
}

fn family_outside(
    reconciler: &Reconciler,
    (txid, need): (Txid, Need),
    pool: &Pool,
    chain: &dyn ChainView,
) -> Result<Vec<Tx>, StorageError> {
    for (slot, entry) in reconciler.records.catalog.candidates(Subject::Tx(txid)) {
        if !entry.is_open() || pool.contains(&txid) {
            continue;
        }
        let record = reconciler.records.get(slot)?;
        let rung = reconciler.ladders.shown(slot);
        let is_shown = record.txids(rung).any(|shown| shown == txid)
            || record.ancestors.iter().any(|ancestor| ancestor.txid() == txid);
        let outlook = RungOutlook::of([txid], &record, pool, chain);
        // The pool's log may be unread, and a record does not note why it has left.
        let is_replaced = !entry.is_under_floor
            && entry.state != State::Unjudged
            && meets_rival(&outlook.unconfirmed, pool);
        // It is withheld if it or an ancestor is beaten.
        let is_offered = outlook.unconfirmed.first().is_some_and(|tx| tx.txid() == txid);
        if is_shown
            && is_offered
            && outlook.is_open()
            && !is_replaced
            && !reconciler.has_just_lost(&record, &outlook.unconfirmed, chain)?
        {
            let siblings = paying_siblings(&reconciler.records, &outlook.unconfirmed, pool, chain)?;
            let whole = || RungOutlook::of(record.txids(rung), &record, pool, chain).unconfirmed;
            let is_helped = || -> Result<bool, StorageError> {
                Ok(!siblings.is_empty()
                    || !paying_siblings(&reconciler.records, &whole(), pool, chain)?.is_empty())
            };
            let family = &outlook.unconfirmed;
            let is_out_for_room = may_be_kept_out(entry) || entry.state == State::Pooled;
            if match need {
                // Without its siblings, the record may not even pay the minimum.
                Need::Read => is_out_for_room || is_helped()?,
                Need::Call => {
                    is_out_for_room
                        || is_valid(family, record.is_verified, pool, chain)
                        || is_helped()?
                }
                Need::Firing => is_valid_and_unopposed(family, record.is_verified, pool, chain),
            } {
                return Ok([outlook.unconfirmed, siblings].concat());
            }
        }
    }
    Ok(Vec::new())
}

/// Whether a transaction and its unconfirmed ancestors may count as pooled, as far as that shows without a dry run.
pub(super) fn is_valid_and_unopposed(
    family: &[Tx],
    is_verified: bool,
    pool: &Pool,
    chain: &dyn ChainView,
) -> bool {
    !meets_rival(family, pool) && is_valid(family, is_verified, pool, chain)
}

fn is_valid(family: &[Tx], is_verified: bool, pool: &Pool, chain: &dyn ChainView) -> bool {
    pool.fees_sat(family, chain).is_ok()
        && pool.sendable(family, is_verified, chain).len() == family.len()
}

fn meets_rival(family: &[Tx], pool: &Pool) -> bool {
    let mut unpooled = family.iter().filter(|tx| !pool.contains(&tx.txid()));
    unpooled.any(|tx| tx.outpoints().any(|coin| pool.spender(&coin).is_some()))
}

/// What beats the going price needs no more fee, whatever this pool would ask.
pub(super) fn why_out(
    txs: &[Tx],
    is_verified: bool,
    reconciler: &Reconciler,
    cx: &mut Context<'_>,
) -> Result<Option<Refusal>, StorageError> {
    let mut kept_out = None;
    for part in connected_parts(txs) {
        let siblings = paying_siblings(&reconciler.records, &part, cx.pool, cx.chain)?;
        match cx.dry_run((&part, &siblings), is_verified, cx.saving_price, true) {
            Ok(verdict) => kept_out = kept_out.or(verdict.kept_out),
            Err(refusal) => return Ok(Some(refusal)),
        }
    }
    Ok(kept_out.map(|refusal| Refusal { shortfall_sat: None, ..refusal }))
}
