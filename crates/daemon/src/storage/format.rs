//! The version of the data directory as a whole. Without it, a later release's files would pass for damaged
//! or empty ones, and be written over.

use ferro_store::DataDir;

use crate::StartError;

const FILE: &str = "format";
/// Raise the number in any release that stores what the release before it cannot read.
const FORMAT: &[u8] = b"ferro data 2\n";
const EARLIER: &[u8] = b"ferro data 1\n";

/// Refuses a directory of a later format, before anything in it is changed. One with no intact file is taken
/// for that of an earlier release.
pub(super) fn check(dir: &DataDir) -> Result<(), StartError> {
    match dir.recall(FILE) {
        Some(format) if format == FORMAT => {}
        Some(format) if format != EARLIER => {
            let format = String::from_utf8_lossy(&format).trim().to_owned();
            return Err(StartError::LaterFormat(dir.path().into(), format));
        }
        _ => dir.remember(FILE, FORMAT).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot note the format of the data directory");
        }),
    }
    Ok(())
}
