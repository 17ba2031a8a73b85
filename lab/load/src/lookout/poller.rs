//! Asks one builder, again and again, about the subjects that are due.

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

/// One question to a builder.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Round {
    pub(super) poll: Poll,
    number: u64,
    /// A builder that answers seldom is asked about everything each time.
    is_slow: bool,
}

impl Round {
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
}

impl<'a> Poller<'a> {
    pub(super) fn new(run: &'a Run, node: usize, period: Duration) -> Self {
        let mut ticks = tokio::time::interval(period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        Self { run, node, view: BuilderView::default(), ticks, rounds: 0, is_slow: false }
    }

    /// The next round that is answered, with the answer for each subject that it covers.
    pub(super) async fn next(
        &mut self,
        subjects: impl Fn() -> Vec<Packages>,
    ) -> (Round, Vec<(u64, Holds)>) {
        let node = &self.run.nodes[self.node];
        loop {
            self.ticks.tick().await;
            let asked_us = self.run.now_us();
            let poll = Poll { asked_us, answered_us: asked_us };
            let mut round = Round { poll, number: self.rounds, is_slow: self.is_slow };
            self.rounds += 1;
            let due = Vec::from_iter(subjects().into_iter().filter(|it| round.covers(it)));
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
            let answer = |packages: Packages| {
                (packages[0].id, answers.as_mut().map(|all| all.take(packages.len()).collect()))
            };
            return (round, due.into_iter().map(answer).collect());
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
