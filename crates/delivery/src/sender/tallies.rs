//! The answers that a ladder may go by.
//!
//! A refusal names no tip. One from a builder that lacks our last block may be for a rival that the block has ended, or
//! a parent that it has confirmed. So a refusal counts only if its builder had been heard at our height before. Any other
//! is asked for again once the builder is there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_chain::Txid;
use ferro_relay::childless;
use ferro_relay::heartbeats::bit_of;
use ferro_wire::Moment;
use ferro_wire::courier::{BuilderSet, ParcelId};

use super::{Receipts, Sender};

/// A block that most builders still lack after this long may never be theirs.
const SPREADS_WITHIN: Duration = Duration::from_secs(10);

/// What the builders that have our blocks now say about a package.
#[derive(Clone, Debug)]
pub struct Tally {
    /// The parcel.
    pub id: ParcelId,
    /// One of its childless transactions.
    pub txid: Txid,
    /// Their answers.
    pub receipts: Receipts,
}

#[derive(Default)]
pub(super) struct Tallies {
    /// The packages that have new answers.
    pub changed: BTreeSet<ParcelId>,
    /// For each builder, the packages that it is to judge again, with the height that it must have first.
    awaited: BTreeMap<u16, BTreeMap<ParcelId, u32>>,
    /// A height of ours that most builders lack, and since when.
    lead: Option<(u32, Moment)>,
}

impl Sender {
    /// The next package with new answers, and the builders whose refusals of it wait for their heartbeats.
    pub fn poll_tally(&mut self, tip_height: u32, now: Moment) -> Option<(Tally, BuilderSet)> {
        let Self { tallies, parcels, .. } = self;
        let id = std::iter::from_fn(|| tallies.changed.pop_first())
            .find(|id| parcels.contains_key(id))?;
        let height = self.height_to_answer_from(tip_height, now);
        let parcel = &self.parcels[&id];
        let mut late = 0;
        for refused in parcel.answers.refusals.current().filter(|it| it.height < height) {
            late |= bit_of(refused.builder);
            self.tallies.awaited.entry(refused.builder).or_default().insert(id, height);
        }
        let receipts = self.receipts_of(self.builders.others & !late, id, now);
        let tally = Tally { id, txid: childless(&parcel.contents.txs)[0], receipts };
        Some((tally, late & self.builders.below(height, now)))
    }

    /// Sends a builder that has just been heard what it refused before it had our blocks, if it now has them.
    pub(super) fn ask_late_builder(&mut self, builder: u16, now: Moment) {
        let Some(mut awaited) = self.tallies.awaited.remove(&builder) else { return };
        let reached = self.builders.height_by(builder, now);
        awaited.retain(|id, _| self.refused.contains(id));
        for (id, height) in awaited {
            if self.height_to_answer_from(height, now) <= reached {
                self.send_anew(id, bit_of(builder), now);
            } else {
                self.tallies.awaited.entry(builder).or_default().insert(id, height);
            }
        }
    }

    /// That is `ours`, unless most builders have stayed below it. The next block then comes from their pools.
    fn height_to_answer_from(&mut self, ours: u32, now: Moment) -> u32 {
        let (theirs, lead) = (self.builders.ceiling_of_most(now), &mut self.tallies.lead);
        lead.take_if(|(height, _)| ours.min(*height) <= theirs);
        let has_waited = theirs < ours && now - lead.get_or_insert((ours, now)).1 >= SPREADS_WITHIN;
        if has_waited { theirs } else { ours }
    }
}
