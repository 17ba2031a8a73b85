//! `ferro attack`: hostile peers join a running network.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::value_parser;
use ferro_attack::{Kind, Options};
use ferro_launcher::Directory;
use ferro_launcher::cores;

use super::interrupt::until_interrupted;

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
    /// How many attackers there are at a time; from `door-signatures` on, at each target
    /// [default: by kind]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    identities: Option<u32>,
    /// How many nodes each one dials, relays first. The kinds from `door-signatures` on aim instead
    /// at just over 5% of the builders, at the last node as a wallet's, or at all nodes
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u16).range(1..))]
    targets: u16,
    /// A node to attack in place of those, by its name in nodes.json; may be repeated
    #[arg(long = "target", value_name = "NAME")]
    named_targets: Vec<String>,
    /// How often each one strikes at every target [default: by kind]
    #[arg(long, value_name = "PER_SECOND", value_parser = value_parser!(u32).range(1..=1_000_000))]
    rate: Option<u32>,
    /// Sign with real ECDSA, as the kinds from `door-signatures` on always do
    // It gains the true cost of signatures, and is off because a node then needs about seven times the CPU
    // (`journal/runs/calm.md`). Turn it on to try the verifying threads, if there are cores to spare.
    #[arg(long)]
    ecdsa: bool,
    /// Run only on these cores, such as 6,7
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    cores: Vec<usize>,
    /// Read the children of coming rescues from standard input, in hex, and stop at its end
    #[arg(long)]
    stdin: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    cores::confine(&args.cores)?;
    let usual = Options::new(args.kind, Duration::from_secs(args.seconds.into()));
    let mut options = Options {
        identities: args.identities.unwrap_or(usual.identities),
        targets: args.targets.into(),
        named_targets: args.named_targets,
        signs_with_ecdsa: args.ecdsa,
        per_second: args.rate.unwrap_or(usual.per_second),
        ..usual
    };
    if args.stdin {
        options.follow_stdin();
    }
    until_interrupted(async {
        let report = ferro_attack::run(&Directory::new(&args.dir)?, &options).await?;
        println!("{}", serde_json::to_string(&report)?);
        anyhow::ensure!(report.has_acted(), "the attackers could not act: is the network running?");
        Ok(ExitCode::SUCCESS)
    })
}
