//! Keeps channel monitors on disk.

use std::path::PathBuf;

use lightning::chain::ChannelMonitorUpdateStatus as Status;
use lightning::chain::chainmonitor::Persist;
use lightning::chain::channelmonitor::{ChannelMonitor, ChannelMonitorUpdate};
use lightning::sign::InMemorySigner;
use lightning::util::persist::MonitorName;
use lightning_persister::fs_store::FilesystemStore;

use crate::Tower;

type Monitor = ChannelMonitor<InMemorySigner>;

/// Writes at once, but tells LDK that each write is in progress. The node confirms them later.
///
/// A monitor that has seen its channel closed answers `InProgress` to any further update, and LDK
/// 0.2.9 panics if it ever gets both that and `Completed`. With a plain [`FilesystemStore`], a peer
/// can therefore crash the node with a `commitment_signed` just as its own theft confirms.
pub struct Store {
    files: FilesystemStore,
    tower: Tower,
}

impl Store {
    /// Keeps one file for each channel under `dir`, and shows `tower` every change.
    pub fn new(dir: PathBuf, tower: Tower) -> Self {
        Self { files: FilesystemStore::new(dir), tower }
    }
}

impl Persist<InMemorySigner> for Store {
    fn persist_new_channel(&self, name: MonitorName, monitor: &Monitor) -> Status {
        self.tower.update(monitor, monitor.initial_counterparty_commitment_tx());
        deferred(self.files.persist_new_channel(name, monitor))
    }

    fn update_persisted_channel(
        &self,
        name: MonitorName,
        update: Option<&ChannelMonitorUpdate>,
        monitor: &Monitor,
    ) -> Status {
        let commitments =
            update.map(|update| monitor.counterparty_commitment_txs_from_update(update));
        self.tower.update(monitor, commitments.unwrap_or_default());
        deferred(self.files.update_persisted_channel(name, update, monitor))
    }

    fn archive_persisted_channel(&self, name: MonitorName) {
        Persist::<InMemorySigner>::archive_persisted_channel(&self.files, name);
    }
}

fn deferred(status: Status) -> Status {
    if status == Status::Completed { Status::InProgress } else { status }
}
