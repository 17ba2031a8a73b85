//! Judges what wallets saw of gateways against what `docs/spec.md` §6 promises.
//!
//! The [`history`] is of many small channels that wallets have [`shared`]. `linearizability` holds
//! their calls to the model in `one_disk`, `streams` judges tips and events, and `reads` what was
//! read of the chain and the pool.

pub mod history;
mod linearizability;
mod one_disk;
mod reads;
mod report;
pub mod shared;
mod streams;

use self::history::Entry;
pub use self::report::{Promise, Report};

/// Holds `history` to every [`Promise`].
pub fn judge(history: &[Entry]) -> Report {
    let mut report = Report::default();
    for entry in history {
        match entry {
            Entry::Rest { after, took_us, is_reached } => {
                let tell = || format!("not {} s after {after}", took_us / 1_000_000);
                report.note(Promise::Rest, *is_reached, tell);
            }
            Entry::Transfer { node, command, error, .. } => {
                let tell = || format!("a {command} at node {node}: {error:?}");
                report.note(Promise::Backups, error.is_none(), tell);
            }
            Entry::Fault { .. } => report.note(Promise::Survival, true, String::new),
            Entry::Exited { node, .. } => {
                report.note(Promise::Survival, false, || format!("node {node}"))
            }
            _ => {}
        }
    }
    linearizability::judge(history, &mut report);
    reads::judge(history, &mut report);
    streams::judge_tips(history, &mut report);
    streams::judge_events(history, &mut report);
    report
}
