//! The outputs of every transaction that was ever connected, which outlast its block's file.
//!
//! A *record* holds up to [`RECORD_OUTPUTS`] outputs of one transaction, so that one output of a huge
//! transaction is cheap to read. Neighbouring records share a *page*: one checksum, and one header
//! from which their places and flags are counted.
//!
//! Records never change. What does change is kept as flags in the index, which are numbered in the
//! ledger's order: each record has one that says its block was disconnected, and then one for each
//! output that says it is spent. A transaction that is connected again gets new records and new flags.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use ferro_chain::{Coin, CoinGroup, Fields, Output, Tx, TxLocation, Txid};

use super::file::{self, Appender, Fault};
use super::salt::{Salt, Salts};
use super::secret::{RECORD_OUTPUTS, Secret};

pub const FILE: &str = "ledger";
/// The flags before this one are the genesis coins'.
pub const FIRST_FLAG: u64 = 1 << 32;
/// A page takes no more records once it is this long. Finding a coin reads one page.
const FULL_PAGE_BYTES: usize = 768;
/// Marks the count of outputs in a record that is not its transaction's first.
const CONTINUES: u8 = 0x80;
/// Stands in for a script that can never be spent: `OP_RETURN` alone.
const UNSPENDABLE: &[u8] = &[0x6a];
const DAMAGE: &str = "the ledger fails its checksum";

/// The file, and what proves its pages.
#[derive(Clone)]
pub struct Ledger {
    /// For reading on in order, as the outputs of a block are.
    pub file: Arc<File>,
    /// The same file, for looking up one page.
    for_lookups: Arc<File>,
    pub salts: Salts,
}

impl Ledger {
    /// Opens the ledger in `dir`, and creates it if there is none.
    pub fn open(dir: &Path, salts: Salts) -> io::Result<Self> {
        let open = || file::open_to_read(&dir.join(FILE));
        let (file, for_lookups) = (open()?.into(), file::without_read_ahead(open()?).into());
        Ok(Self { file, for_lookups, salts })
    }

    /// The same ledger once it has pages with more salts.
    pub fn with_salts(&self, salts: Salts) -> Self {
        Self { file: self.file.clone(), for_lookups: self.for_lookups.clone(), salts }
    }
}

/// The flag that says genesis coin `vout` is spent.
pub fn genesis_flag(vout: u32) -> u64 {
    vout.into()
}

/// The flag that says it was spent already in the snapshot that the coins come from. No ledger counts that far.
pub fn snapshot_flag(vout: u32) -> u64 {
    1 << 62 | u64::from(vout)
}

/// How many records a transaction takes that has this many outputs.
pub fn record_count(outputs: u32) -> u32 {
    outputs.div_ceil(RECORD_OUTPUTS).max(1)
}

/// Whether the records of `tx` have its outputs byte for byte.
pub fn is_verbatim(tx: &Tx) -> bool {
    !tx.outputs().any(|output| output.is_unspendable())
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

    /// The flags of the next transaction, if this one has this many outputs.
    pub fn after(self, outputs: u32) -> Self {
        Self(self.0 + u64::from(record_count(outputs) + outputs))
    }
}

/// Where a page is, in 63 bits: 45 of offset and 18 of length.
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

/// What the ledger says of one outpoint.
pub struct Found {
    pub place: TxLocation,
    pub flags: Flags,
    /// Absent if the transaction has no such output, or it can never be spent.
    pub coin: Option<Coin>,
}

/// Looks for output `vout` of `txid` in the page at `extent`.
pub fn find(
    ledger: &Ledger,
    extent: Extent,
    secret: Secret,
    (txid, vout): (&Txid, u32),
) -> Result<Option<Found>, Fault> {
    let mut checksummed = vec![0; extent.len()];
    file::read_at(&ledger.for_lookups, &mut checksummed, extent.offset())?;
    let salt = ledger.salts.at(extent.offset());
    let mut page = match Page::open(&checksummed, extent, salt) {
        Err(_) if salt == Salt::NONE => {
            return find_in_first_format(&checksummed, extent, txid, vout);
        }
        page => page?,
    };
    let name = secret.record_name(txid);
    while let Some(record) = page.next_record()? {
        if record.name == name && page.number == vout / RECORD_OUTPUTS {
            let mut outputs = Fields(record.outputs);
            let output = std::iter::from_fn(|| read_output(&mut outputs).ok())
                .nth((vout % RECORD_OUTPUTS) as usize);
            return Ok(Some(Found::new(page.place, page.flags, output)));
        }
    }
    Ok(None)
}

/// Shows `visit` each record of `pages`, which follow each other in the ledger: the position of its
/// transaction, and its outputs in Bitcoin's encoding. `salt` is that of the block which lists them.
pub fn read_outputs(
    ledger: &File,
    (pages, salt): (&[Extent], Salt),
    mut visit: impl FnMut(u32, &[u8]),
) -> Result<(), Fault> {
    let Some(first) = pages.first() else { return Ok(()) };
    let mut bytes = vec![0; pages.iter().map(|extent| extent.len()).sum()];
    file::read_at(ledger, &mut bytes, first.offset())?;
    let mut unread = Fields(&bytes);
    for extent in pages {
        let mut page = Page::open(unread.bytes(extent.len())?, *extent, salt)?;
        while let Some(record) = page.next_record()? {
            visit(page.place.index, record.outputs);
        }
    }
    Ok(())
}

/// Gathers the records of consecutive transactions into a page.
#[derive(Default)]
pub struct PageWriter(Vec<u8>);

impl PageWriter {
    /// Adds record `number` of `tx`, and returns whether the page is now full.
    pub fn add(
        &mut self,
        secret: Secret,
        tx: &Tx,
        number: u32,
        place: TxLocation,
        flags: Flags,
    ) -> bool {
        let first = number * RECORD_OUTPUTS;
        let count = RECORD_OUTPUTS.min(tx.output_count() as u32 - first);
        let bytes =
            self.begin_record((secret.record_name(&tx.txid()), number, count), place, flags);
        if number == 0 && count as usize == tx.output_count() && is_verbatim(tx) {
            bytes.extend_from_slice(tx.split_around_outputs()[1]);
        } else {
            for output in (first..first + count).filter_map(|vout| tx.output(vout)) {
                let script = if output.is_unspendable() { UNSPENDABLE } else { output.script };
                append_output(bytes, Output { script, ..output });
            }
        }
        bytes.len() >= FULL_PAGE_BYTES
    }

    /// Adds a record from a snapshot, as the only one of its page. Its flags begin at `next`, and those after them are
    /// returned. A spent output reads as one that never could be.
    pub fn add_unspent(
        &mut self,
        secret: Secret,
        group: &CoinGroup<'_>,
        place: TxLocation,
        next: Flags,
    ) -> Flags {
        let (number, count) = (group.number, RECORD_OUTPUTS - group.mask.leading_zeros());
        let flags = Flags(next.0 - Flags(0).disconnected(number * RECORD_OUTPUTS));
        let bytes =
            self.begin_record((secret.record_name(&group.txid), number, count), place, flags);
        let mut unspent = group.outputs.iter().copied();
        for bit in 0..count {
            let output = (group.mask >> bit & 1 != 0).then(|| unspent.next()).flatten();
            append_output(bytes, output.unwrap_or(Output { value_sat: 0, script: UNSPENDABLE }));
        }
        next.after(count)
    }

    fn begin_record(
        &mut self,
        (name, number, count): ([u8; 12], u32, u32),
        place: TxLocation,
        flags: Flags,
    ) -> &mut Vec<u8> {
        let bytes = &mut self.0;
        if bytes.is_empty() {
            bytes.extend([number, place.height, place.index].map(u32::to_le_bytes).as_flattened());
            bytes.extend(flags.0.to_le_bytes());
        }
        bytes.extend(name);
        bytes.push(count as u8 | if number > 0 { CONTINUES } else { 0 });
        bytes
    }

    /// Appends the page to the ledger, and starts another.
    pub fn finish(&mut self, ledger: &mut Appender, salt: Salt) -> io::Result<Extent> {
        let offset = ledger.offset();
        ledger.append_checksummed(!offset ^ salt.0, |bytes| bytes.append(&mut self.0))?;
        Ok(Extent::new(offset, ledger.offset() - offset))
    }
}

/// A checked page. The fields describe the record that was read last.
struct Page<'a> {
    unread: Fields<'a>,
    number: u32,
    place: TxLocation,
    flags: Flags,
    /// The flag after that record's, once there is one.
    next_flag: Option<u64>,
}

struct Record<'a> {
    name: [u8; 12],
    outputs: &'a [u8],
}

impl<'a> Page<'a> {
    fn open(checksummed: &'a [u8], extent: Extent, salt: Salt) -> Result<Self, Fault> {
        let mut fields = file::checked(checksummed, !extent.offset() ^ salt.0, DAMAGE)?;
        let number = fields.u32()?;
        let place = TxLocation { height: fields.u32()?, index: fields.u32()? };
        let flags = Flags(fields.u64()?);
        Ok(Self { unread: fields, number, place, flags, next_flag: None })
    }

    fn next_record(&mut self) -> Result<Option<Record<'a>>, Fault> {
        if self.unread.0.is_empty() {
            return Ok(None);
        }
        let (name, [marked_count]) = (self.unread.array()?, self.unread.array()?);
        match self.next_flag {
            None => {}
            Some(_) if marked_count & CONTINUES != 0 => self.number += 1,
            Some(flag) => {
                self.place.index += 1;
                (self.number, self.flags) = (0, Flags(flag));
            }
        }
        let (count, start) = (marked_count & !CONTINUES, self.unread.0);
        let own_flag = self.flags.disconnected(self.number * RECORD_OUTPUTS);
        self.next_flag = Some(own_flag + 1 + u64::from(count));
        (0..count).try_for_each(|_| read_output(&mut self.unread).map(drop))?;
        Ok(Some(Record { name, outputs: &start[..start.len() - self.unread.0.len()] }))
    }
}

impl Found {
    fn new(place: TxLocation, flags: Flags, output: Option<Output>) -> Self {
        let output = output.filter(|output| !output.is_unspendable());
        Self {
            place,
            flags,
            coin: output.map(|output| Coin::new(output, place.height, place.index == 0)),
        }
    }
}

fn append_output(bytes: &mut Vec<u8>, output: Output) {
    bytes.extend(output.value_sat.to_le_bytes());
    file::append_sized(bytes, output.script);
}

fn read_output<'a>(fields: &mut Fields<'a>) -> Result<Output<'a>, Fault> {
    Ok(Output { value_sat: fields.u64()?, script: fields.sized()? })
}

/// Older versions wrote each record by itself, with its whole txid.
fn find_in_first_format(
    checksummed: &[u8],
    extent: Extent,
    txid: &Txid,
    vout: u32,
) -> Result<Option<Found>, Fault> {
    let mut fields = file::checked(checksummed, extent.offset(), DAMAGE)?;
    if fields.bytes(32)? != &txid[..] || fields.u32()? != vout / RECORD_OUTPUTS {
        return Ok(None);
    }
    let place = TxLocation { height: fields.u32()?, index: fields.u32()? };
    let flags = Flags(fields.u64()?);
    let mut outputs = std::iter::from_fn(|| {
        let value_sat = fields.u64().ok()?;
        let script = match u16::from_le_bytes(fields.array().ok()?) {
            u16::MAX => UNSPENDABLE,
            len => fields.bytes(len.into()).ok()?,
        };
        Some(Output { value_sat, script })
    });
    Ok(Some(Found::new(place, flags, outputs.nth((vout % RECORD_OUTPUTS) as usize))))
}
