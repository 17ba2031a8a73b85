//! Serving wallets from a node that lacks old blocks, and saying when that cannot be done.
//!
//! The index holds only txids. A node that has started from a snapshot fetches a block when it is asked for one of
//! its transactions, but may not know which block that is. The index does, from the history that named it.

use std::collections::HashMap;
use std::time::Duration;

use bitcoin::{BlockHash, Txid};
use ferro_rpc::error::{Code, RpcError};
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::clients::Charge;
use crate::index::{Index, Item, ReadError};
use crate::lanes::Lane;
use crate::server::Server;
use crate::session::Caller;

const LOOK_GAP: Duration = Duration::from_secs(1);
/// A request waits this long for the node to fetch a block. Wallets wait 5 s or more.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_GAP: Duration = Duration::from_millis(100);
/// A connection that has been shown more transactions than this has the earlier ones forgotten.
const MAX_SHOWN: usize = 100_000;
/// About what each of them takes.
const SHOWN_BYTES: usize = 64;
const UNFIT: &str = "The node has pruned old blocks or cannot get them, so wallets cannot sync";

/// What the node has of the old blocks.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stock {
    #[default]
    Whole,
    /// It lacks some, which can be had.
    Partial,
    Unavailable,
}

#[derive(Default)]
pub struct OldBlocks(Mutex<Stock>);

impl OldBlocks {
    pub fn are_lacking(&self) -> bool {
        *self.0.lock() != Stock::Whole
    }

    /// Fails if the node cannot supply every transaction. A Lightning node that misses one sees no cheat.
    pub fn require(&self) -> Result<(), RpcError> {
        let is_fit = *self.0.lock() != Stock::Unavailable;
        if is_fit { Ok(()) } else { Err(Code::NotReady.because(UNFIT)) }
    }

    /// Repeats a request to the node for a while, if it may have failed for a block that is now on its way.
    pub async fn patiently<T, F>(&self, request: impl Fn() -> F) -> Result<T, RpcError>
    where
        F: Future<Output = Result<T, RpcError>>,
    {
        let deadline = Instant::now() + PATIENCE;
        let may_pass = |error: &RpcError| {
            matches!(error.code, Code::NotReady | Code::Misc)
                && self.are_lacking()
                && Instant::now() < deadline
        };
        loop {
            match request().await {
                Err(error) if may_pass(&error) => {}
                outcome => return outcome,
            }
            sleep(RETRY_GAP).await;
        }
    }
}

/// Keeps the server's knowledge of the node's old blocks up to date.
pub async fn watch(server: &Server) {
    loop {
        if let Some(stock) = take_stock(server).await {
            let before = std::mem::replace(&mut *server.old_blocks.0.lock(), stock);
            match [before, stock].map(|stock| stock == Stock::Unavailable) {
                [false, true] => tracing::warn!("{UNFIT}"),
                [true, false] => tracing::info!("the node can supply old blocks again"),
                _ => {}
            }
        }
        sleep(LOOK_GAP).await;
    }
}

/// `None` if the node or the index cannot tell now.
async fn take_stock(server: &Server) -> Option<Stock> {
    #[derive(Deserialize)]
    struct Info {
        pruneheight: Option<u32>,
        unavailable_height: Option<u32>,
    }
    let Server { node, index, .. } = server;
    let info: Info = node.call("getblockchaininfo", [(); 0]).await.ok()?;
    let Some(height) = info.unavailable_height else {
        return Some(if info.pruneheight > Some(0) { Stock::Partial } else { Stock::Whole });
    };
    // Behind a gateway that was one member's word, and another may have the block.
    let (coinbase, block) = block_in_place(|| {
        let coinbase = index.store.txids(index.serial_at(height).ok()?, 0..1).ok()?.pop()?;
        Some((coinbase, hash_at(index, height).ok()?))
    })?;
    let found = node.call::<IgnoredAny>("getrawtransaction", (coinbase, 0, block)).await;
    Some(if found.is_ok() { Stock::Partial } else { Stock::Unavailable })
}

fn hash_at(index: &Index, height: u32) -> Result<BlockHash, ReadError> {
    Ok(index.header_at(&index.chain(), height)?.block_hash())
}

/// The heights of the confirmed transactions in the histories that one client has read while blocks were lacking.
#[derive(Default)]
pub struct Shown {
    heights: HashMap<Txid, u32>,
    charge: Option<Charge>,
}

impl Caller {
    pub fn note_history(&self, history: &[Item]) {
        let mut shown = self.shown.lock();
        let are_lacking = self.server.old_blocks.are_lacking();
        if !are_lacking || shown.heights.len() > MAX_SHOWN {
            *shown = Shown::default();
        }
        if are_lacking {
            let Shown { heights, charge } = &mut *shown;
            let confirmed = history.iter().filter(|item| item.height > 0);
            heights.extend(confirmed.map(|item| (item.tx_hash, item.height as u32)));
            charge.get_or_insert_with(|| self.client.charge(0)).set(SHOWN_BYTES * heights.len());
        }
    }

    /// The block of a transaction that such a history has named, if it is still there.
    pub async fn block_of(&self, txid: Txid) -> Option<BlockHash> {
        let height = self.shown.lock().heights.get(&txid).copied();
        let height = height.filter(|_| self.server.old_blocks.are_lacking())?;
        let read = move |index: &Index| {
            let serial = index.serial_at(height).ok()?;
            index.store.position(serial, txid).ok()??;
            Some(index.store.header(serial).ok()?.block_hash())
        };
        self.in_lane(Lane::ShortRead, read).await
    }
}
