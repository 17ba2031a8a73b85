//! The `ferro` program. Each subcommand has a file of its own, with its `Args` and its `run`.

mod net;
mod node;

use std::process::ExitCode;

use clap::Parser;

/// Ferrocoin's pool and relay: gets a wallet's rescue to the builders, and keeps it there.
#[derive(Debug, Parser)]
#[command(name = "ferro", version)]
enum Command {
    /// Run one node
    Node(node::Args),
    /// Run a network on this machine
    #[command(subcommand)]
    Net(net::Args),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Node(args) => node::run(args),
        Command::Net(args) => net::run(args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
