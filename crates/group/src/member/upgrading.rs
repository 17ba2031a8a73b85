//! Leading while another member is still of release 5c6418f6.
//!
//! Such a member stops at the first entry of the later format, and goes on paying for the ladders that it has. So a
//! later member that is elected logs no such entry for a while, and gives the lead back as soon as it can.

use std::time::Duration;

use ferro_wire::NodeId;

use super::Member;

/// Enough for that member to wake, or to come back upgraded. The group must go on even if it does neither.
const PATIENCE: Duration = Duration::from_secs(10);

impl Member {
    /// Whether this leader must log nothing that 5c6418f6 cannot read.
    pub fn awaits_upgrade(&self) -> bool {
        self.now < self.leadership.began_at + PATIENCE
            && self.sessions.others.iter().any(|other| other.is_old_release)
    }

    /// Whether no member is known to be of f7429a71 or earlier.
    pub fn is_upgraded(&self) -> bool {
        self.sessions.others.iter().all(|other| !other.is_earlier_release)
    }

    /// A member of 5c6418f6 that is as good a judge, and has not stopped at an earlier leader's entry.
    pub(super) fn old_successor(&self) -> Option<NodeId> {
        let mut old = self.sessions.others.iter().filter(|other| other.is_old_release);
        let found = old.find(|other| {
            other.report_at(self.now).is_some_and(|report| {
                let applied = self.log().position_of(report.applied);
                report.merit >= self.merit() && applied.is_some_and(|it| it.term == self.term())
            })
        });
        found.filter(|_| self.awaits_upgrade()).map(|other| other.id)
    }
}
