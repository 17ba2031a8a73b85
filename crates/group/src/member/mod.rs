//! One member of a group: Raft, with all that it leaves to its user.

mod applying;
mod doubting;
mod forwarding;
mod leading;
mod lending;
mod levelling;
mod receiving;
mod refounding;
mod reporting;
mod returning;
mod storing;
mod witnessing;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use ferro_wire::{Moment, NodeId};
use raft::{Config, RawNode, StateRole};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::appends::Appends;
use crate::eras::era_of;
use crate::fitness::Appraisal;
use crate::log::{Log, Position};
use crate::message::{MAX_BODY_BYTES, Message};
use crate::notes::NoteWindow;
use crate::reads::Reads;
use crate::recovery::Recovery;
use crate::refill::{Incoming, Outgoing};
use crate::sessions::{Sessions, raft_id};
use crate::writer::Writer;
use crate::{Applied, Fitness, LogLimits, Output, Settings, StoredLog};
use doubting::Doubt;
pub use forwarding::Excerpt;
use leading::Leadership;
use returning::Return;

const TICK: Duration = Duration::from_millis(20);
const HEARTBEAT_TICKS: usize = 2;
/// 300 ms, since one turn of a busy node can take half of that.
const ELECTION_TICKS: usize = 15;
/// The election timeout of a member that may not stand.
const NEVER_TICKS: usize = usize::MAX / 2;
/// After a stall of its own, a member has messages to read. It must not take that time for silence.
const MOST_TICKS_AT_ONCE: u32 = 3;
/// Together these bound what a slow member makes the leader queue for its link.
const APPEND_BYTES: u64 = 64 << 10;
const APPENDS_IN_FLIGHT: usize = 64;
/// A state that cannot read its notes must not make them pile up.
const MAX_NOTES: usize = 65_536;

/// One run of one member. See the [crate documentation](crate) for how to drive it.
pub struct Member {
    me: NodeId,
    limits: LogLimits,
    now: Moment,
    next_tick: Moment,
    ticks: u64,
    /// The terms that it has seen since the last one with a commit.
    vain_terms: u64,
    random: ChaCha8Rng,
    raft: RawNode<Log>,
    appends: Appends,
    writer: Writer,
    pub(crate) sessions: Sessions,
    recovery: Recovery,
    returning: Option<Return>,
    reads: Reads,
    doubt: Doubt,
    leadership: Leadership,
    appraisal: Appraisal,
    state: State,
    outgoing: Vec<Outgoing>,
    incoming: Option<Incoming>,
    notes: VecDeque<(NodeId, Bytes)>,
    note_window: NoteWindow,
    has_progress: bool,
    sends: VecDeque<(NodeId, Message)>,
}

/// How far the state has got.
#[derive(Debug)]
struct State {
    /// It can be ahead of the log, if a snapshot reached the state's disk and not the log's.
    applied: u64,
    era: u64,
    applied_on_disk: u64,
    can_apply: bool,
    /// When it is next given the event that it has [refused](Member::take_back).
    retry_at: Option<Moment>,
    /// The token that must be confirmed before it has caught up.
    catches_up_at: Option<u64>,
}

impl Member {
    /// Starts a member whose state has `applied` this much on disk. `seed` must differ for each run.
    pub fn new(
        settings: Settings,
        stored: StoredLog,
        Applied { index: applied, era }: Applied,
        seed: [u8; 32],
        now: Moment,
    ) -> Self {
        let Settings { me, mut members, limits } = settings;
        members.sort_unstable();
        let StoredLog { mut log, dropped } = stored;
        log.voters = members.iter().copied().map(raft_id).collect();
        let mut writer = Writer::new(&log, dropped);
        // It is an old copy, and may end in entries that the group was resumed without.
        if applied > 0 && era > era_of(log.last().term) {
            writer.start_over(&log);
            log = log.emptied();
        }
        let (base, last) = (log.header.base.index, log.last().index);
        log.header.commit = log.header.commit.min(last).max(base);
        let (mut random, mut reads) = (ChaCha8Rng::from_seed(seed), Reads::default());
        Self {
            me,
            limits,
            now,
            next_tick: now,
            ticks: 0,
            vain_terms: 0,
            raft: raft_of(me, log),
            appends: Appends::default(),
            recovery: Recovery::new(writer.last),
            writer,
            sessions: Sessions::new(me, &members, &mut random),
            random,
            state: State {
                applied,
                era,
                applied_on_disk: applied,
                can_apply: true,
                retry_at: None,
                catches_up_at: Some(reads.issue()),
            },
            returning: None,
            reads,
            doubt: Doubt::new(now),
            leadership: Leadership::new(now),
            appraisal: Appraisal::default(),
            outgoing: Vec::new(),
            incoming: None,
            notes: VecDeque::new(),
            note_window: NoteWindow::new(now),
            has_progress: false,
            sends: VecDeque::new(),
        }
    }

    /// When it next wants [`handle_timeout`](Self::handle_timeout).
    pub fn poll_timeout(&self) -> Moment {
        self.next_tick
    }

    /// Lets time pass. It may be called early, and should be before anything else at a new moment.
    pub fn handle_timeout(&mut self, now: Moment) {
        self.check_for_stall(now);
        self.now = now;
        self.next_tick = self.next_tick.max(now.earlier_by(TICK * (MOST_TICKS_AT_ONCE - 1)));
        while self.next_tick <= now {
            self.next_tick += TICK;
            let most_work = self.sessions.heard(now).map(|(_, report)| report.work).max();
            self.appraisal.compare(most_work.unwrap_or(0), now);
            self.tick_raft();
            self.review_refills();
            self.compact();
        }
    }

    /// Says how good a judge the node is now.
    pub fn set_fitness(&mut self, fitness: Fitness) {
        if std::mem::replace(&mut self.appraisal.fitness, fitness) != fitness {
            self.sessions.greet_all();
        }
    }

    /// Sends `note` to a member's state, even if that is this one's. It may be lost, and is if there is no
    /// [room](Self::has_room_for_note).
    pub fn send_note(&mut self, to: NodeId, note: Bytes) {
        if !self.has_room_for_note() || !self.is_linked(to) || note.len() > MAX_BODY_BYTES {
            return;
        }
        self.note_window.handle_sent(self.reads.issue(), note.len(), self.now);
        if to == self.me {
            self.take_note(to, note);
        } else {
            self.sends.push_back((to, Message::Note(note)));
        }
    }

    /// Whether few enough notes are on their way. If not, a confirmation or a new leader makes room.
    pub fn has_room_for_note(&self) -> bool {
        self.note_window.has_room()
    }

    /// Whether a note waits for the state.
    pub fn has_note(&self) -> bool {
        !self.notes.is_empty()
    }

    /// Takes the next thing that the driver must do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.flush();
        if let Some((to, opening)) = self.sessions.poll_opening(&self.raft.store().header, self.now)
        {
            return Some(Output::Send(to, opening.encode()));
        }
        let standing = (self.report(), self.recovery.has_recovered());
        // A greeting goes first, since what follows may need its numbers.
        if let Some((to, hello)) =
            self.sessions.poll_hello(&self.raft.store().header, standing, self.now)
        {
            self.offer_relief(to);
            return Some(Output::Send(to, Message::Hello(Box::new(hello)).encode()));
        }
        let write = self.writer.poll_write(self.raft.store(), self.now).map(Output::Write);
        write.or_else(|| {
            self.sends.pop_front().map(|(to, message)| Output::Send(to, message.encode()))
        })
    }

    fn take_note(&mut self, from: NodeId, note: Bytes) {
        if self.notes.len() < MAX_NOTES {
            self.notes.push_back((from, note));
        }
    }

    fn log(&self) -> &Log {
        self.raft.store()
    }

    fn term(&self) -> u64 {
        self.raft.raft.term
    }

    fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    /// The last entry, on disk or not.
    fn last(&self) -> Position {
        let log = &self.raft.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    /// Whether it has all that it may have acknowledged in an earlier run.
    pub(crate) fn is_whole(&self) -> bool {
        self.recovery.is_enough(self.writer.last) && self.writer.last.index >= self.state.applied
    }

    /// Whether the state has been set back to before the entries that the log still has.
    fn lacks_state(&self) -> bool {
        self.state.applied < self.log().header.base.index
    }

    fn can_write(&self) -> bool {
        self.state.can_apply && self.state.retry_at.is_none() && !self.writer.is_failing(self.now)
    }
}

fn raft_of(me: NodeId, log: Log) -> RawNode<Log> {
    let config = Config {
        id: raft_id(me),
        election_tick: ELECTION_TICKS,
        heartbeat_tick: HEARTBEAT_TICKS,
        max_election_tick: NEVER_TICKS + 1,
        max_size_per_msg: APPEND_BYTES,
        max_inflight_msgs: APPENDS_IN_FLIGHT,
        check_quorum: true,
        pre_vote: true,
        ..Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, log, &logger).expect("the configuration is valid")
}
