//! Which calls without a stamp have seen which. That matters once a disk is emptied, and what was on it
//! comes back by an import.

use std::collections::BTreeSet;

/// What the calls that saved a record knew. That of stamped calls is empty, since they go by their stamps.
#[derive(Clone, Debug, Default)]
pub struct Sight {
    calls: BTreeSet<u32>,
    /// The disks that they were made on.
    disks: BTreeSet<u32>,
    /// The calls whose records the node is sure to have held then.
    held: BTreeSet<u32>,
    /// The disks of which anything at all can have reached it by then.
    heard_of: BTreeSet<u32>,
}

/// The disk that the node has now.
#[derive(Default)]
pub struct Disk {
    number: u32,
    calls: u32,
    heard_of: BTreeSet<u32>,
}

impl Disk {
    /// The sight of a call that is made while the node has these records.
    pub fn call<'a>(&mut self, held: impl Iterator<Item = &'a Sight>) -> Sight {
        self.calls += 1;
        self.heard_of.insert(self.number);
        Sight {
            calls: [self.calls].into(),
            disks: [self.number].into(),
            held: held.flat_map(|it| &it.calls).copied().collect(),
            heard_of: self.heard_of.clone(),
        }
    }

    pub fn import(&mut self, sight: &Sight) {
        self.heard_of.extend(&sight.heard_of);
    }

    pub fn wipe(&mut self) {
        self.number += 1;
        self.heard_of.clear();
    }
}

impl Sight {
    /// Whether it has seen one with a lower stamp. The specification allows either if the node did not
    /// hold that, but had others from the same disk, since to see a call is to see its writer's earlier ones.
    pub fn has_seen(&self, earlier: &Self) -> Option<bool> {
        if self.disks.union(&earlier.disks).count() <= 1 || earlier.calls.is_subset(&self.held) {
            return Some(true);
        }
        self.heard_of.is_disjoint(&earlier.disks).then_some(false)
    }

    /// That of a record which both have saved. Unless that `is_sure`, it may be only one of them.
    pub fn merge(&mut self, other: &Self, is_sure: bool) {
        self.calls.extend(&other.calls);
        self.disks.extend(&other.disks);
        self.heard_of.extend(&other.heard_of);
        match is_sure {
            true => self.held.extend(&other.held),
            false => self.held.retain(|call| other.held.contains(call)),
        }
    }
}
