//! One encoding for all that the table stores and sends, on the wire's reader and writer.

use ferro_chain::{BlockHash, OutPoint, Txid};
use ferro_wire::{Reader, WireError, Writer};

use super::slots::RowSlot;
use crate::Ending;

/// The first byte of each value, entry of the log and piece of a refill. No package's has it.
pub(super) const VERSION: u8 = 0x80;

pub(super) trait Codec: Sized {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8>;

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError>;

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(64);
        self.write(bytes.u8(VERSION));
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        if reader.u8()? != VERSION {
            return Err(WireError::Invalid("version"));
        }
        let value = Self::read(&mut reader)?;
        reader.finish().map(|()| value)
    }
}

/// Encodes a struct as its fields, in this order.
macro_rules! codec_of_fields {
    ($name:ident: $($field:ident),+) => {
        impl $crate::watch::codec::Codec for $name {
            fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
                $(self.$field.write(bytes);)+
                bytes
            }

            fn read(reader: &mut ferro_wire::Reader<'_>) -> Result<Self, ferro_wire::WireError> {
                Ok(Self { $($field: Codec::read(reader)?),+ })
            }
        }
    };
}
pub(super) use codec_of_fields;

codec_of_fields!(OutPoint: txid, vout);

/// Encodes a type by one method of the wire's writer, and one expression of its reader.
macro_rules! codec_of_wire {
    ($name:ty, |$bytes:ident, $value:ident| $write:expr, |$reader:ident| $read:expr) => {
        impl Codec for $name {
            fn write<'a>(&self, $bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
                let $value = self;
                $write
            }

            fn read($reader: &mut Reader<'_>) -> Result<Self, WireError> {
                $read
            }
        }
    };
}

codec_of_wire!(u32, |bytes, number| bytes.u32(*number), |reader| reader.u32());
codec_of_wire!(u64, |bytes, number| bytes.u64(*number), |reader| reader.u64());
codec_of_wire!(RowSlot, |bytes, slot| bytes.u32(slot.0), |reader| reader.u32().map(RowSlot));
codec_of_wire!(bool, |bytes, flag| bytes.flag(*flag), |reader| reader.flag());
codec_of_wire!(Box<[u8]>, |bytes, own| bytes.varint(own.len() as u64).bytes(own), |reader| {
    reader.varint().and_then(|len| reader.bytes(len as usize)).map(Box::from)
});
codec_of_wire!(Txid, |bytes, txid| bytes.txid(txid), |reader| reader.txid());
codec_of_wire!(BlockHash, |bytes, hash| bytes.bytes(hash.as_ref()), |reader| {
    reader.txid().map(|hash| BlockHash::from_raw_hash(hash.to_raw_hash()))
});

/// Each one's code is its place here. Append only.
const ENDINGS: [Ending; 3] = [Ending::Abandoned, Ending::Buried, Ending::Superseded];

codec_of_wire!(
    Ending,
    |bytes, own| bytes.u8(ENDINGS.iter().take_while(|ending| *ending != own).count() as u8),
    |reader| ENDINGS.get(usize::from(reader.u8()?)).copied().ok_or(WireError::Invalid("ending"))
);

impl<T: Codec> Codec for Option<T> {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        self.iter().fold(bytes.flag(self.is_some()), |bytes, value| value.write(bytes))
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        reader.flag()?.then(|| T::read(reader)).transpose()
    }
}

impl<T: Codec> Codec for Vec<T> {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        bytes.list(self, |bytes, item| item.write(bytes))
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        reader.list(usize::MAX, T::read)
    }
}

impl<A: Codec, B: Codec> Codec for (A, B) {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        self.1.write(self.0.write(bytes))
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok((A::read(reader)?, B::read(reader)?))
    }
}
