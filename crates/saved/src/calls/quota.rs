//! How much of the disk new records may take.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_pool::FeeRate;
use ferro_wire::Moment;

use super::draft::{Admission, PendingRecord, Then};
use super::relations::Handle;
use super::stop::Stop;
use crate::account::{BYTES_PER_SAT, Charge, Purpose};
use crate::catalog::Entry;
use crate::disk::format::{Body, EncodedTxs};
use crate::record::{RecordKind, Submitter};
use crate::records::Records;
use crate::remainder::Survivors;
use crate::settings::{SavedSettings, USUAL_RECORD_BYTES};
use crate::{Allowance, Context, QuotaFull, SavedStats, StorageError};

/// A stranger's record at the going price shares its quota only with others at that price, so each rise of the price
/// makes room. This many quotas bound them all, since what has fallen under the price may never end.
const STRANGER_QUOTAS: u64 = 4;

/// A few ordinary payments. A record may always keep so much of its confirmed ancestors.
const SMALL_CONFIRMED_BYTES: usize = 2 << 10;

/// How long a refused record is held against the node. Wallets that choose nodes by their health send no other.
const REFUSAL_COUNTS_FOR: Duration = Duration::from_secs(60);

pub(super) struct Quota {
    wallet_bytes: u64,
    stranger_bytes: u64,
    ended_bytes: u64,
    keep_blocks: u32,
    /// The size of the last new record of a wallet, if it was refused, and when. Its next may well be as large.
    refused: Option<(u64, Moment)>,
    /// When the log may next say that the strangers' quota is full.
    warns_from: Moment,
    /// The bytes that strangers have added beyond what their fees pay for, by the height at which they did.
    /// Settled and ended records count toward no quota, so this is what bounds the free ones among them.
    unpaid: BTreeMap<u32, u64>,
}

/// The records that have been let in, and are not yet in the catalog.
#[derive(Default)]
pub(crate) struct Writing {
    /// Those of all but the strangers, who have a quota of their own.
    named_bytes: u64,
    by_owner: BTreeMap<Submitter, u64>,
    pub ladders: u64,
}

impl Quota {
    pub fn new(settings: &SavedSettings) -> Self {
        Self {
            wallet_bytes: settings.quota_bytes,
            stranger_bytes: settings.stranger_quota_bytes,
            ended_bytes: settings.ended_quota_bytes(),
            keep_blocks: settings.keep_blocks,
            refused: None,
            warns_from: Moment::START,
            unpaid: BTreeMap::new(),
        }
    }

    /// Which of a wallet's new records would be refused, if any would.
    pub fn trouble(&self, stats: &SavedStats, now: Moment) -> Option<&'static str> {
        let refused = self.refused.filter(|(_, at)| now - *at < REFUSAL_COUNTS_FOR);
        let bytes = refused.map_or(0, |(bytes, _)| bytes).max(USUAL_RECORD_BYTES);
        let refuses = |kind| self.check_new(kind, bytes, stats).is_err();
        (refuses(RecordKind::Package).then_some("saved packages fill their quota"))
            .or(refuses(RecordKind::Payment).then_some("payments fill their share of the quota"))
    }

    /// Whether a stranger's usual record would fit, if it paid `price`.
    pub fn has_room_for_strangers(&self, records: &Records, price: FeeRate) -> bool {
        let fits = |used_bytes: u64, quotas| {
            used_bytes + USUAL_RECORD_BYTES <= self.stranger_bytes.saturating_mul(quotas)
        };
        fits(records.catalog.stranger_bytes_paying(price.into()), 1)
            && fits(records.stats().stranger_bytes, STRANGER_QUOTAS)
    }

    /// It comes before a call's draft is measured. An import stays as some node has accepted it.
    pub fn shed_unasked(draft: &mut PendingRecord, writing: &Writing, records: &Records) {
        if matches!(draft.then, Then::Admit(_) | Then::Climb(..))
            && draft.body.record.submitter.account().is_some()
        {
            let writing_bytes = writing.of(draft.body.record.submitter);
            shed_unasked(&mut draft.body, writing_bytes, records);
        }
    }

    /// Hands back a draft that fits. A stranger's that does not is still sent, if it pays the going price.
    pub fn admit(
        &mut self,
        (entry, draft, allowance): (&Entry, PendingRecord, Option<Allowance>),
        writing: &Writing,
        records: &Records,
        cx: &Context<'_>,
    ) -> Result<PendingRecord, Stop> {
        if let Some(allowance) = allowance {
            charge((entry, &draft), allowance, (writing, records), cx)
                .map_err(StorageError::Full)?;
        }
        let Err(error) = self.check((entry, &draft), writing, records, cx) else {
            return Ok(draft);
        };
        if entry.submitter.is_named() {
            return Err(error.into());
        }
        if self.warns_from <= cx.clock.now {
            self.warns_from = cx.clock.now + REFUSAL_COUNTS_FOR;
            tracing::warn!(%error, "strangers' broadcasts are not all saved");
        }
        Err(match (pays_going_price(&draft, cx), draft.then) {
            (true, Then::Admit(it)) => Stop::Unsaved(it.package.into(), draft.body.record.into()),
            _ => error.into(),
        })
    }

    fn check(
        &mut self,
        (entry, draft): (&Entry, &PendingRecord),
        writing: &Writing,
        records: &Records,
        cx: &Context<'_>,
    ) -> Result<(), StorageError> {
        let owner = entry.submitter;
        let written_bytes = if owner.is_named() { writing.named_bytes } else { writing.of(owner) };
        let bytes = written_bytes + u64::from(entry.disk_bytes);
        let fits = |what, used_bytes, quota_bytes, share| {
            fits(what, used_bytes + bytes, quota_bytes, share)
        };
        let entry_of = |old: &Handle| old.slot(&records.catalog).map(|slot| records.catalog[slot]);
        let repeated = draft.relations.repeats.as_ref().and_then(entry_of);
        let is_bump = draft.relations.ends.iter().filter_map(entry_of).any(|old| old.is_wanted());
        let (stats, is_import) = (records.stats(), matches!(draft.then, Then::Import { .. }));
        if repeated.is_some_and(|old| old.is_open()) {
            return Ok(());
        }
        if !entry.submitter.is_named() {
            let ended = draft.relations.ends.iter().filter_map(entry_of).filter(Entry::is_open);
            let growth =
                ended.fold(entry.disk_bytes, |left, old| left.saturating_sub(old.disk_bytes));
            let is_paid = |gain_sat: u64| gain_sat.saturating_mul(BYTES_PER_SAT) >= growth.into();
            let whose = "saved.stranger_quota_bytes allows";
            let share = match draft.then {
                _ if is_import => (4 * STRANGER_QUOTAS + 4, whose),
                // Other people's transactions can make a record large for nothing.
                Then::Admit(Admission { gain_sat, .. }) if !is_paid(gain_sat) => {
                    (3, "one may use whose fee does not pay for its size")
                }
                // Their bumps have room of their own, but not without end.
                _ => (4 + u64::from(is_bump), whose),
            };
            let fits =
                |used_bytes, share| fits("strangers' open", used_bytes, self.stranger_bytes, share);
            if pays_going_price(draft, cx) {
                fits(records.catalog.stranger_bytes_paying(cx.saving_price.into()), share)?;
                fits(stats.stranger_bytes, (4 * STRANGER_QUOTAS, whose))?;
            } else {
                fits(stats.stranger_bytes, share)?;
            }
            let Then::Admit(Admission { gain_sat, .. }) = draft.then else { return Ok(()) };
            // What a bump ends stays on disk.
            let added = entry.disk_bytes.saturating_sub(repeated.map_or(0, |old| old.disk_bytes));
            let unpaid = u64::from(added).saturating_sub(gain_sat.saturating_mul(BYTES_PER_SAT));
            return self.allow_unpaid(unpaid, is_bump, cx.tip_height());
        }
        // A wallet's bump always fits, and so does the abandonment of what is here.
        if is_bump {
            return Ok(());
        }
        // Some node has accepted an import already, and bumps, abandonments and reorganizations may have
        // taken that one over the same quota.
        let share = if is_import { (5, "imports may use") } else { share_of(entry.kind) };
        let is_settled = matches!(draft.then, Then::Import { is_settled: true, .. });
        let is_wanted = entry.is_wanted() && !draft.record_state.is_idle();
        if is_wanted && !is_import && repeated.is_none() {
            let verdict = self.check_new(entry.kind, bytes, &stats);
            // One that no quota this size could be expected to take tells nothing about the node.
            let is_telling =
                verdict.is_err() && u64::from(entry.disk_bytes) <= self.wallet_bytes / 16;
            self.refused = is_telling.then_some((entry.disk_bytes.into(), cx.clock.now));
            return verdict;
        }
        if is_wanted && !is_settled {
            fits("open", stats.open_bytes, self.wallet_bytes, share)?;
        }
        if repeated.is_none() && !(is_wanted && entry.kind.is_by_courier()) {
            let share = if is_import { (8, share.1) } else { share };
            fits("ended", stats.ended_bytes, self.ended_bytes, share)?;
        }
        Ok(())
    }

    /// Refuses a wallet's new record that does not fit.
    fn check_new(
        &self,
        kind: RecordKind,
        bytes: u64,
        stats: &SavedStats,
    ) -> Result<(), StorageError> {
        fits("open", stats.open_bytes + bytes, self.wallet_bytes, share_of(kind))?;
        match kind.is_by_courier() {
            // Ended records never keep out a rescue. The trimmer makes room for those.
            true => Ok(()),
            false => fits("ended", stats.ended_bytes + bytes, self.ended_bytes, share_of(kind)),
        }
    }

    /// While a record is kept, strangers may add a quota's worth of bytes for nothing, and their bumps as much again.
    fn allow_unpaid(&mut self, bytes: u64, is_bump: bool, height: u32) -> Result<(), StorageError> {
        if bytes == 0 {
            return Ok(());
        }
        self.unpaid.retain(|at, _| height.saturating_sub(*at) <= self.keep_blocks);
        let most = self.stranger_bytes.saturating_mul(1 + u64::from(is_bump));
        if self.unpaid.values().sum::<u64>() + bytes > most {
            return Err(StorageError::Failed(format!(
                "strangers have lately added the {most} bytes that they may without a fee that pays for them"
            )));
        }
        *self.unpaid.entry(height).or_default() += bytes;
        Ok(())
    }
}

/// Charges a named account's draft to its own quota.
fn charge(
    (entry, draft): (&Entry, &PendingRecord),
    allowance: Allowance,
    (writing, records): (&Writing, &Records),
    cx: &Context<'_>,
) -> Result<(), QuotaFull> {
    let (catalog, relations) = (&records.catalog, &draft.relations);
    let mut used = catalog.usages.charged_to(entry.submitter, cx.clock);
    let purpose = match entry.kind {
        RecordKind::Payment => Purpose::Payment,
        RecordKind::Package | RecordKind::Ladder => Purpose::Rescue,
        RecordKind::Abandonment => Purpose::Abandonment,
    };
    match purpose {
        Purpose::Abandonment => used.ended_bytes += writing.of(entry.submitter),
        _ => used.open_bytes += writing.of(entry.submitter),
    }
    let wanted = |old: &Handle| old.wanted_slot(catalog);
    let (ended, repeated) =
        (relations.ends.iter().filter_map(wanted), relations.repeats.as_ref().and_then(wanted));
    let bytes_of = |slot| u64::from(catalog[slot].disk_bytes);
    let replaced_bytes = ended.clone().chain(repeated).map(bytes_of).sum();
    let (added_bytes, fee_sat) =
        (entry.disk_bytes.into(), draft.body.record.paid_sat(0).unwrap_or(0));
    let charge = Charge { purpose, added_bytes, replaced_bytes, freed_bytes: 0, fee_sat };
    // Only a full quota is worth the reads. A record that leaves a remainder frees nothing for sure.
    allowance.charge(&used, charge).or_else(|_| {
        let goes_whole = |slot: &_| {
            let old = records.get(*slot);
            old.is_ok_and(|old| Survivors::of_bump(&old, &draft.body.record).is_empty())
        };
        let freed = ended.filter(goes_whole).chain(repeated).filter(|it| !catalog[*it].was_armed);
        allowance.charge(&used, Charge { freed_bytes: freed.map(bytes_of).sum(), ..charge })
    })
}

/// Takes the large copies of confirmed ancestors out of an account's record, unless that has room to spare.
pub(super) fn shed_unasked(body: &mut Body, writing_bytes: u64, records: &Records) {
    let (usages, owner) = (&records.catalog.usages, body.record.submitter);
    if body.confirmed_ancestors.0.len() <= SMALL_CONFIRMED_BYTES || owner.account().is_none() {
        return;
    }
    let (mut used, is_armed) = (usages.of(owner), body.record.fuse.is_some());
    used.open_bytes += writing_bytes;
    if !Allowance::has_room_to_spare(usages.allowance(owner), &used, is_armed) {
        let (mut kept, mut room) = (body.confirmed_ancestors.decode(), SMALL_CONFIRMED_BYTES);
        kept.retain(|tx| room.checked_sub(tx.bytes().len()).inspect(|left| room = *left).is_some());
        body.confirmed_ancestors = EncodedTxs::new(&kept);
    }
}

fn pays_going_price(draft: &PendingRecord, cx: &Context<'_>) -> bool {
    matches!(draft.then, Then::Admit(_)) && draft.body.record.priority >= cx.saving_price.into()
}

/// How many quarters of a quota a wallet's record may use, and that in words.
fn share_of(kind: RecordKind) -> (u64, &'static str) {
    match kind {
        RecordKind::Payment | RecordKind::Abandonment => (3, "payments may use"),
        RecordKind::Package | RecordKind::Ladder => (4, "saved.quota_bytes allows"),
    }
}

fn fits(
    what: &str,
    bytes: u64,
    quota_bytes: u64,
    (quarters, whose): (u64, &str),
) -> Result<(), StorageError> {
    let most = u128::from(quota_bytes) * u128::from(quarters) / 4;
    let full = || format!("{what} records fill the {most} bytes that {whose}");
    (u128::from(bytes) <= most).then_some(()).ok_or_else(|| StorageError::Failed(full()))
}

impl Writing {
    pub(super) fn add(&mut self, entries: &[Entry]) {
        self.count(entries, 1);
    }

    pub(super) fn remove(&mut self, entries: &[Entry]) {
        self.count(entries, -1);
    }

    fn of(&self, owner: Submitter) -> u64 {
        self.by_owner.get(&owner).copied().unwrap_or(0)
    }

    fn count(&mut self, entries: &[Entry], sign: i64) {
        for entry in entries {
            let bytes = sign * i64::from(entry.disk_bytes);
            if entry.submitter.is_named() {
                self.named_bytes = self.named_bytes.strict_add_signed(bytes);
            }
            let own = self.by_owner.entry(entry.submitter).or_default();
            *own = own.strict_add_signed(bytes);
            let ladders = sign * i64::from(entry.kind == RecordKind::Ladder);
            self.ladders = self.ladders.strict_add_signed(ladders);
        }
    }
}
