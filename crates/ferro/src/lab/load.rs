//! `ferro load`: traffic and rescues against a running network.

use std::fmt::Display;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::value_parser;
use ferro_launcher::Directory;
use ferro_load::Options;
use ferro_workload::Profile;
use serde::Serialize;

use super::interrupt::until_interrupted;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The directory of a running network
    #[arg(long)]
    dir: PathBuf,
    /// How long to send for. Ten more seconds follow, and any blocks that the last rescues need
    #[arg(long, value_name = "S", default_value_t = 60, value_parser = value_parser!(u32).range(1..))]
    seconds: u32,
    #[command(flatten)]
    traffic: Traffic,
    #[command(flatten)]
    output: Output,
    /// Where to record what was sent and what came back [default: DIR/history.jsonl]
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Record no history. At 3,000 tx/s it grows by 4 MB a second
    // It gains that much disk. It is off because `ferro check` then has nothing to judge. Turn it on for
    // runs that only measure, as in `journal/relay-memory.md`.
    #[arg(long, conflicts_with = "history")]
    no_history: bool,
    /// Ask a builder for the blocks that the last rescues need, instead of waiting for them
    // It saves the wait for those blocks, which was not measured. It is off because it makes blocks that
    // the network's timer would not. Turn it on for short runs, or with no timer, as in
    // `journal/payments-together.md`.
    #[arg(long)]
    mine_at_end: bool,
    /// Sign rescues with real ECDSA, as Lightning nodes do
    // It shows what their signatures cost a relay. It is off because signing takes the load's own time.
    // Turn it on to measure a mass exit, as `lab/tools/dense-relays --storm` does for `journal/feed.md`.
    #[arg(long)]
    ecdsa_rescues: bool,
    /// How many runs like this one load the network at once. Give each its own seed and history
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    shards: u32,
    /// The first genesis coin to spend, for runs that do not share DIR [default: the next unused]
    #[arg(long, value_name = "K")]
    first_coin: Option<u32>,
}

/// The flags that describe the traffic.
#[derive(Debug, clap::Args)]
pub struct Traffic {
    /// Ordinary transactions a second, outside bursts
    #[arg(long, value_name = "TX/S", default_value_t = 3_000)]
    rate: u32,
    /// The same during bursts, which take 2 s in every 30; 0 for none [default: 10/3 of the rate]
    #[arg(long, value_name = "TX/S")]
    burst_rate: Option<u32>,
    /// Rescues a second
    #[arg(long, value_name = "N", default_value_t = 20)]
    rescues: u32,
    /// Further rescues a second, reported apart; 250 closes every channel in an hour
    #[arg(long, value_name = "N", default_value_t = 0)]
    mass_exit: u32,
    /// Decides the schedule, the wallets and the transactions
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// The flags that say where a report goes.
#[derive(Debug, clap::Args)]
pub struct Output {
    /// Print the report as one line of JSON instead of a table
    #[arg(long)]
    json: bool,
    /// Also write the report to this file, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

impl Traffic {
    pub fn options(&self, duration: Duration) -> Options {
        let peak = Profile::peak(self.rate.into(), duration);
        let profile = Profile {
            burst_tx_per_s: self.burst_rate.map_or(peak.burst_tx_per_s, f64::from),
            rescues_per_s: self.rescues.into(),
            exits_per_s: self.mass_exit.into(),
            ..peak
        };
        Options { seed: self.seed, show_progress: true, ..Options::new(profile) }
    }
}

impl Output {
    /// Prints the report, and fails unless it `passed`.
    pub fn conclude(
        &self,
        report: &(impl Serialize + Display),
        passed: bool,
    ) -> anyhow::Result<ExitCode> {
        let json = serde_json::to_string(report)?;
        println!("{}", if self.json { json.clone() } else { report.to_string() });
        if let Some(path) = &self.report {
            std::fs::write(path, json + "\n")?;
        }
        Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut options = args.traffic.options(Duration::from_secs(args.seconds.into()));
    options.profile.shards = args.shards;
    options.first_coin = args.first_coin;
    options.mine_at_end = args.mine_at_end;
    options.signs_rescues_with_ecdsa = args.ecdsa_rescues;
    let history = args.history.unwrap_or_else(|| args.dir.join("history.jsonl"));
    options.history = (!args.no_history).then_some(history);
    until_interrupted(async {
        let report = ferro_load::run(&Directory::new(&args.dir)?, &options).await?;
        args.output.conclude(&report, report.passed())
    })
}
