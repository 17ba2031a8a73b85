//! A value that is made from files, and made again whenever they change.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::Duration;

use ferro_settings::ConfigError;

/// The files are read this often. Their times are not trusted: a renewal may keep them, or move a link.
const PERIOD: Duration = Duration::from_millis(250);

pub(crate) trait Renewable: Sized + Send + Sync + 'static {
    /// What one of its files holds.
    type File: Clone + PartialEq + Send;
    /// What an operator calls it.
    const NAME: &str;

    fn read_file(path: &Path) -> Result<Self::File, ConfigError>;

    /// Fails if `files` are not fit for use, or not fit to replace `old`.
    fn from_files(files: &[Self::File], old: Option<&Self>) -> Result<Self, ConfigError>;
}

/// The last good value. A thread of its own reads the files, so a disk that hangs holds up no client.
pub(crate) struct Renewed<T>(Mutex<State<T>>);

struct State<T> {
    value: Arc<T>,
    refusal: Option<ConfigError>,
}

impl<T: Renewable> Renewed<T> {
    pub fn load(paths: Vec<PathBuf>) -> Result<Arc<Self>, ConfigError> {
        Self::load_after(None, paths)
    }

    /// The same, in the place of `old`.
    pub fn load_after(old: Option<&T>, paths: Vec<PathBuf>) -> Result<Arc<Self>, ConfigError> {
        let (files, first) = (read::<T>(&paths)?, paths[0].clone());
        let value = Arc::new(T::from_files(&files, old)?);
        let renewed = Arc::new(Self(Mutex::new(State { value, refusal: None })));
        let weak = Arc::downgrade(&renewed);
        let thread = thread::Builder::new()
            .name("renewal".into())
            .spawn(move || Self::follow(&weak, &paths, files));
        thread.map(|_| renewed).map_err(|error| ConfigError::in_file(&first, error))
    }

    pub fn get(&self) -> Arc<T> {
        self.state().value.clone()
    }

    /// What to tell the operator while the files are not those in use.
    pub fn warning(&self) -> Option<String> {
        let refusal = self.state().refusal.clone()?;
        Some(format!("a renewal was refused, and the old {} stays in use: {refusal}", T::NAME))
    }

    fn follow(weak: &Weak<Self>, paths: &[PathBuf], mut in_use: Vec<T::File>) {
        let mut last_seen = Ok(in_use.clone());
        loop {
            thread::sleep(PERIOD);
            let Some(renewed) = weak.upgrade() else { return };
            // Files that are still changing are being written, one after the other.
            let seen = read::<T>(paths);
            if seen != std::mem::replace(&mut last_seen, seen.clone()) {
                continue;
            }
            let outcome = seen.and_then(|files| {
                if files != in_use {
                    let value = Arc::new(T::from_files(&files, Some(&renewed.get()))?);
                    (renewed.state().value, in_use) = (value, files);
                    tracing::info!(file = ?paths[0], "a renewed {} is in use", T::NAME);
                }
                Ok(())
            });
            let refusal = outcome.err();
            let earlier = std::mem::replace(&mut renewed.state().refusal, refusal.clone());
            if let Some(warning) = renewed.warning().filter(|_| earlier != refusal) {
                tracing::warn!("{warning}");
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State<T>> {
        self.0.lock().expect("a panic ends the process")
    }
}

pub(crate) fn read<T: Renewable>(paths: &[PathBuf]) -> Result<Vec<T::File>, ConfigError> {
    paths.iter().map(|path| T::read_file(path)).collect()
}
