//! `ferro demo`: a narrated tour.

use std::process::ExitCode;

use super::interrupt::until_interrupted;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Afterwards, print the nodes' addresses and keep them running until Ctrl-C
    #[arg(long)]
    stay: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    until_interrupted(async {
        ferro_scenarios::demo::run(&std::env::current_exe()?, args.stay)
            .await
            .map_err(anyhow::Error::from_boxed)?;
        Ok(ExitCode::SUCCESS)
    })
}
