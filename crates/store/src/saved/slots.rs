//! [Spares](super::spares) that could get no name, kept at the start of the reserve's file.
//!
//! That room is ours already, so whatever fills the disk cannot take it. Each slot lies within a sector, and
//! holds a key, a length and the bytes under a checksum. One that fails that is free.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use super::Record;
use super::disk::{Directory, DiskFile, RESERVE_FILE};
use crate::checksum::{CHECKSUM_BYTES, append_checksum, strip_checksum};

const SLOT_BYTES: usize = 256;
const PAGE_BYTES: usize = 4_096;
/// A read can take seconds to fail, and the start waits for it.
const MAX_BAD_PAGES: usize = 4;
const FREE: [u8; SLOT_BYTES] = [0; SLOT_BYTES];

/// The slots of one directory.
#[derive(Debug, Default)]
pub struct Slots {
    /// Each key's offset and bytes.
    taken: BTreeMap<u64, (u64, Vec<u8>)>,
    /// The offsets of the other slots before the [end](Self::end).
    free: Vec<u64>,
    /// Open from a write until the sync that follows.
    unsynced: Option<Arc<dyn DiskFile>>,
}

impl Slots {
    pub fn read(dir: &dyn Directory) -> io::Result<Self> {
        let (file, mut slots) = (dir.open(RESERVE_FILE)?, Self::default());
        let size = file.size()? as usize;
        let all = file.read(0, size).unwrap_or_else(|_| read_what_is_sound(&*file, size));
        let mut gap = Vec::new();
        for (offset, slot) in (0..).step_by(SLOT_BYTES).zip(all.chunks(SLOT_BYTES)) {
            let Some((key, bytes)) = decode(slot, offset) else {
                gap.push(offset);
                continue;
            };
            slots.free.append(&mut gap);
            // A power cut can keep a key's new slot and undo the freeing of its old one. Neither was relied on.
            if let Some((twin, _)) = slots.taken.insert(key, (offset, bytes)) {
                _ = file.write(twin, &FREE);
                slots.free.push(twin);
            }
        }
        Ok(slots)
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.taken.iter().map(|(key, (_, bytes))| (*key, bytes.clone()))
    }

    pub fn get(&self, key: u64) -> Option<&Vec<u8>> {
        self.taken.get(&key).map(|(_, bytes)| bytes)
    }

    /// How much of the file must stay.
    pub fn end(&self) -> u64 {
        ((self.taken.len() + self.free.len()) * SLOT_BYTES) as u64
    }

    pub fn write(&mut self, key: u64, bytes: &[u8], dir: &dyn Directory) -> io::Result<()> {
        let file = self.unsynced.clone().map_or_else(|| dir.open(RESERVE_FILE), Ok)?;
        self.unsynced = Some(file.clone());
        self.place(key, bytes, |offset, slot| file.write(offset, slot))
    }

    /// A new key whose slot cannot be written gets one in another page, or a bad page would keep out all the next.
    fn place(
        &mut self,
        key: u64,
        bytes: &[u8],
        write: impl Fn(u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (own, end) = (self.taken.get(&key).map(|(offset, _)| *offset), self.end());
        let write = |offset| {
            write(offset, &encode(key, bytes, offset).ok_or(io::ErrorKind::InvalidInput)?)
                .map(|()| offset)
        };
        let first = own.or(self.free.last().copied()).unwrap_or(end);
        let offset = write(first).or_else(|error| match own {
            Some(_) => Err(error),
            None => write(end.max((first + 1).next_multiple_of(PAGE_BYTES as u64))),
        })?;
        self.taken.insert(key, (offset, bytes.to_vec()));
        self.free.pop_if(|free| *free == offset);
        self.free.extend((end..offset).step_by(SLOT_BYTES));
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.unsynced.take().map_or(Ok(()), |file| file.sync())
    }

    pub fn forget(&mut self, key: u64, dir: &dyn Directory) {
        let Some(&(offset, _)) = self.taken.get(&key) else { return };
        if dir.open(RESERVE_FILE).and_then(|file| file.write(offset, &FREE)).is_ok() {
            self.taken.remove(&key);
            self.free.push(offset);
        }
        if self.taken.is_empty() {
            self.free.clear();
        }
    }
}

/// The file's bytes, with free slots for each page that cannot be read.
fn read_what_is_sound(file: &dyn DiskFile, size: usize) -> Vec<u8> {
    let (mut all, mut bad_pages) = (Vec::new(), 0);
    while all.len() < size && bad_pages < MAX_BAD_PAGES {
        let len = PAGE_BYTES.min(size - all.len());
        let page = file.read(all.len() as u64, len);
        bad_pages += usize::from(page.is_err());
        all.extend(page.unwrap_or_else(|_| vec![0; len]));
    }
    all
}

fn encode(key: u64, bytes: &[u8], offset: u64) -> Option<Vec<u8>> {
    let mut slot = [&key.to_le_bytes()[..], &[bytes.len() as u8], bytes].concat();
    (slot.len() <= SLOT_BYTES - CHECKSUM_BYTES).then_some(())?;
    slot.resize(SLOT_BYTES - CHECKSUM_BYTES, 0);
    append_checksum(&mut slot, 0, offset);
    Some(slot)
}

fn decode(slot: &[u8], offset: u64) -> Option<Record> {
    let (key, rest) = strip_checksum(slot, offset)?.0.split_first_chunk()?;
    let (len, rest) = rest.split_first()?;
    Some((u64::from_le_bytes(*key), rest.get(..usize::from(*len))?.to_vec()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_page_that_takes_no_writes_keeps_out_no_spare() {
        let mut slots = Slots::default();
        let is_bad = |offset: u64| offset / PAGE_BYTES as u64 == 1;
        let write =
            |offset, _: &[u8]| (!is_bad(offset)).then_some(()).ok_or(io::Error::other("bad"));
        (0..40).for_each(|key| slots.place(key, b"rung", write).unwrap());
        let offsets = BTreeSet::from_iter(slots.taken.values().map(|(offset, _)| *offset));
        assert_eq!((offsets.len(), slots.end() as usize), (40, 40 * SLOT_BYTES + PAGE_BYTES));
    }
}
