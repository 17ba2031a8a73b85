//! The background work, a slice at a time: read new blocks, reconcile the records that are due, end
//! those that are buried, and when there is nothing else to do, recheck the waiting ones.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::DiskAllowance;
use ferro_pool::SignatureCheck;
use ferro_wire::Moment;

use super::cache::Shown;
use super::catalog::{RecordSlot, State};
use super::chain_status::RungOutlook;
use super::context::Context;
use super::rechecker::Rechecker;
use super::reconciler::{Checked, Reconciler};
use super::records::Records;
use super::resending::Resending;
use super::settings::SavedSettings;
use super::startup_index::{IndexWalk, StartupIndex};
use super::trimmer::Trimmer;
use super::wakeups;

/// The work of one turn, after which other inputs get theirs: under a millisecond, and at most 64
/// reads of the disk. The unit is a reconciliation that only asks the chain.
const WORK_PER_SLICE: usize = 256;
const READ_WORK: usize = 3;
const OFFER_WORK: usize = 3;

/// Shares out the background work.
pub(super) struct Schedule {
    rechecker: Rechecker,
    trimmer: Trimmer,
    startup_index: Option<IndexWalk>,
    missed_wakeups: u64,
    /// Whether the last read of a record failed.
    is_read_failing: bool,
    /// The slots that were gone through for the courier before the node was ready.
    carried: usize,
    /// Those of them whose signatures are being verified for that.
    verifying: BTreeSet<RecordSlot>,
    pub(super) resending: Resending,
}

impl Schedule {
    pub(super) fn new(settings: &SavedSettings) -> Self {
        Self {
            rechecker: Rechecker::new(if settings.restore { settings.rechecks_per_s } else { 0 }),
            trimmer: Trimmer::new(settings.ended_quota_bytes()),
            startup_index: None,
            missed_wakeups: 0,
            is_read_failing: false,
            carried: 0,
            verifying: BTreeSet::new(),
            resending: Resending::default(),
        }
    }

    /// Does one slice. A node that is behind the chain offers and ends nothing: it would broadcast
    /// what has confirmed, and act on the word of a stale tip.
    pub(super) fn run_slice(&mut self, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        read_blocks(reconciler, cx);
        if !cx.is_ready || reconciler.scanner.lacks_rivals() {
            return;
        }
        let now = cx.clock.now;
        if reconciler.ladders.poll_timeout() <= now {
            reconciler.work_queue.make_all_due(reconciler.ladders.check_market(cx));
        }
        reconciler.work_queue.begin_slice(&reconciler.records.catalog, cx.pool, now);
        let (mut work, disk) = (0, DiskAllowance::new(cx.chain));
        while work < WORK_PER_SLICE
            && disk.is_left(cx.chain)
            && let Some(slot) = reconciler.work_queue.next(cx.pool, reconciler.can_check(), now)
        {
            work += self.reconcile(slot, reconciler, cx);
        }
        reconciler.records.cache.demote_departed(&reconciler.records.catalog, now);
        if !reconciler.scanner.is_reading() && !reconciler.work_queue.has_due() {
            // Every record that the blocks concern has been reconciled, so they are no longer needed.
            if reconciler.scanner.finish() {
                wakeups::tip_followed(reconciler, cx);
                self.startup_index =
                    self.startup_index.take().or_else(|| IndexWalk::begin(&reconciler.records));
            }
            self.startup_index =
                self.startup_index.take().and_then(|walk| walk.advance(&mut reconciler.records));
            work += bury(WORK_PER_SLICE.saturating_sub(work), reconciler, cx);
            reconciler.records.sweep_shared(now);
        }
        self.trimmer.run_slice(reconciler, cx);
        if !reconciler.scanner.is_reading() {
            reconciler.review_risks(cx);
        }
        if work == 0 {
            self.resending.run_slice(reconciler, cx);
            self.recheck(reconciler, cx);
        }
    }

    /// Gives the courier the next few open records, without reconciling them.
    pub(super) fn carry_slice(&mut self, reconciler: &mut Reconciler, cx: &Context<'_>) {
        let end = reconciler.records.catalog.slot_count().min(self.carried + WORK_PER_SLICE);
        let disk = DiskAllowance::new(cx.chain);
        while self.carried < end && disk.is_left(cx.chain) && reconciler.can_check() {
            self.carried += 1;
            let entry = reconciler.records.catalog.range(self.carried - 1..self.carried).next();
            if let Some((slot, _)) = entry
                && let Some(check) = carry(slot, reconciler, cx)
            {
                reconciler.checks.push(check, Checked::Record(slot));
                self.verifying.insert(slot);
            }
        }
    }

    pub(super) fn poll_timeout(
        &self,
        reconciler: &Reconciler,
        is_ready: bool,
        agreed_height: u32,
    ) -> Moment {
        let Reconciler {
            records: Records { catalog, cache, .. },
            ladders,
            work_queue,
            scanner,
            ..
        } = reconciler;
        if scanner.is_reading() {
            Moment::START
        } else if !is_ready {
            Moment::NEVER
        } else if !scanner.is_idle()
            || !self.resending.is_over()
            || catalog.has_buried(agreed_height)
            || self.startup_index.is_some()
        {
            Moment::START
        } else {
            let may_miss = catalog.stats().waiting > 0 || ladders.nearest_deadline().is_some();
            let reconciles_at =
                work_queue.poll_timeout(reconciler.can_check()).min(ladders.poll_timeout());
            let rechecks_at = self.rechecker.poll_timeout(may_miss).max(cache.rotate_at());
            reconciles_at
                .min(rechecks_at)
                .min(reconciler.risks.poll_timeout())
                .min(cache.demote_at())
                .min(self.trimmer.poll_timeout(catalog))
        }
    }

    /// How often the rechecker has brought back a record that nothing had woken.
    pub(super) fn missed_wakeups(&self) -> u64 {
        self.missed_wakeups
    }

    /// Reconciles a record, and returns the work that took. One that was verified only for the courier just goes there.
    pub(super) fn reconcile(
        &mut self,
        slot: RecordSlot,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> usize {
        if self.verifying.remove(&slot) && !cx.is_ready {
            if !cx.is_restrained() {
                carry(slot, reconciler, cx);
                self.carry_slice(reconciler, cx);
            }
            return READ_WORK;
        }
        let read_work = if reconciler.records.cache.get(slot).is_some() { 0 } else { READ_WORK };
        let record = reconciler.records.get_sharing(slot, cx.pool);
        let was_failing = std::mem::replace(&mut self.is_read_failing, record.is_err());
        match record {
            Ok(record) => reconciler.reconcile(slot, record, false, cx),
            Err(error) => {
                if !was_failing {
                    tracing::error!(%error, "a saved package cannot be read; will try again");
                }
                reconciler.work_queue.remove(reconciler.records.catalog.rank(slot));
                reconciler.read_again_later(slot, cx.clock.now);
            }
        }
        let was_offered = reconciler.records.catalog.get(slot).is_some_and(|entry| entry.is_open());
        if reconciler.work_queue.is_bulky(slot) {
            return WORK_PER_SLICE;
        }
        let rungs = reconciler.ladders.get(slot).map_or(1, |climb| climb.rung_count());
        read_work + rungs * (1 + if was_offered { OFFER_WORK } else { 0 })
    }

    /// Reconciles records that nothing has woken, until one of them changes the pool. One that is not in
    /// memory stays for a while, so that the builders are asked about it.
    fn recheck(&mut self, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        let (mut work, disk) = (0, DiskAllowance::new(cx.chain));
        while work < WORK_PER_SLICE
            && disk.is_left(cx.chain)
            && reconciler.records.cache.rotate_at() <= cx.clock.now
            && let Some(slot) = self.rechecker.next(
                &reconciler.records.catalog,
                cx.pool.floor().into(),
                cx.clock.now,
            )
        {
            let Some(entry) = reconciler.records.catalog.get(slot) else { continue };
            let is_forgotten =
                entry.state == State::Waiting && !reconciler.work_queue.may_come_to(slot);
            reconciler.records.cache.rotate_in(slot, &reconciler.records.catalog, cx.clock.now);
            let changes = cx.pool.totals().stats.changes;
            work += self.reconcile(slot, reconciler, cx);
            if reconciler.records.catalog.get(slot).is_some() {
                reconciler.records.catalog.update(slot, |entry| entry.vain_wakings = 0);
            }
            if cx.pool.totals().stats.changes != changes {
                self.missed_wakeups += u64::from(is_forgotten);
                break;
            }
        }
    }
}

pub(super) fn read_blocks(reconciler: &mut Reconciler, cx: &Context<'_>) {
    let (mut woken, mut confirmed) = (Vec::new(), BTreeMap::<_, usize>::new());
    reconciler.scanner.read_slice(&reconciler.records, |slot, confirms| {
        woken.push(slot);
        if confirms && reconciler.work_queue.is_bulky(slot) {
            *confirmed.entry(slot).or_default() += 1;
        }
    });
    confirmed.into_iter().for_each(|(slot, txs)| reconciler.work_queue.note_confirmed(slot, txs));
    woken.dedup();
    // A record is woken for each of its coins that a block spends.
    let mut judged = BTreeSet::new();
    for slot in woken {
        reconciler.make_due(slot);
        // Its reconciliation is far off, and by then the height of a conflict would be forgotten.
        if !cx.is_ready && !reconciler.scanner.lacks_rivals() && judged.insert(slot) {
            _ = reconciler.records.get(slot).and_then(|record| reconciler.judge(slot, record, cx));
        }
    }
}

/// Ends records that have been settled for long enough, and returns the work that took. Every
/// record must have been reconciled since the last block, so the chain need not be asked again.
fn bury(max_work: usize, reconciler: &mut Reconciler, cx: &Context<'_>) -> usize {
    let mut work = 0;
    while work < max_work
        && let Some(slot) = reconciler.records.catalog.next_buried(cx.agreed_height)
    {
        work += 1 + READ_WORK;
        if !reconciler.records.catalog.is_buried(slot, cx.agreed_height) {
            continue;
        }
        if reconciler.records.catalog[slot].is_conflicted() {
            // Its reconciliation saves its survivors, and then ends it.
            reconciler.make_due(slot);
        } else {
            let record = reconciler.records.get(slot).ok();
            reconciler.bury(slot, record.as_deref());
        }
    }
    if work > 0 {
        StartupIndex::delete_if_void(&mut reconciler.records);
    }
    work
}

/// Gives the courier what may be sent of an open package. Returns the check that the rest is waiting for.
fn carry(
    slot: RecordSlot,
    reconciler: &mut Reconciler,
    cx: &Context<'_>,
) -> Option<SignatureCheck> {
    let Reconciler { records, ladders, .. } = reconciler;
    records.catalog.get(slot).filter(|entry| entry.is_open() && entry.kind.is_by_courier())?;
    let (record, rung) = (records.get(slot).ok()?, ladders.shown(slot));
    let outlook = RungOutlook::of(record.txids(rung), &record, cx.pool, cx.chain);
    let txs = outlook.is_open().then_some(outlook.unconfirmed)?;
    let check = if record.is_verified { None } else { cx.pool.signature_check(&txs, cx.chain) };
    let shown = Shown::new(record, rung, &txs, cx);
    records.cache.hold(records.catalog.rank(slot), shown, false, false, cx.clock.now);
    check
}
