//! How the main number is measured (§7 of the specification), with no I/O.
//!
//! Whoever drives a [`Workload`](ferro_workload::Workload) describes what it sends and sees as
//! [`Event`]s. A [`Ledger`] takes them in order, checks every answer and block, and gives the
//! [`Report`]. The report depends on the events alone, so a saved history yields the same one.
//!
//! A driver that can only poll the builders uses [`Arrivals`] to tell when a package has arrived.

mod arrivals;
mod chain;
mod comeback;
mod event;
mod ledger;
mod report;
mod stats;
mod subtotal;
mod table;
#[cfg(test)]
mod tests;

pub use arrivals::{Arrivals, Poll, quorum};
pub use chain::Confirmation;
pub use comeback::{Comeback, Return};
pub use event::{Answer, Block, Event, Setup, Usage};
pub use ledger::{Ledger, Tally};
pub use report::{
    AcrossNodes, Blocks, Condition, Costs, Delivery, Gates, PROMISED_S, Report, Row, Traffic,
    Violation, Violations,
};
pub use stats::{Percentiles, Seconds, or_never};
pub use subtotal::Subtotal;
