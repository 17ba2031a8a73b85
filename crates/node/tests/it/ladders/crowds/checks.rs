//! What must be true of a crowd whenever all is at rest.

use ferro_chain::{ChainView, Tx};

use super::crowd::{Crowd, Ladder, Meeting, TOP};
use super::venue::Venue;
use crate::model::Violation;

impl Crowd {
    pub fn check(&self, venue: &Venue) -> Result<(), Violation> {
        for (at, ladder) in self.ladders.iter().enumerate() {
            let broken = |kind: &str, detail| {
                Err(Violation { kind: kind.into(), detail: format!("ladder {at} {detail}") })
            };
            let rung = highest_seen(ladder, venue);
            if rung > ladder.allowed {
                let detail = format!("showed rung {rung}, where {} would do", ladder.allowed);
                return broken("a ladder overpays", detail);
            }
            for builder in venue.builders.clone().filter(|_| self.is_due(ladder, venue.chain())) {
                if let Some(kind) = self.shortcoming(ladder, builder, venue) {
                    return broken(kind, format!("at builder {builder}"));
                }
            }
        }
        Ok(())
    }

    /// A builder holds a ladder that is due, or else another in its place. Near the deadline that is its top rung,
    /// or one that even this cannot replace.
    fn shortcoming(&self, ladder: &Ladder, builder: usize, venue: &Venue) -> Option<&'static str> {
        let (chain, held) = (venue.chain(), venue.rung_at(builder, &ladder.rungs));
        let in_the_way = self.fees_sat(builder, venue).max().filter(|_| self.is_contended(chain));
        if self.is_pressing(ladder, chain) {
            let is_out_of_reach =
                in_the_way.is_some_and(|sat| ladder.rung_to_replace(sat).is_none());
            // A reorganization can leave a version 3 parent two children. Each then climbs only by replacing the other.
            let must_replace = held.is_none() || self.meeting == Meeting::Version3;
            let is_met = held == Some(TOP) || must_replace && is_out_of_reach;
            (!is_met).then_some("a ladder is not on top for its deadline")
        } else {
            (held.is_none() && in_the_way.is_none()).then_some("a ladder waits for nothing")
        }
    }

    /// The fees of its rungs in a host's pool.
    pub fn fees_sat(&self, host: usize, venue: &Venue) -> impl Iterator<Item = u64> {
        let fee_sat = move |it: &Ladder| Some(it.fee_sat(venue.rung_at(host, &it.rungs)?));
        self.ladders.iter().filter_map(fee_sat)
    }
}

/// The highest rung that is in the chain, a pool or an event.
fn highest_seen(ladder: &Ladder, venue: &Venue) -> usize {
    let is_confirmed = |rung: &Tx| venue.chain().confirmed_height(&rung.txid()).is_some();
    let pooled = (0..venue.rig.hosts.len()).filter_map(|host| venue.rung_at(host, &ladder.rungs));
    pooled.chain(ladder.rungs.iter().position(is_confirmed)).fold(ladder.told, usize::max)
}
