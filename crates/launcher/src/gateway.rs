//! A `ferro gateway` process in front of some of a network's nodes.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use super::directory::write_private;
use super::keeper::Keeper;
use super::ports::{self, Claim};
use super::{NetworkError, NodeEntry, at};

const AUTH: &str = "wallet:secret";

/// A running gateway. Dropping it stops it. Its methods block.
#[derive(Debug)]
pub struct Gateway {
    keeper: Keeper,
    entry: NodeEntry,
    log: PathBuf,
    port: Claim,
}

impl Gateway {
    /// Runs `program` as a gateway for `nodes`, with its files in `dir`, and waits until it listens.
    pub fn start(
        program: &Path,
        dir: &Path,
        nodes: &[NodeEntry],
        copies: usize,
    ) -> Result<Self, NetworkError> {
        let port = ports::claim(1)?.remove(0);
        let (listen, config) = (port.placement.rpc, dir.join("gateway.toml"));
        let mut settings = format!("listen = '{listen}'\nauth = '{AUTH}'\ncopies = {copies}\n");
        for NodeEntry { rpc, auth, .. } in nodes {
            settings += &format!("[[nodes]]\nrpc = '{rpc}'\nauth = '{auth}'\n");
        }
        fs::create_dir_all(dir).map_err(at(dir))?;
        write_private(&config, &settings)?;
        let [program, config] = [program, &config].map(|path| path.display().to_string());
        let entry = NodeEntry {
            name: "gateway".into(),
            builder: false,
            rpc: format!("http://{listen}"),
            auth: AUTH.into(),
            pid: 0,
            datadir: dir.into(),
            command: vec![program, "gateway".into(), "--config".into(), config],
        };
        let mut gateway =
            Self { keeper: Keeper::start()?, entry, log: dir.join("gateway.log"), port };
        gateway.restart()?;
        Ok(gateway)
    }

    /// How to call it, as if it were a node.
    pub fn entry(&self) -> &NodeEntry {
        &self.entry
    }

    /// Kills it outright.
    pub fn kill(&self) {
        self.keeper.kill(self.entry.pid);
    }

    /// Starts it again after a [`kill`](Self::kill), and waits until it listens.
    pub fn restart(&mut self) -> Result<(), NetworkError> {
        let log = File::options().create(true).append(true).open(&self.log);
        let mut command = Command::new(&self.entry.command[0]);
        command.args(&self.entry.command[1..]).stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(log.map_err(at(&self.log))?);
        self.entry.pid = self.keeper.spawn(command)?;
        while TcpStream::connect(self.port.placement.rpc).is_err() {
            if !self.keeper.is_running(self.entry.pid) {
                let (name, log) = (self.entry.name.clone(), fs::read_to_string(&self.log)?);
                return Err(NetworkError::NotReady { name, problem: "has stopped".into(), log });
            }
            sleep(Duration::from_millis(5));
        }
        Ok(())
    }
}
