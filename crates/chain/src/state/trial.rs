//! Judging a block that is not to join the chain.

use std::fmt;
use std::sync::Arc;

use super::Chain;
use super::coins::Coins;
use super::validate::{Failure, Validator};
use crate::{Block, BlockError, ChainView, StoreError, Tip, Verifier};

/// The chain at one tip, for any thread. Its verdict counts only if the tip has not moved meanwhile.
pub struct Trial {
    coins: Coins,
    tip: Tip,
    median_times: Vec<u32>,
    block_vbytes: u64,
    verifier: Arc<dyn Verifier>,
}

impl Chain {
    /// A way to judge a block on the present tip.
    pub fn trial(&self) -> Trial {
        Trial {
            coins: self.coins.clone(),
            tip: self.tip(),
            median_times: self.active.iter().map(|id| self.tree[*id].median_time()).collect(),
            block_vbytes: self.params.block_vbytes,
            verifier: self.verifier.clone(),
        }
    }
}

impl Trial {
    /// The first rule that the contents of `block` break, if any.
    pub fn fault_of(&self, block: &Block) -> Result<Option<BlockError>, StoreError> {
        let Self { ref coins, tip, ref median_times, block_vbytes, ref verifier } = *self;
        let validator = Validator { coins, tip, median_times, block_vbytes, verifier: &**verifier };
        match validator.check(block, &Default::default()) {
            Ok(_) => Ok(None),
            Err(Failure::Invalid(fault)) => Ok(Some(fault)),
            Err(Failure::Store(error)) => Err(error),
        }
    }
}

impl fmt::Debug for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Trial({})", self.tip.hash)
    }
}
