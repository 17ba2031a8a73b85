//! The log's events. Saved packages are not in the log yet, so it has only the group's own entries.

use ferro_group::Event;

use crate::Node;

impl Node {
    pub(crate) fn feed_saved_from_log(&mut self) {
        let Some(group) = &mut self.group else { return };
        while let Some(event) = group.member.poll_event() {
            match event {
                Event::Apply(index, _) | Event::Refilled(index) => {
                    group.member.set_state(index, true)
                }
                Event::Confirmed(token) => group.barriers.handle_confirmed(token),
                Event::WantPiece(request) => {
                    group.member.give_piece(request, Some((Vec::new(), None)))
                }
                _ => {}
            }
        }
    }
}
