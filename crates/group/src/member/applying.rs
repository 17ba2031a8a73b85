//! Feeds the state: committed entries, the pieces of snapshots, and confirmations.

use std::time::Duration;

use bytes::Bytes;
use ferro_wire::NodeId;
use raft::eraftpb::{Message as RaftMessage, MessageType};
use raft::{ProgressState, SnapshotStatus};
use rand::Rng;

use super::Member;
use crate::eras::era_of;
use crate::log::Position;
use crate::message::{Hello, Message, Piece, PieceAck};
use crate::refill::{Incoming, Outgoing};
use crate::sessions::raft_id;
use crate::{Event, PieceRequest};

/// A leader whose second try succeeds has not yet begun to hand over.
const RETRY: Duration = Duration::from_millis(40);

impl Member {
    /// Takes the next thing that the state must do or know.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.flush();
        self.review_doubt();
        if std::mem::take(&mut self.leadership.is_untold) {
            return Some(Event::LeaderChanged);
        }
        if self.has_diverged() {
            return self.poll_divergence();
        }
        if let Some(token) = self.reads.poll_confirmed(self.state.applied) {
            self.state
                .catches_up_at
                .take_if(|at| *at <= token)
                .inspect(|_| self.sessions.greet_all());
            self.doubt.token.take_if(|at| *at <= token);
            self.note_window.handle_confirmed(token, self.now);
            return Some(Event::Confirmed(token));
        }
        let is_retry = self.state.retry_at.is_some();
        let change = self.poll_change();
        if let Some(Event::Apply(_, bytes) | Event::Piece(bytes)) = &change
            && !bytes.is_empty()
            && !is_retry
        {
            self.doubt.note_catching_up(self.now);
        }
        change
            .or_else(|| std::mem::take(&mut self.has_progress).then_some(Event::Progress))
            .or_else(|| self.notes.pop_front().map(|(from, note)| Event::Note(from, note)))
            .or_else(|| self.outgoing.iter().find_map(Outgoing::request).map(Event::WantPiece))
    }

    /// Takes back the entry, piece or divergence that was just polled, because the state could not take it. It is
    /// given again soon, and nothing overtakes it.
    pub fn take_back(&mut self, event: &Event) {
        match event {
            Event::Apply(index, _) => self.state.applied = index - 1,
            Event::Piece(piece) => {
                self.incoming.iter_mut().for_each(|it| it.put_back(piece.clone()))
            }
            Event::Diverged(_) => self.retell_divergence(),
            _ => return,
        }
        self.state.retry_at = Some(self.now + RETRY);
    }

    /// Says how much the state has applied on its disk, and whether it can take more.
    pub fn set_state(&mut self, applied_on_disk: u64, can_apply: bool) {
        self.state.can_apply = can_apply;
        if std::mem::replace(&mut self.state.applied_on_disk, applied_on_disk) != applied_on_disk {
            self.has_progress = true;
            self.leader().inspect(|leader| self.sessions.greet(*leader));
        }
        if let Some(refill) = self
            .incoming
            .take_if(|refill| refill.is_applied && applied_on_disk >= refill.upto.index)
        {
            self.install(&refill);
        }
    }

    /// Returns a token. It is [confirmed](Event::Confirmed) once the state has all that was committed before
    /// this call, and on a leader all that it had proposed. Without a leader, that waits for one.
    pub fn confirm(&mut self) -> u64 {
        self.reads.issue()
    }

    /// Whether it has applied all that was committed before it started, or before its last snapshot began.
    pub fn is_caught_up(&self) -> bool {
        self.state.catches_up_at.is_none()
    }

    /// The entries of its log that the state has not had. They may never be committed.
    pub fn unapplied(&self) -> impl Iterator<Item = (u64, Bytes)> {
        let entries = self.log().after(self.state.applied).filter(|entry| !entry.data.is_empty());
        entries.map(|entry| (entry.index, entry.data.clone()))
    }

    /// Answers [`Event::WantPiece`] with the piece and the cursor of the next, if there is another.
    /// `None` means that the state could not be read.
    pub fn give_piece(&mut self, request: PieceRequest, piece: Option<(Vec<u8>, Option<u64>)>) {
        let refill = self.outgoing.iter_mut().find(|refill| refill.request() == Some(request));
        match (refill, piece) {
            (Some(refill), Some((bytes, next))) => {
                self.sends.push_back((request.to, Message::Piece(refill.send(bytes.into(), next))))
            }
            (Some(refill), None) => refill.halt(),
            (None, _) => {}
        }
    }

    /// Whether the state is to be given a change now.
    pub(super) fn may_feed_state(&mut self) -> bool {
        self.state.retry_at.take_if(|at| *at <= self.now && self.state.can_apply);
        self.state.can_apply && self.state.retry_at.is_none()
    }

    fn poll_change(&mut self) -> Option<Event> {
        if !self.may_feed_state() {
            return None;
        }
        // Entries wait during a snapshot. One could bring back what a piece has removed.
        if let Some(refill) = self.incoming.as_mut().filter(|refill| !refill.is_applied) {
            if refill.poll_end() {
                (self.state.applied, self.state.era) =
                    (refill.upto.index, era_of(refill.upto.term));
                self.sessions.greet(refill.from);
                return Some(Event::Refilled(refill.upto.index));
            }
            let piece = refill.poll_piece()?;
            self.sends.push_back((refill.from, Message::PieceAck(refill.ack(false))));
            return Some(Event::Piece(piece));
        }
        let index = self.state.applied + 1;
        let log = &self.raft.raft.raft_log;
        let entry = log.store.get(index).filter(|_| index <= log.applied)?;
        (self.state.applied, self.state.era) = (index, era_of(entry.term));
        Some(Event::Apply(index, entry.data.clone()))
    }

    pub(super) fn begin_refill(&mut self, to: NodeId, upto: Position) {
        tracing::info!(member = %to, index = upto.index, "sending a snapshot");
        self.leadership.has_named_run = false;
        self.outgoing.retain(|refill| refill.to != to);
        self.outgoing.push(Outgoing::new(
            to,
            self.random.random(),
            self.raft.raft.term,
            upto,
            self.now,
        ));
    }

    pub(super) fn handle_piece(&mut self, from: NodeId, piece: Piece) {
        if piece.number == 0
            && self.recovery.has_recovered()
            && piece.term >= self.term()
            && self.may_follow(from, piece.term)
        {
            let refill = Incoming::new(from, &piece, self.state.applied, self.now);
            if !refill.is_applied {
                self.state.catches_up_at = Some(self.reads.issue());
            }
            self.incoming = Some(refill);
        }
        self.incoming.iter_mut().for_each(|refill| refill.handle_piece(piece.clone(), self.now));
    }

    pub(super) fn handle_piece_ack(&mut self, from: NodeId, ack: PieceAck) {
        let refills = self.outgoing.iter_mut().filter(|refill| refill.to == from);
        refills.for_each(|refill| refill.handle_ack(ack, self.now));
    }

    /// Tells Raft of a snapshot that the state has on disk.
    fn install(&mut self, refill: &Incoming) {
        let Some(Hello { group: Some(group), eras, .. }) =
            self.sessions.get(refill.from).and_then(|other| other.hello)
        else {
            return;
        };
        tracing::info!(index = refill.upto.index, "refilled from a snapshot");
        self.raft.mut_store().header.group = Some(group);
        let mut message = RaftMessage {
            msg_type: MessageType::MsgSnapshot,
            from: raft_id(refill.from),
            term: refill.term,
            ..RaftMessage::default()
        };
        message.set_snapshot(self.log().snapshot_of(refill.upto));
        _ = self.raft.step(message);
        if self.raft.snap().is_some() {
            self.raft.mut_store().header.eras = eras;
        }
        self.sends.push_back((refill.from, Message::PieceAck(refill.ack(true))));
    }

    pub(super) fn end_refills_with(&mut self, id: NodeId) {
        self.incoming.take_if(|refill| refill.from == id && !refill.is_applied);
        self.end_outgoing(|refill| refill.to == id);
    }

    pub(super) fn review_refills(&mut self) {
        let now = self.now;
        let is_over =
            |refill: &mut Incoming| refill.gives_up_at <= now || refill.term < self.raft.raft.term;
        self.incoming.take_if(|refill| !refill.is_applied && is_over(refill));
        self.end_outgoing(|refill| refill.gives_up_at <= now);
        // Raft sees only logs, so it does not know of a member whose state alone is lost.
        let lacking = self.sessions.heard(now).filter(|(_, report)| report.lacks_state);
        let lacking = Vec::from_iter(lacking.map(|(id, _)| id));
        let progress = self.raft.raft.prs();
        self.outgoing.retain(|refill| {
            let state = progress.get(raft_id(refill.to)).map(|other| other.state);
            state == Some(ProgressState::Snapshot) || lacking.contains(&refill.to)
        });
        for id in lacking {
            let is_under_way = self.outgoing.iter().any(|refill| refill.to == id);
            if let Some(upto) = self.log().snapshot_at.filter(|_| !is_under_way) {
                self.begin_refill(id, upto);
            }
        }
    }

    /// Raft then asks the member whether it has the snapshot, and begins another if not.
    fn end_outgoing(&mut self, is_over: impl Fn(&Outgoing) -> bool) {
        // A snapshot that Raft has asked for must be under way before it can be ended.
        self.flush();
        for refill in self.outgoing.extract_if(.., |refill| is_over(refill)) {
            self.raft.report_snapshot(raft_id(refill.to), SnapshotStatus::Finish);
        }
    }
}
