//! An attack on a running network: who takes part, from where, and what came of it.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::hex::{DisplayHex, FromHex};
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_chain::{BlockLibrary, MemoryStore, Tx};
use ferro_daemon::config::{NetworkFile, Secret};
use ferro_launcher::{Directory, NetworkError, NodeEntry};
use ferro_node::Settings;
use ferro_relay::peers::Membership;
use ferro_rpc::client::{CallError, Client};
use ferro_transport::{Config, Identity, Transport};
use ferro_wire::{Contact, NodeId};
use ferro_workload::FIRST_ATTACKER_COIN;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use serde::de::IgnoredAny;
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::{broadcast, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::brief::{DISCARD_PORT, Strength};
use super::counters::Counters;
use super::meter::Meter;
use super::sockets::{drive, read_clock};
use super::{Brief, Kind, Tally, crowd, exhaustion, funding, recruit};

/// The file in a network's directory through which attackers take turns at the genesis coins.
pub const COIN_COUNTER: &str = "next-attack-coin";

/// The time after the last strike, in which the nodes' answers are still counted.
const AFTERMATH: Duration = Duration::from_secs(1);
/// The nodes, builders first, at which a bump loop listens.
const MAX_WITNESSES: usize = 16;
/// The tip-offs that can wait for an attacker that is busy.
const MAX_TIP_OFFS: usize = 256;
/// The coins of a crowd, which takes up to a few thousand for each block.
const CROWD_COINS: u64 = 1 << 18;

/// What to do to a network.
#[derive(Clone, Debug)]
pub struct Options {
    /// The attack.
    pub kind: Kind,
    /// How long it lasts.
    pub span: Duration,
    /// How many attackers there are at a time. A crowd has this many links to each target.
    pub identities: u32,
    /// How many nodes each dials, from the end of the list, where the relays are.
    pub targets: usize,
    /// The nodes to attack, by name, in place of those that the kind [aims](Kind::aim) at.
    pub named_targets: Vec<String>,
    /// Whether attackers that are no crowd sign with real ECDSA. Crowds always do.
    pub signs_with_ecdsa: bool,
    /// Ends the attack early, with its report, when it turns true.
    pub stop: watch::Receiver<bool>,
    /// Children of rescues that are about to be sent: see [`Attacker::tip_off`](super::Attacker).
    pub tip_offs: broadcast::Sender<Tx>,
    /// Each attacker's strikes a second.
    pub per_second: u32,
    /// If present, hostile relays dial nobody, and say here where they wait to be dialled.
    pub ambush: Option<UnboundedSender<Contact>>,
}

impl Options {
    /// The kind's usual strength.
    pub fn new(kind: Kind, span: Duration) -> Self {
        let Strength { identities, per_second, .. } = kind.strength();
        Self {
            kind,
            span,
            identities,
            targets: 8,
            named_targets: Vec::new(),
            signs_with_ecdsa: false,
            stop: watch::channel(false).1,
            tip_offs: broadcast::Sender::new(MAX_TIP_OFFS),
            per_second,
            ambush: None,
        }
    }

    /// Takes each line of standard input that is a transaction as a tip-off, and stops at its end.
    pub fn follow_stdin(&mut self) {
        let (stop, tip_offs) = (watch::Sender::new(false), self.tip_offs.clone());
        self.stop = stop.subscribe();
        std::thread::spawn(move || {
            let lines = io::stdin().lines().map_while(Result::ok);
            let txs = lines.filter_map(|line| Tx::decode(&Vec::from_hex(&line).ok()?).ok());
            txs.for_each(|child| _ = tip_offs.send(child));
            stop.send_replace(true);
        });
    }

    /// The places of the targets in the list of nodes.
    fn choose_targets(&self, nodes: &[NodeEntry]) -> Result<Vec<usize>, AttackError> {
        if self.named_targets.is_empty() {
            let builders = nodes.iter().filter(|node| node.builder).count();
            return Ok(self.kind.aim().choose(nodes.len(), builders, self.targets));
        }
        let find = |name: &String| {
            let place = nodes.iter().position(|node| node.name == *name);
            place.ok_or_else(|| AttackError::NoSuchNode(name.clone()))
        };
        self.named_targets.iter().map(find).collect()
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
    /// Whether any node let an attacker in, and it struck.
    pub fn has_acted(&self) -> bool {
        self.tally.of(self.kind.evidence()) > 0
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
    /// A target was named that the network does not have.
    #[error("the network has no node called {0}")]
    NoSuchNode(String),
    /// A hostile relay could not listen.
    #[error("cannot listen: {0}")]
    Listen(#[from] io::Error),
}

/// Attacks the network that is running in `directory`. Dropping the future stops the attack.
pub async fn run(directory: &Directory, options: &Options) -> Result<Report, AttackError> {
    let entries = NodeEntry::load_all(directory.path())?;
    let clients = entries.iter().map(NodeEntry::client).collect::<Result<Vec<_>, _>>()?;
    let (contacts, aimed) = (directory.contacts()?, options.choose_targets(&entries)?);
    let targets = aimed.iter().map(|index| contacts[*index]).collect();
    let spared = (0..contacts.len()).filter(|index| !aimed.contains(index));
    let witnesses = spared.take(MAX_WITNESSES).map(|index| contacts[index]).collect();

    // No strike takes more than one coin on average, and a cluster takes 32 at once.
    let (seats, coins_each) = match options.kind.is_crowd() {
        true => (1, CROWD_COINS),
        false => {
            (options.identities, u64::from(options.per_second) * (options.span.as_secs() + 1) + 64)
        }
    };
    let coins = u32::try_from(coins_each * u64::from(seats));
    let coins = coins.map_err(|_| AttackError::OutOfCoins)?;
    let first = directory.reserve_coins(COIN_COUNTER, FIRST_ATTACKER_COIN, coins)?;
    first.checked_add(coins).ok_or(AttackError::OutOfCoins)?;

    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let before = Counters::read(&clients).await;
    let last_builder = entries.iter().rposition(|node| node.builder).unwrap_or(0);
    let accomplice =
        (options.kind == Kind::CarrierLies).then(|| directory.config(&entries[last_builder].name));
    if options.kind == Kind::DoorQuotes {
        let funding = funding(first).bytes().to_lower_hex_string();
        clients[last_builder]
            .call::<IgnoredAny>("generateblock", (FAUCET_ADDRESS, [funding]))
            .await?;
    }
    let relay = directory.config(&entries[entries.len() - 1].name)?;
    let rpc_port = |index: &usize| Ok(directory.config(&entries[*index].name)?.node.rpc.listen);
    let start = Instant::now();
    let campaign = Arc::new(Campaign {
        options: options.clone(),
        network: directory.network_file()?,
        targets,
        rpc_ports: aimed.iter().map(rpc_port).collect::<Result<_, NetworkError>>()?,
        clients: aimed.iter().map(|index| clients[*index].clone()).collect(),
        witnesses,
        accomplice_secret: accomplice.transpose()?.map(|config| config.secret.0),
        pool_vbytes: relay.node.pool.max_vbytes,
        library: BlockLibrary::default(),
        end: start + options.span,
    });
    let mut tally = Tally::default();
    if options.kind.is_crowd() {
        tally = campaign.lead_crowd(first..first + coins).await;
    } else {
        let mut seats = JoinSet::new();
        for start in (first..first + coins).step_by(coins_each as usize) {
            seats.spawn(campaign.clone().fill_seat(start..start + coins_each as u32));
        }
        for counted in seats.join_all().await {
            tally.merge(&counted?);
        }
    }

    let seconds = start.elapsed().min(options.span).as_secs_f64();
    let nodes = Counters::read(&clients).await.since(&before);
    Ok(Report { kind: options.kind, seconds, tally, nodes })
}

/// What the attackers of one run share.
struct Campaign {
    options: Options,
    network: NetworkFile,
    targets: Vec<Contact>,
    /// Where the targets take calls.
    rpc_ports: Vec<SocketAddr>,
    clients: Vec<Client>,
    witnesses: Vec<Contact>,
    accomplice_secret: Option<[u8; 32]>,
    pool_vbytes: u64,
    library: BlockLibrary,
    end: Instant,
}

impl Campaign {
    /// Runs an attack that has a new identity for each link.
    async fn lead_crowd(&self, coins: Range<u32>) -> Tally {
        let settings = self.settings(Secret::random().id(), 0);
        let brief = Brief { signs_with_ecdsa: true, ..self.brief(settings, coins) };
        let meter = Arc::new(Meter::default());
        let attack = async {
            match self.options.kind.needs_sockets() {
                true => exhaustion::run(&brief, &self.rpc_ports, &meter).await,
                false => crowd::run(brief.clone(), self.options.tip_offs.subscribe(), &meter).await,
            }
        };
        let mut stop = self.options.stop.clone();
        tokio::select! {
            () = attack => {}
            () = meter.time_shut_outs() => {}
            () = sleep_until(self.end) => {}
            Ok(_) = stop.wait_for(|stop| *stop) => {}
        }
        meter.tally()
    }

    fn brief(&self, settings: Settings, coins: Range<u32>) -> Brief {
        let Options { kind, per_second, identities, signs_with_ecdsa, .. } = self.options;
        let seed = getrandom::u64().unwrap_or_default();
        Brief {
            witnesses: self.witnesses.clone(),
            coins,
            per_second,
            links_each: identities as usize,
            signs_with_ecdsa,
            pool_vbytes: self.pool_vbytes,
            is_funded: true,
            accomplice_secret: self.accomplice_secret,
            span: self.end - Instant::now(),
            store: Arc::new(MemoryStore::sharing(&self.library)),
            ..Brief::new(kind, settings, self.targets.clone(), seed)
        }
    }

    /// Keeps one attacker at work, under a new identity whenever the last is banned everywhere.
    async fn fill_seat(self: Arc<Self>, coins: Range<u32>) -> io::Result<Tally> {
        let (kind, is_stopped) = (self.options.kind, || *self.options.stop.borrow());
        let mut tally = Tally::default();
        while Instant::now() < self.end && !is_stopped() {
            let secret = Secret::random();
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
                } else if kind.needs_dialling() && source.is_some() {
                    self.have_targets_dial(Contact { id: secret.id(), address });
                }
            }
            let mut attacker = recruit(self.brief(settings, coins.clone()), read_clock(&transport));
            let is_burnt = |tally: &Tally| tally.of("told_banned") >= self.targets.len() as u64;
            let is_done = |tally: &Tally| is_burnt(tally) || is_stopped();
            drive(&mut *attacker, &mut transport, self.end + AFTERMATH, is_done).await;
            tally.merge(attacker.tally());
            tally.note("identities", 1);
        }
        Ok(tally)
    }

    /// A settled node dials nobody new, so this stands for its having drawn a hostile relay.
    fn have_targets_dial(&self, relay: Contact) {
        for client in self.clients.clone() {
            let call = (relay.to_string(), "onetry");
            tokio::spawn(async move { client.call::<IgnoredAny>("addnode", call).await });
        }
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
            group: Default::default(),
            builder_secret: None,
            chain: Default::default(),
            pool: Default::default(),
            gossip: Default::default(),
            saved: Default::default(),
            courier: Default::default(),
        }
    }
}
