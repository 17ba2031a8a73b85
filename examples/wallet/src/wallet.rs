//! A wallet's side of a rescue.

use std::io::{BufRead, BufReader, Write};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Transaction, Txid};
use serde::Deserialize;
use serde_json::{Value, json};

const BUDGET_SAT: u64 = 50_000;
const PATIENCE: Duration = Duration::from_secs(120);

/// An address, and `user:password`.
#[derive(Deserialize)]
pub struct Node {
    rpc: String,
    auth: String,
}

#[derive(Deserialize)]
pub struct Refusal {
    reason: String,
    detail: String,
    shortfall_sat: Option<u64>,
}

impl Node {
    /// Returns `None` once the package is saved, or else the refusal.
    pub fn submit(&self, package: &[&Transaction]) -> Result<Option<Refusal>> {
        let package: Vec<String> = package.iter().map(serialize_hex).collect();
        let result = self.call("submitpackage", json!([package, 0]))?;
        Ok(Option::deserialize(&result["refusal"])?)
    }

    /// Pays what the node quotes, within the budget. Returns the child that was saved.
    pub fn rescue(
        &self,
        commitment: &Transaction,
        make_child: impl Fn(u64) -> Transaction,
        mut fee_sat: u64,
        log: &mut dyn Write,
    ) -> Result<Transaction> {
        while fee_sat <= BUDGET_SAT {
            let child = make_child(fee_sat);
            let Some(refusal) = self.submit(&[commitment, &child])? else { return Ok(child) };
            let Some(shortfall_sat) = refusal.shortfall_sat else {
                bail!("no fee can help: {}", refusal.detail);
            };
            writeln!(log, "{fee_sat} sat: {}, {shortfall_sat} short", refusal.reason)?;
            fee_sat += shortfall_sat;
        }
        bail!("it would cost {fee_sat} sat")
    }

    pub fn submit_ladder(
        &self,
        commitment: &Transaction,
        make_child: impl Fn(u64) -> Transaction,
        blocks_left: u64,
    ) -> Result<Option<Refusal>> {
        let fees_sat = [4, 3, 2, 1, 0].map(|halvings| BUDGET_SAT >> halvings);
        let children = fees_sat.map(|fee_sat| serialize_hex(&make_child(fee_sat)));
        let height = self.call("getblockcount", json!([]))?.as_u64().context("no height")?;
        let params = json!([[serialize_hex(commitment)], children, height + blocks_left]);
        Ok(Option::deserialize(&self.call("submitladder", params)?["refusal"])?)
    }

    /// Opens the stream at once, and returns its events.
    pub fn follow(&self, txid: Txid) -> Result<impl Iterator<Item = Result<Value>> + use<>> {
        let request = ureq::get(format!("{}/events?txid={txid}", self.rpc));
        let stream = self.prepare(request).call()?.into_body().into_reader();
        Ok(BufReader::new(stream).lines().filter_map(|line| match line {
            Ok(line) => Some(serde_json::from_str(line.strip_prefix("data:")?).map_err(Into::into)),
            Err(error) => Some(Err(error.into())),
        }))
    }

    pub fn advice(&self, txid: Txid) -> Result<&'static str> {
        let status = self.call("getpackagestatus", json!([txid.to_string()]))?;
        let builders = &status["builders"];
        let count = |name: &str| builders[name].as_u64().unwrap_or(0);
        let is_refused = builders["refusing"] != json!([]);
        Ok(match status["state"].as_str() {
            Some("confirmed") => "count confirmations",
            Some("conflicted") => "look at what spent the coins",
            state if state == Some("waiting") || is_refused => {
                "pay the quote if the deadline is near"
            }
            _ if builders["asked"] == true && 2 * count("holding") < count("total") => {
                "try another node if this lasts"
            }
            _ => "wait for a block",
        })
    }

    pub fn call(&self, method: &str, params: Value) -> Result<Value> {
        let call = json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": params});
        let mut response = self.prepare(ureq::post(&self.rpc)).send(call.to_string())?;
        let mut reply: Value = serde_json::from_reader(response.body_mut().as_reader())?;
        ensure!(reply["error"].is_null(), "{method}: {}", reply["error"]);
        Ok(reply["result"].take())
    }

    fn prepare<B>(&self, request: ureq::RequestBuilder<B>) -> ureq::RequestBuilder<B> {
        let credentials = format!("Basic {}", BASE64_STANDARD.encode(&self.auth));
        let request = request.header("Authorization", credentials);
        request.config().proxy(None).timeout_global(Some(PATIENCE)).build()
    }
}
