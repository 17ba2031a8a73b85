//! Holds calls as the daemon does, and judges that each is answered.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_node::{BlockCall, Call, CallId, HOLD, Input};
use ferro_wire::Moment;

use super::{Host, Note, Surroundings};

/// A node that runs for this long without answering a call has hung. No scenario excuses that.
const PATIENCE: Duration = Duration::from_secs(10);
/// Before it makes a block, a builder may also wait 30 s for blocks, and as long for its peers' pools.
const BLOCK_PATIENCE: Duration = Duration::from_secs(70);

/// The calls that have reached a process.
#[derive(Default)]
pub(super) struct Calls {
    /// Those that wait for the node to be ready again, and until when any do.
    held: VecDeque<Input>,
    holds_until: Option<Moment>,
    /// Whether a pause has given those their time anew, which it does only once.
    was_renewed: bool,
    /// When each that has no reply yet must have had one.
    due: BTreeMap<CallId, Moment>,
    /// None is due before this.
    next_due: Option<Moment>,
}

impl Calls {
    pub(super) fn next_due(&self) -> Moment {
        self.next_due.unwrap_or(Moment::NEVER)
    }

    pub(super) fn note_reply(&mut self, id: CallId) {
        self.due.remove(&id);
    }

    /// Time in which the process is frozen does not count.
    pub(super) fn allow(&mut self, span: Duration) {
        self.due.values_mut().for_each(|due| *due += span);
    }
}

impl Host {
    /// Whether its node has a call that has been neither answered nor found to hang.
    pub fn owes_reply(&self) -> bool {
        !self.calls.due.is_empty()
    }

    pub(super) fn take_call(&mut self, id: CallId, call: Input, world: &mut Surroundings<'_>) {
        if self.node().is_some() {
            let is_order = matches!(call, Input::Call(_, Call::Block(BlockCall::Generate { .. })));
            let due = self.now + if is_order { BLOCK_PATIENCE } else { PATIENCE };
            self.calls.due.insert(id, due);
            self.calls.next_due = Some(self.calls.next_due().min(due));
        }
        if self.is_holding(world) || !self.calls.held.is_empty() {
            return self.calls.held.push_back(call);
        }
        self.feed(call, world.atlas.costs.turn, world);
    }

    /// The daemon has no timer for this either. It relies on the node's own.
    pub(super) fn release_held(&mut self, world: &mut Surroundings<'_>) {
        while !self.calls.held.is_empty()
            && !self.is_holding(world)
            && let Some(call) = self.calls.held.pop_front()
        {
            self.feed(call, world.atlas.costs.turn, world);
        }
        if self.calls.held.is_empty() {
            let is_ready = self.node().is_none_or(|node| node.is_ready());
            self.calls.was_renewed = false;
            self.calls.holds_until.take_if(|_| is_ready);
        } else if self.node().is_some_and(|node| node.why_no_rescues().is_none()) {
            for input in std::mem::take(&mut self.calls.held) {
                match &input {
                    Input::Call(_, call) if call.saves() => {
                        self.feed(input, world.atlas.costs.turn, world)
                    }
                    _ => self.calls.held.push_back(input),
                }
            }
        }
    }

    fn is_holding(&mut self, world: &mut Surroundings<'_>) -> bool {
        let clock = self.clock();
        if self.node().is_some_and(|node| node.was_paused(clock)) {
            let Calls { held, holds_until, was_renewed, .. } = &mut self.calls;
            if !std::mem::replace(was_renewed, !held.is_empty()) {
                *holds_until = None;
            }
            self.feed(Input::Timer, world.atlas.costs.turn, world);
        }
        let is_unready = self.node().is_some_and(|node| node.has_started() && !node.is_ready());
        let until = &mut self.calls.holds_until;
        *until = is_unready.then(|| until.unwrap_or(clock.now + HOLD));
        until.is_some_and(|until| clock.now < until)
    }

    /// Reports each call that should have been answered before `now`.
    pub(super) fn judge_calls(&mut self, now: Moment, world: &mut Surroundings<'_>) {
        if self.calls.next_due() >= now {
            return;
        }
        let index = self.index();
        for (CallId(id), _) in self.calls.due.extract_if(.., |_, due| *due < now) {
            world.notes.push((index, Note::Broke(format!("call {id} has had no reply in time"))));
        }
        self.calls.next_due = self.calls.due.values().copied().min();
    }
}
