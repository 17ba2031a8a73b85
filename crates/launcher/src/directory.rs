//! A network's keys and settings, on disk.
//!
//! ```text
//! network.toml           builders, block size and interval, bootstrap addresses
//! nodes.json             the running nodes
//! NAME/node.toml         one node's settings
//! NAME/node.key          its key
//! NAME/node.log          its log
//! NAME/data/             its chain and saved packages: all that may be lost
//! ```

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Seek, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{self, Path, PathBuf};

use bitcoin::hex::DisplayHex;
use ferro_daemon::config::{Builder, Config, NetworkFile, Override, Secret};
use ferro_transport::Region;
use ferro_wire::{Contact, NodeId};

use super::options::group_setting;
use super::{NetworkError, NodeEntry, Options, at};

/// The first nodes are everyone's bootstrap addresses.
pub(super) const BOOTSTRAP_NODES: usize = 3;

/// The directory of a network, which need not be running.
#[derive(Clone, Debug)]
pub struct Directory {
    path: PathBuf,
}

/// Where one node is to listen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placement {
    /// For peers.
    pub listen: SocketAddr,
    /// For clients.
    pub rpc: SocketAddr,
}

/// One launcher's hold on a directory.
#[derive(Debug)]
pub(super) struct Lock(File);

impl Drop for Lock {
    /// Closing is not enough: a process that another thread is just starting has the file open too.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

impl Directory {
    /// Refers to the network at `path`.
    pub fn new(path: &Path) -> Result<Self, NetworkError> {
        Ok(Self { path: path::absolute(path).map_err(at(path))? })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Writes the files of a network with one node at each placement, builders first, and returns
    /// their names. If the same nodes are there already they keep their keys and data.
    pub fn create(
        &self,
        options: &Options,
        placements: &[Placement],
    ) -> Result<Vec<String>, NetworkError> {
        options.check()?;
        let mut network = self.continued(options)?;
        let options = &self.with_group(options, placements)?;
        let mut names = Vec::new();
        for (index, placement) in placements.iter().enumerate() {
            let is_builder = index < options.builders;
            let (name, id) = self.create_node(options, index, *placement)?;
            if is_builder {
                network.builders.push(Builder { id, address: Some(placement.listen.into()) });
            }
            if index < BOOTSTRAP_NODES {
                network.bootstrap.push(Contact { id, address: placement.listen }.into());
            }
            names.push(name);
        }
        self.write_network_file(&network)?;
        Ok(names)
    }

    /// Gives the members of the group, if there is to be one, their keys and their list.
    fn with_group(
        &self,
        options: &Options,
        placements: &[Placement],
    ) -> Result<Options, NetworkError> {
        let places = placements.len().saturating_sub(options.group.unwrap_or(0))..placements.len();
        let contact = |index: usize| {
            let (_, id) = self.create_node(options, index, placements[index])?;
            Ok(Contact { id, address: placements[index].listen })
        };
        let members = places.clone().map(contact).collect::<Result<Vec<_>, NetworkError>>()?;
        let mut options = options.clone();
        options.exceptions.extend(places.map(|index| (index, group_setting(&members))));
        Ok(options)
    }

    /// Writes one node's settings, and its key if it has none. Returns its name and identity.
    pub(super) fn create_node(
        &self,
        options: &Options,
        index: usize,
        placement: Placement,
    ) -> Result<(String, NodeId), NetworkError> {
        let is_builder = index < options.builders;
        let (name, mut settings) =
            (node_name(index, is_builder), options.node_settings(is_builder)?);
        for (_, setting) in options.exceptions.iter().filter(|(node, _)| *node == index) {
            setting.apply(&mut settings)?;
        }
        self.write_node_file(&name, placement, &Secret::random(), &settings)?;
        let id = key_at(&self.key_path(&name), Region::ALL[index % Region::ALL.len()])?.id();
        Ok((name, id))
    }

    /// The network file, which is all that a newcomer needs to join.
    pub fn network_file(&self) -> Result<NetworkFile, NetworkError> {
        Ok(NetworkFile::load(&self.network_path())?)
    }

    /// One node's settings.
    pub fn config(&self, name: &str) -> Result<Config, NetworkError> {
        Ok(Config::load(&self.config_path(name), &[])?)
    }

    /// Where each running node takes peers, in the order of `nodes.json`.
    pub fn contacts(&self) -> Result<Vec<Contact>, NetworkError> {
        let contact = |config: Config| Contact { id: config.id(), address: config.node.listen };
        let nodes = NodeEntry::load_all(&self.path)?;
        nodes.iter().map(|node| self.config(&node.name).map(contact)).collect()
    }

    /// Sets aside `count` genesis coins that nobody else with this `counter` has had, even one who
    /// asks at the same time, and returns the first. The counter starts at `lowest`.
    pub fn reserve_coins(
        &self,
        counter: &str,
        lowest: u32,
        count: u32,
    ) -> Result<u32, NetworkError> {
        let path = self.path.join(counter);
        let reserve = || -> io::Result<u32> {
            let mut file =
                File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
            file.lock()?;
            let first = match io::read_to_string(&file)?.trim() {
                "" => lowest,
                number => number.parse().map_err(io::Error::other)?,
            };
            file.rewind()?;
            writeln!(file, "{}", first.saturating_add(count))?;
            Ok(first)
        };
        reserve().map_err(at(&path))
    }

    /// Where a node that the launcher started logs.
    pub fn log_path(&self, name: &str) -> PathBuf {
        self.path.join(name).join("node.log")
    }

    /// Reads a node's settings, and describes it as not yet started.
    pub(super) fn entry(&self, name: &str, program: &Path) -> Result<NodeEntry, NetworkError> {
        let program = path::absolute(program).map_err(at(program))?.display().to_string();
        let (config, file) = (self.config(name)?, self.config_path(name).display().to_string());
        Ok(NodeEntry {
            name: name.to_owned(),
            builder: config.is_builder(),
            rpc: format!("http://{}", config.node.rpc.listen),
            auth: config.node.rpc.auth.unwrap_or_default(),
            pid: 0,
            datadir: config.node.datadir,
            command: vec![program, "node".to_owned(), "--config".to_owned(), file],
        })
    }

    pub(super) fn write_network_file(&self, network: &NetworkFile) -> Result<(), NetworkError> {
        let text = toml::to_string_pretty(network).map_err(io::Error::other)?;
        let about = "# What every node of this network agrees on. See docs/network.toml.";
        let path = self.network_path();
        fs::write(&path, format!("{about}\n{text}")).map_err(at(&path))
    }

    /// Writes a node's file. `settings` have the last word, except on where the node listens.
    pub(super) fn write_node_file(
        &self,
        name: &str,
        placement: Placement,
        password: &Secret,
        settings: &toml::Table,
    ) -> Result<(), NetworkError> {
        let mut table = settings.clone();
        let mut own = vec![
            Override::new("network", "../network.toml"),
            Override::new("listen", placement.listen.to_string()),
            Override::new("rpc.listen", placement.rpc.to_string()),
        ];
        if settings.get("rpc").and_then(|rpc| rpc.get("auth")).is_none() {
            own.push(Override::new("rpc.auth", format!("ferro:{}", password.0[..16].as_hex())));
        }
        if !placement.rpc.ip().is_loopback() {
            own.push(Override::new("rpc.allow_cleartext", true));
        }
        own.iter().try_for_each(|setting| setting.apply(&mut table))?;
        let home = self.path.join(name);
        fs::create_dir_all(&home).map_err(at(&home))?;
        let about = "# Settings left out have their defaults. docs/node.toml explains them all.";
        write_private(&self.config_path(name), &format!("{about}\n{table}"))
    }

    pub(super) fn key_path(&self, name: &str) -> PathBuf {
        self.path.join(name).join("node.key")
    }

    fn config_path(&self, name: &str) -> PathBuf {
        self.path.join(name).join("node.toml")
    }

    pub(super) fn listing_path(&self) -> PathBuf {
        self.path.join("nodes.json")
    }

    pub(super) fn write_listing(&self, nodes: &[NodeEntry]) -> Result<(), NetworkError> {
        let listing = serde_json::to_string_pretty(nodes).map_err(io::Error::from)?;
        write_private(&self.listing_path(), &(listing + "\n"))
    }

    /// Keeps other launchers out until the result is dropped.
    pub(super) fn lock(&self) -> Result<Lock, NetworkError> {
        fs::create_dir_all(&self.path).map_err(at(&self.path))?;
        let lock = File::open(&self.path).map_err(at(&self.path))?;
        match lock.try_lock() {
            Ok(()) => Ok(Lock(lock)),
            Err(TryLockError::Error(error)) => Err(at(&self.path)(error)),
            Err(TryLockError::WouldBlock) => Err(NetworkError::Options(format!(
                "a network is already running in {}",
                self.path.display()
            ))),
        }
    }

    fn network_path(&self) -> PathBuf {
        self.path.join("network.toml")
    }

    /// The network file, without its nodes. A chain on disk is only valid with the builders, the block size and
    /// the genesis coins that it was made with.
    fn continued(&self, options: &Options) -> Result<NetworkFile, NetworkError> {
        let old = self.network_file().ok().filter(|_| self.log_path("builder-0").exists());
        let Some(old) = old else { return Ok(options.network_file()) };
        let (builders, vbytes) = (old.builders.len(), old.block_vbytes);
        if (builders, vbytes) == (options.builders, options.block_vbytes) {
            return Ok(NetworkFile { genesis_coins: old.genesis_coins, ..options.network_file() });
        }
        Err(NetworkError::Options(format!(
            "{} holds a network with --builders {builders} --block-vbytes {vbytes}: \
             repeat those, or choose another --dir",
            self.path.display()
        )))
    }
}

pub(super) fn node_name(index: usize, is_builder: bool) -> String {
    format!("{}-{index}", if is_builder { "builder" } else { "relay" })
}

/// The node's key. A new one is drawn until it falls in `region`, to spread the nodes evenly.
fn key_at(path: &Path, region: Region) -> Result<Secret, NetworkError> {
    if !path.exists() {
        let mut draws = std::iter::repeat_with(Secret::random);
        let secret =
            draws.find(|secret| Region::of(secret.id()) == region).expect("the draws never end");
        secret.create(path).map_err(at(path))?;
    }
    Ok(Secret::load_or_create(path)?)
}

/// Replaces a file that holds passwords, in one step.
pub(super) fn write_private(path: &Path, text: &str) -> Result<(), NetworkError> {
    let draft = path.with_added_extension("new");
    let file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft);
    file.and_then(|mut file| file.write_all(text.as_bytes())).map_err(at(&draft))?;
    fs::rename(draft, path).map_err(at(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_the_file_does_not_keep_the_lock() {
        let dir = tempfile::tempdir().unwrap();
        let directory = Directory::new(dir.path()).unwrap();
        let _copy = directory.lock().unwrap().0.try_clone().unwrap();
        assert!(directory.lock().is_ok());
    }

    #[test]
    fn each_run_takes_coins_from_where_the_last_ended() {
        let dir = tempfile::tempdir().unwrap();
        let directory = Directory::new(dir.path()).unwrap();
        let firsts = [10, 5, 1].map(|count| directory.reserve_coins("next", 95, count).unwrap());
        assert_eq!(firsts, [95, 105, 110]);
    }
}
