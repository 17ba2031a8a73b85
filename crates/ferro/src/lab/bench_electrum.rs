//! `ferro bench-electrum`: an Electrum server with 10,000 wallets, on full blocks.

use std::process::ExitCode;

use ferro_bench::electrum;
pub use ferro_bench::electrum::Options as Args;

use super::interrupt::until_interrupted;

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    ferro_daemon::raise_file_limit();
    let program = std::env::current_exe()?;
    let run = electrum::run(&program, &args, |finding| println!("{finding}"));
    until_interrupted(async { run.await.map(|()| ExitCode::SUCCESS) })
}
