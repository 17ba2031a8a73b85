//! One run, spread over the hosts of a [`Plan`]. They share a start time and a seed, and never
//! talk to each other, except to compare clocks.
//!
//! - `script` is what each host works out for itself: every timed package of the whole run, and
//!   its own share of the other traffic, which it also judges by itself.
//! - `observer` notes when a builder on this host first held each timed package.
//! - `record` is the little that a host writes down, and `merge` makes one report of them all.
//! - `blocks` has the first builder reorganize the chain, and make one more block at the end.
//! - `periods` reads the costs each minute, and `accounts` asks what became of the untimed traffic.
//! - `vouchers` lets it ask that after a power loss too.
//! - `clock` measures how far this host's clock is from the first builder's.
//! - `machine` reads how the host spends each second, and `messages` what a builder receives.
//! - From that `evidence`, `hosts` shows each host, `phases` where the time went, and `faults` what they did.
//!
//! In a hostile run, some hosts also play a [`Role`] in the benchmark.

mod accounts;
mod blocks;
mod clock;
mod cutoff;
mod evidence;
mod faults;
mod hosts;
mod machine;
mod merge;
mod messages;
mod observer;
mod origin;
mod outcome;
mod periods;
mod phases;
mod presence;
mod record;
mod script;
mod vouchers;

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Txid;
use ferro_launcher::{Directory, Member, NodeEntry, Plan, Process};
use ferro_measure::{Answer, Event, Setup, Usage};
use ferro_workload::Submission;
use serde_json::value::RawValue;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use self::accounts::{Accounts, Claims};
pub use self::clock::serve_clock;
use self::machine::Machine;
pub use self::merge::merge;
pub use self::outcome::{Clocks, Merged};
use self::record::{Entry, Record};
pub use self::script::{Hostility, Script};
use self::vouchers::Vouchers;
use super::hostile::hosts::{Parts, Role};
use super::lookout::post;
use super::recorder::Recorder;
use super::watcher::GIVE_UP_US;
use super::{LoadError, Node, Run, closing, monitor, sender, starting_tip};

/// This many of the builders' hosts write down the blocks, in case some lose power. So does one that is to be cut off.
const WITNESSES: usize = 3;
/// A host reads the tip on which the run begins this long before. It may have pruned an older one's successors.
const LEAD: Duration = Duration::from_secs(15);
/// How long a host waits for its nodes to be listed, and for one of them to catch up.
const START_PATIENCE: Duration = Duration::from_secs(120);

/// Plays `host`'s part in `script` against its nodes in `directory`, and appends what happens to
/// the file `record`. If the run has begun, as after a power loss, it joins in from now.
pub async fn run(
    plan: &Plan,
    host: usize,
    directory: &Directory,
    script: &Script,
    record: &Path,
) -> Result<(), LoadError> {
    let (parts, setup) = (Parts::of(plan)?, script.setup(plan)?);
    if script.hostility.is_some() && parts.is_none() {
        return Err(LoadError::NoAttackers);
    }
    let start_by = |offset| {
        let start = clock::instant_of(script.start_unix_s, offset);
        start.filter(|start| start.elapsed() <= script.length()).ok_or(LoadError::TooLate)
    };
    let clock = plan.clock_address(plan.members()[0].host);
    let first_offset = clock::measure(clock).await;
    let roughly = start_by(first_offset)?;
    let own = match plan.hosts()[host].attacks {
        true => None,
        false => {
            let timed = Arc::from(script.timed(plan)?);
            sleep(roughly.saturating_duration_since(Instant::now() + LEAD)).await;
            Some((timed, find_nodes(directory, setup.clone()).await?))
        }
    };
    let (machine, offset) =
        (Machine::measure(record), clock::measure(clock).await.or(first_offset));
    let start = start_by(offset)?;
    let joined = start.elapsed();

    let path = record.with_extension("vouchers");
    let vouchers = plan.hosts()[host].loses_power.then(|| Vouchers::open(&path)).transpose();
    let vouchers = vouchers.map_err(|error| LoadError::File { path, error })?;
    let record = Record::open(record, start)?;
    let witnessed = own.as_ref().filter(|_| is_witness(plan, host));
    let tip = witnessed.map(|(_, (_, setup))| (setup.tip, setup.height));
    record.add(Entry::Began {
        host,
        script: script.clone(),
        at_us: joined.as_micros() as u64,
        tip,
    });
    record.add(Entry::Clock(offset));
    record.add(Entry::Machine(machine));
    let end = start + script.length();
    let seconds = record.clone();
    let note = move |second, sample| seconds.add(Entry::Second(second, sample));
    let meters = tokio::spawn(machine::sample(start, end, note));
    let silence = async {
        if script.cut.is_some()
            && plan.hosts()[host].cut_off
            && let Some(silence) = clock::longest_silence(clock, start, end).await
        {
            record.add(Entry::Silence(silence));
        }
    };
    let hostile = async {
        let Some((parts, timetable)) = parts.as_ref().zip(script.timetable(plan, start)) else {
            return Ok(());
        };
        let tell = &|finding| record.add(Entry::Hostile(finding));
        Role { plan, parts, host, directory, timetable, tell }.play(setup).await
    };
    let traffic = async {
        let Some((timed, (nodes, setup))) = own else { return Ok(()) };
        let victims = parts.iter().flat_map(Parts::victims).map(|(_, node)| node).collect();
        let visit = Visit { plan, host, script, timed, victims, start, joined, record: &record };
        visit.load(nodes, setup, vouchers).await
    };
    let (attacked, loaded, ()) = tokio::join!(hostile, traffic, silence);
    meters.abort();
    record.add(Entry::Clock(clock::measure(clock).await));
    record.add(Entry::Ended);
    record.close().await?;
    attacked.and(loaded)
}

/// The run, as a host with nodes meets it.
struct Visit<'a> {
    plan: &'a Plan,
    host: usize,
    script: &'a Script,
    timed: Arc<[Submission]>,
    /// The nodes whose costs are kept apart.
    victims: Vec<usize>,
    start: Instant,
    joined: Duration,
    record: &'a Record,
}

impl Visit<'_> {
    async fn load(
        self,
        mut nodes: Vec<Node>,
        setup: Setup,
        vouchers: Option<(Vouchers, Claims)>,
    ) -> Result<(), LoadError> {
        let Self { plan, host, script, timed, victims, start, joined, record } = self;
        let share = plan.share(host);
        for (node, member) in nodes.iter_mut().zip(&share) {
            node.is_in_group = plan.is_in_group(member.index);
        }
        let workload = script.untimed(plan, host, &timed, joined)?;
        let is_witness = is_witness(plan, host);
        let (mut vouchers, claims) = vouchers.unzip();
        let mut excerpt = excerpts(record, &share, &timed, is_witness);
        let recorder = Recorder::with_tap(setup.clone(), move |event: &Event| {
            excerpt(event);
            vouchers.iter_mut().for_each(|vouchers| vouchers.note(event));
        });
        let (run, tips, feedback) = Run::new(start, setup, nodes, recorder);
        let run = Arc::new(run);
        if !joined.is_zero() {
            (0..share.len()).for_each(|node| run.set_running(node, false));
        }

        sleep_until(start).await;
        let mut observers = JoinSet::new();
        (0..share.len()).for_each(|node| _ = observers.spawn(monitor::monitor(run.clone(), node)));
        observers.spawn(monitor::read_blocks(run.clone(), tips));
        for (node, builder) in share.iter().enumerate().filter(|(_, node)| node.builder) {
            let (run, timed, record) = (run.clone(), timed.clone(), record.clone());
            observers.spawn(messages::count(run.clone(), node, builder.index, record.clone()));
            if script.hostility.is_some() {
                let listener = post::open(plan.post_address(builder)).await?;
                observers.spawn(post::serve(listener, run.clone(), node));
            }
            let timed = (timed, script.patience_us());
            observers.spawn(observer::observe(run, node, builder.index, timed, record));
        }
        let untimed = async {
            if let Some(workload) = workload {
                sender::send_all(&run, workload, feedback).await;
            }
        };
        let blocks = async {
            if share[0].index == 0 { blocks::make(&run, script, record).await } else { Ok(()) }
        };
        let is_measured = plan.hosts()[host].stands_in == 0;
        let counts = share.iter().map(|node| is_measured && !victims.contains(&node.index));
        let counts = Vec::from_iter(counts);
        let recall = async {
            if let Some(claims) = claims.filter(|_| !joined.is_zero()) {
                record.add(Entry::Recalled(Accounts::recall(&run, claims).await));
            }
        };
        let (meters, made_blocks, (), (), (), ()) = tokio::join!(
            closing::read_meters(&run.nodes),
            blocks,
            untimed,
            recall,
            send_timed(&run, &share, &timed, joined.as_micros() as u64, record),
            periods::read(&run, &share, &counts, |minute, reading| record
                .add(Entry::Minute { minute, reading })),
        );

        sleep_until(start + script.length()).await;
        closing::await_announced_blocks(&run).await;
        if is_measured {
            closing::record_usage(&run, meters).await;
        }
        let (report, accounts) = tokio::join!(closing::judge(&run), Accounts::draw_up(&run));
        observers.shutdown().await;
        note_last_states(&run, &share, record).await;
        record.add(Entry::Judged(Box::new(report.subtotal()), accounts));
        made_blocks.map_err(LoadError::Unreachable)
    }
}

/// Notes the nodes that have died, and what the builders say of themselves.
async fn note_last_states(run: &Run, share: &[Member], record: &Record) {
    for (node, member) in run.nodes.iter().zip(share) {
        if !node.is_running() && node.process.is_none_or(Process::is_gone) {
            record.add(Entry::Died { node: member.index });
        }
        if member.builder {
            let (client, record) = (node.client.clone(), record.clone());
            observer::note_answers(client, member.index, run.now_us(), record).await;
        }
    }
}

fn is_witness(plan: &Plan, host: usize) -> bool {
    let with_builders = plan.hosts().iter().enumerate().filter(|(_, host)| host.builders > 0);
    let beyond_the_cut = with_builders.clone().find(|(_, host)| host.cut_off);
    with_builders.take(WITNESSES).chain(beyond_the_cut).any(|(number, _)| number == host)
}

/// Waits for the host's nodes, and completes `setup` for a ledger of this host's own.
async fn find_nodes(directory: &Directory, setup: Setup) -> Result<(Vec<Node>, Setup), LoadError> {
    let find = async || -> Result<_, LoadError> {
        let entries = NodeEntry::load_all(directory.path())?;
        let nodes = entries.iter().map(Node::new).collect::<Result<Vec<_>, _>>()?;
        Ok((starting_tip(&nodes).await?, nodes))
    };
    let give_up = Instant::now() + START_PATIENCE;
    loop {
        match find().await {
            Ok((tip, nodes)) => {
                // Blocks are read from the first node, whether or not it builds them.
                let (tip, height, builders) = (tip.bestblockhash, tip.blocks, 1);
                let setup = Setup { nodes: nodes.len(), builders, tip, height, ..setup };
                return Ok((nodes, setup));
            }
            Err(error) if Instant::now() > give_up => return Err(error),
            Err(_) => sleep(monitor::MONITOR_PERIOD).await,
        }
    }
}

/// Copies into `record` the events that the merged report needs, with the network's numbers for
/// the nodes in place of the host's.
fn excerpts(
    record: &Record,
    share: &[Member],
    timed: &[Submission],
    is_witness: bool,
) -> impl FnMut(&Event) + Send + use<> {
    let (record, share) = (record.clone(), share.to_vec());
    let txs = timed.iter().filter(|_| is_witness).flat_map(|package| &package.txs);
    let numbers: HashMap<Txid, usize> = txs.map(|tx| tx.txid()).zip(0..).collect();
    move |event| match event {
        Event::Block(block) if is_witness && !block.txids.is_empty() => record.add(Entry::Block {
            hash: block.hash,
            previous: block.previous,
            height: block.height,
            coinbase: block.txids[0],
            txs: block.txids.len(),
            timed_txs: record::steps(block.txids.iter().filter_map(|id| numbers.get(id).copied())),
        }),
        Event::Tip { .. } | Event::Liveness { .. } | Event::PoolFull { .. } | Event::Usage(_) => {
            let mut event = event.clone();
            if let Event::Tip { node, .. }
            | Event::Liveness { node, .. }
            | Event::PoolFull { node, .. }
            | Event::Usage(Usage { node, .. }) = &mut event
            {
                *node = share[*node].index;
            }
            record.add(Entry::Event(event));
        }
        _ => {}
    }
}

/// Sends the timed packages whose wallets are on this host, from `from_us` on.
async fn send_timed(
    run: &Arc<Run>,
    share: &[Member],
    timed: &[Submission],
    from_us: u64,
    record: &Record,
) {
    let mut calls = JoinSet::new();
    for package in timed.iter().filter(|package| package.scheduled_us >= from_us) {
        let Some(home) = share.iter().position(|node| node.index == package.entry_node) else {
            continue;
        };
        sleep_until(run.start + Duration::from_micros(package.scheduled_us)).await;
        let (run, package, share) = (run.clone(), package.clone(), share.to_vec());
        let record = record.clone();
        calls.spawn(async move {
            let sent_us = run.now_us();
            let (node, answer, reply) = insist(&run, home, &package).await;
            let (id, node, answered_us) = (package.id, share[node].index, run.now_us());
            let reply = reply.map(|reply| record::abridge(&reply, &package.txs));
            record.add(Entry::Call { id, node, sent_us, answered_us, answer, reply });
        });
        while calls.try_join_next().is_some() {}
    }
    while calls.join_next().await.is_some() {}
}

/// Tries the host's nodes until one answers, or it is too late to matter.
async fn insist(
    run: &Run,
    home: usize,
    package: &Submission,
) -> (usize, Answer, Option<Box<RawValue>>) {
    let mut is_retry = false;
    loop {
        let node = sender::running_node(&run.nodes, home);
        let (answer, reply) = sender::call(run, node, package, is_retry).await;
        if !answer.is_inconclusive() || run.now_us() > package.scheduled_us + GIVE_UP_US {
            return (node, answer, reply);
        }
        is_retry = true;
        sleep(sender::WALLET_PATIENCE).await;
    }
}
