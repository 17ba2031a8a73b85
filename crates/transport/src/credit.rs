//! The time that fees have bought. It belongs to a courier's identity, and outlasts its links. Its rescues
//! have a balance of their own, which its repeats cannot spend.
//!
//! A link without credit cannot count on earning any: under a flood it is read so late that gossip has
//! always brought its packages first. So a new link starts with what the last one had. An identity is
//! proven only when its handshake is over, and a [`Pass`] stands in for it until then.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ferro_relay::Generations;
use ferro_wire::NodeId;

use crate::pass::{Handle, Pass, PassChecker, PassKey};

/// The time that each satoshi of fees earns, and the most that can be saved up. A rescue buys a
/// hundred times what it costs to read.
const NANOS_PER_SAT: u64 = 1_000;
const MAX_NANOS: u64 = 1_000_000_000;

/// The couriers whose credit is sure to be kept: more than the network has nodes. To push one out
/// takes a fee from each of that many others.
const COURIERS: usize = 16_384;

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

/// A courier's balances: the second is for its rescues.
#[derive(Clone, Debug, Default)]
pub(crate) struct Purse([Credit; 2]);

impl Purse {
    pub(crate) fn balance(&self, is_for_rescues: bool) -> Credit {
        self.0[usize::from(is_for_rescues)].clone()
    }

    /// What a link draws on until it has said what it is for.
    pub(crate) fn any_balance(&self) -> Credit {
        self.balance(self.0[0].is_spent())
    }
}

/// A builder's memory of the couriers that have brought fees.
#[derive(Default)]
pub(crate) struct Payers {
    by_id: Generations<NodeId, Purse, COURIERS>,
    by_pass: Generations<Handle, (PassChecker, Purse), COURIERS>,
}

impl Payers {
    /// The credit of a courier that is bringing fees.
    pub(crate) fn enrol(&mut self, id: NodeId, key: Option<PassKey>) -> Purse {
        let purse = self.by_id.get(&id).cloned().unwrap_or_default();
        self.by_id.insert(id, purse.clone());
        if let Some(key) = key {
            let (handle, new) = (key.handle(), || PassChecker::new(key));
            let checker = self.by_pass.remove(&handle).map_or_else(new, |(checker, _)| checker);
            self.by_pass.insert(handle, (checker, purse.clone()));
        }
        purse
    }

    /// What a caller has left, now that it has proven its identity. Its key is new if it has restarted.
    pub(crate) fn welcome(&mut self, id: NodeId, key: Option<PassKey>) -> Option<Purse> {
        self.by_id.get(&id).filter(|purse| !purse.any_balance().is_spent())?;
        Some(self.enrol(id, key))
    }

    /// The credit behind a pass, the first time that it is shown.
    pub(crate) fn honour(&mut self, pass: &Pass) -> Option<Credit> {
        let (checker, purse) = self.by_pass.get_mut(&pass.handle)?;
        checker.redeem(pass).then(|| purse.any_balance())
    }
}
