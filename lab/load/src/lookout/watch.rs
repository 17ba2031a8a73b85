//! Works out one rescue's times from the builders' answers about it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_launcher::NodeEntry;
use ferro_measure::{Arrivals, Comeback, PROMISED_S, Poll, Return, quorum};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::poller::{Holds, Packages};
use super::{Lookout, PATIENCE};
use crate::stages::Timeline;

/// The first and the longest wait for rounds that confirm an answer. No time depends on them.
const CONFIRMATION_GAPS: [Duration; 2] = [Duration::from_millis(5), Duration::from_secs(1)];

/// The sightings of one subject. Dropping it ends the polling.
pub(crate) struct Watch {
    lookout: Lookout,
    packages: Packages,
    pub(super) news: mpsc::UnboundedReceiver<Sighting>,
    unread: VecDeque<Sighting>,
    /// Each builder's latest.
    answers: Vec<Option<Answer>>,
    gap: Duration,
}

/// One builder's answer about one subject.
pub(super) struct Sighting {
    pub(super) builder: usize,
    pub(super) poll: Poll,
    pub(super) holds: Holds,
    /// The last poll that gave the answer before this one.
    pub(super) before: Option<Poll>,
}

#[derive(Clone)]
struct Answer {
    holds: Holds,
    since_us: u64,
    /// The last poll that is known to have given it.
    last: Poll,
}

/// The builders that lacked a rescue when its watch ended, or got it late.
#[derive(Clone, Debug, Default)]
pub(crate) struct Laggards(Vec<(usize, Lag)>);

#[derive(Clone, Copy, Debug)]
enum Lag {
    Silent,
    Dead,
    Lacks,
    /// The seconds until it had it.
    Late(f64),
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.lookout.close(self.packages[0].id);
    }
}

impl Watch {
    pub(super) fn new(
        lookout: Lookout,
        packages: Packages,
        news: mpsc::UnboundedReceiver<Sighting>,
    ) -> Self {
        let (unread, answers) = (VecDeque::new(), vec![None; lookout.run.setup.builders]);
        Self { lookout, packages, news, unread, answers, gap: CONFIRMATION_GAPS[0] }
    }

    /// Times a rescue whose `submission` ends with its acknowledgement.
    pub(crate) async fn timeline(
        self,
        due: Instant,
        left_out: &[usize],
        submission: impl Future<Output = ()>,
    ) -> (Timeline, Laggards) {
        let acknowledgement =
            async { timeout_at(due + PATIENCE, submission).await.map(|()| due.elapsed()) };
        let (acknowledged, (timeline, laggards)) =
            tokio::join!(acknowledgement, self.arrival(due, left_out));
        let acknowledged_s = acknowledged.map_or(f64::INFINITY, |time| time.as_secs_f64());
        (Timeline { acknowledged_s, ..timeline }, laggards)
    }

    /// Waits until 95% of the builders that are not `left_out` hold any of the packages at once.
    pub(crate) async fn arrival(
        mut self,
        due: Instant,
        left_out: &[usize],
    ) -> (Timeline, Laggards) {
        let (builders, due_us) = (self.answers.len(), self.lookout.micros(due));
        let mut arrivals = Arrivals::new(builders);
        arrivals.watch(0);
        let mut is_awaited = vec![true; builders];
        for builder in left_out {
            arrivals.set_running(*builder, false, 0);
            is_awaited[*builder] = false;
        }
        let mut is_counted = is_awaited.clone();
        // When each poll that found it was answered, and asked.
        let mut finds_us = BTreeMap::new();
        let mut timeline = Timeline::NEVER;
        loop {
            let awaited = is_awaited.iter().filter(|is_awaited| **is_awaited).count();
            let is_near = awaited + quorum(builders) <= builders;
            let Some(Sighting { builder, poll, holds, .. }) =
                self.next_before(due + PATIENCE, is_near).await
            else {
                break;
            };
            let is_held = holds.map(|holds| holds.contains(&true));
            is_counted[builder] &= is_held.is_some();
            is_awaited[builder] = is_counted[builder] && is_held == Some(false);
            let Some(is_held) = is_held else {
                arrivals.set_running(builder, false, poll.answered_us);
                continue;
            };
            if is_held && arrivals.is_lacking(0, builder) {
                self.lookout.run.trace.note_shown((true, self.packages[0].id), builder, poll);
            }
            if is_held {
                finds_us.insert(poll.answered_us, poll.asked_us);
                let found_s = seconds_between(due_us, poll.answered_us);
                timeline.first_builder_s = timeline.first_builder_s.min(found_s);
            }
            if let Some(at_us) = arrivals.observe(0, builder, is_held, poll) {
                timeline.arrived_s = seconds_between(due_us, at_us);
                timeline.poll_s = seconds_between(*finds_us.get(&at_us).unwrap_or(&at_us), at_us);
                break;
            }
        }
        (timeline, self.laggards(due_us, left_out, |holds| holds.contains(&true)))
    }

    /// For a watch on a rescue and its displacer, which is withdrawn at `withdrawn`. Ends when 95%
    /// of the builders that are not `left_out` hold the rescue after that. The displacer should have left them
    /// by `gone_by`.
    pub(crate) async fn comeback(
        mut self,
        withdrawn: Instant,
        gone_by: Instant,
        left_out: &[usize],
    ) -> (Return, Laggards) {
        let (now_us, withdrawn_us) = (self.lookout.run.now_us(), self.lookout.micros(withdrawn));
        let mut comeback = Comeback::new(self.answers.len(), now_us, withdrawn_us);
        left_out.iter().for_each(|builder| comeback.remove_builder(*builder));
        while comeback.result().is_none()
            && let Some(Sighting { builder, poll, holds, .. }) =
                self.next_before(gone_by + PATIENCE, false).await
        {
            match holds.as_deref() {
                Some(&[rescue, displacer]) => comeback.observe(builder, rescue, displacer, poll),
                _ => comeback.remove_builder(builder),
            }
        }
        let laggards = self.laggards(withdrawn_us, left_out, |holds| holds[0]);
        (comeback.result().unwrap_or(Return::NEVER), laggards)
    }

    /// The next answer that a builder first gave before `deadline`, however late a post brings it.
    /// One that has not changed is repeated just before it does, and sooner only if it `wants_confirmations`.
    async fn next_before(
        &mut self,
        deadline: Instant,
        wants_confirmations: bool,
    ) -> Option<Sighting> {
        let (deadline_us, last_call) = (self.lookout.micros(deadline), deadline + self.lookout.lag);
        loop {
            if wants_confirmations && let Some((builder, poll)) = self.confirmation(deadline_us) {
                return self.repeat(builder, poll, deadline_us);
            }
            if let Some(mut sighting) = self.unread.pop_front() {
                let Sighting { builder, poll, .. } = sighting;
                let before = sighting.before.take();
                if let Some(repeat) = before.and_then(|it| self.repeat(builder, it, deadline_us)) {
                    self.unread.push_front(sighting);
                    return Some(repeat);
                }
                let (holds, since_us) = (sighting.holds.clone(), poll.answered_us);
                self.answers[builder] = Some(Answer { holds, since_us, last: poll });
                if since_us < deadline_us {
                    return Some(sighting);
                }
                continue;
            }
            let now = Instant::now();
            if now >= last_call {
                return None;
            }
            let until = if wants_confirmations { last_call.min(now + self.gap) } else { last_call };
            match timeout_at(until, self.news.recv()).await {
                Ok(sighting) => self.unread.push_back(sighting?),
                Err(_) => self.gap = (2 * self.gap).min(CONFIRMATION_GAPS[1]),
            }
        }
    }

    /// A round by which an answer still stood, for a builder that has not been seen since the last change at any.
    /// The oldest answers come first, since they prove the earliest arrival.
    fn confirmation(&mut self, deadline_us: u64) -> Option<(usize, Poll)> {
        // A round is noted after its changes are sent, so the order of these two misses none.
        let rounds = self.lookout.rounds().clone();
        self.unread.extend(std::iter::from_fn(|| self.news.try_recv().ok()));
        let answers = self.answers.iter().enumerate().filter_map(|(builder, answer)| {
            Some((builder, answer.as_ref().filter(|answer| answer.since_us < deadline_us)?))
        });
        let changed_us = answers.clone().map(|(_, answer)| answer.since_us).max()?;
        let unseen = answers.filter(|(_, answer)| answer.last.asked_us < changed_us);
        let confirmed = unseen.filter_map(|(builder, answer)| {
            let poll = match self.unread.iter().find(|next| next.builder == builder) {
                Some(next) => next.before?,
                None => rounds[builder].last_about(&self.packages)?,
            };
            (poll.asked_us > answer.last.asked_us).then_some((answer.since_us, builder, poll))
        });
        confirmed.min_by_key(|(since_us, ..)| *since_us).map(|(_, builder, poll)| (builder, poll))
    }

    /// The builder's latest answer, as `poll` gave it again.
    fn repeat(&mut self, builder: usize, poll: Poll, deadline_us: u64) -> Option<Sighting> {
        let answer = self.answers[builder].as_mut()?;
        answer.last = poll;
        let sighting = Sighting { builder, poll, holds: answer.holds.clone(), before: None };
        (answer.since_us < deadline_us).then_some(sighting)
    }

    fn laggards(&self, due_us: u64, left_out: &[usize], is_held: fn(&[bool]) -> bool) -> Laggards {
        let lag = |answer: &Option<Answer>| match answer {
            None => Some(Lag::Silent),
            Some(Answer { holds: None, .. }) => Some(Lag::Dead),
            Some(Answer { holds: Some(holds), .. }) if !is_held(holds) => Some(Lag::Lacks),
            Some(Answer { since_us, .. }) => {
                let after_s = seconds_between(due_us, *since_us);
                (after_s > PROMISED_S).then_some(Lag::Late(after_s))
            }
        };
        let counted = self.answers.iter().enumerate().filter(|(it, _)| !left_out.contains(it));
        Laggards(counted.filter_map(|(builder, answer)| Some((builder, lag(answer)?))).collect())
    }
}

impl Laggards {
    /// For a log. The builders come first among `nodes`.
    pub(crate) fn named(&self, nodes: &[NodeEntry]) -> String {
        let describe = |(builder, lag): &(usize, Lag)| {
            let name = &nodes[*builder].name;
            match lag {
                Lag::Silent => format!("{name} (no answer)"),
                Lag::Dead => format!("{name} (dead)"),
                Lag::Lacks => name.clone(),
                Lag::Late(after_s) => format!("{name} (until {after_s:.1} s)"),
            }
        };
        format!("[{}]", Vec::from_iter(self.0.iter().map(describe)).join(", "))
    }
}

fn seconds_between(from_us: u64, to_us: u64) -> f64 {
    to_us.saturating_sub(from_us) as f64 / 1e6
}
