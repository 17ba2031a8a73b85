//! What must be true whenever the node has come to rest.

mod armings;
mod audit;
mod duties;
mod events;
mod ladders;
mod listing;
mod pruning;
mod replies;
mod restoration;
mod statuses;
mod what_if;

use std::time::Duration;

use ferro_chain::{ChainView, Tx};
use ferro_pool::{BidAccepted, Refusal};
use ferro_wire::Moment;
use rand::Rng;

use super::history::{History, Snapshot, Span};
use super::record::{Presence, Record};

/// "As soon as" in the specification is taken to mean this soon.
const PROMPTLY: Duration = Duration::from_secs(2);
/// What has not happened after this long is taken never to happen.
const EVENTUALLY: Duration = Duration::from_secs(600);
/// How long a node has to catch up with its writes once its disk works again.
const DISK_RECOVERY: Duration = Duration::from_secs(10);

/// A broken promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The check that found it. Violations are counted by this.
    pub kind: String,
    pub detail: String,
}

impl History {
    /// Lets the node come to rest, and checks everything.
    pub fn check(&mut self) -> Result<(), Violation> {
        self.come_to_rest()?;
        self.span.violation.take().map_or(Ok(()), Err)?;
        self.expect_firings();
        self.records.bury(self.ledger.height(), self.setup.keep_blocks);
        self.free_deadlines();
        self.check_listing()?;
        self.check_armings()?;
        self.check_audit()?;
        self.check_duties()?;
        self.check_pruning()?;
        self.raise_ladders();
        self.check_nothing_is_due().map_err(|violation| self.late_or_never(violation))?;
        self.check_no_ladders_fight()?;
        self.check_overpayment()?;
        self.check_events()?;
        if self.rng.random_bool(self.setup.questions) {
            self.check_statuses()?;
        }
        if self.span.wants_backup {
            self.back_up();
            self.back_up_rows();
        }
        self.start_span();
        Ok(())
    }

    fn check_nothing_is_due(&mut self) -> Result<(), Violation> {
        self.check_restoration()?;
        self.check_ladders()
    }

    fn come_to_rest(&mut self) -> Result<(), Violation> {
        let subject = self.setup.subject();
        self.run_for(PROMPTLY);
        self.rig.dismiss_strangers();
        if self.crash.take().is_some() {
            self.run_for(PROMPTLY);
        }
        if self.node().chain().tip() != self.miner_tip() {
            // A pruned node follows a reorganization below its blocks by starting over.
            assert!(self.rig.hosts[subject].wants_restart, "the node does not follow the chain");
            self.kill();
            self.start();
        }
        if self.unanswered_ids().next().is_some() && self.disk_sound_since.is_none() {
            self.change_disk_health();
        }
        let is_busy = |history: &Self| {
            let is_writing =
                history.disk_sound_since.is_some() && !history.rig.hosts[subject].saved.is_idle();
            is_writing || history.unanswered_ids().next().is_some()
        };
        if is_busy(self) || self.span.has_crashed || self.span.actions > 1 {
            self.run_until(EVENTUALLY, |history| !is_busy(history));
            self.run_for(PROMPTLY);
        }
        // Each change can make another due, and that has its own two seconds.
        let limit = self.rig.now + EVENTUALLY;
        while self.span.changed_at + PROMPTLY > self.rig.now {
            assert!(self.rig.now < limit, "the pool never comes to rest");
            self.run_for(self.span.changed_at + PROMPTLY - self.rig.now);
        }
        self.run_for(Duration::ZERO);
        match self.unanswered_ids().next() {
            Some(id) => {
                Err(Violation { kind: "a call has no reply".into(), detail: format!("{id:?}") })
            }
            None => Ok(()),
        }
    }

    /// Tells a wake-up that was missed, and made up for by a slow pass, from one that never comes.
    fn late_or_never(&mut self, violation: Violation) -> Violation {
        self.run_for(EVENTUALLY);
        let is_late = self.check_listing().is_ok() && self.check_nothing_is_due().is_ok();
        let kind = format!("{}{}", violation.kind, if is_late { ", for a while" } else { "" });
        Violation { kind, ..violation }
    }

    fn start_span(&mut self) {
        let pool = self.rig.node(self.setup.subject()).pool();
        for record in &mut self.records.all {
            record.events.clear();
            (record.owed_event, record.met_new_tip) = (None, false);
        }
        for record in self.records.live_mut() {
            record.note_rest(pool);
        }
        let (pools, pruned_height) =
            (vec![Snapshot::of(self.node())], self.node().chain().pruned_height());
        self.span = Span { pools, pruned_height, kept_out: self.kept_out(), ..Span::default() };
        if self.has_disk_recovered() && self.rig.hosts[self.setup.subject()].saved.is_idle() {
            self.records.note_disk_caught_up();
            let armed =
                self.armings.rows.iter().filter(|row| !row.is_gone()).map(|row| &row.record);
            let may_be_wanted = |it: &&Record| !it.is_gone() && it.presence != Presence::Abandoned;
            let wanted = self.records.all.iter().filter(may_be_wanted).chain(armed);
            self.records.leftovers.forget(|name| wanted.clone().all(|it| it.name != *name));
        }
        self.tell_pool();
    }

    fn has_disk_recovered(&self) -> bool {
        let is_long_ago = |since| since == Moment::START || since + DISK_RECOVERY <= self.rig.now;
        self.disk_sound_since.is_some_and(is_long_ago)
    }

    /// What the node's pool would say to a package now, at worst. The model does not follow which
    /// of its valid witnesses the node has kept, and a lighter one is not always the easier.
    fn test(&mut self, txs: &[Tx]) -> Result<BidAccepted, Refusal> {
        let mut verdicts = self.verdicts(txs).collect::<Result<Vec<_>, _>>()?;
        verdicts.sort_by_key(|verdict| verdict.kept_out.is_some());
        Ok(verdicts.pop().expect("there is a verdict"))
    }

    /// What it would say with each choice of heavy and light witnesses. Asking wakes nothing.
    fn verdicts(&mut self, txs: &[Tx]) -> impl Iterator<Item = Result<BidAccepted, Refusal>> {
        let light: Vec<Tx> = txs.iter().map(|tx| self.catalog.with_light_witness(tx)).collect();
        let twins: Vec<usize> = (0..txs.len()).filter(|at| light[*at] != txs[*at]).collect();
        let node = self.rig.node_mut(self.setup.subject());
        (0..1 << twins.len()).map(move |choice: u64| {
            let mut txs = txs.to_vec();
            let lightened = twins.iter().enumerate().filter(|(bit, _)| choice >> bit & 1 == 1);
            lightened.for_each(|(_, at)| txs[*at] = light[*at].clone());
            node.dry_run(&txs)
        })
    }

    fn violation(&self, kind: impl Into<String>, record: &Record, detail: &str) -> Violation {
        let detail = format!("{}: {detail}", record.describe(&self.catalog));
        Violation { kind: kind.into(), detail }
    }
}
