//! Keeps the ladders of a node that has been away from climbing until its gateway has refilled it.
//!
//! The wallet may have abandoned or replaced them meanwhile, and only the other nodes would know. A
//! climb cannot be taken back. The deadline still comes first, in case the gateway is gone.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_relay::Moment;

use crate::saved::catalog::RecordSlot;
use crate::saved::disk::format::Serial;

/// How long even a deadline waits for the gateway. An ended ladder's has often passed while the node was
/// away, and it would go straight to its top rung. The margin of a deadline is two blocks.
const DEADLINE_GRACE: Duration = Duration::from_secs(5);

/// Which ladders may have ended without this node's knowledge.
#[derive(Debug, Default)]
pub(in crate::saved) struct Hold {
    /// The records before this one, if any.
    below: Option<Serial>,
    grace: Grace,
    /// Those that have had a look meanwhile, and need another.
    held: BTreeSet<RecordSlot>,
}

#[derive(Debug, Default, PartialEq)]
enum Grace {
    #[default]
    NotBegun,
    Until(Moment),
    Over,
}

impl Hold {
    /// Holds the records before `next`. A grace is not renewed, or stalls could put it off for ever.
    pub fn begin(&mut self, next: Serial) {
        self.below = Some(next);
    }

    /// Returns the ladders that were held.
    pub fn end(&mut self) -> BTreeSet<RecordSlot> {
        std::mem::take(self).held
    }

    /// Whether a ladder must stay where it is. If it `is_pressing`, its deadline calls for its top rung.
    pub fn keeps(
        &mut self,
        slot: RecordSlot,
        serial: Serial,
        is_pressing: bool,
        now: Moment,
    ) -> bool {
        let is_in_doubt = self.below.is_some_and(|next| serial < next);
        if !is_in_doubt || is_pressing && self.grace == Grace::Over {
            return false;
        }
        if self.grace == Grace::NotBegun {
            self.grace = Grace::Until(now + DEADLINE_GRACE);
        }
        self.held.insert(slot);
        true
    }

    /// Returns whether the grace has just ended.
    pub fn handle_timeout(&mut self, now: Moment) -> bool {
        let is_due = self.poll_timeout() <= now;
        if is_due {
            self.grace = Grace::Over;
        }
        is_due
    }

    pub fn poll_timeout(&self) -> Moment {
        if let Grace::Until(moment) = self.grace { moment } else { Moment::NEVER }
    }
}
