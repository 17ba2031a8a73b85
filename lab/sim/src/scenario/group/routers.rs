//! Two routers, which keep the gateway's rules without its sockets, and the history of what wallets saw.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_check::gateway::history::Entry;
use ferro_check::gateway::shared::{Answer, Ask, Exchange, Server};
use ferro_node::{
    AbandonError, BatchId, Call, CallId, GroupRole, LadderVerdict, Node, Reply, Routing, SavedReply,
};
use ferro_wire::Moment;
use rand::seq::IteratorRandom;

use super::channel::Channel;
use crate::stage::Stage;

pub(super) const ROUTERS: usize = 2;
const PARK_AFTER: Duration = Duration::from_millis(100);
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);
/// A leader that has not answered by then is not the only one that is asked.
const TRY_ANOTHER_AFTER: Duration = Duration::from_millis(400);
const PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Routers {
    pub(super) channels: Vec<Channel>,
    /// The highest committed index that each knows.
    pub(super) committed: [u64; ROUTERS],
    /// Routers, each with a member that it cannot reach.
    pub(super) cuts: BTreeSet<(usize, usize)>,
    /// What each sends before this moment arrives only then, as when TCP sends it again.
    pub(super) held_until: [Moment; ROUTERS],
    pub(super) history: Vec<Entry>,
    /// The channels of submissions that got no verdict, with the members that parked each, and when.
    pub(super) parked: Vec<(usize, Vec<(usize, Moment)>)>,
    /// When a request to park last reached a member, by the channel, the record and the member.
    pub(super) asked_to_park: BTreeMap<(usize, u8, usize), Moment>,
    jobs: BTreeMap<u64, Job>,
    jobs_begun: u64,
    tries: BTreeMap<CallId, Try>,
}

/// A wallet's call, until it has its answer.
struct Job {
    router: usize,
    channel: usize,
    ask: Ask,
    /// Its first try goes in this batch.
    batch: Option<BatchId>,
    began: Moment,
    after: u64,
    next_try: Moment,
    tries_under_way: usize,
    is_in_doubt: bool,
    asked_to_park: BTreeSet<usize>,
    parked_at: Vec<(usize, Moment)>,
    /// A refusal, which stands if no other try may have landed.
    refusal: Option<Answer>,
}

#[derive(Clone, Copy)]
struct Try {
    job: u64,
    is_parked: bool,
    /// The member, and which of its runs was called.
    callee: (usize, u32),
}

impl Job {
    fn is_change(&self) -> bool {
        self.ask.effects() != (0, 0)
    }

    fn may_have_landed(&self) -> bool {
        self.is_change() && (self.is_in_doubt || self.tries_under_way > 0)
    }
}

impl Routers {
    pub(super) fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Whether the members have answered every request, even those that the routers have given up on.
    pub(super) fn are_members_done(&self, stage: &Stage) -> bool {
        let mut callees = self.tries.values().map(|attempt| attempt.callee);
        callees.all(|(member, life)| stage.network.world.host(member).life() > life)
    }

    /// The calls on a channel that have had no answer yet.
    pub(super) fn open_calls(&self, channel: usize) -> impl Iterator<Item = Ask> {
        self.jobs.values().filter(move |job| job.channel == channel).map(|job| job.ask)
    }

    /// And those that have.
    pub(super) fn exchanges(&self, channel: usize) -> impl Iterator<Item = &Exchange> {
        self.history.iter().filter_map(move |entry| match entry {
            Entry::Exchange(exchange) if exchange.channel as usize == channel => Some(exchange),
            _ => None,
        })
    }

    pub(super) fn open_channel(&mut self, channel: Channel) -> usize {
        self.channels.push(channel);
        self.channels.len() - 1
    }

    /// Makes one call after the storm, and runs the world until it has its answer.
    pub(super) fn call(&mut self, stage: &mut Stage, channel: usize, ask: Ask) -> Answer {
        self.begin(0, channel, ask, stage.network.world.now());
        while !self.is_idle() {
            self.step(stage);
            for (host, id, reply) in stage.step() {
                self.handle_reply(stage, host, id, &reply);
            }
        }
        self.exchanges(channel).last().expect("it has been answered").calls[0].1.clone()
    }

    pub(super) fn begin(&mut self, router: usize, channel: usize, ask: Ask, now: Moment) {
        if let Ask::Submit(record) | Ask::Keep(record) = ask {
            self.channels[channel].sent = self.channels[channel].sent.max(record + 1);
        }
        self.jobs_begun += 1;
        let job = Job {
            router,
            channel,
            ask,
            batch: None,
            began: now,
            after: 0,
            next_try: now,
            tries_under_way: 0,
            is_in_doubt: false,
            asked_to_park: BTreeSet::new(),
            parked_at: Vec::new(),
            refusal: None,
        };
        self.jobs.insert(self.jobs_begun, job);
    }

    pub(super) fn begin_batch(
        &mut self,
        router: usize,
        channel: usize,
        asks: [Ask; 2],
        now: Moment,
    ) {
        let batch = Some(BatchId(self.jobs_begun));
        for ask in asks {
            self.begin(router, channel, ask, now);
            self.jobs.entry(self.jobs_begun).and_modify(|job| job.batch = batch);
        }
    }

    pub(super) fn step(&mut self, stage: &mut Stage) {
        let now = stage.network.world.now();
        for number in Vec::from_iter(self.jobs.keys().copied()) {
            let job = self.jobs.get_mut(&number).expect("it is open");
            if now >= job.began + GIVE_UP_AFTER || job.refusal.is_some() && job.tries_under_way == 0
            {
                let answer = job.refusal.take().unwrap_or(Answer::NotReady);
                let answer = if job.may_have_landed() { Answer::InDoubt } else { answer };
                self.finish(number, answer, now);
                continue;
            } else if job.refusal.is_some() {
                continue;
            }
            let reachable = Vec::from_iter(
                stage
                    .network
                    .members()
                    .filter(|member| !self.cuts.contains(&(job.router, *member))),
            );
            let mut due = Vec::new();
            // A leader that is frozen or cut off still says that it leads.
            let leads = |member: &&usize| {
                role_of(stage.network.world.host(**member).node()) == Some(GroupRole::Leader)
            };
            if now >= job.next_try
                && let Some(leader) = Vec::from_iter(reachable.iter().filter(leads))
                    .into_iter()
                    .choose(&mut stage.rng)
            {
                job.next_try = now + TRY_ANOTHER_AFTER;
                due.push((*leader, false));
            }
            if matches!(job.ask, Ask::Submit(_)) && now >= job.began + PARK_AFTER {
                let running = reachable
                    .iter()
                    .filter(|member| stage.network.world.host(**member).node().is_some());
                due.extend(
                    running
                        .filter(|member| job.asked_to_park.insert(**member))
                        .map(|member| (*member, true)),
                );
            }
            due.into_iter().for_each(|(member, is_parked)| {
                let callee = (member, stage.network.world.host(member).life());
                self.send(stage, member, Try { job: number, is_parked, callee })
            });
        }
    }

    fn send(&mut self, stage: &mut Stage, member: usize, attempt: Try) {
        let job = self.jobs.get_mut(&attempt.job).expect("it is open");
        // While an earlier try may have landed, the same `after` lets the log void a second effect.
        if !job.may_have_landed() {
            job.after = job.after.max(self.committed[job.router]);
        }
        let routing = Routing { after: job.after, is_parked: attempt.is_parked };
        let call = match self.channels[job.channel].call(job.ask).filter(|_| job.is_change()) {
            Some(call) => Call::Routed(routing, Box::new(call)),
            None => Call::ReadBarrier,
        };
        let call = match job.batch.take_if(|_| !attempt.is_parked) {
            Some(batch) => Call::Batched(batch, Box::new(call)),
            None => call,
        };
        job.tries_under_way += 1;
        let arrives_at = self.held_until[job.router].max(stage.network.world.now());
        if let (Ask::Submit(record), true) = (job.ask, attempt.is_parked) {
            let last = self.asked_to_park.entry((job.channel, record, member)).or_default();
            *last = arrives_at.max(*last);
        }
        self.tries.insert(stage.call_later(arrives_at, member, call), attempt);
    }

    pub(super) fn handle_reply(
        &mut self,
        stage: &mut Stage,
        member: usize,
        id: CallId,
        reply: &Reply,
    ) {
        let Some(attempt) = self.tries.remove(&id) else { return };
        let Some(job) = self.jobs.get_mut(&attempt.job) else { return };
        let (now, node) = (stage.network.world.now(), stage.network.world.host(member).node());
        let Some(node) = node.filter(|_| !self.cuts.contains(&(job.router, member))) else {
            return;
        };
        self.committed[job.router] = self.committed[job.router].max(node.committed());
        job.tries_under_way -= 1;
        if !attempt.is_parked {
            job.next_try = now + PAUSE;
        }
        let channel = &self.channels[job.channel];
        let answer = match reply {
            Reply::Done if let Some(call) = channel.call(job.ask) => {
                (job.tries_under_way, job.next_try) =
                    (job.tries_under_way + 1, now + TRY_ANOTHER_AFTER);
                self.tries.insert(stage.call(member, call), attempt);
                return;
            }
            Reply::Done => match channel.listed_by(node) {
                Some(records) => Answer::Found(records),
                None => return,
            },
            Reply::PackageStatus(None) => Answer::NotFound,
            Reply::PackageStatus(Some(status)) => channel
                .record_of(&status.txids)
                .map_or(Answer::Unsure, |record| Answer::Found(vec![record])),
            Reply::Saved(SavedReply::Judged(Ok(_)))
            | Reply::Saved(SavedReply::Ladder(Ok(LadderVerdict { verdict: Ok(_), .. })))
            | Reply::Saved(SavedReply::Watching(Ok(_)))
            | Reply::Saved(SavedReply::Abandoned(Ok(()))) => Answer::Done,
            Reply::Saved(SavedReply::Behind(_)) => Answer::Committed,
            Reply::Saved(SavedReply::Judged(Err(refusal)))
            | Reply::Saved(SavedReply::Ladder(Ok(LadderVerdict {
                verdict: Err(refusal), ..
            }))) => {
                if !attempt.is_parked {
                    // The judge knows only wallets' rivals. A reorganization can pool the channel's conflict.
                    let is_beaten =
                        channel.trigger().is_some_and(|tx| refusal.conflicts == [tx.txid()]);
                    let reason = if is_beaten { "conflict" } else { refusal.reason.as_str() };
                    job.refusal = Some(Answer::Refused(reason.into()));
                }
                return;
            }
            // A submission that has landed and not been ended is only repeated.
            Reply::Saved(SavedReply::Void { committed, has_ended })
                if !job.may_have_landed() || !has_ended && matches!(job.ask, Ask::Submit(_)) =>
            {
                job.after = job.after.max(*committed);
                job.asked_to_park.remove(&member);
                return;
            }
            Reply::Saved(SavedReply::Void { .. }) if !attempt.is_parked => Answer::InDoubt,
            Reply::Saved(SavedReply::Void { .. })
            | Reply::Saved(SavedReply::NotLeader)
            | Reply::NotReady(_)
            | Reply::Incomplete(_)
            | Reply::LeftOut(_)
            | Reply::Saved(SavedReply::Abandoned(Err(AbandonError::Storage(_))))
            | Reply::Saved(SavedReply::StorageFailed(_)) => return,
            Reply::Saved(SavedReply::Parked)
            | Reply::Saved(SavedReply::Undecided)
            | Reply::Saved(SavedReply::InDoubt(_)) => {
                job.parked_at.extend(
                    matches!(reply, Reply::Saved(SavedReply::Parked)).then_some((member, now)),
                );
                return job.is_in_doubt = true;
            }
            other => Answer::Nonsense(format!("{other:?}")),
        };
        self.finish(attempt.job, answer, now);
    }

    fn finish(&mut self, number: u64, answer: Answer, now: Moment) {
        let job = self.jobs.remove(&number).expect("it is open");
        if let (Ask::Submit(_), Answer::InDoubt) = (job.ask, &answer) {
            self.parked.push((job.channel, job.parked_at));
        }
        self.history.push(Entry::Exchange(Exchange {
            channel: job.channel as u32,
            server: Server::Gateway(job.router),
            sent_us: job.began.as_micros(),
            answered_us: now.as_micros(),
            calls: vec![(job.ask, answer)],
        }));
    }
}

pub(super) fn role_of(node: Option<&Node>) -> Option<GroupRole> {
    Some(node?.group()?.role)
}
