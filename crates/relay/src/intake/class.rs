//! Origins that compete with each other. No class can take another's share of anything.

use super::{Cargo, Origin};
use crate::scheduler::Work;

/// How packages come, and from whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Class {
    pub way: Way,
    pub trust: Trust,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Way {
    Rescue,
    CarriedPackage,
    Gossip,
    CarriedPayment,
    Courier,
    Fork,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trust {
    /// Peers that we dialled, and builders.
    Chosen,
    /// Those that have added to the pool, until they have wasted what that earned. Gossip earns nothing.
    Paying,
    /// Anyone could be one.
    Stranger,
}

const TRUSTS: usize = Trust::Stranger as usize + 1;

impl Class {
    pub const COUNT: usize = (Way::Fork as usize + 1) * TRUSTS;
    /// The payments that builders pass on.
    pub const PASSED: Self = Self { way: Way::CarriedPayment, trust: Trust::Chosen };

    pub fn index(self) -> usize {
        self.way as usize * TRUSTS + self.trust as usize
    }

    /// Inbound gossip counts as new transactions, since it has been asked for, from a bounded number of links.
    pub fn work(self) -> Work {
        match (self.way, self.trust) {
            (Way::Gossip, _) => Work::Fresh,
            (_, Trust::Stranger) => Work::Strangers,
            (Way::Rescue | Way::CarriedPackage, _) => Work::Rescues,
            (Way::CarriedPayment, _) => Work::Payments,
            (Way::Courier | Way::Fork, _) => Work::Repair,
        }
    }

    /// The memory that it can fill in one queue. Beyond that, an origin that is suspended loses its
    /// worst package, or else the one with the most queued and owed. So a flood pushes out only itself, and
    /// cannot keep the memory full with packages that are never judged.
    pub fn max_bytes(self) -> usize {
        match self.way {
            Way::Gossip | Way::Courier | Way::Fork => 24 << 20,
            Way::Rescue => 16 << 20,
            // Builders pass herds on without waiting for answers, and each close comes from two of them.
            Way::CarriedPackage if self.trust == Trust::Chosen => 48 << 20,
            Way::CarriedPayment if self.trust != Trust::Stranger => 12 << 20,
            Way::CarriedPackage | Way::CarriedPayment => 6 << 20,
        }
    }

    /// The class of one of its origins, once that has credit or has none.
    pub fn with_credit(self, has_credit: bool) -> Self {
        match self.trust {
            _ if self.way == Way::Gossip => self,
            Trust::Chosen => self,
            _ => Self { trust: if has_credit { Trust::Paying } else { Trust::Stranger }, ..self },
        }
    }
}

impl Way {
    pub fn of(origin: Origin) -> Self {
        match origin {
            Origin::Rescue(_) => Self::Rescue,
            Origin::Carried(_, Cargo::Package) => Self::CarriedPackage,
            Origin::Gossip(_) => Self::Gossip,
            Origin::Carried(_, Cargo::Payment) => Self::CarriedPayment,
            Origin::Courier(_) => Self::Courier,
            Origin::Fork => Self::Fork,
        }
    }
}
