//! Watches the victims from outside: how long their main loops keep a caller waiting, how much
//! they grow, and how much they read.
//!
//! A call that reads the pool is answered between two turns of the main loop. So the CPU time that
//! the loop's thread uses while such a call waits is at least the rest of the turn that it met. The
//! figure asks nothing of the node, so it is the same instrument for every version. It can be too
//! short by the gap between calls, and too long by the kernel's tick and the caller's own delays.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use ferro_chain::GENESIS_TXID;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::cast::Cast;
use crate::client::Client;
use crate::load::process::Process;
use crate::load::{LoadError, Run};
use crate::network::ScratchNetwork;

const GAP: Duration = Duration::from_millis(2);
const MIB: f64 = (1 << 20) as f64;

/// One node's main phase.
#[derive(Clone, Debug, Serialize)]
pub struct Victim {
    /// Its part.
    pub role: &'static str,
    /// The longest turn of its main loop in CPU time, before the first full block and at any time.
    pub longest_turn_ms: [f64; 2],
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
        let longest_until = |until: Instant| {
            let calls = calls.iter().filter(|call| call.asked < until);
            let turns = calls.filter_map(|it| it.cpu_after.or(cpu_now)?.checked_sub(it.cpu_before));
            turns.max().map_or(f64::NAN, |turn| turn.as_secs_f64() * 1e3)
        };
        let mut totals = calls.iter().filter_map(|call| Some((call.asked, call.received_bytes?)));
        let read = totals.next().zip(totals.next_back()).map(|((from, first), (to, last))| {
            last.saturating_sub(first) as f64 / 1e6 / (to - from).as_secs_f64()
        });
        let rise = |before: Option<u64>, now: Option<u64>| {
            before.zip(now).map_or(f64::NAN, |(before, now)| now.saturating_sub(before) as f64)
        };
        Victim {
            role: self.role,
            longest_turn_ms: [block_at, end].map(longest_until),
            growth_mib: rise(self.before[0], self.process.peak_memory_bytes()) / MIB,
            read_mb_per_s: read.unwrap_or(f64::NAN),
            cores: rise(self.before[1], self.process.cpu_us()) / (end - start).as_micros() as f64,
        }
    }
}

async fn keep_calling(client: Client, process: Process, calls: Arc<Mutex<Vec<Call>>>) {
    let coin = json!([[{"txid": *GENESIS_TXID, "vout": 0}]]);
    while let Some(cpu_before) = process.main_thread_cpu() {
        let call =
            Call { asked: Instant::now(), cpu_before, cpu_after: None, received_bytes: None };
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
