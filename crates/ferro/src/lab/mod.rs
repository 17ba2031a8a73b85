//! The commands that put nodes to the test. `--no-default-features` leaves them out.

mod attack;
mod bench;
mod bench_electrum;
mod bench_saved;
mod bench_watch;
mod check;
mod demo;
mod faults;
mod hostile;
mod interrupt;
mod load;
mod scenarios;
mod sim;
pub mod spread;
mod storms;
mod throughput;

use std::process::ExitCode;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Watch a rescue survive a pin and a replacement cycle, and a cheat be punished
    Demo(demo::Args),
    /// Send traffic and rescues to a running network, and measure rescue time
    Load(load::Args),
    /// Set hostile peers on a running network
    Attack(attack::Args),
    /// Start a network, load it, and clean up. With --hostile, this is the main benchmark
    Bench(bench::Args),
    /// Measure how much a node takes from peers and passes on, and what it does past that
    Throughput(throughput::Args),
    /// Measure one node that holds a watchtower's 900,000 saved packages
    #[command(alias = "watchtower")]
    BenchSaved(bench_saved::Args),
    /// Measure an Electrum server with 10,000 wallets, on full blocks
    BenchElectrum(bench_electrum::Args),
    /// Measure a group that watches 900,000 channels, and punishes cheats
    BenchWatch(bench_watch::Args),
    /// Act out every known attack on a rescue, with and without its defence
    Scenarios(scenarios::Args),
    /// Kill, pause, damage and cut off nodes under load, and judge what their clients saw
    Faults(faults::Args),
    /// Judge a recorded history against the promises
    Check(check::Args),
    /// Simulate a large network, exactly repeatably
    Sim(sim::Args),
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(args) => demo::run(args),
        Command::Load(args) => load::run(args),
        Command::Attack(args) => attack::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Throughput(args) => throughput::run(args),
        Command::BenchSaved(args) => bench_saved::run(args),
        Command::BenchElectrum(args) => bench_electrum::run(args),
        Command::BenchWatch(args) => bench_watch::run(args),
        Command::Scenarios(args) => scenarios::run(args),
        Command::Faults(args) => faults::run(args),
        Command::Check(args) => check::run(args),
        Command::Sim(args) => sim::run(args),
    }
}
