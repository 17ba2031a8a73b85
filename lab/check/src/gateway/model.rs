//! One disk that never fails, and gets one channel's calls in the order in which they were made.
//!
//! A call without a clear answer may or may not have reached it, so the model says of each record
//! only what holds either way.

use super::history::{Call, Child, Held, Outcome, Request, Shape};

/// What must be true of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    /// It was acknowledged, by a call with this stamp or a later, and nothing since can have ended it.
    Kept { stamp: u64 },
    /// Calls in doubt decide.
    Either,
    /// No call can have saved it.
    Unsaved,
    /// An acknowledged abandonment followed the last call that can have saved it.
    Abandoned,
    /// The same, with an acknowledged bump.
    Superseded,
}

/// The fate, after `calls`, of the record with these children.
pub(super) fn fate(record: &[Child], calls: &[&Call]) -> Fate {
    let mut fate = Fate::Unsaved;
    for call in calls.iter().filter(|call| may_take_effect(call)) {
        let is_done = call.outcome == Outcome::Done;
        let ending = match &call.request {
            Request::Submit(children) if children == record => {
                if is_done {
                    fate = Fate::Kept { stamp: call.least_stamp() };
                } else if !matches!(fate, Fate::Kept { .. }) {
                    fate = Fate::Either;
                }
                continue;
            }
            Request::Submit(later) if supersedes(later, record) => Fate::Superseded,
            Request::Abandon(name) if holds(record, *name) => Fate::Abandoned,
            _ => continue,
        };
        fate = match fate {
            Fate::Unsaved | Fate::Abandoned => fate,
            _ if is_done => ending,
            Fate::Superseded => fate,
            _ => Fate::Either,
        };
    }
    fate
}

/// Every record that `calls` submitted, once each.
pub(super) fn records<'a>(calls: &[&'a Call]) -> Vec<&'a [Child]> {
    let submitted = calls.iter().filter_map(|call| match &call.request {
        Request::Submit(children) => Some(&children[..]),
        _ => None,
    });
    let mut records: Vec<_> = submitted.collect();
    records.sort_unstable();
    records.dedup();
    records
}

pub(super) fn may_take_effect(call: &Call) -> bool {
    !matches!(call.outcome, Outcome::Refused(_) | Outcome::NotReady)
}

pub(super) fn is_open(held: &Held) -> bool {
    ["pooled", "waiting"].contains(&held.state.as_str())
}

pub(super) fn holds(record: &[Child], name: Option<Child>) -> bool {
    name.map_or(record[0].shape == Shape::Paired, |child| record.contains(&child))
}

/// The rule of `docs/spec.md` §4. All of a channel's children double-spend each other.
pub(super) fn supersedes(later: &[Child], earlier: &[Child]) -> bool {
    let (dearest, cheapest) = (later[later.len() - 1], earlier[0]);
    // The anchor is an outside coin to a lone child, and a rival does not spend it.
    let spends_more = (dearest.shape, cheapest.shape) == (Shape::Lone, Shape::Rival);
    !earlier.contains(&dearest)
        && !spends_more
        && dearest.coin == cheapest.coin
        && dearest.fee_sat > cheapest.fee_sat
}
