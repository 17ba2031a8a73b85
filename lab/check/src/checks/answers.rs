//! Acknowledgements, refusals and replacement figures.

use std::collections::HashMap;

use bitcoin::Txid;

use super::quota::Quota;
use crate::event::{Event, Measured};
use crate::ledger::Ledger;
use crate::line::Line;
use crate::outages::Outages;
use crate::reply::{Figures, Refusal, Replacement, STORAGE_FAILED, Verdict};
use crate::{Check, History, Report, Rules};

const REASONS: [&str; 27] = [
    "package-too-many-transactions",
    "package-too-large",
    "package-contains-duplicates",
    "conflict-in-package",
    "package-not-connected",
    "bad-txns-inputs-missingorspent",
    "bad-txns-inputs-duplicate",
    "bad-txns-in-belowout",
    "bad-txns-premature-spend-of-coinbase",
    "mempool-script-verify-flag-failed",
    "non-final",
    "non-BIP68-final",
    "dust",
    "missing-ephemeral-spends",
    "tx-size-small",
    "tx-size",
    "version",
    "TRUC-violation",
    "too-large-cluster",
    "bad-txns-spends-conflicting-tx",
    "too many potential replacements",
    "min relay fee not met",
    "mempool min fee not met",
    "insufficient fee",
    "replacement-failed",
    "max-fee-exceeded",
    STORAGE_FAILED,
];

pub(super) fn judge(history: &History, outages: &Outages<'_>, rules: Rules, report: &mut Report) {
    let ledger = &history.ledger;
    let quota = rules.quota_bytes.map(|bytes| Quota::new(history, bytes, rules.record_blocks));
    for package in &history.packages {
        for answer in &package.answers {
            let evidence = [&package.line, &answer.line];
            let has_room =
                || outages.full_disk(answer.node, package.sent_us, answer.at_us).is_none();
            let problem = match &answer.verdict {
                Verdict::Silent => continue,
                Verdict::InDoubt => has_room().then(|| "error -20 from a sound disk".to_owned()),
                Verdict::Malformed => Some("neither an acknowledgement nor a refusal".to_owned()),
                Verdict::Refused(refusal) => {
                    *report.totals.refusals.entry(refusal.reason.clone()).or_default() += 1;
                    if refusal.reason == STORAGE_FAILED && has_room() {
                        match &quota {
                            Some(quota) => quota.objection(package, answer),
                            None => {
                                Some(format!("node {} could not write, with no fault", answer.node))
                            }
                        }
                    } else {
                        untrue_refusal(ledger, &package.txids, refusal)
                    }
                }
                Verdict::Acknowledged(replacement) => {
                    report.judge(Check::Admissions, inadmissible(ledger, &package.txids), evidence);
                    if let Some(replacement) = replacement {
                        report.judge(Check::Replacements, underpaid(ledger, replacement), evidence);
                    }
                    None
                }
            };
            report.judge(Check::Replies, problem, evidence);
        }
        if package.acknowledgements().next().is_some() {
            report.totals.acknowledged += 1;
            report.totals.acknowledged_multiple += usize::from(package.txids.len() > 1);
        }
    }
    for (event, line) in &history.observations {
        match event {
            Event::Replacements { fee_gain_sat, bytes, .. } => {
                let problem =
                    || format!("replacements gained {fee_gain_sat} sat for {bytes} bytes");
                report.judge(Check::Replacements, (fee_gain_sat < bytes).then(problem), [line]);
            }
            Event::Measured(Measured { violations, .. }) => {
                let problem = (!violations.is_empty()).then(|| violations.join("; "));
                report.judge(Check::Gates, problem, [line]);
            }
            _ => {}
        }
    }
    judge_refused(history, report);
}

fn inadmissible(ledger: &Ledger, txids: &[Txid]) -> Option<String> {
    txids.iter().find_map(|txid| {
        // Without a child, nobody can have paid for it.
        let tx = ledger.tx(txid)?;
        let is_spent = |vout| !ledger.spenders(&bitcoin::OutPoint::new(*txid, vout)).is_empty();
        let is_unpaid = is_under_minimum(ledger, txid) == Some(true)
            && !(0..tx.output.len() as u32).any(is_spent);
        let defect = ledger.defect(txid).or(is_unpaid.then_some("pays under 1 sat/vB"))?;
        Some(format!("{txid} was acknowledged, and {defect}"))
    })
}

fn is_under_minimum(ledger: &Ledger, txid: &Txid) -> Option<bool> {
    Some(ledger.fee_sat(txid)? < ledger.tx(txid)?.vsize() as i64)
}

fn underpaid(ledger: &Ledger, replacement: &Replacement) -> Option<String> {
    let Replacement { added, replaced, figures } = replacement;
    let Some(claimed) = *figures else { return Some("a replacement has no figures".to_owned()) };
    if claimed.fee_gain_sat < claimed.bytes {
        return Some(format!("a replacement gained too little: {claimed:?}"));
    }
    // A witness swap replaces no txid, and its figures depend on the twin that was pooled.
    let actual = Figures {
        fee_gain_sat: ledger.total_fee_sat(added)? - ledger.total_fee_sat(replaced)?,
        bytes: ledger.total_bytes(added).filter(|_| !replaced.is_empty())?,
    };
    (claimed != actual).then(|| format!("the node claims {claimed:?}, but it is {actual:?}"))
}

/// Most reasons depend on a pool that we cannot see. These are the ones that do not.
fn untrue_refusal(ledger: &Ledger, txids: &[Txid], refusal: &Refusal) -> Option<String> {
    let Refusal { reason, conflicts, shortfall_sat } = refusal;
    let is_true = match (reason.as_str(), txids) {
        ("mempool-script-verify-flag-failed", _) => {
            ledger.total_fee_sat(txids).and(ledger.total_bytes(txids))?;
            txids.iter().any(|txid| ledger.defect(txid).is_some())
        }
        ("insufficient fee", [_]) => {
            let gain_sat = ledger.total_fee_sat(txids)? - ledger.total_fee_sat(conflicts)?;
            let lacking_sat = ledger.total_bytes(txids)? - gain_sat;
            lacking_sat > 0 && shortfall_sat.is_some_and(|quote| quote >= lacking_sat)
        }
        (reason, _) => REASONS.contains(&reason) && shortfall_sat.is_none_or(|quote| quote > 0),
    };
    (!is_true).then(|| format!("the transactions do not bear out {refusal:?}"))
}

/// A transaction that was refused every time that it was sent must be in no pool and no block.
fn judge_refused(history: &History, report: &mut Report) {
    let mut refused: HashMap<Txid, Option<&Line>> = HashMap::new();
    for package in &history.packages {
        let always = package.answers.iter().all(|answer| answer.is_refusal());
        let refusal = package.answers.first().filter(|_| always).map(|answer| &answer.line);
        for txid in &package.txids {
            refused.entry(*txid).and_modify(|line| *line = line.and(refusal)).or_insert(refusal);
        }
    }
    refused.retain(|_, refusal| refusal.is_some());
    let mut pooled = HashMap::new();
    for (event, line) in &history.observations {
        if let Event::Pool { txids, .. } = event {
            pooled.extend(
                txids.iter().filter(|txid| refused.contains_key(*txid)).map(|txid| (txid, line)),
            );
        }
    }
    for (txid, refusal) in &refused {
        let in_block = history.chain.holding(txid).next().map(|(_, line)| line);
        let sighting = pooled.get(txid).copied().or(in_block);
        let problem = sighting.map(|_| format!("{txid} was refused, and turned up all the same"));
        report.judge(Check::Refusals, problem, [*refusal, sighting].into_iter().flatten());
    }
}
