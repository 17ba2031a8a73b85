//! Starts, reaps and stops the nodes' processes.
//!
//! On Linux a node dies with the *thread* that started it, which is what makes it die with a
//! launcher that is killed outright. So all nodes are started by one thread that lives as long as
//! the network does, whichever thread asks.

use std::collections::BTreeMap;
use std::io;
use std::process::{Child, Command};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

/// How often the dead are reaped, so that their process ids vanish as an observer expects.
const REAP_EVERY: Duration = Duration::from_millis(100);

/// How long nodes have to stop by themselves.
const GRACE: Duration = Duration::from_secs(10);

/// The processes that have not been reaped, by id. Only those are ever signalled, since the id of
/// any other may belong to somebody else by now.
type Children = BTreeMap<u32, Child>;
type Task = Box<dyn FnOnce(&mut Children) + Send>;

/// Dropping it stops every process that it started.
#[derive(Debug)]
pub(super) struct Keeper {
    running: Option<(Sender<Task>, JoinHandle<()>)>,
}

impl Keeper {
    pub(super) fn start() -> io::Result<Self> {
        let (tasks, inbox) = mpsc::channel::<Task>();
        let thread = thread::Builder::new().name("keeper".to_owned()).spawn(move || {
            let mut children = Children::new();
            loop {
                match inbox.recv_timeout(REAP_EVERY) {
                    Ok(task) => task(&mut children),
                    Err(RecvTimeoutError::Timeout) => reap(&mut children),
                    Err(RecvTimeoutError::Disconnected) => return stop_all(children),
                }
            }
        })?;
        Ok(Self { running: Some((tasks, thread)) })
    }

    pub(super) fn spawn(&self, mut command: Command) -> io::Result<u32> {
        self.ask(move |children| {
            let child =
                command.env("FERRO_LAUNCHER_PID", std::process::id().to_string()).spawn()?;
            let pid = child.id();
            children.insert(pid, child);
            Ok(pid)
        })
    }

    pub(super) fn is_running(&self, pid: u32) -> bool {
        self.ask(move |children| {
            children.get_mut(&pid).is_some_and(is_running) || {
                children.remove(&pid);
                false
            }
        })
    }

    pub(super) fn signal(&self, pid: u32, signal: Signal) {
        self.ask(move |children| {
            children.get(&pid).into_iter().for_each(|child| send(child, signal))
        });
    }

    /// Kills a process, and waits until its ports and locks are free.
    pub(super) fn kill(&self, pid: u32) {
        self.ask(move |children| children.remove(&pid).into_iter().for_each(kill));
    }

    fn ask<T: Send + 'static>(&self, task: impl FnOnce(&mut Children) -> T + Send + 'static) -> T {
        let (tasks, _) = self.running.as_ref().expect("only dropping ends the keeper");
        let (answer, answered) = mpsc::channel();
        drop(tasks.send(Box::new(move |children| drop(answer.send(task(children))))));
        answered.recv().expect("the keeper outlives its tasks")
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        if let Some((tasks, thread)) = self.running.take() {
            drop(tasks);
            drop(thread.join());
        }
    }
}

fn stop_all(mut children: Children) {
    for child in children.values() {
        send(child, Signal::TERM);
        // A paused node must wake to hear it.
        send(child, Signal::CONT);
    }
    let deadline = Instant::now() + GRACE;
    while !children.is_empty() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(5));
        reap(&mut children);
    }
    children.into_values().for_each(kill);
}

fn reap(children: &mut Children) {
    children.retain(|_, child| is_running(child));
}

fn is_running(child: &mut Child) -> bool {
    matches!(child.try_wait(), Ok(None))
}

/// This can only fail for a process that is dead, which then needs no signal.
fn send(child: &Child, signal: Signal) {
    let _ = kill_process(Pid::from_child(child), signal);
}

fn kill(mut child: Child) {
    send(&child, Signal::KILL);
    drop(child.wait());
}
