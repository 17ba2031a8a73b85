//! The new packages of a herd wait a moment, so that each builder gets many in one message and one write.

use std::time::Duration;

use ferro_relay::Budget;
use ferro_wire::Moment;
use ferro_wire::courier::{BuilderSet, ParcelId};

/// The packages that do not wait, in a second and at once.
const PROMPT: (u64, u64) = (50, 32);
/// The others wait this long at most, if they are of a wallet's batch and if they are lone, or until they are this many.
const LONGEST_WAITS: [Duration; 2] = [Duration::from_millis(60), Duration::from_millis(20)];
const MAX_GATHERED: usize = 128;

#[derive(Debug)]
pub(super) struct Gathering {
    waiting: Vec<NewPackage>,
    due_at: Moment,
    /// For the packages of wallets' batches, and for lone ones.
    prompt: [Budget; 2],
}

#[derive(Debug)]
pub(super) struct NewPackage {
    pub id: ParcelId,
    pub builders: BuilderSet,
    pub is_lone: bool,
}

impl Gathering {
    pub fn new(now: Moment) -> Self {
        let prompt = [PROMPT; 2].map(|(rate, burst)| Budget::new(rate, burst, now));
        Self { waiting: Vec::new(), due_at: Moment::NEVER, prompt }
    }

    /// Counts a new package, and returns whether it is one of a herd.
    pub fn is_crowded(&mut self, is_lone: bool, now: Moment) -> bool {
        !((is_lone || self.waiting.is_empty())
            && self.prompt[usize::from(is_lone)].try_spend(1, now))
    }

    /// Unless it is in a herd it leaves at once, and takes those along.
    pub fn add(&mut self, package: NewPackage, is_in_herd: bool, now: Moment) {
        let wait = LONGEST_WAITS[usize::from(package.is_lone)];
        self.waiting.push(package);
        let is_due = !is_in_herd || self.waiting.len() >= MAX_GATHERED;
        self.due_at = self.due_at.min(if is_due { now } else { now + wait });
    }

    pub fn withdraw(&mut self, id: ParcelId) {
        self.waiting.retain(|package| package.id != id);
    }

    pub fn poll_timeout(&self) -> Moment {
        self.due_at
    }

    pub fn take_due(&mut self, now: Moment) -> Vec<NewPackage> {
        if now < self.due_at {
            return Vec::new();
        }
        self.due_at = Moment::NEVER;
        std::mem::take(&mut self.waiting)
    }
}
