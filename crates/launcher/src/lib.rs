//! Networks of real processes, for tests, benchmarks and `ferro net up`.
//!
//! [`LocalNetwork::start`] makes a network on free loopback ports, and runs it. A [`Plan`] describes
//! one that is spread over hosts, each of which calls [`LocalNetwork::start_share`].

pub mod cores;
mod directory;
mod electrum;
mod gateway;
mod hosts;
mod keeper;
mod local;
mod options;
mod plan;
mod ports;
mod process;
mod readiness;
mod scratch;
mod service;

use std::io;
use std::path::{Path, PathBuf};

use ferro_daemon::config::ConfigError;
pub use ferro_daemon::config::Override;
use ferro_rpc::client::{CallError, Client, Security};
pub use rustix::process::Signal;
use serde::{Deserialize, Serialize};

pub use self::directory::{Directory, Placement};
pub use self::gateway::Gateway;
pub use self::hosts::Host;
pub use self::local::LocalNetwork;
pub use self::options::{Options, on_or_off};
pub use self::plan::{Layout, Lone, Member, Plan};
pub use self::ports::claim_address;
pub use self::process::Process;
pub use self::scratch::{Scratch, ScratchNetwork};

/// One element of `nodes.json`: a running node, and how to reach and restart it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Its name, which is also that of its directory.
    pub name: String,
    /// Whether it makes blocks.
    pub builder: bool,
    /// The URL of its JSON-RPC.
    pub rpc: String,
    /// `user:password`.
    pub auth: String,
    /// Its process.
    pub pid: u32,
    /// Its chain and saved packages. Its key and settings are elsewhere.
    pub datadir: PathBuf,
    /// What starts it again.
    pub command: Vec<String>,
}

impl NodeEntry {
    /// The nodes of the network that is running in `dir`, builders first.
    pub fn load_all(dir: &Path) -> Result<Vec<Self>, NetworkError> {
        let path = Directory::new(dir)?.listing_path();
        let listing = std::fs::read(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => NetworkError::NotRunning(dir.to_owned()),
            _ => NetworkError::File { path: path.clone(), error },
        })?;
        serde_json::from_slice(&listing).map_err(io::Error::from).map_err(at(&path))
    }

    /// Its password, as a value in a TOML file.
    fn quoted_auth(&self) -> toml::Value {
        self.auth.as_str().into()
    }

    /// A client for its JSON-RPC. Only `--remote-rpc` puts that off loopback, and so asks for clear text.
    pub fn client(&self) -> Result<Client, CallError> {
        Client::secured(
            &self.rpc,
            &self.auth,
            &Security { allow_cleartext: true, ..Security::default() },
        )
    }
}

/// Why a network could not be made, started or found.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    /// The options contradict each other, or the directory.
    #[error("{0}")]
    Options(String),
    /// A node would refuse its settings.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A file cannot be read or written, or a program cannot be run.
    #[error("{path}: {error}")]
    File {
        /// Which.
        path: PathBuf,
        /// What the system said.
        error: io::Error,
    },
    /// The system refused a port, a thread or a signal.
    #[error("{0}")]
    System(#[from] io::Error),
    /// The directory has no `nodes.json`.
    #[error("no network is running in {0}: start one with `ferro net up --dir {0}`")]
    NotRunning(PathBuf),
    /// A node died, or did not answer and link in time.
    #[error("{name} {problem}. The end of its log:\n{log}")]
    NotReady {
        /// The node.
        name: String,
        /// What became of it.
        problem: String,
        /// Its last words.
        log: String,
    },
}

/// Names the file that an error is about.
fn at(path: &Path) -> impl FnOnce(io::Error) -> NetworkError {
    move |error| NetworkError::File { path: path.to_owned(), error }
}
