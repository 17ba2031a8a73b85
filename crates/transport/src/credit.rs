//! The time that fees have bought. It belongs to a courier's identity, and outlasts its links.
//!
//! A link without credit cannot count on earning any: under a flood it is read so late that gossip has
//! always brought its packages first. So a new link starts with what the last one had. An identity is
//! proven only when its handshake is over, and a [`Pass`] stands in for it until then.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ferro_relay::Generations;
use ferro_wire::NodeId;

/// The time that each satoshi of fees earns, and the most that can be saved up. A rescue buys a
/// hundred times what it costs to read.
const NANOS_PER_SAT: u64 = 1_000;
const MAX_NANOS: u64 = 1_000_000_000;

/// The couriers whose credit is sure to be kept: more than the network has nodes. To push one out
/// takes a fee from each of that many others.
const COURIERS: usize = 16_384;

/// A secret that a node tells a builder at the end of each handshake, and opens its next ones with.
pub(crate) type Pass = [u8; 16];

/// One balance, which its clones share.
#[derive(Clone, Debug, Default)]
pub(crate) struct Credit(Arc<AtomicU64>);

impl Credit {
    pub(crate) fn is_spent(&self) -> bool {
        self.0.load(Relaxed) == 0
    }

    pub(crate) fn earn(&self, fee_sat: u64) {
        let nanos = self.0.load(Relaxed).saturating_add(fee_sat.saturating_mul(NANOS_PER_SAT));
        self.0.store(nanos.min(MAX_NANOS), Relaxed);
    }

    pub(crate) fn spend(&self, time: Duration) {
        self.0.store(self.0.load(Relaxed).saturating_sub(time.as_nanos() as u64), Relaxed);
    }
}

/// A builder's memory of the couriers that have brought fees.
#[derive(Default)]
pub(crate) struct Payers {
    by_id: Generations<NodeId, Credit, COURIERS>,
    by_pass: Generations<Pass, Credit, COURIERS>,
}

impl Payers {
    /// The credit of a courier that is bringing fees.
    pub(crate) fn enrol(&mut self, id: NodeId, pass: Option<Pass>) -> Credit {
        let credit = self.by_id.get(&id).cloned().unwrap_or_default();
        self.by_id.insert(id, credit.clone());
        pass.inspect(|pass| self.by_pass.insert(*pass, credit.clone()));
        credit
    }

    /// What a caller has left, now that it has proven its identity. Its pass is new if it has restarted.
    pub(crate) fn welcome(&mut self, id: NodeId, pass: Option<Pass>) -> Option<Credit> {
        self.by_id.get(&id).filter(|credit| !credit.is_spent())?;
        Some(self.enrol(id, pass))
    }

    pub(crate) fn honour(&self, pass: &Pass) -> Option<Credit> {
        self.by_pass.get(pass).cloned()
    }
}

/// A dialler's passes, one for each builder.
pub(crate) struct Passes {
    passes: HashMap<NodeId, Pass>,
    /// The builders that have said that they take one. The others would hang up.
    takers: HashSet<NodeId>,
}

impl Passes {
    pub(crate) fn new(builders: &[NodeId]) -> Self {
        let draw = |builder: &NodeId| {
            let mut pass = Pass::default();
            getrandom::fill(&mut pass).expect("the system has randomness");
            (*builder, pass)
        };
        Self { passes: builders.iter().map(draw).collect(), takers: HashSet::new() }
    }

    /// Our pass for this node if it is a builder, and whether to open with it.
    pub(crate) fn get(&self, id: NodeId) -> Option<(Pass, bool)> {
        Some((*self.passes.get(&id)?, self.takers.contains(&id)))
    }

    pub(crate) fn set_taker(&mut self, id: NodeId, takes_passes: bool) {
        if takes_passes && self.passes.contains_key(&id) {
            self.takers.insert(id);
        } else {
            self.takers.remove(&id);
        }
    }
}
