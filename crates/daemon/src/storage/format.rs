//! The version of the data directory as a whole. Without it, a later release's files would pass for damaged
//! or empty ones, and be written over.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ferro_store::DataDir;

use crate::StartError;

const FILE: &str = "format";
/// Raise the number in any release that stores what the release before it cannot read.
const FORMAT: &[u8] = b"ferro data 4\n";
const EARLIER: [&[u8]; 3] = [b"ferro data 1\n", b"ferro data 2\n", b"ferro data 3\n"];

/// The file, which a full disk may refuse at the start.
pub(super) struct Format {
    dir: Arc<DataDir>,
    is_written: AtomicBool,
}

impl Format {
    /// Refuses a directory of a later format, before anything in it is changed. One with no intact file is taken
    /// for that of an earlier release.
    pub(super) fn check(dir: &Arc<DataDir>) -> Result<Self, StartError> {
        let found = dir.recall(FILE).unwrap_or_else(|| EARLIER[0].to_vec());
        if found != FORMAT && !EARLIER.contains(&&found[..]) {
            let found = String::from_utf8_lossy(&found).trim().to_owned();
            return Err(StartError::LaterFormat(dir.path().into(), found));
        }
        let format = Self { dir: dir.clone(), is_written: (found == FORMAT).into() };
        if let Err(error) = format.raise() {
            tracing::warn!(%error, "cannot note the format of the data directory");
        }
        Ok(format)
    }

    /// Writes today's format, unless the file has it.
    pub(super) fn raise(&self) -> io::Result<()> {
        if !self.is_written.load(Relaxed) {
            // A full disk still takes a bump, and a change in place.
            self.dir.remember(FILE, FORMAT).or_else(|_| {
                let note = self.dir.open_note(FILE)?;
                note.write(FORMAT).and_then(|()| note.sync())
            })?;
            self.is_written.store(true, Relaxed);
        }
        Ok(())
    }
}
