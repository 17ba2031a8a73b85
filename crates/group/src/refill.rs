//! A snapshot on its way, in pieces, to a member that the leader's log no longer reaches.
//!
//! Raft knows only its position, and hears of that once the receiver's state has all of it on disk.
//! A transfer that loses a piece stalls, and the leader begins another.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use ferro_wire::{Moment, NodeId};

use crate::PieceRequest;
use crate::log::Position;
use crate::message::{Piece, PieceAck};

/// How many pieces may be sent and not yet taken. It bounds the receiver's queue.
const WINDOW: u64 = 8;
/// A transfer is given up after this long without progress.
const STALLED_AFTER: Duration = Duration::from_secs(5);
/// Its sender hears only of whole pieces, so it also allows for the longest one at 1 Mbit/s.
const BYTE_TIME: Duration = Duration::from_micros(8);

#[derive(Debug)]
pub(crate) struct Outgoing {
    pub to: NodeId,
    transfer: u64,
    term: u64,
    upto: Position,
    /// Where the next piece begins, if there is one.
    cursor: Option<u64>,
    sent: u64,
    taken: u64,
    patience: Duration,
    pub gives_up_at: Moment,
}

impl Outgoing {
    pub fn new(to: NodeId, transfer: u64, term: u64, upto: Position, now: Moment) -> Self {
        Self {
            to,
            transfer,
            term,
            upto,
            cursor: Some(0),
            sent: 0,
            taken: 0,
            patience: STALLED_AFTER,
            gives_up_at: now + STALLED_AFTER,
        }
    }

    pub fn request(&self) -> Option<PieceRequest> {
        let cursor = self.cursor.filter(|_| self.sent < self.taken + WINDOW)?;
        Some(PieceRequest { to: self.to, upto: self.upto.index, cursor })
    }

    pub fn send(&mut self, bytes: Bytes, next: Option<u64>) -> Piece {
        let Self { transfer, term, upto, sent: number, .. } = *self;
        (self.cursor, self.sent) = (next, number + 1);
        let more = (STALLED_AFTER + BYTE_TIME * bytes.len() as u32).saturating_sub(self.patience);
        self.patience += more;
        self.gives_up_at += more;
        Piece { transfer, term, upto, number, is_last: next.is_none(), bytes }
    }

    /// Sends no more, so that it stalls.
    pub fn halt(&mut self) {
        self.cursor = None;
    }

    pub fn handle_ack(&mut self, ack: PieceAck, now: Moment) {
        if ack.transfer == self.transfer {
            self.taken = self.taken.max(ack.taken);
            self.gives_up_at = if ack.is_done { now } else { now + self.patience };
        }
    }
}

#[derive(Debug)]
pub(crate) struct Incoming {
    pub from: NodeId,
    transfer: u64,
    pub term: u64,
    pub upto: Position,
    queue: VecDeque<Bytes>,
    received: u64,
    has_last: bool,
    /// The state has reached `upto`, though perhaps not on disk.
    pub is_applied: bool,
    pub gives_up_at: Moment,
}

impl Incoming {
    /// A state that has `applied` this much already needs only the snapshot's position.
    pub fn new(from: NodeId, first: &Piece, applied: u64, now: Moment) -> Self {
        let Piece { transfer, term, upto, .. } = *first;
        Self {
            from,
            transfer,
            term,
            upto,
            queue: VecDeque::new(),
            received: 0,
            has_last: false,
            is_applied: applied >= upto.index,
            gives_up_at: now + STALLED_AFTER,
        }
    }

    pub fn handle_piece(&mut self, piece: Piece, now: Moment) {
        let is_next = piece.transfer == self.transfer && piece.number == self.received;
        if is_next && !self.is_applied && self.queue.len() <= WINDOW as usize {
            self.queue.push_back(piece.bytes);
            (self.received, self.has_last) = (self.received + 1, piece.is_last);
            self.note_progress(now);
        }
    }

    pub fn note_progress(&mut self, now: Moment) {
        self.gives_up_at = now + STALLED_AFTER;
    }

    pub fn poll_piece(&mut self) -> Option<Bytes> {
        self.queue.pop_front()
    }

    /// The sender has been told that it was taken, so the queue can have one more than the window.
    pub fn put_back(&mut self, piece: Bytes) {
        self.queue.push_front(piece);
    }

    /// Whether the state has just taken the last piece.
    pub fn poll_end(&mut self) -> bool {
        let has_ended = self.has_last && self.queue.is_empty() && !self.is_applied;
        self.is_applied |= has_ended;
        has_ended
    }

    pub fn ack(&self, is_done: bool) -> PieceAck {
        PieceAck {
            transfer: self.transfer,
            taken: self.received - self.queue.len() as u64,
            is_done,
        }
    }
}
