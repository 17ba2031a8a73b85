//! A shared channel's transactions, and the translation between its calls and the history.

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Tx, Txid};
use ferro_check::gateway::shared::{Answer, Ask, MOST_RECORDS};
use ferro_rpc::client::{CallError, RpcError};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Part;
use super::stage::Stage;
use crate::witness::hex;

/// Every third record is a ladder of so many rungs.
const RUNGS: u64 = 3;
/// What each rung pays above the one before, and each record above the top of the one before.
const FEE_STEP_SAT: u64 = 1_000;
/// So far off that no ladder climbs for its deadline.
const DEADLINE_HEIGHT: u32 = 100_000;
/// So many channels are large. Together they are more than a page of a listing, or a request, can hold.
const LARGE_CHANNELS: u32 = 48;
const LARGE_WITNESS_BYTES: usize = 380_000;
/// What the children of a large parent pay besides.
const LARGE_PARENT_FEE_SAT: u64 = 200_000;

pub(super) struct SharedChannel {
    pub number: u32,
    parent: Tx,
    funds: Utxo,
    is_large: bool,
}

/// A status, or an entry of a listing.
#[derive(Deserialize)]
struct Shown {
    state: String,
    #[serde(default)]
    txids: Vec<Txid>,
    #[serde(default)]
    children: Vec<Txid>,
    #[serde(default)]
    may_be_stale: bool,
}

impl SharedChannel {
    pub fn new(stage: &Stage, number: u32) -> Self {
        let [funding, funds] =
            [0, 1].map(|coin| Utxo::genesis(stage.base_coin + 2 * number + coin));
        let parent = TxBuilder::new([funding]).fee_sat(0).outputs(2).anchor();
        let is_large = stage.has(Part::LargeRecords) && number < LARGE_CHANNELS;
        let parent =
            if is_large { parent.witness_pad(LARGE_WITNESS_BYTES) } else { parent.version(3) };
        Self { number, parent: parent.build(), funds, is_large }
    }

    pub fn call(&self, ask: Ask) -> (&'static str, Value) {
        let txid = |name: Option<u8>| {
            name.map_or(self.parent.txid(), |record| self.children(record)[0].txid())
        };
        let parent = || hex(std::slice::from_ref(&self.parent));
        match ask {
            Ask::Submit(record) => match hex(&self.children(record)) {
                child if child.len() == 1 => ("submitpackage", json!([[parent()[0], child[0]]])),
                rungs => ("submitladder", json!([parent(), rungs, DEADLINE_HEIGHT])),
            },
            Ask::Abandon(name) => ("abandonpackage", json!([txid(name)])),
            Ask::Status(name) => ("getpackagestatus", json!([txid(name)])),
            Ask::List => ("listpackages", json!([{"txid": txid(None)}])),
            Ask::Keep(_) | Ask::Disarm => unreachable!("these wallets only submit"),
        }
    }

    pub fn answer(&self, ask: Ask, reply: Result<Value, CallError>) -> Answer {
        let answer = match &reply {
            Ok(result) => self.read_result(ask, result),
            Err(CallError::Rpc(error)) => read_error(ask, error),
            Err(error) => error.node_is_down().then_some(Answer::Silence),
        };
        answer.unwrap_or_else(|| Answer::Nonsense(format!("{reply:?}")))
    }

    fn read_result(&self, ask: Ask, result: &Value) -> Option<Answer> {
        Some(match ask {
            Ask::Submit(_) if result["package_msg"] == "success" => {
                let mut members = result["tx-results"].as_object()?.values();
                // Only a member that is in the chain has no fee to show.
                if members.all(|member| member["fees"].is_null()) {
                    Answer::Confirmed
                } else {
                    Answer::Done
                }
            }
            Ask::Submit(_) => Answer::Refused(result["refusal"]["reason"].as_str()?.to_owned()),
            Ask::Abandon(_) => result.is_null().then_some(Answer::Done)?,
            Ask::Keep(_) | Ask::Disarm => return None,
            Ask::Status(_) => {
                let status = Shown::deserialize(result).ok()?;
                let record = self.record_of(&status).filter(|_| !status.may_be_stale);
                record.map_or(Answer::Unsure, |record| Answer::Found(vec![record]))
            }
            Ask::List if result["may_be_stale"] == true => Answer::Unsure,
            Ask::List => {
                let entries = Vec::<Shown>::deserialize(&result["packages"]).ok()?;
                let live = entries
                    .iter()
                    .filter(|entry| !["abandoned", "superseded"].contains(&&*entry.state));
                Answer::Found(live.filter_map(|entry| self.record_of(entry)).collect())
            }
        })
    }

    fn record_of(&self, shown: &Shown) -> Option<u8> {
        let child =
            shown.txids.iter().chain(&shown.children).find(|txid| **txid != self.parent.txid())?;
        (0..MOST_RECORDS).find(|record| self.children(*record).iter().any(|tx| tx.txid() == *child))
    }

    pub fn children(&self, record: u8) -> Vec<Tx> {
        let rungs = if record % 3 == 2 { RUNGS } else { 1 };
        let child = |rung| {
            let fee_sat = FEE_STEP_SAT * (2 + RUNGS * u64::from(record) + rung);
            let child = TxBuilder::new([Utxo::anchor_of(&self.parent), self.funds.clone()]);
            match self.is_large {
                true => child.fee_sat(fee_sat + LARGE_PARENT_FEE_SAT).build(),
                false => child.version(3).fee_sat(fee_sat).build(),
            }
        };
        (0..rungs).map(child).collect()
    }
}

fn read_error(ask: Ask, error: &RpcError) -> Option<Answer> {
    let is_committed = error.data.as_ref().is_some_and(|data| data["committed"] == true);
    Some(match (error.code, ask) {
        (-5, Ask::Abandon(_) | Ask::Status(_)) => Answer::NotFound,
        (-20, Ask::Submit(_) | Ask::Abandon(_)) if is_committed => Answer::Committed,
        (-20, Ask::Submit(_) | Ask::Abandon(_)) => Answer::InDoubt,
        // Once one of a ladder's rungs has confirmed, the others are invalid.
        (-8, Ask::Submit(_)) if error.message.contains("bad-txns-inputs-missingorspent") => {
            Answer::Refused(error.message.clone())
        }
        (-28, _) => Answer::NotReady,
        _ => return None,
    })
}
