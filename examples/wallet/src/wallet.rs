//! A wallet's side of a rescue.

use std::io::{BufRead, BufReader, Write};
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Transaction, Txid};
use serde::Deserialize;
use serde_json::{Value, json};
use sse_core::{SseDecoder, SseEvent};
use ureq::Body;
use ureq::http::Response;

const BUDGET_SAT: u64 = 50_000;
const PATIENCE: Duration = Duration::from_secs(120);
const QUIET: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(200);
/// An event can carry many large rivals.
const MAX_EVENT_BYTES: NonZeroUsize = NonZeroUsize::new(256 << 20).unwrap();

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
        let result = self.call("submitpackage", json!([package]))?;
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

    /// Its events, without end. Each time that the stream opens, the first is `missed`.
    pub fn follow(&self, txid: Txid) -> impl Iterator<Item = Result<Value>> {
        let (mut stream, mut decoder) = (None, SseDecoder::with_limit(MAX_EVENT_BYTES));
        iter::repeat_with(move || {
            loop {
                let Some(reader) = &mut stream else {
                    thread::sleep(PAUSE);
                    decoder.reconnect();
                    let request = ureq::get(format!("{}/events?txid={txid}", self.rpc))
                        .header("Last-Event-ID", decoder.last_event_id().map_or("", |id| id));
                    let Some(body) = body_of(self.prepare(request, QUIET).call())? else {
                        continue;
                    };
                    stream = Some(BufReader::new(body.into_reader()));
                    return Ok(json!({"event": "missed"}));
                };
                let Ok(mut unread @ [_, ..]) = reader.fill_buf() else {
                    stream = None;
                    continue;
                };
                let (length, event) = (unread.len(), decoder.next(&mut unread));
                let used = length - unread.len();
                reader.consume(used);
                if let Some(SseEvent::Message(message)) = event.transpose()? {
                    return Ok(serde_json::from_str(&message.data)?);
                }
            }
        })
    }

    /// An event is only a reason to ask. The status has the last word.
    pub fn wait_until(
        &self,
        events: &mut impl Iterator<Item = Result<Value>>,
        txid: Txid,
        is_reached: impl Fn(&Value) -> bool,
    ) -> Result<Value> {
        loop {
            let status = self.call("getpackagestatus", json!([txid.to_string()]))?;
            if is_reached(&status) {
                return Ok(status);
            }
            events.next().transpose()?;
        }
    }

    pub fn advice(status: &Value) -> &'static str {
        let builders = &status["builders"];
        let count = |name: &str| builders[name].as_u64().unwrap_or(0);
        let is_refused = builders["refusing"] != json!([]);
        match status["state"].as_str() {
            Some("confirmed") => "count confirmations",
            Some("conflicted") => "look at what spent the coins",
            Some("unknown") => "submit the missing transaction, or look at what replaced it",
            state if state == Some("waiting") || is_refused => {
                "pay the quote if the deadline is near"
            }
            _ if builders["asked"] == true && 2 * count("holding") < count("total") => {
                "try another node if this lasts"
            }
            _ => "wait for a block",
        }
    }

    /// Calls again while there is no reply, or one that tells nothing. That does no harm.
    pub fn call(&self, method: &str, params: Value) -> Result<Value> {
        let call = json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": params});
        let give_up = Instant::now() + PATIENCE;
        while Instant::now() < give_up {
            let response = self.prepare(ureq::post(&self.rpc), PATIENCE).send(call.to_string());
            let body =
                body_of(response)?.and_then(|mut body| body.read_to_vec().ok()).unwrap_or_default();
            let mut reply: Value = serde_json::from_slice(&body).unwrap_or_default();
            match reply["error"]["code"].as_i64() {
                Some(-20 | -28) if reply["error"]["data"]["refusal"].is_null() => {}
                Some(-20 | -28) => return Ok(reply["error"]["data"].take()),
                Some(_) => bail!("{method}: {}", reply["error"]),
                None if reply.is_null() => {}
                None => return Ok(reply["result"].take()),
            }
            thread::sleep(PAUSE);
        }
        bail!("{method} got no answer: try another node")
    }

    fn prepare<B>(
        &self,
        request: ureq::RequestBuilder<B>,
        time: Duration,
    ) -> ureq::RequestBuilder<B> {
        let credentials = format!("Basic {}", BASE64_STANDARD.encode(&self.auth));
        let request = request.header("Authorization", credentials);
        request.config().proxy(None).timeout_global(Some(time)).build()
    }
}

/// Any failure but a wrong password may pass, and gives `None`.
fn body_of(response: Result<Response<Body>, ureq::Error>) -> Result<Option<Body>> {
    ensure!(!matches!(response, Err(ureq::Error::StatusCode(401 | 403))), "wrong password");
    Ok(response.ok().map(Response::into_body))
}
