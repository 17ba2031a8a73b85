//! The snapshots that backups are reading, a page at a time.

use std::fmt::{self, Display};
use std::str::FromStr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ferro_node::Snapshot;
use tokio::time::{Instant, sleep_until};

/// Stops clients from filling memory, and the disk with files that have been deleted: a snapshot holds
/// 100 bytes for each record, and the store's files of its moment.
const MAX_OPEN: usize = 4;
/// A snapshot that nobody has read for so long is dropped.
const PATIENCE: Duration = Duration::from_secs(60);

/// The open snapshots, the one that was read longest ago first.
#[derive(Clone, Default)]
pub(super) struct Snapshots(Arc<Mutex<Vec<Open>>>);

struct Open {
    id: u64,
    snapshot: Arc<Snapshot>,
    read_at: Instant,
}

/// Where in which snapshot a page starts.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    /// Random, so that no other run or node takes it for its own.
    id: u64,
    pub place: usize,
}

impl Snapshots {
    /// Keeps `snapshot`, and returns the cursor of its first page.
    pub fn open(&self, snapshot: Snapshot) -> Cursor {
        let id = getrandom::u64().expect("the node has drawn random numbers before");
        let (cursor, mut all) = (Cursor { id, place: 0 }, self.lock());
        if all.len() == MAX_OPEN {
            all.remove(0);
        }
        all.push(Open { id, snapshot: Arc::new(snapshot), read_at: Instant::now() });
        tokio::spawn(self.clone().close_when_idle(cursor));
        cursor
    }

    pub fn get(&self, cursor: Cursor) -> Option<Arc<Snapshot>> {
        let mut all = self.lock();
        let open = all.extract_if(.., |open| open.id == cursor.id).next()?;
        let snapshot = open.snapshot.clone();
        all.push(Open { read_at: Instant::now(), ..open });
        Some(snapshot).filter(|snapshot| cursor.place <= snapshot.count())
    }

    pub fn close(&self, cursor: Cursor) {
        self.lock().retain(|open| open.id != cursor.id);
    }

    async fn close_when_idle(self, cursor: Cursor) {
        let read_at =
            || self.lock().iter().find(|open| open.id == cursor.id).map(|open| open.read_at);
        while let Some(read_at) = read_at().filter(|read_at| read_at.elapsed() < PATIENCE) {
            sleep_until(read_at + PATIENCE).await;
        }
        self.close(cursor);
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Open>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Cursor {
    pub fn at(self, place: usize) -> Self {
        Self { place, ..self }
    }
}

impl Display for Cursor {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:x}-{}", self.id, self.place)
    }
}

impl FromStr for Cursor {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (id, place) = text.split_once('-').unwrap_or_default();
        Ok(Self { id: u64::from_str_radix(id, 16)?, place: place.parse()? })
    }
}
