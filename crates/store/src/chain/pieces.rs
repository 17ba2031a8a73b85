//! The pieces of snapshots, one to a file.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use bitcoin::hex::{DisplayHex, FromHex};
use ferro_chain::{PieceId, PieceStore, StoreError};

use super::file;
use crate::dir::create_private_dir;

const DIR: &str = "snapshot";
/// A longer piece is synced, so that no saved package's sync waits behind many. Any piece can be made or fetched again.
const UNSYNCED_BYTES: usize = 128 << 10;

pub struct DiskPieces(PathBuf);

impl DiskPieces {
    pub fn new(chain_dir: &Path) -> Self {
        Self(chain_dir.join(DIR))
    }

    fn path(&self, id: &PieceId) -> PathBuf {
        self.0.join(id.to_lower_hex_string())
    }

    fn write(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        if !self.0.exists() {
            create_private_dir(&self.0)?;
        }
        let part = path.with_extension("part");
        let mut file = file::create(&part)?;
        file.write_all(bytes)?;
        if bytes.len() > UNSYNCED_BYTES {
            file::sync(&file)?;
        }
        fs::rename(part, path)
    }

    fn failed(&self, error: &io::Error) -> StoreError {
        StoreError::Io(format!("{}: {error}", self.0.display()))
    }
}

impl PieceStore for DiskPieces {
    fn get(&self, id: &PieceId) -> Result<Option<Vec<u8>>, StoreError> {
        match fs::read(self.path(id)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => read.map(Some).map_err(|error| self.failed(&error)),
        }
    }

    fn put(&self, id: &PieceId, bytes: &[u8]) -> Result<(), StoreError> {
        let path = self.path(id);
        self.write(&path, bytes).map_err(|error| {
            _ = fs::remove_file(path.with_extension("part"));
            self.failed(&error)
        })
    }

    fn remove(&self, id: &PieceId) {
        _ = fs::remove_file(self.path(id));
    }

    fn list(&self) -> Result<Vec<PieceId>, StoreError> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.and_then(Iterator::collect::<io::Result<Vec<_>>>),
        };
        let id_of = |entry: fs::DirEntry| PieceId::from_hex(entry.file_name().to_str()?).ok();
        Ok(entries.map_err(|error| self.failed(&error))?.into_iter().filter_map(id_of).collect())
    }
}
