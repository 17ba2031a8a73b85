//! The group's log, as the saved packages see it.

use std::time::Duration;

use ferro_group::{Level, Restraint};
use ferro_saved::Log;
use ferro_wire::NodeId;

use super::Group;

/// A member that is catching up may have hundreds of megabytes of committed entries, and applies those without
/// a leader. It parks only this much of them, in case its disk has failed.
const MAX_BACKLOG_BYTES: usize = 4 << 20;

impl Log for Group {
    fn leader(&self) -> Option<NodeId> {
        self.member.leader()
    }

    fn may_judge(&self) -> bool {
        self.member.may_judge()
    }

    fn is_leading(&self) -> bool {
        self.member.is_leading()
    }

    fn is_caught_up(&self) -> bool {
        self.member.is_caught_up()
    }

    fn restraint(&self) -> Restraint {
        self.member.restraint()
    }

    fn handle_height(&mut self, height: u32) {
        self.member.handle_height(height);
    }

    fn lacks_block(&self) -> bool {
        self.member.lacks_block()
    }

    fn time_without_leader(&self) -> Duration {
        self.member.time_without_leader()
    }

    fn misses_nothing(&self) -> bool {
        self.member.misses_nothing()
    }

    fn has_fourth_format(&self) -> bool {
        self.member.level() >= Level::FOURTH
    }

    fn is_complete(&self) -> bool {
        self.member.is_log_complete()
    }

    fn has_left_out(&self) -> bool {
        self.member.left_out().is_some()
    }

    fn is_behind_witness(&self) -> bool {
        self.member.is_behind_witness()
    }

    fn propose(&mut self, entry: Vec<u8>) -> Option<u64> {
        self.member.propose(entry).ok()
    }

    fn confirm(&mut self) -> u64 {
        self.member.confirm()
    }

    fn members(&self) -> Vec<NodeId> {
        self.member.members().iter().map(|member| member.id).collect()
    }

    fn behind(&self, index: u64) -> Vec<NodeId> {
        self.member.behind(index)
    }

    fn is_linked(&self, member: NodeId) -> bool {
        self.member.is_linked(member)
    }

    fn may_send(&self) -> bool {
        self.member.has_room_for_note()
    }

    fn send(&mut self, to: NodeId, note: Vec<u8>) {
        self.member.send_note(to, note.into());
    }

    fn unapplied(&self) -> Vec<(u64, Vec<u8>)> {
        let (all, mut bytes) = (Vec::from_iter(self.member.unapplied()), 0);
        let left_out = all.iter().rposition(|(index, entry)| {
            bytes += entry.len();
            *index <= self.member.committed() && bytes > MAX_BACKLOG_BYTES
        });
        let latest = &all[left_out.map_or(0, |last| last + 1)..];
        latest.iter().map(|(index, entry)| (*index, entry.to_vec())).collect()
    }
}
