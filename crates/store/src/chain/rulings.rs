//! The blocks that the operator has ruled out. Each is the name of an empty file, which needs no
//! room, has nothing that could be damaged, and stays when the store starts over.

use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::Path;
use std::{fs, io};

use ferro_chain::BlockHash;

use super::file;
use crate::dir::{create_private_dir, sync_dir};

const SUFFIX: &str = ".invalid";

pub fn add(dir: &Path, hash: &BlockHash) -> io::Result<()> {
    let path = dir.join(format!("{hash}{SUFFIX}"));
    let is_new = !path.exists();
    if !dir.exists() {
        create_private_dir(dir)?;
    }
    let synced = file::sync(&file::open_or_create(&path)?).and_then(|()| sync_dir(dir));
    // The operator is told that it failed, so the next start must not apply it.
    if synced.is_err() && is_new {
        _ = file::remove(&path);
    }
    synced
}

pub fn list(dir: &Path) -> io::Result<Vec<BlockHash>> {
    let hash_in =
        |entry: fs::DirEntry| entry.file_name().to_str()?.strip_suffix(SUFFIX)?.parse().ok();
    match fs::read_dir(dir) {
        Ok(entries) => entries.filter_map(|entry| entry.map(hash_in).transpose()).collect(),
        // Neither can hide a ruling. A folder that cannot be read might.
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}
