//! This node as a member of a group: the shared log, wired to the links, the disk and the saved packages.

mod barriers;
mod channel;
mod feeding;
mod links;

use ferro_group::{Fitness, GroupStatus, LogLimits, Member, ResumeError, StoredLog};
use ferro_relay::CloseReason;
use ferro_relay::peers::Membership;
use ferro_wire::{Contact, LinkId, Message, Moment, NodeId};
use rand::Rng;

use self::barriers::Barriers;
use self::links::MemberLinks;
use crate::{CallId, Node, Output, Reply, SavedReply, StorageError};

/// A node's group.
#[derive(Clone, Debug, Default)]
pub struct GroupSettings {
    /// Every member, this node included. A lone node has none.
    pub members: Vec<Contact>,
    /// How much of the log it keeps.
    pub limits: LogLimits,
}

pub(crate) struct Group {
    member: Member,
    links: MemberLinks,
    barriers: Barriers,
    /// The saved packages have more to be fed, and are only giving other inputs a turn.
    has_backlog: bool,
    is_log_failing: bool,
    /// Whether all its records have been offered since it last caught up. A later backlog is every member's.
    has_offered: bool,
    /// What an incomplete store had applied when it caught up.
    whole_at: Option<u64>,
}

impl Group {
    /// `applied` is how far the saved packages have got. A lone node gets none.
    pub(crate) fn new(
        GroupSettings { members, limits }: GroupSettings,
        me: &Membership,
        (log, applied): (StoredLog, u64),
        seeds: &mut impl Rng,
        now: Moment,
    ) -> Option<Self> {
        let ids = members.iter().map(|contact| contact.id).collect();
        let settings = ferro_group::Settings { me: me.id, members: ids, limits };
        (!members.is_empty()).then(|| Self {
            member: Member::new(settings, log, applied, seeds.random(), now),
            links: MemberLinks::new(me.id, &members, me.network.id, now),
            barriers: Barriers::default(),
            has_backlog: false,
            is_log_failing: false,
            has_offered: false,
            whole_at: None,
        })
    }
}

impl Node {
    /// Where this node stands in its group, if it is in one.
    pub fn group(&self) -> Option<GroupStatus> {
        self.group.as_ref().map(|group| group.member.status())
    }

    /// The highest index of its group's log that it knows to be committed. A lone node numbers its own records.
    pub fn committed(&self) -> u64 {
        self.group.as_ref().map_or(self.saved.highest_index(), |group| group.member.committed())
    }

    /// Lets the log see the time, before any input.
    pub(crate) fn tick_group(&mut self) {
        let Some(is_due) =
            self.group.as_ref().map(|group| group.member.poll_timeout() <= self.clock.now)
        else {
            return;
        };
        let fitness = is_due.then(|| self.fitness());
        let Some(Group { member, links, has_offered, .. }) = &mut self.group else { return };
        member.handle_timeout(self.clock.now);
        if let Some(fitness) = fitness {
            *has_offered = member.is_caught_up() && (*has_offered || fitness.has_offered);
            member.set_fitness(Fitness { has_offered: *has_offered, ..fitness });
            links.handle_timeout(self.peers.is_active(), member, &mut self.outbox, self.clock.now);
        }
    }

    pub(crate) fn poll_group_timeout(&self) -> Moment {
        match &self.group {
            None => Moment::NEVER,
            Some(group) if group.has_backlog && !self.chain.is_between_tips() => Moment::START,
            Some(group) => group.member.poll_timeout(),
        }
    }

    /// Whether a link carries the group's log.
    pub fn is_group_link(&self, link: LinkId) -> bool {
        self.group.as_ref().is_some_and(|group| group.links.owns(link))
    }

    /// Returns whether the link is the group's, so that no other part may hear of it.
    pub(crate) fn handle_group_link_up(&mut self, link: LinkId, peer: NodeId) -> bool {
        self.group
            .as_mut()
            .is_some_and(|group| group.links.handle_link_up(link, peer, &mut self.outbox))
    }

    pub(crate) fn handle_group_link_down(&mut self, link: LinkId) {
        if let Some(Group { member, links, .. }) = &mut self.group {
            links.handle_link_down(link, member, self.clock.now);
        }
    }

    /// Takes any message on a link of the group, and a message of the group on any link.
    pub(crate) fn handle_group_message(&mut self, link: LinkId, message: Message) {
        let (now, is_greeted) = (self.clock.now, self.peers.info(link).is_some());
        if let Some(Group { member, links, .. }) = self.group.as_mut().filter(|_| !is_greeted) {
            links.adopt(link, member, &mut self.outbox, now);
            if links.owns(link) {
                self.peers.handle_link_down(now, link, None);
                return links.handle_message(link, message, member, &mut self.outbox, now);
            }
        }
        // It may be a member that has been given its list before this node.
        self.outbox.close(link, CloseReason::Unwanted("it is no member of this node's group"));
    }

    pub(crate) fn handle_log_written(&mut self, result: Result<(), StorageError>) {
        let Some(group) = &mut self.group else { return };
        match (std::mem::replace(&mut group.is_log_failing, result.is_err()), &result) {
            (false, Err(error)) => tracing::error!(%error, "the group's log cannot be written"),
            (true, Ok(())) => tracing::info!("the group's log is being written again"),
            _ => {}
        }
        group.member.handle_written(result.is_ok());
    }

    pub(crate) fn handle_read_barrier(&mut self, id: CallId, reads_pool: bool) {
        match &mut self.group {
            None if reads_pool && !self.saved.has_offered() => {
                self.reply(id, Reply::Saved(SavedReply::NotLeader))
            }
            None => self.reply(id, Reply::Done),
            // While a group is being formed, a package or its ending may be at one member only.
            Some(Group { member, .. })
                if member.leader().is_none() || !member.is_log_complete() =>
            {
                self.reply(id, Reply::Saved(SavedReply::NotLeader));
            }
            Some(group) => {
                group.barriers.push(id, group.member.confirm(), reads_pool, self.clock.now)
            }
        }
    }

    pub(crate) fn resume_group(&mut self) -> Result<(), ResumeError> {
        self.group.as_mut().ok_or(ResumeError::NoGroup)?.member.resume()
    }

    /// Passes on what the log wants sent and written, and answers the reads that may now be made.
    pub(crate) fn drain_group(&mut self) {
        let Some(Group { member, links, barriers, has_backlog, .. }) = &mut self.group else {
            return;
        };
        member.set_unlogged(self.saved.has_unlogged());
        while let Some(output) = member.poll_output() {
            match output {
                ferro_group::Output::Send(to, message) => links.send(to, message, &mut self.outbox),
                ferro_group::Output::Write(write) => {
                    self.outputs.push_back(Output::WriteLog(write))
                }
            }
        }
        *has_backlog |= member.has_note();
        while let Some((id, reply)) = barriers.poll_reply(
            member.leader().is_some(),
            || self.saved.has_offered(),
            self.clock.now,
        ) {
            self.outputs.push_back(Output::Reply(id, reply));
        }
    }

    fn fitness(&self) -> Fitness {
        let work = self.chain.tree()[self.chain.tip_id()].chainwork();
        Fitness {
            is_ready: self.is_ready(),
            hears_outside: !self.readiness.is_stale(&self.situation()),
            has_offered: self.saved.has_offered(),
            work,
        }
    }
}
