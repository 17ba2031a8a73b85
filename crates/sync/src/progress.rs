//! How far a node is with catching up, and how long the rest will take.

use std::fmt;
use std::time::Duration;

use ferro_wire::Moment;

/// The pace is taken over this long at least, and twice as long at most. As often, it is logged.
const PERIOD: Duration = Duration::from_secs(10);
/// A shorter time says nothing about the pace.
const LEAST_SPAN: Duration = Duration::from_secs(1);

/// What a node that catches up is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It fetches and validates blocks, which are counted by height.
    Blocks,
    /// It fetches a snapshot of the coins, which is counted in bytes.
    Snapshot,
    /// It makes its coins of those bytes.
    Loading,
    /// It is ready, and fetches the blocks that a snapshot has skipped.
    History,
}

/// How far a node is with one [`Stage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// That stage.
    pub stage: Stage,
    /// How much is done.
    pub done: u64,
    /// Of how much, as far as is known.
    pub total: u64,
    /// At the pace of the last seconds, if there was any.
    pub time_left: Option<Duration>,
}

/// Follows the progress from one review to the next.
pub(crate) struct Meter {
    pub(crate) progress: Option<Progress>,
    /// When the stage began, or more of it was last done.
    pub(crate) moved_at: Moment,
    /// What was done at two earlier moments.
    marks: [(Moment, u64); 2],
}

impl Stage {
    /// Its name in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Blocks => "blocks",
            Self::Snapshot => "snapshot",
            Self::Loading => "loading",
            Self::History => "history",
        }
    }
}

impl Meter {
    pub(crate) fn new(now: Moment) -> Self {
        Self { progress: None, moved_at: now, marks: [(now, 0); 2] }
    }

    /// Takes the stage, with what is done and all that there is.
    pub(crate) fn update(&mut self, reading: Option<(Stage, u64, u64)>, now: Moment) {
        let before = self.progress.take();
        let Some((stage, done, total)) = reading else { return };
        match before.filter(|before| before.stage == stage && before.done <= done) {
            Some(before) if before.done == done => {}
            Some(_) => self.moved_at = now,
            None => (self.moved_at, self.marks) = (now, [(now, done); 2]),
        }
        let (span, gain) = (now - self.marks[0].0, done - self.marks[0].1);
        let seconds = span.as_secs_f64() * total.saturating_sub(done) as f64 / gain as f64;
        let time_left = Duration::try_from_secs_f64(seconds).ok().filter(|_| span >= LEAST_SPAN);
        let progress = *self.progress.insert(Progress { stage, done, total, time_left });
        if now >= self.marks[1].0 + PERIOD && done > self.marks[1].1 {
            self.marks = [self.marks[1], (now, done)];
            tracing::info!("catching up: {progress}");
        }
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { stage, done, total, time_left } = *self;
        let (done_mb, total_mb) = (done / 1_000_000, total.div_ceil(1_000_000));
        match stage {
            Stage::Blocks => write!(f, "block {done} of {total}"),
            Stage::Snapshot => write!(f, "{done_mb} of {total_mb} MB of a snapshot fetched"),
            Stage::Loading => write!(f, "{done_mb} of {total_mb} MB of a snapshot loaded"),
            Stage::History => write!(f, "{done} of {total} old blocks fetched"),
        }?;
        write!(f, " ({}%)", done.saturating_mul(100) / total.max(1))?;
        match time_left.map(|time| time.as_secs()) {
            Some(seconds @ ..120) => write!(f, ", about {} s left", seconds + 1),
            Some(seconds @ ..7_200) => write!(f, ", about {} min left", seconds / 60),
            Some(seconds) => write!(f, ", about {} h left", seconds / 3_600),
            None => Ok(()),
        }
    }
}
