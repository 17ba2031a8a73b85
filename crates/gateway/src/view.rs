//! What is known of all the members at one moment, and what follows from it.

use std::cmp::Reverse;
use std::time::Duration;

use ferro_chain::BlockHash;
use ferro_rpc::client::CallError;
use ferro_rpc::info::{GroupInfo, MemberRole, NodeInfo, Tip};
use tokio::time::Instant;

/// Where one member stands, from the worst to the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// It does not answer.
    #[default]
    Down,
    /// It is in no group, or not in that of most of the others. Nothing is sent to it.
    Foreign,
    /// Under half of the addresses have ever named its group, so it may be a stranger. It only parks calls.
    Unconfirmed,
    /// It has yet to catch up with the chain.
    Starting,
    /// It may lack committed entries, and knows it.
    Recovering,
    /// It stays off the best tip.
    OffTip,
    /// It knows no leader, cannot apply entries, or hears no builder.
    Adrift,
    /// It follows a leader, or is one.
    InStep,
}

/// What is known of one member.
#[derive(Clone, Debug, Default)]
pub struct MemberHealth {
    pub health: Health,
    /// Its last answer, while it answers.
    pub info: Option<NodeInfo>,
    /// A tip with more work than that, which a read has found since the last probe began.
    pub read_tip: Option<Tip>,
    /// Why it does not, once it has been asked.
    pub error: Option<CallError>,
    /// Who last answered at its address.
    pub node_id: Option<String>,
    /// Since when a probe has been waiting for its answer.
    pub silent_since: Option<Instant>,
    /// The ends of all the branches that it is known to have had. Empty until it has said.
    pub branch_tips: Vec<BlockHash>,
    /// How many times it has gone down.
    pub outages: u64,
    /// Whether its events are being read.
    pub is_streaming: bool,
    /// When it was last known to be in step.
    in_step_at: Option<Instant>,
    /// The network and the members that it last named.
    membership: Option<(String, Vec<String>)>,
    /// Since when it has been on another tip than the gateway's.
    off_tip_since: Option<Instant>,
    /// Whether its events have counted ever since it was on the gateway's tip.
    was_heard_on_tip: bool,
}

/// A member that leads, and its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leader {
    pub member: usize,
    term: u64,
}

#[derive(Clone, Debug)]
pub struct View {
    pub all: Vec<MemberHealth>,
    pub leader: Option<Leader>,
    pub leaderless_since: Option<Instant>,
    /// The leader's, or else the best. It never has less work than one that has been shown.
    pub tip: Option<Tip>,
    /// The highest index that is known to be committed.
    pub committed: u64,
    /// How often events may have been missed.
    pub gaps: u64,
    /// The log that `committed` counts in.
    log_id: Option<String>,
    /// The most work that any answer may have come from.
    shown_work: [u8; 32],
    /// A member that is off the tip for longer than this is not merely slow to get a block.
    lag: Duration,
}

impl MemberHealth {
    pub fn group(&self) -> Option<&GroupInfo> {
        self.info.as_ref()?.group.as_ref()
    }

    /// Whether it is a member, and answers.
    pub fn is_up(&self) -> bool {
        self.health > Health::Foreign
    }

    /// Whether its answers may be passed on.
    pub fn is_trusted(&self) -> bool {
        self.health > Health::Unconfirmed
    }

    /// Whether it has been out of step for less than `time`, and has had no catching up to do.
    pub fn was_in_step_within(&self, time: Duration) -> bool {
        self.in_step_at.is_some_and(|at| at.elapsed() < time)
    }

    /// Its tip, if it gives reads of the chain.
    pub fn tip(&self) -> Option<Tip> {
        self.info.as_ref().filter(|info| self.is_trusted() && info.readable).map(|info| info.tip)
    }

    /// Takes the tip from which it has answered a read, since a client may act on that before the next probe.
    pub fn note_read(&mut self, tip: Tip) {
        if let Some(info) = self.info.as_mut().filter(|info| info.tip.chainwork < tip.chainwork) {
            (info.tip, self.read_tip) = (tip, Some(tip));
        }
    }

    pub fn is_stale(&self) -> bool {
        self.info.as_ref().is_some_and(|info| info.ready && info.may_be_stale)
    }
}

impl View {
    pub fn new(members: usize, lag: Duration) -> Self {
        Self {
            all: vec![MemberHealth::default(); members],
            leader: None,
            leaderless_since: Some(Instant::now()),
            tip: None,
            committed: 0,
            gaps: 0,
            log_id: None,
            shown_work: [0; 32],
            lag,
        }
    }

    /// Whether each member has failed to answer, or has answered and has its events read.
    pub fn has_heard_all(&self) -> bool {
        self.all.iter().all(|member| member.error.is_some() || member.is_streaming)
    }

    /// Whether the events of `member` count: none that is being read knows better.
    pub fn is_heard(&self, member: usize) -> bool {
        let streaming = self.all.iter().filter(|other| other.is_streaming);
        let best = streaming.map(|other| other.health).max().max(Some(Health::Recovering));
        self.all[member].is_streaming && Some(self.all[member].health) == best
    }

    pub fn is_on_tip(&self, member: usize) -> bool {
        self.tip.is_some() && self.all[member].tip() == self.tip
    }

    /// The gateway's tip, unless no member that is up has it.
    pub fn served_tip(&self) -> Option<Tip> {
        self.tip.filter(|_| (0..self.all.len()).any(|member| self.is_on_tip(member)))
    }

    /// The members that are up: the leader first, and then the healthiest and furthest.
    pub fn best_first(&self) -> Vec<usize> {
        let mut members =
            Vec::from_iter((0..self.all.len()).filter(|at| self.all[*at].is_trusted()));
        members.sort_by_key(|&member| {
            let applied = self.all[member].group().map(|group| group.applied);
            Reverse((self.is_leader(member), self.all[member].health, applied))
        });
        members
    }

    /// Since when no leader is known to have been at work.
    pub fn stalled_since(&self) -> Option<Instant> {
        self.leaderless_since.or_else(|| self.all[self.leader?.member].silent_since)
    }

    /// The id of a leader that this gateway cannot reach, and those that it can reach who follow that one.
    pub fn unreached_leader(&self) -> Option<(&str, Vec<usize>)> {
        let leader_of = |at: &usize| self.all[*at].group()?.leader.as_deref();
        let mut followers = self.best_first();
        let id = followers.iter().find_map(leader_of).filter(|_| self.leader.is_none())?;
        followers.retain(|at| leader_of(at) == Some(id));
        self.place_of(id).is_none_or(|at| !self.all[at].is_up()).then_some((id, followers))
    }

    pub fn has_known_leader(&self) -> bool {
        self.log_id.is_some()
    }

    pub fn is_leader(&self, member: usize) -> bool {
        self.leader.is_some_and(|leader| leader.member == member)
    }

    /// How many members the group has, whether or not the gateway's file lists them. It is 0 while none is up.
    pub fn size(&self) -> usize {
        let mut up = self.all.iter().filter(|member| member.is_up());
        up.find_map(MemberHealth::group).map_or(0, |group| group.members.len())
    }

    /// What the leader knows of the group.
    pub fn leaders_group(&self) -> Option<&GroupInfo> {
        self.all[self.leader?.member].group()
    }

    /// The place of the address at which the node `id` has answered.
    pub fn place_of(&self, id: &str) -> Option<usize> {
        self.all.iter().position(|member| member.node_id.as_deref() == Some(id))
    }

    /// Notes that a client is to see an answer from between these two tips, and returns true, unless
    /// that has less work than `floor`, which had been shown when its call began, or is on a rival branch.
    pub fn show(&mut self, [before, after]: [Tip; 2], floor: [u8; 32]) -> bool {
        let may_show = self.has_reached(before, floor);
        if may_show {
            self.shown_work = self.shown_work.max(after.chainwork);
        }
        may_show
    }

    /// Whether `member` is not known to have every block that a client may have seen.
    pub fn may_lack_shown_block(&self, member: usize) -> bool {
        let info = self.all[member].info.as_ref();
        !info.is_some_and(|info| self.has_reached(info.tip, self.shown_work))
    }

    fn has_reached(&self, tip: Tip, floor: [u8; 32]) -> bool {
        tip.chainwork >= floor && !self.is_tied_with(tip)
    }

    /// Whether `other` has just as much work as the gateway's tip, and is another block.
    fn is_tied_with(&self, other: Tip) -> bool {
        self.served_tip().is_some_and(|tip| tip != other && tip.chainwork == other.chainwork)
    }

    pub fn shown_work(&self) -> [u8; 32] {
        self.shown_work
    }

    /// Makes a change to one standing. Returns whether anything follows that a call may be waiting for.
    pub fn update(&mut self, member: usize, change: impl FnOnce(&mut MemberHealth)) -> bool {
        let (before, was_heard) = (self.outline(), self.heard());
        change(&mut self.all[member]);
        let now = Instant::now();
        self.judge_health(now);
        self.choose_leader(now);
        let has_moved = self.choose_tip(now);
        self.count_gaps(&was_heard, has_moved);
        self.outline() != before
    }

    fn outline(&self) -> impl PartialEq + use<> {
        let outline = |member: &MemberHealth| {
            let tip = member.info.as_ref().map(|info| info.tip);
            (member.health, tip, member.is_streaming, member.error.is_some())
        };
        (self.leader, self.tip, self.gaps, Vec::from_iter(self.all.iter().map(outline)))
    }

    fn heard(&self) -> Vec<bool> {
        (0..self.all.len()).map(|member| self.is_heard(member)).collect()
    }

    fn judge_health(&mut self, now: Instant) {
        for member in &mut self.all {
            let Some(info) = &member.info else { continue };
            let ids =
                |group: &GroupInfo| group.members.iter().map(|member| member.id.clone()).collect();
            member.membership = info.group.as_ref().map(|group| (info.network.clone(), ids(group)));
        }
        let named = Vec::from_iter(self.all.iter().filter_map(|member| member.membership.clone()));
        let addresses = self.all.len();
        for member in &mut self.all {
            let votes =
                named.iter().filter(|other| Some(*other) == member.membership.as_ref()).count();
            let is_ours = 2 * votes > named.len();
            let lags = member.off_tip_since.is_some_and(|since| now > since + self.lag);
            member.health = match (&member.info, member.group().filter(|_| is_ours)) {
                (None, _) => Health::Down,
                (_, None) => Health::Foreign,
                _ if 2 * votes < addresses => Health::Unconfirmed,
                (Some(info), _) if !info.ready => Health::Starting,
                (Some(info), Some(group)) => match group.role {
                    MemberRole::Recovering | MemberRole::CatchingUp => Health::Recovering,
                    _ if lags => Health::OffTip,
                    _ if group.leader.is_none() || group.trouble.is_some() => Health::Adrift,
                    _ if info.may_be_stale => Health::Adrift,
                    _ => Health::InStep,
                },
            };
            member.in_step_at = match member.health {
                Health::InStep => Some(now),
                Health::Adrift => member.in_step_at,
                _ => None,
            };
        }
    }

    /// One that has been deposed may not know it yet, but its successor has a higher term.
    fn choose_leader(&mut self, now: Instant) {
        let up = self.all.iter().enumerate().filter(|(_, member)| member.is_trusted());
        let groups = Vec::from_iter(up.filter_map(|(at, member)| Some((at, member.group()?))));
        let leading = groups.iter().filter(|(_, group)| group.role == MemberRole::Leader);
        let best = leading.max_by_key(|(at, group)| (group.term, self.is_leader(*at)));
        // Members that have all been emptied begin another log.
        if let Some((_, group)) = best.filter(|(_, group)| group.id != self.log_id) {
            (self.log_id, self.committed) = (group.id.clone(), 0);
        }
        let alike =
            groups.iter().filter(|(_, group)| self.log_id.is_none() || group.id == self.log_id);
        self.committed = alike.map(|(_, group)| group.committed).fold(self.committed, u64::max);
        self.leader = best.map(|&(member, group)| Leader { member, term: group.term });
        self.leaderless_since = self.leader.is_none().then(|| self.leaderless_since.unwrap_or(now));
    }

    /// Returns whether the tip has moved.
    fn choose_tip(&mut self, now: Instant) -> bool {
        let tips = self.all.iter().enumerate().filter_map(|(at, member)| Some((at, member.tip()?)));
        // On a tie a leader must last before it is followed, since it may have been deposed.
        let leads = |at: usize, tip| {
            self.is_leader(at) && (!self.is_tied_with(tip) || self.all[at].health == Health::OffTip)
        };
        let best = tips
            .filter(|(_, tip)| tip.chainwork >= self.shown_work)
            .max_by_key(|&(at, tip)| (leads(at, tip), tip.chainwork, Some(tip) == self.tip));
        let tip = best.map(|(_, tip)| tip).or(self.tip);
        for member in &mut self.all {
            // One that is ahead of the leader has only been quicker.
            let lags =
                |own: Tip| tip.is_some_and(|tip| own != tip && own.chainwork <= tip.chainwork);
            let since = member.off_tip_since.unwrap_or(now);
            member.off_tip_since = member.tip().is_some_and(lags).then_some(since);
        }
        std::mem::replace(&mut self.tip, tip) != tip
    }

    /// Nothing is missed while some member is heard throughout. But one that was never heard on the old
    /// tip has nothing of it to undo, and so takes back nothing that was told.
    fn count_gaps(&mut self, was_heard: &[bool], has_moved: bool) {
        let (is_heard, members) = (self.heard(), 0..self.all.len());
        let goes_on = members.clone().any(|at| was_heard[at] && is_heard[at]);
        let tells = |at: usize| is_heard[at] && self.all[at].was_heard_on_tip && self.is_on_tip(at);
        let has_jumped = has_moved && !members.clone().any(tells);
        self.gaps += u64::from(has_jumped || !goes_on && was_heard != is_heard);
        for at in members {
            let was_there = self.is_on_tip(at) || self.all[at].was_heard_on_tip && !has_moved;
            self.all[at].was_heard_on_tip = was_there && is_heard[at];
        }
    }
}
