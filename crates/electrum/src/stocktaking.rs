//! Finding out which [old blocks](crate::old_blocks) the node has, and which one a client needs.

use std::time::Duration;

use bitcoin::{BlockHash, Txid};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::index::{Index, Item, ReadError};
use crate::lanes::Lane;
use crate::old_blocks::{Shown, Stock, UNFIT};
use crate::server::Server;
use crate::session::Caller;

const LOOK_GAP: Duration = Duration::from_secs(1);
/// A connection that has been shown more transactions than this has the earlier ones forgotten.
const MAX_SHOWN: usize = 100_000;
/// About what each of them takes.
const SHOWN_BYTES: usize = 64;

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
    let (node, index) = (&server.public.node, &server.index);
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
