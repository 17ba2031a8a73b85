//! What the members of a group say to each other.

use crate::{Lane, Reader, WireError, Writer};

/// A message of this family.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupMessage {}

impl GroupMessage {
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Err(WireError::UnknownKind(reader.u8()?))
    }

    pub(crate) fn lane(&self) -> Lane {
        Lane::Urgent
    }

    pub(crate) fn write(&self, _: &mut impl Writer) {
        match *self {}
    }
}
