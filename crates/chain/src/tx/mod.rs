//! Transactions, kept as the bytes that they arrived in.

mod decoder;
mod layout;
#[cfg(test)]
mod tests;

use std::fmt;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid, Wtxid};
use triomphe::ThinArc;

pub use decoder::TxDecoder;
use layout::{Layout, OUTPUTS_PER_MARK};

use crate::fields::{DecodeError, Fields};
use crate::hashing::sha256d;
use crate::script::is_unspendable;

/// Why reading a [`Tx`]'s own bytes cannot fail.
const CHECKED: &str = "the encoding was checked when it was decoded";

/// An immutable transaction: its ids, its layout and its bytes in one shared allocation.
///
/// It is one pointer wide and cheap to clone. Two are equal when their wtxids are.
#[derive(Clone)]
pub struct Tx(ThinArc<Summary, u8>);

/// The slice that follows is the transaction, then the marks that [`Layout::scan`] made.
struct Summary {
    txid: Txid,
    wtxid: Wtxid,
    layout: Layout,
}

impl Tx {
    /// Decodes exactly one transaction. Only Bitcoin's canonical encoding is accepted.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match Self::decode_prefix(bytes)? {
            (tx, used) if used == bytes.len() => Ok(tx),
            _ => Err(DecodeError::TrailingBytes),
        }
    }

    /// Decodes the transaction at the start of `bytes`, and says how many bytes it took.
    pub fn decode_prefix(bytes: &[u8]) -> Result<(Self, usize), DecodeError> {
        let tx = Self::new(bytes, |bytes, layout| {
            let wtxid = sha256d(&[bytes]);
            [if layout.has_witness() { sha256d(&layout.stripped(bytes)) } else { wtxid }, wtxid]
        })?;
        let used = tx.bytes().len();
        Ok((tx, used))
    }

    /// Decodes a transaction that this node has stored with its [`ids`](Self::ids), and trusts those.
    pub fn decode_with_ids(bytes: &[u8], ids: [[u8; 32]; 2]) -> Result<Self, DecodeError> {
        Self::new(bytes, |_, _| ids)
    }

    #[inline]
    fn new(
        bytes: &[u8],
        ids: impl FnOnce(&[u8], &Layout) -> [[u8; 32]; 2],
    ) -> Result<Self, DecodeError> {
        let mut marks = Vec::new();
        let layout = Layout::scan(bytes, &mut marks)?;
        let bytes = &bytes[..layout.size as usize];
        let [txid, wtxid] = ids(bytes, &layout);
        let (txid, wtxid) = (Txid::from_byte_array(txid), Wtxid::from_byte_array(wtxid));
        let summary = Summary { txid, wtxid, layout };
        Ok(Self(if marks.is_empty() {
            ThinArc::from_header_and_slice(summary, bytes)
        } else {
            ThinArc::from_header_and_slice(summary, &[bytes, &marks].concat())
        }))
    }

    /// The length of the transaction at the start of `bytes`, found without hashing it.
    pub fn prefix_len(bytes: &[u8]) -> Result<usize, DecodeError> {
        Layout::scan(bytes, &mut Vec::new()).map(|layout| layout.size as usize)
    }

    /// The id, which leaves out witnesses.
    #[inline]
    pub fn txid(&self) -> Txid {
        self.0.header.header.txid
    }

    /// The id that covers witnesses too.
    #[inline]
    pub fn wtxid(&self) -> Wtxid {
        self.0.header.header.wtxid
    }

    /// The txid and the wtxid, in wire order.
    pub fn ids(&self) -> [[u8; 32]; 2] {
        [self.txid().to_byte_array(), self.wtxid().to_byte_array()]
    }

    /// The serialization, witnesses included.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.0.slice[..self.layout().size as usize]
    }

    /// [`bytes`](Self::bytes) in three: all that is before the first output, the outputs, and the rest.
    #[inline]
    pub fn split_around_outputs(&self) -> [&[u8]; 3] {
        let (rest, after) = self.bytes().split_at(self.layout().witnesses_at as usize);
        let (before, outputs) = rest.split_at(self.layout().outputs_at as usize);
        [before, outputs, after]
    }

    /// The length of [`bytes`](Self::bytes).
    #[inline]
    pub fn size(&self) -> u32 {
        self.layout().size
    }

    /// The length without witnesses, which is what the txid hashes.
    #[inline]
    pub fn stripped_size(&self) -> u32 {
        self.layout().stripped_size()
    }

    /// The weight of BIP 141.
    #[inline]
    pub fn weight(&self) -> u32 {
        3 * self.layout().stripped_size() + self.size()
    }

    /// A quarter of the weight, rounded up.
    #[inline]
    pub fn vsize(&self) -> u32 {
        self.weight().div_ceil(4)
    }

    /// The heap memory that all clones share.
    pub fn allocated_bytes(&self) -> usize {
        2 * size_of::<usize>() + size_of::<Summary>() + self.0.slice.len()
    }

    /// The version field.
    #[inline]
    pub fn version(&self) -> u32 {
        self.reader_at(0).u32().expect(CHECKED)
    }

    /// The lock time field.
    #[inline]
    pub fn lock_time(&self) -> u32 {
        self.reader_at(self.size() - 4).u32().expect(CHECKED)
    }

    /// Whether any input has a witness.
    #[inline]
    pub fn has_witness(&self) -> bool {
        self.layout().has_witness()
    }

    /// Whether its only input spends the null outpoint.
    #[inline]
    pub fn is_coinbase(&self) -> bool {
        // The count, a txid of zeros, and an index of ones.
        let inputs = &self.0.slice[if self.has_witness() { 6 } else { 4 }..];
        inputs[33..37] == [0xff; 4] && inputs[1..33] == [0; 32] && inputs[0] == 1
    }

    /// The number of inputs: at least one.
    #[inline]
    pub fn input_count(&self) -> usize {
        self.start_of_inputs().0 as usize
    }

    /// The number of outputs.
    #[inline]
    pub fn output_count(&self) -> usize {
        self.layout().output_count as usize
    }

    /// The inputs, with their witnesses.
    #[inline]
    pub fn inputs(&self) -> impl ExactSizeIterator<Item = Input<'_>> + Clone {
        let mut witnesses = self.has_witness().then(|| self.reader_at(self.layout().witnesses_at));
        self.bare_inputs().map(move |mut input| {
            if let Some(witnesses) = &mut witnesses {
                input.witness = witnesses.witness().expect(CHECKED);
            }
            input
        })
    }

    /// What each input spends.
    #[inline]
    pub fn outpoints(&self) -> impl ExactSizeIterator<Item = OutPoint> + Clone {
        self.bare_inputs().map(|input| input.outpoint)
    }

    /// What input `index` spends, in constant time if no input has a signature script.
    #[inline]
    pub fn outpoint(&self, index: u32) -> Option<OutPoint> {
        const BARE_INPUT_BYTES: u32 = 41;
        let Layout { output_count, outputs_at, .. } = *self.layout();
        let (input_count, inputs_at) = self.start_of_inputs();
        let inputs_end = outputs_at - bitcoin::VarInt::from(output_count).size() as u32;
        if index >= input_count || inputs_end - inputs_at != input_count * BARE_INPUT_BYTES {
            return self.outpoints().nth(index as usize);
        }
        let mut reader = self.reader_at(inputs_at + index * BARE_INPUT_BYTES);
        Some(reader.input().expect(CHECKED).outpoint)
    }

    /// Each input's signature script.
    #[inline]
    pub fn script_sigs(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        self.bare_inputs().map(|input| input.script_sig)
    }

    /// Each input's sequence field.
    #[inline]
    pub fn sequences(&self) -> impl ExactSizeIterator<Item = u32> + Clone {
        self.bare_inputs().map(|input| input.sequence)
    }

    /// The outputs.
    #[inline]
    pub fn outputs(&self) -> impl ExactSizeIterator<Item = Output<'_>> + Clone {
        let mut reader = self.reader_at(self.layout().outputs_at);
        (0..self.layout().output_count).map(move |_| reader.output().expect(CHECKED))
    }

    /// Output `vout`, in constant time.
    #[inline]
    pub fn output(&self, vout: u32) -> Option<Output<'_>> {
        if vout >= self.layout().output_count {
            return None;
        }
        let start = match vout / OUTPUTS_PER_MARK {
            0 => self.layout().outputs_at,
            mark => self.reader_at(self.size() + 4 * (mark - 1)).u32().expect(CHECKED),
        };
        let mut reader = self.reader_at(start);
        (0..=vout % OUTPUTS_PER_MARK).map(|_| reader.output().expect(CHECKED)).last()
    }

    /// The same transaction as the `bitcoin` crate's tree.
    pub fn to_bitcoin(&self) -> bitcoin::Transaction {
        let input = self.inputs().map(|input| bitcoin::TxIn {
            previous_output: input.outpoint,
            script_sig: input.script_sig.to_vec().into(),
            sequence: bitcoin::Sequence(input.sequence),
            witness: input.witness.iter().collect::<Vec<_>>().into(),
        });
        let output = self.outputs().map(|output| bitcoin::TxOut {
            value: bitcoin::Amount::from_sat(output.value_sat),
            script_pubkey: output.script.to_vec().into(),
        });
        bitcoin::Transaction {
            version: bitcoin::transaction::Version(self.version().cast_signed()),
            lock_time: bitcoin::absolute::LockTime::from_consensus(self.lock_time()),
            input: input.collect(),
            output: output.collect(),
        }
    }

    /// Whether one is a clone of the other. It reads neither.
    #[inline]
    pub fn is_clone_of(&self, other: &Self) -> bool {
        self.address() == other.address()
    }

    /// Where its allocation starts, found without reading it.
    #[inline]
    pub(crate) fn address(&self) -> *const u8 {
        self.0.heap_ptr().cast()
    }

    #[inline]
    fn bare_inputs(&self) -> impl ExactSizeIterator<Item = Input<'_>> + Clone {
        let (input_count, inputs_at) = self.start_of_inputs();
        let mut reader = self.reader_at(inputs_at);
        (0..input_count).map(move |_| reader.input().expect(CHECKED))
    }

    /// The number of inputs, and the offset of the first.
    #[inline]
    fn start_of_inputs(&self) -> (u32, u32) {
        let mut reader = self.reader_at(if self.has_witness() { 6 } else { 4 });
        (reader.count().expect(CHECKED), (self.0.slice.len() - reader.0.len()) as u32)
    }

    #[inline]
    fn layout(&self) -> &Layout {
        &self.0.header.header.layout
    }

    #[inline]
    fn reader_at(&self, offset: u32) -> Fields<'_> {
        Fields(&self.0.slice[offset as usize..])
    }
}

impl TryFrom<&bitcoin::Transaction> for Tx {
    type Error = DecodeError;

    fn try_from(tx: &bitcoin::Transaction) -> Result<Self, DecodeError> {
        Self::decode(&bitcoin::consensus::serialize(tx))
    }
}

impl PartialEq for Tx {
    fn eq(&self, other: &Self) -> bool {
        self.wtxid() == other.wtxid()
    }
}

impl Eq for Tx {}

impl fmt::Debug for Tx {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Tx({})", self.txid())
    }
}

/// One input of a [`Tx`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Input<'a> {
    /// What it spends.
    pub outpoint: OutPoint,
    /// Empty if it spends a witness program.
    pub script_sig: &'a [u8],
    /// The sequence field of BIP 68.
    pub sequence: u32,
    /// Its proof.
    pub witness: Witness<'a>,
}

/// The stack of items that proves one input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Witness<'a> {
    len: u32,
    /// The items, each behind its length.
    items: &'a [u8],
}

impl<'a> Witness<'a> {
    /// The items, from the bottom of the stack.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &'a [u8]> + use<'a> {
        let mut reader = Fields(self.items);
        (0..self.len).map(move |_| reader.sized().expect(CHECKED))
    }

    /// The number of items.
    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// Whether there are no items.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

/// One output of a [`Tx`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Output<'a> {
    /// What it holds. Unchecked until [`rules::check_tx`](crate::rules::check_tx) has passed.
    pub value_sat: u64,
    /// Who may spend it.
    pub script: &'a [u8],
}

impl Output<'_> {
    /// Whether it never becomes a coin: it carries data, or its script is absurdly long.
    #[inline]
    pub fn is_unspendable(&self) -> bool {
        is_unspendable(self.script)
    }
}
