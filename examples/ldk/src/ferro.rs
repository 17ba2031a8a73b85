//! LDK's view of a ferro node: a source of blocks, a fee estimator and a broadcaster.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::Context;
use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Amount, Transaction, Txid};
use lightning::chain::chaininterface::{
    BroadcasterInterface, ConfirmationTarget, FEERATE_FLOOR_SATS_PER_KW, FeeEstimator,
};
use lightning_block_sync::http::HttpEndpoint;
use lightning_block_sync::rpc::RpcClient;
use serde::Deserialize;
use serde_json::{Value, json};

/// A connection to a ferro node, through LDK's own RPC client for Bitcoin Core.
pub struct Ferro {
    rpc: Arc<RpcClient>,
    next_block_sat_per_kw: AtomicU32,
    /// LDK broadcasts while it holds its own locks, so packages wait here for [`Self::flush`].
    outbox: Mutex<VecDeque<Vec<Transaction>>>,
}

/// A package that was submitted, and what ferro said.
#[derive(Debug)]
pub struct Submission {
    /// The package, as LDK made it.
    pub txs: Vec<Transaction>,
    /// `None` if the package was accepted, and so is on ferro's disk.
    pub refusal: Option<Refusal>,
}

/// Why a package was refused.
#[derive(Debug, Deserialize)]
pub struct Refusal {
    /// A stable string to branch on.
    pub reason: String,
    /// The pooled transactions that are in the way.
    pub conflicts: Vec<Txid>,
    /// If only fee is lacking, exactly how much more the child must pay.
    pub shortfall_sat: Option<u64>,
}

impl Ferro {
    /// `credentials` is `user:password`, or the contents of the node's cookie file.
    pub fn new(address: SocketAddr, credentials: &str) -> Self {
        let endpoint = HttpEndpoint::for_host(address.ip().to_string()).with_port(address.port());
        Self {
            rpc: Arc::new(RpcClient::new(&BASE64_STANDARD.encode(credentials), endpoint)),
            next_block_sat_per_kw: FEERATE_FLOOR_SATS_PER_KW.into(),
            outbox: Mutex::default(),
        }
    }

    /// The client, which `lightning-block-sync` takes as its block source.
    pub fn rpc(&self) -> Arc<RpcClient> {
        self.rpc.clone()
    }

    /// Asks what the next block costs.
    pub async fn refresh_feerate(&self) -> anyhow::Result<()> {
        let estimate: Value = self.rpc.call_method("estimatesmartfee", &[json!(1)]).await?;
        let per_kvb = Amount::from_btc(estimate["feerate"].as_f64().context("no feerate")?)?;
        let sat_per_kw = u32::try_from(per_kvb.to_sat().div_ceil(4))?;
        self.next_block_sat_per_kw.store(sat_per_kw, Ordering::Relaxed);
        Ok(())
    }

    /// Submits what LDK has broadcast. A package leaves the outbox only once it has an answer, and
    /// submitting one twice does no harm, so after an error just call this again.
    pub async fn flush(&self) -> anyhow::Result<Vec<Submission>> {
        let mut submissions = Vec::new();
        while let Some(txs) = self.oldest_package() {
            // Parents and children may come in any order, which is as much as LDK promises.
            let package: Vec<String> = txs.iter().map(serialize_hex).collect();
            let mut reply: Value = self.rpc.call_method("submitpackage", &[json!(package)]).await?;
            let refusal: Option<Refusal> = serde_json::from_value(reply["refusal"].take())?;
            let unsaved = refusal.as_ref().is_some_and(|it| it.reason == "storage-failed");
            anyhow::ensure!(!unsaved, "ferro cannot write to its disk");
            self.outbox.lock().unwrap().pop_front();
            submissions.push(Submission { txs, refusal });
        }
        Ok(submissions)
    }

    fn oldest_package(&self) -> Option<Vec<Transaction>> {
        self.outbox.lock().unwrap().front().cloned()
    }
}

impl BroadcasterInterface for Ferro {
    fn broadcast_transactions(&self, txs: &[&Transaction]) {
        self.outbox.lock().unwrap().push_back(txs.iter().map(|&tx| tx.clone()).collect());
    }
}

impl FeeEstimator for Ferro {
    fn get_est_sat_per_1000_weight(&self, target: ConfirmationTarget) -> u32 {
        match target {
            ConfirmationTarget::MinAllowedAnchorChannelRemoteFee
            | ConfirmationTarget::MinAllowedNonAnchorChannelRemoteFee
            | ConfirmationTarget::ChannelCloseMinimum => FEERATE_FLOOR_SATS_PER_KW,
            _ => self.next_block_sat_per_kw.load(Ordering::Relaxed).max(FEERATE_FLOOR_SATS_PER_KW),
        }
    }
}
