//! The nodes of a network that run on this machine.

use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use ferro_relay::peers::MAX_OUTBOUND;
use rustix::process::{Pid, setpriority_process};

use super::directory::{BOOTSTRAP_NODES, Lock};
use super::electrum::Electrum;
use super::keeper::Keeper;
use super::ports::{self, Claim};
use super::{Directory, NetworkError, NodeEntry, Options, Placement, Plan, Signal, at, readiness};

/// A builder has several times a relay's work, and would have a machine to itself. On a shared host
/// the relays give way to it, to a group's member, and to whatever measures them. Niceness ends at 19, and this leaves
/// a relay's background the 14 steps by which it gives way to its neighbours' rescues.
const RELAY_NICENESS: i32 = 5;

/// Running nodes, one process each. Dropping it stops them. Its methods block.
#[derive(Debug)]
pub struct LocalNetwork {
    electrum: Option<Electrum>,
    /// Declared early, so that the nodes are gone before their ports and directory are let go.
    keeper: Keeper,
    directory: Directory,
    nodes: Vec<NodeEntry>,
    ports: Vec<Claim>,
    _lock: Lock,
}

impl LocalNetwork {
    /// Makes a network in `dir` and runs all of it with `program`, which is the `ferro` binary.
    /// Returns once every node answers and is linked, and `nodes.json` is written.
    pub fn start(program: &Path, dir: &Path, options: &Options) -> Result<Self, NetworkError> {
        options.check()?;
        let ports = ports::claim(options.nodes)?;
        let placements: Vec<_> = ports.iter().map(|claim| claim.placement).collect();
        let mut network = Self::start_at(program, dir, options, &placements)?;
        network.ports = ports;
        Ok(network)
    }

    /// The same, with one node at each of these addresses, which must be free.
    pub fn start_at(
        program: &Path,
        dir: &Path,
        options: &Options,
        placements: &[Placement],
    ) -> Result<Self, NetworkError> {
        let mut network = Self::empty(Directory::new(dir)?)?;
        let names = network.directory.create(options, placements)?;
        network.describe(program, &names)?;

        // The bootstrap nodes link up first, so that even with one link each no island can form.
        // A new network is not ready until they and all its builders are up.
        let first = names.len().min(BOOTSTRAP_NODES.max(options.builders));
        network.spawn(0..first)?;
        network.wait(0..first, |_| usize::from(first > 1))?;
        network.spawn(first..names.len())?;
        network.wait(0..names.len(), |node| {
            let outbound = options.outbound.min(MAX_OUTBOUND).min(options.nodes - 1);
            // Builders that started before the relays may hear of those only slowly.
            match node.builder && options.builders > 1 {
                true => (options.builders - 1).min(64),
                false => outbound,
            }
        })?;
        if options.electrum {
            let fronted = &network.nodes[names.len() - options.group.unwrap_or(1)..];
            network.electrum = Some(Electrum::start(program, network.directory.path(), fronted)?);
        }
        network.directory.write_listing(&network.nodes)?;
        Ok(network)
    }

    /// Runs one host's share of `plan`, starting a node every `stagger`, and lists it in
    /// `nodes.json`. It does not [wait](Self::wait_for_links) for them: other hosts may be late.
    pub fn start_share(
        program: &Path,
        dir: &Path,
        plan: &Plan,
        host: usize,
        stagger: Duration,
    ) -> Result<Self, NetworkError> {
        let mut network = Self::empty(Directory::new(dir)?)?;
        let share = plan.share(host);
        let names = plan.write(&network.directory, &share)?;
        network.describe(program, &names)?;
        for (index, node) in share.iter().enumerate() {
            network.spawn(index..index + 1)?;
            let NodeEntry { builder, pid, .. } = network.nodes[index];
            if !builder
                && !plan.is_in_group(node.index)
                && let Some(pid) = Pid::from_raw(pid.cast_signed())
            {
                _ = setpriority_process(Some(pid), RELAY_NICENESS);
            }
            std::thread::sleep(stagger);
        }
        network.directory.write_listing(&network.nodes)?;
        Ok(network)
    }

    /// Adds relays until there are as many nodes as `options` say, and waits until each has `links`.
    /// Settled nodes dial nobody new, so the newcomers have few links but those that they open.
    /// A newcomer that listens at another address than the one that it dials from has no others.
    pub fn grow(
        &mut self,
        program: &Path,
        options: &Options,
        listen_at: IpAddr,
        links: usize,
    ) -> Result<(), NetworkError> {
        let newcomers = self.nodes.len()..options.nodes;
        for (index, claim) in newcomers.clone().zip(ports::claim(newcomers.len())?) {
            let mut placement = claim.placement;
            placement.listen.set_ip(listen_at);
            let (name, _) = self.directory.create_node(options, index, placement)?;
            self.describe(program, &[name])?;
            self.ports.push(claim);
        }
        self.spawn(newcomers.clone())?;
        self.wait(newcomers, |_| links)?;
        self.directory.write_listing(&self.nodes)
    }

    /// Waits until every node has a link and has caught up.
    pub fn wait_for_links(&self) -> Result<(), NetworkError> {
        self.wait(0..self.nodes.len(), |_| 1)
    }

    /// The nodes, builders first.
    pub fn nodes(&self) -> &[NodeEntry] {
        &self.nodes
    }

    /// Where its Electrum server takes wallets, if it has one.
    pub fn electrum_address(&self) -> Option<SocketAddr> {
        self.electrum.as_ref().map(Electrum::address)
    }

    /// The network's files.
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Whether the node's process is alive, though perhaps paused.
    pub fn is_running(&self, index: usize) -> bool {
        self.keeper.is_running(self.nodes[index].pid)
    }

    /// Signals a node, if it is alive: `STOP` pauses it and `CONT` resumes it.
    pub fn signal(&self, index: usize, signal: Signal) {
        self.keeper.signal(self.nodes[index].pid, signal);
    }

    /// Kills a node outright, and waits until it is gone.
    pub fn kill(&self, index: usize) {
        self.keeper.kill(self.nodes[index].pid);
    }

    /// Starts a node again, after killing it if it is alive. Does not wait for it to answer.
    pub fn restart(&mut self, index: usize) -> Result<(), NetworkError> {
        self.kill(index);
        self.spawn(index..index + 1)?;
        self.directory.write_listing(&self.nodes)
    }

    /// Waits until a node answers calls about the chain.
    pub fn wait_for(&self, index: usize) -> Result<(), NetworkError> {
        self.wait(index..index + 1, |_| 0)
    }

    fn empty(directory: Directory) -> Result<Self, NetworkError> {
        let lock = directory.lock()?;
        // A launcher that was killed leaves its listing behind.
        drop(fs::remove_file(directory.listing_path()));
        Ok(Self {
            electrum: None,
            keeper: Keeper::start()?,
            directory,
            nodes: Vec::new(),
            ports: Vec::new(),
            _lock: lock,
        })
    }

    /// Reads every node's settings, which finds any mistake in them before anything is started.
    fn describe(&mut self, program: &Path, names: &[String]) -> Result<(), NetworkError> {
        for name in names {
            self.nodes.push(self.directory.entry(name, program)?);
        }
        self.nodes.sort_by_key(|node| !node.builder);
        Ok(())
    }

    fn spawn(&mut self, indices: Range<usize>) -> Result<(), NetworkError> {
        for node in &mut self.nodes[indices] {
            let path = self.directory.log_path(&node.name);
            let log = File::options().create(true).append(true).open(&path).map_err(at(&path))?;
            let mut command = Command::new(&node.command[0]);
            command.args(&node.command[1..]).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
            // Only at its first start, and not in `command`: a builder that comes back emptied must wait for the chain.
            command.envs((node.pid == 0).then_some(("FERRO_NEW_NETWORK", "true")));
            node.pid = self.keeper.spawn(command).map_err(at(Path::new(&node.command[0])))?;
        }
        Ok(())
    }

    fn wait(
        &self,
        indices: Range<usize>,
        links: impl Fn(&NodeEntry) -> usize,
    ) -> Result<(), NetworkError> {
        let nodes: Vec<_> = self.nodes[indices].iter().map(|node| (node, links(node))).collect();
        readiness::wait(&nodes, |pid| self.keeper.is_running(pid)).map_err(|(node, problem)| {
            let log = fs::read_to_string(self.directory.log_path(&node.name)).unwrap_or_default();
            let lines: Vec<&str> = log.lines().collect();
            let log = lines[lines.len().saturating_sub(10)..].join("\n");
            NetworkError::NotReady { name: node.name.clone(), problem, log }
        })
    }
}

impl Drop for LocalNetwork {
    fn drop(&mut self) {
        drop(fs::remove_file(self.directory.listing_path()));
    }
}
