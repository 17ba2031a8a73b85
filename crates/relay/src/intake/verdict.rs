//! What goes into the intake, and what comes out.

use ferro_chain::{Tx, Txid};
use ferro_pool::{Accepted, Refusal};
use ferro_wire::LinkId;
use ferro_wire::gossip::{Package, Scope};

/// Where a package came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Origin {
    /// A gossip peer delivered or pushed it.
    Gossip(LinkId),
    /// Another node's courier offered it.
    Courier(LinkId),
    /// Another node offered it for the first time, on its link for rescues.
    Rescue(LinkId),
    /// A gossip peer or a courier brought it for somebody else.
    Carried(LinkId, Cargo),
    /// A fork with as much work as our chain has confirmed it.
    Fork,
}

/// What is carried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Cargo {
    /// It may have a deadline.
    Package,
    /// It has none.
    Payment,
}

impl Origin {
    /// Whether it goes before all other work.
    pub fn is_rescue(self) -> bool {
        matches!(self, Self::Rescue(_) | Self::Carried(_, Cargo::Package))
    }

    /// Whether it is a saved package as its node sent it, with all its ancestors, and gets a receipt.
    pub(super) fn is_parcel(self) -> bool {
        !matches!(self, Self::Gossip(_) | Self::Fork)
    }

    /// Its link, if that brings only its own node's packages. Only such a link is paused for waste.
    pub(super) fn own_link(self) -> Option<LinkId> {
        self.link().filter(|_| matches!(self, Self::Courier(_) | Self::Rescue(_)))
    }

    /// The link that it came over.
    pub fn link(self) -> Option<LinkId> {
        match self {
            Self::Gossip(link)
            | Self::Courier(link)
            | Self::Rescue(link)
            | Self::Carried(link, _) => Some(link),
            Self::Fork => None,
        }
    }
}

/// A package to judge.
#[derive(Clone, Debug)]
pub struct Arrival {
    /// Who is charged for it.
    pub origin: Origin,
    /// Comes back with its verdict.
    pub token: u64,
    /// At least one transaction, in any order.
    pub txs: Package,
    /// The member that the others were sent for.
    pub target: Txid,
    /// Higher goes first among the packages of this origin. It is only the sender's claim, so it
    /// never counts against anyone else's.
    pub priority: u32,
}

/// What became of a package.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// Who sent it.
    pub origin: Origin,
    /// That of its [`Arrival`], which gets exactly one verdict. An orphan's retry has none.
    pub token: Option<u64>,
    /// What was judged in the end. Relatives may have been added or left out. The witnesses of
    /// members that were pooled or confirmed already are unverified.
    pub txs: Package,
    /// The member that the others were sent for.
    pub target: Tx,
    /// What happened.
    pub outcome: Outcome,
    /// All the work that it took, signatures included, in operations of about 15 ns.
    pub cost_ops: u64,
    /// Whether it was refused, and yet its coins and signatures are good. Only
    /// [`Intake::submit_to_carry`](super::Intake::submit_to_carry) always finds that out.
    pub is_proven: bool,
    /// What it has added to the pool's fees. If it was carried, and only lacks room, its verified fees count
    /// instead, provided that they meet the going price and its coins have not paid before.
    pub paid_sat: u64,
}

/// The kinds of [`Verdict`].
#[derive(Clone, Debug)]
pub enum Outcome {
    /// It is in the pool or the chain, whether or not any of it was new.
    Accepted(Accepted),
    /// The pool does not take it now. If it came by gossip and that may change, it is an orphan.
    Refused {
        /// Why.
        refusal: Refusal,
        /// Which relatives could help. With none it was judged on its own bytes alone, and only
        /// such a refusal may be remembered against it.
        lacks: Option<Scope>,
    },
    /// No node would take it. If the fault was its sender's, the link has been closed.
    Invalid(Refusal),
    /// It was not judged, because its link closed or the queue was full.
    Dropped,
}
