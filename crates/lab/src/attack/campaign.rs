//! An attack on a running network: who takes part, from where, and what came of it.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{BlockLibrary, MemoryStore};
use ferro_daemon::config::{NetworkFile, Secret};
use ferro_node::Settings;
use ferro_relay::peers::Membership;
use ferro_relay::{Contact, NodeId};
use ferro_transport::{Config, Identity, Transport};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::brief::{DISCARD_PORT, Strength};
use super::counters::Counters;
use super::sockets::{drive, read_clock};
use super::{Brief, Kind, Tally, recruit};
use crate::client::CallError;
use crate::network::{Directory, NetworkError, NodeEntry};
use crate::workload::FIRST_ATTACKER_COIN;

/// The time after the last strike, in which the nodes' answers are still counted.
const AFTERMATH: Duration = Duration::from_secs(1);
/// The nodes, builders first, at which a bump loop listens.
const MAX_WITNESSES: usize = 16;

/// What to do to a network.
#[derive(Clone, Debug)]
pub struct Options {
    /// The attack.
    pub kind: Kind,
    /// How long it lasts.
    pub span: Duration,
    /// How many attackers there are at a time.
    pub identities: u32,
    /// How many nodes each dials, from the end of the list, where the relays are.
    pub targets: usize,
    /// Each attacker's strikes a second.
    pub per_second: u32,
    /// If present, hostile relays dial nobody, and say here where they wait to be dialled.
    pub ambush: Option<UnboundedSender<Contact>>,
}

impl Options {
    /// The kind's usual strength.
    pub fn new(kind: Kind, span: Duration) -> Self {
        let Strength { identities, per_second, .. } = kind.strength();
        Self { kind, span, identities, targets: 8, per_second, ambush: None }
    }
}

/// What the attackers did, and what the nodes did about it.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The attack.
    pub kind: Kind,
    /// How long it lasted.
    pub seconds: f64,
    /// What the attackers counted.
    #[serde(flatten)]
    pub tally: Tally,
    /// How much the nodes' own counters rose meanwhile, summed. Other traffic counts too.
    pub nodes: BTreeMap<&'static str, u64>,
}

impl Report {
    /// Whether any node let an attacker in.
    pub fn has_acted(&self) -> bool {
        self.tally.of("links_opened") > 0
    }
}

/// Why an attack could not be made.
#[derive(Debug, thiserror::Error)]
pub enum AttackError {
    /// The network's files could not be read, or written.
    #[error(transparent)]
    Network(#[from] NetworkError),
    /// A call to a node failed.
    #[error(transparent)]
    Call(#[from] CallError),
    /// A reorganization needs a builder for each branch, and one to watch.
    #[error("a reorganization needs three builders")]
    Builders,
    /// Earlier attacks on this network have had nearly all the coins.
    #[error("there are not enough genesis coins left above 2^31 for this attack")]
    OutOfCoins,
    /// A hostile relay could not listen.
    #[error("cannot listen: {0}")]
    Listen(#[from] io::Error),
}

/// Attacks the network that is running in `directory`. Dropping the future stops the attack.
pub async fn run(directory: &Directory, options: &Options) -> Result<Report, AttackError> {
    let entries = NodeEntry::load_all(directory.path())?;
    let clients = entries.iter().map(NodeEntry::client).collect::<Result<Vec<_>, _>>()?;
    let mut contacts = directory.contacts()?;
    let targets = contacts.split_off(contacts.len().saturating_sub(options.targets));
    contacts.truncate(MAX_WITNESSES);

    // No strike takes more than one coin on average, and a cluster takes 32 at once.
    let coins_each = u64::from(options.per_second) * (options.span.as_secs() + 1) + 64;
    let coins = u32::try_from(coins_each * u64::from(options.identities));
    let coins = coins.map_err(|_| AttackError::OutOfCoins)?;
    let first = directory.reserve_coins("next-attack-coin", FIRST_ATTACKER_COIN, coins)?;
    first.checked_add(coins).ok_or(AttackError::OutOfCoins)?;

    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let before = Counters::read(&clients).await;
    let campaign = Arc::new(Campaign {
        options: options.clone(),
        network: directory.network_file()?,
        targets,
        witnesses: contacts,
        library: BlockLibrary::default(),
        end: Instant::now() + options.span,
    });
    let mut seats = JoinSet::new();
    for start in (first..first + coins).step_by(coins_each as usize) {
        seats.spawn(campaign.clone().fill_seat(start..start + coins_each as u32));
    }
    let mut tally = Tally::default();
    for counted in seats.join_all().await {
        tally.merge(&counted?);
    }

    let nodes = Counters::read(&clients).await.since(&before);
    Ok(Report { kind: options.kind, seconds: options.span.as_secs_f64(), tally, nodes })
}

/// What the attackers of one run share.
struct Campaign {
    options: Options,
    network: NetworkFile,
    targets: Vec<Contact>,
    witnesses: Vec<Contact>,
    library: BlockLibrary,
    end: Instant,
}

impl Campaign {
    /// Keeps one attacker at work, under a new identity whenever the last is banned everywhere.
    async fn fill_seat(self: Arc<Self>, coins: std::ops::Range<u32>) -> io::Result<Tally> {
        let Options { kind, per_second, .. } = self.options;
        let mut tally = Tally::default();
        while Instant::now() < self.end {
            let secret = Secret::random();
            let seed = u64::from_le_bytes(*secret.0.first_chunk().expect("a key is longer"));
            let source = self.source(secret.id());
            let config = Config { latency: self.network.latency, source, ..Config::default() };
            let mut transport = Transport::new(&Identity::from_secret(secret.0), config);
            // Nothing answers on the discard port, so whoever believes an intruder has a dead address.
            let mut settings = self.settings(secret.id(), DISCARD_PORT);
            if kind.is_relay() {
                let address = transport.listen((source.unwrap_or([0; 4].into()), 0).into())?;
                settings.membership.listen_port = address.port();
                if let Some(ambush) = &self.options.ambush {
                    settings.peers.outbound = 0;
                    _ = ambush.send(Contact { id: secret.id(), address });
                }
            }
            let brief = Brief {
                witnesses: self.witnesses.clone(),
                coins: coins.clone(),
                per_second,
                span: self.end - Instant::now(),
                store: Arc::new(MemoryStore::sharing(&self.library)),
                ..Brief::new(kind, settings, self.targets.clone(), seed)
            };
            let mut attacker = recruit(brief, read_clock(&transport));
            let is_burnt = |tally: &Tally| tally.of("told_banned") >= self.targets.len() as u64;
            drive(&mut *attacker, &mut transport, self.end + AFTERMATH, is_burnt).await;
            tally.merge(attacker.tally());
            tally.note("identities", 1);
        }
        Ok(tally)
    }

    /// On loopback, attackers get addresses of their own where the system allows it: one for all
    /// intruders, and one for each relay. Nodes then group them as they would on a real network.
    fn source(&self, id: NodeId) -> Option<IpAddr> {
        let [high, low] = if self.options.kind.is_relay() { [id.0[1], id.0[2]] } else { [0, 0] };
        let address = Ipv4Addr::new(127, 66, high, low | 1);
        let is_local = self.targets.iter().all(|target| target.address.ip() == Ipv4Addr::LOCALHOST);
        (is_local && UdpSocket::bind((address, 0)).is_ok()).then_some(address.into())
    }

    fn settings(&self, id: NodeId, listen_port: u16) -> Settings {
        Settings {
            membership: Membership { id, listen_port, network: Arc::new(self.network.network()) },
            peers: Default::default(),
            params: self.network.chain_params(),
            builder_secret: None,
            chain: Default::default(),
            pool: Default::default(),
            gossip: Default::default(),
            saved: Default::default(),
            courier: Default::default(),
        }
    }
}
