//! Wallets that each hold a connection, follow the tip and twenty scripts, and note when they are told.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Context, ensure};
use bitcoin::hex::DisplayHex;
use ferro_chain::Script;
use ferro_chain::hashing::sha256;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

pub const SCRIPTS_EACH: u32 = 20;

/// A channel's script, of which each wallet has [`SCRIPTS_EACH`] in a row.
pub fn script(number: u32) -> Script {
    Script::p2wsh(&number.to_le_bytes())
}

pub fn scripthash(number: u32) -> String {
    let mut hash = sha256(&[&script(number)]);
    hash.reverse();
    hash.to_lower_hex_string()
}

pub fn request(method: &str, params: &Value) -> String {
    format!("{}\n", json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": params}))
}

/// The last that a wallet has heard of each script, and of the tip under the empty name, and when.
#[derive(Clone, Default)]
pub struct Heard(Arc<Mutex<HashMap<String, (Value, Instant)>>>);

impl Heard {
    /// When the wallet came to know all of `facts`, if it does.
    pub fn since(&self, facts: &[(String, Value)]) -> Option<Instant> {
        let heard = self.0.lock().expect("nothing panics while it holds this");
        let when =
            |(name, fact): &(String, Value)| heard.get(name).filter(|(last, _)| last == fact);
        facts.iter().map(|fact| Some(when(fact)?.1)).collect::<Option<Vec<_>>>()?.into_iter().max()
    }
}

/// Connects and subscribes. The wallet listens for as long as the server is there.
pub async fn start(server: SocketAddr, wallet: u32) -> anyhow::Result<Heard> {
    let mut requests = request("blockchain.headers.subscribe", &json!([]));
    for number in wallet * SCRIPTS_EACH..(wallet + 1) * SCRIPTS_EACH {
        requests += &request("blockchain.scripthash.subscribe", &json!([scripthash(number)]));
    }
    let mut stream = TcpStream::connect(server).await?;
    stream.write_all(requests.as_bytes()).await?;
    let mut lines = BufReader::new(stream).lines();
    for _ in 0..=SCRIPTS_EACH {
        let line = lines.next_line().await?.context("the server closed a connection")?;
        ensure!(!line.contains("error"), "a subscription was refused: {line}");
    }
    let heard = Heard::default();
    let Heard(notes) = heard.clone();
    tokio::spawn(async move {
        while let Ok(Some(line)) = lines.next_line().await {
            let mut told: Value = serde_json::from_str(&line).unwrap_or_default();
            let (name, fact) = match told["params"][0].take() {
                Value::String(script) => (script, told["params"][1].take()),
                mut tip => (String::new(), tip["height"].take()),
            };
            let mut notes = notes.lock().expect("nothing panics while it holds this");
            notes.insert(name, (fact, Instant::now()));
        }
    });
    Ok(heard)
}
