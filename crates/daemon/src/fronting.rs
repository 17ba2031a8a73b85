//! What the daemon shows to a gateway in front of it, and remembers of one.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ferro_node::{Call, Mark, Reply};
use ferro_rpc::Identity;
use ferro_rpc::stamp::Marks;
use ferro_store::DataDir;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::NodeHandle;

/// It exists once a gateway has refilled the node.
const GATEWAY_FILE: &str = "gateway";
/// How far each writer had got. A tick that was given stays given, so an old copy is never wrong.
const WRITERS_FILE: &str = "writers";
/// While calls are being made there is always news, and each write takes two syncs.
const WRITERS_PERIOD: Duration = Duration::from_secs(1);
/// Stops a client from filling memory with groups. One that is forgotten is only compared again.
const MAX_GROUPS: usize = 16;

pub(crate) struct Fronting {
    /// As it was at the start.
    pub identity: Identity,
    pub is_member: bool,
    pub dir: Arc<DataDir>,
    pub writers: Arc<Writers>,
    /// The groups of nodes that have given it back, in this run, all that its disk may have lost.
    pub complete_in: Mutex<Vec<u64>>,
}

/// The file of what the node has heard.
pub(crate) struct Writers {
    dir: Arc<DataDir>,
    /// Whether a gateway has passed on other writers' ticks in this run.
    has_hearsay: AtomicBool,
    /// What was last written, and whether the node had stopped by then.
    written: Mutex<(Vec<Mark>, bool)>,
}

impl Fronting {
    /// A member's ladders wait for its group, whatever gateway it had before.
    pub fn has_gateway(&self) -> bool {
        !self.is_member && self.dir.recall(GATEWAY_FILE).is_some()
    }

    /// From the first time on, what `node` has heard is kept on the disk.
    pub fn note_hearsay(&self, node: &NodeHandle) {
        if !self.writers.has_hearsay.swap(true, Relaxed) {
            tokio::spawn(remember_marks(node.clone(), self.writers.clone()));
        }
    }

    pub fn has_hearsay(&self) -> bool {
        self.writers.has_hearsay.load(Relaxed)
    }

    /// Adds a group in which it is complete, if one is given, and returns them all.
    pub fn note_complete(&self, group: Option<u64>) -> Vec<u64> {
        let mut groups = self.complete_in.lock().expect("a panic ends the process");
        if let Some(group) = group.filter(|it| !groups.contains(it)) {
            groups.insert(0, group);
            groups.truncate(MAX_GROUPS);
        }
        groups.clone()
    }

    pub fn remember_gateway(&self) -> io::Result<()> {
        if self.has_gateway() { Ok(()) } else { self.dir.remember(GATEWAY_FILE, &[]) }
    }
}

impl Writers {
    pub fn new(dir: Arc<DataDir>) -> Self {
        Self { dir, has_hearsay: false.into(), written: Mutex::default() }
    }

    pub fn recall(&self) -> Vec<Mark> {
        let bytes = self.dir.recall(WRITERS_FILE).unwrap_or_default();
        marks_of(&String::from_utf8_lossy(&bytes)).unwrap_or_default()
    }

    /// Waits for the disk if there is news. Nothing is written over what `is_last`.
    pub fn remember(&self, heard: Vec<Mark>, is_last: bool) {
        let (written, is_over) = &mut *self.written.lock().expect("a panic ends the process");
        if !std::mem::replace(is_over, *is_over || is_last)
            && self.has_hearsay.load(Relaxed)
            && heard != *written
            && self.dir.remember(WRITERS_FILE, text_of(&heard).as_bytes()).is_ok()
        {
            *written = heard;
        }
    }
}

pub(crate) fn text_of(marks: &[Mark]) -> String {
    Marks(marks.iter().map(|it| (it.writer, it.tick)).collect()).to_string()
}

pub(crate) fn marks_of(text: &str) -> Option<Vec<Mark>> {
    let Marks(marks) = text.parse().ok()?;
    Some(marks.into_iter().map(|(writer, tick)| Mark { writer, tick }).collect())
}

/// No call waits for this, and a write that fails is tried again.
async fn remember_marks(node: NodeHandle, writers: Arc<Writers>) {
    while let Ok(Reply::Marks(heard)) = node.call(Call::ShareMarks(Vec::new())).await {
        let writers = writers.clone();
        drop(spawn_blocking(move || writers.remember(heard, false)).await);
        sleep(WRITERS_PERIOD).await;
    }
}
