//! The blocks that the operator has ruled out. Each is the name of an empty file, which needs no
//! room, has nothing that could be damaged, and stays when the store starts over.

use std::path::Path;
use std::{fs, io};

use ferro_chain::BlockHash;

use super::file;
use crate::dir::sync_dir;

const SUFFIX: &str = ".invalid";

pub fn add(dir: &Path, hash: &BlockHash) -> io::Result<()> {
    file::sync(&file::open_or_create(&dir.join(format!("{hash}{SUFFIX}")))?)?;
    sync_dir(dir)
}

pub fn list(dir: &Path) -> io::Result<Vec<BlockHash>> {
    let hash_in =
        |entry: fs::DirEntry| entry.file_name().to_str()?.strip_suffix(SUFFIX)?.parse().ok();
    fs::read_dir(dir)?.filter_map(|entry| entry.map(hash_in).transpose()).collect()
}
