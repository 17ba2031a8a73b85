//! A group's way from a call to its effects: the leader judges it and proposes an entry, and every member
//! applies the entries that are committed.
//!
//! | Part | What it does |
//! |---|---|
//! | [`entry`] | What an entry is. |
//! | [`leading`] | Judges calls and notes, and holds their replies. |
//! | [`proposed`] | Finds the proposals that bear on a call or a firing. |
//! | [`armings`] | Voids a bump whose router has yet to hear of the arming. |
//! | [`climbing`] | Logs a climb once no call is on its way that the ladder would outbid. |
//! | [`applying`] | Changes the records as a committed entry says. |
//! | [`parking`] | Keeps records beside the log while there is no leader, and has the next one adopt them. |
//! | [`refilling`] | Gives a member that the log has left behind all the records. |

mod applying;
mod armings;
mod climbing;
mod entry;
mod leading;
mod parking;
mod proposed;
mod refilling;

use std::collections::{BTreeMap, VecDeque};

use ferro_wire::{Moment, NodeId, WireError};

use super::line::Ticket;
use super::{Calls, Step};
use crate::context::Context;
use crate::log::Log;
use crate::reconciler::Reconciler;
use crate::{CallId, Reply, StorageError};
use armings::Armings;
use climbing::{Wishes, ask_for_climbs};
use entry::LogEntry;
use leading::Proposal;
use parking::Adoption;
use proposed::Families;

/// A note takes no more once it has this much, since nothing on its link can overtake it.
const BYTES_PER_NOTE: usize = 32 << 10;

/// What waits for the log. On a lone node that is nothing.
#[derive(Default)]
pub(super) struct Member {
    /// This leader's entries that it has yet to apply, by index. The log bounds them.
    proposals: BTreeMap<u64, Proposal>,
    /// The first of them that has not outlasted its patience. While an earlier one is left, nothing is judged.
    first_timely: u64,
    families: Families,
    /// Calls that wait for a proposal which bears on them.
    blocked: Vec<(Ticket, Step)>,
    /// Answers that rest on the records alone. Each waits for its token, until its moment.
    unconfirmed: VecDeque<(u64, Moment, CallId, Reply)>,
    /// Abandonments that wait for every member to apply their entries, until their moments.
    abandoning: VecDeque<(u64, Moment, CallId)>,
    adoption: Adoption,
    armings: Armings,
    /// What the log said at its last change. A timer cannot ask it.
    has_leader: bool,
    may_judge: bool,
    /// Whether too many notes are on their way to send another.
    awaits_room: bool,
    wishes: Wishes,
    /// The leader's last roll call, until this member has answered it.
    roll_call: Option<Moment>,
    /// No buried record ends before this.
    expires_from: Moment,
    /// Whether it has yet to look at the log that it started with.
    is_starting: bool,
    /// Whether a failed read has kept it from parking its unapplied entries.
    has_unparked: bool,
}

impl Member {
    pub(super) fn new(is_member: bool) -> Self {
        Self { is_starting: is_member, ..Self::default() }
    }

    fn may_answer_roll_call(&self, reconciler: &Reconciler) -> bool {
        let has_parked = reconciler.records.catalog.stats().parked > 0;
        self.roll_call.is_some() && !(has_parked && self.adoption.has_unsent_call())
    }
}

impl Calls {
    /// The leader, or what this member may do, has changed.
    pub(crate) fn handle_leader_change(
        &mut self,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        let (has_leader, may_judge) = (log(cx).leader().is_some(), log(cx).may_judge());
        let member = &mut self.member;
        (member.has_leader, member.may_judge, member.is_starting) = (has_leader, may_judge, false);
        member.awaits_room = false;
        member.adoption.start_over();
        (member.wishes, member.roll_call) = (Wishes::of_new_leader(cx.clock.now), None);
        self.member.has_unparked = !has_leader && self.park_unapplied(reconciler, cx).is_err();
        if !log(cx).is_leading() {
            self.give_up_proposals(reconciler, cx);
        }
    }

    pub(crate) fn handle_timeout(&mut self, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        if self.member.is_starting || self.member.has_unparked {
            self.handle_leader_change(reconciler, cx);
        }
        reconciler.release_withheld(cx);
        self.answer_overdue(reconciler, cx);
        self.handle_progress(cx);
        self.propose_climbs(reconciler, cx);
        self.propose_expiry(reconciler, cx);
        match log(cx).leader() {
            Some(leader) => self.send_notes(leader, reconciler, cx),
            None => self.member.has_leader = false,
        }
    }

    /// Tells the leader what this member wants logged, the most urgent first, as far as there is room.
    fn send_notes(&mut self, leader: NodeId, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        if log(cx).may_send() {
            self.member.wishes.call_roll(cx);
            ask_for_climbs(leader, reconciler, cx);
        }
        if log(cx).may_send() {
            self.ask_for_adoption(reconciler, cx);
        }
        if log(cx).may_send()
            && self.member.may_answer_roll_call(reconciler)
            && let Some(began_at) = self.member.roll_call.take()
        {
            log(cx).send(leader, LogEntry::Present(began_at).encode());
        }
        if log(cx).may_send() {
            let ancestors = reconciler.log_requests.take_ancestors(BYTES_PER_NOTE);
            if !ancestors.is_empty() {
                log(cx).send(leader, LogEntry::Share(ancestors).encode());
            }
        }
        self.member.awaits_room = !log(cx).may_send();
    }

    pub(crate) fn poll_timeout(&self, reconciler: &Reconciler) -> Moment {
        let member = &self.member;
        let may_ask = member.has_leader && !member.awaits_room;
        let has_note = reconciler.log_requests.has_requests()
            || member.wishes.needs_roll_call()
            || member.may_answer_roll_call(reconciler);
        if member.is_starting || may_ask && has_note {
            return Moment::START;
        }
        let has_parked = may_ask && reconciler.records.catalog.stats().parked > 0;
        let moments = [
            member
                .proposals
                .range(member.first_timely..)
                .next()
                .map(|(_, proposal)| proposal.until),
            member.unconfirmed.front().map(|(_, until, ..)| *until),
            member.abandoning.front().map(|(_, until, _)| *until),
            member.can_expire(reconciler).then_some(member.expires_from),
            member.wishes.poll_timeout(),
            has_parked.then_some(member.adoption.next_at),
        ];
        moments.into_iter().flatten().min().unwrap_or(Moment::NEVER)
    }
}

/// An entry or a piece that does not decode is of a later release.
fn undecodable(error: WireError) -> StorageError {
    StorageError::Failed(format!(
        "upgrade this node, which cannot read what its leader has sent: {error}"
    ))
}

fn log<'a>(cx: &'a mut Context<'_>) -> &'a mut dyn Log {
    &mut **cx.log.as_mut().expect("a member has a log")
}
