//! One pass over untrusted bytes that checks the encoding and notes where each part begins.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};

use super::{Input, Output, Witness};
use crate::fields::{DecodeError, Fields};

/// Far beyond any block's worth, and small enough that a weight fits in 32 bits.
const MAX_TX_BYTES: usize = 1 << 28;

/// Every so many outputs, the offset is noted. Otherwise each spend of a transaction with thousands
/// of outputs would walk past them all.
pub(super) const OUTPUTS_PER_MARK: u32 = 16;

/// Offsets and counts within one transaction's bytes, unless they can be read off its start.
///
/// With it a transaction's header is 96 bytes, so the commonest payment, of one input and two outputs,
/// just fits an allocation of 320. The next size that allocators offer is 384.
#[derive(Debug)]
pub(super) struct Layout {
    pub size: u32,
    pub output_count: u32,
    /// The first output, after the count.
    pub outputs_at: u32,
    /// The end of the outputs.
    pub witnesses_at: u32,
}

impl Layout {
    /// Scans the transaction at the start of `bytes`. Appends to `marks` the offset of every
    /// `OUTPUTS_PER_MARK`th output but the first.
    pub fn scan(bytes: &[u8], marks: &mut Vec<u8>) -> Result<Self, DecodeError> {
        let bytes = &bytes[..bytes.len().min(MAX_TX_BYTES)];
        let offset = |reader: &Fields| (bytes.len() - reader.0.len()) as u32;
        let mut reader = Fields(bytes);
        reader.u32()?;

        let mut input_count = reader.count()?;
        let is_marked = input_count == 0;
        if is_marked {
            input_count = match reader.array()? {
                [1] => reader.count()?,
                [flag] => return Err(DecodeError::UnknownFlag(flag)),
            };
        }
        if input_count == 0 {
            return Err(DecodeError::NoInputs);
        }
        for _ in 0..input_count {
            reader.input()?;
        }

        let output_count = reader.count()?;
        let outputs_at = offset(&reader);
        for vout in 0..output_count {
            if vout > 0 && vout % OUTPUTS_PER_MARK == 0 {
                marks.extend(offset(&reader).to_le_bytes());
            }
            reader.output()?;
        }

        let witnesses_at = offset(&reader);
        if is_marked {
            let mut has_witness = false;
            for _ in 0..input_count {
                has_witness |= !reader.witness()?.is_empty();
            }
            if !has_witness {
                return Err(DecodeError::SuperfluousWitness);
            }
        }
        reader.u32()?;
        let size = offset(&reader);
        Ok(Self { size, output_count, outputs_at, witnesses_at })
    }

    #[inline]
    pub fn has_witness(&self) -> bool {
        self.witnesses_at + 4 != self.size
    }

    #[inline]
    pub fn stripped_size(&self) -> u32 {
        if self.has_witness() { self.witnesses_at + 2 } else { self.size }
    }

    /// The parts of a transaction with witnesses that its txid covers.
    pub fn stripped<'a>(&self, bytes: &'a [u8]) -> [&'a [u8]; 3] {
        [&bytes[..4], &bytes[6..self.witnesses_at as usize], &bytes[bytes.len() - 4..]]
    }
}

impl<'a> Fields<'a> {
    /// An input, without its witness.
    #[inline(always)]
    pub(super) fn input(&mut self) -> Result<Input<'a>, DecodeError> {
        let outpoint = OutPoint::new(Txid::from_byte_array(self.array()?), self.u32()?);
        let script_sig = self.sized()?;
        Ok(Input { outpoint, script_sig, sequence: self.u32()?, witness: Witness::default() })
    }

    #[inline]
    pub(super) fn output(&mut self) -> Result<Output<'a>, DecodeError> {
        Ok(Output { value_sat: self.u64()?, script: self.sized()? })
    }

    #[inline(always)]
    pub(super) fn witness(&mut self) -> Result<Witness<'a>, DecodeError> {
        let len = self.count()?;
        let start = self.0;
        for _ in 0..len {
            self.sized()?;
        }
        Ok(Witness { len, items: &start[..start.len() - self.0.len()] })
    }
}
