//! Running the same command again in this process, so that a supervisor notices nothing.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use std::{env, io, panic, thread};

use ferro_chain::{STORE_PANIC, StoreError};
use ferro_node::DiskError;
use rustix::io::Errno;

use crate::StartError;

/// Tells the next run that the chain is damaged, where the disk would not.
const CHAIN_IS_DAMAGED: &str = "FERRO_CHAIN_IS_DAMAGED";
/// Tells the next run what fault of the disk ended this one.
const FAULT: &str = "FERRO_DISK_FAULT";
/// Tells it to pause first.
const MUST_PAUSE: &str = "FERRO_MUST_PAUSE";
/// A fault that lasts must not keep a core busy, and a disk that is away gets this long to come back.
const PAUSE: Duration = Duration::from_secs(2);
const PAUSE_STEPS: u32 = 40;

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

/// Whether another start may get past this error with no help: the chain is damaged, or a disk does not respond.
pub(crate) fn may_cure(error: &StartError) -> bool {
    match error {
        StartError::Chain(StoreError::Damaged(_))
        | StartError::Disk(DiskError::Chain(StoreError::Damaged(_))) => true,
        StartError::Chain(_) | StartError::Disk(_) | StartError::Saved(_) => {
            is_outage(&error.to_string())
        }
        _ => false,
    }
}

/// The stores pass on only the text of what the system said.
fn is_outage(fault: &str) -> bool {
    fault.contains(&io::Error::from(Errno::IO).to_string())
}

/// Starts again, after a pause unless this is the first fault and is sure to be damage. It returns only if it fails.
pub(crate) fn restart_after_fault(fault: &str) {
    let pause = (is_outage(fault) || env::var_os(FAULT).is_some()).then_some((MUST_PAUSE, "1"));
    _ = same_command().env_remove(CHAIN_IS_DAMAGED).env(FAULT, fault).envs(pause).exec();
}

/// Does so when the chain cannot answer a read, in place of the panic. Any other panic is a bug, and ends the process.
pub(crate) fn catch_failed_reads(is_told_to_stop: Arc<AtomicBool>) {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let message = panic.payload().downcast_ref::<String>();
        if let Some(fault) = message.filter(|it| it.starts_with(STORE_PANIC))
            && !is_told_to_stop.load(SeqCst)
        {
            restart_after_fault(fault);
        }
        usual(panic);
    }));
}

/// Makes that pause if the last run asked for it. By now its ports and its lock are free.
pub(crate) fn pause_after_fault(is_told_to_stop: &AtomicBool) {
    if let Ok(fault) = env::var(FAULT) {
        tracing::error!("starting again after a fault of the disk: {fault}");
    }
    if env::var_os(MUST_PAUSE).is_some() {
        let steps = (0..PAUSE_STEPS).take_while(|_| !is_told_to_stop.load(SeqCst));
        steps.for_each(|_| thread::sleep(PAUSE / PAUSE_STEPS));
    }
}

fn same_command() -> Command {
    // If an upgrade has replaced the program's file, Linux still has the one that is running.
    let program = env::current_exe().ok().filter(|it| it.exists());
    let mut command = Command::new(program.unwrap_or("/proc/self/exe".into()));
    let mut args = env::args_os();
    command
        .arg0(args.next().unwrap_or_default())
        .args(args)
        .env_remove(FAULT)
        .env_remove(MUST_PAUSE);
    command
}
