//! What gossip counts.

use std::collections::BTreeMap;

/// Totals over all peers, since the start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GossipStats {
    /// Offers received, in announcements and pages of a pool sync.
    pub offers: u64,
    /// Chunks that pool sync has named, for its own sketches and to compare the neighbours'.
    pub chunks_named: u64,
    /// The offers that its pages have brought, and the packages from those that the pool accepted.
    pub listed_offers: u64,
    /// See [`listed_offers`](Self::listed_offers).
    pub listed_finds: u64,
    /// Its passes through a neighbour's pool, by [`PassCause`].
    pub passes: [u64; PassCause::NAMES.len()],
    /// Ticks at which gossip was in a hurry.
    pub hurried_ticks: u64,
    /// Transactions received.
    pub bodies: u64,
    /// Of those, the ones that the pool already held.
    pub duplicate_bodies: u64,
    /// Transactions from peers that the pool accepted.
    pub accepted: u64,
    /// Packages from peers that the pool refused, by reason.
    pub refusals: BTreeMap<&'static str, u64>,
    /// Requests for the relatives of a refused package.
    pub completions: u64,
    /// Requests that were not answered in time.
    pub timeouts: u64,
    /// Times that a peer over an allowance was not read, or not served, for a while.
    pub pauses: u64,
    /// Packages that an audit brought, and the feed should have.
    pub audit_finds: u64,
    /// Times that it was too far behind its feed, and dropped the oldest batches.
    pub sheddings: u64,
    /// Times that the node left its upstream, by reason.
    pub partings: BTreeMap<&'static str, u64>,
}

/// Why a neighbour's pool is gone through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PassCause {
    /// The link is new.
    Link,
    /// We had no room for its offers, audits or batches.
    Dropped,
    /// They came while we were not ready, or this builder has been away.
    Absence,
    /// One of us has left a branch, or pooled one.
    Branch,
    /// Our floor has fallen.
    Floor,
    /// More coins have become cheaper to spend than a question can name.
    Vacancies,
    /// A siege has begun.
    Siege,
}

impl PassCause {
    /// Each one's name is at its own number.
    pub const NAMES: [&str; 7] =
        ["link", "dropped", "absence", "branch", "floor", "vacancies", "siege"];
}

/// What one peer has brought, and cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerStats {
    /// Transactions that it was the first to bring.
    pub accepted: u64,
    /// Its new offers of what we had or got elsewhere, and its packages that were refused again.
    pub needless: u64,
    /// The names in its audits, and its offers beside a feed, of what we had.
    pub sound_names: u64,
    /// The bytes of its transactions that were refused, or already pooled.
    pub wasted_bytes: u64,
    /// Requests that it did not answer in time.
    pub timeouts: u64,
}
