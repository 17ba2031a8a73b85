//! The recorded blocks, stale ones too, and the chain as it stands at any of them.

use std::collections::{HashMap, HashSet};

use bitcoin::{BlockHash, Txid};

use crate::event::Block;
use crate::ledger::Ledger;
use crate::line::Line;

#[derive(Debug, Default)]
pub(crate) struct Chain {
    /// The height at which the earliest recording began. Nothing recorded is confirmed below it.
    start_height: Option<u32>,
    blocks: Vec<(Block, Line)>,
    by_hash: HashMap<BlockHash, usize>,
    by_txid: HashMap<Txid, Vec<usize>>,
}

/// The chain that ends in one tip.
pub(crate) struct Branch<'a> {
    chain: &'a Chain,
    /// How many confirmations each block has, or 0 if it is not on this branch.
    depths: Vec<u32>,
    /// The places of its recorded blocks, from the tip down.
    places: Vec<usize>,
    height: u32,
}

impl Chain {
    pub fn start_from(&mut self, height: u32) {
        self.start_height = Some(self.start_height.map_or(height, |start| start.min(height)));
    }

    pub fn add(&mut self, block: Block, line: Line) {
        let place = self.blocks.len();
        let known = *self.by_hash.entry(block.hash).or_insert(place);
        if let Some((first, _)) = self.blocks.get_mut(known) {
            first.dated_us = first.dated_us.or(block.dated_us);
        } else {
            block.txids.iter().for_each(|txid| self.by_txid.entry(*txid).or_default().push(place));
            self.blocks.push((block, line));
        }
    }

    pub fn blocks(&self) -> &[(Block, Line)] {
        &self.blocks
    }

    /// The blocks that hold a transaction, on any branch.
    pub fn holding(&self, txid: &Txid) -> impl Iterator<Item = &(Block, Line)> {
        self.by_txid.get(txid).into_iter().flatten().map(|place| &self.blocks[*place])
    }

    pub fn block(&self, hash: &BlockHash) -> Option<&Block> {
        self.by_hash.get(hash).map(|place| &self.blocks[*place].0)
    }

    /// The height of a recorded block, or of the parent of one.
    pub fn height(&self, hash: &BlockHash) -> Option<u32> {
        let of_child = || {
            let (child, _) = self.blocks.iter().find(|(block, _)| block.previous == *hash)?;
            child.height.checked_sub(1)
        };
        self.block(hash).map(|block| block.height).or_else(of_child)
    }

    /// The chain at `tip`, unless one of its blocks since the start was never recorded.
    pub fn branch(&self, tip: &BlockHash) -> Option<Branch<'_>> {
        let mut depths = vec![0; self.blocks.len()];
        let (mut hash, mut places, height) = (tip, Vec::new(), self.height(tip)?);
        for depth in 1..=height.saturating_sub(self.start_height?) {
            let place = *self.by_hash.get(hash)?;
            depths[place] = depth;
            places.push(place);
            hash = &self.blocks[place].0.previous;
        }
        Some(Branch { chain: self, depths, places, height })
    }
}

impl Branch<'_> {
    pub fn height(&self) -> u32 {
        self.height
    }

    pub fn hash_at(&self, height: u32) -> Option<&BlockHash> {
        let place = self.places.get(self.height.checked_sub(height)? as usize)?;
        Some(&self.chain.blocks[*place].0.hash)
    }

    pub fn contains(&self, hash: &BlockHash) -> bool {
        self.chain.by_hash.get(hash).is_none_or(|place| self.depths[*place] > 0)
    }

    /// A transaction's confirmations, or 0.
    pub fn depth(&self, txid: &Txid) -> u32 {
        let places = self.chain.by_txid.get(txid).into_iter().flatten();
        places.map(|place| self.depths[*place]).max().unwrap_or(0)
    }

    /// The confirmations of the last of these to confirm, or 0 if one has not.
    pub fn confirmed_depth(&self, txids: &[Txid]) -> u32 {
        txids.iter().map(|txid| self.depth(txid)).min().unwrap_or(0)
    }

    /// The confirmations of the earliest conflict of these or their ancestors, or 0.
    pub fn conflicted_depth(&self, ledger: &Ledger, txids: &[Txid]) -> u32 {
        let rivals = self.unconfirmed_family(ledger, txids).flat_map(|txid| ledger.rivals(txid));
        rivals.map(|rival| self.depth(&rival)).max().unwrap_or(0)
    }

    /// How long ago a package was decided, one way or the other, or 0 if it is still open.
    pub fn settled_depth(&self, ledger: &Ledger, txids: &[Txid]) -> u32 {
        self.confirmed_depth(txids).max(self.conflicted_depth(ledger, txids))
    }

    /// Those of these transactions and their known ancestors that are not confirmed.
    pub fn unconfirmed_family(
        &self,
        ledger: &Ledger,
        txids: &[Txid],
    ) -> impl Iterator<Item = Txid> + use<> {
        let (mut family, mut unvisited) = (HashSet::new(), txids.to_vec());
        while let Some(txid) = unvisited.pop() {
            if self.depth(&txid) == 0 && ledger.tx(&txid).is_some() && family.insert(txid) {
                unvisited.extend(ledger.inputs(&txid).map(|coin| coin.txid));
            }
        }
        family.into_iter()
    }
}
