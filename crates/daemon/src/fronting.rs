//! What the daemon shows to a gateway in front of it, and remembers of one.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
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

pub(crate) struct Fronting {
    /// As it was at the start.
    pub identity: Identity,
    pub dir: Arc<DataDir>,
    /// Whether a gateway has passed on other writers' ticks in this run.
    pub has_hearsay: AtomicBool,
}

impl Fronting {
    pub fn has_gateway(&self) -> bool {
        self.dir.recall(GATEWAY_FILE).is_some()
    }

    /// From the first time on, what `node` has heard is kept on the disk.
    pub fn note_hearsay(&self, node: &NodeHandle) {
        if !self.has_hearsay.swap(true, Relaxed) {
            tokio::spawn(remember_marks(node.clone(), self.dir.clone()));
        }
    }

    pub fn recall_marks(&self) -> Vec<Mark> {
        let bytes = self.dir.recall(WRITERS_FILE).unwrap_or_default();
        marks_of(&String::from_utf8_lossy(&bytes)).unwrap_or_default()
    }

    pub fn has_hearsay(&self) -> bool {
        self.has_hearsay.load(Relaxed)
    }

    pub fn remember_gateway(&self) -> io::Result<()> {
        if self.has_gateway() { Ok(()) } else { self.dir.remember(GATEWAY_FILE, &[]) }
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
async fn remember_marks(node: NodeHandle, dir: Arc<DataDir>) {
    let mut written = Vec::new();
    while let Ok(Reply::Marks(heard)) = node.call(Call::ShareMarks(Vec::new())).await {
        if heard != written {
            let (dir, text) = (dir.clone(), text_of(&heard));
            let write = spawn_blocking(move || dir.remember(WRITERS_FILE, text.as_bytes()));
            if matches!(write.await, Ok(Ok(()))) {
                written = heard;
            }
        }
        sleep(WRITERS_PERIOD).await;
    }
}
