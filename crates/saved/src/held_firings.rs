//! Firings that no client is told of yet.
//!
//! The builders get a fired record at once. But a wallet that sees it fire may disarm its channel next, and so remove the
//! row from which another run or another leader would fire it again. So clients hear of it once it is durable, unless
//! the node cannot make it so.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Txid;
use ferro_pool::blockers::Subject;
use ferro_wire::Moment;

use super::catalog::Entry;
use super::event::{Ending, Event, EventKind};
use super::reconciler::Reconciler;
use crate::Submitter;

/// How long a client waits for that.
pub(super) const FIRING_WAIT: Duration = Duration::from_secs(5);

/// A package's txids or a ladder's children, and their owner.
type Name = (Arc<[Txid]>, Submitter);

#[derive(Default)]
pub(super) struct HeldFirings {
    /// Each firing's events so far. The first is `saved`.
    events: BTreeMap<Name, Vec<Event>>,
    /// In the order of firing, with when each is told in any case. Some have been told already.
    line: VecDeque<(Name, Moment)>,
    /// What a client has just been shown.
    shown: Vec<Name>,
}

impl HeldFirings {
    /// Takes the reconciler's new events, and returns those that no firing holds back.
    pub(super) fn drain(&mut self, reconciler: &mut Reconciler, now: Moment) -> Vec<Event> {
        let (new, mut told) = (Vec::from_iter(reconciler.events.drain()), Vec::new());
        let waits = |(txids, owner): &Name| {
            txids.last().is_some_and(|txid| reconciler.awaits_firing((*txid, *owner), now))
        };
        for event in new {
            let name = (event.children.clone().unwrap_or_else(|| event.txids.clone()), event.owner);
            match self.events.get_mut(&name) {
                Some(held) if waits(&name) => held.push(event),
                Some(_) => {
                    let earlier = self.events.remove(&name).into_iter().flatten();
                    // To its wallet it was armed until it was ended.
                    let is_untold = event.kind == EventKind::Ended(Ending::Abandoned);
                    told.extend(earlier.filter(|_| !is_untold).chain([event]));
                }
                None if matches!(event.kind, EventKind::Saved { .. }) && waits(&name) => {
                    self.line.push_back((name.clone(), now + FIRING_WAIT));
                    self.events.insert(name, vec![event]);
                }
                None => told.push(event),
            }
        }
        let mut due = std::mem::take(&mut self.shown);
        let is_over = |(name, until): &mut (Name, Moment)| *until <= now || !waits(name);
        due.extend(std::iter::from_fn(|| self.line.pop_front_if(is_over)).map(|(name, _)| name));
        told.extend(due.iter().filter_map(|name| self.events.remove(name)).flatten());
        told
    }

    /// A client is about to be shown a record with this transaction, so its listeners must hear of that now.
    pub(super) fn show(&mut self, (txid, owner): (Txid, Submitter), reconciler: &Reconciler) {
        if !self.events.is_empty() {
            let found = reconciler.records.named(txid, |it| it.was_armed && it.submitter == owner);
            self.shown.extend(found.flatten().map(|(_, record)| {
                let children = record.rungs().iter().map(|rung| rung.child.txid());
                (
                    if children.len() > 0 { children.collect() } else { record.txids(0).collect() },
                    owner,
                )
            }));
        }
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        self.line.front().map_or(Moment::NEVER, |(_, until)| *until)
    }
}

impl Reconciler {
    /// Whether a fired record with this transaction is not durable, and is about to be. Without a leader, a member's own
    /// disk must do.
    pub(super) fn awaits_firing(&self, (txid, owner): (Txid, Submitter), now: Moment) -> bool {
        let store = &self.records.store;
        let is_on_its_way = |entry: &Entry| match entry.serial.is_logged() {
            true => false,
            false if entry.is_of_group && self.log_requests.has_leader => true,
            false => store.unwritten(entry.serial.body_key()).is_some() && !store.is_failing(now),
        };
        self.records.catalog.candidates(Subject::Tx(txid)).any(|(_, entry)| {
            entry.was_armed && entry.is_wanted() && entry.submitter == owner && is_on_its_way(entry)
        })
    }
}
