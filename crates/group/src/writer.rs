//! Brings the disk up to the log in memory, one write at a time, and holds what may not be said until then.
//!
//! A write that fails is made again with all that has come since, so the disk never has a gap.

use std::ops::Range;
use std::time::Duration;

use ferro_wire::Moment;
use raft::eraftpb::{Message, MessageType};

use crate::LogWrite;
use crate::disk::{HEADER_KEY, encode_entry, encode_header};
use crate::log::{Log, Position};

/// How long to leave a failing disk alone.
const RETRY: Duration = Duration::from_millis(250);
/// A write that takes this long counts as failing. A hung disk returns no error.
const HUNG_AFTER: Duration = Duration::from_secs(2);
/// The most dropped entries that one write deletes, so that commits do not wait behind a compaction.
const DELETIONS_PER_WRITE: usize = 4096;
/// A hung disk must not make these pile up. Raft allows any message to be lost.
const MAX_HELD: usize = 1024;

#[derive(Debug)]
pub(crate) struct Writer {
    /// The term that is on disk.
    pub term: u64,
    /// The last entry that is on disk.
    pub last: Position,
    /// The highest key that the disk may have.
    highest_key: u64,
    dropped: Vec<Range<u64>>,
    /// The keys of a log that has been given up. They must go in the same write as its header.
    given_up: Vec<Range<u64>>,
    next: Batch,
    writing: Option<Writing>,
    /// When to try again, if the last write failed.
    retry_at: Option<Moment>,
}

/// What one write makes safe.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    /// The first entry to write. It is past the end if only the header has changed.
    changed_from: Option<u64>,
    /// The number of Raft's last `Ready`.
    pub ready: u64,
    pub messages: Vec<Message>,
}

#[derive(Debug)]
struct Writing {
    batch: Batch,
    began: Moment,
    term: u64,
    last: Position,
    deleted: Vec<Range<u64>>,
}

impl Writer {
    pub fn new(log: &Log, dropped: Vec<Range<u64>>) -> Self {
        let (term, last) = (log.header.term, log.last());
        let next = Batch::default();
        Self {
            term,
            last,
            highest_key: last.index,
            dropped,
            given_up: Vec::new(),
            next,
            writing: None,
            retry_at: None,
        }
    }

    pub fn is_failing(&self, now: Moment) -> bool {
        let is_hung = self.writing.as_ref().is_some_and(|write| now >= write.began + HUNG_AFTER);
        is_hung || self.retry_at.is_some()
    }

    pub fn note_header(&mut self) {
        self.note_entries(u64::MAX);
    }

    pub fn note_entries(&mut self, from: u64) {
        self.next.changed_from = Some(self.next.changed_from.map_or(from, |old| old.min(from)));
    }

    /// The header no longer counts these entries, so their keys can be deleted at leisure.
    pub fn note_dropped(&mut self, indices: Range<u64>) {
        self.dropped.extend(Some(indices).filter(|indices| !indices.is_empty()));
        self.note_header();
    }

    /// Gives up all of `log` for an empty one, unless a write is under way. Returns whether it has.
    pub fn start_over(&mut self, log: &Log) -> bool {
        if self.writing.is_none() {
            self.given_up.append(&mut self.dropped);
            self.given_up.push(log.header.base.index + 1..self.highest_key + 1);
            (self.last, self.highest_key, self.next) = Default::default();
            self.note_header();
        }
        self.writing.is_none()
    }

    /// Keeps `messages` until all that has been noted is on disk.
    pub fn hold(&mut self, ready: u64, messages: impl Iterator<Item = Message>) {
        self.next.ready = ready;
        messages.for_each(|message| self.next.hold(message));
    }

    /// What needs no write, because all before it is on disk.
    pub fn poll_safe(&mut self) -> Option<Batch> {
        let is_safe = self.writing.is_none() && self.next.changed_from.is_none();
        (is_safe && self.next.ready != 0).then(|| std::mem::take(&mut self.next))
    }

    pub fn poll_write(&mut self, log: &Log, now: Moment) -> Option<LogWrite> {
        if self.writing.is_some() || self.retry_at.is_some_and(|at| now < at) {
            return None;
        }
        let from = self.next.changed_from.or((!self.dropped.is_empty()).then_some(u64::MAX))?;
        let last = log.last();
        let entries = log.after(from - 1).map(|entry| (entry.index, Some(encode_entry(entry))));
        let deleted = self.take_dropped();
        let gone = deleted
            .iter()
            .chain(&self.given_up)
            .cloned()
            .flatten()
            .chain(last.index + 1..=self.highest_key);
        let mut changes = vec![(HEADER_KEY, Some(encode_header(log)))];
        changes.extend(gone.map(|key| (key, None)).chain(entries));
        self.highest_key = self.highest_key.max(last.index);
        let batch = std::mem::take(&mut self.next);
        self.writing = Some(Writing { batch, began: now, term: log.header.term, last, deleted });
        Some(LogWrite { changes })
    }

    /// Returns what has become safe.
    pub fn handle_written(&mut self, is_synced: bool, now: Moment) -> Option<Batch> {
        let Writing { batch, term, last, deleted, .. } = self.writing.take()?;
        if is_synced {
            (self.term, self.last, self.highest_key) = (term, last, last.index);
            self.retry_at = None;
            self.given_up.clear();
            return Some(batch);
        }
        // Its messages are dropped. By the time of the next try they would be stale.
        self.note_entries(batch.changed_from.unwrap_or(u64::MAX));
        self.next.ready = self.next.ready.max(batch.ready);
        self.dropped.extend(deleted);
        self.retry_at = Some(now + RETRY);
        None
    }

    fn take_dropped(&mut self) -> Vec<Range<u64>> {
        let (mut taken, mut room) = (Vec::new(), DELETIONS_PER_WRITE as u64);
        while room > 0
            && let Some(range) = self.dropped.first_mut()
        {
            let end = range.end.min(range.start + room);
            taken.push(range.start..end);
            room -= end - range.start;
            range.start = end;
            if range.is_empty() {
                self.dropped.remove(0);
            }
        }
        taken
    }
}

impl Batch {
    fn hold(&mut self, message: Message) {
        let is_ack = |message: &Message| {
            message.msg_type == MessageType::MsgAppendResponse && !message.reject
        };
        // One acknowledgement stands for all that came before it.
        self.messages.pop_if(|last| {
            is_ack(last)
                && is_ack(&message)
                && last.term == message.term
                && last.to == message.to
                && last.index <= message.index
        });
        if self.messages.len() < MAX_HELD {
            self.messages.push(message);
        }
    }
}
