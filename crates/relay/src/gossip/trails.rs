//! Where each package on the express path came from and where it went, so that a rival can be sent back.

use ferro_chain::Txid;

use super::slots::{PeerSlot, PeerSlotSet};
use crate::generations::Generations;

/// The trails in one generation. This bounds memory under a flood of pushes, and at the links'
/// allowances a generation still lasts far longer than an answer takes.
const GENERATION_TRAILS: usize = 8_192;

/// Who is to hear of a rival.
#[derive(Clone, Copy)]
pub(super) enum Sender {
    Wallet,
    Neighbour(PeerSlot),
}

#[derive(Default)]
pub(super) struct Trails(Generations<Txid, Trail, GENERATION_TRAILS>);

struct Trail {
    /// Absent once a neighbour has been answered, since it would ignore a second answer.
    sender: Option<Sender>,
    /// The next hops that have not answered. Each may do so once, so none can silence another.
    hops: PeerSlotSet,
}

impl Trails {
    pub(super) fn insert(&mut self, txid: Txid, sender: Sender, hops: PeerSlotSet) {
        self.0.insert(txid, Trail { sender: Some(sender), hops });
    }

    /// Who is to hear of the rival that `hop` names for a transaction, if anyone.
    pub(super) fn follow_back(&mut self, txid: Txid, hop: PeerSlot) -> Option<Sender> {
        let trail = self.0.get_mut(&txid)?;
        if !trail.hops.remove(hop) {
            return None;
        }
        trail.sender.take_if(|it| matches!(it, Sender::Neighbour(_))).or(trail.sender)
    }
}
