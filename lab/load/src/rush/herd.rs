//! A herd of closes with each block, with bumps of what the block left out, and sweeps of what it confirmed.
//!
//! All is signed beforehand. An operator's calls are due when its own node shows the block, and go in batches.
//! A block leaves out the cheapest fifth of the open closes. A sample is timed, since polling for all would
//! be a greater load than the herd. That the builders hold all the others is checked ten seconds later.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::{FAUCET_ADDRESS, TxBuilder, Utxo};
use ferro_chain::{Tx, Txid};
use ferro_launcher::NodeEntry;
use ferro_measure::{Ledger, PROMISED_S, Percentiles};
use ferro_rpc::client::{CallError, Client, Reply};
use futures_util::FutureExt;
use futures_util::future::{join_all, try_join_all};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::Semaphore;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, sleep_until};

use super::Stage;
use super::report::Row;
use crate::channel::{Channel, Path, funding, hex_all};
use crate::lookout::Laggards;
use crate::stages::Timeline;
use crate::watcher::{BuilderView, Watched};
use crate::{LoadError, Run};

pub(crate) const POLL_PERIOD: Duration = Duration::from_millis(25);
/// Which operator has each channel, by its number modulo 15. Each is half as large as the one before.
const OPERATORS: [usize; 15] = [0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3];
const CALLS_PER_BATCH: usize = 100;
const CONNECTIONS_PER_OPERATOR: usize = 8;
/// About so many closes of a block are timed, and the same share of the bumps and sweeps.
const TIMED_CLOSES: u32 = 300;
const CHILD_FEE_SAT: std::ops::Range<u64> = 5_000..15_000;
const SWEEP_FEE_SAT: u64 = 2_000;
const CALLS_PER_POLL: usize = 1_000;
/// Clear of the hostile benchmark's channels.
const FIRST_CHANNEL: u32 = 1 << 24;

#[derive(Clone, Copy, PartialEq)]
enum Class {
    Close,
    Bump,
    Sweep,
}

/// A close that has not confirmed.
struct Open {
    number: u32,
    fee_sat: u64,
    txs: [Tx; 2],
}

struct Call {
    class: Class,
    number: u32,
    /// The transaction by which it is known at a builder.
    last: Tx,
    params: Box<RawValue>,
    is_timed: bool,
}

/// What became of a call.
struct Sent {
    class: Class,
    txid: Txid,
    /// Infinite unless it was accepted.
    acknowledged_s: f64,
    is_late: bool,
    timed: Option<(Timeline, Laggards)>,
}

struct Herd {
    rng: ChaCha8Rng,
    closes: u32,
    channels: u32,
    open: Vec<Open>,
}

/// The channels of so many closes, which must be [funded](funding) first.
pub(crate) fn channels(closes: u32) -> impl Iterator<Item = u32> {
    (1..=closes).map(|nth| FIRST_CHANNEL + nth)
}

pub(super) async fn play(
    stage: &Stage,
    nodes: &[NodeEntry],
    operators: [usize; 4],
    closes: u32,
    blocks: u32,
) -> Result<Vec<Row>, LoadError> {
    let run = &stage.run;
    let (mut herd, mut all) = (Herd::new(run.setup.seed, closes), Vec::new());
    for round in 0..blocks {
        let (left_out, calls) = block_in_place(|| herd.sign_round());
        sleep_until(run.start + stage.block_interval * round + stage.block_interval / 6).await;
        let block = choose_block(&run.nodes[0].client, &left_out).await?;
        block_in_place(|| funding::chill(nodes));
        let height = run.setup.height + round + 1;
        let operators = calls.into_iter().zip(operators).map(|(calls, node)| {
            tokio::spawn(operate(stage.clone(), nodes.to_vec(), node, height, calls))
        });
        let operators = join_all(operators);
        run.nodes[0].client.call::<IgnoredAny>("generateblock", (FAUCET_ADDRESS, block)).await?;
        all.extend(operators.await.into_iter().flat_map(|sent| sent.expect("no operator panics")));
    }
    Ok(rows(&all))
}

/// One herd at `operators`, with the first block that the network's own schedule makes after `at`.
pub(crate) async fn play_once(
    stage: Stage,
    nodes: Vec<NodeEntry>,
    closes: u32,
    operators: [usize; 4],
    at: Instant,
) -> Vec<Row> {
    let (_, calls) = block_in_place(|| Herd::new(stage.run.setup.seed, closes).sign_round());
    sleep_until(at).await;
    let height = stage.run.recorder.read(Ledger::height).await + 1;
    let play =
        |(calls, node)| tokio::spawn(operate(stage.clone(), nodes.clone(), node, height, calls));
    let sent = join_all(Vec::from_iter(calls.into_iter().zip(operators).map(play))).await;
    rows(&Vec::from_iter(sent.into_iter().flat_map(|sent| sent.expect("no operator panics"))))
}

fn rows(all: &[Sent]) -> Vec<Row> {
    let classes = [(Class::Close, "closes"), (Class::Bump, "bumps"), (Class::Sweep, "sweeps")];
    let row = |(class, name)| {
        let own = all.iter().filter(|sent| sent.class == class);
        let timelines = own.clone().filter_map(|sent| Some(sent.timed.as_ref()?.0));
        let mut row = Row::new(name, &Vec::from_iter(timelines));
        (row.sent, row.late) = (own.clone().count(), own.filter(|sent| sent.is_late).count());
        row
    };
    classes.into_iter().map(row).filter(|row| row.sent > 0).collect()
}

impl Herd {
    fn new(seed: u64, closes: u32) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { rng, closes, channels: FIRST_CHANNEL, open: Vec::new() }
    }

    /// What the next block is to leave out, and what each operator then sends.
    fn sign_round(&mut self) -> (HashSet<Txid>, [Vec<Call>; 4]) {
        let mut cheapest = std::mem::take(&mut self.open);
        cheapest.sort_by_key(|close| close.fee_sat);
        let confirmed = cheapest.split_off(cheapest.len() / 5);
        let left_out = cheapest.iter().flat_map(|close| &close.txs).map(Tx::txid).collect();
        let mut calls = Vec::new();
        for Open { number, fee_sat, .. } in cheapest {
            calls.push(self.close(Class::Bump, number, 2 * fee_sat));
        }
        for _ in 0..self.closes {
            self.channels += 1;
            let fee_sat = self.rng.random_range(CHILD_FEE_SAT);
            calls.push(self.close(Class::Close, self.channels, fee_sat));
        }
        calls.shuffle(&mut self.rng);
        for Open { number, txs: [commitment, _], .. } in confirmed {
            let sweep = TxBuilder::new([Utxo::of(&commitment, 0)]).fee_sat(SWEEP_FEE_SAT).ecdsa();
            calls.push(self.call(Class::Sweep, number, &[sweep.build()]));
        }
        let mut by_operator = <[Vec<Call>; 4]>::default();
        for call in calls {
            by_operator[OPERATORS[call.number as usize % OPERATORS.len()]].push(call);
        }
        (left_out, by_operator)
    }

    fn close(&mut self, class: Class, number: u32, fee_sat: u64) -> Call {
        let txs = Channel::funded(number, Path::Courier).rescue_paying(fee_sat);
        let call = self.call(class, number, &txs);
        self.open.push(Open { number, fee_sat, txs });
        call
    }

    fn call(&mut self, class: Class, number: u32, txs: &[Tx]) -> Call {
        let params = match &hex_all(txs)[..] {
            [alone] => json!([alone, 0]),
            package => json!([package, 0]),
        };
        let params = to_raw_value(&params).expect("it is JSON already");
        let is_timed = self.rng.random_range(0..self.closes) < TIMED_CLOSES;
        Call { class, number, last: txs[txs.len() - 1].clone(), params, is_timed }
    }
}

/// The builder's template in hex, less what is to be left out.
async fn choose_block(
    builder: &Client,
    left_out: &HashSet<Txid>,
) -> Result<Vec<String>, CallError> {
    #[derive(Deserialize)]
    struct Template {
        transactions: Vec<Entry>,
    }
    #[derive(Deserialize)]
    struct Entry {
        txid: Txid,
        data: String,
    }
    let template: Template =
        builder.call("getblocktemplate", [json!({"rules": ["segwit"]})]).await?;
    let chosen = template.transactions.into_iter().filter(|entry| !left_out.contains(&entry.txid));
    Ok(chosen.map(|entry| entry.data).collect())
}

/// Waits until `node` is at `height`, and sends it `calls`. Ten seconds later it counts as late what any builder lacks.
async fn operate(
    stage: Stage,
    nodes: Vec<NodeEntry>,
    node: usize,
    height: u32,
    calls: Vec<Call>,
) -> Vec<Sent> {
    let client = &stage.run.nodes[node].client;
    while client.call::<u32>("getblockcount", ()).await.is_ok_and(|count| count < height) {
        sleep(crate::watcher::POLL_PERIOD).await;
    }
    let (due, connections) = (Instant::now(), Semaphore::new(CONNECTIONS_PER_OPERATOR));
    let batches = calls.chunks(CALLS_PER_BATCH);
    let batches =
        Vec::from_iter(batches.map(|batch| send(&stage, client, &connections, due, batch)));
    let census = async {
        let watched = |call: &Call| Arc::new(Watched::of(0, 0, std::slice::from_ref(&call.last)));
        sleep_until(due + Duration::from_secs_f64(PROMISED_S)).await;
        let all = Arc::<[_]>::from_iter(calls.iter().map(watched));
        let ask = |builder| tokio::spawn(holdings(stage.run.clone(), builder, all.clone()));
        join_all(Vec::from_iter((0..stage.run.setup.builders).map(ask))).await
    };
    let (sent, census) = tokio::join!(join_all(batches), census);
    let (mut sent, mut lacking) = (Vec::from_iter(sent.into_iter().flatten()), Vec::new());
    for (held, NodeEntry { name, .. }) in census.into_iter().zip(&nodes) {
        let held = held.expect("no poll panics").unwrap_or_else(|error| {
            eprintln!("{name} counts as lacking the herd: {error}");
            vec![false; sent.len()]
        });
        if let count @ 1.. = held.iter().filter(|is_held| !**is_held).count() {
            lacking.push(format!("{name} ({count})"));
        }
        sent.iter_mut().zip(held).for_each(|(sent, is_held)| sent.is_late |= !is_held);
    }
    log(&nodes, node, due - stage.run.start, &sent, &lacking);
    sent
}

/// What it takes to trace an operator's late calls.
fn log(nodes: &[NodeEntry], node: usize, due: Duration, sent: &[Sent], lacking: &[String]) {
    let (name, late) = (&nodes[node].name, sent.iter().filter(|sent| sent.is_late).count());
    let Percentiles { p50_s, p99_s, max_s, .. } = sent.iter().map(|it| it.acknowledged_s).collect();
    eprintln!(
        "herd at {name}, due at {due:.1?}: {late} of {} late, acknowledged after \
         {p50_s:.1}/{p99_s:.1}/{max_s:.1} s (p50/p99/max), lacked after ten seconds by [{}]",
        sent.len(),
        lacking.join(", ")
    );
    for Sent { txid, acknowledged_s, timed, .. } in sent.iter().filter(|sent| sent.is_late) {
        let Some((Timeline { first_builder_s, arrived_s, .. }, laggards)) = timed else { continue };
        eprintln!(
            "late: herd at {name}, child {txid}: acknowledged after {acknowledged_s:.1}, at a \
             builder after {first_builder_s:.1}, arrived after {arrived_s:.1}, lacked by {}",
            laggards.named(nodes)
        );
    }
}

async fn send(
    stage: &Stage,
    client: &Client,
    connections: &Semaphore,
    due: Instant,
    batch: &[Call],
) -> Vec<Sent> {
    let request = async {
        let _connection = connections.acquire().await;
        let calls = Vec::from_iter(batch.iter().map(|call| (call.method(), &call.params)));
        let replies = client.batch(calls).await.unwrap_or_else(|error| {
            eprintln!("a batch of the herd got no reply: {error}");
            Vec::new()
        });
        let after_s = due.elapsed().as_secs_f64();
        let acknowledged_s = |(reply, call): (Reply, &Call)| match call.is_accepted(reply) {
            true => after_s,
            false => f64::INFINITY,
        };
        Vec::from_iter(replies.into_iter().zip(batch).map(acknowledged_s))
    };
    let request = request.shared();
    let mut timelines = Vec::new();
    for call in batch.iter().filter(|call| call.is_timed) {
        let watch =
            stage.lookout.watch(call.number.into(), due, &[std::slice::from_ref(&call.last)]);
        timelines.push(watch.timeline(due, &[], request.clone().map(drop)));
    }
    let (acknowledgements_s, timelines) = tokio::join!(request, join_all(timelines));
    let mut timelines = timelines.into_iter();
    let sent = batch.iter().enumerate().map(|(place, call)| {
        let timed = call.is_timed.then(|| timelines.next()).flatten();
        let is_slow = timed.as_ref().is_some_and(|(timeline, _)| timeline.arrived_s > PROMISED_S);
        // Only a sample is timed at the builders, so the others go by their replies.
        let acknowledged_s = acknowledgements_s.get(place).copied().unwrap_or(f64::INFINITY);
        let is_late = is_slow || acknowledged_s > PROMISED_S;
        Sent { class: call.class, txid: call.last.txid(), acknowledged_s, is_late, timed }
    });
    sent.collect()
}

/// Whether a builder holds each of `all` now.
async fn holdings(
    run: Arc<Run>,
    builder: usize,
    all: Arc<[Arc<Watched>]>,
) -> Result<Vec<bool>, CallError> {
    let (client, mut polls) = (&run.nodes[builder].client, Vec::new());
    for part in all.chunks(CALLS_PER_POLL) {
        polls.push(async move {
            // A view sees nothing as confirmed until it has met the same tip twice.
            let mut view = BuilderView::default();
            view.poll(client, &part[..1]).await?;
            view.poll(client, part).await
        });
    }
    Ok(try_join_all(polls).await?.concat())
}

impl Call {
    fn method(&self) -> &'static str {
        if self.class == Class::Sweep { "sendrawtransaction" } else { "submitpackage" }
    }

    fn is_accepted(&self, reply: Reply) -> bool {
        #[derive(Deserialize)]
        struct Verdict {
            package_msg: String,
        }
        match self.class {
            Class::Sweep => reply.parse() == Ok(self.last.txid()),
            _ => reply.parse::<Verdict>().is_ok_and(|verdict| verdict.package_msg == "success"),
        }
    }
}
