//! How the judging of a call ends early.

use crate::{Reply, StorageError};

/// Why a call needs no write.
#[derive(Debug)]
pub(super) enum Stop {
    Reply(Box<Reply>),
    Storage(StorageError),
}

impl From<Reply> for Stop {
    fn from(reply: Reply) -> Self {
        Self::Reply(Box::new(reply))
    }
}

impl From<StorageError> for Stop {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}
