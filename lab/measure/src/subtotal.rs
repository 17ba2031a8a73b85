//! One host's judgement of the untimed traffic that it sent, in a form that can be added up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::report::{Blocks, Delivery, Report, Traffic, Violations};
use super::stats::Percentiles;

/// The counts of a [`Report`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subtotal {
    submissions: usize,
    offered_txs: usize,
    accepted_txs: usize,
    accepted_bytes: u64,
    refusals: BTreeMap<String, usize>,
    unanswered: usize,
    confirmed_txs: usize,
    foreign_txs: usize,
    /// How its ordinary traffic was delivered.
    pub delivery: Delivery,
    /// Whether any of its pools was full.
    pub pools_filled: bool,
    /// The time between two polls of a builder.
    pub polling_gap: Option<Percentiles>,
    /// The checks that failed.
    pub violations: Violations,
}

impl Report {
    /// The part of this report that one host contributes.
    pub fn subtotal(self) -> Subtotal {
        let Self { traffic, blocks, delivery, pools_filled, polling_gap, violations, .. } = self;
        Subtotal {
            submissions: traffic.submissions,
            offered_txs: traffic.offered_txs,
            accepted_txs: traffic.accepted_txs,
            accepted_bytes: traffic.accepted_bytes,
            refusals: traffic.refusals,
            unanswered: traffic.unanswered,
            confirmed_txs: blocks.confirmed_txs,
            foreign_txs: blocks.foreign_txs,
            delivery,
            pools_filled,
            polling_gap: Some(polling_gap).filter(|gap| gap.count > 0),
            violations,
        }
    }
}

impl Subtotal {
    pub(super) fn add_to(
        &self,
        traffic: &mut Traffic,
        delivery: &mut Delivery,
        blocks: &mut Blocks,
        violations: &mut Violations,
    ) {
        traffic.submissions += self.submissions;
        traffic.offered_txs += self.offered_txs;
        traffic.accepted_txs += self.accepted_txs;
        traffic.accepted_bytes += self.accepted_bytes;
        traffic.unanswered += self.unanswered;
        for (reason, count) in &self.refusals {
            *traffic.refusals.entry(reason.clone()).or_default() += count;
        }
        delivery.confirmed += self.delivery.confirmed;
        delivery.at_builders += self.delivery.at_builders;
        delivery.missing += self.delivery.missing;

        // Each host saw all of the chain, and took the others' transactions for foreign.
        let mined =
            (blocks.confirmed_txs + blocks.foreign_txs).max(self.confirmed_txs + self.foreign_txs);
        blocks.confirmed_txs += self.confirmed_txs;
        blocks.foreign_txs = mined.saturating_sub(blocks.confirmed_txs);
        for (kind, (count, example)) in &self.violations.0 {
            violations.0.entry(*kind).or_insert_with(|| (0, example.clone())).0 += count;
        }
    }
}
