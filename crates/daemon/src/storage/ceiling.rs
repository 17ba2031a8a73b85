//! The highest stamp that a node has given or met, kept beside its key so that it outlasts the data directory.
//!
//! The file is written before each write of the store is acknowledged, so a kill loses nothing of it. It is synced
//! only once it has risen by [`MARGIN_US`], which bounds what a power cut can lose.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{SystemTime, UNIX_EPOCH};

use ferro_node::Timestamp;

const MARGIN_US: u64 = 10_000_000;

#[derive(Debug, Default)]
pub(crate) struct Ceiling {
    path: PathBuf,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    file: Option<Arc<File>>,
    written_us: u64,
    /// What the file held when its last sync began.
    synced_us: u64,
    has_warned: bool,
}

impl Ceiling {
    pub(super) fn at(path: PathBuf) -> Self {
        let bytes = fs::read(&path).unwrap_or_default();
        let written_us = decode(&bytes).unwrap_or_default();
        Self { path, state: Mutex::new(State { written_us, ..State::default() }) }
    }

    /// What the stamps of this run must be above.
    ///
    /// A clock that has not gone back has passed all that a power cut can have lost. Stamps then stay with it.
    pub(super) fn at_start(&self, now: SystemTime) -> Timestamp {
        let written_us = self.state.lock().expect("a panic ends the process").written_us;
        let now_us = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
        let margin_us = if now_us < written_us.into() { MARGIN_US } else { 0 };
        Timestamp(written_us.saturating_add(margin_us))
    }

    /// If that fails, the next call tries again.
    pub(super) fn raise(&self, Timestamp(stamp_us): Timestamp) {
        let mut state = self.state.lock().expect("a panic ends the process");
        if stamp_us > state.written_us
            && let Err(error) = self.write(stamp_us, &mut state)
            && !std::mem::replace(&mut state.has_warned, true)
        {
            tracing::warn!(
                path = ?self.path,
                %error,
                "cannot write beside the key, so after a loss only the clock will put calls behind a backup"
            );
        }
    }

    fn write(&self, stamp_us: u64, state: &mut State) -> io::Result<()> {
        let bytes = encode(stamp_us);
        let file = match &mut state.file {
            Some(file) => file,
            none => {
                if !self.path.exists() {
                    ferro_store::create_file(&self.path, &bytes)?;
                }
                none.insert(Arc::new(File::options().write(true).open(&self.path)?))
            }
        };
        file.write_all_at(&bytes, 0)?;
        state.written_us = stamp_us;
        if stamp_us - state.synced_us >= MARGIN_US {
            // No call waits for a second disk.
            let file = file.clone();
            thread::Builder::new().name("ceiling".into()).spawn(move || file.sync_data())?;
            state.synced_us = stamp_us;
        }
        Ok(())
    }
}

/// The stamp and its complement, so that damage cannot pass for one. d8508d99 wrote more behind those.
fn encode(stamp_us: u64) -> Vec<u8> {
    [stamp_us, !stamp_us].map(u64::to_le_bytes).concat()
}

fn decode(bytes: &[u8]) -> Option<u64> {
    let stamp_us = u64::from_le_bytes(*bytes.first_chunk()?);
    bytes.starts_with(&encode(stamp_us)).then_some(stamp_us)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_start_is_above_every_stamp_and_leaves_the_clock_only_if_that_has_gone_back() {
        let dir = tempfile::tempdir().unwrap();
        let ceiling = || Ceiling::at(dir.path().join("ceiling"));
        let start = |now_us| ceiling().at_start(UNIX_EPOCH + Duration::from_micros(now_us)).0;
        assert_eq!(start(0), 0);
        let running = ceiling();
        [500, 900, 700].into_iter().for_each(|stamp_us| running.raise(Timestamp(stamp_us)));
        ceiling().raise(Timestamp(800));
        assert_eq!([start(901), start(899)], [900, 900 + MARGIN_US]);

        fs::write(dir.path().join("ceiling"), [0xff; 40]).unwrap();
        assert_eq!(start(0), 0);
        ceiling().raise(Timestamp(5));
        assert_eq!(start(6), 5);
    }
}
