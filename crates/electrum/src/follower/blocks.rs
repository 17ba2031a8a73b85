//! Bringing the stored chain to the node's tip.

use std::time::{Duration, Instant};

use bitcoin::BlockHash;
use bitcoin::hashes::Hash;
use ferro_rpc::feed::BlockScripts;
use futures_util::future::ready;
use futures_util::{StreamExt, stream};

use super::{Failure, Follower};
use crate::index::Batch;

/// A node has four workers, and its other clients need some.
const PAGES_AT_ONCE: usize = 3;
/// An index that lacks more blocks than this says so at once, and not only when its view is too old.
const BLOCKS_IN_PASSING: u32 = 2;

impl Follower {
    pub(super) fn hash_at(&self, height: u32) -> Result<Option<BlockHash>, Failure> {
        let header = self.chain.serial_at(height).map(|serial| self.index().store.header(serial));
        Ok(header.transpose()?.map(|header| header.block_hash()))
    }

    /// Follows the node's chain up to `height`. It may stop short if that chain changes meanwhile.
    pub(super) async fn catch_up(&mut self, height: u32) -> Result<(), Failure> {
        let shared = self.shared_blocks(height).await?;
        if shared < self.chain.len() {
            tracing::info!(blocks = self.chain.len() - shared, "undoing blocks");
            self.chain.truncate(shared);
            self.last_write = None;
        }
        let mut parent = match shared.checked_sub(1) {
            Some(last) => self.hash_at(last)?.expect("it is shared"),
            None => BlockHash::all_zeros(),
        };
        while self.chain.len() <= height {
            let first = self.chain.len();
            if height - first >= BLOCKS_IN_PASSING {
                self.server.freshness.expire(format!("it has {first} of {} blocks", height + 1));
            }
            let mut batch = Batch::new(self.index().store.salt, self.chain.tip());
            let (mut work, started) = (Duration::ZERO, Instant::now());
            for next in first..=height {
                let hash = self.node.call("getblockhash", [next]).await?;
                work += self.fetch(hash, &mut batch).await?;
                if batch.blocks.last().is_none_or(|block| block.header.prev_blockhash != parent) {
                    return Ok(());
                }
                parent = hash;
                if batch.is_full() {
                    break;
                }
            }
            self.write(batch, work, started).await?;
        }
        Ok(())
    }

    /// How many of the stored blocks are in the node's chain, which is `height` high.
    async fn shared_blocks(&self, height: u32) -> Result<u32, Failure> {
        let (mut known, mut possible) = (0, self.chain.len().min(height + 1));
        let mut count = possible;
        while known < possible {
            let theirs: BlockHash = self.node.call("getblockhash", [count - 1]).await?;
            if self.hash_at(count - 1)? == Some(theirs) {
                known = count;
            } else {
                possible = count - 1;
            }
            count = (known + possible).div_ceil(2);
        }
        Ok(known)
    }

    /// Adds a block to `batch`. Returns the time that it worked, and did not wait for the node.
    async fn fetch(&self, hash: BlockHash, batch: &mut Batch) -> Result<Duration, Failure> {
        let page = |number: u32| self.node.call::<BlockScripts>("getblockscripts", (hash, number));
        let first = page(0).await?;
        let (header, rest) = (first.header, stream::iter(1..first.page_count).map(page));
        let mut pages = stream::once(ready(Ok(first))).chain(rest.buffered(PAGES_AT_ONCE));
        let mut work = Duration::ZERO;
        while let Some(page) = pages.next().await {
            let (transactions, started) = (page?.transactions, Instant::now());
            let unpacked =
                transactions.unpack(|txid, scripts| batch.add_transaction(txid, scripts));
            unpacked.ok_or(Failure::BadBlock(hash))?;
            work += started.elapsed();
        }
        let started = Instant::now();
        let is_right = header.block_hash() == hash && batch.end_block(header).is_some();
        if is_right { Ok(work + started.elapsed()) } else { Err(Failure::BadBlock(hash)) }
    }

    async fn write(
        &mut self,
        mut batch: Batch,
        work: Duration,
        began: Instant,
    ) -> Result<(), Failure> {
        let fetched = Instant::now();
        let store = &self.server.index.store;
        while store.is_backlogged() {
            store.merge()?;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        batch.sort();
        self.chain = store.write(&self.chain, &batch)?;
        tracing::info!(
            height = self.chain.len() - 1,
            blocks = batch.blocks.len(),
            txs = batch.blocks.iter().map(|block| block.txids.len()).sum::<usize>(),
            fetch_ms = (fetched - began - work).as_millis() as u64,
            index_ms = (work + fetched.elapsed()).as_millis() as u64,
            "indexed"
        );
        self.last_write = Some(batch);
        Ok(())
    }
}
