//! Turns a commit's steps into ledger pages and index entries.

use std::io;

use ferro_chain::{Block, GENESIS_TXID, OutPoint, Tx, TxLocation, Txid, UndoneBlock, prefetch};

use super::body::GROUP_TXS;
use super::file::{Appender, Fault};
use super::index::{Index, WORD_MARK};
use super::ledger::{self, Extent, Flags, PageWriter};
use super::run::Entry;
use super::salt::Salt;
use super::secret::{RECORD_OUTPUTS, WORD_FLAGS};

const MISSING: Fault = Fault::Damaged("a confirmed transaction is missing");

/// What some steps do to an [`Index`].
pub struct Changes<'a> {
    base: &'a Index,
    salt: Salt,
    /// The flags from here on are unknown to `base`.
    first_new_flag: u64,
    next_flags: Flags,
    pointers: Vec<Entry>,
    /// Each change of a flag, in order: the flag's number, above a bit with its new value.
    marks: Vec<u64>,
    /// The blocks that these steps have connected and not undone, with each transaction's flags.
    connected: Vec<(&'a Block, Vec<Flags>)>,
    /// If so, the blocks are skipped ones, and all that they spend is marked already.
    pub is_backfill: bool,
}

impl<'a> Changes<'a> {
    pub fn new(base: &'a Index, next_flags: Flags, salt: Salt) -> Self {
        let (pointers, marks, connected, is_backfill) = Default::default();
        Self {
            base,
            salt,
            first_new_flag: next_flags.0,
            next_flags,
            pointers,
            marks,
            connected,
            is_backfill,
        }
    }

    /// Appends the records of `block` to `ledger`. Each group of its transactions is shown to `visit`
    /// with its pages, while it is still in the processor's cache.
    pub fn connect(
        &mut self,
        (block, height): (&'a Block, u32),
        ledger: &mut Appender,
        mut visit: impl FnMut(&[Tx], &[Extent]) -> io::Result<()>,
    ) -> Result<(), Fault> {
        let txs = block.txs();
        self.pointers.reserve(txs.len() + txs.len() / 8);
        self.marks.reserve(2 * txs.len());
        let (mut fetched, mut parents) = ((0..).zip(prefetch::with_bytes(txs)), block.parents());
        let (mut page, mut pages, mut keys) = (PageWriter::default(), Vec::new(), Vec::new());
        let (mut flags, mut older) = (Vec::<Flags>::with_capacity(txs.len()), Vec::new());
        for group in txs.chunks(GROUP_TXS as usize) {
            for (at, (index, tx)) in fetched.by_ref().take(group.len()).enumerate() {
                for (outpoint, parent) in tx.outpoints().filter(|_| index > 0).zip(&mut parents) {
                    match parent {
                        Some(parent) => {
                            self.mark(flags[parent as usize].spent(outpoint.vout), true)
                        }
                        None if self.is_backfill => {}
                        None => older.push(outpoint),
                    }
                }
                let outputs = tx.output_count() as u32;
                let (secret, records) = (self.base.secret, ledger::record_count(outputs));
                for number in 0..records {
                    keys.push(secret.pointer_key(&tx.txid(), number * RECORD_OUTPUTS));
                    let is_last = at + 1 == group.len() && number + 1 == records;
                    if page.add(secret, tx, number, TxLocation { height, index }, self.next_flags)
                        || is_last
                    {
                        let extent = page.finish(ledger, self.salt)?;
                        self.pointers
                            .extend(keys.drain(..).map(|key| Entry { key, value: extent.0 }));
                        pages.push(extent);
                    }
                }
                flags.push(self.next_flags);
                self.next_flags = self.next_flags.after(outputs);
            }
            visit(group, &pages)?;
            pages.clear();
            if older.len() >= prefetch::BATCH {
                self.mark_spent(older.drain(..).as_slice(), true)?;
            }
        }
        self.mark_spent(&older, true)?;
        self.connected.push((block, flags));
        Ok(())
    }

    /// Undoes `block`, which is the tip. Its flags follow its coinbase's, so it need not be read.
    pub fn disconnect(&mut self, block: &UndoneBlock) -> Result<(), Fault> {
        let mut flags = match self.new_flags_of(&block.coinbase()) {
            Some(flags) => flags,
            None => self.base.find(&block.coinbase(), 0)?.ok_or(MISSING)?.flags,
        };
        for &outputs in block.output_counts() {
            for number in 0..ledger::record_count(outputs) {
                self.mark(flags.disconnected(number * RECORD_OUTPUTS), true);
            }
            flags = flags.after(outputs);
        }
        self.connected.pop();
        block.spent().chunks(prefetch::BATCH).try_for_each(|batch| self.mark_spent(batch, false))
    }

    /// Follows the [`connect`](Self::connect) of a block that a snapshot had skipped. Its new records take the place
    /// of the snapshot's, and all their outputs are spent but those that were coins there.
    pub fn replace_skipped(&mut self, block: &Block) -> Result<(), Fault> {
        for tx in block.txs() {
            let (txid, outputs) = (tx.txid(), tx.output_count() as u32);
            let flags = self.new_flags_of(&txid).ok_or(MISSING)?;
            for vout in 0..outputs {
                let old = self.base.find(&txid, vout)?;
                if let Some(old) = old.as_ref().filter(|_| vout.is_multiple_of(RECORD_OUTPUTS)) {
                    self.mark(old.flags.disconnected(vout), true);
                }
                let flag = old.filter(|old| old.coin.is_some()).map(|old| old.flags.spent(vout));
                if flag.map_or(Ok(true), |flag| self.base.is_set(flag))? {
                    self.mark(flags.spent(vout), true);
                }
            }
        }
        Ok(())
    }

    /// The pointers so far, in the order of the ledger.
    pub fn pointers(&self) -> &[Entry] {
        &self.pointers
    }

    /// The entries of a new run in order, and the flags that follow those that were used.
    pub fn finish(mut self) -> Result<(Vec<Entry>, Flags), Fault> {
        let mut entries = self.pointers;
        let word_of = |mark: &u64| (mark >> 1) / WORD_FLAGS;
        self.marks.sort_by_key(word_of);
        for marks in self.marks.chunk_by(|one, other| word_of(one) == word_of(other)) {
            let first_flag = word_of(&marks[0]) * WORD_FLAGS;
            let (key, _) = self.base.secret.word_key(first_flag);
            let is_all_new = first_flag >= self.first_new_flag;
            let mut value = if is_all_new { WORD_MARK } else { self.base.word(key)? };
            for mark in marks {
                let shift = (mark >> 1) - first_flag;
                value = value & !(1 << shift) | (mark & 1) << shift;
            }
            entries.push(Entry { key, value });
        }
        entries.sort_unstable_by_key(|entry| entry.key);
        Ok((entries, self.next_flags))
    }

    /// Marks outputs of earlier blocks.
    fn mark_spent(&mut self, outpoints: &[OutPoint], is_spent: bool) -> Result<(), Fault> {
        self.base.prefetch(outpoints);
        for outpoint @ OutPoint { txid, vout } in outpoints {
            let flag = if *txid == *GENESIS_TXID {
                ledger::genesis_flag(*vout)
            } else if let Some(flags) = self.new_flags_of(txid) {
                flags.spent(*vout)
            } else {
                self.base.output(outpoint)?.ok_or(MISSING)?.1
            };
            self.mark(flag, is_spent);
        }
        Ok(())
    }

    fn new_flags_of(&self, txid: &Txid) -> Option<Flags> {
        let mut newest_first = self.connected.iter().rev();
        newest_first.find_map(|(block, flags)| Some(flags[block.position(txid)? as usize]))
    }

    fn mark(&mut self, flag: u64, is_set: bool) {
        self.marks.push(flag << 1 | u64::from(is_set));
    }
}
