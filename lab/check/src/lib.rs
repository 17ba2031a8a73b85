//! Judges what clients saw of a network against what `docs/spec.md` promises.
//!
//! This crate was written from the documents alone and shares no code with the node. It reads
//! [`event`]s, as `ferro load` and `ferro faults` record them, into a [`History`]. From the raw
//! transactions in it, `ledger` works out fees and validity, and from the blocks `chain` works out
//! what is confirmed or conflicted at any tip. From the faults, `outages` works out when a package
//! was cut off from the builders. Each file in `checks` then holds the nodes' answers to some of
//! the promises, and the [`Report`] says how much each [`Check`] saw, and quotes the lines that
//! show a violation. [`Expected`] is a list of failures that are known and not yet fixed.
//! [`gateway`] is a judge of its own, for the promises of `ferro gateway`.

mod chain;
mod checks;
pub mod event;
mod expected;
pub mod gateway;
mod history;
mod ledger;
mod line;
mod outages;
mod reply;
mod report;
mod salvage;

pub use self::checks::{Rules, judge};
pub use self::expected::Expected;
pub use self::history::{History, ReadError};
pub use self::report::{Check, Finding, Report, Timing, Totals, Violation};
