//! What must be true whenever the node has come to rest.

mod circumstances;
mod events;
mod ladders;
mod restoration;
mod statuses;
mod what_if;

use std::time::Duration;

use ferro_chain::{ChainView, Tx};
use ferro_node::{Call, Reply};
use ferro_pool::{Accepted, Refusal};
use rand::Rng;

use super::history::{History, Span};
use super::record::Record;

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
        self.records.bury(self.ledger.height(), self.setup.keep_blocks);
        self.raise_ladders();
        let is_asked = self.rng.random_bool(self.setup.questions) || self.span.has_crashed;
        let verdict = self.check_restoration().and_then(|()| self.check_ladders());
        if let Err(violation) = verdict {
            // A record that is missing explains the rest.
            self.check_statuses()?;
            return Err(self.late_or_never(violation));
        }
        self.check_overpayment()?;
        self.check_events().or_else(|violation| self.check_statuses().and(Err(violation)))?;
        if is_asked {
            self.check_statuses()?;
        }
        self.start_span();
        Ok(())
    }

    fn come_to_rest(&mut self) -> Result<(), Violation> {
        let subject = self.setup.subject();
        self.run_for(PROMPTLY);
        self.rig.dismiss_strangers();
        if self.crash.take().is_some() {
            self.run_for(PROMPTLY);
        }
        if self.node().chain().tip() != self.miner_tip() {
            // A pruned node cannot follow a reorganization below its blocks, until it is emptied.
            assert!(self.setup.is_pruned, "the node does not follow the chain");
            self.kill();
            self.wipe_chain();
            self.start();
        }
        if !self.unanswered.is_empty() && self.disk_sound_since.is_none() {
            self.change_disk_health();
        }
        let is_busy = |it: &Self| {
            let is_writing =
                it.disk_sound_since.is_some() && !it.rig.hosts[subject].saved.is_idle();
            is_writing || !it.unanswered.is_empty()
        };
        if is_busy(self) || self.span.has_crashed || self.span.actions > 1 {
            self.run_until(EVENTUALLY, |it| !is_busy(it));
            self.run_for(PROMPTLY);
        }
        self.run_for(Duration::ZERO);
        match self.unanswered.keys().next() {
            Some(id) => {
                Err(Violation { kind: "a call has no reply".into(), detail: format!("{id:?}") })
            }
            None => Ok(()),
        }
    }

    /// Tells a wake-up that was missed, and made up for by a slow pass, from one that never comes.
    fn late_or_never(&mut self, violation: Violation) -> Violation {
        self.run_for(EVENTUALLY);
        let is_late = self.check_restoration().and_then(|()| self.check_ladders()).is_ok();
        let kind = format!("{}{}", violation.kind, if is_late { ", for a while" } else { "" });
        Violation { kind, ..violation }
    }

    fn start_span(&mut self) {
        let pool = self.rig.node(self.setup.subject()).pool();
        for record in &mut self.records.all {
            record.events.clear();
            record.owed_event = None;
        }
        for record in self.records.live_mut() {
            record.note_rest(pool);
        }
        self.span = Span { pools: vec![(pool.all_txs(), pool.floor())], ..Span::default() };
        let is_idle = self.rig.hosts[self.setup.subject()].saved.is_idle();
        let has_recovered =
            |since| since == Default::default() || since + DISK_RECOVERY <= self.rig.now;
        if is_idle && self.disk_sound_since.is_some_and(has_recovered) {
            self.records.note_disk_caught_up();
        }
        self.tell_pool();
    }

    /// What the node's pool would say to a package now.
    fn test(&mut self, txs: Vec<Tx>) -> Result<Accepted, Refusal> {
        match self.rig.ask(self.setup.subject(), Call::Test { txs, max_feerate: None }) {
            Reply::Judged(verdict) => verdict,
            other => panic!("a dry run was answered with {other:?}"),
        }
    }

    fn violation(&self, kind: impl Into<String>, record: &Record, detail: &str) -> Violation {
        let detail = format!("{}: {detail}", record.describe(&self.catalog));
        let circumstance = self.circumstance(record).map(|it| format!(" ({it})"));
        Violation { kind: kind.into() + &circumstance.unwrap_or_default(), detail }
    }
}
