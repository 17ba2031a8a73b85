//! What pools, templates and blocks hold.

use std::collections::{HashMap, HashSet};

use bitcoin::{BlockHash, Txid};

use crate::chain::Branch;
use crate::event::Event;
use crate::ledger::Ledger;
use crate::line::Line;
use crate::{Check, History, Report};

pub(super) fn judge(history: &History, report: &mut Report) {
    let mut shown: HashMap<usize, Vec<BlockHash>> = HashMap::new();
    for (event, line) in &history.observations {
        match event {
            Event::Tip(tip) => shown.entry(tip.node).or_default().push(tip.hash),
            Event::Pool { tip: Some(tip), txids, .. } => {
                judge_pool(history, &[*tip], txids, line, report);
            }
            Event::Pool { node, tip: None, txids } => {
                let tips = shown.get(node).map_or(&[][..], Vec::as_slice);
                judge_pool(history, &tips[tips.len().saturating_sub(2)..], txids, line, report);
            }
            Event::Template { previous, txs, .. } => {
                let Some(branch) = history.chain.branch(previous) else {
                    report.skip(Check::Templates);
                    continue;
                };
                let txids: Vec<_> = txs.iter().map(|(txid, _)| *txid).collect();
                let problem = invalid_block(history, &branch, &txids);
                let problem = problem.or_else(|| misstated_fee(&history.ledger, txs));
                report.judge(Check::Templates, problem, [line]);
            }
            _ => {}
        }
    }
    for (block, line) in history.chain.blocks() {
        match history.chain.branch(&block.previous) {
            Some(on) => {
                report.judge(Check::Blocks, invalid_block(history, &on, &block.txids), [line])
            }
            None => report.skip(Check::Blocks),
        }
    }
}

/// The pool must be right for one of the `tips` that it may belong to.
fn judge_pool(
    history: &History,
    tips: &[BlockHash],
    txids: &[Txid],
    line: &Line,
    report: &mut Report,
) {
    let ledger = &history.ledger;
    let pooled: HashSet<_> = txids.iter().collect();
    let problems = tips.iter().map(|tip| {
        let branch = history.chain.branch(tip)?;
        let orphan = |txid| orphan(ledger, &branch, txid, |parent| pooled.contains(parent));
        let within = inconsistent(ledger, txids).or_else(|| txids.iter().find_map(orphan));
        Some([within, txids.iter().find_map(|txid| against_chain(ledger, &branch, txid))])
    });
    let problems = problems.collect::<Option<Vec<_>>>().unwrap_or_default();
    let checks = [Check::Pools, Check::Reorganizations];
    match problems.into_iter().min_by_key(|problems| problems.iter().flatten().count()) {
        Some(problems) => {
            checks
                .into_iter()
                .zip(problems)
                .for_each(|(check, problem)| report.judge(check, problem, [line]));
        }
        None => checks.into_iter().for_each(|check| report.skip(check)),
    }
}

fn invalid_block(history: &History, parent: &Branch, txids: &[Txid]) -> Option<String> {
    let ledger = &history.ledger;
    let vbytes = ledger.total_vbytes(txids);
    if history.block_vbytes.is_some_and(|limit| vbytes > limit) {
        return Some(format!("{vbytes} vbytes do not fit in a block"));
    }
    let mut earlier = HashSet::new();
    inconsistent(ledger, txids).or_else(|| {
        txids.iter().find_map(|txid| {
            let orphan = orphan(ledger, parent, txid, |parent| earlier.contains(parent));
            earlier.insert(*txid);
            orphan.or_else(|| against_chain(ledger, parent, txid))
        })
    })
}

/// What is wrong with these transactions on any chain.
fn inconsistent(ledger: &Ledger, txids: &[Txid]) -> Option<String> {
    let mut spenders = HashMap::with_capacity(txids.len());
    txids.iter().find_map(|txid| {
        let rival = ledger.inputs(txid).find_map(|coin| spenders.insert(coin, txid));
        let conflict = rival.map(|rival| format!("{txid} and {rival} spend the same coin"));
        conflict.or_else(|| Some(format!("{txid} {}", ledger.defect(txid)?)))
    })
}

fn orphan(
    ledger: &Ledger,
    branch: &Branch,
    txid: &Txid,
    is_present: impl Fn(&Txid) -> bool,
) -> Option<String> {
    let mut parents = ledger.inputs(txid).map(|coin| coin.txid);
    let missing = parents
        .find(|txid| ledger.tx(txid).is_some() && !is_present(txid) && branch.depth(txid) == 0);
    missing.map(|parent| format!("{txid} comes without its parent {parent}"))
}

fn against_chain(ledger: &Ledger, branch: &Branch, txid: &Txid) -> Option<String> {
    if branch.depth(txid) > 0 {
        return Some(format!("{txid} is in the chain already"));
    }
    let rival = ledger.rivals(*txid).find(|rival| branch.depth(rival) > 0)?;
    Some(format!("{txid} conflicts with {rival}, which is in the chain"))
}

fn misstated_fee(ledger: &Ledger, txs: &[(Txid, i64)]) -> Option<String> {
    txs.iter().find_map(|(txid, stated)| {
        let fee_sat = ledger.fee_sat(txid).filter(|fee_sat| fee_sat != stated)?;
        Some(format!("{txid} pays {fee_sat} sat, not {stated}"))
    })
}
