//! `ferro watchtower`: one node with 900,000 saved packages.

use std::process::ExitCode;

use ferro_bench::watchtower;
pub use ferro_bench::watchtower::Options as Args;

use crate::interrupt::until_interrupted;

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let program = std::env::current_exe()?;
    until_interrupted(async {
        watchtower::run(&program, &args, |finding| println!("{finding}")).await?;
        Ok(ExitCode::SUCCESS)
    })
}
