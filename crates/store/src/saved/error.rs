//! The ways in which the store fails.

use std::io;
use std::path::{Path, PathBuf};

use crate::dir::is_shortage;

/// Why the saved records cannot be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SavedError {
    /// The disk is full or failing. Nothing changed, and a later try may work.
    #[error("cannot use {path}: {detail}")]
    Io {
        /// The store's directory.
        path: PathBuf,
        /// What the system said.
        detail: String,
    },
    /// The disk took the write, failed, and would not give it back. It is undone as soon as the disk
    /// allows, but an open before then may find it.
    #[error("cannot use {path}, nor undo the last write to it: {detail}")]
    InDoubt {
        /// The store's directory.
        path: PathBuf,
        /// What the system said.
        detail: String,
    },
    /// Something that was saved is no longer there as it was written.
    #[error(
        "the saved packages in {path} are damaged: {detail}. A restart keeps all that are \
         intact, given room for a second copy"
    )]
    Damaged {
        /// The store's directory.
        path: PathBuf,
        /// What is wrong.
        detail: String,
    },
}

/// A [`SavedError`] that has yet to be given its directory.
#[derive(Debug)]
pub enum Failure {
    Io(io::Error),
    InDoubt(io::Error),
    Damaged(String),
}

impl Failure {
    /// Such a failure is no reason to salvage.
    pub fn is_shortage(&self) -> bool {
        matches!(self, Self::Io(error) if is_shortage(error))
    }

    pub fn detail(&self) -> String {
        match self {
            Self::Io(error) | Self::InDoubt(error) => error.to_string(),
            Self::Damaged(detail) => detail.clone(),
        }
    }

    pub fn at(self, path: &Path) -> SavedError {
        let (path, detail) = (path.to_owned(), self.detail());
        match self {
            Self::Io(_) => SavedError::Io { path, detail },
            Self::InDoubt(_) => SavedError::InDoubt { path, detail },
            Self::Damaged(_) => SavedError::Damaged { path, detail },
        }
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound => {
                Self::Damaged(format!("a file is missing or cut short: {error}"))
            }
            _ => Self::Io(error),
        }
    }
}
