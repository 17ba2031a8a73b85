//! Identities that sent what no honest node sends.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_wire::{Moment, NodeId};

const BAN: Duration = Duration::from_mins(10);

/// Identities are free, so a ban only costs an attacker a handshake, and keeps us from dialling a
/// broken node again and again. Addresses are not banned: honest nodes share them. The bound stops
/// an attacker from filling memory with fresh identities.
const MAX_BANS: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Bans {
    /// Oldest first, with the end of each.
    bans: VecDeque<(NodeId, Moment)>,
}

impl Bans {
    pub(super) fn add(&mut self, id: NodeId, now: Moment) {
        if self.bans.len() == MAX_BANS {
            self.bans.pop_front();
        }
        self.bans.push_back((id, now + BAN));
    }

    pub(super) fn contains(&self, id: NodeId, now: Moment) -> bool {
        self.bans.iter().any(|(banned, until)| *banned == id && *until > now)
    }
}
