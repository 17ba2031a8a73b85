//! Standing, leading, and handing over to a better judge.

use std::ops::Range;
use std::time::Duration;

use ferro_wire::{Moment, NodeId};
use rand::Rng;

use super::{ELECTION_TICKS, Member, NEVER_TICKS};
use crate::fitness::Merit;
use crate::message::{MAX_BODY_BYTES, Message};
use crate::notes::NoteWindow;
use crate::sessions::raft_id;
use crate::{GroupId, NotLeader};

/// Election timeouts are spread over this many ticks.
const SPREAD_TICKS: usize = 5;
/// A member that would soon hand over lets a better one stand first.
const DEFERENCE_TICKS: usize = 6;
/// A start and an election with a split vote see this many terms. Each further one doubles the timeouts, up to this often.
const USUAL_TERMS: u64 = 3;
const MOST_DOUBLINGS: u64 = 2;
/// How long a leader goes on judging once a better member is there.
const HANDOVER_GRACE: Duration = Duration::from_millis(100);
/// How long it then waits for its open proposals, so that their callers get an answer.
const DRAIN: Duration = Duration::from_millis(100);
/// If the handover has not happened by then, it judges again for a while.
const HANDOVER_LIMIT: Duration = Duration::from_millis(600);
const HANDOVER_PAUSE: Duration = Duration::from_secs(2);
/// A leader heeds no claim before it has led this long. Clients that reach different members must not keep
/// the group electing.
const LEAST_TENURE: Duration = Duration::from_secs(5);
/// A leader whose followers cannot write takes no more than this.
const MAX_UNAPPLIED_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(super) struct Leadership {
    /// The term and the leader of which the state has been told, or is about to be.
    known: (u64, Option<NodeId>),
    pub is_untold: bool,
    /// When it last knew of a leader.
    pub led_at: Moment,
    /// While a router has said, without a gap, that the group has [stalled](Member::note_stall).
    pub stalled: Range<Moment>,
    /// It leads, and all of its log was applied when it began to judge.
    is_judging: bool,
    has_judged: bool,
    has_named_group: bool,
    /// Whether it has logged its [lineage](crate::lineage) since it last began a snapshot.
    pub has_named_run: bool,
    /// When it stops judging, if a better member is there.
    hands_over_at: Option<Moment>,
    heeds_claims_from: Moment,
    /// The member that has asked to lead, and until when that counts.
    claim: Option<(NodeId, Moment)>,
    /// The random part of this election timeout.
    spread_ticks: usize,
}

impl Leadership {
    pub fn new(now: Moment) -> Self {
        Self {
            known: (0, None),
            is_untold: false,
            led_at: now,
            stalled: Moment::START..Moment::START,
            is_judging: false,
            has_judged: false,
            has_named_group: false,
            has_named_run: false,
            hands_over_at: None,
            heeds_claims_from: now + LEAST_TENURE,
            claim: None,
            spread_ticks: 0,
        }
    }
}

impl Member {
    /// The leader, as far as this member knows.
    pub fn leader(&self) -> Option<NodeId> {
        let other = self.sessions.by_raft_id(self.raft.raft.leader_id).map(|other| other.id);
        other.or(self.leads().then_some(self.me))
    }

    /// Whether it leads, and has begun to judge in this term. Until that ends, its proposals stand.
    pub fn is_leading(&self) -> bool {
        self.leadership.has_judged && self.leads() && self.leadership.known.0 == self.term()
    }

    /// Whether it leads, and its log has nothing but what the state has applied or has since proposed.
    pub fn may_judge(&self) -> bool {
        let Leadership { is_judging, is_untold, .. } = self.leadership;
        is_judging && !is_untold && self.is_leading() && self.can_write()
    }

    /// The index that the next proposal gets.
    pub fn next_index(&self) -> u64 {
        self.last().index + 1
    }

    /// Adds `entry` to the log, and returns its index. It is committed if it comes back to be applied
    /// before the leader changes.
    pub fn propose(&mut self, entry: Vec<u8>) -> Result<u64, NotLeader> {
        let has_room = entry.len() <= MAX_BODY_BYTES
            && self.log().bytes_after(self.state.applied) < MAX_UNAPPLIED_BYTES;
        if !self.may_judge() || !has_room {
            return Err(NotLeader);
        }
        self.raft.propose(Vec::new(), entry).or(Err(NotLeader))?;
        Ok(self.last().index)
    }

    /// Logs that the state has been given all of a copy which included these [runs](Self::runs).
    pub fn note_restored(&mut self, runs: &[(u64, u64)]) -> Result<(), NotLeader> {
        (self.may_judge() && self.name_run(runs)).then_some(()).ok_or(NotLeader)
    }

    fn name_run(&mut self, restored: &[(u64, u64)]) -> bool {
        let context = self.log().lineage.naming(self.sessions.run, restored);
        self.leadership.has_named_run = self.raft.propose(context, Vec::new()).is_ok();
        self.leadership.has_named_run
    }

    /// Asks the leader to hand over to this member, because a client reaches this one and not that. It does so
    /// only if this one is as good a judge.
    pub fn claim_lead(&mut self) {
        let leader = self.leader().filter(|leader| *leader != self.me);
        self.sends.extend(leader.map(|leader| (leader, Message::Claim)));
    }

    pub(super) fn handle_claim(&mut self, from: NodeId) {
        if self.leads() && self.now >= self.leadership.heeds_claims_from {
            self.leadership.heeds_claims_from = self.now + LEAST_TENURE;
            self.leadership.claim = Some((from, self.now + HANDOVER_PAUSE));
        }
    }

    pub(super) fn merit(&self) -> Merit {
        self.appraisal.merit(self.can_write() && self.is_caught_up(), self.now)
    }

    pub(super) fn may_stand(&self) -> bool {
        // Raft cannot stand between taking a snapshot and hearing that it is on disk.
        let log = &self.raft.raft.raft_log;
        self.is_whole()
            && !self.has_diverged()
            && self.can_write()
            && log.applied + 1 >= log.first_index()
    }

    pub(super) fn tick_raft(&mut self) {
        if self.raft.raft.election_elapsed == 0 {
            self.leadership.spread_ticks = self.random.random_range(0..SPREAD_TICKS);
        }
        // Raft would draw this from the system, and no seed could replay the run.
        let timeout = if self.may_stand() { self.election_ticks() } else { NEVER_TICKS };
        self.raft.raft.set_randomized_election_timeout(timeout);
        self.ticks += 1;
        if self.ticks.is_multiple_of(self.slowdown()) {
            self.raft.tick();
        }
        let has_waited =
            self.raft.raft.election_elapsed > ELECTION_TICKS + SPREAD_TICKS + DEFERENCE_TICKS;
        if has_waited && !self.leads() {
            self.raft.raft.leader_id = raft::INVALID_ID;
        }
        if self.leads() {
            self.consider_handover();
        }
    }

    /// How many times slower Raft's clock runs. A term begins only if a majority answers, so a row of terms
    /// without a commit shows that the answers take longer than the timeouts.
    fn slowdown(&mut self) -> u64 {
        let log = &self.raft.raft.raft_log;
        if log.term(log.committed).is_ok_and(|term| term == self.term()) {
            self.vain_terms = 0;
        }
        1 << self.vain_terms.saturating_sub(USUAL_TERMS).min(MOST_DOUBLINGS)
    }

    /// Waits for no more than the random part of a timeout. Members that still hear a leader will not vote.
    pub(super) fn stand_soon(&mut self) {
        self.leadership.spread_ticks = self.random.random_range(0..SPREAD_TICKS);
        self.raft.raft.leader_id = raft::INVALID_ID;
        self.raft.raft.election_elapsed = ELECTION_TICKS - 2;
    }

    fn election_ticks(&self) -> usize {
        let deference = if self.successor().is_some() { DEFERENCE_TICKS } else { 0 };
        ELECTION_TICKS + self.leadership.spread_ticks + deference
    }

    /// The best member that is there, if it is better than this one.
    fn successor(&self) -> Option<NodeId> {
        let leader = self.leader();
        let others = self.sessions.heard(self.now).filter(|(id, _)| Some(*id) != leader);
        let (id, best) =
            others.max_by_key(|(_, report)| (report.merit, report.work, report.last))?;
        (best.merit > self.merit()).then_some(id)
    }

    fn claimant(&self) -> Option<NodeId> {
        let (id, until) = self.leadership.claim?;
        let report = self.sessions.get(id)?.report_at(self.now)?;
        (self.now < until && report.merit >= self.merit()).then_some(id)
    }

    fn consider_handover(&mut self) {
        // A new leader has no merit until it has applied its log.
        let is_settling = !self.is_caught_up() && self.can_write() && !self.lacks_state();
        let successor = self.successor().or(self.claimant());
        let Some(successor) = successor.filter(|_| !is_settling) else {
            return self.leadership.hands_over_at = None;
        };
        let at = *self.leadership.hands_over_at.get_or_insert(self.now + HANDOVER_GRACE);
        if self.now >= at + HANDOVER_LIMIT {
            self.raft.raft.abort_leader_transfer();
            self.leadership.hands_over_at = Some(self.now + HANDOVER_PAUSE);
        } else if self.now >= at {
            self.leadership.is_judging = false;
            if self.state.applied == self.last().index || self.now >= at + DRAIN {
                self.raft.transfer_leader(raft_id(successor));
            }
        }
    }

    /// Notes a new leader, and lets this member judge once it may.
    pub(super) fn review_leadership(&mut self) {
        let (term, leader) = (self.term(), self.leader());
        if leader.is_some() {
            self.leadership.led_at = self.now;
        }
        self.vain_terms += u64::from(term != self.leadership.known.0);
        if (term, leader) != self.leadership.known {
            if let Some(leader) = leader {
                tracing::info!(term, %leader, is_self = self.leads(), "the group has a leader");
            }
            let Leadership { led_at, spread_ticks, .. } = self.leadership;
            self.leadership = Leadership {
                known: (term, leader),
                is_untold: true,
                spread_ticks,
                ..Leadership::new(led_at)
            };
            self.reads.handle_leader_change();
            self.doubt.token = Some(self.reads.issue());
            self.note_window = NoteWindow::new(self.now);
            self.outgoing.clear();
            self.raft.mut_store().snapshot_at = None;
        }
        if !self.leads() {
            return;
        }
        if self.leadership.is_judging && !self.leadership.has_named_run {
            self.name_run(&[]);
        }
        let applied = self.log().position_of(self.state.applied);
        self.raft.mut_store().snapshot_at = applied;
        let is_handing_over = self.raft.raft.lead_transferee.is_some()
            || self.leadership.hands_over_at.is_some_and(|at| at <= self.now);
        if self.leadership.is_judging || is_handing_over || applied != Some(self.last()) {
            return;
        }
        if self.log().header.group.is_some() {
            if !self.leadership.has_named_run {
                self.name_run(&[]);
            }
            (self.leadership.is_judging, self.leadership.is_untold) = (true, true);
            (self.leadership.has_judged, self.state.catches_up_at) = (true, None);
            self.doubt.token = None;
        } else if !self.leadership.has_named_group {
            let id: GroupId = self.random.random();
            self.leadership.has_named_group = self.raft.propose(id.to_vec(), Vec::new()).is_ok();
        }
    }
}
