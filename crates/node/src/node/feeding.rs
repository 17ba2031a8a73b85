//! The events of the group's log, on their way to the saved packages.

use ferro_group::Event;
use ferro_saved::{Context, Saved};

use crate::{Node, Output, StorageError};

/// A member that catches up has much to apply, and does this much before other inputs get a turn.
const SLICE_BYTES: usize = 256 << 10;
/// What any event counts as.
const EVENT_BYTES: usize = 512;

impl Node {
    /// Gives the saved packages one slice of what the log has for them.
    pub(super) fn feed_saved_from_log(&mut self) {
        let mut bytes = 0;
        while let Some(group) = &mut self.group
            && let Some(event) = group
                .poll_event(&mut self.saved, bytes < SLICE_BYTES && !self.chain.is_between_tips())
        {
            bytes += EVENT_BYTES + self.handle_log_event(event);
            // The next entry is judged by the pool as this one leaves it.
            self.publish_pool_changes();
        }
        if self.group.as_mut().is_some_and(|group| group.has_completed(&self.saved)) {
            self.mark_complete();
        }
    }

    /// Returns the bytes that it has worked through.
    fn handle_log_event(&mut self, event: Event) -> usize {
        match event {
            Event::LeaderChanged => self.drive_saved(Saved::handle_leader_change),
            Event::Progress => self.drive_saved(Saved::handle_progress),
            Event::Confirmed(token) => {
                self.saved.handle_confirmed(token);
                self.group.iter_mut().for_each(|group| group.handle_confirmed(token));
            }
            Event::Refilled(index) => {
                self.saved.finish_snapshot(index);
                self.outputs.push_back(Output::EventsMissed);
            }
            Event::Diverged(ref divergence) => {
                self.change_saved(&event, |saved, cx| saved.handle_divergence(divergence, cx));
            }
            Event::Apply(index, ref entry) => {
                self.change_saved(&event, |saved, cx| saved.apply(index, entry, cx));
                return entry.len();
            }
            Event::Note(from, note) => {
                self.drive_saved(|saved, cx| saved.handle_note(from, &note, cx));
                return note.len();
            }
            Event::Piece(ref piece) => {
                self.change_saved(&event, |saved, cx| saved.apply_piece(piece, cx));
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

    fn change_saved(
        &mut self,
        event: &Event,
        change: impl FnOnce(&mut Saved, &mut Context<'_>) -> Result<(), StorageError>,
    ) {
        let result = self.drive_saved(change);
        if let Some(group) = &mut self.group {
            group.handle_applied(event, result);
        }
    }
}
