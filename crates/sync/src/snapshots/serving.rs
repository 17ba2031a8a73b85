//! Answering peers' requests for a snapshot, in turns and at a bounded rate.
//!
//! A request uses up only what its answer really takes. Every other turn goes to the links that are known to receive
//! what they are sent, so a crowd of strangers must itself carry what it keeps from a newcomer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ferro_chain::PieceId;
use ferro_relay::{Budget, CloseReason, Outbox, Shares};
use ferro_wire::snapshot::{Certificate, SnapshotMessage};
use ferro_wire::{LinkId, Moment};

use super::pieces::PIECE_BYTES;

/// Unanswered requests for pieces on a link. A peer that sends more is flooding.
pub(super) const WINDOW: usize = 16;
/// What all peers together may make us read and send. They may ask as much of old blocks.
const BYTES_PER_S: u64 = 96 << 20;
/// Pieces in one turn of a peer.
const TURN_PIECES: usize = 4;
/// What it counts for to look for a piece, beyond its bytes.
const LOOKUP_BYTES: u64 = 512;
/// A link that has been sent this much has received some: the transport ends one that leaves 32 MiB in its queue.
const PROOF_BYTES: u64 = 40 << 20;
/// Offers and short pieces have an allowance of their own, or they could be asked for without end.
const SHORT_ANSWERS_PER_S: u64 = 384;
/// The line of the links whose last turn had short pieces and no other.
const SHORT_LINE: usize = 2;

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
    /// The bytes of pieces that each has been sent.
    sent_bytes: BTreeMap<LinkId, u64>,
    /// Those that are not known to receive, those that are, and [`SHORT_LINE`], in the order of their turns.
    piece_turns: [VecDeque<LinkId>; 3],
    /// Those that belong in the last line.
    short_askers: BTreeSet<LinkId>,
    lines: Shares<3>,
    budget: Budget,
    short_answers: Budget,
    is_reading: bool,
}

impl Server {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            height: 0,
            waiting: BTreeMap::new(),
            offer_turns: VecDeque::new(),
            requests: BTreeMap::new(),
            sent_bytes: BTreeMap::new(),
            piece_turns: Default::default(),
            short_askers: BTreeSet::new(),
            lines: Shares::default(),
            budget: Budget::new(BYTES_PER_S, (WINDOW * PIECE_BYTES) as u64, now),
            short_answers: Budget::new(SHORT_ANSWERS_PER_S, WINDOW as u64, now),
            is_reading: false,
        }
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
        ids.push(id);
        if ids.len() == 1 {
            self.line_up(link);
        }
    }

    fn line_up(&mut self, link: LinkId) {
        let receives = *self.sent_bytes.entry(link).or_default() >= PROOF_BYTES;
        let line = if self.short_askers.contains(&link) { SHORT_LINE } else { receives.into() };
        self.piece_turns[line].push_back(link);
    }

    pub(super) fn handle_peer_down(&mut self, link: LinkId) {
        self.waiting.remove(&link);
        self.requests.remove(&link);
        self.sent_bytes.remove(&link);
        self.short_askers.remove(&link);
    }

    /// Sends the offers that are due. Says when there may be more to do.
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
        while let Some(signed) = signed.filter(|_| self.short_answers.solvent_at() <= now)
            && let Some(link) = self.offer_turns.pop_front()
        {
            if self.waiting.remove(&link).is_some() {
                self.short_answers.spend(1, now);
                outbox.send(link, SnapshotMessage::Offer(signed.clone()));
            }
        }
        let offers_at = if self.offer_turns.is_empty() {
            Moment::NEVER
        } else {
            self.short_answers.solvent_at()
        };
        self.turns_due_at().into_iter().fold(offers_at, Moment::min)
    }

    /// When each line may have its next turn.
    fn turns_due_at(&self) -> [Moment; 3] {
        std::array::from_fn(|line| match line {
            _ if self.is_reading || self.piece_turns[line].is_empty() => Moment::NEVER,
            SHORT_LINE => self.budget.solvent_at().max(self.short_answers.solvent_at()),
            _ => self.budget.solvent_at(),
        })
    }

    /// The pieces to read next, and for whom.
    pub(super) fn begin_turn(&mut self, now: Moment) -> Option<(LinkId, Vec<PieceId>)> {
        let due_at = self.turns_due_at();
        let mut turns = std::iter::from_fn(|| {
            let line = self.lines.next(|line| due_at[line] <= now)?;
            self.lines.spend(line, 1);
            self.piece_turns[line].pop_front()
        });
        let (link, mut ids) = turns.find_map(|link| self.requests.remove_entry(&link))?;
        if ids.len() > TURN_PIECES {
            self.requests.insert(link, ids.split_off(TURN_PIECES));
            self.line_up(link);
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
        let bytes: u64 = pieces.iter().map(|piece| piece.len() as u64).sum();
        self.budget.spend(bytes + pieces.len() as u64 * LOOKUP_BYTES, now);
        let is_long = |piece: &Vec<u8>| piece.len() >= PIECE_BYTES / 8;
        let short = pieces.iter().filter(|piece| !piece.is_empty() && !is_long(piece)).count();
        self.short_askers.remove(&link);
        if short > 0 && !pieces.iter().any(is_long) {
            self.short_answers.spend(short as u64, now);
            self.short_askers.insert(link);
        }
        self.sent_bytes.entry(link).and_modify(|sent| *sent += bytes);
        pieces.into_iter().for_each(|piece| outbox.send(link, SnapshotMessage::Piece(piece)));
    }
}
