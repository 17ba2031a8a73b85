//! The `ferro` program. Each subcommand has a file of its own, with its `Args` and its `run`.

mod cln_plugin;
mod completions;
mod electrum;
mod faucet;
mod gateway;
#[cfg(feature = "lab")]
mod lab;
mod net;
mod node;
mod packages;
mod rpc;
mod share;
mod status;
mod target;

use std::process::ExitCode;

use clap::Parser;

/// Chosen by measurement: see `journal/main-loop.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The release and its commit.
const VERSION: &str = env!("FERRO_VERSION");

/// Ferrocoin's pool and relay: gets a wallet's rescue to the builders, and keeps it there.
#[derive(Debug, Parser)]
#[command(name = "ferro", version = VERSION)]
enum Command {
    /// Run one node
    Node(node::Args),
    /// Serve wallets from several nodes, at one address
    Gateway(gateway::Args),
    /// Serve Electrum and Lightning wallets from a node or a gateway
    Electrum(electrum::Args),
    /// Be Core Lightning's chain backend, and arm its penalties. `lightningd` runs this
    ClnPlugin,
    /// Show how a node, a gateway or an Electrum server is doing. It exits with 0 only if that is `ok`
    Status(status::Args),
    /// Call a node or a gateway
    Rpc(rpc::Args),
    /// Pay an address from the genesis coins, and print the new coin as TXID:VOUT
    Faucet(faucet::Args),
    /// Back up a node's saved packages, or restore them
    #[command(subcommand)]
    Packages(packages::Args),
    /// Run a network, on this machine or on many
    #[command(subcommand)]
    Net(net::Args),
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(Box<lab::Command>),
    /// Print a script that makes a shell complete these commands
    Completions(completions::Args),
}

fn main() -> ExitCode {
    ferro_rpc::version::set(VERSION);
    let command = if cln_plugin::is_wanted() { Command::ClnPlugin } else { Command::parse() };
    let outcome = match command {
        Command::Node(args) => node::run(args),
        Command::Gateway(args) => gateway::run(args),
        Command::Electrum(args) => electrum::run(args),
        Command::ClnPlugin => cln_plugin::run(),
        Command::Packages(args) => packages::run(args),
        Command::Status(args) => status::run(args),
        Command::Rpc(args) => rpc::run(args),
        Command::Faucet(args) => faucet::run(args),
        Command::Net(args) => net::run(args),
        #[cfg(feature = "lab")]
        Command::Lab(command) => lab::run(*command),
        Command::Completions(args) => completions::run(args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
