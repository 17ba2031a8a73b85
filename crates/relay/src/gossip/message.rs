//! This part's messages and their bytes.

use crate::wire::{Reader, WireError, Writer};

/// A message of this family.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GossipMessage {}

impl GossipMessage {
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Err(WireError::UnknownKind(reader.u8()?))
    }

    pub(crate) fn write(&self, _writer: &mut impl Writer) {
        match *self {}
    }
}
