//! Whose a record is. Every rule that lets one call repeat, end or show another's record asks this first.

mod charge;

pub use charge::QuotaFull;
pub(crate) use charge::{BYTES_PER_SAT, Charge, Purpose};

/// Who made a call: the strangers, the node's own wallet, or one of its operator's named accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Submitter(u32);

/// What a named account may save. Its calls bring this, so a node needs no list of the accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    /// As in the [settings](crate::SavedSettings) of the whole node, which apply too.
    pub quota_bytes: u64,
    /// The same.
    pub armed_quota_bytes: u64,
    /// The same.
    pub max_watched: u32,
}

/// What one account has saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Its records that are open, and the disk that those take which were never armed.
    pub open: u64,
    /// See `open`.
    pub open_bytes: u64,
    /// Those that are confirmed or conflicted.
    pub settled: u64,
    /// What the confirmed ones among those have paid.
    pub fees_sat: u64,
    /// The disk that the settled ones take which were never armed, beyond what those fees pay for.
    pub unpaid_bytes: u64,
    /// The same for those that were, with the marks of its slots.
    pub unpaid_armed_bytes: u64,
    /// Those marks alone.
    pub mark_bytes: u64,
    /// The disk that its abandonments take, and the records that its calls have ended.
    pub ended_bytes: u64,
    /// The first of those two.
    pub abandonment_bytes: u64,
    /// Its armed records.
    pub armed: u64,
    /// The disk that those take, and the open ones that have fired.
    pub armed_bytes: u64,
    /// The disk that the pooled ancestors of its armed records take.
    pub ancestor_bytes: u64,
    /// Its watched outpoints.
    pub watched: u64,
    /// The notes of the watches and armings that it has removed.
    pub tombstones: u64,
}

impl Submitter {
    /// Anybody at all, through a public server. A channel's counterparty may be one.
    pub const STRANGER: Self = Self(0);
    /// Account 0: the node's own wallets, and its operator.
    pub const WALLET: Self = Self(1);

    /// The account with this id.
    pub fn of_account(id: u32) -> Self {
        Self(id.saturating_add(1))
    }

    /// Its id, if it is a named account.
    pub fn account(self) -> Option<u32> {
        (self > Self::WALLET).then(|| self.0 - 1)
    }

    /// Whether it is one party, who gets events and can end its own records. That says nothing of its intentions.
    pub(crate) fn is_named(self) -> bool {
        self != Self::STRANGER
    }

    /// Whether it is taken not to attack the node. A named account may be anybody's counterparty.
    pub(crate) fn is_trusted(self) -> bool {
        self == Self::WALLET
    }

    /// Whether `caller` must outbid its records before the builders have said that they hold them. Anybody else could
    /// pin for nothing, with one package after another that no builder will take.
    pub(crate) fn is_believed_by(self, caller: Self) -> bool {
        self.is_named() && self.reaches(caller)
    }

    /// Whether it can see and abandon the records of `other`. The strangers can do neither, so the node's wallets do.
    pub fn reaches(self, other: Self) -> bool {
        self == other || (self, other) == (Self::WALLET, Self::STRANGER)
    }

    /// Whether a read for `viewer` shows its records. One for no account shows all.
    pub fn is_shown_to(self, viewer: Option<Self>) -> bool {
        viewer.is_none_or(|viewer| viewer.reaches(self))
    }
}

impl Default for Submitter {
    fn default() -> Self {
        Self::WALLET
    }
}

impl Usage {
    /// Adds what the table of armed records and watches has.
    pub(crate) fn with_rows(self, rows: Self) -> Self {
        let Self { armed, ancestor_bytes, mark_bytes, watched, tombstones, .. } = rows;
        let armed_bytes = self.armed_bytes + rows.armed_bytes;
        let unpaid_armed_bytes = self.unpaid_armed_bytes + mark_bytes;
        Self {
            armed,
            armed_bytes,
            ancestor_bytes,
            mark_bytes,
            unpaid_armed_bytes,
            watched,
            tombstones,
            ..self
        }
    }
}
