//! What has become of an output, worked out from the history of its script.
//!
//! The index has no rows for outputs. Their scripts' histories name the funder and the spender with their heights,
//! and the node says which of those transactions is the spender.

use bitcoin::hex::FromHex;
use bitcoin::{OutPoint, Txid};
use ferro_chain::Tx;
use ferro_rpc::client::Reply;
use ferro_rpc::error::{Code, RpcError};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::time::Instant;

use crate::fate::{Fate, Finding};
use crate::index::{History, Index, Item, ReadError, ScriptKey};
use crate::lanes::Lane;
use crate::session::{Caller, node_error};

/// So many are fetched in one request, of at most 13 MB.
pub const TXS_AT_ONCE: usize = 16;
/// How often to go through the history, if the node has moved on from it.
const TRIES: usize = 5;

/// How the spender is to be known. Anyone can make a history long, so its transactions are fetched as a last resort.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lead {
    Unasked,
    Unspent,
    Spender(Txid),
    Search,
}

impl Caller {
    /// The fate of `outpoint`, which pays `script`. It was `old` when the client was last told.
    pub async fn find_fate(
        &self,
        (script, outpoint): (ScriptKey, OutPoint),
        old: Fate,
        lane: Lane,
    ) -> Result<Finding, RpcError> {
        let mut lead = old.spender_txhash.map_or(Lead::Unasked, Lead::Spender);
        for attempt in 0..TRIES {
            let was_remembered = attempt == 0 && lead != Lead::Unasked;
            lead = match self.walk(script, outpoint, &mut lead, lane).await {
                Ok(Some(finding)) => return Ok(finding),
                Ok(None) if was_remembered => Lead::Unasked,
                Ok(None) => Lead::Search,
                Err(error) if error.code == Code::NotFound => Lead::Unasked,
                Err(error) => return Err(error),
            };
            if !was_remembered {
                self.server.freshness.require(Some(Instant::now())).await?;
            }
        }
        Err(Code::NotReady.because("The script's history keeps changing; try again"))
    }

    /// Goes through one view's history. `None` if that lacks the spender which `lead` names.
    async fn walk(
        &self,
        script: ScriptKey,
        outpoint: OutPoint,
        lead: &mut Lead,
        lane: Lane,
    ) -> Result<Option<Finding>, RpcError> {
        let first = move |index: &Index, limit| turn_page(index, index.history(script, limit)?);
        let (mut page, mut rest) = self.read_in(lane, self.history_limit(), first).await?;
        let (mut funder, mut spender) = (None, None);
        loop {
            let _charge = self.client.charge(size_of_val(&page[..]) + rest.held_bytes());
            self.note_history(&page);
            // The pool's transactions are in no order of descent.
            page.retain(|item| {
                let may_spend = funder.is_some() || item.fee.is_some();
                funder = funder.or((item.tx_hash == outpoint.txid).then_some(item.height));
                may_spend && item.tx_hash != outpoint.txid
            });
            let may_be_funded = funder.is_some() || !rest.is_over();
            if spender.is_none() && may_be_funded && !page.is_empty() {
                spender = self.spender_among(&page, outpoint, lead).await?;
            }
            if rest.is_over() || (funder.is_some() && spender.is_some()) {
                break;
            }
            let history = rest;
            (page, rest) = self.read_on(move |index| turn_page(index, history)).await?;
        }
        if funder.is_some() && spender.is_none() && matches!(lead, Lead::Spender(_)) {
            return Ok(None);
        }
        let fate = Fate {
            funder_height: funder,
            spender_txhash: spender.map(|item| item.tx_hash),
            spender_height: spender.map(|item| item.height),
        };
        Ok(Some(Finding { fate, tip: rest.tip() }))
    }

    async fn spender_among(
        &self,
        items: &[Item],
        outpoint: OutPoint,
        lead: &mut Lead,
    ) -> Result<Option<Item>, RpcError> {
        if *lead == Lead::Unasked {
            *lead = self.ask_for_lead(outpoint).await?;
        }
        match *lead {
            Lead::Unasked | Lead::Unspent => return Ok(None),
            Lead::Spender(txid) => return Ok(items.iter().find(|it| it.tx_hash == txid).copied()),
            Lead::Search => {}
        }
        let lane = if items.len() > TXS_AT_ONCE { Lane::LongFetch } else { Lane::ShortFetch };
        for items in items.chunks(TXS_AT_ONCE) {
            let search = || self.search(items, outpoint, lane);
            if let Some(at) = self.server.old_blocks.patiently(search).await? {
                return Ok(Some(items[at]));
            }
        }
        Ok(None)
    }

    async fn ask_for_lead(&self, OutPoint { txid, vout }: OutPoint) -> Result<Lead, RpcError> {
        #[derive(Deserialize)]
        struct Spend {
            spendingtxid: Option<Txid>,
        }
        if self.fetch::<Option<IgnoredAny>>("gettxout", (txid, vout)).await?.is_some() {
            return Ok(Lead::Unspent);
        }
        let outputs = [json!({"txid": txid, "vout": vout})];
        let [Spend { spendingtxid }] = self.fetch("gettxspendingprevout", [outputs]).await?;
        Ok(spendingtxid.map_or(Lead::Search, Lead::Spender))
    }

    /// Which of `items` spends `outpoint`, if any does.
    async fn search(
        &self,
        items: &[Item],
        outpoint: OutPoint,
        lane: Lane,
    ) -> Result<Option<usize>, RpcError> {
        let _turn = self.client.enter(lane).await;
        let replies = self.fetch_txs(items).await?;
        let search = move || {
            for (at, reply) in replies.into_iter().enumerate() {
                if tx_in(reply)?.outpoints().any(|spent| spent == outpoint) {
                    return Ok(Some(at));
                }
            }
            Ok(None)
        };
        tokio::task::spawn_blocking(search).await.expect("decoding does not panic")
    }

    /// The node's reply for each of these transactions. The caller has a turn to fetch.
    pub async fn fetch_txs(&self, items: &[Item]) -> Result<Vec<Reply>, RpcError> {
        let mut calls = Vec::new();
        for Item { tx_hash, .. } in items {
            calls.push(("getrawtransaction", (*tx_hash, 0, self.block_of(*tx_hash).await)));
        }
        self.audience.node.batch(calls).await.map_err(node_error)
    }
}

pub fn tx_in(reply: Reply) -> Result<Tx, RpcError> {
    let hex: String = reply.parse().map_err(node_error)?;
    let tx = Vec::from_hex(&hex).ok().and_then(|bytes| Tx::decode(&bytes).ok());
    tx.ok_or_else(|| Code::Internal.because("The node sent no transaction"))
}

fn turn_page(index: &Index, mut history: History) -> Result<(Vec<Item>, History), ReadError> {
    Ok((history.next_page(index)?, history))
}
