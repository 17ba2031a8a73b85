//! How far other nodes' clocks are from ours, so that ladders and the pool can tell when a block was made.
//!
//! No block can show that: an old one that comes late looks like a new one under a fast clock. So the node
//! asks. A builder's answer applies to that builder's blocks alone, so a lie gains it nothing: it could
//! as well have made its block at another time. For the blocks of a builder that has not answered, the node
//! goes by its own clock, unless every peer that it chose says that this is wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use ferro_relay::{Direction, Peer};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{LinkId, Moment, Purpose};

use crate::Node;

/// How often a node with a ladder to climb asks again, since any clock may be set.
const ASK_EVERY: Duration = Duration::from_secs(30);
/// Every node asks again if its own clock is set by more than this.
const JUMP_MS: u64 = 2_000;
/// A block whose date is further than this from the present may show that its builder's clock has been set.
const ODD_MS: u64 = 10_000;

/// The milliseconds by which other clocks are ahead of ours.
#[derive(Debug, Default)]
pub(crate) struct Clocks {
    /// By the index that signs their blocks.
    builders: BTreeMap<u16, i64>,
    /// The gossip links that we dialled. A new one has no say until it answers, or the next round begins.
    peers: BTreeMap<LinkId, Option<i64>>,
    /// As much as all of those agree on.
    agreed_ms: i64,
    ask_at: Moment,
    /// What our clock says of the moment at which the node's own time began.
    origin_ms: Option<u64>,
    /// Whether a block has had an odd date since the last round.
    is_in_doubt: bool,
    jump: Option<Jump>,
}

/// The last jump of our clock, if it was forward, and what was known before it.
#[derive(Debug)]
struct Jump {
    /// What the clock would have read without it.
    from_ms: u64,
    by_ms: i64,
    builders: BTreeMap<u16, i64>,
    agreed_ms: Option<i64>,
}

impl Clocks {
    /// `own_index` is present on a builder.
    pub(crate) fn new(own_index: Option<u16>) -> Self {
        Self {
            builders: own_index.map(|index| (index, 0)).into_iter().collect(),
            ..Self::default()
        }
    }

    /// What a builder's clock read when ours read `unix_ms`.
    pub(crate) fn at_builder_ms(&self, builder: u16, unix_ms: u64) -> u64 {
        let ahead_ms = *self.builders.get(&builder).unwrap_or(&self.agreed_ms);
        // The clock also jumps when the machine has been suspended. It was set only if it has gained on others.
        let gained_ms = self.jump.as_ref().filter(|it| unix_ms <= it.from_ms).and_then(|it| {
            let before_ms = it.builders.get(&builder).copied().or(it.agreed_ms)?;
            Some(before_ms.saturating_sub(ahead_ms).clamp(0, it.by_ms))
        });
        unix_ms.saturating_add_signed(ahead_ms.saturating_add(gained_ms.unwrap_or(0)))
    }

    /// A block with this timestamp has joined the chain. A node without ladders asks again only for that.
    pub(crate) fn note_block(&mut self, builder: u16, time: u32, now_ms: u64) {
        let off_ms = self.at_builder_ms(builder, now_ms).abs_diff(1_000 * u64::from(time));
        self.is_in_doubt |= off_ms > ODD_MS;
    }

    pub(crate) fn handle_peer_up(&mut self, peer: &Peer) {
        if is_chosen(peer) {
            self.peers.insert(peer.link, None);
        }
    }

    pub(crate) fn handle_peer_down(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    /// An estimate moves only as far as an answer proves it wrong. So clocks that agree are compared
    /// exactly, and an answer that was held up changes nothing.
    fn hear(&mut self, link: LinkId, builder: Option<u16>, ahead_ms: RangeInclusive<i64>) {
        let correct = |it: &mut i64| *it = (*it).clamp(*ahead_ms.start(), *ahead_ms.end());
        if let Some(builder) = builder {
            correct(self.builders.entry(builder).or_default());
        }
        if let Some(peer) = self.peers.get_mut(&link) {
            correct(peer.get_or_insert(0));
        }
        self.agree();
    }

    /// No answer may outlast those who can correct it: not that of a builder which is out of `reach`,
    /// whose clock or ours may have been set since, nor that of a peer which has only silent successors.
    fn begin_round(&mut self, reach: &BTreeSet<u16>) {
        self.builders.retain(|builder, _| reach.contains(builder));
        self.peers.values_mut().for_each(|it| _ = it.get_or_insert(0));
        self.agree();
    }

    /// Keeps what it takes to date the readings from before a jump, which has brought our clock to `now_ms`.
    fn note_jump(&mut self, forward_ms: Option<u64>, now_ms: u64) {
        self.jump = forward_ms.map(|by_ms| Jump {
            from_ms: now_ms.saturating_sub(by_ms),
            by_ms: by_ms as i64,
            builders: self.builders.clone(),
            agreed_ms: (self.agreed_ms != 0 || self.peers.values().any(Option::is_some))
                .then_some(self.agreed_ms),
        });
    }

    fn agree(&mut self) {
        let all = || self.peers.values().map(|it| it.unwrap_or(self.agreed_ms));
        if let Some((least, most)) = all().min().zip(all().max()) {
            self.agreed_ms = 0.clamp(least, most);
        }
    }
}

impl Node {
    /// Takes what a message on a link has to do with clocks.
    pub(crate) fn compare_clocks(&mut self, link: LinkId, message: &PeerMessage) {
        let Some(peer) = self.peers.info(link).map(|info| info.peer) else { return };
        let now_ms = self.clock.unix_ms;
        match *message {
            PeerMessage::AskTime(asked_ms) => {
                self.outbox.send(link, PeerMessage::Time { asked_ms, unix_ms: now_ms });
            }
            PeerMessage::Time { asked_ms, unix_ms } if asked_ms <= now_ms && is_asked(&peer) => {
                let ahead_of = |ours_ms: u64| unix_ms.checked_signed_diff(ours_ms);
                if let Some((least, most)) = ahead_of(now_ms).zip(ahead_of(asked_ms)) {
                    self.clocks.hear(link, self.builder_index_of(&peer), least..=most);
                }
            }
            _ => {}
        }
    }

    pub(crate) fn ask_for_time(&mut self, peer: &Peer) {
        if is_asked(peer) {
            self.outbox.send(peer.link, PeerMessage::AskTime(self.clock.unix_ms));
        }
    }

    pub(crate) fn ask_for_times(&mut self) {
        let origin_ms = self.clock.unix_ms.saturating_sub(self.clock.now.as_micros() / 1_000);
        let before_ms = self.clocks.origin_ms.replace(origin_ms);
        let jumped_from_ms = before_ms.filter(|it| it.abs_diff(origin_ms) > JUMP_MS);
        if let Some(before_ms) = jumped_from_ms {
            self.clocks.note_jump(origin_ms.checked_sub(before_ms), self.clock.unix_ms);
        }
        let has_cause = self.clocks.is_in_doubt || self.saved.has_ladders_to_climb();
        if jumped_from_ms.is_some() || self.clock.now >= self.clocks.ask_at && has_cause {
            (self.clocks.ask_at, self.clocks.is_in_doubt) = (self.clock.now + ASK_EVERY, false);
            let mut reach = BTreeSet::from_iter(self.orders.builder_index());
            for info in self.peers.iter().filter(|info| is_asked(&info.peer)) {
                reach.extend(self.builder_index_of(&info.peer));
                self.outbox.send(info.peer.link, PeerMessage::AskTime(self.clock.unix_ms));
            }
            // A node that is cut off will need what it knew, for the blocks that it has missed.
            if self.peers.iter().next().is_some() {
                self.clocks.begin_round(&reach);
            }
        }
    }

    fn builder_index_of(&self, peer: &Peer) -> Option<u16> {
        self.chain.params().builders.iter().position(|it| *it == peer.id.0).map(|it| it as u16)
    }
}

fn is_chosen(peer: &Peer) -> bool {
    peer.direction == Direction::Outbound && peer.purpose == Purpose::Gossip
}

fn is_asked(peer: &Peer) -> bool {
    peer.is_builder || is_chosen(peer)
}
