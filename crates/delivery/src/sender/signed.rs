//! What the builders have signed about one parcel.

use ferro_pool::Refusal;
use ferro_relay::heartbeats::bit_of;
use ferro_wire::Moment;
use ferro_wire::carry::Finding;
use ferro_wire::courier::BuilderSet;

use crate::answers::LIFE;
use crate::builders::{Builders, positions};

#[derive(Debug, Default)]
pub(super) struct Signed {
    /// The low half of each builder's last stamp, so that nothing older counts again.
    stamps: Box<[u32]>,
    holding: BuilderSet,
    /// Each stays until its builder gives another answer to the parcel itself.
    pub refusals: Vec<(u16, Box<Refusal>, Moment)>,
}

impl Signed {
    /// Notes the stamp of a fresh statement, and returns whether it is newer than the builder's last.
    pub fn advance(&mut self, builder: u16, stamp: u64, builders: &Builders) -> bool {
        if self.stamps.is_empty() {
            self.stamps = vec![0; builders.ids.len()].into();
        }
        let last = &mut self.stamps[usize::from(builder)];
        let is_newer =
            *last == 0 || u128::from(last.wrapping_sub(stamp as u32)) > 2 * LIFE.as_millis();
        if is_newer {
            *last = stamp as u32;
        }
        is_newer
    }

    /// Takes a finding that was signed at `at`, and returns whether it is a refusal that says something new.
    pub fn note(&mut self, builder: u16, finding: &Finding, at: Moment) -> bool {
        self.holding &= !bit_of(builder);
        let place = self.refusals.iter().position(|(other, ..)| *other == builder);
        let old =
            place.filter(|_| *finding != Finding::Lacking).map(|place| self.refusals.remove(place));
        match finding {
            Finding::Holding => self.holding |= bit_of(builder),
            Finding::Lacking => {}
            Finding::Refused(_, refusal) => {
                self.refusals.push((builder, refusal.clone(), at));
                return old.is_none_or(|(_, old, _)| old != *refusal);
            }
        }
        false
    }

    /// Those whose receipts still count.
    pub fn holders(&self, builders: &Builders, now: Moment) -> BuilderSet {
        let is_fresh = |builder: &u16| {
            builders.stamp_now(*builder, now).is_some_and(|stamp| {
                let age_ms = (stamp as u32).wrapping_sub(self.stamps[usize::from(*builder)]);
                u128::from(age_ms.cast_signed().unsigned_abs()) <= LIFE.as_millis()
            })
        };
        positions(self.holding).filter(is_fresh).map(bit_of).sum()
    }
}
