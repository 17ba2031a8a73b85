//! Somebody with a node, in a story that is told one step at a time.

use std::collections::HashSet;
use std::time::Duration;

use bitcoin::hex::DisplayHex;
use ferro_chain::{BlockHash, Tx, Txid};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep};

use super::StoryError;
use crate::FAUCET_ADDRESS;
use crate::client::{CallError, Client};
use crate::measure::Block;
use crate::network::NodeEntry;

/// How long a step that must succeed may take, on a machine that may be very busy.
const PATIENCE: Duration = Duration::from_secs(30);
const NO_FEE_CAP: u32 = 0;

/// The calls that wallets, attackers and builders make.
#[derive(Clone, Debug)]
pub(crate) struct Actor {
    pub(crate) client: Client,
}

/// Why a package was refused.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Refusal {
    pub(crate) reason: String,
    pub(crate) shortfall_sat: Option<u64>,
}

/// What `getpackagestatus` says.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Status {
    pub(crate) state: String,
    pub(crate) builders: Receipts,
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Receipts {
    pub(crate) total: usize,
    pub(crate) holding: usize,
    pub(crate) refusing: Vec<Verdict>,
}

/// Any answer that has a `refusal` unless it is a yes.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Verdict {
    pub(crate) refusal: Option<Refusal>,
}

impl Actor {
    pub(crate) fn new(node: &NodeEntry) -> Result<Self, CallError> {
        Ok(Self { client: node.client()? })
    }

    /// Submits a package, and returns the refusal if there is one.
    pub(crate) async fn submit(&self, txs: &[Tx]) -> Result<Option<Refusal>, CallError> {
        let verdict: Verdict = self.client.call("submitpackage", (hex(txs), NO_FEE_CAP)).await?;
        Ok(verdict.refusal)
    }

    /// Submits a package that the story needs to be accepted.
    pub(crate) async fn place(&self, txs: &[Tx]) -> Result<(), StoryError> {
        self.submit(txs).await?.map_or(Ok(()), |it| Err(StoryError::Refused(it.reason)))
    }

    /// Submits a package that the story needs to be refused.
    pub(crate) async fn be_refused(&self, txs: &[Tx]) -> Result<Refusal, StoryError> {
        self.submit(txs).await?.ok_or(StoryError::Accepted)
    }

    /// Sends independent transactions by gossip alone, and ignores the verdicts.
    pub(crate) async fn broadcast(&self, txs: &[Tx]) -> Result<(), CallError> {
        for txs in txs.chunks(100) {
            let calls = hex(txs).into_iter().map(|hex| ("sendrawtransaction", (hex, NO_FEE_CAP)));
            self.client.batch(calls).await?;
        }
        Ok(())
    }

    pub(crate) async fn submit_ladder(
        &self,
        parent: &Tx,
        rungs: &[Tx],
        deadline_height: u32,
    ) -> Result<Option<Refusal>, CallError> {
        let params = (hex(std::slice::from_ref(parent)), hex(rungs), deadline_height);
        Ok(self.client.call::<Verdict>("submitladder", params).await?.refusal)
    }

    pub(crate) async fn abandon(&self, tx: &Tx) -> Result<(), CallError> {
        self.client.call("abandonpackage", [tx.txid()]).await
    }

    pub(crate) async fn status(&self, tx: &Tx) -> Result<Status, CallError> {
        self.client.call("getpackagestatus", [tx.txid()]).await
    }

    /// Whether `tx` is in this node's pool.
    pub(crate) async fn holds(&self, tx: &Tx) -> Result<bool, CallError> {
        match self.client.call::<IgnoredAny>("getmempoolentry", [tx.txid()]).await {
            Err(CallError::Rpc(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    pub(crate) async fn pool(&self) -> Result<HashSet<Txid>, CallError> {
        self.client.call("getrawmempool", ()).await
    }

    pub(crate) async fn height(&self) -> Result<u32, CallError> {
        self.client.call("getblockcount", ()).await
    }

    /// Whether the node's networking is switched on.
    pub(crate) async fn is_connected(&self) -> Result<bool, CallError> {
        let info: serde_json::Value = self.client.call("getnetworkinfo", ()).await?;
        Ok(info["networkactive"] == true)
    }

    /// Whether the node has a link to some node besides one other builder.
    pub(crate) async fn has_peers(&self) -> Result<bool, CallError> {
        Ok(self.client.call::<Vec<IgnoredAny>>("getpeerinfo", ()).await?.len() > 2)
    }

    /// What this node would put in the next block.
    pub(crate) async fn template(&self) -> Result<HashSet<Txid>, CallError> {
        #[derive(Deserialize)]
        struct Template {
            transactions: Vec<Entry>,
        }
        #[derive(Deserialize)]
        struct Entry {
            txid: Txid,
        }
        let request = serde_json::json!([{"rules": ["segwit"]}]);
        let template: Template = self.client.call("getblocktemplate", request).await?;
        Ok(template.transactions.into_iter().map(|entry| entry.txid).collect())
    }

    /// Has this builder make a block from its template.
    pub(crate) async fn mine(&self) -> Result<Block, CallError> {
        let [hash]: [BlockHash; 1] =
            self.client.call("generatetoaddress", (1, FAUCET_ADDRESS)).await?;
        self.client.call("getblock", (hash, 1)).await
    }

    /// Has this builder make a block of exactly `txs`, as one in league with an attacker would.
    pub(crate) async fn mine_exactly(&self, txs: &[Tx]) -> Result<Block, CallError> {
        #[derive(Deserialize)]
        struct Generated {
            hash: BlockHash,
        }
        let block: Generated =
            self.client.call("generateblock", (FAUCET_ADDRESS, hex(txs))).await?;
        self.client.call("getblock", (block.hash, 1)).await
    }
}

/// Waits for `condition` for at most `patience`, and says whether it came true.
pub(crate) async fn within(
    patience: Duration,
    mut condition: impl AsyncFnMut() -> Result<bool, CallError>,
) -> Result<bool, CallError> {
    let start = Instant::now();
    while !condition().await? {
        if start.elapsed() > patience {
            return Ok(false);
        }
        // Look often at first, so that a short wait can be timed.
        sleep(start.elapsed().min(Duration::from_secs(2)) / 20).await;
    }
    Ok(true)
}

/// Waits for something that the story needs to happen.
pub(crate) async fn until(
    what: &'static str,
    condition: impl AsyncFnMut() -> Result<bool, CallError>,
) -> Result<(), StoryError> {
    within(PATIENCE, condition).await?.then_some(()).ok_or(StoryError::Stalled(what))
}

fn hex(txs: &[Tx]) -> Vec<String> {
    txs.iter().map(|tx| tx.bytes().to_lower_hex_string()).collect()
}
