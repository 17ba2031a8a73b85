//! What a call comes to once it is judged: records to save, and records to end.

use ferro_chain::ChainView;

use super::relations::Handle;
use crate::StorageError;
use crate::saved::catalog::RecordSlot;
use crate::saved::disk::format::{Body, Note};
use crate::saved::record::Record;
use crate::saved::records::Records;
use crate::saved::remainder::Survivors;

/// One record to save.
#[derive(Clone, Debug)]
pub(super) struct Save {
    pub body: Body,
    pub note: Note,
    /// The record whose place it takes.
    pub repeats: Option<Handle>,
}

impl Save {
    pub fn new(body: Body, repeats: Option<Handle>) -> Self {
        Self { body, note: Note::default(), repeats }
    }
}

/// What goes on of the record in `slot` when `later` supersedes it. Nearly always that is nothing.
pub(super) fn left_by(
    later: &Record,
    slot: RecordSlot,
    records: &Records,
    chain: &dyn ChainView,
) -> Result<Vec<Body>, StorageError> {
    let survivors = Survivors::of_bump(&*records.get(slot)?, later);
    if survivors.is_empty() {
        return Ok(Vec::new());
    }
    Ok(records.read(slot)?.split(survivors, chain))
}
