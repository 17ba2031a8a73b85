//! A host's connections and its network card.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_relay::scheduler::Work;
use ferro_wire::{Lane, LinkId, Moment};

use super::event::{End, Frame, Scheduled};

/// The queue of a wire's events that are not read ahead. The others have the numbers of their classes of work.
pub(super) const USUAL: usize = Work::Payments as usize + 1;

/// The transport cuts bulk messages into pieces this long, so an urgent one waits for one at most.
const BULK_PIECE_BYTES: u32 = 16 << 10;

/// One end's view of a connection.
#[derive(Default)]
pub(super) struct Wire {
    pub(super) is_outbound: bool,
    /// Known once this end has sent its greeting.
    pub(super) is_gossip: bool,
    /// The other end, once it has answered.
    pub(super) remote: Option<End>,
    /// Something was lost in a partition. A stream cannot go on after a gap, so the rest is too.
    pub(super) is_broken: bool,
    pub(super) paused_until: Moment,
    /// What arrived during a pause, and its bytes.
    pub(super) unread: VecDeque<Frame>,
    pub(super) unread_bytes: u32,
    /// Frames that are in the card, or wait for the processor. No later one may overtake them.
    pub(super) frames_coming: u32,
    /// The events that wait for the processor: the rescues and the blocks that are read ahead, and the rest.
    pub(super) due: [VecDeque<Scheduled>; USUAL + 1],
    /// Until then it is filled by a group's messages, if its rate is limited.
    pub(super) busy_until: Moment,
    /// The time that its fees have bought.
    pub(super) credit: Duration,
}

impl Wire {
    /// The host at the other end, if this is a gossip link that this end opened.
    pub(super) fn dialled(&self) -> Option<usize> {
        self.remote.filter(|_| self.is_outbound && self.is_gossip).map(|end| end.host as usize)
    }
}

#[derive(Default)]
pub(super) struct Links {
    pub(super) wires: BTreeMap<LinkId, Wire>,
    pub(super) uplink: Card,
    pub(super) downlink: Card,
}

/// One direction of a network card, which all the host's links queue for.
#[derive(Default)]
pub(super) struct Card {
    urgent_free: Moment,
    bulk_free: Moment,
}

impl Card {
    /// Queues `bytes` that `take` this long, and says when they are through.
    pub(super) fn pass(
        &mut self,
        now: Moment,
        lane: Lane,
        takes: impl Fn(u32) -> Duration,
        bytes: u32,
    ) -> Moment {
        match lane {
            Lane::Express | Lane::Tip | Lane::Usual => {
                let piece = (self.bulk_free - now).min(takes(BULK_PIECE_BYTES));
                self.urgent_free = self.urgent_free.max(now + piece) + takes(bytes);
                if self.bulk_free > now {
                    self.bulk_free += takes(bytes);
                }
                self.urgent_free
            }
            Lane::Bulk => {
                self.bulk_free = self.bulk_free.max(self.urgent_free).max(now) + takes(bytes);
                self.bulk_free
            }
        }
    }

    /// When everything queued is through.
    pub(super) fn idle_at(&self) -> Moment {
        self.urgent_free.max(self.bulk_free)
    }
}
