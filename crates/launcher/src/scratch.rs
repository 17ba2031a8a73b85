//! A network that leaves nothing behind.

use std::ops::{Deref, DerefMut};
use std::path::Path;

use tempfile::TempDir;

use super::{LocalNetwork, NetworkError, Options};

/// A [`LocalNetwork`] in a temporary directory. Dropping it stops the nodes and deletes their data.
#[derive(Debug)]
pub struct ScratchNetwork {
    /// Declared first, so that the nodes are gone before their files are.
    network: LocalNetwork,
    _directory: TempDir,
}

impl ScratchNetwork {
    /// As [`LocalNetwork::start`], without blocking the runtime.
    pub async fn start(program: &Path, options: Options) -> Result<Self, NetworkError> {
        let program = program.to_owned();
        let start = move || {
            let directory = TempDir::with_prefix("ferro-")?;
            let network = LocalNetwork::start(&program, directory.path(), &options)?;
            Ok(Self { network, _directory: directory })
        };
        tokio::task::spawn_blocking(start).await.map_err(std::io::Error::from)?
    }
}

impl Deref for ScratchNetwork {
    type Target = LocalNetwork;

    fn deref(&self) -> &LocalNetwork {
        &self.network
    }
}

impl DerefMut for ScratchNetwork {
    fn deref_mut(&mut self) -> &mut LocalNetwork {
        &mut self.network
    }
}
