//! The benchmark's attacks and rescues, against a network on many hosts.
//!
//! One host, the *director*, plays the benchmark much as one machine would, by calling the nodes that
//! have [`Parts`]. A post beside each builder times its rescues. Other hosts make the floods. They share a
//! [`Timetable`] and never talk. The ordinary traffic is left to [`spread`](crate::spread).

use std::env::current_exe;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ferro_attack::Kind;
use ferro_attack::reorg::{Undone, await_tip};
use ferro_launcher::{Directory, Gateway, Member, NetworkError, NodeEntry, Plan};
use ferro_measure::{PROMISED_S, Setup};
use ferro_rpc::client::CallError;
use ferro_workload::FIRST_ATTACKER_COIN;
use futures_util::future::OptionFuture;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::task::{JoinHandle, JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::attackers::{Arsenal, AttackReport, Attackers};
use super::blocks::Miner;
pub(crate) use super::cast::signature_time;
use super::class::Class;
pub use super::parts::Parts;
use super::porters::Porters;
use super::reorganization::{self, Reorganization};
use super::report::{Gates, Phases, Report, Row};
use super::rescues::{BEFORE_BLOCK, DEADLINE_BLOCKS, Wallets, funded_channels};
use super::splits::{self, Splits};
use super::{
    ATTACKS, Bench, FLOODS_FOLLOW, HEAD_START, Listing, OVERTIME, fill, is_flood, leaders, quickest,
};
use crate::channel::funding;
use crate::lookout::Lookout;
use crate::recorder::Recorder;
use crate::rush::{self, Stage, herd};
use crate::{LoadError, Node, Run, monitor, starting_tip};

/// What this form of the benchmark lacks, for its report.
pub const LEFT_OUT: &str = "\
Unlike `ferro bench --hostile`: the six blocks that are undone are small. A flood comes from one address, and is
what the network between the hosts carries. There are eight withholding relays however large the network is. The split
attacks dial only the relays that take rescues. No victim's longest turn is measured, and no page cache is emptied. Delays are those of the plan.";

/// The polls go to many more builders.
const POLL_PERIOD: Duration = Duration::from_millis(10);
/// Rescues stop this long before the reorganization, whose rush of blocks would use up their deadlines.
const BEFORE_REORGANIZATION: Duration = Duration::from_secs(15);
/// The split attacks wait this long for relays that are behind, whose hosts are still taking stock.
const CATCHING_UP: Duration = Duration::from_secs(60);
/// The herd waits from this long before its block is due.
const BEFORE_HERD: Duration = Duration::from_secs(2);
/// The log shows when the director's own timers are this late.
const STALL: Duration = Duration::from_millis(250);
/// Each host's attackers have this many coins.
const COINS_PER_HOST: u32 = 1 << 21;

/// When things happen.
pub struct Timetable {
    /// When the pools begin to be filled.
    pub fill: Instant,
    /// When the traffic and the attacks start.
    pub start: Instant,
    /// When the traffic and the rescues end. The attacks go on for ten seconds more.
    pub end: Instant,
    /// When the other hosts take stock.
    pub settled: Instant,
    /// When the split attacks begin, which is no sooner. They leave the pools full of dear junk.
    pub splits: Instant,
    /// When the builders' schedule has its blocks.
    pub blocks: Vec<Instant>,
    /// When six blocks are made, to be undone.
    pub reorganization: Option<Instant>,
    /// How many channels close at once, with the second of the `blocks`.
    pub herd: u32,
    /// The size of the attacks.
    pub scale_percent: u32,
}

/// What one host has to tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// What its attackers did.
    Attacks(Vec<AttackReport>),
    /// How many honest links the lone node had at the end.
    LoneLinks(usize),
    /// From this second on, the gateway's group was led from this host.
    Leader(f64, IpAddr),
    /// The director is about to set this builder back, to make the rival branch.
    Reorganizer(usize),
    /// How the rescues have fared so far. A later one replaces it.
    Rescues(Box<Rescues>),
}

/// The director's part of a [`Report`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rescues {
    pools_filled_percent: [f64; 2],
    signature_extra_hashes: u32,
    rows: Vec<Row>,
    rows_before_block: Vec<Row>,
    herd: Vec<rush::Row>,
    gates: Gates,
    contests_staked_sat: u64,
    reorganization: Option<Reorganization>,
    splits: Splits,
    phases: Phases,
}

/// One host's view of a hostile run.
pub struct Role<'a> {
    /// The network.
    pub plan: &'a Plan,
    /// Who plays what in it.
    pub parts: &'a Parts,
    /// This host's number.
    pub host: usize,
    /// Its own directory.
    pub directory: &'a Directory,
    /// When things happen.
    pub timetable: Timetable,
    /// Takes what it finds.
    pub tell: &'a dyn Fn(Finding),
}

/// Gives the nodes of a new plan the settings of their parts, if any of its hosts attack.
pub fn prepare(mut plan: Plan) -> Result<Plan, NetworkError> {
    if let Some(parts) = Parts::of(&plan)? {
        parts.cast_into(&mut plan);
    }
    Ok(plan)
}

/// Puts the hosts' findings together, unless the director's are missing. An attack of which no host
/// has told has not run.
pub fn report(
    findings: Vec<Finding>,
    (hosts, scale_percent, dead_nodes): (usize, u32, usize),
    ordinary: ferro_measure::Report,
) -> Option<Report> {
    let (mut made, mut lone_links, mut rescues) = (Vec::new(), None, None);
    let mut leaders = Vec::new();
    for finding in findings {
        match finding {
            Finding::Leader(at_s, host) => leaders.push((at_s, host)),
            Finding::Reorganizer(_) => {}
            Finding::Attacks(attacks) => made.extend(attacks),
            Finding::LoneLinks(links) => lone_links = Some(links),
            Finding::Rescues(latest) => rescues = Some(*latest),
        }
    }
    let whole = |kind: Kind| {
        let mut shares = made.iter().filter(|share| share.kind == kind);
        let absent = AttackReport { kind, has_run: false, line: json!({}) };
        let mut whole = shares.next().cloned().unwrap_or(absent);
        shares.for_each(|share| whole.absorb(share));
        whole
    };
    rescues.map(|report| Report {
        has_own_cores: false,
        node_stages: crate::stages::NodeStages::default(),
        hosts,
        is_full_size: scale_percent == 100 && report.reorganization.is_some(),
        attacker_cores: 0,
        signature_extra_hashes: report.signature_extra_hashes,
        pools_filled_percent: report.pools_filled_percent,
        lone_links,
        rows: report.rows,
        rows_before_block: report.rows_before_block,
        herd: report.herd,
        leaders,
        gates: Gates { dead_nodes, ..report.gates },
        attacks: ATTACKS.map(whole).into(),
        contests_staked_sat: report.contests_staked_sat,
        reorganization: report.reorganization,
        splits: report.splits,
        victims: Vec::new(),
        ordinary,
        phases: report.phases,
    })
}

impl Role<'_> {
    /// Does whatever falls to this host, which for most is nothing.
    pub async fn play(&self, setup: Setup) -> Result<(), LoadError> {
        if self.host == self.parts.lone().host {
            return self.clog().await;
        }
        if !self.plan.hosts()[self.host].attacks {
            return Ok(());
        }
        let listing = self.list("cast", &self.parts.listed)?;
        let attackers = self.attackers(&listing, self.parts.attacks_of(self.host))?;
        match self.host == self.parts.director() {
            true => tokio::select! {
                done = self.direct(&listing, attackers, setup) => done,
                failed = self.follow_leaders() => failed,
            },
            false => self.attack(attackers).await,
        }
    }

    async fn attack(&self, mut attackers: Attackers<'_>) -> Result<(), LoadError> {
        self.begin(&mut attackers).await?;
        self.end(&mut attackers).await;
        Ok(())
    }

    async fn begin(&self, attackers: &mut Attackers<'_>) -> Result<(), LoadError> {
        sleep_until(self.timetable.start).await;
        attackers.start(|kind| !is_flood(kind) && !splits::is_split(kind))?;
        sleep(FLOODS_FOLLOW).await;
        attackers.start(is_flood).map(drop)
    }

    async fn end(&self, attackers: &mut Attackers<'_>) {
        sleep_until(self.timetable.end + Duration::from_secs_f64(PROMISED_S)).await;
        attackers.stop().await;
        (self.tell)(Finding::Attacks(attackers.take_reports()));
    }

    /// Aims `push-clog` and `carrier-junk` at the lone node, and at whichever node it has linked to.
    async fn clog(&self) -> Result<(), LoadError> {
        let lone = self.list("lone", &[self.parts.lone()])?.nodes.remove(0);
        sleep_until(self.timetable.start).await;
        let mut route = self.honest_peers(&lone).await?;
        route.push(self.parts.lone());
        let listing = self.list("route", &route)?;
        let attacks =
            [Kind::PushClog, Kind::CarrierJunk].map(|kind| (kind, (0..route.len()).collect()));
        self.attack(self.attackers(&listing, attacks.into())?).await?;
        (self.tell)(Finding::LoneLinks(self.honest_peers(&lone).await?.len()));
        Ok(())
    }

    async fn honest_peers(&self, node: &NodeEntry) -> Result<Vec<Member>, CallError> {
        #[derive(Deserialize)]
        struct Peer {
            addr: SocketAddr,
        }
        let peers: Vec<Peer> = node.client()?.call("getpeerinfo", ()).await?;
        let is_peer =
            |member: &Member| peers.iter().any(|peer| peer.addr == member.placement.listen);
        Ok(self.plan.members().into_iter().filter(is_peer).collect())
    }

    async fn direct(
        &self,
        listing: &Listing,
        mut attackers: Attackers<'_>,
        setup: Setup,
    ) -> Result<(), LoadError> {
        let (cast, timetable) = (&self.parts.cast, &self.timetable);
        let gateway = self.start_gateway()?;
        let entries = [&listing.nodes[..], std::slice::from_ref(gateway.entry())].concat();
        let span = timetable.end - timetable.start;
        let channels = funded_channels(span).chain(herd::channels(timetable.herd));
        let txs = block_in_place(|| funding::of(channels));
        sleep_until(timetable.fill).await;
        let mut phases = Phases::begin();
        let patience = timetable.start.saturating_duration_since(Instant::now());
        // Nothing here may hold up the start.
        let mut funding = JoinSet::new();
        funding.spawn(fill::fund(Porters::start(listing)?, txs, patience * 3 / 4));
        let (pools_filled_percent, (run, mut observers)) =
            tokio::try_join!(fill::fill(listing, cast, patience), self.follow(listing, setup))?;
        phases.end("filling");

        self.begin(&mut attackers).await?;
        let lookout = self.lookout(&run, POLL_PERIOD, &mut observers);
        // The first block confirms the funding, and every node has had that by the second.
        let wallets = Wallets::new(&run, &entries, cast, lookout, attackers.informer())
            .funded(*timetable.blocks.get(1).unwrap_or(&timetable.settled), span);
        let miner = Miner::new(&run, cast);
        let herd = self.start_herd(&run, listing, &mut observers);
        observers.spawn(note_stalls(timetable.start));
        let mut bench = Bench { listing, cast, run, wallets, miner, phases };
        let reorganization = self.send_rescues(&mut bench).await;
        self.end(&mut attackers).await;

        // The run has a report even if it is ended before the split attacks are.
        sleep_until(timetable.settled).await;
        let herd = herd.await;
        let victim = listing.directory.config(&listing.nodes[0].name)?;
        let tell = async |bench: &mut Bench<'_>, splits, blocks| {
            let outcomes = bench.wallets.await_all().await.to_vec();
            let deadlines_missed = bench.miner.see_out_deadlines(&outcomes, blocks).await;
            let first_block = timetable.blocks.first().unwrap_or(&timetable.end);
            let early = outcomes.iter().filter(|outcome| outcome.due + BEFORE_BLOCK < *first_block);
            (self.tell)(Finding::Rescues(Box::new(Rescues {
                pools_filled_percent,
                signature_extra_hashes: victim.node.chain.signature_extra_hashes,
                rows: Row::all(outcomes.iter()),
                rows_before_block: Row::all(early),
                herd: herd.clone(),
                gates: Gates::new(&outcomes, deadlines_missed, 0),
                contests_staked_sat: bench.wallets.staked_sat(),
                reorganization,
                splits,
                phases: bench.phases.clone(),
            })));
        };
        bench.phases.end("settling");
        // It makes no block now, since the other hosts are comparing their tips.
        tell(&mut bench, Splits::default(), 0).await;
        sleep_until(timetable.splits).await;
        bench.phases.end("waiting");
        _ = timeout(CATCHING_UP, await_relays(&bench)).await;
        let splits = splits::run(&mut bench, &mut attackers).await?;
        (self.tell)(Finding::Attacks(attackers.take_reports()));
        tell(&mut bench, splits, DEADLINE_BLOCKS).await;
        Ok(())
    }

    fn lookout(&self, run: &Arc<Run>, period: Duration, tasks: &mut JoinSet<()>) -> Lookout {
        let builders = self.parts.listed[..run.setup.builders].iter();
        let posts = Vec::from_iter(builders.map(|builder| self.plan.post_address(builder)));
        Lookout::with_posts(run, period, &posts, tasks)
    }

    /// Plays the herd beside all the rest. If it is not over when it is awaited, all of it is late.
    fn start_herd(
        &self,
        run: &Arc<Run>,
        listing: &Listing,
        observers: &mut JoinSet<()>,
    ) -> impl Future<Output = Vec<rush::Row>> + use<> {
        let Timetable { herd: closes, ref blocks, .. } = self.timetable;
        let playing = blocks.get(1).filter(|_| closes > 0).map(|block| {
            let lookout = self.lookout(run, herd::POLL_PERIOD, observers);
            let stage = Stage { run: run.clone(), lookout, block_interval: *block - blocks[0] };
            let (nodes, operators) = (listing.nodes.clone(), self.parts.operators());
            tokio::spawn(herd::play_once(stage, nodes, closes, operators, *block - BEFORE_HERD))
        });
        async move {
            match OptionFuture::from(playing.filter(JoinHandle::is_finished)).await {
                Some(Ok(rows)) => rows,
                _ if closes == 0 => Vec::new(),
                outcome => {
                    eprintln!("the herd was not seen through: {outcome:?}");
                    let mut row = rush::Row::new("closes", &[]);
                    (row.sent, row.late) = (closes as usize, closes as usize);
                    vec![row]
                }
            }
        }
    }

    /// Tells of each new leader of the gateway's group, to show whether the leader lost power.
    async fn follow_leaders(&self) -> Result<(), LoadError> {
        let members = &self.parts.gateway_nodes;
        let listing = self.list("group", members)?;
        leaders::follow(&listing.nodes, |nth| {
            let host = members[nth].placement.listen.ip();
            eprintln!("the group's leader is on {host}");
            (self.tell)(Finding::Leader(self.timetable.start.elapsed().as_secs_f64(), host));
        })
        .await
    }

    /// Sends every class from the attackers' head start to the end, but around the reorganization.
    async fn send_rescues(&self, bench: &mut Bench<'_>) -> Option<Reorganization> {
        let Timetable { start, end, blocks, reorganization, .. } = &self.timetable;
        let send = |bench: &mut Bench<'_>, from: Instant, until: Instant| {
            for class in Class::MAIN_PHASE.into_iter().chain([Class::Gateway]) {
                bench.wallets.schedule(class, from..until, blocks);
            }
        };
        let pause = reorganization.map_or(*end, |at| at - BEFORE_REORGANIZATION);
        send(bench, *start + HEAD_START[0], pause.min(*end));
        sleep_until((*reorganization)?).await;
        bench.phases.end("main");
        let listed = &self.parts.listed;
        let keeps_power = |place: &usize| !self.plan.hosts()[listed[*place].host].loses_power;
        let makers = Vec::from_iter(bench.cast.spared_builders.clone().filter(keeps_power));
        let note = |place: usize| (self.tell)(Finding::Reorganizer(listed[place].index));
        let report =
            reorganization::run(bench, Undone::Small, [makers.clone(), makers], note).await;
        reorganization::outgrow(bench).await;
        // A cycled rescue is sent some seconds before it is due.
        send(bench, Instant::now() + BEFORE_BLOCK, *end);
        Some(report)
    }

    /// Reads the chain from the builders that nobody attacks.
    async fn follow(
        &self,
        listing: &Listing,
        setup: Setup,
    ) -> Result<(Arc<Run>, JoinSet<()>), LoadError> {
        let spared = self.parts.cast.spared_builders.clone();
        let nodes = listing.nodes.iter().map(Node::new).collect::<Result<Vec<_>, _>>()?;
        let tip = starting_tip(&nodes[spared.clone()]).await?;
        let setup =
            Setup { nodes: nodes.len(), tip: tip.bestblockhash, height: tip.blocks, ..setup };
        let recorder = Recorder::start(setup.clone(), None)?;
        let (run, tips, _) = Run::new(self.timetable.start, setup, nodes, recorder);
        let (run, mut observers) = (Arc::new(run), JoinSet::new());
        spared.for_each(|builder| _ = observers.spawn(monitor::monitor(run.clone(), builder)));
        observers.spawn(monitor::read_blocks(run.clone(), tips));
        Ok((run, observers))
    }

    fn start_gateway(&self) -> Result<Gateway, LoadError> {
        let Listing { directory, nodes } = self.list("gateway", &self.parts.gateway_nodes)?;
        let program = current_exe().map_err(LoadError::Attacker)?;
        Ok(block_in_place(|| {
            Gateway::start(&program, directory.path(), &nodes, nodes.len() / 2 + 1)
        })?)
    }

    fn attackers<'a>(
        &self,
        listing: &'a Listing,
        attacks: Vec<(Kind, Vec<usize>)>,
    ) -> Result<Attackers<'a>, LoadError> {
        let first_coin = FIRST_ATTACKER_COIN + COINS_PER_HOST * (self.host as u32 % 1_000);
        listing.directory.reserve_coins(ferro_attack::COIN_COUNTER, first_coin, 0)?;
        let Timetable { start, end, scale_percent, .. } = self.timetable;
        let program = current_exe().map_err(LoadError::Attacker)?;
        let lasts = end - start + OVERTIME;
        let arsenal = Arsenal { program, cores: Vec::new(), attacks, scale_percent, lasts };
        Ok(Attackers::new(arsenal, listing))
    }

    fn list(&self, name: &str, nodes: &[Member]) -> Result<Listing, LoadError> {
        let directory = Directory::new(&self.directory.path().join(name))?;
        let program = current_exe().map_err(LoadError::Attacker)?;
        Ok(Listing { nodes: self.plan.write_overview(&directory, nodes, &program)?, directory })
    }
}

async fn await_relays(bench: &Bench<'_>) -> Result<(), CallError> {
    let client = |node: usize| bench.run.nodes[node].client.clone();
    let (builders, height) = (bench.cast.spared_builders.clone(), bench.miner.height().await);
    let builder = quickest::at_height(&bench.run, builders, height).await;
    let tip = client(builder).call("getbestblockhash", ()).await?;
    await_tip(&bench.cast.relays.clone().map(client).collect::<Vec<_>>(), tip).await
}

async fn note_stalls(start: Instant) {
    loop {
        let due = Instant::now() + STALL / 2;
        sleep_until(due).await;
        if due.elapsed() > STALL {
            eprintln!("the director stalled at {:.1?}, for {:.1?}", due - start, due.elapsed());
        }
    }
}
