//! Spare copies of tiny records that the log could not take, kept as the names of empty files.
//!
//! A disk with no room for data often still has room for a name, and the reserve has more. A spare can be older than the record
//! in the log, if a crash came just after that was written, so whoever reads both must tell which is later.

use std::collections::BTreeMap;
use std::io;

use bitcoin::hex::{DisplayHex, FromHex};

use super::Record;
use super::disk::Directory;
use super::log::{Log, NOTE_FILE};
use super::reserve::Reserve;

const SUFFIX: &str = ".spare";

/// The spares in one directory, by key.
#[derive(Debug, Default)]
pub struct Spares(BTreeMap<u64, Vec<u8>>);

impl Spares {
    pub fn read(dir: &dyn Directory) -> io::Result<Self> {
        let parse = |name: &String| {
            let (key, bytes) = name.strip_suffix(SUFFIX)?.split_once('-')?;
            Some((key.parse().ok()?, Vec::from_hex(bytes).ok()?))
        };
        Ok(Self(dir.names()?.iter().filter_map(parse).collect()))
    }

    pub fn records(&self) -> Vec<Record> {
        self.0.clone().into_iter().collect()
    }

    /// Keeps as many of these as it can. The log's failure has been reported, and they will be tried again.
    pub fn keep(&mut self, records: Vec<Record>, log: &Log, reserve: &mut Reserve) {
        let (dir, mut has_changed, mut may_borrow) = (log.directory(), false, true);
        for (key, bytes) in records {
            if self.0.get(&key) == Some(&bytes) {
                continue;
            }
            let new = name_of(key, &bytes);
            let name = || match self.0.get(&key) {
                Some(old) => dir.rename(&name_of(key, old), &new),
                // The disk may be out of inodes too, and then any file will do.
                None => dir.open(&new).map(drop).or_else(|e| dir.link(NOTE_FILE, &new).or(Err(e))),
            };
            let kept = if may_borrow { reserve.lend_for_a_name(log, name) } else { name() };
            may_borrow &= kept.is_ok();
            has_changed |= kept.is_ok();
            self.0.extend(kept.ok().map(|()| (key, bytes)));
        }
        if has_changed {
            _ = dir.sync();
        }
    }

    /// The log has taken a change to this key.
    pub fn forget(&mut self, key: u64, dir: &dyn Directory) {
        if self.0.get(&key).is_some_and(|bytes| dir.remove(&name_of(key, bytes)).is_ok()) {
            self.0.remove(&key);
        }
    }
}

fn name_of(key: u64, bytes: &[u8]) -> String {
    format!("{key}-{}{SUFFIX}", bytes.as_hex())
}
