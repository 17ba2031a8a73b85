//! A temporary directory that a failed test leaves behind, with its logs and histories.

use std::path::Path;

use tempfile::TempDir;

pub struct RunDir(TempDir);

impl RunDir {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for RunDir {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("The run's files are kept in {}", self.path().display());
        }
    }
}
