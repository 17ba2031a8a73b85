//! Calls whose answer an earlier call to the same node decides: stale stamps, and paired children.

use crate::event::{Event, StaleCall};
use crate::outages::Outages;
use crate::reply::CATCHING_UP;
use crate::{Check, History, Report};

const LATER_STAMP: i64 = -40;
const MISSING_INPUTS: i32 = -25;

pub(super) fn judge(history: &History, outages: &Outages<'_>, report: &mut Report) {
    for (event, line) in &history.observations {
        match *event {
            Event::Stale(StaleCall {
                later_sent_us,
                later_saved_us,
                later_stamp,
                node,
                ref reply,
            }) => {
                if history.lost_disk(node, later_sent_us, later_saved_us)
                    || reply["code"] == CATCHING_UP
                {
                    report.skip(Check::Stamps);
                    continue;
                }
                let is_told =
                    reply["code"] == LATER_STAMP && reply["data"]["later_stamp"] == later_stamp;
                let problem = || format!("node {node} has stamp {later_stamp}, and said {reply}");
                report.judge(Check::Stamps, (!is_told).then(problem), [line]);
            }
            // What was refused is remembered in memory only.
            Event::Paired { refused_us, at_us, node, error: Some(MISSING_INPUTS) }
                if outages.last_down_us(node, at_us) >= refused_us =>
            {
                report.skip(Check::Pairings);
            }
            Event::Paired { node, error, .. } => {
                let problem = || format!("node {node} forgot a parent that it had just refused");
                report.judge(
                    Check::Pairings,
                    (error == Some(MISSING_INPUTS)).then(problem),
                    [line],
                );
            }
            _ => {}
        }
    }
}
