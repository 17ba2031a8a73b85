//! Finding what spends an output, in the pool or in recent blocks.

use std::collections::HashMap;
use std::ops::ControlFlow;

use ferro_chain::{BlockHash, BlockReader, Chain, ChainView, GENESIS_TXID, OutPoint, Tx};
use ferro_node::{Node, StorageError};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_with::skip_serializing_none;

use super::chain::may_be_forgotten;
use crate::rpc::args::{self, Args, FromArg};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::json::{Hex, Id, Lazy};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Outcome, Plan, storage_failed};
use crate::rpc::turns::Errand;

/// Confirmed spends have no index, so blocks are read. Stops one call from reading the whole chain.
const MAX_BLOCKS_SEARCHED: u32 = 144;
/// So many outputs are looked up in the chain at once, which takes the main loop a few milliseconds.
const OUTPUTS_PER_SLICE: usize = 1_024;
/// What a stranger's or a reader's call may spend on saved records, which is about a tenth of a second.
const OUTSIDERS_EFFORT: u64 = 1 << 19;

pub(super) const GETTXSPENDINGPREVOUT: Method = Method {
    name: "gettxspendingprevout",
    about: "Finds the transactions that spend some outputs, all at one moment. In the pool alone, \
            this is the cheapest way to watch many payments.",
    params: &[
        Param::required("outputs", Kind::Array, "`[{txid, vout}]`"),
        Param::optional(
            "options",
            Kind::Object,
            "`{}`",
            "`return_spending_tx` adds hex. With `mempool_only` false, the last 144 blocks are \
             read too, newest first; an output spent before those, or in a pruned one, is error -1",
        ),
    ],
    result: "`[{txid, vout, spendingtxid?, spendingtx?, blockhash?}]`.",
    plan: gettxspendingprevout,
};

/// The transaction that spends each output, and its block.
type Spenders = HashMap<OutPoint, (Tx, BlockHash)>;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct SpendOptions {
    mempool_only: Option<bool>,
    return_spending_tx: Option<bool>,
}

impl FromArg for SpendOptions {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        args::parse(json, "an object with `mempool_only` or `return_spending_tx`")
    }
}

fn gettxspendingprevout(args: &Args) -> Result<Plan, RpcError> {
    let outputs: Vec<OutPoint> = args.required("outputs")?;
    let options: SpendOptions = args.optional("options")?.unwrap_or_default();
    if outputs.is_empty() {
        return Err(Code::InvalidParameter.because("outputs: the list is empty"));
    }
    let with_hex = options.return_spending_tx.unwrap_or(false);
    let effort = if args.role.is_outsider() { OUTSIDERS_EFFORT } else { u64::MAX };
    let searched = if options.mempool_only == Some(false) { outputs.len() } else { 0 };
    if searched <= OUTPUTS_PER_SLICE {
        return Ok(Plan::read(move |node| {
            let mut gone = Gone::default();
            gone.advance(node.chain(), &outputs[..searched]);
            find_spenders(node, outputs, gone, with_hex, effort)
        }));
    }
    let slice = move |node: &Node, (outputs, mut gone): (Vec<OutPoint>, Gone)| {
        if let Some(why) = node.why_no_reads() {
            return ControlFlow::Break(Err(RpcError::not_ready(why)));
        }
        match gone.advance(node.chain(), &outputs[..searched]) {
            true => ControlFlow::Break(find_spenders(node, outputs, gone, with_hex, effort)),
            false => ControlFlow::Continue((outputs, gone)),
        }
    };
    Ok(Plan::sliced((outputs, Gone::default()), slice).in_turn(Errand::Inquiry))
}

fn find_spenders(
    node: &Node,
    outputs: Vec<OutPoint>,
    gone: Gone,
    with_hex: bool,
    effort: u64,
) -> Outcome {
    #[skip_serializing_none]
    #[derive(Serialize)]
    struct Spend {
        txid: Id,
        vout: u32,
        spendingtxid: Option<Id>,
        spendingtx: Option<Hex<Vec<u8>>>,
        blockhash: Option<Id>,
    }
    let has_effort_left = node.allow_effort(effort);
    let checked = |found: Result<Option<Tx>, StorageError>| match has_effort_left() {
        true => found.map_err(|error| storage_failed(&error)),
        false => Err(Code::Misc
            .because("These outputs concern too many packages outside the pool; ask for fewer")),
    };
    let pooled = outputs.iter().copied().map(node.unconfirmed_spenders()).map(checked);
    let pooled: Vec<_> = pooled.collect::<Result<_, _>>()?;
    let mut unconfirmed = node.unconfirmed_txs();
    for outpoint in gone.unplaced {
        if checked(unconfirmed(outpoint.txid))?.is_none() {
            return Err(may_be_forgotten(node.chain(), outpoint));
        }
    }
    let search = BlockSearch::new(node.chain(), gone.made_at);
    let (items, reads_disk) =
        (if with_hex { usize::MAX } else { outputs.len() }, !search.blocks.is_empty());
    let make = move || {
        let confirmed = search.run()?;
        Ok(Lazy::new(outputs.into_iter().zip(pooled).map(move |(outpoint, pooled)| {
            let confirmed = confirmed.get(&outpoint);
            let spender = pooled.as_ref().or(confirmed.map(|(tx, _)| tx));
            Spend {
                txid: outpoint.txid.into(),
                vout: outpoint.vout,
                spendingtxid: spender.map(|tx| tx.txid().into()),
                spendingtx: spender.filter(|_| with_hex).map(|tx| Hex(tx.bytes().to_vec())),
                blockhash: confirmed.map(|(_, block)| (*block).into()),
            }
        })))
    };
    if reads_disk { Answer::from_disk(make) } else { Answer::later(items, make) }
}

/// Which of a call's outputs the chain no longer has, as far as they have been looked up on one tip.
#[derive(Default)]
struct Gone {
    tip: Option<BlockHash>,
    looked_up: usize,
    /// Each with the height from which it could be spent.
    made_at: HashMap<OutPoint, u32>,
    /// Those whose transactions the chain does not know, if it may have forgotten some.
    unplaced: Vec<OutPoint>,
}

impl Gone {
    /// Looks up a slice, and says whether that was the last. It starts again if the tip has moved.
    fn advance(&mut self, chain: &Chain, outputs: &[OutPoint]) -> bool {
        let tip = Some(chain.tip().hash);
        if self.tip != tip {
            *self = Self { tip, ..Self::default() };
        }
        let made_at = |outpoint: &OutPoint| match outpoint.txid == *GENESIS_TXID {
            true => Some(1),
            false => chain.locate(&outpoint.txid).map(|place| place.height),
        };
        let end = outputs.len().min(self.looked_up + OUTPUTS_PER_SLICE);
        let slice = &outputs[std::mem::replace(&mut self.looked_up, end)..end];
        for coin in slice.iter().filter(|outpoint| chain.coin(outpoint).is_none()) {
            match made_at(coin) {
                Some(height) => _ = self.made_at.insert(*coin, height),
                None => self.unplaced.extend(chain.has_forgotten().then_some(coin)),
            }
        }
        end == outputs.len()
    }
}

/// Outputs that the chain no longer has, and the blocks in which to look for their spenders.
struct BlockSearch {
    /// Each with the height from which it could be spent.
    gone: HashMap<OutPoint, u32>,
    /// Newest first.
    blocks: Vec<BlockReader>,
    lowest_height: u32,
}

impl BlockSearch {
    fn new(chain: &Chain, gone: HashMap<OutPoint, u32>) -> Self {
        let tip = chain.tip().height;
        let heights = (gone.values().copied().min().unwrap_or(tip + 1)..=tip).rev();
        let readers = heights.map_while(|height| chain.reader(chain.active_at(height)?));
        let blocks: Vec<_> = readers.take(MAX_BLOCKS_SEARCHED as usize).collect();
        Self { gone, lowest_height: tip + 1 - blocks.len() as u32, blocks }
    }

    fn run(mut self) -> Result<Spenders, RpcError> {
        let mut spenders = Spenders::new();
        for reader in &self.blocks {
            if self.gone.is_empty() {
                break;
            }
            for tx in reader.block()?.txs() {
                let found = tx.outpoints().filter(|outpoint| self.gone.remove(outpoint).is_some());
                spenders.extend(found.map(|outpoint| (outpoint, (tx.clone(), reader.hash()))));
            }
        }
        // The others never existed: their transactions have fewer outputs.
        match self.gone.iter().find(|(_, made_at)| **made_at < self.lowest_height) {
            Some((outpoint, _)) => Err(Code::Misc.because(format!(
                "{outpoint} is not unspent, and no block from height {} on spends it",
                self.lowest_height
            ))),
            None => Ok(spenders),
        }
    }
}
