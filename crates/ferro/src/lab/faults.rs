//! `ferro faults`: breaks a network under load, and judges what its clients saw.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::value_parser;
use ferro_faults::{Plan, gateway};
use ferro_workload::Profile;

use super::check::Judging;
use super::interrupt::until_interrupted;

#[derive(Debug, clap::Args)]
#[command(mut_arg("nodes", |arg| arg.default_value("6")))]
#[command(mut_arg("builders", |arg| arg.default_value("2")))]
#[command(mut_arg("block_interval_s", |arg| arg.default_value("10")))]
#[command(
    after_help = "It fails if a package was late or missed its deadline, unless a fault had cut that \
                  package off.\n\
                  To drop packets too, run it in a network of its own: unshare -rn ferro faults ..."
)]
pub struct Args {
    /// A fresh directory for the network, its logs, the histories and `measurements.txt`
    #[arg(long)]
    dir: PathBuf,
    /// Start and break nothing: load and record the network that DIR lists, while others break it
    #[arg(long)]
    watch: bool,
    /// Test two gateways in front of the last nodes instead. --rate 0 sends no other traffic
    #[arg(long)]
    gateway: bool,
    /// Run the nodes and gateways with another `ferro`, such as an older one
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// How long the traffic and the faults last. Then blocks are made until all is confirmed
    #[arg(long, value_name = "S", default_value_t = 60, value_parser = value_parser!(u32).range(1..=3_600))]
    seconds: u32,
    /// Ordinary transactions a second, outside bursts
    #[arg(long, value_name = "TX/S", default_value_t = 3_000)]
    rate: u32,
    /// Sign the ordinary traffic and its rescues with real ECDSA
    // It gains the true cost of signatures, and is off because a node then needs about seven times the CPU
    // (`journal/runs/calm.md`). Turn it on to try the verifying threads, if there are cores to spare.
    #[arg(long)]
    ecdsa: bool,
    /// Decides the traffic and the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    plan: Plan,
    #[command(flatten)]
    gateways: gateway::Options,
    #[command(flatten)]
    judging: Judging,
    #[command(flatten)]
    network: ferro_launcher::Options,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args {
        dir,
        watch,
        gateway,
        program,
        seconds,
        rate,
        ecdsa,
        seed,
        plan,
        gateways,
        judging,
        network,
    } = args;
    let profile = Profile::peak(rate.into(), Duration::from_secs(seconds.into()));
    let traffic = ferro_load::Options {
        seed,
        signs_with_ecdsa: ecdsa,
        show_progress: true,
        ..ferro_load::Options::new(profile)
    };
    let program = program.map_or_else(std::env::current_exe, std::path::absolute)?;
    until_interrupted(async {
        if gateway {
            let plan = (!watch).then_some(&plan);
            let recording =
                gateway::run(&program, &dir, &network, plan, traffic, &gateways).await?;
            return Ok(conclude(recording, &judging));
        }
        let recording = match watch {
            true => ferro_faults::watch(&dir, traffic).await?,
            false => ferro_faults::inject(&program, &dir, &network, traffic, &plan).await?,
        };
        std::fs::write(dir.join("measurements.txt"), format!("{}\n", recording.measurements))?;
        tokio::task::block_in_place(|| judging.conclude(&recording.histories))
    })
}

fn conclude(
    gateway::Recording { history, measurements }: gateway::Recording,
    judging: &Judging,
) -> ExitCode {
    measurements.iter().for_each(|measurements| println!("{measurements}\n"));
    let report = ferro_check::gateway::judge(&history);
    println!("{}\n{report}", gateway::summary(&history));
    let is_in_time = judging.untimed || measurements.is_none_or(|measured| measured.passed());
    if judging.accepts(&report) && is_in_time { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
