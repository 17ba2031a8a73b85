//! Judges what clients saw of a network against what `docs/spec.md` promises.
//!
//! This crate was written from the documents alone and shares no code with the node. It reads
//! [`event`]s, as `ferro load` and `ferro faults` record them, into a [`History`]. From the raw
//! transactions in it, `ledger` works out fees and validity, and from the blocks `chain` works out
//! what is confirmed or conflicted at any tip. Each file in `checks` then holds the nodes' answers
//! to some of the promises, and the [`Report`] says how much each [`Check`] saw, and quotes the
//! lines that show a violation.

mod chain;
mod checks;
pub mod event;
mod history;
mod ledger;
mod reply;
mod report;

pub use self::checks::judge;
pub use self::history::{History, ReadError};
pub use self::report::{Check, Finding, Report, Totals, Violation};
