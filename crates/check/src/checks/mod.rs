//! The checks, grouped by the evidence that they read.

mod answers;
mod contents;
mod delivery;
mod ladders;
mod nodes;
mod saved;
mod tips;
mod wallets;

use crate::{History, Report};

/// Holds a history to every promise. Only `timed` histories are held to those about time, which an
/// overloaded machine cannot keep.
pub fn judge(history: &History, timed: bool) -> Report {
    let mut report = Report::default();
    answers::judge(history, &mut report);
    contents::judge(history, &mut report);
    saved::judge(history, &mut report);
    wallets::judge(history, &mut report);
    nodes::judge(history, &mut report);
    tips::judge(history, &mut report);
    if timed {
        delivery::judge(history, &mut report);
    }
    report
}
