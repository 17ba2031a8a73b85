//! Every transaction that was ever connected, as much as is needed once its block is pruned.
//!
//! A record holds a txid, its place, and up to [`RECORD_OUTPUTS`] outputs, so that one output of a
//! huge transaction is cheap to read. Records never change. What does change is kept as flags in
//! the index, which are numbered in the ledger's order: each record has one that says its block was
//! disconnected, and then one for each output that says it is spent. A transaction that is
//! connected again gets new records and new flags.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use ferro_chain::{Coin, Output, Place, Tx, Txid};

use super::file::{Appender, Fault, Fields};

pub const FILE: &str = "ledger";
/// Scripts are at most 10,000 bytes, so a record's length fits in an [`Extent`].
pub const RECORD_OUTPUTS: u32 = 16;
/// The flags before this one are the genesis coins'.
pub const FIRST_FLAG: u64 = 1 << 32;
/// Stands in for the length of a script that can never be spent, and is left out.
const UNSPENDABLE: u16 = u16::MAX;

/// The flag that says genesis coin `vout` is spent.
pub fn genesis_flag(vout: u32) -> u64 {
    vout.into()
}

/// How many records `tx` takes.
pub fn record_count(tx: &Tx) -> u32 {
    (tx.output_count() as u32).div_ceil(RECORD_OUTPUTS).max(1)
}

/// A transaction's flags, given by the first.
#[derive(Clone, Copy, Debug)]
pub struct Flags(pub u64);

impl Flags {
    /// The flag that says the record which holds `vout` no longer counts.
    pub fn disconnected(self, vout: u32) -> u64 {
        self.0 + u64::from(vout / RECORD_OUTPUTS * (RECORD_OUTPUTS + 1))
    }

    /// The flag that says output `vout` is spent.
    pub fn spent(self, vout: u32) -> u64 {
        self.disconnected(vout) + 1 + u64::from(vout % RECORD_OUTPUTS)
    }

    /// The flags of the transaction after `tx`, whose flags these are.
    pub fn after(self, tx: &Tx) -> Self {
        Self(self.0 + u64::from(record_count(tx)) + tx.output_count() as u64)
    }
}

/// Where a record is, in 63 bits: 45 of offset and 18 of length.
#[derive(Clone, Copy, Debug)]
pub struct Extent(pub u64);

impl Extent {
    const LEN_BITS: u32 = 18;

    fn new(offset: u64, len: u64) -> Self {
        assert!(offset >> (63 - Self::LEN_BITS) == 0, "the ledger is over 32 TiB");
        Self(offset << Self::LEN_BITS | len)
    }

    fn offset(self) -> u64 {
        self.0 >> Self::LEN_BITS
    }

    fn len(self) -> usize {
        (self.0 % (1 << Self::LEN_BITS)) as usize
    }
}

/// One record, read and checked.
pub struct Record {
    txid: [u8; 32],
    number: u32,
    pub place: Place,
    pub flags: Flags,
    outputs: Vec<u8>,
}

impl Record {
    /// Appends record `number` of `tx`.
    pub fn write(
        out: &mut Appender,
        tx: &Tx,
        number: u32,
        place: Place,
        flags: Flags,
    ) -> io::Result<Extent> {
        let offset = out.offset();
        out.append_checksummed(offset, |bytes| {
            bytes.extend_from_slice(tx.txid().as_ref());
            for field in [number, place.height, place.index] {
                bytes.extend_from_slice(&field.to_le_bytes());
            }
            bytes.extend_from_slice(&flags.0.to_le_bytes());
            let vouts = number * RECORD_OUTPUTS..(number + 1) * RECORD_OUTPUTS;
            for output in vouts.map_while(|vout| tx.output(vout)) {
                let script = Some(output.script).filter(|_| !output.is_unspendable());
                let script_len = script.map_or(UNSPENDABLE, |script| script.len() as u16);
                bytes.extend_from_slice(&output.value_sat.to_le_bytes());
                bytes.extend_from_slice(&script_len.to_le_bytes());
                bytes.extend_from_slice(script.unwrap_or_default());
            }
        })?;
        Ok(Extent::new(offset, out.offset() - offset))
    }

    pub fn read(ledger: &File, extent: Extent) -> Result<Self, Fault> {
        let mut checksummed = vec![0; extent.len()];
        ledger.read_exact_at(&mut checksummed, extent.offset())?;
        let mut fields =
            Fields::strip_checksum(&checksummed, extent.offset(), "the ledger fails its checksum")?;
        Ok(Self {
            txid: fields.array()?,
            number: fields.u32()?,
            place: Place { height: fields.u32()?, index: fields.u32()? },
            flags: Flags(fields.u64()?),
            outputs: fields.0.to_vec(),
        })
    }

    /// Whether this is the record that would hold output `vout` of `txid`.
    pub fn covers(&self, txid: &Txid, vout: u32) -> bool {
        self.txid == *AsRef::<[u8; 32]>::as_ref(txid) && self.number == vout / RECORD_OUTPUTS
    }

    /// Output `vout` and its flag, unless it is absent or unspendable.
    pub fn output(&self, vout: u32) -> Option<(Coin, u64)> {
        let mut fields = Fields(&self.outputs);
        let mut outputs = std::iter::from_fn(|| {
            let value_sat = fields.u64().ok()?;
            Some(match u16::from_le_bytes(fields.array().ok()?) {
                UNSPENDABLE => None,
                len => Some(Output { value_sat, script: fields.bytes(len.into()).ok()? }),
            })
        });
        let output = outputs.nth((vout % RECORD_OUTPUTS) as usize)??;
        let coin = Coin::new(output, self.place.height, self.place.index == 0);
        Some((coin, self.flags.spent(vout)))
    }
}
