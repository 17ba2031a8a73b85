//! Answering peers' requests for a snapshot, in turns and at a bounded rate.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ferro_chain::PieceId;
use ferro_relay::{Budget, CloseReason, Outbox};
use ferro_wire::snapshot::{Certificate, SnapshotMessage};
use ferro_wire::{LinkId, Moment};

use super::pieces::PIECE_BYTES;

/// Unanswered requests for pieces on a link. A peer that sends more is flooding.
pub(super) const WINDOW: usize = 16;
/// What all peers together may make us read and send. They may ask as much of old blocks.
const BYTES_PER_S: u64 = 96 << 20;
/// Pieces in one turn of a peer.
const TURN_PIECES: usize = 4;

/// A builder has thousands of couriers, so no request has it go through all who ask.
pub(super) struct Server {
    /// That of the snapshot that is on offer.
    height: u32,
    /// The height above which each peer wants an offer.
    waiting: BTreeMap<LinkId, u32>,
    /// Those that can have one, in the order of their turns.
    offer_turns: VecDeque<LinkId>,
    /// The pieces that each peer wants.
    requests: BTreeMap<LinkId, Vec<PieceId>>,
    piece_turns: VecDeque<LinkId>,
    budget: Budget,
    is_reading: bool,
}

impl Server {
    pub(super) fn new(now: Moment) -> Self {
        let budget = Budget::new(BYTES_PER_S, (WINDOW * PIECE_BYTES) as u64, now);
        let (waiting, offer_turns, requests, piece_turns) = Default::default();
        Self { height: 0, waiting, offer_turns, requests, piece_turns, budget, is_reading: false }
    }

    pub(super) fn handle_want_offer(&mut self, link: LinkId, height: u32) {
        if self.waiting.get(&link).is_none_or(|before| *before >= self.height) {
            self.waiting.insert(link, height);
            self.offer_turns.extend((height < self.height).then_some(link));
        }
    }

    pub(super) fn handle_want_piece(&mut self, link: LinkId, id: PieceId, outbox: &mut Outbox) {
        let ids = self.requests.entry(link).or_default();
        if ids.len() == WINDOW {
            return outbox.close(link, CloseReason::Misbehaved("too many requests for pieces"));
        }
        self.piece_turns.extend(ids.is_empty().then_some(link));
        ids.push(id);
    }

    pub(super) fn handle_peer_down(&mut self, link: LinkId) {
        self.waiting.remove(&link);
        self.requests.remove(&link);
    }

    /// Sends the offers that are due. Each counts as a piece, or it could be asked for without end. Says when
    /// there may be more to do.
    pub(super) fn offer(
        &mut self,
        signed: Option<&Arc<Certificate>>,
        outbox: &mut Outbox,
        now: Moment,
    ) -> Moment {
        let height = signed.map_or(0, |signed| signed.snapshot.height());
        if std::mem::replace(&mut self.height, height) != height {
            let due = self.waiting.iter().filter(|(_, above)| **above < height);
            self.offer_turns = due.map(|(link, _)| *link).collect();
        }
        while let Some(signed) = signed.filter(|_| self.budget.solvent_at() <= now)
            && let Some(link) = self.offer_turns.pop_front()
        {
            if self.waiting.remove(&link).is_some() {
                self.budget.spend(PIECE_BYTES as u64, now);
                outbox.send(link, SnapshotMessage::Offer(signed.clone()));
            }
        }
        let has_work =
            !self.offer_turns.is_empty() || !self.piece_turns.is_empty() && !self.is_reading;
        if has_work { self.budget.solvent_at() } else { Moment::NEVER }
    }

    /// The pieces to read next, and for whom.
    pub(super) fn begin_turn(&mut self, now: Moment) -> Option<(LinkId, Vec<PieceId>)> {
        let may_begin = !self.is_reading && self.budget.solvent_at() <= now;
        let mut turns = std::iter::from_fn(|| self.piece_turns.pop_front_if(|_| may_begin));
        let (link, mut ids) = turns.find_map(|link| self.requests.remove_entry(&link))?;
        if ids.len() > TURN_PIECES {
            self.requests.insert(link, ids.split_off(TURN_PIECES));
            self.piece_turns.push_back(link);
        }
        self.is_reading = true;
        Some((link, ids))
    }

    pub(super) fn end_turn(
        &mut self,
        link: LinkId,
        pieces: Vec<Vec<u8>>,
        outbox: &mut Outbox,
        now: Moment,
    ) {
        self.is_reading = false;
        self.budget.spend((pieces.len() * PIECE_BYTES) as u64, now);
        pieces.into_iter().for_each(|piece| outbox.send(link, SnapshotMessage::Piece(piece)));
    }
}
