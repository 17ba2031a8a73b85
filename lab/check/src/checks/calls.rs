//! A child that is sent alone is judged with the parent that its node has just refused for its fee.

use crate::event::Event;
use crate::outages::Outages;
use crate::{Check, History, Report};

const MISSING_INPUTS: i32 = -25;

pub(super) fn judge(history: &History, outages: &Outages<'_>, report: &mut Report) {
    for (event, line) in &history.observations {
        match *event {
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
