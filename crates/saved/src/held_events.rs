//! Events that wait for the disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ferro_chain::Txid;
use ferro_pool::blockers::Subject;
use ferro_wire::Moment;

use super::event::{Event, EventKind};
use super::held_firings::HeldFirings;
use super::reconciler::Reconciler;

/// The events of the ladders whose climbs are being written. The network is shown a rung at once, but no client is told
/// of one that a kill could take back. Every event names the rung, so those that follow a climb wait behind it.
#[derive(Default)]
pub(super) struct HeldEvents {
    pub(super) firings: HeldFirings,
    /// By each ladder's children. An event comes with the moment at which it is told in any case.
    held: BTreeMap<Arc<[Txid]>, VecDeque<(Event, Moment)>>,
    /// The earliest of those moments, or the start if some may be told sooner.
    review_at: Moment,
}

impl HeldEvents {
    /// Takes the reconciler's new events, and returns those that can be told now.
    pub(super) fn drain(&mut self, reconciler: &mut Reconciler, now: Moment) -> Vec<Event> {
        let mut told = Vec::new();
        if self.climbs_timeout() <= now {
            self.release(&mut told, reconciler, now);
        }
        for event in self.firings.drain(reconciler, now) {
            let is_climb = matches!(event.kind, EventKind::Climbed { .. });
            let children = event.children.clone();
            let Some(children) = children.filter(|it| is_climb || self.held.contains_key(it))
            else {
                told.push(event);
                continue;
            };
            if let Some(until) = wait_of(&children, reconciler, now) {
                let others_at = self.climbs_timeout();
                self.held.entry(children).or_default().push_back((event, until));
                self.review_at = others_at.min(until);
            } else {
                let earlier = self.held.remove(&children).into_iter().flatten();
                told.extend(earlier.map(|(event, _)| event).chain([event]));
            }
        }
        told
    }

    /// A write has ended, or a client is about to be shown a status.
    pub(super) fn review_soon(&mut self) {
        self.review_at = Moment::START;
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        self.climbs_timeout().min(self.firings.poll_timeout())
    }

    fn climbs_timeout(&self) -> Moment {
        if self.held.is_empty() { Moment::NEVER } else { self.review_at }
    }

    fn release(&mut self, told: &mut Vec<Event>, reconciler: &Reconciler, now: Moment) {
        self.held.retain(|children, events| {
            let is_safe = wait_of(children, reconciler, now).is_none();
            let due = events.iter().take_while(|(_, until)| is_safe || *until <= now).count();
            told.extend(events.drain(..due).map(|(event, _)| event));
            !events.is_empty()
        });
        let firsts = self.held.values().map(|events| events[0].1);
        self.review_at = firsts.min().unwrap_or(Moment::NEVER);
    }
}

fn wait_of(children: &[Txid], reconciler: &Reconciler, now: Moment) -> Option<Moment> {
    let holders = reconciler.records.catalog.candidates(Subject::Tx(children[children.len() - 1]));
    let keys = holders.filter_map(|(slot, _)| reconciler.key_of_climb(slot));
    keys.filter_map(|key| reconciler.records.store.climb_wait(key, now)).max()
}
