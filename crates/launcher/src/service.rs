//! A process that serves a network's clients and is no node: a gateway or an Electrum server.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use super::directory::write_private;
use super::keeper::Keeper;
use super::ports::{self, Claim};
use super::{NetworkError, at};

/// A running service. Dropping it stops it. Its methods block.
#[derive(Debug)]
pub(super) struct Service {
    keeper: Keeper,
    name: &'static str,
    pub(super) pid: u32,
    pub(super) command: Vec<String>,
    log: PathBuf,
    port: Claim,
}

impl Service {
    /// Runs `program NAME` on a free port, with its files in `dir`, and waits until it listens.
    pub(super) fn start(
        program: &Path,
        name: &'static str,
        dir: &Path,
        settings: &str,
    ) -> Result<Self, NetworkError> {
        let (port, file) = (ports::claim(1)?.remove(0), dir.join(format!("{name}.toml")));
        fs::create_dir_all(dir).map_err(at(dir))?;
        write_private(&file, &format!("listen = '{}'\n{settings}", port.placement.rpc))?;
        let [program, file] = [program, &file].map(|path| path.display().to_string());
        let command = vec![program, name.into(), "--config".into(), file];
        let log = dir.join(format!("{name}.log"));
        let mut service = Self { keeper: Keeper::start()?, name, pid: 0, command, log, port };
        service.restart()?;
        Ok(service)
    }

    pub(super) fn address(&self) -> SocketAddr {
        self.port.placement.rpc
    }

    pub(super) fn kill(&self) {
        self.keeper.kill(self.pid);
    }

    pub(super) fn restart(&mut self) -> Result<(), NetworkError> {
        let log = File::options().create(true).append(true).open(&self.log);
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).stdin(Stdio::null()).stdout(Stdio::null());
        // It would override the password in the file.
        command.env_remove("FERRO_AUTH").stderr(log.map_err(at(&self.log))?);
        self.pid = self.keeper.spawn(command)?;
        while TcpStream::connect(self.address()).is_err() {
            if !self.keeper.is_running(self.pid) {
                let (name, log) = (self.name.to_owned(), fs::read_to_string(&self.log)?);
                return Err(NetworkError::NotReady { name, problem: "has stopped".into(), log });
            }
            sleep(Duration::from_millis(5));
        }
        Ok(())
    }
}
