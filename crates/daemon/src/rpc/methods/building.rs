//! Templates, and making blocks.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use ferro_chain::{Block, BlockError, ChainView, Script, Tip, Tx, Txid};
use ferro_node::{BlockCall, BlockRefusal, Call, Node, Reply};
use ferro_pool::TemplateDraft;
use ferro_rpc::limit::long_poll;
use ferro_rpc::methods::LONG_POLL_LIMIT;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_with::skip_serializing_none;

use super::chain::until_tip_leaves;
use crate::rpc::Backend;
use crate::rpc::args::{self, Args, FromArg};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::json::{Hex, Id, template};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{
    Answer, Insert, Outcome, Plan, if_ready, long_read, unexpected, when_ready,
};
use crate::rpc::turns::Errand;

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "getblocktemplate",
        about: "Fills the next block from the pool, best chunks first. Any node answers.",
        params: &[Param::required(
            "template_request",
            Kind::Object,
            "`{rules: [\"segwit\"], longpollid?}`; an earlier template's `longpollid` waits for a \
             new tip, or for a minute",
        )],
        result: "`{version, rules, vbavailable, vbrequired, capabilities, previousblockhash, \
                 transactions: [{data, txid, hash, depends, fee, sigops, weight}], coinbaseaux, \
                 coinbasevalue, longpollid, target, mintime, mutable, noncerange, sigoplimit, \
                 sizelimit, weightlimit, curtime, bits, height, default_witness_commitment}`. \
                 Amounts are in sat.",
        plan: getblocktemplate,
    },
    Method {
        name: "submitblock",
        about: "Signs a block as this builder, checks it, and relays it. Error -1 on other nodes.",
        params: &[
            Param::required("hexdata", Kind::Text, "the block"),
            Param::optional("dummy", Kind::Text, "none", "ignored"),
        ],
        result: "null if it is the new tip, or else why not, in BIP 22's words.",
        plan: submitblock,
    },
    Method {
        name: "generatetoaddress",
        about: "Makes blocks from this builder's templates, at once. Error -1 on other nodes.",
        params: &[
            Param::required("nblocks", Kind::Number, "how many"),
            Param::required("address", Kind::Text, "whom the coinbases pay"),
            Param::optional("maxtries", Kind::Number, "none", "ignored"),
        ],
        result: "their hashes.",
        plan: generatetoaddress,
    },
    Method {
        name: "generateblock",
        about: "Makes a block of exactly the given transactions, and leaves their fees unclaimed. \
                Error -25 if it would be invalid, and -1 on a node that is not a builder.",
        params: &[
            Param::required("output", Kind::Text, "an address, `addr(ADDRESS)` or `raw(HEX)`"),
            Param::required(
                "transactions",
                Kind::Array,
                "hex transactions or pooled txids, in order",
            ),
            Param::optional("submit", Kind::Boolean, "true", "false only returns the block"),
        ],
        result: "`{hash, hex?}`.",
        plan: generateblock,
    },
];

#[derive(Deserialize)]
struct TemplateRequest {
    mode: Option<String>,
    rules: Option<Vec<String>>,
    longpollid: Option<String>,
}

impl FromArg for TemplateRequest {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        let request: Self = args::parse(json, r#"an object such as {"rules": ["segwit"]}"#)?;
        if request.mode.as_ref().is_some_and(|mode| mode != "template") {
            return Err(Code::InvalidParameter.because("the only mode is `template`"));
        }
        if !request.rules.iter().flatten().any(|rule| rule == "segwit") {
            return Err(Code::InvalidParameter.because("the rules must include `segwit`"));
        }
        Ok(request)
    }
}

fn getblocktemplate(args: &Args) -> Result<Plan, RpcError> {
    let request: TemplateRequest = args.required("template_request")?;
    Ok(Plan::task(|backend| async move {
        // A `longpollid` is the hash of the tip that its template was built on.
        if let Some(id) = request.longpollid.and_then(|id| id.parse().ok()) {
            long_poll(LONG_POLL_LIMIT, until_tip_leaves(&backend, id)).await.transpose()?;
        }
        let (turn, mut draft) =
            (backend.turn(Errand::Template, 1).await, PendingTemplate::default());
        loop {
            let outcome;
            (draft, outcome) = long_read(&backend, |node| Ok(draft.advance(node))).await?;
            if let Some(outcome) = outcome {
                return Ok(outcome?.keeping(turn));
            }
        }
    }))
}

/// A template on its way. It is dropped away from the main loop, since it may share many transactions.
#[derive(Default)]
struct PendingTemplate {
    shares: TemplateDraft,
    tip: Option<Tip>,
    /// What was collected before the tip moved. Collecting starts again only once.
    outdated: Option<TemplateDraft>,
}

impl PendingTemplate {
    fn advance(mut self, node: &Node) -> (Self, Option<Outcome>) {
        let (tip, params) = (node.chain().tip(), node.chain().params());
        if self.tip.replace(tip).is_some_and(|last| last != tip) && self.outdated.is_none() {
            self.outdated = Some(std::mem::take(&mut self.shares));
        }
        let chosen = node.pool().advance_template(&mut self.shares, params.template_vbytes());
        let block_vbytes = params.block_vbytes;
        let outcome = chosen.map(|chosen| {
            Answer::written(chosen.txs.len(), move |out| {
                let unix_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
                let (piece, start) = out.unbounded();
                let insert = template::write(chosen, tip, block_vbytes, unix_s, piece)?;
                Ok(Some(Insert { at: start + insert.at, ..insert }))
            })
        });
        (self, outcome)
    }
}

struct RawBlock(Vec<u8>);

impl FromArg for RawBlock {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        let bytes = faster_hex::hex_decode_vec(args::text(json)?.as_bytes());
        bytes.map(Self).map_err(|_| Code::Undecodable.because("Block decode failed"))
    }
}

fn submitblock(args: &Args) -> Result<Plan, RpcError> {
    let RawBlock(bytes) = args.required("hexdata")?;
    Ok(Plan::task(|backend| async move {
        match build(&backend, BlockCall::Submit(bytes)).await? {
            Ok(_) => Answer::of(()),
            Err(reason) => Answer::of(reason.name),
        }
    }))
}

fn generatetoaddress(args: &Args) -> Result<Plan, RpcError> {
    let (count, payout): (u32, Script) = (args.required("nblocks")?, args.required("address")?);
    Ok(Plan::task(move |backend| async move {
        let mut hashes = Vec::new();
        for _ in 0..count {
            let call = BlockCall::Generate { payout: payout.clone(), txs: None, submit: true };
            hashes.push(Id::from(build(&backend, call).await??.hash()));
        }
        Answer::of(hashes)
    }))
}

/// A transaction for a block.
enum Choice {
    Pooled(Txid),
    Raw(Tx),
}

impl FromArg for Choice {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        Txid::from_arg(json).map(Self::Pooled).or_else(|_| Tx::from_arg(json).map(Self::Raw))
    }
}

impl Choice {
    fn resolve(self, node: &Node) -> Result<Tx, RpcError> {
        match self {
            Self::Raw(tx) => Ok(tx),
            Self::Pooled(txid) => {
                (node.pool().key_of(&txid)).and_then(|key| node.pool().tx(key).cloned()).ok_or_else(
                    || Code::NotFound.because(format!("Transaction {txid} not in mempool")),
                )
            }
        }
    }
}

fn generateblock(args: &Args) -> Result<Plan, RpcError> {
    #[skip_serializing_none]
    #[derive(Serialize)]
    struct Generated {
        hash: Id,
        hex: Option<Hex<Vec<u8>>>,
    }
    let (payout, choices): (_, Vec<Choice>) =
        (args.required("output")?, args.required("transactions")?);
    let submit = args.optional("submit")?.unwrap_or(true);
    Ok(Plan::task(move |backend| async move {
        let resolve =
            |node: &Node| choices.into_iter().map(|choice| choice.resolve(node)).collect();
        let txs = Some(backend.node.read(when_ready(resolve)).await??);
        let block = build(&backend, BlockCall::Generate { payout, txs, submit }).await??;
        Answer::later(block.txs().len(), move || {
            Ok(Generated { hash: block.hash().into(), hex: (!submit).then(|| Hex(block.encode())) })
        })
    }))
}

/// Why a block did not become the tip. `submitblock` returns this, and the others fail with it.
struct Rejection {
    name: &'static str,
    cause: Option<BlockError>,
}

impl From<Rejection> for RpcError {
    fn from(Rejection { name, cause }: Rejection) -> Self {
        let cause = cause.map(|cause| format!(", {cause}")).unwrap_or_default();
        Code::Verify.because(format!("TestBlockValidity failed: {name}{cause}"))
    }
}

async fn build(
    backend: &Backend,
    call: BlockCall,
) -> Result<Result<Arc<Block>, Rejection>, RpcError> {
    let refusal = match if_ready(backend.node.call(Call::Block(call)).await?)? {
        Reply::Block(Ok(block)) => return Ok(Ok(block)),
        Reply::Block(Err(refusal)) => refusal,
        other => return Err(unexpected(&other)),
    };
    let named = |name| Ok(Err(Rejection { name, cause: None }));
    match refusal {
        BlockRefusal::NotABuilder => Err(Code::Misc.because("Only a builder can make blocks")),
        BlockRefusal::StorageFailed => Err(Code::Database.because("storage-failed")),
        BlockRefusal::Invalid(BlockError::Encoding) => {
            Err(Code::Undecodable.because("Block decode failed"))
        }
        BlockRefusal::Invalid(cause) => {
            Ok(Err(Rejection { name: cause.reason(), cause: Some(cause) }))
        }
        BlockRefusal::Duplicate => named("duplicate"),
        BlockRefusal::DuplicateInvalid => named("duplicate-invalid"),
        BlockRefusal::Inconclusive => named("inconclusive"),
    }
}
