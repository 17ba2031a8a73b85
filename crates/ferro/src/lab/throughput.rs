//! `ferro throughput`: nodes that are fed as fast as they can take, and faster.

use std::path::PathBuf;
use std::process::ExitCode;

use ferro_bench::throughput;

use super::interrupt::until_interrupted;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: throughput::Options,
    /// The build of ferro that the nodes run [default: this one]
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let program = args.program.map_or_else(std::env::current_exe, Ok)?;
    until_interrupted(async {
        let report = throughput::run(&program, &args.options).await?;
        print!("{report}");
        Ok(if report.has_passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    })
}
