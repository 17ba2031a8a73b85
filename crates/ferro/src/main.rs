//! The `ferro` program. Each subcommand has a file of its own, with its `Args` and its `run`.

mod attack;
mod bench;
mod check;
mod completions;
mod demo;
mod faults;
mod gateway;
mod hostile;
mod interrupt;
mod load;
mod net;
mod node;
mod packages;
mod rpc;
mod scenarios;
mod sim;
mod spread;
mod storms;
mod target;
mod throughput;
mod watchtower;

use std::process::ExitCode;

use clap::Parser;

/// Chosen by measurement: see `journal/main-loop.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Ferrocoin's pool and relay: gets a wallet's rescue to the builders, and keeps it there.
#[derive(Debug, Parser)]
#[command(name = "ferro", version)]
enum Command {
    /// Watch a rescue survive a pin and a replacement cycle, on a small network
    Demo(demo::Args),
    /// Run one node
    Node(node::Args),
    /// Serve wallets from several nodes, at one address
    Gateway(gateway::Args),
    /// Call a node
    Rpc(rpc::Args),
    /// Back up a node's saved packages, or restore them
    #[command(subcommand)]
    Packages(packages::Args),
    /// Run a network, on this machine or on many
    #[command(subcommand)]
    Net(net::Args),
    /// Send traffic and rescues to a running network, and measure rescue time
    Load(load::Args),
    /// Set hostile peers on a running network
    Attack(attack::Args),
    /// Start a network, load it, and clean up. With --hostile, this is the main benchmark
    Bench(bench::Args),
    /// Measure how much a node takes from peers and passes on, and what it does past that
    Throughput(throughput::Args),
    /// Measure one node that holds a watchtower's 900,000 saved packages
    Watchtower(watchtower::Args),
    /// Act out every known attack on a rescue, with and without its defence
    Scenarios(scenarios::Args),
    /// Kill, pause, damage and cut off nodes under load, and judge what their clients saw
    Faults(faults::Args),
    /// Judge a recorded history against the promises
    Check(check::Args),
    /// Simulate a large network, exactly repeatably
    Sim(sim::Args),
    /// Print a script that makes a shell complete these commands
    Completions(completions::Args),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Demo(args) => demo::run(args),
        Command::Node(args) => node::run(args),
        Command::Gateway(args) => gateway::run(args),
        Command::Packages(args) => packages::run(args),
        Command::Rpc(args) => rpc::run(args),
        Command::Net(args) => net::run(args),
        Command::Load(args) => load::run(args),
        Command::Attack(args) => attack::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Throughput(args) => throughput::run(args),
        Command::Watchtower(args) => watchtower::run(args),
        Command::Scenarios(args) => scenarios::run(args),
        Command::Faults(args) => faults::run(args),
        Command::Check(args) => check::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Completions(args) => completions::run(args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
