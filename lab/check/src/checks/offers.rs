//! Promise 4 for each transaction, whatever becomes of the record that it came in.
//!
//! Every acknowledged transaction that is still valid, and was neither abandoned nor double-spent by
//! a later saved one, is offered until it confirms. So its node must have some record of it, and it
//! must confirm in the end if it can pay its way.

use std::collections::HashSet;

use bitcoin::{OutPoint, Txid};

use super::endings::Endings;
use crate::chain::Branch;
use crate::history::{Answer, Package};
use crate::line::Line;
use crate::{Check, History, Report};

pub(super) struct Offers<'a> {
    pub history: &'a History,
    pub endings: &'a Endings<'a>,
}

impl<'a> Offers<'a> {
    /// An acknowledgement that binds `node` to offer `txid` all through a question, which was asked
    /// and answered at these times, on this branch.
    pub fn owed(
        &self,
        node: usize,
        txid: &Txid,
        at: &Branch<'_>,
        [asked_us, answered_us]: [u64; 2],
    ) -> Option<(&'a Package, &'a Answer)> {
        if self.endings.is_rung(txid) || at.settled_depth(&self.history.ledger, &[*txid]) > 0 {
            return None;
        }
        self.endings.holding(txid).find_map(|package| {
            let answer = package.acknowledgements().find(|answer| {
                answer.node == node
                    && answer.at_us < asked_us
                    && !self.history.lost_disk(node, package.sent_us, answer.at_us)
                    && !self.endings.was_buried_alone(txid, answer, asked_us)
                    && !self.was_given_up(txid, package, node, answered_us)
            })?;
            Some((package, answer))
        })
    }

    /// Whether a later call to `node` has a descendant of `txid`, and so has it as an ancestor. A
    /// status does not know a record by its ancestors.
    pub fn is_carried(&self, node: usize, txid: &Txid, package: &Package, until_us: u64) -> bool {
        self.descendants(txid).iter().any(|descendant| {
            let mut calls = self.later_calls(descendant, package, node, until_us);
            calls.any(|later| !later.txids.contains(txid))
        })
    }

    /// After a drain, what is owed and can pay for itself and its ancestors must have confirmed.
    /// A package that is still open and owed as a whole is judged with the fates.
    pub fn judge_fates(&self, end: &Branch<'_>, line: &Line, report: &mut Report) {
        let History { ledger, packages, .. } = self.history;
        let has_rival = |txid: &Txid| ledger.rivals(*txid).next().is_some();
        for package in packages.iter().filter(|package| package.txids.iter().any(has_rival)) {
            for (answer, txid) in package
                .acknowledgements()
                .flat_map(|answer| package.txids.iter().map(move |txid| (answer, txid)))
            {
                let family: Vec<_> = end.unconfirmed_family(ledger, &[*txid]).collect();
                let is_owed = |txid| self.owed(answer.node, txid, end, [u64::MAX; 2]).is_some();
                let pays = |txids: &[Txid]| {
                    ledger.total_fee_sat(txids) >= Some(ledger.total_vbytes(txids) as i64)
                };
                let is_judged_whole = || {
                    end.settled_depth(ledger, &package.txids) == 0
                        && self.endings.is_owed(package, answer, u64::MAX)
                };
                if family.is_empty() {
                    report.judge(Check::Offers, None, []);
                } else if family.iter().all(is_owed)
                    && pays(&[*txid])
                    && pays(&family)
                    && !is_judged_whole()
                {
                    let problem = format!(
                        "{txid}, saved by node {}, is valid and never got through",
                        answer.node
                    );
                    report.fail(
                        Check::Offers,
                        "unconfirmed",
                        problem,
                        [&package.line, &answer.line, line],
                    );
                }
            }
        }
    }

    /// Whether it may have been beaten, or abandoned with any record that it can have moved to.
    fn was_given_up(&self, txid: &Txid, package: &Package, node: usize, until_us: u64) -> bool {
        let later_calls = |txid: Txid| self.later_calls(&txid, package, node, until_us);
        let is_beaten = self
            .history
            .ledger
            .rivals(*txid)
            .flat_map(later_calls)
            .any(|later| self.endings.beats(later, txid));
        let heirs = self.descendants(txid).into_iter().chain([*txid]).flat_map(later_calls);
        is_beaten
            || heirs
                .chain([package])
                .any(|holder| self.endings.was_abandoned(holder, node, until_us))
    }

    /// The calls with `txid` that `node` may have saved after `package`, and before `until_us`.
    fn later_calls(
        &self,
        txid: &Txid,
        package: &Package,
        node: usize,
        until_us: u64,
    ) -> impl Iterator<Item = &'a Package> + use<'a> {
        let sent_us = package.sent_us;
        let may_be_saved = move |answer: &Answer| {
            answer.node == node && answer.at_us > sent_us && !answer.is_refusal()
        };
        let others = self.endings.holding(txid).filter(|later| !std::ptr::eq(*later, package));
        let others: Vec<_> = others.collect();
        others
            .into_iter()
            .filter(move |later| later.sent_us < until_us && later.answers.iter().any(may_be_saved))
    }

    fn descendants(&self, txid: &Txid) -> HashSet<Txid> {
        let ledger = &self.history.ledger;
        let (mut found, mut unvisited) = (HashSet::new(), vec![*txid]);
        while let Some(parent) = unvisited.pop() {
            let outputs = 0..ledger.tx(&parent).map_or(0, |tx| tx.output.len() as u32);
            let children = outputs.flat_map(|vout| ledger.spenders(&OutPoint::new(parent, vout)));
            unvisited.extend(children.filter(|child| found.insert(**child)));
        }
        found
    }
}
