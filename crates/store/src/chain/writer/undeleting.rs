//! Putting back a ledger or a log that has been deleted under a running node.
//!
//! The node still has the file open, and that may be the only copy of the chain. A restart would lose it.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use super::Writer;
use crate::chain::file::{self, Fault};
use crate::chain::{ledger, log};
use crate::dir::{create_private_dir, sync_dir};

impl Writer {
    /// Copies either to its name, if it has none. That is a fault, since readers have the deleted file: the store must
    /// be opened again.
    pub(super) fn undelete(&self) -> Result<(), Fault> {
        let files = [
            (&*self.index.ledger.file, ledger::FILE, self.ledger_bytes),
            (&self.log, log::FILE, self.log_end.offset),
        ];
        let mut outcome = Ok(());
        for (open, name, len) in files {
            let path = self.dir.join(name);
            if !path.try_exists()? && open.metadata()?.nlink() == 0 {
                tracing::warn!(?path, "the file was deleted, and is being written again");
                create_private_dir(&self.dir)?;
                match copy(open, len, &path) {
                    Err(Fault::Io(error)) if error.kind() == ErrorKind::StorageFull => {
                        return Err(Fault::Damaged("a deleted file has no room to be put back"));
                    }
                    // The ledger is back already, and no commit may go to it unseen by the readers.
                    Err(_) if outcome.is_err() => return Err(Fault::Damaged("the log is deleted")),
                    copied => copied?,
                }
                outcome = Err(Fault::Unreadable(ErrorKind::NotFound.into()));
            }
        }
        outcome.inspect_err(|_| _ = sync_dir(&self.dir))
    }
}

fn copy(from: &File, len: u64, path: &Path) -> Result<(), Fault> {
    let next = path.with_extension("next");
    let write = || {
        let to = file::create(&next)?;
        file::read_each(from, len, |bytes, offset| Ok(to.write_all_at(bytes, offset)?))?;
        file::sync(&to)?;
        Ok(fs::rename(&next, path)?)
    };
    write().inspect_err(|_| _ = fs::remove_file(&next))
}
