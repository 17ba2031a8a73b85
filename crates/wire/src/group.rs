//! What the members of a group say to each other, on links that carry nothing else.
//!
//! The replicated log has messages of its own, which can be larger than a frame. These carry them in parts.

use crate::{Lane, MAX_MESSAGE_BYTES, Reader, WireError, Writer};

/// The version of what members say to each other. It is apart from [the network's](crate::VERSION), so that a
/// group can upgrade one member at a time.
pub const VERSION: u16 = 2;

/// No part is longer.
pub const MAX_PART_BYTES: usize = MAX_MESSAGE_BYTES / 2;

/// A message of this family.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupMessage {
    /// The first message from each end, in place of a greeting.
    Open {
        /// The sender's [`VERSION`].
        version: u16,
        /// The id of the sender's network.
        network: u64,
    },
    /// The next bytes of a message of the log.
    Part {
        /// Whether they end it.
        is_last: bool,
        /// At most [`MAX_PART_BYTES`].
        bytes: Vec<u8>,
    },
    /// So many more bytes of parts have been read, and as many more may be sent.
    Read(u32),
}

impl GroupMessage {
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(match reader.u8()? {
            0 => Self::Open { version: reader.u16()?, network: reader.u64()? },
            1 => {
                let (is_last, count) = (reader.flag()?, reader.varint()?);
                if count > MAX_PART_BYTES as u64 {
                    return Err(WireError::TooMany { count, max: MAX_PART_BYTES });
                }
                Self::Part { is_last, bytes: reader.bytes(count as usize)?.to_vec() }
            }
            2 => Self::Read(reader.u32()?),
            kind => return Err(WireError::UnknownKind(kind)),
        })
    }

    pub(crate) fn lane(&self) -> Lane {
        Lane::Usual
    }

    pub(crate) fn write(&self, writer: &mut impl Writer) {
        match self {
            Self::Open { version, network } => writer.u8(0).u16(*version).u64(*network),
            Self::Part { is_last, bytes } => {
                writer.u8(1).flag(*is_last).varint(bytes.len() as u64).bytes(bytes)
            }
            Self::Read(bytes) => writer.u8(2).u32(*bytes),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Message;

    #[test]
    fn messages_survive_the_wire_and_no_prefix_of_one_decodes() {
        let part = GroupMessage::Part { is_last: true, bytes: vec![7; 200] };
        for message in [GroupMessage::Open { version: 2, network: 9 }, part, GroupMessage::Read(5)]
        {
            let (message, mut bytes) = (Message::Group(message), Vec::new());
            message.encode(&mut bytes);
            assert_eq!(Message::decode(&bytes), Ok(message));
            assert!((0..bytes.len()).all(|len| Message::decode(&bytes[..len]).is_err()));
        }
    }
}
