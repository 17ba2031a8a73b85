//! What the plugin asks of `lightningd`, on its socket.

use std::io::ErrorKind::{ConnectionRefused, NotFound};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use bitcoin::{OutPoint, Txid};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;

const START_PAUSE: Duration = Duration::from_millis(100);

pub struct Lightningd {
    socket: PathBuf,
}

/// A channel in one of its listings.
#[derive(Deserialize)]
pub struct Listed {
    pub channel_id: Option<String>,
    funding_txid: Option<Txid>,
    funding_outnum: Option<u32>,
    /// The splices, or the other candidates for its opening, that may yet confirm.
    #[serde(default)]
    inflight: Vec<IgnoredAny>,
}

impl Listed {
    pub fn funding(&self) -> Option<OutPoint> {
        Some(OutPoint::new(self.funding_txid?, self.funding_outnum?))
    }
}

impl Lightningd {
    pub fn at(socket: PathBuf) -> Self {
        Self { socket }
    }

    /// An output that outlives every commitment which the channel has revoked so far, if there is one.
    ///
    /// During a splice there is none: the revoked commitment may spend the output before it or after it.
    pub async fn funding(&self, channel_id: &str) -> anyhow::Result<Option<OutPoint>> {
        let channel = self.channel(channel_id).await?;
        Ok(channel.filter(|channel| channel.inflight.is_empty()).and_then(|it| it.funding()))
    }

    /// `None` once it has let go of the channel.
    pub async fn channel(&self, channel_id: &str) -> anyhow::Result<Option<Listed>> {
        let params = json!({"channel_id": channel_id});
        Ok(self.list("listpeerchannels", params, "channels").await?.pop())
    }

    /// The channels that it has let go of, because all their outputs were settled 100 blocks ago.
    pub async fn closed_channels(&self) -> anyhow::Result<Vec<Listed>> {
        self.list("listclosedchannels", json!({}), "closedchannels").await
    }

    async fn list(&self, method: &str, params: Value, key: &str) -> anyhow::Result<Vec<Listed>> {
        let fields = json!({"channel_id": true, "funding_txid": true, "funding_outnum": true, "inflight": true});
        let request = json!({
            "jsonrpc": "2.0", "id": "ferro", "method": method, "params": params, "filter": {key: [fields]},
        });
        let mut reply = self.call(&request).await.context("cannot ask lightningd")?;
        if let Some(error) = reply.get("error") {
            bail!("lightningd refused {method}: {error}");
        }
        Ok(serde_json::from_value(reply["result"][key].take())?)
    }

    async fn call(&self, request: &Value) -> anyhow::Result<Value> {
        let mut socket = loop {
            match UnixStream::connect(&self.socket).await {
                // It starts its backend before it listens.
                Err(error) if matches!(error.kind(), NotFound | ConnectionRefused) => {
                    tokio::time::sleep(START_PAUSE).await;
                }
                outcome => break BufReader::new(outcome?),
            }
        };
        socket.write_all(format!("{request}\n\n").as_bytes()).await?;
        let mut reply = String::new();
        while !reply.ends_with("\n\n") && socket.read_line(&mut reply).await? > 0 {}
        Ok(serde_json::from_str(&reply)?)
    }
}
