//! The one rule by which a named account's call is charged to its quotas.
//!
//! An account has two sides, each with its quota: what it submits, and what it arms. A side holds live records, and
//! settled ones whose size no confirmed fee pays for. No call takes the two together beyond four quotas. New records stop
//! at three, so the last is always there for bumps. The past refuses only what would add to it.

use super::{Allowance, Usage};

/// What a sat of fee pays for on disk, as it does for a witness in a block.
pub(crate) const BYTES_PER_SAT: u64 = 4;
/// Whatever lies beyond a quota is measured in quotas of at least this size, so that a tiny one still has room for a bump.
const LEAST_ROOM_BYTES: u64 = 256 << 10;

const END_SOME: &str = "end what it no longer needs";

/// What a call would store, and what it would take the place of.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Charge {
    pub purpose: Purpose,
    pub added_bytes: u64,
    /// The wanted records that it ends or repeats. With none, it is new.
    pub replaced_bytes: u64,
    /// As much of those as leaves the side that it adds to.
    pub freed_bytes: u64,
    /// The least that it pays if it confirms, as far as that is known.
    pub fee_sat: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// It may use three quarters of what a rescue may.
    Payment,
    Rescue,
    Arming,
    /// The first arming in a slot, whose mark stays for good.
    Slot,
    Abandonment,
}

/// A named account's own quota has no room for its call. Nothing is wrong with the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this account's {held} fill the {most_bytes} bytes that its `{quota}` leaves for this call: \
     {remedy}, or ask its operator for more"
)]
pub struct QuotaFull {
    /// The setting, by its name in the accounts' file.
    pub quota: &'static str,
    /// What has filled it.
    pub held: &'static str,
    /// What its wallet can do.
    pub remedy: &'static str,
    /// The bound that this call would pass.
    pub most_bytes: u64,
}

impl Allowance {
    /// Refuses what does not fit beside what is `used`.
    pub(crate) fn charge(self, used: &Usage, charge: Charge) -> Result<(), QuotaFull> {
        let Charge { purpose, added_bytes, replaced_bytes, freed_bytes, fee_sat } = charge;
        let (quota, quota_bytes, live, live_bytes, settled_bytes) = match purpose {
            Purpose::Arming | Purpose::Slot => (
                "armed_quota_bytes",
                self.armed_quota_bytes,
                "armed records",
                used.armed_bytes,
                used.unpaid_armed_bytes,
            ),
            _ => (
                "quota_bytes",
                self.quota_bytes,
                "open records",
                used.open_bytes,
                used.unpaid_bytes,
            ),
        };
        let rooms = |count: u64| quota_bytes.max(LEAST_ROOM_BYTES).saturating_mul(count);
        let growth_bytes = added_bytes.saturating_sub(freed_bytes);
        let fits = |quota, held, bytes: u64, most_bytes| match bytes + growth_bytes <= most_bytes {
            true => Ok(()),
            false => Err(QuotaFull { quota, held, remedy: END_SOME, most_bytes }),
        };
        if replaced_bytes > 0 {
            if growth_bytes == 0 || purpose == Purpose::Abandonment {
                return Ok(());
            }
            if added_bytes > 2 * replaced_bytes {
                fits(quota, live, live_bytes, quota_bytes.saturating_add(rooms(1)))?;
            }
            return fits(quota, "records and their bumps", live_bytes + settled_bytes, rooms(4));
        }
        let is_urgent = matches!(purpose, Purpose::Rescue | Purpose::Arming | Purpose::Slot);
        let share = |bytes: u64| if is_urgent { bytes } else { bytes - bytes / 4 };
        if purpose != Purpose::Abandonment {
            fits(quota, live, live_bytes, share(quota_bytes))?;
            let held = "settled records, beyond what their fees pay for,";
            let (past_bytes, mark_bytes) = match purpose {
                Purpose::Rescue if added_bytes <= fee_sat.saturating_mul(BYTES_PER_SAT) => (0, 0),
                Purpose::Arming | Purpose::Slot => {
                    (settled_bytes - used.mark_bytes, used.mark_bytes)
                }
                _ => (settled_bytes, 0),
            };
            fits(quota, held, past_bytes, share(rooms(2)))?;
            if purpose == Purpose::Slot {
                let remedy = "arm in a slot that it has used before";
                fits(
                    quota,
                    "slots, which are charged for good,",
                    past_bytes + mark_bytes,
                    rooms(2),
                )
                .map_err(|full| QuotaFull { remedy, ..full })?;
            }
            fits(quota, "live and settled records", live_bytes + settled_bytes, rooms(3))?;
        }
        // The trimmer makes room for a rescue among all other ended records.
        let (held, bytes, most_bytes) = match is_urgent {
            true => {
                ("abandonments of the last minute", used.abandonment_bytes, self.most_ended_bytes())
            }
            false => ("ended records", used.ended_bytes, share(self.ended_quota_bytes())),
        };
        match bytes < most_bytes {
            true => Ok(()),
            false => Err(QuotaFull { quota: "quota_bytes", held, remedy: END_SOME, most_bytes }),
        }
    }

    /// Whether a record may keep large copies of confirmed ancestors, which its wallet has not sent. So those take half a
    /// quota at most. A node that has had no call of the account since its start knows no allowance.
    pub(crate) fn has_room_to_spare(own: Option<Self>, used: &Usage, is_armed: bool) -> bool {
        let (quota_bytes, used_bytes) = match is_armed {
            true => {
                (own.map(|it| it.armed_quota_bytes), used.armed_bytes + used.unpaid_armed_bytes)
            }
            false => (own.map(|it| it.quota_bytes), used.open_bytes + used.unpaid_bytes),
        };
        used_bytes <= quota_bytes.unwrap_or(LEAST_ROOM_BYTES) / 2
    }

    /// For the ancestors that its armed records borrow. Nothing is refused for those.
    pub(crate) fn ancestor_room_bytes(self) -> u64 {
        self.armed_quota_bytes.max(LEAST_ROOM_BYTES)
    }

    /// As the [node's](crate::SavedSettings::ended_quota_bytes).
    pub(crate) fn ended_quota_bytes(self) -> u64 {
        self.quota_bytes.max(LEAST_ROOM_BYTES).saturating_mul(2)
    }

    /// Beyond this, even the records that it has only just ended are forgotten.
    pub(crate) fn most_ended_bytes(self) -> u64 {
        self.ended_quota_bytes().saturating_mul(2)
    }
}
