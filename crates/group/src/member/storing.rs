//! Moves what Raft has decided to the disk and the links, and drops the entries that nobody needs.

use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::Member;
use crate::log::Position;
use crate::message::Message;
use crate::writer::Batch;

/// Large entries are dropped before there are many of them, or a thousand would stay in memory for good.
const COMPACTION_BYTES: usize = 2 << 20;

impl Member {
    /// The [`LogWrite`](crate::LogWrite) is synced, or has failed.
    pub fn handle_written(&mut self, is_synced: bool) {
        if let Some(batch) = self.writer.handle_written(is_synced, self.now) {
            self.release(batch);
        }
    }

    pub(super) fn flush(&mut self) {
        loop {
            self.review_leadership();
            self.ask_for_read_index();
            if self.raft.has_ready() {
                self.take_ready();
            } else if let Some(batch) = self.writer.poll_safe() {
                self.release(batch);
            } else {
                break;
            }
        }
        // Raft would have the state apply entries as they come. Here the state reads them from the log.
        let log = &self.raft.raft.raft_log;
        self.raft.advance_apply_to(log.committed.min(log.persisted));
    }

    fn ask_for_read_index(&mut self) {
        if self.leader().is_some() {
            let least_index = if self.leads() { self.last().index } else { 0 };
            if let Some(question) =
                self.reads.poll_question(self.sessions.run, least_index, self.now)
            {
                self.raft.read_index(question);
            }
        }
    }

    fn take_ready(&mut self) {
        let mut ready = self.raft.ready();
        let log = self.raft.mut_store();
        if !ready.snapshot().is_empty() {
            let base = Position::of(ready.snapshot());
            self.writer
                .note_dropped(log.header.base.index + 1..log.last().index.min(base.index) + 1);
            log.restart_at(base);
        }
        if let Some(first) = ready.entries().first() {
            self.writer.note_entries(first.index);
        }
        ready.take_entries().into_iter().for_each(|entry| log.put(entry));
        if let Some(state) = ready.hs() {
            (log.header.term, log.header.vote, log.header.commit) =
                (state.term, state.vote, state.commit);
        }
        if ready.must_sync() {
            self.writer.note_header();
        }
        ready.committed_entries().iter().for_each(|entry| log.lineage.note(entry));
        if log.header.group.is_none() {
            log.header.group = ready
                .committed_entries()
                .iter()
                .find_map(|entry| entry.context[..].try_into().ok());
            log.header.group.inspect(|_| self.writer.note_header());
        }
        ready
            .read_states()
            .iter()
            .for_each(|answer| self.reads.handle_answer(self.sessions.run, answer));
        ready.take_messages().into_iter().for_each(|message| self.send_raft(message));
        let mut held = Vec::new();
        for message in ready.take_persisted_messages() {
            match message.msg_type {
                // It no longer leads.
                MessageType::MsgHeartbeat | MessageType::MsgSnapshot => {}
                // These promise nothing about the disk, and a slow sync should not depose the leader.
                MessageType::MsgHeartbeatResponse | MessageType::MsgReadIndex
                    if !self.writer.is_failing(self.now) =>
                {
                    self.send_raft(message)
                }
                _ => held.push(message),
            }
        }
        self.writer.hold(ready.number(), held.into_iter());
        self.raft.advance_append_async(ready);
    }

    fn release(&mut self, batch: Batch) {
        self.raft.on_persist_ready(batch.ready);
        batch.messages.into_iter().for_each(|message| self.send_raft(message));
    }

    fn send_raft(&mut self, mut message: RaftMessage) {
        let other = self.sessions.by_raft_id(message.to).expect("Raft knows only the members");
        if message.msg_type == MessageType::MsgSnapshot {
            self.begin_refill(other.id, Position::of(message.get_snapshot()));
        } else if let Some(hello) = other.hello {
            self.appends.strip_repeat(&mut message);
            let (epoch, echo) = (self.sessions.epoch, hello.challenge);
            self.sends
                .push_back((other.id, Message::Raft { epoch, echo, message: Box::new(message) }));
        }
    }

    /// Drops what every member has applied on disk, and more if a member holds back too much.
    pub(super) fn compact(&mut self) {
        let log = self.raft.store();
        let needed_after = self.sessions.others.iter().map(|other| {
            let is_coming = other.report_at(self.now).is_some_and(|report| report.can_write_log);
            let room = if is_coming { self.limits.lagging_bytes } else { self.limits.absent_bytes };
            other.hello.map_or(0, |hello| hello.report.applied).max(log.index_leaving(room))
        });
        let upto = needed_after
            .fold(self.state.applied_on_disk.min(self.raft.raft.raft_log.applied), u64::min);
        let base = log.header.base.index;
        // The entry that names the group must reach the header before it goes.
        let is_settled = log.header.group.is_some() && !self.raft.has_ready();
        let is_much =
            upto > base && log.bytes_after(base) - log.bytes_after(upto) >= COMPACTION_BYTES;
        if is_settled && (is_much || upto >= base + self.limits.compaction_entries) {
            self.raft.mut_store().drop_upto(upto);
            self.writer.note_dropped(base + 1..upto + 1);
        }
    }
}
