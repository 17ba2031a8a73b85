//! LDK's view of a ferro node: a source of blocks, a fee estimator and a broadcaster.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Context, anyhow};
use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Amount, OutPoint, Transaction, Txid};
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
    outbox: Mutex<Vec<Vec<Transaction>>>,
    /// LDK broadcasts a funding or a cooperative close only once, so a refused one waits here for a block.
    refused: Mutex<Vec<Vec<Transaction>>>,
    unarmed: Mutex<Vec<Justice>>,
}

/// What punishes one revoked commitment.
#[derive(Clone, Debug, PartialEq)]
pub struct Justice {
    /// The channel's funding output.
    pub funding: OutPoint,
    /// Alternative spends of the cheat's output, cheapest first.
    pub rungs: Vec<Transaction>,
    /// One of them must confirm within so many blocks of the cheat.
    pub blocks: u16,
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
    ///
    /// # Panics
    ///
    /// Unless `address` is on loopback, since they are sent in the clear. A [`tunnel`](crate::tunnel()) reaches others.
    pub fn new(address: SocketAddr, credentials: &str) -> Self {
        assert!(
            address.ip().is_loopback(),
            "{address} would get the password in the clear: use `tunnel`"
        );
        let endpoint = HttpEndpoint::for_host(address.ip().to_string()).with_port(address.port());
        Self {
            rpc: Arc::new(RpcClient::new(&BASE64_STANDARD.encode(credentials), endpoint)),
            next_block_sat_per_kw: FEERATE_FLOOR_SATS_PER_KW.into(),
            outbox: Mutex::default(),
            refused: Mutex::default(),
            unarmed: Mutex::default(),
        }
    }

    /// The client, which `lightning-block-sync` takes as its block source.
    pub fn rpc(&self) -> Arc<RpcClient> {
        self.rpc.clone()
    }

    /// Asks what the next block costs.
    pub async fn refresh_feerate(&self) -> anyhow::Result<()> {
        let params = [json!(1), json!("conservative")];
        let estimate: Value = self.rpc.call_method("estimatesmartfee", &params).await?;
        let per_kvb = Amount::from_btc(estimate["feerate"].as_f64().context("no feerate")?)?;
        let sat_per_kw = u32::try_from(per_kvb.to_sat().div_ceil(4))?;
        self.next_block_sat_per_kw.store(sat_per_kw, Ordering::Relaxed);
        Ok(())
    }

    /// Submits all that LDK has broadcast, and returns what got a clear answer. The rest stays for the
    /// next call, since submitting a package twice does no harm, and holds nothing else back: a
    /// gateway that gives error -20 may still have passed it on.
    pub async fn flush(&self) -> Vec<Submission> {
        let packages = self.outbox.lock().unwrap().clone();
        let mut answers = Vec::new();
        for txs in &packages {
            let answer = self.submit(txs).await;
            answers.push(answer.inspect_err(|error| tracing::warn!("in doubt: {error:#}")).ok());
        }

        // Newest first, so that each is seen beside the later ones that may stand.
        let (mut submissions, mut standing) = (Vec::new(), Vec::<(&[Transaction], bool)>::new());
        for (at, txs) in packages.iter().enumerate().rev() {
            let answer = answers.pop().expect("one for each package");
            let mut bumps = standing.iter().filter(|(later, _)| conflict(txs, later));
            let mut earlier = packages[..at].iter().zip(&answers);
            match answer {
                None if bumps.any(|(_, is_saved)| *is_saved) => {}
                None => {
                    standing.push((txs, false));
                    continue;
                }
                // This quote is for outbidding our own bump.
                Some(Some(_)) if bumps.next().is_some() => {}
                Some(Some(_))
                    if earlier.any(|(other, answer)| answer.is_none() && spends(txs, other)) =>
                {
                    continue;
                }
                Some(refusal) => {
                    standing.extend(refusal.is_none().then_some((&txs[..], true)));
                    submissions.insert(0, Submission { txs: txs.clone(), refusal });
                }
            }
            self.outbox.lock().unwrap().retain(|queued| queued != txs);
        }
        submissions.iter().for_each(|submission| self.keep_if_refused(submission));
        submissions
    }

    /// Call this after each block. The next [`Self::flush`] then submits again what was refused, unless its coins
    /// were gone, or LDK has since broadcast something in its place.
    pub fn retry_refused(&self) {
        let refused = std::mem::take(&mut *self.refused.lock().unwrap());
        self.outbox.lock().unwrap().splice(..0, refused);
    }

    fn keep_if_refused(&self, Submission { txs, refusal }: &Submission) {
        let (Some(refusal), mut refused) = (refusal, self.refused.lock().unwrap()) else { return };
        let lacks_coins = refusal.reason == "bad-txns-inputs-missingorspent";
        if !lacks_coins || refused.iter().any(|parent| spends(txs, parent)) {
            refused.push(txs.clone());
        }
    }

    /// Queues a justice for [`Self::flush_justice`].
    pub fn arm(&self, justice: Justice) {
        self.unarmed.lock().unwrap().push(justice);
    }

    /// Arms what is queued. Once this has succeeded, the node can go offline. What gets no clear answer is
    /// tried again, and holds nothing else back.
    pub async fn flush_justice(&self) -> anyhow::Result<()> {
        let (queued, mut outcome) = (self.unarmed.lock().unwrap().clone(), Ok(()));
        for justice in &queued {
            let armed = self.submit_justice(justice).await.and_then(|refusal| {
                self.unarmed.lock().unwrap().retain(|other| other != justice);
                refusal.map_or(Ok(()), |refusal| Err(anyhow!("a justice is refused: {refusal:?}")))
            });
            outcome = outcome.and(armed);
        }
        outcome
    }

    async fn submit_justice(&self, justice: &Justice) -> anyhow::Result<Option<Refusal>> {
        let Justice { funding: OutPoint { txid, vout }, rungs, blocks } = justice;
        let rungs = Value::from_iter(rungs.iter().map(serialize_hex));
        let funding = json!({"txid": txid, "vout": vout});
        self.save("armladder", &[json!([]), rungs, json!(blocks), funding]).await
    }

    async fn submit(&self, txs: &[Transaction]) -> anyhow::Result<Option<Refusal>> {
        // Parents and children may come in any order, which is as much as LDK promises.
        let package: Vec<String> = txs.iter().map(serialize_hex).collect();
        // The 0 turns off the fee cap, since LDK sets its fees by what each claim is worth.
        self.save("submitpackage", &[json!(package), json!(0)]).await
    }

    /// An error leaves it open whether anything was saved.
    async fn save(&self, method: &str, params: &[Value]) -> anyhow::Result<Option<Refusal>> {
        let mut reply: Value = self.rpc.call_method(method, params).await?;
        let refusal: Option<Refusal> = serde_json::from_value(reply["refusal"].take())?;
        let is_unsaved = refusal.as_ref().is_some_and(|refusal| refusal.reason == "storage-failed");
        anyhow::ensure!(!is_unsaved, "ferro cannot save it");
        Ok(refusal)
    }
}

/// Whether two different transactions, one of each package, spend the same coin.
fn conflict(one: &[Transaction], other: &[Transaction]) -> bool {
    let coins_of_own = |package: &[Transaction], shared: &[Transaction]| -> Vec<OutPoint> {
        let own = package.iter().filter(|tx| !shared.contains(tx));
        own.flat_map(|tx| &tx.input).map(|input| input.previous_output).collect()
    };
    let coins = coins_of_own(one, other);
    coins_of_own(other, one).iter().any(|coin| coins.contains(coin))
}

/// Whether `package` spends an output of `earlier` that it does not bring along itself.
fn spends(package: &[Transaction], earlier: &[Transaction]) -> bool {
    let outside = earlier.iter().filter(|tx| !package.contains(tx));
    let txids: Vec<Txid> = outside.map(Transaction::compute_txid).collect();
    package.iter().flat_map(|tx| &tx.input).any(|input| txids.contains(&input.previous_output.txid))
}

impl BroadcasterInterface for Ferro {
    fn broadcast_transactions(&self, txs: &[&Transaction]) {
        let package: Vec<Transaction> = txs.iter().map(|&tx| tx.clone()).collect();
        self.refused.lock().unwrap().retain(|old| *old != package && !conflict(old, &package));
        let mut outbox = self.outbox.lock().unwrap();
        if !outbox.contains(&package) {
            outbox.push(package);
        }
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
