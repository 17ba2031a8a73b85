//! Watches the victims from outside: how long their main loops keep a caller waiting, how much
//! they grow, and how much they read.
//!
//! A node counts its own longest turn. As a check that asks nothing of the node, a call that reads the
//! pool is kept waiting at all times. It is answered between two turns, so the CPU time that the loop's
//! thread uses meanwhile is at least the rest of the turn that it met. It can also span several.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use ferro_chain::GENESIS_TXID;
use ferro_launcher::Process;
use ferro_launcher::ScratchNetwork;
use ferro_rpc::client::Client;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::cast::Cast;
use crate::{LoadError, Run};

const GAP: Duration = Duration::from_millis(2);
const SCRAPE_GAP: Duration = Duration::from_secs(1);
/// The first version of the node that this benchmark measured has no such metric.
const LONGEST_TURN: &str = "ferro_main_loop_longest_turn_cpu_seconds";
const MIB: f64 = (1 << 20) as f64;

/// One node's main phase.
#[derive(Clone, Debug, Serialize)]
pub struct Victim {
    /// Its part.
    pub role: &'static str,
    /// The longest turn of its main loop in CPU time before the first full block, by its own count.
    pub longest_turn_ms: Option<f64>,
    /// The most CPU time that its main loop used while one call waited, likewise.
    pub longest_wait_ms: f64,
    /// The rise in its peak resident memory.
    pub growth_mib: f64,
    /// What it read from its peers.
    pub read_mb_per_s: f64,
    /// The CPU that its whole process used.
    pub cores: f64,
}

pub(super) struct Probes {
    start: Instant,
    probes: Vec<Probe>,
    _tasks: JoinSet<()>,
}

struct Probe {
    role: &'static str,
    process: Process,
    /// Its peak memory and CPU time at the start.
    before: [Option<u64>; 2],
    calls: Arc<Mutex<Vec<Call>>>,
}

/// One call. The last may still be waiting.
struct Call {
    asked: Instant,
    cpu_before: Duration,
    cpu_after: Option<Duration>,
    received_bytes: Option<u64>,
    /// What the node's metrics said just before, if they were read and have that figure.
    longest_turn_s: Option<f64>,
}

impl Probes {
    pub(super) fn start(
        run: &Run,
        network: &ScratchNetwork,
        cast: &Cast,
    ) -> Result<Self, LoadError> {
        let roles = [
            ("flooded builder", cast.flooded_builders.start),
            ("jammed builder", cast.jammed_builders.start),
            ("flooded wallet", cast.flooded_wallets[0]),
            ("same, no courier", cast.flooded_wallets[1]),
            ("spared builder", cast.reorganizer()),
        ];
        let (mut probes, mut tasks) = (Vec::new(), JoinSet::new());
        for (role, node) in roles {
            let Some(process) = run.nodes[node].process else { continue };
            let before = [process.peak_memory_bytes(), process.cpu_us()];
            let probe = Probe { role, process, before, calls: Arc::default() };
            // Its connection is made before the attack and kept, so no flood can keep it out.
            let client = network.nodes()[node].client()?.with_timeout(Duration::from_secs(600));
            tasks.spawn(keep_calling(client, process, probe.calls.clone()));
            probes.push(probe);
        }
        Ok(Self { start: Instant::now(), probes, _tasks: tasks })
    }

    /// `block_at` is when the first full block was asked for.
    pub(super) fn finish(self, block_at: Instant) -> Vec<Victim> {
        self.probes.iter().map(|probe| probe.report(self.start, block_at)).collect()
    }
}

impl Probe {
    fn report(&self, start: Instant, block_at: Instant) -> Victim {
        let (calls, end) = (self.calls.lock().expect("no probe panics"), Instant::now());
        let cpu_now = self.process.main_thread_cpu();
        let early = || calls.iter().filter(|call| call.asked < block_at);
        let waits =
            early().filter_map(|poll| poll.cpu_after.or(cpu_now)?.checked_sub(poll.cpu_before));
        let mut totals = calls.iter().filter_map(|call| Some((call.asked, call.received_bytes?)));
        let read = totals.next().zip(totals.next_back()).map(|((from, first), (to, last))| {
            last.saturating_sub(first) as f64 / 1e6 / (to - from).as_secs_f64()
        });
        let rise = |before: Option<u64>, now: Option<u64>| {
            before.zip(now).map_or(f64::NAN, |(before, now)| now.saturating_sub(before) as f64)
        };
        Victim {
            role: self.role,
            longest_turn_ms: early()
                .filter_map(|call| call.longest_turn_s)
                .next_back()
                .map(|s| s * 1e3),
            longest_wait_ms: waits.max().map_or(f64::NAN, |wait| wait.as_secs_f64() * 1e3),
            growth_mib: rise(self.before[0], self.process.peak_memory_bytes()) / MIB,
            read_mb_per_s: read.unwrap_or(f64::NAN),
            cores: rise(self.before[1], self.process.cpu_us()) / (end - start).as_micros() as f64,
        }
    }
}

async fn keep_calling(client: Client, process: Process, calls: Arc<Mutex<Vec<Call>>>) {
    let coin = json!([[{"txid": *GENESIS_TXID, "vout": 0}]]);
    let mut next_scrape = Instant::now();
    loop {
        let Some(cpu_before) = process.main_thread_cpu() else { return };
        let mut longest_turn_s = None;
        if Instant::now() >= next_scrape {
            next_scrape = Instant::now() + SCRAPE_GAP;
            let metrics = client.metrics().await;
            longest_turn_s =
                metrics.ok().map(|metrics| metrics.sum(LONGEST_TURN)).filter(|s| *s > 0.0);
        }
        let (asked, cpu_after, received_bytes) = (Instant::now(), None, None);
        let call = Call { asked, cpu_before, cpu_after, received_bytes, longest_turn_s };
        calls.lock().expect("no probe panics").push(call);
        let questions = [("gettxspendingprevout", coin.clone()), ("getnettotals", json!([]))];
        let totals = client.batch(questions).await.ok().and_then(|mut replies| replies.pop());
        if let Some(call) = calls.lock().expect("no probe panics").last_mut() {
            call.cpu_after = process.main_thread_cpu();
            let totals = totals.and_then(|reply| reply.parse::<Value>().ok());
            call.received_bytes = totals.and_then(|totals| totals["totalbytesrecv"].as_u64());
        }
        sleep(GAP).await;
    }
}
