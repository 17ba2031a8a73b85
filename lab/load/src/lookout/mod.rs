//! Polls every builder for the packages that are being timed, and works out their times.
//!
//! A poll shows a builder at some moment between the question and the answer. Every time here is
//! rounded against the network, so it can be too long by a gap between polls and never too short.
//!
//! A `watch` hears only of answers that have changed, so a round costs the same however many rescues are open.

mod poller;
pub(crate) mod post;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ferro_chain::Tx;
use tokio::sync::{broadcast, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use self::poller::{LastRounds, News, Packages, Poller, Round};
pub(crate) use self::watch::Laggards;
use self::watch::{Sighting, Watch};
use crate::Run;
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
    /// Each builder's.
    rounds: Arc<Mutex<Vec<LastRounds>>>,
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
        let rounds = Arc::new(Mutex::new(vec![LastRounds::default(); run.setup.builders]));
        let lookout = Self { run: run.clone(), subjects: Arc::default(), rounds, changes, lag };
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
        _ = self.changes.send(Change::Come(packages.clone()));
        Watch::new(self.clone(), packages, news)
    }

    fn close(&self, number: u64) {
        self.subjects().remove(&number);
        _ = self.changes.send(Change::Gone(number));
    }

    fn micros(&self, moment: Instant) -> u64 {
        (moment - self.run.start).as_micros() as u64
    }

    async fn poll(&self, builder: usize, period: Duration) {
        let mut poller = Poller::new(&self.run, builder, period);
        loop {
            self.tell(builder, poller.next(|round| self.open_subjects(Some(round))).await);
        }
    }

    /// In the order of their numbers: all, or those that a round covers.
    fn open_subjects(&self, round: Option<Round>) -> Vec<Packages> {
        let subjects = self.subjects();
        let all = subjects.values().map(|subject| &subject.packages);
        all.filter(|it| round.is_none_or(|round| round.covers(it))).cloned().collect()
    }

    /// Passes on what a builder's round has changed, and then notes the round.
    fn tell(&self, builder: usize, (round, changes): News) {
        for (number, before, holds) in changes {
            if let Some(subject) = self.subjects().get(&number)
                && round.covers(&subject.packages)
            {
                _ = subject.news.send(Sighting { builder, poll: round.poll, holds, before });
            }
        }
        self.rounds()[builder].note(round);
    }

    fn rounds(&self) -> MutexGuard<'_, Vec<LastRounds>> {
        self.rounds.lock().expect("no task panics while it holds the rounds")
    }

    fn subjects(&self) -> MutexGuard<'_, BTreeMap<u64, Subject>> {
        self.subjects.lock().expect("no task panics while it holds the subjects")
    }
}
