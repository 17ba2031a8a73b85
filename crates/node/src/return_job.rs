//! The job that finds what a reorganization gives back to the pool.

use std::fmt;
use std::sync::Arc;

use ferro_chain::NextTip;
use ferro_pool::{Reorganization, Returning};

/// Finds what a reorganization gives back to the pool.
pub struct ReturnJob {
    pub(crate) reorganization: Reorganization,
    pub(crate) next: Arc<NextTip>,
}

impl ReturnJob {
    pub(crate) fn tx_count(&self) -> u64 {
        self.reorganization.tx_count()
    }

    pub(crate) fn run(self) -> Returning {
        self.reorganization.run(&*self.next)
    }
}

impl fmt::Debug for ReturnJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.reorganization.fmt(f)
    }
}
