//! This node as a member of a group: the shared log, wired to the links, the disk and the saved packages.

mod accusation;
mod barriers;
mod channel;
mod leaps;
mod links;
mod log;

use std::collections::VecDeque;
use std::time::Duration;

use ferro_group::{Applied, Event, Fitness, LogLimits, Member, StoredLog};
use ferro_relay::Outbox;
use ferro_relay::peers::Membership;
use ferro_saved::Saved;
use ferro_wire::{Clock, Contact, LinkId, Message, Moment, NodeId};
use rand::Rng;

use self::accusation::Accusation;
pub use self::accusation::GroupReach;
use self::barriers::Barriers;
use self::leaps::Leaps;
use self::links::MemberLinks;
use crate::{CallId, Output, StorageError};

/// After a failed read, a member leaves the lead to any sound one for this long.
const DISTRUST: Duration = Duration::from_secs(10);

/// A node's group.
#[derive(Clone, Debug, Default)]
pub struct GroupSettings {
    /// Every member, this node included. A lone node has none.
    pub members: Vec<Contact>,
    /// How much of the log it keeps.
    pub limits: LogLimits,
}

pub(crate) struct Group {
    pub(crate) member: Member,
    links: MemberLinks,
    leaps: Leaps,
    barriers: Barriers,
    /// The saved packages have more to be fed, and are only giving other inputs a turn.
    has_backlog: bool,
    is_log_failing: bool,
    is_applying_failing: bool,
    /// Whether all its records have been offered since it last caught up. A later backlog is every member's.
    has_offered: bool,
    distrusted_until: Moment,
    /// Whether the log has had all of this member's own records, and so has whatever its store has lost.
    has_handed_in: bool,
    accusation: Accusation,
    /// What an incomplete store had applied when it caught up.
    whole_at: Option<u64>,
}

impl Group {
    /// `applied` is how far the saved packages have got. A lone node gets none.
    pub(crate) fn new(
        GroupSettings { members, limits }: GroupSettings,
        me: &Membership,
        (log, applied): (StoredLog, Applied),
        seeds: &mut impl Rng,
        now: Moment,
    ) -> Option<Self> {
        let ids = members.iter().map(|contact| contact.id).collect();
        let settings = ferro_group::Settings { me: me.id, members: ids, limits };
        (!members.is_empty()).then(|| Self {
            member: Member::new(settings, log, applied, seeds.random(), now),
            links: MemberLinks::new(me.id, &members, me.network.id, now),
            leaps: Leaps::default(),
            barriers: Barriers::default(),
            has_backlog: false,
            is_log_failing: false,
            is_applying_failing: false,
            has_offered: false,
            distrusted_until: now,
            has_handed_in: false,
            accusation: Accusation::None,
            whole_at: None,
        })
    }

    /// Lets the log see the time. `fitness` is present if its timer is due.
    pub(crate) fn tick(
        &mut self,
        fitness: Option<Fitness>,
        is_active: bool,
        outbox: &mut Outbox,
        clock @ Clock { now, .. }: Clock,
    ) {
        self.member.handle_timeout(now);
        if self.leaps.review(clock, self.links.newest_since()) {
            tracing::warn!(
                "the clock has leapt and the links are new, so this may be a resumed snapshot"
            );
            self.member.begin_run();
        }
        if let Some(fitness) = fitness {
            self.has_offered =
                self.member.is_caught_up() && (self.has_offered || fitness.has_offered);
            let has_offered = self.has_offered && self.distrusted_until <= now;
            self.member.set_fitness(Fitness { has_offered, ..fitness });
            self.links.handle_timeout(is_active, &mut self.member, outbox, now);
        }
    }

    pub(crate) fn handle_failed_read(&mut self, now: Moment) {
        self.distrusted_until = now + DISTRUST;
    }

    pub(crate) fn poll_timeout(&self, may_feed: bool) -> Moment {
        if self.has_backlog && may_feed { Moment::START } else { self.member.poll_timeout() }
    }

    pub(crate) fn owns(&self, link: LinkId) -> bool {
        self.links.owns(link)
    }

    /// Returns whether the link is the group's, so that no other part may hear of it.
    pub(crate) fn handle_link_up(
        &mut self,
        link: LinkId,
        peer: NodeId,
        outbox: &mut Outbox,
    ) -> bool {
        self.links.handle_link_up(link, peer, outbox)
    }

    pub(crate) fn handle_link_down(&mut self, link: LinkId, now: Moment) {
        self.links.handle_link_down(link, &mut self.member, now);
    }

    /// Takes a message from a link that has not greeted. Returns whether that is a member's.
    pub(crate) fn handle_message(
        &mut self,
        link: LinkId,
        message: Message,
        outbox: &mut Outbox,
        now: Moment,
    ) -> bool {
        self.links.adopt(link, &mut self.member, outbox, now);
        let is_members = self.links.owns(link);
        if is_members {
            self.links.handle_message(link, message, &mut self.member, outbox, now);
        }
        is_members
    }

    pub(crate) fn handle_written(&mut self, result: Result<(), StorageError>) {
        match (std::mem::replace(&mut self.is_log_failing, result.is_err()), &result) {
            (false, Err(error)) => tracing::error!(%error, "the group's log cannot be written"),
            (true, Ok(())) => tracing::info!("the group's log is being written again"),
            _ => {}
        }
        self.member.handle_written(result.is_ok());
    }

    /// The saved packages have taken an event that changes them, or must be given it again.
    pub(crate) fn handle_applied(&mut self, event: &Event, result: Result<(), StorageError>) {
        match (std::mem::replace(&mut self.is_applying_failing, result.is_err()), &result) {
            (false, Err(error)) => {
                tracing::error!(%error, "the group's log cannot be applied; will try again")
            }
            (true, Ok(())) => tracing::info!("the group's log is being applied again"),
            _ => {}
        }
        if result.is_err() {
            self.member.take_back(event);
        }
    }

    /// Returns whether the read will be answered by [`drain_outputs`](Self::drain_outputs).
    pub(crate) fn begin_read(&mut self, id: CallId, reads_pool: bool, now: Moment) -> bool {
        // While a group is being formed, a package or its ending may be at one member only.
        let can_confirm = self.member.leader().is_some() && self.member.is_log_complete();
        if can_confirm {
            self.confirm(id, reads_pool, now);
        }
        can_confirm
    }

    /// Answers a call once this member has all that was committed before it.
    pub(crate) fn confirm(&mut self, id: CallId, reads_pool: bool, now: Moment) {
        self.barriers.push(id, self.member.confirm(), reads_pool, now);
    }

    pub(crate) fn handle_confirmed(&mut self, token: u64) {
        self.barriers.handle_confirmed(token);
    }

    /// The log's next event for the saved packages, if they may be fed now.
    pub(crate) fn poll_event(&mut self, saved: &mut Saved, may_feed: bool) -> Option<Event> {
        self.member.set_state(saved.applied_on_disk(), saved.can_apply());
        if self.member.has_diverged() && saved.is_on_disk() {
            self.member.handle_kept();
        }
        self.has_backlog = !may_feed;
        let event = may_feed.then(|| self.member.poll_event())?;
        saved.set_applied_era(self.member.applied_era());
        self.accusation.review(false, &mut self.member, saved);
        event
    }

    /// Takes what the key's witness has seen of its group.
    pub(crate) fn set_witnessed(&mut self, seen: GroupReach) {
        self.accusation.open(seen, &mut self.member);
    }

    /// What that witness is to say now.
    pub(crate) fn testimony(&self, saved: &Saved) -> Option<GroupReach> {
        self.accusation.testimony(&self.member, saved)
    }

    /// The operator is about to give up what the log lacks, and the closes must be held first.
    pub(crate) fn give_up_waiting(&mut self, saved: &mut Saved) {
        self.accusation.review(true, &mut self.member, saved);
    }

    /// Takes the operator's word that nothing more will come of what the log lacks.
    pub(crate) fn write_off_losses(&mut self) {
        self.member.write_off_left_out();
        self.accusation.write_off(&mut self.member);
    }

    /// A member whose store was incomplete has started from nothing, so it is whole once it has caught up.
    pub(crate) fn has_completed(&mut self, saved: &Saved) -> bool {
        saved.incomplete().is_some()
            && self.has_handed_in
            && !self.accusation.is_made()
            && self.member.is_caught_up()
            && *self.whole_at.get_or_insert(saved.applied().index) <= saved.applied_on_disk()
    }

    /// Passes on what the log wants sent and written, and answers the reads that may now be made.
    pub(crate) fn drain_outputs(
        &mut self,
        saved: &Saved,
        outbox: &mut Outbox,
        outputs: &mut VecDeque<Output>,
        now: Moment,
    ) {
        self.has_handed_in |= !self.member.has_unlogged();
        let has_lost_own = saved.incomplete().is_some() && !self.has_handed_in;
        // A new log is not complete before each member has heard its witness, and nor is one that was accused.
        let is_accused = self.accusation.is_made()
            || self.accusation.is_pending()
                && self.member.has_unlogged()
                && !self.member.is_caught_up();
        self.member.set_unlogged(saved.has_unlogged() || has_lost_own || is_accused);
        while let Some(output) = self.member.poll_output() {
            match output {
                ferro_group::Output::Send(to, message) => self.links.send(to, message, outbox),
                ferro_group::Output::Write(write) => outputs.push_back(Output::WriteLog(write)),
            }
        }
        self.has_backlog |= self.member.has_note();
        let has_leader = self.member.leader().is_some();
        while let Some((id, reply)) =
            self.barriers.poll_reply(has_leader, || saved.has_offered(), now)
        {
            outputs.push_back(Output::Reply(id, reply));
        }
    }
}
