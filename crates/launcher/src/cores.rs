//! Which of the machine's cores a process runs on.

use std::{fs, io, process};

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use crate::{NetworkError, NodeEntry};

/// The cores that this thread may run on.
pub fn allowed() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect())
}

/// Keeps this thread on `cores`, with the threads and processes that it starts from now on. An
/// empty list changes nothing.
pub fn confine(cores: &[usize]) -> io::Result<()> {
    if cores.is_empty() {
        return Ok(());
    }
    Ok(sched_setaffinity(None, &set_of(cores))?)
}

/// Divides this process's cores. The builders get five for every four of them, and at most half. This process,
/// which measures them, gets one in ten. The relays share the rest.
pub fn set_apart(nodes: &[NodeEntry]) -> Result<(), NetworkError> {
    let (cores, builders) = (allowed()?, nodes.iter().filter(|node| node.builder).count());
    if cores.len() < 3 {
        return Err(NetworkError::Options(
            "--own-cores needs three cores besides the attackers'".into(),
        ));
    }
    let (own, rest) = cores.split_at(cores.len().div_ceil(10));
    let (for_builders, for_relays) = rest.split_at((builders * 5).div_ceil(4).min(cores.len() / 2));
    for node in nodes {
        move_process(node.pid, if node.builder { for_builders } else { for_relays })?;
    }
    Ok(move_process(process::id(), own)?)
}

fn move_process(pid: u32, cores: &[usize]) -> io::Result<()> {
    for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
        let id = thread?.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
        // It may have ended meanwhile.
        _ = sched_setaffinity(id, &set_of(cores));
    }
    Ok(())
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().filter(|core| **core < CpuSet::MAX_CPU).for_each(|core| set.set(*core));
    set
}
