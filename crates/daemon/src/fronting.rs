//! What the daemon shows to a gateway in front of it, and remembers of one.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ferro_rpc::Identity;
use ferro_store::DataDir;

/// It exists once a gateway has refilled the node.
const GATEWAY_FILE: &str = "gateway";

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

    pub fn note_hearsay(&self) {
        self.has_hearsay.store(true, Relaxed);
    }

    pub fn has_hearsay(&self) -> bool {
        self.has_hearsay.load(Relaxed)
    }

    pub fn remember_gateway(&self) -> io::Result<()> {
        if self.has_gateway() { Ok(()) } else { self.dir.remember(GATEWAY_FILE, &[]) }
    }
}
