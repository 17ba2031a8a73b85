//! Turns a commit's steps into ledger records and index entries.

use ferro_chain::{Direction, GENESIS_TXID, OutPoint, Place, Step, Tx, prefetch};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry as Slot;

use super::file::{Appender, Fault};
use super::index::{Index, WORD_MARK};
use super::ledger::{self, Flags, RECORD_OUTPUTS, Record};
use super::run::Entry;

const MISSING: Fault = Fault::Damaged("a confirmed transaction is missing");

/// What some steps do to an [`Index`].
pub struct Changes<'a> {
    base: &'a Index,
    /// The flags from here on are unknown to `base`.
    first_new_flag: u64,
    next_flags: Flags,
    pointers: Vec<Entry>,
    words: HashTable<Entry>,
    /// The transactions that these steps connected, by the key of their first pointer.
    connected: HashTable<(u64, &'a Tx, Flags)>,
}

impl<'a> Changes<'a> {
    /// Appends the records of `steps` to `ledger`. Returns the entries of a new run in order, and the
    /// flags that follow those that were used.
    pub fn of(
        steps: &'a [Step],
        base: &'a Index,
        next_flags: Flags,
        ledger: &mut Appender,
    ) -> Result<(Vec<Entry>, Flags), Fault> {
        let connects = steps.iter().filter(|step| step.direction == Direction::Connect);
        let tx_count: usize = connects.map(|step| step.block.txs().len()).sum();
        let mut changes = Self {
            base,
            first_new_flag: next_flags.0,
            next_flags,
            pointers: Vec::with_capacity(tx_count + tx_count / 4),
            words: HashTable::new(),
            connected: HashTable::with_capacity(tx_count),
        };
        for Step { direction, height, block } in steps {
            match direction {
                Direction::Connect => {
                    (0..).zip(prefetch::with_bytes(block.txs())).try_for_each(|(index, tx)| {
                        changes.connect(tx, Place { height: *height, index }, ledger)
                    })?
                }
                Direction::Disconnect => {
                    block.txs().iter().rev().try_for_each(|tx| changes.disconnect(tx))?;
                }
            }
        }
        let mut entries = changes.pointers;
        entries.extend(changes.words);
        entries.sort_unstable_by_key(|entry| entry.key);
        Ok((entries, changes.next_flags))
    }

    fn connect(&mut self, tx: &'a Tx, place: Place, ledger: &mut Appender) -> Result<(), Fault> {
        self.set_spent(tx, true)?;
        let flags = self.next_flags;
        self.next_flags = flags.after(tx);
        for number in 0..ledger::record_count(tx) {
            let key = self.base.secret.pointer_key(&tx.txid(), number * RECORD_OUTPUTS);
            let extent = Record::write(ledger, tx, number, place, flags)?;
            self.pointers.push(Entry { key, value: extent.0 });
            if number == 0 {
                self.connected.insert_unique(key, (key, tx, flags), |(key, ..)| *key);
            }
        }
        Ok(())
    }

    fn disconnect(&mut self, tx: &Tx) -> Result<(), Fault> {
        let txid = tx.txid();
        let key = self.base.secret.pointer_key(&txid, 0);
        let flags = match self.connected.find_entry(key, |(_, other, _)| other.txid() == txid) {
            Ok(entry) => entry.remove().0.2,
            Err(_) => self.base.record(&txid, 0)?.ok_or(MISSING)?.flags,
        };
        for number in 0..ledger::record_count(tx) {
            self.set(flags.disconnected(number * RECORD_OUTPUTS), true)?;
        }
        self.set_spent(tx, false)
    }

    /// Marks what `tx` spends.
    fn set_spent(&mut self, tx: &Tx, is_spent: bool) -> Result<(), Fault> {
        for outpoint in tx.outpoints().filter(|outpoint| !outpoint.is_null()) {
            self.set(self.spent_flag(&outpoint)?, is_spent)?;
        }
        Ok(())
    }

    fn spent_flag(&self, &OutPoint { txid, vout }: &OutPoint) -> Result<u64, Fault> {
        if txid == *GENESIS_TXID {
            return Ok(ledger::genesis_flag(vout));
        }
        let key = self.base.secret.pointer_key(&txid, 0);
        match self.connected.find(key, |(other, tx, _)| *other == key && tx.txid() == txid) {
            Some((.., flags)) => Ok(flags.spent(vout)),
            None => Ok(self.base.output(&OutPoint { txid, vout })?.ok_or(MISSING)?.1),
        }
    }

    fn set(&mut self, flag: u64, is_set: bool) -> Result<(), Fault> {
        let (key, bit) = self.base.secret.word_key(flag);
        let word = match self.words.entry(key, |word| word.key == key, |word| word.key) {
            Slot::Occupied(slot) => slot.into_mut(),
            Slot::Vacant(slot) => {
                let is_all_new = flag - u64::from(bit.trailing_zeros()) >= self.first_new_flag;
                let value = if is_all_new { WORD_MARK } else { self.base.word(key)? };
                slot.insert(Entry { key, value }).into_mut()
            }
        };
        word.value = if is_set { word.value | bit } else { word.value & !bit };
        Ok(())
    }
}
