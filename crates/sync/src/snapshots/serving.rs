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

pub(super) struct Server {
    /// The height above which each peer wants an offer.
    waiting: BTreeMap<LinkId, u32>,
    /// The peers that want pieces, in the order of their turns.
    clients: VecDeque<(LinkId, Vec<PieceId>)>,
    budget: Budget,
    is_reading: bool,
}

impl Server {
    pub(super) fn new(now: Moment) -> Self {
        let budget = Budget::new(BYTES_PER_S, (WINDOW * PIECE_BYTES) as u64, now);
        Self { waiting: BTreeMap::new(), clients: VecDeque::new(), budget, is_reading: false }
    }

    pub(super) fn handle_want_offer(&mut self, link: LinkId, height: u32) {
        self.waiting.insert(link, height);
    }

    pub(super) fn handle_want_piece(&mut self, link: LinkId, id: PieceId, outbox: &mut Outbox) {
        match self.clients.iter_mut().find(|(client, _)| *client == link) {
            Some((_, ids)) if ids.len() < WINDOW => ids.push(id),
            Some(_) => outbox.close(link, CloseReason::Misbehaved("too many requests for pieces")),
            None => self.clients.push_back((link, vec![id])),
        }
    }

    pub(super) fn handle_peer_down(&mut self, link: LinkId) {
        self.waiting.remove(&link);
        self.clients.retain(|(client, _)| *client != link);
    }

    /// Sends the offers that are due. Each counts as a piece, or it could be asked for without end. Says when
    /// there may be more to do.
    pub(super) fn offer(
        &mut self,
        signed: Option<&Arc<Certificate>>,
        outbox: &mut Outbox,
        now: Moment,
    ) -> Moment {
        let mut has_work = !self.clients.is_empty() && !self.is_reading;
        self.waiting.retain(|link, height| {
            let Some(signed) = signed.filter(|signed| signed.snapshot.height() > *height) else {
                return true;
            };
            let must_wait = self.budget.solvent_at() > now;
            if !must_wait {
                self.budget.spend(PIECE_BYTES as u64, now);
                outbox.send(*link, SnapshotMessage::Offer(signed.clone()));
            }
            has_work |= must_wait;
            must_wait
        });
        if has_work { self.budget.solvent_at() } else { Moment::NEVER }
    }

    /// The pieces to read next, and for whom.
    pub(super) fn begin_turn(&mut self, now: Moment) -> Option<(LinkId, Vec<PieceId>)> {
        let may_begin = !self.is_reading && self.budget.solvent_at() <= now;
        let (link, mut ids) = self.clients.pop_front_if(|_| may_begin)?;
        if ids.len() > TURN_PIECES {
            self.clients.push_back((link, ids.split_off(TURN_PIECES)));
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
