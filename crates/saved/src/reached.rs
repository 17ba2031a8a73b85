//! The chain that armed records and their deadlines go by.

use std::ops::Deref;

use ferro_chain::{ChainView, GENESIS_TXID, Txid};

/// The chain as far as the node has read it. That includes the blocks that a full disk keeps from the tip.
pub(crate) struct Reached<'a> {
    saved: &'a dyn ChainView,
    ahead: Option<Box<dyn ChainView + 'a>>,
}

impl<'a> Reached<'a> {
    pub fn of(saved: &'a dyn ChainView) -> Self {
        Self { saved, ahead: saved.ahead() }
    }

    /// That of the block which has this transaction, or has made the genesis coins.
    pub fn height_of(&self, txid: &Txid) -> Option<u32> {
        if *txid == *GENESIS_TXID { Some(0) } else { self.confirmed_height(txid) }
    }
}

impl<'a> Deref for Reached<'a> {
    type Target = dyn ChainView + 'a;

    fn deref(&self) -> &Self::Target {
        self.ahead.as_deref().unwrap_or(self.saved)
    }
}
