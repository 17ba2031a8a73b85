//! This part's messages and their bytes.

use crate::wire::{Lane, Reader, WireError, Writer};

/// A message of this family.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlockMessage {}

impl BlockMessage {
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Err(WireError::UnknownKind(reader.u8()?))
    }

    pub(crate) fn write(&self, _writer: &mut impl Writer) {
        match *self {}
    }

    pub(crate) fn lane(&self) -> Lane {
        match *self {}
    }
}
