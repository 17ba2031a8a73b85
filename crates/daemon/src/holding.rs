//! How long calls wait for a node that has started and is not ready.

use ferro_node::HOLD;
use ferro_wire::Moment;

#[derive(Default)]
pub(crate) struct Holding {
    until: Option<Moment>,
    /// Whether a pause has given the calls that are waiting their time anew.
    was_renewed: bool,
}

impl Holding {
    /// Gives calls their time anew, but only once. A node's own long slices look like pauses, and repeat.
    pub(crate) fn note_pause(&mut self, has_calls: bool) {
        if !std::mem::replace(&mut self.was_renewed, has_calls) {
            self.until = None;
        }
    }

    pub(crate) fn note_no_calls(&mut self, is_ready: bool) {
        self.was_renewed = false;
        self.until.take_if(|_| is_ready);
    }

    pub(crate) fn goes_on(&mut self, is_unready: bool, now: Moment) -> bool {
        self.until = is_unready.then(|| self.until.unwrap_or(now + HOLD));
        self.until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_outlast_one_pause_and_are_let_go_during_a_row_of_them() {
        let mut holding = Holding::default();
        for start in [Moment::START, Moment::START + 10 * HOLD] {
            assert!(holding.goes_on(true, start));
            let waits = [1, 2].map(|pauses| {
                holding.note_pause(true);
                holding.goes_on(true, start + pauses * HOLD)
            });
            assert_eq!(waits, [true, false]);
            holding.note_no_calls(true);
        }
    }
}
