//! The disk that holds a node's saved packages. It can be slow, fail, and lose power.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ferro_node::{Input, MemorySaved, StorageError, Write};
use ferro_wire::Moment;

/// What the disk does with a write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    #[default]
    Sound,
    /// The write fails and leaves only its spares.
    Full,
    /// The write fails and leaves no trace.
    ReadOnly,
    /// The write fails but stays, so that the next start finds it.
    InDoubt,
}

#[derive(Default)]
pub struct SavedDisk {
    pub health: Health,
    /// How many more writes succeed before `health` applies.
    pub spared_writes: u32,
    /// How long a write takes.
    pub delay: Duration,
    /// How many ladders the latest write asked room for.
    pub ladders: u64,
    records: Arc<MemorySaved>,
    queue: VecDeque<(Moment, Write)>,
    /// A write that failed and could not be undone. The next sound write undoes it.
    in_doubt: Option<Write>,
}

impl SavedDisk {
    pub fn push(&mut self, write: Write, now: Moment) {
        self.ladders = write.ladders;
        self.queue.push_back((now + self.delay, write));
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    /// When the oldest write will be done.
    pub fn due_at(&self) -> Moment {
        self.queue.front().map_or(Moment::NEVER, |(due_at, _)| *due_at)
    }

    /// Finishes the oldest write, and returns the input that reports it.
    pub fn finish(&mut self) -> Input {
        let (_, write) = self.queue.pop_front().expect("a write is due");
        let id = write.id;
        let health = if self.spared_writes > 0 { Health::Sound } else { self.health };
        self.spared_writes = self.spared_writes.saturating_sub(1);
        let result = match health {
            Health::Sound => {
                self.in_doubt = None;
                self.records.apply(write.changes);
                Ok(())
            }
            Health::InDoubt if self.in_doubt.is_none() => {
                self.in_doubt = Some(write);
                Err(StorageError::InDoubt("the disk is gone".into()))
            }
            Health::Full => {
                self.records.keep_spares(write.spares);
                Err(StorageError::Failed("the disk is full".into()))
            }
            _ => Err(StorageError::Failed("the disk takes nothing".into())),
        };
        Input::Written(id, result)
    }

    /// Of the writes that were not yet reported, only the first `survivors` reach the disk.
    pub fn lose_power(&mut self, survivors: usize) {
        let survivors = if self.health == Health::Sound { survivors } else { 0 };
        let queued = std::mem::take(&mut self.queue).into_iter().take(survivors);
        let in_doubt = self.in_doubt.take().filter(|_| queued.len() == 0);
        for write in in_doubt.into_iter().chain(queued.map(|(_, write)| write)) {
            self.records.apply(write.changes);
        }
    }

    pub fn wipe(&mut self) {
        self.records = Arc::default();
    }

    /// What a starting node is given.
    pub fn reader(&self) -> Arc<MemorySaved> {
        self.records.clone()
    }
}
