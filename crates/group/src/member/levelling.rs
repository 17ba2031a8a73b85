//! Raising the group's [level](crate::level), and turning away a member that is below it.

use ferro_wire::NodeId;

use super::Member;
use crate::Level;

impl Member {
    /// What the log may hold. It never falls.
    pub fn level(&self) -> Level {
        self.log().header.level
    }

    /// Takes the level that member `from` has, or the one that all read, if that is higher.
    pub(super) fn review_level(&mut self, from: NodeId) {
        let Some(theirs) = self.sessions.get(from).map(|other| other.preface.of_group) else {
            return;
        };
        self.raise_level(
            theirs.max(self.sessions.level_of_all(self.now)).min(self.sessions.readable),
        );
    }

    pub(super) fn raise_level(&mut self, level: Level) {
        if level > self.level() {
            tracing::info!(level = level.0, "every member has been upgraded");
            self.raft.mut_store().header.level = level;
            self.writer.note_header();
            self.sessions.announce_to_all();
            self.has_progress = true;
        }
    }
}
