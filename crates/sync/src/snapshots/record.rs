//! What a layer says of sixteen neighbouring outputs, and its bytes. `docs/wire.md` has the format.

use ferro_chain::{
    CoinGroup, CoinVisitor, GROUP_OUTPUTS, Output, StoreError, Tx, TxLocation, Txid,
};
use ferro_wire::{Reader, WireError, Writer};

/// Bits of a record's first byte.
const HAS_TXID: u8 = 1;
const HAS_PLACE: u8 = 2;

/// A record without its outputs.
#[derive(Clone, Copy)]
pub(super) struct Head {
    pub(super) txid: Txid,
    /// Its first output is this many times sixteen.
    pub(super) number: u32,
    /// Present if the layer's own blocks have the transaction.
    pub(super) place: Option<TxLocation>,
    /// If so, a bit for each output that is unspent. Otherwise, for each that those blocks have spent.
    pub(super) mask: u16,
}

/// Takes records in order: each head, with the bytes of its unspent outputs.
pub(super) type Sink<'a> = dyn FnMut(Head, &[u8]) -> Result<(), StoreError> + 'a;

impl Head {
    /// The record of new outputs. Their bytes are appended to `outputs`.
    pub(super) fn made(tx: &Tx, number: u32, place: TxLocation, outputs: &mut Vec<u8>) -> Self {
        let mut mask = 0;
        let group = (0..GROUP_OUTPUTS).map_while(|bit| tx.output(number * GROUP_OUTPUTS + bit));
        for (bit, output) in group.enumerate().filter(|(_, output)| !output.is_unspendable()) {
            mask |= 1 << bit;
            outputs
                .varint(output.value_sat)
                .varint(output.script.len() as u64)
                .bytes(output.script);
        }
        Self { txid: tx.txid(), number, place: Some(place), mask }
    }

    /// Records are sorted by this. Its first part only saves time.
    pub(super) fn key(&self) -> (u64, &[u8; 32], u32) {
        (leading_bits(&self.txid), self.txid.as_ref(), self.number)
    }

    /// Appends the record to a piece, whose last record has the txid `before`.
    pub(super) fn write(&self, outputs: &[u8], before: Option<Txid>, piece: &mut Vec<u8>) {
        let has_txid = before != Some(self.txid);
        piece.u8(u8::from(has_txid) * HAS_TXID + u8::from(self.place.is_some()) * HAS_PLACE);
        if has_txid {
            piece.txid(&self.txid);
        }
        piece.varint(self.number.into()).varint(self.mask.into());
        if let Some(TxLocation { height, index }) = self.place {
            piece.varint(height.into()).varint(index.into()).bytes(outputs);
        }
    }

    /// Takes what [`write`](Self::write) wrote.
    pub(super) fn read<'a>(
        reader: &mut Reader<'a>,
        before: Option<Txid>,
    ) -> Result<(Self, &'a [u8]), WireError> {
        let kind = reader.u8()?;
        let txid = if kind & HAS_TXID != 0 { Some(reader.txid()?) } else { before };
        let txid = txid.ok_or(WireError::Invalid("first record"))?;
        let mut up_to = |most: u32| match reader.varint()? {
            value if value <= most.into() => Ok(value as u32),
            _ => Err(WireError::Invalid("number in a record")),
        };
        let (number, mask) = (up_to(u32::MAX / GROUP_OUTPUTS)?, up_to(u16::MAX.into())? as u16);
        if kind & HAS_PLACE == 0 {
            return Ok((Self { txid, number, place: None, mask }, &[]));
        }
        let place = Some(TxLocation { height: up_to(u32::MAX)?, index: up_to(u32::MAX)? });
        let start = reader.rest();
        (0..mask.count_ones()).try_for_each(|_| read_output(reader).map(drop))?;
        Ok((Self { txid, number, place, mask }, &start[..start.len() - reader.rest().len()]))
    }

    /// Shows a record of a whole snapshot to a store.
    pub(super) fn show(
        self,
        outputs: &[u8],
        visit: &mut CoinVisitor<'_>,
    ) -> Result<(), StoreError> {
        let Self { txid, number, place, mask } = self;
        let mut decoded = [Output { value_sat: 0, script: &[] }; GROUP_OUTPUTS as usize];
        let (mut reader, mut count) = (Reader::new(outputs), 0);
        while let Ok(output) = read_output(&mut reader) {
            decoded[count] = output;
            count += 1;
        }
        visit(CoinGroup { txid, number, place, mask, outputs: &decoded[..count] })
    }
}

/// Makes one record of those that have the same key, which must come oldest first.
pub(super) struct Joiner<'a> {
    sink: &'a mut Sink<'a>,
    head: Option<Head>,
    outputs: Vec<u8>,
}

impl<'a> Joiner<'a> {
    pub(super) fn new(sink: &'a mut Sink<'a>) -> Self {
        Self { sink, head: None, outputs: Vec::new() }
    }

    pub(super) fn push(&mut self, next: Head, outputs: &[u8]) -> Result<(), StoreError> {
        match self.head.as_mut().filter(|head| head.key() == next.key()) {
            Some(Head { place: None, mask, .. }) => *mask |= next.mask,
            Some(Head { mask, .. }) => {
                remove_outputs(&mut self.outputs, *mask, next.mask);
                *mask &= !next.mask;
            }
            None => {
                self.flush()?;
                self.head = Some(next);
                self.outputs.clear();
                self.outputs.extend_from_slice(outputs);
            }
        }
        Ok(())
    }

    pub(super) fn flush(&mut self) -> Result<(), StoreError> {
        self.head.take().map_or(Ok(()), |head| (self.sink)(head, &self.outputs))
    }
}

/// The start of a txid, as a number that sorts as it does.
pub(super) fn leading_bits(txid: &Txid) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| txid[at]))
}

fn remove_outputs(outputs: &mut Vec<u8>, present: u16, spent: u16) {
    let mut start = 0;
    for bit in (0..GROUP_OUTPUTS).filter(|bit| present >> bit & 1 != 0) {
        let mut reader = Reader::new(&outputs[start..]);
        _ = read_output(&mut reader);
        let end = outputs.len() - reader.rest().len();
        if spent >> bit & 1 != 0 { drop(outputs.drain(start..end)) } else { start = end }
    }
}

fn read_output<'a>(reader: &mut Reader<'a>) -> Result<Output<'a>, WireError> {
    let (value_sat, len) = (reader.varint()?, reader.varint()?);
    Ok(Output { value_sat, script: reader.bytes(len as usize)? })
}
