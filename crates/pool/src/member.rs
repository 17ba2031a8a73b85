//! What a verdict says of one transaction of a package.

use ferro_chain::Wtxid;
use ferro_linearize::{FeeRate, TxSet};

/// What became of one transaction of a package, if it was not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// Whether it was new.
    pub standing: MemberOutcome,
    /// Its fee, or 0 if it is confirmed.
    pub fee_sat: u64,
    /// Its size, with the witness that the pool holds.
    pub vsize: u32,
    /// The feerate of its chunk, unless it is not in the pool afterwards.
    pub chunk_feerate: Option<FeeRate>,
    /// For a transaction that was added or swapped in, the positions in the package of all such
    /// transactions in its chunk.
    pub chunk_mates: TxSet,
}

/// How a member of a package stood to the pool and the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberOutcome {
    /// It is new to the pool.
    Added,
    /// It took the place of a twin with a heavier witness.
    Swapped,
    /// It was pooled already.
    Pooled,
    /// The pool keeps its twin, which has this wtxid.
    OtherWtxid(Wtxid),
    /// It is in the chain.
    Confirmed,
}
