//! Whose records a backup has, and what follows from that for a backup and a restore.

use anyhow::{bail, ensure};
use ferro_daemon::rpc::Origin;
use serde::Deserialize;

/// What the first line of a backup says of the whole file.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Head {
    /// Absent in a backup of an earlier release.
    pub store: Option<Origin>,
    /// Present if the first line is also the last.
    pub entries: Option<usize>,
}

/// What a restore does with the records.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Import,
    /// The node has had them all, so those that it lacks have ended.
    Skip,
}

impl Head {
    /// A damaged line says nothing.
    pub fn read(line: &[u8]) -> Self {
        serde_json::from_slice(line).unwrap_or_default()
    }

    /// Fails unless a snapshot of `store`, with so many `records`, can take this backup's place.
    pub fn may_be_replaced(&self, store: &Origin, records: u64) -> anyhow::Result<()> {
        const ADVICE: &str =
            "The file is left as it is. Name another, or move it aside once you have restored it";
        if self.entries == Some(0) {
            return Ok(());
        }
        ensure!(store.complete, "the node may lack some of its records. {ADVICE}");
        match &self.store {
            Some(own) => ensure!(
                own.id == store.id,
                "the file is a backup of another node or group, or of a data directory that is gone. {ADVICE}"
            ),
            None => {
                ensure!(records > 0, "the node has no record, and the file may have some. {ADVICE}")
            }
        }
        Ok(())
    }

    /// What to do with this backup at `target`, which has so many `records`, unless it is to be merged.
    pub fn verdict(&self, target: &Origin, records: u64) -> anyhow::Result<Verdict> {
        match &self.store {
            Some(own)
                if own.id == target.id && target.complete && own.position <= target.position =>
            {
                Ok(Verdict::Skip)
            }
            _ if records == 0 || self.is_own_of(target) => Ok(Verdict::Import),
            _ => bail!(
                "the node has records, and the backup is not its own, so nothing was restored. --merge adds \
                 them all, and may bring back some that have been bumped or abandoned since"
            ),
        }
    }

    /// Whether a restore gives `target` back what it has lost, as far as any backup can.
    pub fn completes(&self, target: &Origin) -> bool {
        self.is_own_of(target) && self.store.as_ref().is_none_or(|own| own.complete)
    }

    /// A store that has lost records takes a backup without an id for its own.
    fn is_own_of(&self, target: &Origin) -> bool {
        self.store.as_ref().map_or(!target.complete, |own| own.id == target.id)
    }
}
