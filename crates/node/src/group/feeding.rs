//! The log as the saved packages see it, and its events on their way to them.

use ferro_group::Event;
use ferro_saved::{Log, Saved};
use ferro_wire::NodeId;

use super::Group;
use crate::{Node, Output};

/// A member that catches up has much to apply, and does this much before other inputs get a turn.
const SLICE_BYTES: usize = 256 << 10;
/// What any event counts as.
const EVENT_BYTES: usize = 512;
/// A member that is catching up may have hundreds of megabytes of committed entries, and applies those without
/// a leader. It parks only this much of them, in case its disk has failed.
const MAX_BACKLOG_BYTES: usize = 4 << 20;

impl Node {
    /// Gives the saved packages one slice of what the log has for them.
    pub(crate) fn feed_saved_from_log(&mut self) {
        let mut bytes = 0;
        while let Some(event) = self.poll_log_event(bytes < SLICE_BYTES) {
            bytes += EVENT_BYTES + self.handle_log_event(event);
            // The next entry is judged by the pool as this one leaves it.
            self.publish_pool_changes();
        }
        self.note_refill();
    }

    /// A member whose store was incomplete has started from nothing, so it is whole once it has caught up.
    fn note_refill(&mut self) {
        let Some(group) = self.group.as_mut().filter(|_| self.saved.incomplete().is_some()) else {
            return;
        };
        if group.member.is_caught_up()
            && *group.whole_at.get_or_insert(self.saved.applied()) <= self.saved.applied_on_disk()
        {
            self.mark_complete();
        }
    }

    fn poll_log_event(&mut self, has_time: bool) -> Option<Event> {
        let group = self.group.as_mut()?;
        group.member.set_state(self.saved.applied_on_disk(), self.saved.can_apply());
        if group.member.has_diverged() && self.saved.is_on_disk() {
            group.member.handle_kept();
        }
        group.has_backlog = !has_time || self.chain.is_between_tips();
        if group.has_backlog { None } else { group.member.poll_event() }
    }

    /// Returns the bytes that it has worked through.
    fn handle_log_event(&mut self, event: Event) -> usize {
        match event {
            Event::LeaderChanged => self.drive_saved(Saved::handle_leader_change),
            Event::Progress => self.drive_saved(Saved::handle_progress),
            Event::Confirmed(token) => {
                self.saved.handle_confirmed(token);
                self.group.iter_mut().for_each(|group| group.barriers.handle_confirmed(token));
            }
            Event::Refilled(index) => {
                self.saved.finish_snapshot(index);
                self.outputs.push_back(Output::EventsMissed);
            }
            Event::Diverged(divergence) => {
                self.drive_saved(|saved, cx| saved.handle_divergence(&divergence, cx));
            }
            Event::Apply(index, entry) => {
                self.drive_saved(|saved, cx| saved.apply(index, &entry, cx));
                return entry.len();
            }
            Event::Note(from, note) => {
                self.drive_saved(|saved, cx| saved.handle_note(from, &note, cx));
                return note.len();
            }
            Event::Piece(piece) => {
                self.drive_saved(|saved, cx| saved.apply_piece(&piece, cx));
                return piece.len();
            }
            Event::WantPiece(request) => {
                let piece = self.drive_saved(|saved, cx| {
                    saved.snapshot_piece(request.upto, request.cursor, cx)
                });
                let piece =
                    piece.inspect_err(|error| tracing::error!(%error, "a snapshot cannot be read"));
                if let Some(group) = &mut self.group {
                    group.member.give_piece(request, piece.ok());
                }
                return SLICE_BYTES;
            }
        }
        0
    }
}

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

    fn is_complete(&self) -> bool {
        self.member.is_log_complete()
    }

    fn propose(&mut self, entry: Vec<u8>) -> Option<u64> {
        self.member.propose(entry).ok()
    }

    fn confirm(&mut self) -> u64 {
        self.member.confirm()
    }

    fn behind(&self, index: u64) -> Vec<NodeId> {
        self.member.behind(index)
    }

    fn is_linked(&self, member: NodeId) -> bool {
        self.member.is_linked(member)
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
