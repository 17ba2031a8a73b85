//! Spare copies of tiny records that the log could not take, kept as the names of empty files.
//!
//! A disk with no room for data often still has room for a name, and if not, the reserve has a [slot](super::slots).
//! A key can have both, and a spare can be older than the record in the log, if a crash came just after that was
//! written. So whoever reads them must tell which is latest.

use std::collections::BTreeMap;
use std::io;

use bitcoin::hex::{DisplayHex, FromHex};

use super::Record;
use super::disk::{Directory, RESERVE_FILE};
use super::log::NOTE_FILE;
use super::slots::Slots;

const SUFFIX: &str = ".spare";

/// The spares in one directory, by key.
#[derive(Debug, Default)]
pub struct Spares {
    named: BTreeMap<u64, Vec<u8>>,
    slots: Slots,
}

impl Spares {
    pub fn read(dir: &dyn Directory) -> io::Result<Self> {
        let parse = |name: &String| {
            let (key, bytes) = name.strip_suffix(SUFFIX)?.split_once('-')?;
            Some((key.parse().ok()?, Vec::from_hex(bytes).ok()?))
        };
        let names = dir.names()?;
        // A bad sector in the reserve must not keep the records from being offered.
        let slots = names.iter().any(|name| name == RESERVE_FILE).then(|| Slots::read(dir));
        let slots = slots.and_then(Result::ok).unwrap_or_default();
        Ok(Self { named: names.iter().filter_map(parse).collect(), slots })
    }

    pub fn records(&self) -> Vec<Record> {
        self.named.clone().into_iter().chain(self.slots.records()).collect()
    }

    /// How much of the reserve's file they take.
    pub fn pinned_bytes(&self) -> u64 {
        self.slots.end()
    }

    /// Keeps as many of these as it can. The log's failure has been reported, and they will be tried again.
    pub fn keep(&mut self, records: Vec<Record>, dir: &dyn Directory) {
        let mut has_changed = false;
        for (key, bytes) in records {
            let slot = self.slots.get(key);
            if slot.or(self.named.get(&key)) == Some(&bytes) {
                continue;
            }
            // A name that cannot be had is slow to fail, and a slot fails on a disk that copies on write.
            let kept = match slot {
                Some(_) => {
                    self.slots.write(key, &bytes, dir).or_else(|_| self.name(key, &bytes, dir))
                }
                None => self.name(key, &bytes, dir).or_else(|_| self.slots.write(key, &bytes, dir)),
            };
            has_changed |= kept.is_ok();
        }
        _ = self.slots.sync();
        if has_changed {
            _ = dir.sync();
        }
    }

    fn name(&mut self, key: u64, bytes: &[u8], dir: &dyn Directory) -> io::Result<()> {
        let new = name_of(key, bytes);
        match self.named.get(&key) {
            Some(old) => dir.rename(&name_of(key, old), &new)?,
            // The disk may be out of inodes too, and then any file will do.
            None => dir.open(&new).map(drop).or_else(|_| dir.link(NOTE_FILE, &new))?,
        }
        self.named.insert(key, bytes.to_vec());
        Ok(())
    }

    /// The log has taken a change to this key.
    pub fn forget(&mut self, key: u64, dir: &dyn Directory) {
        if self.named.get(&key).is_some_and(|bytes| dir.remove(&name_of(key, bytes)).is_ok()) {
            self.named.remove(&key);
        }
        self.slots.forget(key, dir);
    }
}

fn name_of(key: u64, bytes: &[u8]) -> String {
    format!("{key}-{}{SUFFIX}", bytes.as_hex())
}
