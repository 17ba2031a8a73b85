//! Asking peers for their snapshots, and for pieces.
//!
//! A piece that does not come, or is false, is simply still missing at the next survey, and is asked of another peer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{ChainParams, PieceId};
use ferro_relay::{CloseReason, Direction, Outbox, Peer};
use ferro_wire::snapshot::{Certificate, Snapshot, SnapshotMessage};
use ferro_wire::{LinkId, Moment, Purpose};

use super::serving::WINDOW;

/// A peer that owes a piece for this long is not waited for, and is asked nothing more until it has caught up.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long one that lacked a piece, or was late, is left alone.
const REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Sources {
    peers: BTreeMap<LinkId, Source>,
    /// Counts the requests for pieces.
    turns: u64,
}

#[derive(Default)]
struct Source {
    /// Anybody can open such links, to offer a real snapshot and send none of it.
    is_stranger: bool,
    /// The height that it has been told, until it has offered something above that.
    wanted_above: Option<u32>,
    /// Nothing of it is checked until it is chosen.
    offer: Option<Arc<Certificate>>,
    /// Oldest first, which is the order of the answers.
    asked: VecDeque<(PieceId, Moment)>,
    /// Grows with each piece that comes in time. A slow link must not be given more than it can carry.
    window: usize,
    last_turn: u64,
    rests_until: Moment,
}

impl Source {
    fn is_late(&self, now: Moment) -> bool {
        self.asked.front().is_some_and(|(_, at)| *at + PATIENCE <= now)
    }
}

impl Sources {
    pub(super) fn handle_peer_up(&mut self, peer: &Peer) {
        let is_outbound = peer.direction == Direction::Outbound;
        if peer.purpose == Purpose::Gossip || peer.purpose == Purpose::Courier && is_outbound {
            let is_stranger = !is_outbound && !peer.is_builder;
            self.peers.insert(peer.link, Source { is_stranger, window: 1, ..Source::default() });
        }
    }

    pub(super) fn handle_peer_down(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    pub(super) fn handle_offer(&mut self, link: LinkId, offer: Arc<Certificate>) {
        if let Some(source) = self.peers.get_mut(&link)
            && source.wanted_above.take().is_some()
        {
            source.offer = Some(offer);
        }
    }

    /// Returns which piece an answer is for, unless none was asked for.
    pub(super) fn handle_piece(
        &mut self,
        link: LinkId,
        has_bytes: bool,
        now: Moment,
    ) -> Option<PieceId> {
        let source = self.peers.get_mut(&link)?;
        source.window = WINDOW.min(source.window + 1);
        if !has_bytes || source.is_late(now) {
            (source.window, source.rests_until) = (1, now + REST);
        }
        source.asked.pop_front().map(|(id, _)| id)
    }

    /// Asks a peer for nothing until then.
    pub(super) fn rest(&mut self, link: LinkId, until: Moment) {
        self.peers
            .entry(link)
            .and_modify(|source| (source.window, source.rests_until) = (1, until));
    }

    /// Has each peer offer its snapshot whenever that is above `height`, and above the last that it has offered.
    pub(super) fn ask_for_offers(&mut self, height: u32, outbox: &mut Outbox) {
        for (link, source) in &mut self.peers {
            let height =
                source.offer.as_ref().map_or(0, |offer| offer.snapshot.height()).max(height);
            if source.wanted_above.is_none_or(|told| told > height) {
                source.wanted_above = Some(height);
                outbox.send(*link, SnapshotMessage::WantOffer(height));
            }
        }
    }

    pub(super) fn forget_offers(&mut self) {
        self.peers.values_mut().for_each(|source| source.offer = None);
    }

    /// The highest offer that is of use, if most builders have signed it.
    pub(super) fn choose_offer(
        &mut self,
        is_of_use: impl Fn(&Snapshot) -> bool,
        params: &ChainParams,
        outbox: &mut Outbox,
    ) -> Option<Arc<Certificate>> {
        let offers =
            self.peers.iter().filter_map(|(link, source)| Some((*link, source.offer.clone()?)));
        let offers = offers.filter(|(_, offer)| is_of_use(&offer.snapshot));
        let (link, offer) = offers.max_by_key(|(_, offer)| offer.snapshot.height())?;
        if offer.is_genuine(params) {
            return Some(offer);
        }
        self.peers.remove(&link);
        outbox.close(link, CloseReason::Misbehaved("forged snapshot"));
        self.choose_offer(is_of_use, params, outbox)
    }

    /// How many pieces are still expected.
    pub(super) fn awaited(&self, now: Moment) -> usize {
        self.peers
            .values()
            .filter(|source| !source.is_late(now))
            .map(|source| source.asked.len())
            .sum()
    }

    /// Asks for a piece, if any peer that keeps a snapshot has room. They take turns, and strangers get theirs only
    /// while no other is at work.
    pub(super) fn ask(&mut self, id: PieceId, outbox: &mut Outbox, now: Moment) -> bool {
        let is_able = |source: &Source| {
            source.offer.is_some() && source.rests_until <= now && !source.is_late(now)
        };
        let needs_strangers =
            !self.peers.values().any(|source| is_able(source) && !source.is_stranger);
        let free = self.peers.iter_mut().filter(|(_, source)| {
            is_able(source)
                && source.is_stranger == needs_strangers
                && source.asked.len() < source.window
        });
        let Some((link, source)) = free.min_by_key(|(_, source)| {
            (source.window == 1 && source.last_turn > 0, source.last_turn)
        }) else {
            return false;
        };
        self.turns += 1;
        source.last_turn = self.turns;
        source.asked.push_back((id, now));
        outbox.send(*link, SnapshotMessage::WantPiece(id));
        true
    }
}
