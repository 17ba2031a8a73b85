//! Reads the reply to a submission.

use std::collections::HashMap;

use bitcoin::Txid;
use serde::Deserialize;
use serde_json::Value;

pub(crate) const STORAGE_FAILED: &str = "storage-failed";
const ALREADY_CONFIRMED: i64 = -27;
pub(crate) const CATCHING_UP: i64 = -28;
const IN_DOUBT: i64 = -20;

/// What a reply amounts to.
#[derive(Debug)]
pub(crate) enum Verdict {
    /// The node took the package, and so promised to keep it.
    Acknowledged(Option<Box<Replacement>>),
    Refused(Box<Refusal>),
    /// No answer, or one that promises nothing. The node may have taken the package all the same.
    Silent,
    /// Error -20, which promises no more than silence, and is true only of a disk that fails.
    InDoubt,
    /// Neither an acknowledgement of what was sent, nor a refusal with a reason.
    Malformed,
}

/// An acknowledgement's account of what it replaced.
#[derive(Debug)]
pub(crate) struct Replacement {
    /// The members that were neither pooled nor confirmed before.
    pub added: Vec<Txid>,
    pub replaced: Vec<Txid>,
    pub figures: Option<Figures>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub(crate) struct Figures {
    pub fee_gain_sat: i64,
    pub bytes: i64,
}

#[derive(Debug, Deserialize)]
pub(crate) struct Refusal {
    pub reason: String,
    pub conflicts: Vec<Txid>,
    pub shortfall_sat: Option<i64>,
}

#[derive(Deserialize)]
struct PackageResult {
    package_msg: String,
    #[serde(rename = "tx-results")]
    members: HashMap<String, Member>,
    #[serde(rename = "replaced-transactions", default)]
    replaced: Vec<Txid>,
    replacement: Option<Figures>,
    refusal: Option<Refusal>,
}

#[derive(Deserialize)]
struct Member {
    txid: Txid,
    error: Option<String>,
    #[serde(default)]
    fees: Value,
}

impl Verdict {
    pub fn read(reply: Option<Value>, sent: &[Txid]) -> Self {
        let verdict = match reply {
            None => Some(Self::Silent),
            Some(Value::String(txid)) => txid
                .parse()
                .is_ok_and(|txid| sent.last() == Some(&txid))
                .then_some(Self::Acknowledged(None)),
            Some(reply) if reply["outcome"] == "saved" || reply["outcome"] == "known" => {
                Some(Self::Acknowledged(None))
            }
            Some(reply) => match reply["code"].as_i64() {
                Some(ALREADY_CONFIRMED | CATCHING_UP) => Some(Self::Silent),
                Some(IN_DOUBT) => Some(Self::InDoubt),
                Some(_) => Deserialize::deserialize(&reply["data"]).ok().map(Self::Refused),
                None => {
                    PackageResult::deserialize(reply).ok().and_then(|result| result.verdict(sent))
                }
            },
        };
        verdict.unwrap_or(Self::Malformed)
    }
}

impl PackageResult {
    fn verdict(self, sent: &[Txid]) -> Option<Verdict> {
        if let Some(refusal) = self.refusal {
            return (refusal.reason == self.package_msg).then(|| Verdict::Refused(refusal.into()));
        }
        let members = || self.members.values();
        let is_taken =
            |txid: &Txid| members().any(|member| member.txid == *txid && member.error.is_none());
        if self.package_msg != "success"
            || self.members.len() != sent.len()
            || !sent.iter().all(is_taken)
        {
            return None;
        }
        // As in Core, only a member that was judged in this call has an effective feerate.
        let added = members().filter(|member| !member.fees["effective-feerate"].is_null());
        let replacement = (self.replacement.is_some() || !self.replaced.is_empty()).then(|| {
            let added = added.map(|member| member.txid).collect();
            Box::new(Replacement { added, replaced: self.replaced, figures: self.replacement })
        });
        Some(Verdict::Acknowledged(replacement))
    }
}
