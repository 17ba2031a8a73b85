//! Keeps the index in step with the node, on a thread of its own.
//!
//! Each round asks for the pool's changes, which come with the tip of the same moment. It brings the
//! stored chain to that tip, waits until the pool has told all that the tip did to it, and only then shows
//! readers both. So no history ever lacks a transaction that has left the pool for a block, or has it twice.

mod blocks;
mod pool;

use std::sync::Arc;
use std::time::Duration;

use bitcoin::BlockHash;
use ferro_rpc::client::{CallError, Client};
use ferro_rpc::feed::PoolChanges;
use parking_lot::RwLockWriteGuard;
use tokio::time::{Instant, sleep, timeout};

use crate::freshness::{MAX_AGE, Tip};
use crate::index::{Batch, Chain, Index, Pooled, ScriptKey, StoreError};
use crate::server::Server;

const ROUND_GAP: Duration = Duration::from_millis(100);
/// Clients can hurry a round, but not so as to load the node.
const LEAST_ROUND_GAP: Duration = Duration::from_millis(10);
const RETRY_GAP: Duration = Duration::from_millis(250);
/// Each sweep goes through the busiest scripts' lists, and readers wait for that.
const SWEEP_GAP: Duration = Duration::from_secs(2);
/// How many scripts are tidied before readers get their turn, which takes about 50 µs.
const SCRIPTS_PER_SWEEP: usize = 256;

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Node(#[from] CallError),
    #[error("the node may be cut off from the builders")]
    NodeIsStale,
    #[error("what the node sent is not block {0}")]
    BadBlock(BlockHash),
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub struct Follower {
    server: Arc<Server>,
    node: Client,
    /// What the store has, which may be ahead of the view.
    chain: Chain,
    /// The last blocks of that chain, until the view takes them.
    last_write: Option<Batch>,
    pending: pool::Pending,
    /// What has left the pool, and is still listed under its scripts.
    unswept: Vec<Arc<Pooled>>,
    sweep_at: Instant,
}

impl Follower {
    pub fn new(server: Arc<Server>, node: Client) -> Result<Self, StoreError> {
        let chain = server.index.store.chain()?;
        let (pending, unswept, sweep_at) = (pool::Pending::default(), Vec::new(), Instant::now());
        Ok(Self { server, node, chain, last_write: None, pending, unswept, sweep_at })
    }

    pub async fn run(mut self) {
        let mut trouble = None;
        loop {
            match self.round().await {
                Ok(false) => {}
                Ok(true) => {
                    if trouble.take().is_some() {
                        tracing::info!("in step with the node again");
                    }
                    sleep(LEAST_ROUND_GAP).await;
                    let nudge = self.server.freshness.nudge.notified();
                    _ = timeout(ROUND_GAP - LEAST_ROUND_GAP, nudge).await;
                }
                Err(failure) => {
                    let why = failure.to_string();
                    if trouble.replace(why.clone()).as_ref() != Some(&why) {
                        tracing::warn!(why, "cannot follow the node, so histories are refused");
                    }
                    self.server.freshness.expire(why);
                    if let Failure::Store(error) = failure {
                        self.server.note_failure(&error);
                    }
                    sleep(RETRY_GAP).await;
                }
            }
        }
    }

    fn index(&self) -> &Index {
        &self.server.index
    }

    /// Returns whether it has renewed the view.
    async fn round(&mut self) -> Result<bool, Failure> {
        let (as_of, params) = (Instant::now(), (self.pending.cursor, self.pending.wanted()));
        let changes: PoolChanges = self.node.call("getpoolchanges", params).await?;
        let PoolChanges { bestblockhash, height, may_be_stale, is_settled, .. } = changes;
        let (index, is_progress) =
            (&self.server.index, changes.is_whole || !changes.entries.is_empty());
        self.pending.absorb(changes, &index.view().pool, index.store.salt);
        if !self.is_at(height, bestblockhash)? {
            self.catch_up(height).await?;
        }
        if may_be_stale {
            return Err(Failure::NodeIsStale);
        }
        if is_settled
            && self.is_at(height, bestblockhash)?
            && self.pending.is_complete()
            && as_of.elapsed() < MAX_AGE
        {
            let header = self.index().store.header(self.chain.tip().expect("it has that block"))?;
            self.publish(Tip { height, header }, as_of);
            return Ok(true);
        }
        if !is_progress {
            sleep(LEAST_ROUND_GAP).await;
        }
        Ok(false)
    }

    fn is_at(&self, height: u32, hash: BlockHash) -> Result<bool, Failure> {
        Ok(self.chain.len() == height + 1 && self.hash_at(height)? == Some(hash))
    }

    fn publish(&mut self, tip: Tip, as_of: Instant) {
        let Server { index, freshness, subscriptions, .. } = &*self.server;
        let mut view = index.view_mut();
        let [came, went] = self.pending.apply(&mut view.pool);
        let old_tip = view.chain.tip();
        let has_tip_moved = old_tip != self.chain.tip();
        if has_tip_moved {
            view.chain = Arc::new(self.chain.clone());
            view.newest = self.last_write.take();
        }
        // Under the lock, so that a client can hear of a tip before any answer that rests on it.
        freshness.renew(tip, as_of);
        drop(view);

        let changed = if has_tip_moved {
            let (mut followed, view) = (subscriptions.scripts(), index.view());
            if let Some(news) = view.newest.as_ref().filter(|batch| batch.base == old_tip) {
                // A pooled transaction's height changes when its last pooled parent confirms.
                followed.retain(|key| {
                    news.of_script(*key).next().is_some() || view.pool.listed(*key) > 0
                });
            }
            followed
        } else {
            scripts_of(came.iter().chain(&went))
        };
        subscriptions.tell(&changed, old_tip, has_tip_moved);
        // What has just left waits for a later sweep, so that subscribers are told first.
        if Instant::now() >= self.sweep_at || has_tip_moved {
            self.sweep();
        }
        if self.unswept.is_empty() {
            self.sweep_at = Instant::now() + SWEEP_GAP;
        }
        self.unswept.extend(went);
    }

    fn sweep(&mut self) {
        let gone = std::mem::take(&mut self.unswept);
        for scripts in scripts_of(gone.iter()).chunks(SCRIPTS_PER_SWEEP) {
            let mut view = self.index().view_mut();
            scripts.iter().for_each(|script| view.pool.sweep(*script));
            RwLockWriteGuard::unlock_fair(view);
        }
    }
}

/// Each once.
fn scripts_of<'a>(txs: impl Iterator<Item = &'a Arc<Pooled>>) -> Vec<ScriptKey> {
    let mut scripts = Vec::from_iter(txs.flat_map(|tx| tx.scripts.iter().copied()));
    scripts.sort_unstable_by_key(|script| script.number());
    scripts.dedup();
    scripts
}
