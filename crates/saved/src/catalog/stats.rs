//! The totals that the catalog keeps of its records.

/// How many records are in each state. A ladder counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SavedStats {
    /// Not reconciled since a restart, an import or a reorganization.
    pub unjudged: u64,
    /// In the pool.
    pub pooled: u64,
    /// Out of the pool.
    pub waiting: u64,
    /// Those of the waiting ones that it has not held since the node started or was given them.
    pub refused: u64,
    /// Confirmed, and kept in case of a reorganization.
    pub confirmed: u64,
    /// Conflicted, and kept in case of a reorganization.
    pub conflicted: u64,
    /// Abandoned and superseded records, and the abandonments themselves.
    pub abandoned: u64,
    /// Those that a member keeps beside its group's log.
    pub parked: u64,
    /// The size on disk of the pooled and waiting records, which is what the quota limits.
    pub open_bytes: u64,
    /// The same for those that were armed, which count toward the quota of armed records instead.
    pub fired_bytes: u64,
    /// The same for abandoned and superseded records and abandonments, which have a quota of their own.
    pub ended_bytes: u64,
    /// The size on disk of strangers' pooled and waiting records, which have a quota of their own.
    pub stranger_bytes: u64,
    /// The size on disk of all records, whatever their state.
    pub bytes: u64,
    /// How often the background pass has moved a record that nothing had woken.
    pub missed_wakeups: u64,
}

impl SavedStats {
    /// The counts, under the names that clients see.
    pub fn by_state(&self) -> [(&'static str, u64); 6] {
        [
            ("unjudged", self.unjudged),
            ("pooled", self.pooled),
            ("waiting", self.waiting),
            ("confirmed", self.confirmed),
            ("conflicted", self.conflicted),
            ("abandoned", self.abandoned),
        ]
    }
}
