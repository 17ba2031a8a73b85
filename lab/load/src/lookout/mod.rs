//! Polls every builder for the packages that are being timed, and works out their times.
//!
//! A poll shows a builder at some moment between the question and the answer. Every time here is
//! rounded against the network, so it can be too long by a gap between polls and never too short.

mod poller;
pub(crate) mod post;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ferro_chain::Tx;
use ferro_measure::{Arrivals, Comeback, Poll, Return};
use tokio::sync::{broadcast, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use self::poller::{Holds, Packages, Poller, Round};
use crate::Run;
use crate::stages::Timeline;
use crate::watcher::Watched;

/// A rescue that has not arrived after this long counts as never arriving.
pub(super) const PATIENCE: Duration = Duration::from_secs(15);
/// A builder whose post cannot be reached is polled from here for so long, and then the post is tried again.
const WITHOUT_POST: Duration = Duration::from_secs(5);
/// A post's link may be narrow, so it gets a subject this early if it can, and its news may be this late.
const POST_LAG: Duration = Duration::from_secs(20);
/// A post that falls this many changes behind is consulted afresh.
const CHANGES: usize = 1 << 16;

#[derive(Clone)]
pub(super) struct Lookout {
    run: Arc<Run>,
    subjects: Arc<Mutex<BTreeMap<u64, Subject>>>,
    changes: broadcast::Sender<Change>,
    /// [`POST_LAG`], or nothing if there are no posts.
    lag: Duration,
}

#[derive(Clone)]
enum Change {
    Come(Packages),
    Gone(u64),
}

/// Some packages that one rescue wants to hear about.
struct Subject {
    packages: Packages,
    news: mpsc::UnboundedSender<Sighting>,
}

/// One builder's answer about one subject.
struct Sighting {
    builder: usize,
    poll: Poll,
    holds: Holds,
}

/// The sightings of one subject. Dropping it ends the polling.
pub(super) struct Watch {
    lookout: Lookout,
    number: u64,
    news: mpsc::UnboundedReceiver<Sighting>,
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.lookout.subjects().remove(&self.number);
        _ = self.lookout.changes.send(Change::Gone(self.number));
    }
}

impl Lookout {
    pub(super) fn start(run: &Arc<Run>, period: Duration, tasks: &mut JoinSet<()>) -> Self {
        Self::with_posts(run, period, &[], tasks)
    }

    /// For builders on other hosts, each with the address of its [`post`].
    pub(super) fn with_posts(
        run: &Arc<Run>,
        period: Duration,
        posts: &[SocketAddr],
        tasks: &mut JoinSet<()>,
    ) -> Self {
        let lag = if posts.is_empty() { Duration::ZERO } else { POST_LAG };
        let changes = broadcast::Sender::new(CHANGES);
        let lookout = Self { run: run.clone(), subjects: Arc::default(), changes, lag };
        for builder in 0..run.setup.builders {
            let (lookout, post) = (lookout.clone(), posts.get(builder).copied());
            tasks.spawn(async move {
                let Some(address) = post else { return lookout.poll(builder, period).await };
                loop {
                    _ = post::consult(&lookout, builder, address, period).await;
                    _ = timeout(WITHOUT_POST, lookout.poll(builder, period)).await;
                }
            });
        }
        lookout
    }

    /// Starts to ask about `packages`, under a number that no other subject has. They are asked
    /// about most often until a little after `due`.
    pub(super) fn watch(&self, number: u64, due: Instant, packages: &[&[Tx]]) -> Watch {
        self.open(number, self.run.start, due, packages)
    }

    /// Waits until `from`, and then is as [`watch`](Self::watch). The posts are told beforehand.
    pub(super) async fn watch_from(
        &self,
        number: u64,
        from: Instant,
        due: Instant,
        packages: &[&[Tx]],
    ) -> Watch {
        sleep_until(from - self.lag).await;
        let watch = self.open(number, from, due, packages);
        sleep_until(from).await;
        watch
    }

    fn open(&self, number: u64, from: Instant, due: Instant, packages: &[&[Tx]]) -> Watch {
        let (from_us, due_us) = (self.micros(from), self.micros(due));
        let watched = |txs: &&[Tx]| Arc::new(Watched::of(number, due_us, txs).not_before(from_us));
        let packages: Packages = packages.iter().map(watched).collect();
        let (sender, news) = mpsc::unbounded_channel();
        self.subjects().insert(number, Subject { packages: packages.clone(), news: sender });
        _ = self.changes.send(Change::Come(packages));
        Watch { lookout: self.clone(), number, news }
    }

    fn micros(&self, moment: Instant) -> u64 {
        (moment - self.run.start).as_micros() as u64
    }

    async fn poll(&self, builder: usize, period: Duration) {
        let mut poller = Poller::new(&self.run, builder, period);
        loop {
            let (round, answers) = poller.next(|| self.open_subjects()).await;
            answers
                .iter()
                .for_each(|(number, holds)| _ = self.tell(*number, builder, round, holds));
        }
    }

    /// In the order of their numbers.
    fn open_subjects(&self) -> Vec<Packages> {
        self.subjects().values().map(|subject| subject.packages.clone()).collect()
    }

    /// Passes on a builder's answer, if the round asked about that subject. Returns whether it is still open.
    fn tell(&self, number: u64, builder: usize, round: Round, holds: &Holds) -> bool {
        let subjects = self.subjects();
        let Some(subject) = subjects.get(&number) else { return false };
        if round.covers(&subject.packages) {
            _ = subject.news.send(Sighting { builder, poll: round.poll, holds: holds.clone() });
        }
        true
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
        let mut arrivals = Arrivals::new(self.lookout.run.setup.builders);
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
                let found_s = seconds_between(self.lookout.micros(due), poll.answered_us);
                timeline.first_builder_s = timeline.first_builder_s.min(found_s);
            }
            if let Some(at_us) = arrivals.observe(0, builder, is_held, poll) {
                timeline.arrived_s = seconds_between(self.lookout.micros(due), at_us);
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
        let builders = self.lookout.run.setup.builders;
        let (now_us, withdrawn_us) = (self.lookout.run.now_us(), self.lookout.micros(withdrawn));
        let mut comeback = Comeback::new(builders, now_us, withdrawn_us);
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

    /// The next answer that a builder gave before `deadline`, however late a post brings it.
    async fn next_before(&mut self, deadline: Instant) -> Option<Sighting> {
        let (deadline_us, last_call) = (self.lookout.micros(deadline), deadline + self.lookout.lag);
        while Instant::now() < last_call {
            let sighting = timeout_at(last_call, self.news.recv()).await.ok()??;
            if sighting.poll.answered_us < deadline_us {
                return Some(sighting);
            }
        }
        None
    }
}

fn seconds_between(from_us: u64, to_us: u64) -> f64 {
    to_us.saturating_sub(from_us) as f64 / 1e6
}
