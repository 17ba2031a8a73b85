//! The clusters that a graph is going to have, worked out beside those that it has.
//!
//! The future is kept by *groups*: present clusters and hidden transactions that are joined now or
//! will be, with the clusters that they become. A group is dissolved as soon as one of its members
//! changes. What is in no group stays as it is, unless it leaves with its whole cluster.

use ferro_chain::prefetch;
use smallvec::SmallVec;

use super::slab::Slab;
use super::sorted::SortedSet;
use super::{ChunkKey, Cluster, Stage, TxGraph, TxSlot, TxSlotSet};

/// The group number of a hidden transaction that will be alone. Most are, and they need no record.
const UNGROUPED: u32 = u32::MAX;

pub struct Successor {
    groups: Slab<Group>,
    /// The slots whose future is worked out.
    planned: TxSlotSet,
    /// By slot, the group of each of those.
    group_of: Vec<u32>,
    /// The chunks that they will form.
    keys: SortedSet<ChunkKey>,
}

struct Group {
    members: SmallVec<[TxSlot; 4]>,
    clusters: SmallVec<[Cluster; 1]>,
}

impl Successor {
    pub fn new() -> Self {
        let (planned, keys) = Default::default();
        Self { groups: Slab::new(), planned, group_of: Vec::new(), keys }
    }

    pub fn has_planned(&self, slot: TxSlot) -> bool {
        self.planned.contains(slot)
    }

    /// Plans for a hidden transaction to appear with no relatives.
    pub fn add_alone<T>(&mut self, graph: &TxGraph<T>, slot: TxSlot) {
        self.note(slot, UNGROUPED);
        graph.lone_cluster(slot).keys().for_each(|key| _ = self.keys.insert(key));
    }

    /// Plans for what is on a solved stage to become the stage's clusters.
    pub fn add_group<T>(&mut self, graph: &TxGraph<T>, stage: Stage) {
        let members = stage.nodes().iter().filter_map(|node| node.slot).collect();
        let clusters = stage.into_clusters().map(|cluster| graph.named(cluster)).collect();
        let number = self.groups.insert(Group { members, clusters });
        for at in 0..self.groups[number].members.len() {
            self.note(self.groups[number].members[at], number);
        }
        let keys = self.groups[number].clusters.iter().flat_map(Cluster::keys);
        keys.for_each(|key| _ = self.keys.insert(key));
    }

    /// Forgets the plan for `slot`, if there is one, and returns all the slots that it covered.
    pub fn dissolve<T>(&mut self, graph: &TxGraph<T>, slot: TxSlot) -> SmallVec<[TxSlot; 4]> {
        if !self.has_planned(slot) {
            return SmallVec::new();
        }
        let Group { members, clusters } = match self.group_of[slot.0 as usize] {
            UNGROUPED => Group {
                members: SmallVec::from_slice(&[slot]),
                clusters: SmallVec::from_buf([graph.lone_cluster(slot)]),
            },
            number => self.groups.remove(number),
        };
        clusters.iter().flat_map(Cluster::keys).for_each(|key| _ = self.keys.remove(&key));
        members.iter().for_each(|&member| _ = self.planned.remove(member));
        members
    }

    fn note(&mut self, slot: TxSlot, number: u32) {
        let at = slot.0 as usize;
        self.group_of.resize(self.group_of.len().max(at + 1), UNGROUPED);
        self.group_of[at] = number;
        self.planned.insert(slot);
    }
}

impl<T> TxGraph<T> {
    /// Starts to list the members of every cluster that changes, until the next switch.
    pub fn watch(&mut self) {
        self.touched = Some(Vec::new());
    }

    /// Takes that list. Some of its slots may be free by now, or have another transaction.
    pub fn take_touched(&mut self) -> Vec<TxSlot> {
        self.touched.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Becomes `successor`: `gone` is hidden, to be released later, and all else appears.
    ///
    /// This reads the index of chunks once, in order, and no transaction.
    pub fn switch(&mut self, successor: Successor, gone: TxSlotSet) {
        let touched = self.touched.take();
        assert!(touched.is_some_and(|slots| slots.is_empty()), "the successor is up to date");
        let leaving = TxSlotSet::union([&gone, &successor.planned]);
        let is_leaving = |cluster: &Cluster| leaving.contains(cluster.members[0].slot);
        self.unfinished.retain(|&number| !is_leaving(&self.clusters[number]));
        self.index.replace(&leaving, successor.keys);
        let (mut groups, mut batch) = (successor.groups.into_values(), Vec::new());
        while let Some(first) = groups.next() {
            batch.extend([first].into_iter().chain(groups.by_ref().take(prefetch::BATCH)));
            let members = || batch.iter().flat_map(|group| &group.members);
            members().for_each(|&slot| self.prefetch(slot));
            members().for_each(|&slot| self.prefetch_cluster(slot));
            for group in batch.drain(..) {
                group.members.into_iter().for_each(|slot| self.free_former_cluster(slot));
                group.clusters.into_iter().for_each(|cluster| self.link(cluster));
            }
        }
        leaving.occupied_words().for_each(|stripe| self.nodes.touch_stripe(stripe));
        self.hidden = gone;
    }

    /// Frees the cluster that `slot` had before the switch, if `slot` was its first member.
    pub(super) fn free_former_cluster(&mut self, slot: TxSlot) {
        let number = self.nodes[slot.0].cluster;
        if self.clusters.get(number).is_some_and(|cluster| cluster.members[0].slot == slot) {
            self.clusters.remove(number);
        }
    }
}
