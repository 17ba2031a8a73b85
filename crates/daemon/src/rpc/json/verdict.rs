//! The pool's verdict on a package, as `submitpackage` and `testmempoolaccept` show it.

use std::collections::HashSet;

use ferro_chain::Tx;
use ferro_pool::{Accepted, Member, MemberOutcome};
use serde::{Serialize, Serializer};
use serde_with::skip_serializing_none;

use super::Id;
use super::refusal::Refusal;
use crate::rpc::amount::Coins;

type Verdict = Result<Accepted, ferro_pool::Refusal>;

#[skip_serializing_none]
#[derive(Serialize)]
pub struct Package {
    package_msg: &'static str,
    #[serde(rename = "tx-results", serialize_with = "by_wtxid")]
    results: Vec<(Id, TxResult)>,
    #[serde(rename = "replaced-transactions")]
    replaced: Vec<Id>,
    replacement: Option<Replacement>,
    refusal: Option<Refusal>,
}

#[skip_serializing_none]
#[derive(Serialize)]
struct TxResult {
    txid: Id,
    #[serde(flatten)]
    admitted: Option<Admitted>,
    error: Option<String>,
}

#[derive(Serialize)]
struct Replacement {
    fee_gain_sat: u64,
    bytes: u64,
}

impl Package {
    /// What is armed has no fees yet.
    pub fn armed(txs: &[Tx]) -> Self {
        let result = |tx: &Tx| {
            let admitted = Some(Admitted { other_wtxid: None, vsize: tx.vsize(), fees: None });
            (tx.wtxid().into(), TxResult { txid: tx.txid().into(), admitted, error: None })
        };
        let results = txs.iter().map(result).collect();
        Self {
            package_msg: "success",
            results,
            replaced: Vec::new(),
            replacement: None,
            refusal: None,
        }
    }

    pub fn new(txs: &[Tx], verdict: &Verdict) -> Self {
        let accepted = verdict.as_ref().ok();
        let refusal = verdict.as_ref().err().map(Refusal::from);
        let mut seen = HashSet::new();
        // A refused list may repeat a transaction, and an object must not repeat a key.
        let distinct =
            txs.iter().enumerate().filter(|(_, tx)| verdict.is_ok() || seen.insert(tx.wtxid()));
        let results = distinct.map(|(position, tx)| {
            let admitted = Admitted::of(txs, position, verdict);
            let error = refusal.as_ref().filter(|_| admitted.is_none()).map(Refusal::message);
            (tx.wtxid().into(), TxResult { txid: tx.txid().into(), admitted, error })
        });
        Self {
            package_msg: refusal.as_ref().map_or("success", |refusal| refusal.reason),
            results: results.collect(),
            replaced: accepted
                .iter()
                .flat_map(|accepted| &accepted.replaced)
                .map(|tx| tx.txid().into())
                .collect(),
            replacement: (accepted.and_then(|accepted| accepted.replacement)).map(|replacement| {
                Replacement { fee_gain_sat: replacement.fee_gain_sat, bytes: replacement.bytes }
            }),
            refusal,
        }
    }
}

fn by_wtxid<S: Serializer>(results: &[(Id, TxResult)], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(results.iter().map(|(wtxid, result)| (wtxid, result)))
}

/// One entry of a dry run.
#[skip_serializing_none]
#[derive(Serialize)]
#[serde(rename_all = "kebab-case")]
pub struct DryRun {
    txid: Id,
    wtxid: Id,
    allowed: bool,
    #[serde(flatten)]
    admitted: Option<Admitted>,
    reject_reason: Option<&'static str>,
    reject_details: Option<String>,
    refusal: Option<Refusal>,
}

impl DryRun {
    pub fn list(txs: &[Tx], verdict: &Verdict) -> Vec<Self> {
        let refusal = verdict.as_ref().err().map(Refusal::from);
        let entry = |(position, tx): (usize, &Tx)| {
            let admitted = Admitted::of(txs, position, verdict);
            let refusal = refusal.as_ref().filter(|_| admitted.is_none());
            Self {
                txid: tx.txid().into(),
                wtxid: tx.wtxid().into(),
                allowed: admitted.is_some(),
                admitted,
                reject_reason: refusal.map(Refusal::dry_run_reason),
                reject_details: refusal.map(Refusal::message),
                refusal: refusal.cloned(),
            }
        };
        txs.iter().enumerate().map(entry).collect()
    }
}

/// What is said of a member that is accepted, or was pooled or confirmed already.
#[skip_serializing_none]
#[derive(Serialize)]
#[serde(rename_all = "kebab-case")]
struct Admitted {
    other_wtxid: Option<Id>,
    vsize: u32,
    fees: Option<Fees>,
}

#[skip_serializing_none]
#[derive(Serialize)]
#[serde(rename_all = "kebab-case")]
struct Fees {
    base: Coins,
    /// That of its chunk. As in Core, it is left out for what was pooled already.
    effective_feerate: Option<Coins>,
    effective_includes: Option<Vec<Id>>,
}

impl Admitted {
    fn of(txs: &[Tx], position: usize, verdict: &Verdict) -> Option<Self> {
        let member = match verdict {
            Ok(accepted) => &accepted.members[position],
            Err(refusal) => refusal.known.as_ref()?.get(&txs[position].wtxid())?,
        };
        Some(Self::new(txs, member))
    }

    fn new(txs: &[Tx], member: &Member) -> Self {
        let chunk = member.chunk_feerate.filter(|_| !member.chunk_mates.is_empty());
        let mates = member.chunk_mates.iter().map(|position| txs[position].wtxid().into());
        Self {
            other_wtxid: match member.standing {
                MemberOutcome::OtherWtxid(wtxid) => Some(wtxid.into()),
                _ => None,
            },
            vsize: member.vsize,
            fees: (member.standing != MemberOutcome::Confirmed).then(|| Fees {
                base: Coins(member.fee_sat),
                effective_feerate: chunk.map(Coins::per_kvb),
                effective_includes: chunk.map(|_| mates.collect()),
            }),
        }
    }
}
