//! Running the same command again in this process, so that a supervisor notices nothing.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{env, io, panic, thread};

use ferro_chain::StoreError;

use crate::NodeHandle;
use crate::handle::Request;

static IS_WANTED: AtomicBool = AtomicBool::new(false);

/// Starts this program again. It returns only if it fails.
pub fn restart() -> io::Error {
    // If an upgrade has replaced the program's file, Linux still has the one that is running.
    let program = env::current_exe().ok().filter(|path| path.exists());
    let mut args = env::args_os();
    let mut command = Command::new(program.unwrap_or("/proc/self/exe".into()));
    command.arg0(args.next().unwrap_or_default()).args(args).exec()
}

/// Has the program start again if a block is lost in the middle of a reorganization. To the rest of the node
/// that is a kill. Any other panic still ends the process. Call it on the process's first thread.
pub(crate) fn restart_at_lost_blocks(node: NodeHandle) {
    let (report, first) = (panic::take_hook(), thread::current());
    panic::set_hook(Box::new(move |panic| {
        let Some(error) = panic.payload().downcast_ref::<StoreError>() else {
            return report(panic);
        };
        eprintln!("starting again, since a reorganization cannot go on: {error}");
        IS_WANTED.store(true, SeqCst);
        if thread::current().id() == first.id() {
            restart_if_wanted();
        }
        // The new run would inherit this thread's low priority. The first runs the main loop, or is parked.
        node.request(Request::Read(Box::new(|_, _| {})));
        first.unpark();
        loop {
            thread::park();
        }
    }));
}

/// Starts again if a thread has found a block lost. The process's first thread calls it whenever it wakes.
pub(crate) fn restart_if_wanted() {
    if IS_WANTED.load(SeqCst) {
        eprintln!("cannot start again: {}", restart());
        std::process::abort();
    }
}
