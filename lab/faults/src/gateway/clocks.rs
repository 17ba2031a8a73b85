//! Wall clocks that are wrong and that jump, by libfaketime. Monotonic clocks stay right.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use ferro_launcher::NodeEntry;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Error;

const OFFSETS_S: [i64; 7] = [0, -8, 8, -90, 90, -3_600, 3_600];

pub(super) struct Clocks {
    /// Where each process reads its offset. The gateways come first.
    files: Vec<PathBuf>,
}

/// Writes a script that runs `program` with the offset in a file beside its settings.
pub(super) fn wrap(program: &Path, dir: &Path) -> Result<PathBuf, Error> {
    let folders = fs::read_dir("/usr/lib")?.flatten().map(|entry| entry.path());
    let mut libraries =
        folders.chain(["/usr/lib".into()]).map(|folder| folder.join("faketime/libfaketimeMT.so.1"));
    let library =
        libraries.find(|path| path.exists()).ok_or(Error::Plan("wrong clocks need libfaketime"))?;
    let (library, program) = (library.display(), program.display());
    let script = format!(
        r#"#!/bin/sh
# The library leaves these behind when its process is killed.
(sleep 2; rm -f /dev/shm/faketime_shm_$$ /dev/shm/sem.faketime_sem_$$) &
export FAKETIME_TIMESTAMP_FILE="$3.clock" FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1
LD_PRELOAD='{library}' exec '{program}' "$@"
"#
    );
    let path = dir.join("with-a-wrong-clock");
    fs::create_dir_all(dir)?;
    fs::write(&path, script)?;
    fs::set_permissions(&path, Permissions::from_mode(0o755))?;
    Ok(path)
}

impl Clocks {
    /// For processes that were started through [`wrap`].
    pub fn new<'a>(processes: impl Iterator<Item = &'a NodeEntry>) -> Self {
        let files = processes.map(|entry| format!("{}.clock", entry.command[3]).into());
        Self { files: files.collect() }
    }

    pub fn count(&self) -> usize {
        self.files.len()
    }

    pub fn jump(&self, clock: usize, rng: &mut impl Rng) -> io::Result<()> {
        let offset_s = *OFFSETS_S.choose(rng).expect("there are some");
        let draft = self.files[clock].with_extension("draft");
        fs::write(&draft, format!("{offset_s:+}\n"))?;
        fs::rename(draft, &self.files[clock])
    }
}
