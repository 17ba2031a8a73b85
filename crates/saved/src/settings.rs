//! Choices about saved packages.

/// A node that has no room for a record of this size counts as full. Most rescues are smaller.
pub(crate) const USUAL_RECORD_BYTES: u64 = 4 << 10;

/// Choices about saved packages.
#[derive(Clone, Debug, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SavedSettings {
    /// Whether a package that the pool drops is offered again. Turn it off only to see what that
    /// defence is worth: without it, a displaced package waits for the next restart.
    pub restore: bool,
    /// A record ends this many blocks after it is confirmed or conflicted.
    pub keep_blocks: u32,
    /// The most disk that open records may take. The last quarter is for packages and ladders.
    pub quota_bytes: u64,
    /// The most disk that strangers' open records at the going price may take, beside that.
    pub stranger_quota_bytes: u64,
    /// The most outpoints that wallets may watch.
    pub max_watched: u32,
    /// The most disk that armed records may take, beside all others.
    pub armed_quota_bytes: u64,
    /// How many waiting records and ladders are tried each second although nothing has woken them.
    pub rechecks_per_s: u32,
    /// Whether every payment is saved as a package. The courier's settings say so.
    ///
    /// It is a copy of `courier.every_transaction`, whose comment says what it gains and when to turn it
    /// on.
    #[serde(skip)]
    pub couriers_all: bool,
    /// Whether the node is a member of a group. Its own settings say so.
    #[serde(skip)]
    pub is_member: bool,
}

impl SavedSettings {
    /// What abandonments, and the records that calls have ended, may take.
    pub(super) fn ended_quota_bytes(&self) -> u64 {
        self.quota_bytes.saturating_mul(2).max(if cfg!(test) { 8 << 10 } else { 64 << 20 })
    }
}

impl Default for SavedSettings {
    fn default() -> Self {
        Self {
            restore: true,
            keep_blocks: 144,
            quota_bytes: 8 << 30,
            stranger_quota_bytes: 1 << 30,
            max_watched: 10_000_000,
            armed_quota_bytes: 32 << 30,
            rechecks_per_s: 256,
            couriers_all: false,
            is_member: false,
        }
    }
}
