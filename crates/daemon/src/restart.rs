//! Running the same command again in this process, so that a supervisor notices nothing.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{env, io};

/// Tells the next run that the chain is damaged, where the disk would not.
const CHAIN_IS_DAMAGED: &str = "FERRO_CHAIN_IS_DAMAGED";

/// Starts this program again. It returns only if it fails.
pub fn restart() -> io::Error {
    same_command().env_remove(CHAIN_IS_DAMAGED).exec()
}

/// The same, with word of the damage. To the rest of the node it is a kill.
pub(crate) fn restart_after_damage() {
    _ = same_command().env(CHAIN_IS_DAMAGED, "1").exec();
}

pub(crate) fn is_after_damage() -> bool {
    env::var_os(CHAIN_IS_DAMAGED).is_some()
}

fn same_command() -> Command {
    // If an upgrade has replaced the program's file, Linux still has the one that is running.
    let program = env::current_exe().ok().filter(|it| it.exists());
    let mut command = Command::new(program.unwrap_or("/proc/self/exe".into()));
    let mut args = env::args_os();
    command.arg0(args.next().unwrap_or_default()).args(args);
    command
}
