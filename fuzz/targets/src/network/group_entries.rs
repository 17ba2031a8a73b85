//! What a group's messages carry: the entries of its log, its members' notes, and the pieces of a refill.
//!
//! The three nodes form a group. Its members trust each other, so damage voids every promise but that none panics.

use std::time::Duration;

use ferro_node::{GroupSettings, Input, LogLimits};
use ferro_wire::Message;
use ferro_wire::group::GroupMessage;

use super::host::{Host, contact};
use super::{HOSTS, MAX_ACTIONS, World};
use crate::choices::Choices;

const TICK: Duration = Duration::from_millis(50);
/// Raft stops on a log that contradicts itself, so its own fields are left alone.
const HEAD_BYTES: usize = 28;

pub(crate) fn run(input: &[u8]) {
    play_in_group(input, |_, _| {});
}

/// `prepare` comes before each action.
pub(super) fn play_in_group(input: &[u8], prepare: impl Fn(&mut World, &mut Choices)) {
    let mut choices = Choices(input);
    // So short a log soon has a member that was away refilled.
    let limits = LogLimits { compaction_entries: 2, absent_bytes: 0, ..LogLimits::default() };
    let group = GroupSettings { members: (0..HOSTS).map(contact).collect(), limits };
    let mut world = World::with_group(0, &group);
    world.run_for(40, TICK);
    assert!(world.hosts[0].node.committed() > 0, "the group never got going");
    for _ in 0..MAX_ACTIONS {
        if choices.is_spent() {
            break;
        }
        prepare(&mut world, &mut choices);
        let index = choices.below(HOSTS);
        match choices.below(16) {
            0..5 => world.call(index, &mut choices),
            5..7 => world.call_about_watches(&mut choices),
            7 => world.restore_a_record(&mut choices),
            8 => world.call_about_blocks(index, &mut choices),
            9 => world.empty_member(index, &group),
            10 | 11 => world.run_for(choices.below(16), TICK),
            _ => world.damage_next_part(&mut choices),
        }
    }
    world.run_for(10, TICK);
}

impl World {
    fn empty_member(&mut self, index: usize, group: &GroupSettings) {
        self.hang_up_all(index);
        self.hosts[index] = Host::new(index, 0, group.clone(), self.clock);
        // A restart draws a new seed, and so a new number for this run.
        self.hosts[index].restart(0, false, self.clock);
        self.feed(index, Input::Timer);
    }

    fn damage_next_part(&mut self, choices: &mut Choices) {
        for _ in 0..choices.below(32) {
            if let Some(bytes) = self.in_flight().find_map(loaded_part) {
                let mut load = choices.damaged(&bytes[HEAD_BYTES..]);
                load.resize(bytes.len() - HEAD_BYTES, 0);
                return bytes[HEAD_BYTES..].copy_from_slice(&load);
            }
            self.pass_time(TICK / 4);
            self.run_until_loaded();
        }
    }

    /// Lets things happen, but delivers nothing once such a message is on its way.
    fn run_until_loaded(&mut self) {
        for index in 0..HOSTS {
            self.finish_job(index, 0);
            self.finish_write(index, true);
            self.feed(index, Input::Timer);
        }
        for end in Vec::from_iter(self.links.keys().copied()) {
            while self.in_flight().find_map(loaded_part).is_none() && self.move_link(end) {}
        }
    }
}

/// The bytes of a message of the log that carries something. A greeting, whose kind is 0, does not.
fn loaded_part(message: &mut Message) -> Option<&mut Vec<u8>> {
    let Message::Group(GroupMessage::Part { bytes, .. }) = message else { return None };
    (bytes.len() > HEAD_BYTES + 8 && bytes[0] != 0).then_some(bytes)
}
