//! Wall clocks that are wrong and that jump, by libfaketime. Monotonic clocks stay right.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use ferro_launcher::NodeEntry;
use ferro_rpc::unix_us;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Error;
use crate::witness::lock;

const OFFSETS_S: [i64; 7] = [0, -8, 8, -90, 90, -3_600, 3_600];
/// A process may go by its old offset for this long.
const CACHE_US: u64 = 3_000_000;

pub(super) struct Clocks {
    /// Where each process reads its offset. The gateways come first.
    files: Vec<PathBuf>,
    /// Which clock was set, when, and to what offset.
    jumps: Mutex<Vec<(usize, u64, i64)>>,
}

/// Writes a script that runs `program` with the offset in a file beside its settings.
pub(super) fn wrap(program: &Path, dir: &Path) -> Result<PathBuf, Error> {
    let folders = fs::read_dir("/usr/lib")?.flatten().map(|it| it.path());
    let mut libraries =
        folders.chain(["/usr/lib".into()]).map(|it| it.join("faketime/libfaketimeMT.so.1"));
    let library =
        libraries.find(|it| it.exists()).ok_or(Error::Plan("wrong clocks need libfaketime"))?;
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
        let files = processes.map(|it| format!("{}.clock", it.command[3]).into());
        Self { files: files.collect(), jumps: Mutex::default() }
    }

    pub fn count(&self) -> usize {
        self.files.len()
    }

    pub fn jump(&self, clock: usize, rng: &mut impl Rng) -> io::Result<()> {
        let offset_s = *OFFSETS_S.choose(rng).expect("there are some");
        lock(&self.jumps).push((clock, unix_us(), offset_s));
        let draft = self.files[clock].with_extension("draft");
        fs::write(&draft, format!("{offset_s:+}\n"))?;
        fs::rename(draft, &self.files[clock])
    }

    /// The least offset that `clock` can have had between then and now.
    pub fn least_ahead_us(&self, clock: usize, since_us: u64) -> i64 {
        let mut least_s = 0;
        for &(_, at_us, offset_s) in lock(&self.jumps).iter().filter(|it| it.0 == clock) {
            least_s = if at_us + CACHE_US < since_us { offset_s } else { least_s.min(offset_s) };
        }
        least_s * 1_000_000
    }
}
