//! Reads that wait until this member shows all that was committed before they came.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_wire::Moment;

use crate::{CallId, Reply, SavedReply};

/// About as long as an election. The caller can then ask another member.
const PATIENCE: Duration = Duration::from_millis(400);
/// A leader's word takes a round trip to it and another to a majority, and both may cross the world.
const PATIENCE_WITH_LEADER: Duration = Duration::from_secs(1);

/// The RPC server bounds these.
#[derive(Debug, Default)]
pub(super) struct Barriers {
    /// Each call, with its token and when it came. Reads of the pool are in the second line, since a
    /// member that has just started takes seconds to offer its records.
    waiting: [VecDeque<(CallId, u64, Moment)>; 2],
    confirmed: u64,
}

impl Barriers {
    pub(super) fn push(&mut self, id: CallId, token: u64, reads_pool: bool, now: Moment) {
        self.waiting[usize::from(reads_pool)].push_back((id, token, now));
    }

    pub(super) fn handle_confirmed(&mut self, token: u64) {
        self.confirmed = token;
    }

    /// `has_offered` says whether the pool has been offered all that is applied.
    pub(super) fn poll_reply(
        &mut self,
        has_leader: bool,
        has_offered: impl Fn() -> bool,
        now: Moment,
    ) -> Option<(CallId, Reply)> {
        self.waiting.iter_mut().zip([false, true]).find_map(|(line, reads_pool)| {
            let (id, token, since) = *line.front()?;
            let awaits_leader = has_leader && self.confirmed < token;
            let limit = since + if awaits_leader { PATIENCE_WITH_LEADER } else { PATIENCE };
            let is_passed = token <= self.confirmed && (!reads_pool || has_offered());
            line.pop_front_if(|_| is_passed || limit <= now)?;
            Some((id, if is_passed { Reply::Done } else { Reply::Saved(SavedReply::NotLeader) }))
        })
    }
}
