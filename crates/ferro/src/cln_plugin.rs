//! `ferro cln-plugin`: Core Lightning's chain backend.

use std::env;
use std::io::{self, IsTerminal};
use std::process::ExitCode;

use anyhow::ensure;

/// One can write a block while the other answers a hook.
const THREADS: usize = 2;

/// Whether `lightningd` has run this program as a plugin. It can give no arguments but its own `--dev` flags.
pub fn is_wanted() -> bool {
    env::var_os("LIGHTNINGD_PLUGIN").is_some()
        && env::args_os().skip(1).all(|flag| flag.as_encoded_bytes().starts_with(b"--dev"))
}

pub fn run() -> anyhow::Result<ExitCode> {
    ensure!(
        !io::stdin().is_terminal(),
        "this is for lightningd to run: give it this program as `plugin`, as docs/lightning.md shows"
    );
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(THREADS).enable_all().build()?;
    let outcome = runtime.block_on(ferro_cln::run());
    // A read of standard input may never end.
    runtime.shutdown_background();
    outcome.map(|()| ExitCode::SUCCESS)
}
