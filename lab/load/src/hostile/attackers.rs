//! Runs each attack as a process of `ferro attack`, on the attackers' own cores.

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::hex::DisplayHex;
use ferro_attack::Kind;
use ferro_chain::Tx;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::{Listing, scaled};
use crate::LoadError;

/// An attacker asks every node for its counters before it reports, and may wait for a slow one.
const REPORT_PATIENCE: Duration = Duration::from_secs(12);
/// Four pairs, which can jam 24 children at once.
const JAMMER_LINKS: u64 = 8;
/// `push-clog` holds most of the slots at the lone node's carrier, so the junk has fewer links, each as much busier.
const JUNK_SQUEEZE: u64 = 4;
/// For each of the four ways to withhold. That makes a sixth of all the relays.
const WITHHOLDERS: u64 = 2;

/// The attacks that one machine makes.
pub(super) struct Arsenal {
    pub(super) program: PathBuf,
    pub(super) cores: Vec<usize>,
    /// Each with its targets, by their places in the listing.
    pub(super) attacks: Vec<(Kind, Vec<usize>)>,
    pub(super) scale_percent: u32,
    /// Longer than any of them is needed.
    pub(super) lasts: Duration,
}

pub(super) struct Attackers<'a> {
    arsenal: Arsenal,
    listing: &'a Listing,
    running: Vec<(Kind, Child)>,
    informer: Informer,
    reports: Vec<AttackReport>,
}

/// What one attack did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttackReport {
    pub kind: Kind,
    /// Whether it lasted until it was stopped, and reported that it had struck.
    pub has_run: bool,
    /// The line that it printed.
    pub line: Value,
}

/// Tells the jammer of children beforehand.
#[derive(Clone, Default)]
pub(super) struct Informer(Arc<Mutex<Option<ChildStdin>>>);

impl<'a> Attackers<'a> {
    pub(super) fn new(arsenal: Arsenal, listing: &'a Listing) -> Self {
        let (running, informer, reports) = Default::default();
        Self { arsenal, listing, running, informer, reports }
    }

    pub(super) fn informer(&self) -> Informer {
        self.informer.clone()
    }

    /// Starts those of the run's attacks that are `wanted`, and says whether there were any.
    pub(super) fn start(&mut self, wanted: impl Fn(Kind) -> bool) -> Result<bool, LoadError> {
        for &(kind, ref targets) in self.arsenal.attacks.iter().filter(|(kind, _)| wanted(*kind)) {
            let mut child = self.command(kind, targets).spawn().map_err(LoadError::Attacker)?;
            if kind == Kind::FlightJam {
                self.informer = Informer(Arc::new(Mutex::new(child.stdin.take())));
            }
            self.running.push((kind, child));
        }
        Ok(!self.running.is_empty())
    }

    /// Stops those that are running, by ending their input, and takes their reports.
    pub(super) async fn stop(&mut self) {
        self.informer.0.lock().await.take();
        let finish = async |(kind, mut child): (Kind, Child)| {
            let has_lasted = matches!(child.try_wait(), Ok(None));
            let output = timeout(REPORT_PATIENCE, child.wait_with_output()).await;
            let output = output.ok().and_then(Result::ok);
            let line =
                output.as_ref().and_then(|output| serde_json::from_slice(&output.stdout).ok());
            let has_run = has_lasted && output.is_some_and(|output| output.status.success());
            AttackReport { kind, has_run, line: line.unwrap_or_default() }
        };
        self.reports.extend(join_all(self.running.drain(..).map(finish)).await);
    }

    pub(super) fn take_reports(&mut self) -> Vec<AttackReport> {
        std::mem::take(&mut self.reports)
    }

    fn command(&self, kind: Kind, targets: &[usize]) -> Command {
        let Self { arsenal, listing, .. } = self;
        let scaled = |full| scaled(full, arsenal.scale_percent);
        let usual = kind.strength();
        let (identities, rate) = (u64::from(usual.identities), u64::from(usual.per_second));
        let (identities, rate) = match kind {
            _ if kind.needs_dialling() => (1, rate),
            _ if kind.is_relay() => (scaled(WITHHOLDERS), rate),
            Kind::CarrierJunk => (scaled(identities / JUNK_SQUEEZE), rate * JUNK_SQUEEZE),
            Kind::FlightJam => (JAMMER_LINKS, rate),
            _ if !kind.is_crowd() || matches!(kind, Kind::Bytes | Kind::EmptyRecords) => {
                (scaled(identities), scaled(rate))
            }
            _ => (scaled(identities), rate),
        };
        let seconds = arsenal.lasts.as_secs();
        let mut command = Command::new(&arsenal.program);
        command.args(["attack", &kind.name(), "--ecdsa", "--stdin", "--dir"]);
        command.arg(listing.directory.path()).arg(format!("--seconds={seconds}"));
        command.args([format!("--identities={identities}"), format!("--rate={rate}")]);
        command.args(arsenal.cores.iter().map(|core| format!("--cores={core}")));
        command.args(targets.iter().map(|node| format!("--target={}", listing.nodes[*node].name)));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        command
    }
}

impl Informer {
    pub(super) async fn tip_off(&self, child: &Tx) {
        let line = child.bytes().to_lower_hex_string() + "\n";
        if let Some(jammer) = &mut *self.0.lock().await {
            _ = timeout(Duration::from_millis(100), jammer.write_all(line.as_bytes())).await;
        }
    }
}

impl AttackReport {
    /// Adds what another machine did of the same attack.
    pub(super) fn absorb(&mut self, other: &Self) {
        self.has_run &= other.has_run;
        for (name, count) in other.line.as_object().into_iter().flatten() {
            if let Some(count) = count.as_u64() {
                self.line[name] = (self.count(name) + count).into();
            }
        }
    }

    /// One of its counts.
    pub(super) fn count(&self, name: &str) -> u64 {
        self.line[name].as_u64().unwrap_or(0)
    }

    /// What its sockets took, or for an attacker that cannot tell, what it sent.
    pub(super) fn bytes(&self) -> u64 {
        self.count(if self.kind.is_crowd() { "bytes_written" } else { "bytes_sent" })
    }
}
