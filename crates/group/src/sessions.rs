//! What a member knows of the others, and which of their words still count.
//!
//! A run that has ended may have voted or acknowledged, and its successor may have forgotten that. Recovery
//! teaches the successor what the others had *when they answered*. So a vote or acknowledgement of the old run
//! must never be added to one that an answering member gives later. Three random numbers see to that.
//!
//! | Number | Drawn again when | Use |
//! |---|---|---|
//! | run | the member starts | An answer counts for recovery only if it names this run. |
//! | epoch | it starts, or hears of a new run | It is on every message of Raft, and so spreads the news. |
//! | challenge | it hears of a new epoch | It then discards the votes and acknowledgements that it has, and takes only those that echo the new challenge. No run that had ended can. |
//!
//! A run may also live on beside its successor, as when a machine is replaced that was only cut off. So one run takes
//! another's place only while it is recovering. One that has recovered already is refused, and begins a new run.

use std::time::Duration;

use ferro_wire::{Moment, NodeId};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::fitness::Merit;
use crate::log::{Header, Position};
use crate::message::{Hello, Message, OPENINGS, Report};
use crate::preface::Preface;
use crate::{Level, Reach};

/// How often a member says where it stands, if nothing has changed.
const HELLO_EVERY: Duration = Duration::from_millis(100);
/// A member that has said nothing for this long is taken to be gone.
const SILENT_AFTER: Duration = Duration::from_millis(500);
/// One that lacks commits, and applies none for this long, has stopped.
const STUCK_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Sessions {
    pub others: Vec<Other>,
    pub run: u64,
    pub epoch: u64,
    challenge: u64,
    /// Stands for the list of members.
    members: u64,
    /// This member's place in the roster.
    pub seat: usize,
    /// The highest level that it reads.
    pub readable: Level,
    /// See [`Preface`].
    pub seen: Option<Reach>,
    pub kept: Position,
}

/// Another member.
#[derive(Debug)]
pub(crate) struct Other {
    pub id: NodeId,
    pub seat: usize,
    /// The last that it said.
    pub hello: Option<Hello>,
    /// Its last answer to this run.
    pub answer: Option<Report>,
    /// Until when it is known to list other members, or to have another group's disk.
    pub stranger_until: Moment,
    /// Until when it is known to be of a release that is below the group's level.
    pub outdated_until: Moment,
    /// What its last greeting came with, and what it has said since.
    pub preface: Preface,
    announced: Preface,
    announce_at: Moment,
    /// Once this is confirmed, the state has all that was committed before its witness was heard of. Or 0.
    pub witness_token: u64,
    /// The openings that have yet to be sent to it.
    openings: &'static [&'static [u8]],
    /// When it last had applied every commit, or more than before.
    kept_up_at: Moment,
    refused_run: u64,
    best_last: Position,
    heard_until: Moment,
    acts_until: Moment,
    greet_at: Moment,
}

/// What a [`Hello`] has changed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Changes {
    pub has_restarted: bool,
    /// Votes and acknowledgements that were counted must be discarded.
    pub is_new_challenge: bool,
    /// What was on its way to that member may have been dropped.
    pub has_new_challenge: bool,
    pub has_progressed: bool,
}

/// Raft's name for a member. It does not depend on the order of the list.
pub(crate) fn raft_id(id: NodeId) -> u64 {
    id.0.chunks(8)
        .fold(0u64, |sum, word| {
            sum.rotate_left(7) ^ u64::from_le_bytes(word.try_into().expect("a key is four words"))
        })
        .max(1)
}

impl Sessions {
    pub fn new(me: NodeId, members: &[NodeId], random: &mut ChaCha8Rng) -> Self {
        let other = |(seat, id)| Other {
            id,
            seat,
            hello: None,
            answer: None,
            stranger_until: Moment::START,
            outdated_until: Moment::START,
            preface: Preface::default(),
            witness_token: 0,
            announced: Preface::default(),
            announce_at: Moment::START,
            openings: &[],
            kept_up_at: Moment::START,
            refused_run: 0,
            best_last: Position::default(),
            heard_until: Moment::START,
            acts_until: Moment::START,
            greet_at: Moment::START,
        };
        Self {
            others: members
                .iter()
                .copied()
                .enumerate()
                .filter(|(_, id)| *id != me)
                .map(other)
                .collect(),
            run: random.random(),
            epoch: random.random(),
            challenge: random.random(),
            readable: Level::LATEST,
            seen: None,
            kept: Position::default(),
            seat: members.partition_point(|id| *id < me),
            members: members.iter().fold(0, |sum, id| raft_id(*id).wrapping_add(sum)),
        }
    }

    /// Forgets every answer, as a restart would.
    pub fn begin_run(&mut self, random: &mut ChaCha8Rng) {
        (self.run, self.epoch, self.challenge) = random.random();
        self.others.iter_mut().for_each(|other| other.answer = None);
        self.announce_to_all();
    }

    pub fn get(&self, id: NodeId) -> Option<&Other> {
        self.others.iter().find(|other| other.id == id)
    }

    pub fn by_raft_id(&self, id: u64) -> Option<&Other> {
        self.others.iter().find(|other| raft_id(other.id) == id)
    }

    /// The members that are there now, with what each last said.
    pub fn heard(&self, now: Moment) -> impl Iterator<Item = (NodeId, Report)> {
        self.others.iter().filter_map(move |other| Some((other.id, other.report_at(now)?)))
    }

    /// Those of them that act on their states, unless one that knows better does.
    pub fn acting(&self, now: Moment) -> impl Iterator<Item = Report> {
        let acts = move |other: &Other| {
            other.report_at(now).filter(|it| it.merit >= Merit::Fit || now < other.acts_until)
        };
        self.others.iter().filter_map(acts)
    }

    pub fn majority(&self) -> usize {
        self.others.len().div_ceil(2) + 1
    }

    /// The highest level that all the others read, if all are there.
    pub fn level_of_all(&self, now: Moment) -> Level {
        let levels = self.others.iter().map(|it| it.report_at(now).map(|_| it.preface.readable));
        levels.min().flatten().unwrap_or_default()
    }

    /// Notes whether a greeting is from a member of this very group that reads its level, and returns that.
    pub fn check_group(
        &mut self,
        from: NodeId,
        hello: &Hello,
        header: &Header,
        now: Moment,
    ) -> bool {
        let Some(other) = self.others.iter_mut().find(|other| other.id == from) else {
            return false;
        };
        let is_other_group =
            header.group.zip(hello.group).is_some_and(|(ours, theirs)| ours != theirs);
        let is_stranger = hello.members != self.members || is_other_group;
        other.stranger_until = if is_stranger { now + SILENT_AFTER } else { Moment::START };
        if is_stranger {
            (other.hello, other.answer) = (None, None);
        }
        let is_outdated = other.announced.of_run(hello.run).readable < header.level;
        other.outdated_until = if is_outdated { now + SILENT_AFTER } else { Moment::START };
        !is_stranger && !is_outdated
    }

    pub fn handle_hello(
        &mut self,
        (from, hello): (NodeId, Hello),
        random: &mut ChaCha8Rng,
        now: Moment,
    ) -> Changes {
        let Some(other) = self.others.iter_mut().find(|other| other.id == from) else {
            return Changes::default();
        };
        if hello.has_recovered && other.hello.is_some_and(|known| known.run != hello.run) {
            (other.refused_run, other.greet_at) = (hello.run, Moment::START);
            return Changes::default();
        }
        let old = other.hello.replace(hello);
        let changes = Changes {
            has_restarted: old.is_none_or(|old| old.run != hello.run),
            is_new_challenge: old.is_none_or(|old| old.epoch != hello.epoch),
            has_new_challenge: old.is_none_or(|old| old.challenge != hello.challenge),
            has_progressed: now >= other.heard_until
                || old.is_none_or(|old| old.report.applied != hello.report.applied),
        };
        (other.heard_until, other.preface) =
            (now + SILENT_AFTER, other.announced.of_run(hello.run));
        other.best_last = other.best_last.max(hello.report.last);
        other.answer = (hello.your_run == self.run).then_some(hello.report);
        if changes.has_restarted {
            other.witness_token = 0;
            self.epoch = random.random();
        }
        if changes.is_new_challenge {
            self.challenge = random.random();
            self.greet_all();
        }
        changes
    }

    /// Whether a message of Raft with these numbers counts.
    pub fn is_current(&self, from: NodeId, epoch: u64, echo: u64) -> bool {
        let hello = self.get(from).and_then(|other| other.hello);
        echo == self.challenge && hello.is_some_and(|hello| hello.epoch == epoch)
    }

    pub fn handle_acting(&mut self, id: NodeId, now: Moment) {
        self.change(id, |other| other.acts_until = now + SILENT_AFTER);
    }

    /// Takes what a greeting says that member `id` has applied, and what is committed.
    pub fn note_applied(&mut self, id: NodeId, [applied, committed]: [u64; 2], now: Moment) {
        self.change(id, |other| {
            if applied >= committed || other.hello.is_none_or(|old| old.report.applied != applied) {
                other.kept_up_at = now;
            }
        });
    }

    pub fn keep_hearing(&mut self, id: NodeId, now: Moment) {
        self.change(id, |other| other.heard_until = now + SILENT_AFTER);
    }

    pub fn handle_link_up(&mut self, id: NodeId) {
        self.change(id, |other| (other.openings, other.announce_at) = (&OPENINGS, Moment::START));
        self.greet(id);
    }

    pub fn handle_preface(&mut self, id: NodeId, preface: Preface) {
        self.change(id, |other| other.announced = preface);
    }

    /// Has the preface sent anew, and a greeting after them.
    pub fn announce_to_all(&mut self) {
        self.others.iter_mut().for_each(|other| other.announce_at = Moment::START);
        self.greet_all();
    }

    /// What must go ahead of the greetings. The preface is repeated, since any message may be lost.
    pub fn poll_opening(&mut self, header: &Header, now: Moment) -> Option<(NodeId, Message)> {
        let Self { run, readable, seen, kept, .. } = *self;
        let Header { level: of_group, generation, .. } = *header;
        let preface = Preface { run, readable, of_group, generation, seen, kept };
        self.others.iter_mut().find_map(|other| {
            if let Some(opening) = other.openings.split_off_first() {
                return Some((other.id, Message::Opening(opening)));
            }
            (other.announce_at.max(other.greet_at) <= now).then(|| {
                other.announce_at = now + HELLO_EVERY;
                (other.id, Message::Preface(Box::new(preface)))
            })
        })
    }

    pub fn handle_link_down(&mut self, id: NodeId) {
        self.change(id, |other| other.heard_until = Moment::START);
    }

    pub fn greet(&mut self, id: NodeId) {
        self.change(id, |other| other.greet_at = Moment::START);
    }

    fn change(&mut self, id: NodeId, change: impl FnMut(&mut Other)) {
        self.others.iter_mut().filter(|other| other.id == id).for_each(change);
    }

    pub fn greet_all(&mut self) {
        self.others.iter_mut().for_each(|other| other.greet_at = Moment::START);
    }

    pub fn poll_hello(
        &mut self,
        &Header { group, roster, eras, .. }: &Header,
        (report, has_recovered): (Report, bool),
        now: Moment,
    ) -> Option<(NodeId, Hello)> {
        let other = self.others.iter_mut().find(|other| other.greet_at <= now)?;
        other.greet_at = now + HELLO_EVERY;
        let Self { members, run, epoch, challenge, .. } = *self;
        let your_run = other.hello.map_or(0, |hello| hello.run);
        Some((
            other.id,
            Hello {
                members,
                roster,
                eras,
                group,
                run,
                epoch,
                challenge,
                your_run,
                refused_run: other.refused_run,
                has_recovered,
                your_last: other.best_last,
                report,
            },
        ))
    }
}

impl Other {
    /// Whether it is there, and yet could not stand in for another member.
    pub fn is_lagging(&self, now: Moment) -> bool {
        let is_stuck = self.kept_up_at + STUCK_AFTER <= now;
        self.report_at(now).is_some_and(|report| report.merit == Merit::Unable || is_stuck)
    }

    /// Whether this member has once told it of a log that went beyond `last`.
    pub fn has_heard_of_more_than(&self, last: Position) -> bool {
        self.hello.is_some_and(|hello| hello.your_last > last)
    }

    /// What it last said, unless it has gone silent.
    pub fn report_at(&self, now: Moment) -> Option<Report> {
        self.hello.filter(|_| now < self.heard_until).map(|hello| hello.report)
    }
}
