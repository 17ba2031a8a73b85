//! The builders' signed word of their tips and prices.

use crate::{Reader, WireError, Writer};

/// A message of this family.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HeartbeatMessage {}

impl HeartbeatMessage {
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Err(WireError::UnknownKind(reader.u8()?))
    }

    pub(crate) fn write(&self, _: &mut impl Writer) {
        match *self {}
    }
}
