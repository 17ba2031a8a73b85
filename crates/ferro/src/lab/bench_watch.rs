//! `ferro bench-watch`: a group with 900,000 watched channels is cheated.

use std::process::ExitCode;

use ferro_bench::watch;
pub use ferro_bench::watch::Options as Args;

use super::interrupt::until_interrupted;

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    ferro_daemon::raise_file_limit();
    let program = std::env::current_exe()?;
    let run = watch::run(&program, &args, |finding| println!("{finding}"));
    until_interrupted(async { run.await.map(|()| ExitCode::SUCCESS) })
}
