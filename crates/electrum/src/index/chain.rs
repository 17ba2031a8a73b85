//! Which of the indexed blocks are the active chain.
//!
//! Each block gets the next [`Serial`] when it is indexed, and its rows bear that and not its height.
//! So a reorganization deletes nothing and needs no old block: the rows of undone blocks are passed over.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The number of a block in the order of indexing. At a block a minute it lasts 8,000 years.
pub type Serial = u32;

/// The active chain. Serials rise along it, with a gap for each reorganization.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    runs: Vec<Run>,
    next_serial: Serial,
}

/// Blocks whose heights and serials both count up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    first_height: u32,
    serials: Range<Serial>,
}

impl Chain {
    /// How many blocks it has, which is the next one's height.
    pub fn len(&self) -> u32 {
        self.runs.last().map_or(0, |run| run.first_height + run.serials.len() as u32)
    }

    pub fn next_serial(&self) -> Serial {
        self.next_serial
    }

    pub fn tip(&self) -> Option<Serial> {
        self.runs.last().map(|run| run.serials.end - 1)
    }

    pub fn serial_at(&self, height: u32) -> Option<Serial> {
        let begun = self.runs.partition_point(|run| run.first_height <= height);
        let run = self.runs[..begun].last()?;
        run.serials.clone().nth((height - run.first_height) as usize)
    }

    /// `None` if that block is undone, or newer than this chain.
    pub fn height_of(&self, serial: Serial) -> Option<u32> {
        let run = self.runs.get(self.runs.partition_point(|run| run.serials.end <= serial))?;
        Some(run.first_height + serial.checked_sub(run.serials.start)?)
    }

    /// Adds a block.
    pub fn push(&mut self) {
        let (serial, first_height) = (self.next_serial, self.len());
        self.next_serial += 1;
        match self.runs.last_mut() {
            Some(run) if run.serials.end == serial => run.serials.end += 1,
            _ => self.runs.push(Run { first_height, serials: serial..serial + 1 }),
        }
    }

    /// Undoes all but the first `len` blocks.
    pub fn truncate(&mut self, len: u32) {
        self.runs.retain(|run| run.first_height < len);
        if let Some(Run { first_height, serials }) = self.runs.last_mut() {
            serials.end = serials.end.min(serials.start.saturating_add(len - *first_height));
        }
    }
}
