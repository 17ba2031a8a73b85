//! Decoding many transactions, so that their ids are hashed [together](crate::lanes).

use bitcoin::hashes::Hash as _;
use bitcoin::{Txid, Wtxid};
use triomphe::ThinArc;

use super::{Layout, Summary, Tx};
use crate::DecodeError;
use crate::lanes::Hash;

/// It hashes what it has once that is so long, while it is still in the processor's cache.
const HELD_BYTES: usize = 60 << 10;

/// Takes the bytes of one transaction after another, and gives what [`Tx::decode`] would make of each.
/// It is of no use after an error.
#[derive(Debug, Default)]
pub struct TxDecoder {
    /// Each unhashed transaction with its marks, and then the start of the next.
    bytes: Vec<u8>,
    unhashed: Vec<Unhashed>,
    /// The places in `bytes` that wait for the txid of the transaction before.
    gaps: Vec<usize>,
    /// That of the last transaction to have been hashed.
    previous: Option<Txid>,
    txs: Vec<Tx>,
}

#[derive(Debug)]
struct Unhashed {
    start: usize,
    /// The end of its marks, and of its gaps among all gaps.
    ends: (usize, usize),
    /// How many transactions must be hashed before it, one after another.
    wave: usize,
    layout: Layout,
    ids: [[u8; 32]; 2],
}

impl TxDecoder {
    /// Makes room for about this many bytes.
    pub fn reserve(&mut self, bytes: usize) {
        let bytes = bytes.min(HELD_BYTES + HELD_BYTES / 16);
        self.bytes.reserve(bytes);
        self.unhashed.reserve(bytes / 256);
    }

    /// Adds the transaction at the start of `bytes`, and says how many bytes it took.
    pub fn add_prefix(&mut self, bytes: &[u8]) -> Result<usize, DecodeError> {
        let mut marks = Vec::new();
        let layout = Layout::scan(bytes, &mut marks)?;
        let size = layout.size as usize;
        self.bytes.extend_from_slice(&bytes[..size]);
        self.add(layout, &marks);
        Ok(size)
    }

    /// Adds a transaction that needs no hashing.
    pub fn add_decoded(&mut self, tx: Tx) {
        self.hash();
        self.previous = Some(tx.txid());
        self.txs.push(tx);
    }

    /// Where to append the pieces of the next transaction.
    #[inline]
    pub fn bytes(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    /// How many bytes of it there are so far.
    #[inline]
    pub fn unended_len(&self) -> usize {
        self.bytes.len() - self.ends().0
    }

    /// Appends the txid of the transaction before, if there is one. It must be where an input starts.
    pub fn spend_previous(&mut self) -> bool {
        if !self.unhashed.is_empty() {
            self.gaps.push(self.bytes.len());
        }
        self.bytes.extend_from_slice(self.previous.unwrap_or(Txid::all_zeros()).as_ref());
        !self.unhashed.is_empty() || self.previous.is_some()
    }

    /// Says that what has been appended is one whole transaction.
    pub fn end_tx(&mut self) -> Result<(), DecodeError> {
        let mut marks = Vec::new();
        let layout = Layout::scan(&self.bytes[self.ends().0..], &mut marks)?;
        if layout.size as usize != self.unended_len() {
            return Err(DecodeError::TrailingBytes);
        }
        self.add(layout, &marks);
        Ok(())
    }

    /// Takes the transactions that have been added since the last call.
    pub fn finish(&mut self) -> Vec<Tx> {
        self.hash();
        std::mem::take(&mut self.txs)
    }

    #[inline]
    fn ends(&self) -> (usize, usize) {
        self.unhashed.last().map_or((0, 0), |last| last.ends)
    }

    fn add(&mut self, layout: Layout, marks: &[u8]) {
        let (start, gaps) = self.ends();
        let parent = self.unhashed.last().filter(|_| self.gaps.len() > gaps);
        let wave = parent.map_or(0, |parent| parent.wave + 1);
        if !marks.is_empty() {
            self.bytes.extend_from_slice(marks);
        }
        let ends = (self.bytes.len(), self.gaps.len());
        self.unhashed.push(Unhashed { start, ends, wave, layout, ids: Default::default() });
        if self.bytes.len() >= HELD_BYTES {
            self.hash();
        }
    }

    fn hash(&mut self) {
        let mut order = Vec::from_iter(0..self.unhashed.len());
        if !self.gaps.is_empty() {
            order.sort_by_key(|&at| self.unhashed[at].wave);
        }
        let mut rest = &order[..];
        while let Some(&first) = rest.first() {
            let count =
                rest.partition_point(|&at| self.unhashed[at].wave == self.unhashed[first].wave);
            self.hash_wave(rest.split_off(..count).expect("they are there"));
        }
        self.txs.extend(self.unhashed.drain(..).map(
            |Unhashed { start, ends, layout, ids, .. }| {
                let (txid, wtxid) = (Txid::from_byte_array(ids[0]), Wtxid::from_byte_array(ids[1]));
                let summary = Summary { txid, wtxid, layout };
                Tx(ThinArc::from_header_and_slice(summary, &self.bytes[start..ends.0]))
            },
        ));
        self.previous = self.txs.last().map(Tx::txid).or(self.previous);
        self.bytes.clear();
        self.gaps.clear();
    }

    /// Hashes those at `positions`, and fills the gaps that waited for them.
    fn hash_wave(&mut self, positions: &[usize]) {
        let mut messages = Vec::with_capacity(2 * positions.len());
        for Unhashed { start, layout, .. } in positions.iter().map(|&at| &self.unhashed[at]) {
            let bytes = &self.bytes[*start..][..layout.size as usize];
            messages.push([bytes, &[], &[]]);
            messages.extend(layout.has_witness().then(|| layout.stripped(bytes)));
        }
        let mut digests = Hash::Sha256d.of_each(&messages).into_iter();
        let mut next = || digests.next().expect("each message has one");
        for &at in positions {
            let (tx, wtxid) = (&mut self.unhashed[at], next());
            let txid = if tx.layout.has_witness() { next() } else { wtxid };
            tx.ids = [txid, wtxid];
            let first = tx.ends.1;
            let end = self.unhashed.get(at + 1).map_or(first, |child| child.ends.1);
            for &gap in &self.gaps[first..end] {
                self.bytes[gap..gap + 32].copy_from_slice(&txid);
            }
        }
    }
}
