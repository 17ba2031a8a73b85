//! `ferro net load` and `ferro net merge`: one run, spread over the hosts of a plan.

use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::value_parser;
use ferro_check::{History, Rules};
use ferro_launcher::{Directory, Plan};
use ferro_load::FIRST_COIN;
use ferro_load::spread::{self, Hostility, Merged, Script};
use serde::Serialize;

use super::interrupt::until_interrupted;
use super::load::{Output, Traffic};
use crate::share::Share;

#[derive(Debug, clap::Args)]
pub struct LoadArgs {
    #[command(flatten)]
    share: Share,
    /// The file to append this host's record to
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
    /// When the traffic starts, as `date +%s` gives it. This and the flags below describe the whole
    /// network's run, and must be the same on every host
    #[arg(long, value_name = "UNIX_TIME")]
    start: u32,
    /// How long to send for
    #[arg(long, value_name = "S", default_value_t = 300, value_parser = value_parser!(u32).range(1..))]
    seconds: u32,
    /// How much longer the run goes on, for the last packages and blocks to get around
    #[arg(long, value_name = "S", default_value_t = 60, value_parser = value_parser!(u32).range(20..))]
    settle: u32,
    #[command(flatten)]
    traffic: Traffic,
    /// This far into the run, make six blocks a second apart and then undo them
    #[arg(long, value_name = "S")]
    reorg_at: Option<u32>,
    /// Have the hosts that attack play all of `ferro bench --hostile`. Once for each network
    #[arg(long)]
    hostile: bool,
    /// With --hostile: how long before the start the pools begin to be filled
    #[arg(long, value_name = "S", default_value_t = 50, requires = "hostile")]
    fill: u32,
    /// With --hostile: how many channels close at once with the second block, at four operators
    #[arg(long, value_name = "N", default_value_t = 0, requires = "hostile")]
    #[arg(value_parser = value_parser!(u32).range(..=900_000))]
    herd: u32,
    /// With --hostile: the size of the attacks
    #[arg(long, value_name = "PERCENT", default_value_t = 100, requires = "hostile")]
    #[arg(value_parser = value_parser!(u32).range(2..=100))]
    scale: u32,
    /// With --hostile: how long after the run's end the split attacks begin
    #[arg(long, value_name = "S", default_value_t = 0, requires = "hostile")]
    splits_after: u32,
    /// Give the mass exit simulated signatures. The other rescues always have real ones
    // It saves each relay two checks for every close. It is off because the figures are then not a real
    // exit's. Turn it on if the hosts have too little CPU, and say so: see `journal/rehearsals-with-faults.md`.
    #[arg(long)]
    simulated_exit: bool,
    /// The seconds of the run in which you will narrow the network of the plan's `narrowed` hosts
    #[arg(long, value_name = "FROM..UNTIL", value_parser = seconds)]
    narrow: Option<Range<Duration>>,
    /// The seconds of the run in which you will cut off the plan's `cut-off` hosts
    #[arg(long, value_name = "FROM..UNTIL", value_parser = seconds)]
    cut: Option<Range<Duration>>,
    /// The first genesis coin to spend. A second run on one network needs others
    #[arg(long, value_name = "K", default_value_t = FIRST_COIN)]
    first_coin: u32,
}

#[derive(Debug, clap::Args)]
pub struct MergeArgs {
    /// What `ferro net plan` wrote
    #[arg(long, value_name = "FILE")]
    plan: PathBuf,
    /// What `ferro net load` wrote on each host
    #[arg(value_name = "RECORD", required = true)]
    records: Vec<PathBuf>,
    /// Where to write the history of the timed packages, which `ferro check` then judges
    #[arg(long, value_name = "FILE", default_value = "history.jsonl")]
    history: PathBuf,
    /// Report although some hosts' records are missing. The run then fails
    #[arg(long)]
    despite_missing: bool,
    #[command(flatten)]
    output: Output,
}

/// What the two judges make of a run.
#[derive(Serialize)]
struct Verdict {
    check: ferro_check::Report,
    #[serde(flatten)]
    merged: Merged,
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Of the timed packages, {}\n\n{}", self.check, self.merged)
    }
}

pub fn load(args: LoadArgs) -> anyhow::Result<ExitCode> {
    let (plan, host) = args.share.load()?;
    let options = args.traffic.options(Duration::from_secs(args.seconds.into()));
    let has_two_blocks =
        plan.block_interval().is_some_and(|gap| 2 * gap <= options.profile.duration);
    anyhow::ensure!(args.herd == 0 || has_two_blocks, "--herd needs a run of two block intervals");
    let script = Script {
        start_unix_s: args.start.into(),
        profile: options.profile,
        seed: options.seed,
        first_coin: args.first_coin,
        settle: Duration::from_secs(args.settle.into()),
        reorg_at: args.reorg_at.map(|at_s| Duration::from_secs(at_s.into())),
        hostility: args.hostile.then(|| Hostility {
            fill: Duration::from_secs(args.fill.into()),
            herd: args.herd,
            scale_percent: args.scale,
            splits_after: Duration::from_secs(args.splits_after.into()),
        }),
        simulates_exits: args.simulated_exit,
        narrow: args.narrow,
        cut: args.cut,
    };
    until_interrupted(async {
        spread::run(&plan, host, &Directory::new(&args.share.dir)?, &script, &args.record).await?;
        println!("The run is over. Give {} to `ferro net merge`.", args.record.display());
        Ok(ExitCode::SUCCESS)
    })
}

pub fn merge(args: MergeArgs) -> anyhow::Result<ExitCode> {
    let plan = Plan::load(&args.plan)?;
    let merged = spread::merge(&plan, &args.records, &args.history, args.despite_missing)?;
    let check = ferro_check::judge(&History::from_files(&[args.history])?, Rules::default());
    let passed = merged.passed() && check.broken().is_empty();
    args.output.conclude(&Verdict { check, merged }, passed)
}

fn seconds(text: &str) -> anyhow::Result<Range<Duration>> {
    let (from, until) = text.split_once("..").context("it must be like 15..75")?;
    let (from_s, until_s): (u32, u32) = (from.parse()?, until.parse()?);
    anyhow::ensure!(from_s < until_s, "it must end after it begins");
    Ok(Duration::from_secs(from_s.into())..Duration::from_secs(until_s.into()))
}

/// Tells the other hosts the time, so that `ferro net load` can line up their clocks.
pub fn serve_clock(plan: &Plan, host: usize) -> anyhow::Result<()> {
    let address = plan.clock_address(host);
    ferro_load::spread::serve_clock(address).with_context(|| format!("cannot listen at {address}"))
}
