//! Messages from other members, and the checks that they pass before Raft sees them.

use ferro_wire::{NodeId, WireError};
use raft::eraftpb::{Message as RaftMessage, MessageType};
use raft::{ProgressState, StateRole};

use super::Member;
use crate::log::Position;
use crate::message::{Hello, Message};
use crate::recovery::Recovery;
use crate::sessions::raft_id;

impl Member {
    /// Takes what member `from` has sent.
    pub fn handle_message(&mut self, from: NodeId, bytes: &[u8]) -> Result<(), WireError> {
        let is_greeted = self.sessions.get(from).is_some_and(|other| other.hello.is_some());
        match Message::decode(bytes)? {
            Message::Hello(hello) => self.handle_hello(from, *hello),
            Message::Preface(preface) => self.sessions.handle_preface(from, *preface),
            Message::Opening(_) => {}
            _ if !is_greeted => {}
            Message::Raft { epoch, echo, message } => {
                let is_current = self.sessions.is_current(from, epoch, echo);
                if is_current && self.recovery.has_recovered() {
                    self.handle_raft(
                        from,
                        RaftMessage { from: raft_id(from), to: raft_id(self.me), ..*message },
                    );
                } else if message.term == self.term() {
                    self.note_alive(from);
                }
            }
            Message::Piece(piece) => self.handle_piece(from, piece),
            Message::PieceAck(ack) => self.handle_piece_ack(from, ack),
            Message::Note(note) => self.take_note(from, note),
            Message::Lent { after, entries } => self.handle_lent(after, &entries),
            Message::Claim => self.handle_claim(from),
            Message::Acting => self.sessions.handle_acting(from, self.now),
        }
        Ok(())
    }

    /// A part of a long message has come from member `id`. Its heartbeats and greetings wait behind that.
    pub fn handle_part(&mut self, id: NodeId) {
        self.sessions.keep_hearing(id, self.now);
        self.note_alive(id);
        let refills = self.incoming.iter_mut().filter(|refill| refill.from == id);
        refills.for_each(|refill| refill.note_progress(self.now));
    }

    /// Messages can now reach member `id`.
    pub fn handle_link_up(&mut self, id: NodeId) {
        self.sessions.handle_link_up(id);
    }

    /// Messages to and from member `id` have been lost.
    pub fn handle_link_down(&mut self, id: NodeId) {
        self.sessions.handle_link_down(id);
        self.has_progress = true;
        self.end_refills_with(id);
        self.raft.report_unreachable(raft_id(id));
        if self.leader() == Some(id) {
            self.stand_soon();
        }
    }

    fn handle_hello(&mut self, from: NodeId, hello: Hello) {
        if !self.sessions.check_group(from, &hello, &self.raft.store().header, self.now) {
            return;
        }
        self.set_roster(self.log().header.roster.merged(&hello.roster));
        // Another run under this key may have voted or acknowledged since this one recovered.
        if hello.refused_run == self.sessions.run {
            tracing::warn!(witness = %from, "a member knows another run under this key: if two nodes have it, stop one");
            self.begin_run();
        }
        self.sessions.note_applied(from, [hello.report.applied, self.committed()], self.now);
        let changes = self.sessions.handle_hello((from, hello), &mut self.random, self.now);
        self.has_progress |= changes.has_progressed;
        self.review_level(from);
        self.review_witnesses();
        if changes.has_restarted {
            self.end_refills_with(from);
        }
        // A follower that is being sent a long message has no heartbeat to answer.
        let follows = self.leads() && hello.report.has_leader && hello.report.can_write_log;
        let is_of_term = hello.has_recovered && hello.report.term == self.term();
        if is_of_term && (changes.has_new_challenge || follows) {
            self.note_alive(from);
        }
        if changes.is_new_challenge {
            self.discard_counts();
        } else if changes.has_new_challenge && self.leads() {
            self.probe(from);
        }
        if let Some(term) = self.recovery.review(&self.sessions, self.writer.last, self.now) {
            tracing::info!(term, "the other members have answered");
            self.take_term(term);
        }
        if hello.has_recovered {
            self.lend_entries(from, hello.report);
        }
    }

    /// After any member's start, new numbers take some round trips to spread, and Raft hears nothing meanwhile.
    /// That is no silence. It only keeps Raft's timers from running out, on which no commit or read relies.
    fn note_alive(&mut self, from: NodeId) {
        let (raft, id) = (&mut self.raft.raft, raft_id(from));
        if raft.leader_id == id {
            raft.election_elapsed = 0;
        } else if let Some(progress) = raft.mut_prs().get_mut(id) {
            progress.recent_active = true;
        }
    }

    /// Recovers again, as after a restart.
    pub fn begin_run(&mut self) {
        self.sessions.begin_run(&mut self.random);
        self.recovery = Recovery::new(self.writer.last);
        let term = self.term();
        self.raft.raft.become_follower(term, raft::INVALID_ID);
        self.raft.raft.msgs.clear();
        self.incoming = None;
        self.state.catches_up_at = Some(self.reads.issue());
    }

    /// An earlier run may have voted in `term`, so this one votes for nobody else in it.
    pub(super) fn take_term(&mut self, term: u64) {
        let (term, raft) = (term.max(1), &mut self.raft.raft);
        if term > raft.term {
            raft.become_follower(term, raft::INVALID_ID);
        }
        if term == raft.term {
            raft.vote = raft.id;
        }
        self.sessions.greet_all();
    }

    /// Forgets every vote and acknowledgement, since one may be from a run that has ended.
    fn discard_counts(&mut self) {
        #[cfg(test)]
        if crate::tests::Plant::KeepsOldAcks.is_planted() {
            return;
        }
        let raft = &mut self.raft.raft;
        // A heartbeat commits whatever the receiver has at an index that it has acknowledged.
        raft.msgs.retain(|message| message.msg_type != MessageType::MsgHeartbeat);
        match raft.state {
            StateRole::Leader => {
                for id in Vec::from_iter(self.sessions.others.iter().map(|other| other.id)) {
                    self.probe(id);
                }
            }
            StateRole::Candidate | StateRole::PreCandidate => {
                let term = raft.term;
                raft.become_follower(term, raft::INVALID_ID);
                self.stand_soon();
            }
            StateRole::Follower => {}
        }
    }

    /// Asks a follower anew where its log ends.
    fn probe(&mut self, id: NodeId) {
        let next_index = self.last().index + 1;
        let progress = self.raft.raft.mut_prs().get_mut(raft_id(id)).expect("it is a voter");
        progress.matched = 0;
        if progress.state != ProgressState::Snapshot {
            progress.become_probe();
            progress.next_idx = next_index;
            self.raft.raft.send_append(raft_id(id));
        }
    }

    /// Distant members stand before they hear of each other. All would win the pre-vote, and then split the vote.
    /// So one that asks for pre-votes gives up this try for a rival with a longer log, or else a higher id.
    fn yield_to_rival(&mut self, request: &RaftMessage) {
        let (last, raft) = (self.last(), &mut self.raft.raft);
        if request.msg_type == MessageType::MsgRequestPreVote
            && raft.state == StateRole::PreCandidate
            && request.term > raft.term
            && (request.log_term, request.index, request.from) > (last.term, last.index, raft.id)
        {
            // Its timer runs on, so a rival that cannot win does not keep it from standing.
            let (term, elapsed) = (raft.term, raft.election_elapsed);
            raft.become_follower(term, raft::INVALID_ID);
            raft.election_elapsed = elapsed;
        }
    }

    fn handle_raft(&mut self, from: NodeId, mut message: RaftMessage) {
        let is_welcome = match message.msg_type {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                let last = Position { term: message.log_term, index: message.index };
                self.recovery.is_enough(last) && last.index >= self.state.applied
            }
            MessageType::MsgTimeoutNow => self.may_stand(),
            MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgReadIndexResp
                if !self.may_follow(from, message.term) =>
            {
                false
            }
            MessageType::MsgAppend => !self.writer.is_failing(self.now),
            // A follower would pass it on as its own.
            MessageType::MsgReadIndex => self.leads(),
            MessageType::MsgHeartbeat => {
                message.commit = message.commit.min(self.last().index);
                true
            }
            _ => true,
        };
        if is_welcome {
            self.yield_to_rival(&message);
            self.appends.handle_message(&message);
            // It fails only for a message that Raft has no use for.
            _ = self.raft.step(message);
        }
    }
}
