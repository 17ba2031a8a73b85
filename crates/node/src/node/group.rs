//! The group's place in the node. A lone node has none, and answers for itself.

use ferro_group::{Excerpt, Fitness, GroupStatus, LeftOut, Member, ResumeError};
use ferro_relay::CloseReason;
use ferro_saved::Saved;
use ferro_wire::{LinkId, Message, Moment};

use crate::{CallId, Disk, DiskError, GroupReach, Node, Reply, SavedReply};

impl Disk {
    /// Fails if this is the disk of a group's member. Call it before a node starts without a group.
    pub fn check_may_run_alone(&self) -> Result<(), DiskError> {
        Ok(Saved::check_may_run_alone(&*self.saved, self.log.has_begun())?)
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

    /// The next commits after `index`, for a member that is cut off.
    pub fn excerpt(&self, index: u64) -> Option<Excerpt> {
        self.group.as_ref()?.member.excerpt(index)
    }

    /// A member that may have commits which this node's group has lost.
    pub fn left_out(&self) -> Option<LeftOut> {
        self.group.as_ref()?.member.left_out()
    }

    /// Each run of its group's leaders, and the index up to which this member includes that. The latest is last.
    pub fn group_runs(&self) -> Vec<(u64, u64)> {
        self.group.as_ref().map(|group| group.member.runs()).unwrap_or_default()
    }

    /// Tells a member how far its group had got, by a witness outside its data directory.
    pub fn set_witnessed(&mut self, seen: GroupReach) {
        self.group.iter_mut().for_each(|group| group.set_witnessed(seen));
    }

    /// What that witness is to say now, if this is a member and knows.
    pub fn testimony(&self) -> Option<GroupReach> {
        self.group.as_ref()?.testimony(&self.saved)
    }

    /// Whether a link carries the group's log.
    pub fn is_group_link(&self, link: LinkId) -> bool {
        self.group.as_ref().is_some_and(|group| group.owns(link))
    }

    /// Lets the log see the time, before any input.
    pub(super) fn tick_group(&mut self) {
        let now = self.clock.now;
        let is_due = self.group.as_ref().is_some_and(|group| group.member.poll_timeout() <= now);
        let fitness = is_due.then(|| self.fitness());
        let work = self.tip_work();
        if let Some(group) = &mut self.group {
            if self.saved.take_failed_read() {
                group.handle_failed_read(now);
            }
            group.member.set_work(work);
            group.tick(fitness, self.peers.is_active(), &mut self.outbox, self.clock);
        }
    }

    pub(super) fn poll_group_timeout(&self) -> Moment {
        let Some(group) = &self.group else { return Moment::NEVER };
        group.poll_timeout(!self.chain.is_between_tips())
    }

    /// Takes any message on a link of the group, and a message of the group on any link.
    pub(super) fn handle_group_message(&mut self, link: LinkId, message: Message) {
        let (now, is_greeted) = (self.clock.now, self.peers.info(link).is_some());
        if let Some(group) = self.group.as_mut().filter(|_| !is_greeted)
            && group.handle_message(link, message, &mut self.outbox, now)
        {
            self.peers.handle_link_down(now, link, None);
        } else {
            // It may be a member that has been given its list before this node.
            self.outbox.close(link, CloseReason::Unwanted("it is no member of this node's group"));
        }
    }

    pub(super) fn handle_read_barrier(&mut self, id: CallId, reads_pool: bool) {
        match self.group.as_mut().map(|group| group.begin_read(id, reads_pool, self.clock.now)) {
            Some(true) => {}
            None if !reads_pool || self.saved.has_offered() => self.reply(id, Reply::Done),
            _ => self.reply(id, Reply::Saved(SavedReply::NotLeader)),
        }
    }

    pub(super) fn note_restored(&mut self, id: CallId, runs: &[(u64, u64)]) {
        if let Some(group) = &mut self.group
            && group.member.note_restored(runs).is_ok()
        {
            group.confirm(id, false, self.clock.now);
        } else {
            self.reply(id, Reply::Saved(SavedReply::NotLeader));
        }
    }

    /// Takes a router's word, which means nothing to a lone node.
    pub(super) fn tell_member(&mut self, id: CallId, tell: impl FnOnce(&mut Member)) {
        if let Some(group) = &mut self.group {
            tell(&mut group.member);
        }
        self.reply(id, Reply::Done);
    }

    pub(super) fn resume_group(&mut self) -> Result<(), ResumeError> {
        self.group.as_mut().ok_or(ResumeError::NoGroup)?.member.resume()
    }

    fn tip_work(&self) -> u64 {
        self.chain.tree()[self.chain.tip_id()].chainwork()
    }

    fn fitness(&self) -> Fitness {
        Fitness {
            is_ready: self.is_ready(),
            hears_outside: !self.readiness.is_stale(&self.situation()),
            has_offered: self.saved.has_offered(),
            work: self.tip_work(),
        }
    }
}
