//! Polls every builder for the packages that are being timed, and works out their times.
//!
//! A poll shows a builder at some moment between the question and the answer. Every time here is
//! rounded against the network, so it can be too long by a gap between polls and never too short.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ferro_chain::Tx;
use ferro_launcher::Process;
use ferro_measure::{Arrivals, Comeback, Poll, Return};
use ferro_rpc::client::{CallError, RpcError};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, timeout_at};

use crate::Run;
use crate::stages::Timeline;
use crate::watcher::{BuilderView, Watched};

/// A rescue that has not arrived after this long counts as never arriving.
pub(super) const PATIENCE: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub(super) struct Lookout {
    run: Arc<Run>,
    subjects: Arc<Mutex<BTreeMap<u64, Subject>>>,
}

/// Some packages that one rescue wants to hear about.
#[derive(Clone)]
struct Subject {
    packages: Vec<Arc<Watched>>,
    news: mpsc::UnboundedSender<Sighting>,
}

/// One builder's answer about one subject.
struct Sighting {
    builder: usize,
    poll: Poll,
    /// Whether it holds each package, in its pool or its chain. Absent if the builder is dead.
    holds: Option<Vec<bool>>,
}

/// The sightings of one subject. Dropping it ends the polling.
pub(super) struct Watch {
    run: Arc<Run>,
    news: mpsc::UnboundedReceiver<Sighting>,
}

impl Lookout {
    pub(super) fn start(run: &Arc<Run>, period: Duration, tasks: &mut JoinSet<()>) -> Self {
        let lookout = Self { run: run.clone(), subjects: Arc::default() };
        (0..run.setup.builders)
            .for_each(|builder| _ = tasks.spawn(lookout.clone().poll(builder, period)));
        lookout
    }

    /// Starts to ask about `packages`, under a number that no other subject has. They are asked
    /// about most often until a little after `due`.
    pub(super) fn watch(&self, number: u64, due: Instant, packages: &[&[Tx]]) -> Watch {
        let due_us = (due - self.run.start).as_micros() as u64;
        let watched = |txs: &&[Tx]| Arc::new(Watched::of(number, due_us, txs));
        let (sender, news) = mpsc::unbounded_channel();
        let subject = Subject { packages: packages.iter().map(watched).collect(), news: sender };
        self.subjects().insert(number, subject);
        Watch { run: self.run.clone(), news }
    }

    async fn poll(self, builder: usize, period: Duration) {
        let (node, mut view) = (&self.run.nodes[builder], BuilderView::default());
        let mut ticks = tokio::time::interval(period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut is_slow = false;
        for round in 0.. {
            ticks.tick().await;
            let asked_us = self.run.now_us();
            let due: Vec<Subject> = {
                let mut subjects = self.subjects();
                subjects.retain(|_, subject| !subject.news.is_closed());
                // A builder that answers seldom is asked about everything each time.
                let is_due =
                    |subject: &&Subject| is_slow || subject.packages[0].is_due(asked_us, round);
                subjects.values().filter(is_due).cloned().collect()
            };
            let packages: Vec<_> =
                due.iter().flat_map(|subject| subject.packages.clone()).collect();
            if packages.is_empty() {
                continue;
            }
            // Only death takes a builder out of the count: one that is slow or deaf lacks the package.
            let mut answers = match view.poll(&node.client, &packages).await {
                Ok(answers) => Some(answers.into_iter()),
                Err(error) if node.process.map_or(shows_death(&error), Process::is_gone) => None,
                Err(_) => continue,
            };
            let poll = Poll { asked_us, answered_us: self.run.now_us() };
            is_slow = u128::from(poll.answered_us - asked_us) > 10 * period.as_micros();
            for Subject { packages, news } in due {
                let holds = answers.as_mut().map(|all| all.take(packages.len()).collect());
                _ = news.send(Sighting { builder, poll, holds });
            }
        }
    }

    fn subjects(&self) -> MutexGuard<'_, BTreeMap<u64, Subject>> {
        self.subjects.lock().expect("no task panics while it holds the subjects")
    }
}

impl Watch {
    /// Times a rescue whose `submission` ends with its acknowledgement.
    pub(super) async fn timeline(
        self,
        due: Instant,
        left_out: &[usize],
        submission: impl Future<Output = ()>,
    ) -> Timeline {
        let acknowledgement =
            async { timeout_at(due + PATIENCE, submission).await.map(|()| due.elapsed()) };
        let (acknowledged, timeline) = tokio::join!(acknowledgement, self.arrival(due, left_out));
        Timeline {
            acknowledged_s: acknowledged.map_or(f64::INFINITY, |time| time.as_secs_f64()),
            ..timeline
        }
    }

    /// Waits until 95% of the builders that are not `left_out` hold any of the packages at once.
    pub(super) async fn arrival(mut self, due: Instant, left_out: &[usize]) -> Timeline {
        let mut arrivals = Arrivals::new(self.run.setup.builders);
        arrivals.watch(0);
        left_out.iter().for_each(|builder| arrivals.set_running(*builder, false, 0));
        // When each poll that found it was answered, and asked.
        let mut finds_us = BTreeMap::new();
        let mut timeline = Timeline::NEVER;
        while let Some(Sighting { builder, poll, holds }) = self.next_before(due + PATIENCE).await {
            let Some(is_held) = holds.map(|holds| holds.contains(&true)) else {
                arrivals.set_running(builder, false, poll.answered_us);
                continue;
            };
            if is_held {
                finds_us.insert(poll.answered_us, poll.asked_us);
                let found_s = seconds_between(self.micros(due), poll.answered_us);
                timeline.first_builder_s = timeline.first_builder_s.min(found_s);
            }
            if let Some(at_us) = arrivals.observe(0, builder, is_held, poll) {
                timeline.arrived_s = seconds_between(self.micros(due), at_us);
                timeline.poll_s = seconds_between(*finds_us.get(&at_us).unwrap_or(&at_us), at_us);
                break;
            }
        }
        timeline
    }

    /// For a watch on a rescue and its displacer, which is withdrawn at `withdrawn`. Ends when 95%
    /// of the builders that are not `left_out` hold the rescue after that. The displacer should have left them
    /// by `gone_by`.
    pub(super) async fn comeback(
        mut self,
        withdrawn: Instant,
        gone_by: Instant,
        left_out: &[usize],
    ) -> Return {
        let builders = self.run.setup.builders;
        let mut comeback = Comeback::new(builders, self.run.now_us(), self.micros(withdrawn));
        left_out.iter().for_each(|builder| comeback.remove_builder(*builder));
        while let Some(Sighting { builder, poll, holds }) =
            self.next_before(gone_by + PATIENCE).await
        {
            match holds.as_deref() {
                Some(&[rescue, displacer]) => comeback.observe(builder, rescue, displacer, poll),
                _ => comeback.remove_builder(builder),
            }
            if let Some(times) = comeback.result() {
                return times;
            }
        }
        Return::NEVER
    }

    async fn next_before(&mut self, deadline: Instant) -> Option<Sighting> {
        timeout_at(deadline, self.news.recv()).await.ok()?.filter(|_| Instant::now() < deadline)
    }

    fn micros(&self, moment: Instant) -> u64 {
        (moment - self.run.start).as_micros() as u64
    }
}

/// For a builder on another machine: its port is closed, or it has not caught up after a restart.
fn shows_death(error: &CallError) -> bool {
    match error {
        CallError::NotConnected(cause) => cause.contains("refused"),
        CallError::Rpc(error) => error.code == RpcError::WARMING_UP,
        _ => false,
    }
}

fn seconds_between(from_us: u64, to_us: u64) -> f64 {
    to_us.saturating_sub(from_us) as f64 / 1e6
}
