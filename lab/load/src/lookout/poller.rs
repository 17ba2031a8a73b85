//! Asks one builder, again and again, about the subjects that are due.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use ferro_launcher::Process;
use ferro_measure::Poll;
use ferro_rpc::client::{CallError, RpcError};
use serde::{Deserialize, Serialize};
use tokio::time::{Interval, MissedTickBehavior};

use crate::Run;
use crate::watcher::{BuilderView, Watched};

/// What one rescue wants to hear about. Each has the number of the subject as its id.
pub(super) type Packages = Vec<Arc<Watched>>;
/// Whether a builder holds each package of a subject, in its pool or its chain. Absent if it is dead.
pub(super) type Holds = Option<Vec<bool>>;
/// A round, and each subject whose answer it has changed: its number, the last poll that gave the old answer, and the new.
pub(super) type News = (Round, Vec<(u64, Option<Poll>, Holds)>);

/// One question to a builder.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Round {
    pub(super) poll: Poll,
    number: u64,
    /// A builder that answers seldom is asked about everything each time.
    is_slow: bool,
}

/// A builder's last round, and the last that asked about everything.
#[derive(Clone, Copy, Default)]
pub(super) struct LastRounds([Option<Round>; 2]);

impl LastRounds {
    pub(super) fn note(&mut self, round: Round) {
        self.0 = [Some(round), Some(round).filter(Round::is_whole).or(self.0[1])];
    }

    pub(super) fn last_about(&self, subject: &Packages) -> Option<Poll> {
        self.0.iter().flatten().find(|round| round.covers(subject)).map(|round| round.poll)
    }
}

impl Round {
    fn is_whole(&self) -> bool {
        self.is_slow || Watched::are_all_due(self.number)
    }

    pub(super) fn covers(&self, subject: &Packages) -> bool {
        let (subject, asked_us) = (&subject[0], self.poll.asked_us);
        subject.from_us <= asked_us && (self.is_slow || subject.is_due(asked_us, self.number))
    }
}

pub(super) struct Poller<'a> {
    run: &'a Run,
    node: usize,
    view: BuilderView,
    ticks: Interval,
    rounds: u64,
    is_slow: bool,
    /// The last answer about each subject, by its number and when it is due.
    told: HashMap<(u64, u64), (Holds, Poll)>,
}

impl<'a> Poller<'a> {
    pub(super) fn new(run: &'a Run, node: usize, period: Duration) -> Self {
        let mut ticks = tokio::time::interval(period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (view, told) = Default::default();
        Self { run, node, view, ticks, rounds: 0, is_slow: false, told }
    }

    /// The next round that is answered. `subjects` gives those that a round covers.
    pub(super) async fn next(&mut self, subjects: impl Fn(Round) -> Vec<Packages>) -> News {
        let node = &self.run.nodes[self.node];
        loop {
            self.ticks.tick().await;
            let asked_us = self.run.now_us();
            let poll = Poll { asked_us, answered_us: asked_us };
            let mut round = Round { poll, number: self.rounds, is_slow: self.is_slow };
            self.rounds += 1;
            let due = subjects(round);
            if due.is_empty() {
                continue;
            }
            // Only death takes a builder out of the count: one that is slow or deaf lacks the package.
            let mut answers = match self.view.poll(&node.client, &due.concat()).await {
                Ok(answers) => Some(answers.into_iter()),
                Err(error) if node.process.map_or(shows_death(&error), Process::is_gone) => None,
                Err(_) => continue,
            };
            round.poll.answered_us = self.run.now_us();
            let took = Duration::from_micros(round.poll.answered_us - asked_us);
            self.is_slow = took > 10 * self.ticks.period();
            let mut changes = Vec::new();
            for packages in due {
                let Watched { id, scheduled_us, .. } = *packages[0];
                let holds = answers.as_mut().map(|all| all.take(packages.len()).collect());
                let last = self.told.insert((id, scheduled_us), (holds.clone(), round.poll));
                // The first answer from when a subject is due is always news, since a comeback counts from then.
                let is_known = last.as_ref().is_some_and(|(told, poll)| {
                    *told == holds && (poll.asked_us < scheduled_us) == (asked_us < scheduled_us)
                });
                if !is_known {
                    changes.push((id, last.map(|(_, poll)| poll), holds));
                }
            }
            if round.is_whole() {
                self.told.retain(|_, (_, poll)| poll.asked_us == asked_us);
            }
            return (round, changes);
        }
    }
}

/// For a builder on another machine: its port is closed, or it has not caught up after a restart.
fn shows_death(error: &CallError) -> bool {
    match error {
        CallError::PortClosed(_) => true,
        CallError::Rpc(error) => error.code == RpcError::WARMING_UP,
        _ => false,
    }
}
