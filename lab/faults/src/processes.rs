//! The nodes' processes, and the operator who starts them again.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, io};

use ferro_check::event::Event;
use ferro_launcher::{LocalNetwork, Options, Placement, Signal};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use serde_json::json;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::Error;
use crate::disks::Damage;
use crate::links::address;
use crate::witness::{Witness, lock};

const PORTS: [u16; 2] = [18_644, 18_643];
const MAX_NODES: usize = 250;
const POLL_PERIOD: Duration = Duration::from_millis(20);
/// After this long the run goes on without waiting. The judge has the last word on such a node.
const PATIENCE: Duration = Duration::from_secs(30);

pub(crate) struct Processes {
    network: Mutex<LocalNetwork>,
    /// What we have done to each node's files.
    damaged: Mutex<Vec<Vec<Damage>>>,
    /// How long each node's log was when it was last started.
    log_starts: Mutex<Vec<usize>>,
}

impl Processes {
    pub fn start(program: &Path, dir: &Path, options: &Options) -> Result<Self, Error> {
        if options.nodes > MAX_NODES || dir.join("network.toml").exists() {
            return Err(Error::Plan("faults need a fresh directory, and at most 250 nodes"));
        }
        let placements: Vec<_> = (0..options.nodes).map(placement).collect();
        let network =
            block_in_place(|| LocalNetwork::start_at(program, dir, options, &placements))?;
        Ok(Self {
            network: network.into(),
            damaged: Vec::from_iter((0..options.nodes).map(|_| Vec::new())).into(),
            log_starts: vec![0; options.nodes].into(),
        })
    }

    pub fn datadir(&self, node: usize) -> PathBuf {
        lock(&self.network).nodes()[node].datadir.clone()
    }

    pub fn is_running(&self, node: usize) -> bool {
        lock(&self.network).is_running(node)
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        lock(&self.network).signal(node, signal);
    }

    /// Sends a signal that ends the node, and waits until it has.
    pub async fn stop(&self, witness: &Witness, node: usize, signal: Signal) {
        if !self.is_running(node) {
            self.note_exit(witness, node);
        }
        self.signal(node, signal);
        let start = Instant::now();
        while self.is_running(node) && start.elapsed() < PATIENCE {
            sleep(POLL_PERIOD).await;
        }
        lock(&self.network).kill(node);
    }

    pub fn set_disk_full(&self, node: usize, is_full: bool) -> io::Result<()> {
        set_disk_full(&lock(&self.network), node, is_full)
    }

    pub fn note_damage(&self, node: usize, damage: Damage) {
        lock(&self.damaged)[node].push(damage);
    }

    pub fn wipe(&self, witness: &Witness, node: usize) -> io::Result<()> {
        self.lose_disk(witness, node, 0)
    }

    /// Deletes a stopped node's directory, and so what it has saved since `from_us`. It will say that it is incomplete.
    pub fn lose_disk(&self, witness: &Witness, node: usize, from_us: u64) -> io::Result<()> {
        witness.record(Event::DiskLost { node, from_us, until_us: witness.now_us() });
        lock(&self.damaged)[node] =
            vec![Damage { file: self.datadir(node).join("saved"), values: Vec::new() }];
        block_in_place(|| fs::remove_dir_all(self.datadir(node)))
    }

    /// Starts a stopped node and waits for it to answer. One that stops again is started again,
    /// and after that with an empty disk, as its operator would have to.
    pub async fn bring_up(&self, witness: &Witness, node: usize) -> Result<(), Error> {
        for attempt in 0..4 {
            if attempt == 3 {
                self.wipe(witness, node)?;
            }
            let log_bytes = fs::metadata(self.log_path(node))?.len();
            lock(&self.log_starts)[node] = log_bytes as usize;
            *lock(&witness.nodes[node].absent_us) = Some(witness.now_us());
            *lock(&witness.nodes[node].restarts) += 1;
            lock(&self.network).restart(node)?;
            let start = Instant::now();
            while self.is_running(node) {
                // The observer must see every life, or a node could pass for down while it is not.
                let has_answered = lock(&witness.nodes[node].absent_us).is_none();
                if has_answered || start.elapsed() > PATIENCE {
                    return self.accept_loss(witness, node).await;
                }
                sleep(POLL_PERIOD).await;
            }
            self.note_exit(witness, node);
            if attempt == 1 {
                // The chain can be fetched again, so it is no cause to stay down.
                let chain = self.datadir(node).join("chain");
                lock(&self.damaged)[node].retain(|it| !it.file.starts_with(&chain));
            }
        }
        Err(Error::Plan("a node will not start, even with an empty disk"))
    }

    /// A node that has salvaged its saved packages says so, and its operator writes the rest off.
    async fn accept_loss(&self, witness: &Witness, node: usize) -> Result<(), Error> {
        let store = witness.reply_to(node, "getstoreinfo", json!([])).await;
        if store.is_none_or(|store| store["incomplete"].is_null()) {
            return Ok(());
        }
        if lock(&self.damaged)[node].is_empty() {
            return Err(Error::Plan("a node's saved packages are incomplete with no damage"));
        }
        let values = |damage: &mut Damage| std::mem::take(&mut damage.values);
        let harmed = lock(&self.damaged)[node].iter_mut().flat_map(values).collect();
        witness.record(Event::Salvaged { node, at_us: witness.now_us(), harmed });
        witness.reply_to(node, "markcomplete", json!([])).await;
        Ok(())
    }

    /// Only damage to the chain excuses an exit, and only if the node says that this is why.
    pub fn note_exit(&self, witness: &Witness, node: usize) {
        let log = fs::read(self.log_path(node)).unwrap_or_default();
        let since_start = log.get(lock(&self.log_starts)[node]..).unwrap_or_default();
        let log = String::from_utf8_lossy(since_start);
        // A backtrace is indented, and would hide the message before it.
        let lines: Vec<_> = log.lines().filter(|line| !line.starts_with(' ')).collect();
        let log = lines[lines.len().saturating_sub(5)..].join("\n");
        let chain = self.datadir(node).join("chain");
        let has_bad_chain = lock(&self.damaged)[node].iter().any(|it| it.file.starts_with(&chain));
        let damaged = has_bad_chain && log.contains("damage");
        witness.record(Event::Exited { at_us: witness.now_us(), node, damaged, log });
    }

    fn log_path(&self, node: usize) -> PathBuf {
        let network = lock(&self.network);
        network.directory().log_path(&network.nodes()[node].name)
    }
}

/// Makes every write to a file fail, or lets it succeed again.
pub(crate) fn set_disk_full(network: &LocalNetwork, node: usize, is_full: bool) -> io::Result<()> {
    let usual = getrlimit(Resource::Fsize);
    let limit = if is_full { Rlimit { current: Some(0), ..usual } } else { usual };
    match Pid::from_raw(network.nodes()[node].pid as i32) {
        Some(pid) if network.is_running(node) => {
            Ok(prlimit(Some(pid), Resource::Fsize, limit).map(drop)?)
        }
        _ => Ok(()),
    }
}

pub(crate) fn placement(node: usize) -> Placement {
    let [listen, rpc] = PORTS.map(|port| (address(node), port).into());
    Placement { listen, rpc }
}
