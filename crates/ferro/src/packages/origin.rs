//! Whose records a backup has, and what follows from that for a backup and a restore.

use anyhow::bail;
use ferro_daemon::rpc::{Origin, Reach};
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

    /// Fails unless a snapshot of `store` can take this backup's place.
    pub fn may_be_replaced(&self, store: &Origin) -> anyhow::Result<()> {
        let why = match &self.store {
            _ if self.entries == Some(0) => return Ok(()),
            _ if !store.complete => "the node may lack some of its records",
            Some(own) if store.includes(own) => return Ok(()),
            None => "the file does not say whose backup it is",
            Some(own) if own.id != store.id => {
                "the file is a backup of another node or group, or of a data directory that is gone"
            }
            Some(_) => {
                "the file may have records that the node lacks, since it has lost some or runs on an \
                 older copy of its data"
            }
        };
        bail!(
            "{why}. The file is left as it is. Name another, or move it aside once you have restored it"
        )
    }

    /// What to do with this backup at `target`, unless it is to be merged.
    pub fn verdict(&self, target: &Origin, is_empty: bool) -> anyhow::Result<Verdict> {
        match &self.store {
            Some(own) if target.includes(own) => Ok(Verdict::Skip),
            Some(own) if own.id == target.id && target.runs.contains(&Reach::FORGOTTEN) => bail!(
                "the node cannot tell whether it has had these records, so nothing was restored. --merge adds \
                 them all, and may bring back some that have ended"
            ),
            Some(own) if own.id == target.id => Ok(Verdict::Import),
            // They have lost the group's id with their logs.
            Some(own)
                if !target.complete && !own.members.is_empty() && own.members == target.members =>
            {
                Ok(Verdict::Import)
            }
            Some(own) if target.has_had_only_older_than(own) => Ok(Verdict::Import),
            // It may be the node's own, but cannot show that.
            None if !target.complete => Ok(Verdict::Import),
            _ if is_empty => Ok(Verdict::Import),
            _ => bail!(
                "the node has records, and the backup is not its own, so nothing was restored. --merge adds \
                 them all, and may bring back some that have been bumped or abandoned since"
            ),
        }
    }
}
