//! Keeps the ladders of a node that has been away from climbing until its gateway has refilled it.
//!
//! The wallet may have abandoned or replaced them meanwhile, and only the other nodes would know. A
//! climb cannot be taken back. The deadline still comes first, in case the gateway is gone.

use std::collections::BTreeSet;

use crate::saved::catalog::RecordSlot;
use crate::saved::disk::format::Serial;

/// Which ladders may have ended without this node's knowledge.
#[derive(Debug, Default)]
pub(in crate::saved) struct Hold {
    /// The records before this one, if any.
    below: Option<Serial>,
    /// Those that have had a look meanwhile, and need another.
    held: BTreeSet<RecordSlot>,
}

impl Hold {
    /// Holds the records before `next`.
    pub fn begin(&mut self, next: Serial) {
        self.below = Some(next);
    }

    /// Returns the ladders that were held.
    pub fn end(&mut self) -> BTreeSet<RecordSlot> {
        std::mem::take(self).held
    }

    /// Whether a ladder whose deadline is not near must stay where it is.
    pub fn keeps(&mut self, slot: RecordSlot, serial: Serial) -> bool {
        let is_in_doubt = self.below.is_some_and(|next| serial < next);
        self.held.extend(is_in_doubt.then_some(slot));
        is_in_doubt
    }
}
