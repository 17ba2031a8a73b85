//! The parcels that wait to be offered to one builder again, and the budgets for offers that are in vain.

use std::time::Duration;

use ferro_relay::{Budget, FairQueue};
use ferro_wire::Moment;
use ferro_wire::courier::ParcelId;

use crate::parcel::Parcels;
use crate::refusals::Prospect;

/// The length of each of a route's queues. A large operator's closes for one block fit, and the next round finds any more.
pub(super) const MAX_QUEUED: usize = 32_768;
/// The offers of one prospect stop while those that were in vain exceed this, in bytes a second and at once. It bounds
/// what a rival's bump loop can make us send to a builder that is idle enough to read it all.
const WASTE_BYTES: (u64, u64) = (96 << 10, 1 << 20);
/// First offers are made even when that is spent. They run up no more debt than this.
const LONGEST_DEBT: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub(super) struct Repeats {
    queues: [FairQueue<ParcelId>; Prospect::ALL.len()],
    waste: [Budget; Prospect::ALL.len()],
}

impl Repeats {
    pub fn new(now: Moment) -> Self {
        let waste = Prospect::ALL.map(|_| Budget::new(WASTE_BYTES.0, WASTE_BYTES.1, now));
        Self { queues: Default::default(), waste }
    }

    /// A parcel that waits with several prospects leaves at the first of its turns.
    pub fn insert(&mut self, id: ParcelId, prospect: Prospect) {
        let queue = &mut self.queues[prospect as usize];
        if queue.len() < MAX_QUEUED {
            queue.insert(id, ());
        }
    }

    pub fn remove(&mut self, id: ParcelId) {
        self.queues.iter_mut().for_each(|queue| _ = queue.remove(id));
    }

    pub fn clear(&mut self) {
        self.queues = Default::default();
    }

    pub fn contains(&self, id: ParcelId) -> bool {
        self.queues.iter().any(|queue| queue.get(id).is_some())
    }

    pub fn has_any(&self, prospect: Prospect) -> bool {
        !self.queues[prospect as usize].is_empty()
    }

    pub fn solvent_at(&self, prospect: Prospect) -> Moment {
        self.waste[prospect as usize].solvent_at()
    }

    /// When [`pop`](Self::pop) has something.
    pub fn due_at(&self) -> Moment {
        self.waiting().map(|it| self.solvent_at(it)).fold(Moment::NEVER, Moment::min)
    }

    pub fn pop(&mut self, parcels: &Parcels, now: Moment) -> Option<(ParcelId, Prospect)> {
        let prospect = self.waiting().find(|it| self.solvent_at(*it) <= now)?;
        let cost = |id, _: &()| parcels.get(&id).map_or(0, |parcel| parcel.contents.cost_bytes());
        let (id, ()) = self.queues[prospect as usize].pop(cost)?;
        self.remove(id);
        Some((id, prospect))
    }

    pub fn note_waste(&mut self, prospect: Prospect, bytes: u64, now: Moment) {
        if self.solvent_at(prospect) <= now + LONGEST_DEBT {
            self.waste[prospect as usize].spend(bytes, now);
        }
    }

    fn waiting(&self) -> impl Iterator<Item = Prospect> {
        Prospect::ALL.into_iter().filter(|it| self.has_any(*it))
    }
}
