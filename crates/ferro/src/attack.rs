//! `ferro attack`: hostile peers join a running network.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::value_parser;
use ferro_lab::attack::{self, Kind, Options};
use ferro_lab::network::Directory;

use crate::interrupt::until_interrupted;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// What they do
    kind: Kind,
    /// The directory of a running network
    #[arg(long)]
    dir: PathBuf,
    /// How long they keep at it
    #[arg(long, value_name = "S", default_value_t = 30, value_parser = value_parser!(u32).range(1..))]
    seconds: u32,
    /// How many attackers there are at a time [default: by kind]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    identities: Option<u32>,
    /// How many nodes each one dials, relays first
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u16).range(1..))]
    targets: u16,
    /// How often each one strikes at every target [default: by kind]
    #[arg(long, value_name = "PER_SECOND", value_parser = value_parser!(u32).range(1..=1_000_000))]
    rate: Option<u32>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let usual = Options::new(args.kind, Duration::from_secs(args.seconds.into()));
    let options = Options {
        identities: args.identities.unwrap_or(usual.identities),
        targets: args.targets.into(),
        per_second: args.rate.unwrap_or(usual.per_second),
        ..usual
    };
    until_interrupted(async {
        let report = attack::run(&Directory::new(&args.dir)?, &options).await?;
        println!("{}", serde_json::to_string(&report)?);
        anyhow::ensure!(report.has_acted(), "no node let an attacker in: is the network running?");
        Ok(ExitCode::SUCCESS)
    })
}
