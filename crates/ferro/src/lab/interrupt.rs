//! Runs a command that must clean up after itself, even when it is interrupted.

use std::process::ExitCode;

use ferro_launcher::Scratch;
use tokio::signal::unix::{SignalKind, signal};

/// What shells report for a command that Ctrl-C ended.
const INTERRUPTED: u8 = 130;

/// Runs `command` until it ends or SIGINT or SIGTERM comes. Then it is dropped, which stops the
/// nodes that it started. Their files are deleted, but a failure keeps the logs and the history.
pub fn until_interrupted(
    command: impl Future<Output = anyhow::Result<ExitCode>>,
) -> anyhow::Result<ExitCode> {
    // Four threads send 10,000 calls a second with ease; more would only compete with the nodes.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let outcome = runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        tokio::select! {
            biased;
            _ = terminate.recv() => Ok(ExitCode::from(INTERRUPTED)),
            _ = interrupt.recv() => Ok(ExitCode::from(INTERRUPTED)),
            outcome = command => outcome,
        }
    });
    drop(runtime);
    if outcome.as_ref().is_ok_and(|code| [ExitCode::SUCCESS, INTERRUPTED.into()].contains(code)) {
        Scratch::delete_all();
    }
    for path in Scratch::keep_all().iter().filter(|path| path.exists()) {
        eprintln!("The run's logs are kept in {}", path.display());
    }
    outcome
}
