//! `ferro bench-saved`: one node with 900,000 saved packages.

use std::process::ExitCode;

use ferro_bench::saved;
pub use ferro_bench::saved::Options as Args;

use super::interrupt::until_interrupted;

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let program = args.program.clone().map_or_else(std::env::current_exe, Ok)?;
    until_interrupted(async {
        saved::run(&program, &args, |finding| println!("{finding}")).await?;
        Ok(ExitCode::SUCCESS)
    })
}
