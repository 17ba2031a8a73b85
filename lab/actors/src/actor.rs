//! Somebody with a node, in a story that is told one step at a time.

use std::collections::HashSet;
use std::time::Duration;

use bitcoin::hex::DisplayHex;
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_chain::{BlockHash, OutPoint, Tx, Txid};
use ferro_launcher::NodeEntry;
use ferro_measure::Block;
use ferro_rpc::client::{CallError, Client};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep};

use super::StoryError;

/// How long a step that must succeed may take, on a machine that may be very busy.
const PATIENCE: Duration = Duration::from_secs(30);
const NO_FEE_CAP: u32 = 0;

/// The calls that wallets, attackers and builders make.
#[derive(Clone, Debug)]
pub struct Actor {
    /// For any other call.
    pub client: Client,
}

/// Why a package was refused.
#[derive(Clone, Debug, Deserialize)]
pub struct Refusal {
    /// The stable reason.
    pub reason: String,
    /// The fee that is lacking, if nothing else is.
    pub shortfall_sat: Option<u64>,
}

/// What `getpackagestatus` says.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// The record's state.
    pub state: String,
    /// What the builders answered.
    pub builders: Receipts,
}

/// The builders' answers to a courier.
#[derive(Clone, Debug, Deserialize)]
pub struct Receipts {
    /// How many builders there are.
    pub total: usize,
    /// How many hold the package.
    pub holding: usize,
    /// The answers of those that refused.
    pub refusing: Vec<Verdict>,
}

/// Any answer that has a `refusal` unless it is a yes.
#[derive(Clone, Debug, Deserialize)]
pub struct Verdict {
    /// Why the answer is no.
    pub refusal: Option<Refusal>,
}

impl Actor {
    /// An actor that calls `node`.
    pub fn new(node: &NodeEntry) -> Result<Self, CallError> {
        Ok(Self { client: node.client()? })
    }

    /// Submits a package, and returns the refusal if there is one.
    pub async fn submit(&self, txs: &[Tx]) -> Result<Option<Refusal>, CallError> {
        let verdict: Verdict = self.client.call("submitpackage", (hex(txs), NO_FEE_CAP)).await?;
        Ok(verdict.refusal)
    }

    /// The fee that a transaction lacks, if it lacks nothing else. Nothing is submitted.
    pub async fn quote(&self, tx: &Tx) -> Result<Option<u64>, CallError> {
        let arguments = (hex(std::slice::from_ref(tx)), NO_FEE_CAP);
        let [verdict]: [Verdict; 1] = self.client.call("testmempoolaccept", arguments).await?;
        Ok(verdict.refusal.and_then(|refusal| refusal.shortfall_sat))
    }

    /// Submits a package that the story needs to be accepted.
    pub async fn place(&self, txs: &[Tx]) -> Result<(), StoryError> {
        self.submit(txs).await?.map_or(Ok(()), |refusal| Err(StoryError::Refused(refusal.reason)))
    }

    /// Submits a package that the story needs to be refused.
    pub async fn be_refused(&self, txs: &[Tx]) -> Result<Refusal, StoryError> {
        self.submit(txs).await?.ok_or(StoryError::Accepted)
    }

    /// Sends independent transactions by gossip alone, and ignores the verdicts.
    pub async fn broadcast(&self, txs: &[Tx]) -> Result<(), CallError> {
        for txs in txs.chunks(100) {
            let calls = hex(txs).into_iter().map(|hex| ("sendrawtransaction", (hex, NO_FEE_CAP)));
            self.client.batch(calls).await?;
        }
        Ok(())
    }

    /// Submits a ladder, and returns the refusal if there is one.
    pub async fn submit_ladder(
        &self,
        parent: &Tx,
        rungs: &[Tx],
        deadline_height: u32,
    ) -> Result<Option<Refusal>, CallError> {
        let params = (hex(std::slice::from_ref(parent)), hex(rungs), deadline_height);
        Ok(self.client.call::<Verdict>("submitladder", params).await?.refusal)
    }

    /// Has the node watch `funding`, and keep `justice` until its parent has spent that.
    pub async fn arm(&self, justice: &Tx, funding: OutPoint) -> Result<(), StoryError> {
        let funding = serde_json::json!({"txid": funding.txid, "vout": funding.vout});
        self.client.call::<IgnoredAny>("watchoutpoints", [[&funding]]).await?;
        let verdict: Verdict =
            self.client.call("armpackage", (hex(std::slice::from_ref(justice)), funding)).await?;
        verdict.refusal.map_or(Ok(()), |refusal| Err(StoryError::Refused(refusal.reason)))
    }

    /// What spends the first watched outpoint that is spent.
    pub async fn first_spender(&self) -> Result<Option<Txid>, CallError> {
        let listing: serde_json::Value = self.client.call("listspends", ()).await?;
        Ok(Txid::deserialize(&listing["spends"][0]["spendingtxid"]).ok())
    }

    /// Abandons the saved package that holds `tx`.
    pub async fn abandon(&self, tx: &Tx) -> Result<(), CallError> {
        self.client.call("abandonpackage", [tx.txid()]).await
    }

    /// The status of the saved package that holds `tx`.
    pub async fn status(&self, tx: &Tx) -> Result<Status, CallError> {
        self.client.call("getpackagestatus", [tx.txid()]).await
    }

    /// Whether `tx` is in this node's pool.
    pub async fn holds(&self, tx: &Tx) -> Result<bool, CallError> {
        match self.client.call::<IgnoredAny>("getmempoolentry", [tx.txid()]).await {
            Err(CallError::Rpc(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// What is in this node's pool.
    pub async fn pool(&self) -> Result<HashSet<Txid>, CallError> {
        self.client.call("getrawmempool", ()).await
    }

    /// The height of this node's tip.
    pub async fn height(&self) -> Result<u32, CallError> {
        self.client.call("getblockcount", ()).await
    }

    /// Whether the node's networking is switched on.
    pub async fn is_connected(&self) -> Result<bool, CallError> {
        let info: serde_json::Value = self.client.call("getnetworkinfo", ()).await?;
        Ok(info["networkactive"] == true)
    }

    /// Whether the node has a link to some node besides one other builder.
    pub async fn has_peers(&self) -> Result<bool, CallError> {
        Ok(self.client.call::<Vec<IgnoredAny>>("getpeerinfo", ()).await?.len() > 2)
    }

    /// What this node would put in the next block.
    pub async fn template(&self) -> Result<HashSet<Txid>, CallError> {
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
    pub async fn mine(&self) -> Result<Block, CallError> {
        let [hash]: [BlockHash; 1] =
            self.client.call("generatetoaddress", (1, FAUCET_ADDRESS)).await?;
        self.client.call("getblock", (hash, 1)).await
    }

    /// Has this builder make a block of exactly `txs`, as one in league with an attacker would.
    pub async fn mine_exactly(&self, txs: &[Tx]) -> Result<Block, CallError> {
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
pub async fn within(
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
pub async fn until(
    what: &'static str,
    condition: impl AsyncFnMut() -> Result<bool, CallError>,
) -> Result<(), StoryError> {
    within(PATIENCE, condition).await?.then_some(()).ok_or(StoryError::Stalled(what))
}

fn hex(txs: &[Tx]) -> Vec<String> {
    txs.iter().map(|tx| tx.bytes().to_lower_hex_string()).collect()
}
