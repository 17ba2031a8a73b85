//! What can happen to a stopped node's files.

use std::path::{Path, PathBuf};
use std::{fs, io};

use bitcoin::hex::DisplayHex;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::segments::harmed_values;

/// Most of a database file may be free space, so one changed byte would usually test nothing.
const DAMAGED_BYTES: usize = 16;

pub(crate) struct Damage {
    pub file: PathBuf,
    /// The saved values that it has touched, in hex.
    pub values: Vec<String>,
}

pub(crate) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_file() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir(to)?;
    entries(from)?
        .iter()
        .try_for_each(|path| copy(path, &to.join(path.file_name().unwrap_or_default())))
}

/// Walks down from `path` at random, and damages the file that it comes to.
pub(crate) fn damage(path: &Path, rng: &mut impl Rng) -> io::Result<Option<Damage>> {
    if path.is_dir() {
        return entries(path)?.choose(rng).map_or(Ok(None), |entry| damage(entry, rng));
    }
    let before = fs::read(path)?;
    let mut bytes = before.clone();
    if bytes.is_empty() {
        return Ok(None);
    }
    if rng.random_ratio(1, 4) {
        bytes.truncate(rng.random_range(0..bytes.len()));
    } else {
        for _ in 0..DAMAGED_BYTES {
            let place = rng.random_range(0..bytes.len());
            bytes[place] ^= rng.random_range(1..=u8::MAX);
        }
    }
    fs::write(path, &bytes)?;
    let is_segment = path.extension().is_some_and(|extension| extension == "segment");
    let values = if is_segment { harmed_values(&before, &bytes) } else { Vec::new() };
    let values = values.iter().map(|value| value.to_lower_hex_string()).collect();
    Ok(Some(Damage { file: path.to_owned(), values }))
}

fn entries(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths =
        dir.read_dir()?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}
