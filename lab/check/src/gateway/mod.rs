//! Judges what wallets saw of gateways against what `docs/spec.md` §6 promises.
//!
//! The [`history`] is of many small channels. `model` says what must have become of each record,
//! `channels` holds the replies and the nodes' disks to that, `streams` judges tips and events, and
//! `reads` what was read of the chain and the pool. Where wallets have [`shared`] channels instead,
//! `linearizability` holds their calls to the model in `one_disk`.

mod channels;
pub mod history;
mod linearizability;
mod model;
mod one_disk;
mod reads;
mod report;
pub mod shared;
mod streams;
mod unseen;

use std::collections::BTreeMap;

use self::history::{Call, Entry};
pub use self::report::{Promise, Report};

/// Each channel's calls, in order.
type Channels<'a> = BTreeMap<u32, Vec<&'a Call>>;

/// Judges `history`, whose gateways acknowledge once `copies` nodes have a submission.
pub fn judge(history: &[Entry], copies: usize) -> Report {
    let (mut report, mut channels) = (Report::default(), Channels::new());
    for entry in history {
        match entry {
            Entry::Call(call) => channels.entry(call.channel).or_default().push(call),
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
    channels::judge(history, &channels, copies, &mut report);
    linearizability::judge(history, &mut report);
    reads::judge(history, &mut report);
    streams::judge_tips(history, &mut report);
    streams::judge_events(history, &channels, &mut report);
    report
}
