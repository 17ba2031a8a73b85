//! How the judging of a call ends early.

use crate::context::ClientPackage;
use crate::record::Record;
use crate::{Reply, StorageError};

/// Why a call needs no write.
#[derive(Debug)]
pub(super) enum Stop {
    Reply(Box<Reply>),
    Storage(StorageError),
    /// It pays the going price and finds no room, so it is only to be sent.
    Unsaved(Box<ClientPackage>, Box<Record>),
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
