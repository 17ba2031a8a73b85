//! The lines of a backup.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

use ferro_daemon::config::text_reader;
use ferro_daemon::rpc::History;
use indicatif::ProgressBar;
use serde::Deserialize;

/// An entry, or the count at the end.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Line {
    pub record: Option<String>,
    pub stamp: u64,
    pub kind: String,
    pub state: String,
    pub entries: Option<usize>,
}

impl Line {
    /// The rest is worth having without a damaged line, and the count will not add up.
    pub fn read(line: &[u8]) -> Self {
        serde_json::from_slice(line).unwrap_or_default()
    }

    pub fn bytes(&self) -> Option<Vec<u8>> {
        faster_hex::hex_decode_vec(self.record.as_ref()?.as_bytes()).ok()
    }

    /// That of its latest call. An entry of many rows has those only in its record.
    pub fn highest_stamp(&self) -> u64 {
        let mut rows = History::default();
        (self.stamp == 0).then(|| self.bytes().map(|bytes| rows.add(&bytes)));
        self.stamp.max(rows.highest().0)
    }

    pub fn has_ended(&self) -> bool {
        self.kind != "abandonment" && ["abandoned", "superseded"].contains(&self.state.as_str())
    }
}

/// Reads the file at `path`.
pub(super) fn lines_of(
    path: &Path,
    bar: &ProgressBar,
) -> io::Result<impl Iterator<Item = io::Result<Vec<u8>>> + use<>> {
    Ok(BufReader::new(text_reader(bar.wrap_read(File::open(path)?))).split(b'\n'))
}
