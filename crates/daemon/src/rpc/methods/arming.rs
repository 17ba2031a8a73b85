//! Leaving packages with the node before their time.

use bitcoin::Amount;
use ferro_chain::{Tx, Txid};
use ferro_node::{
    Armed, ArmedPage, ArmedQuery, Arming, Call, Claim, Deadline, Memo, Reply, SavedReply,
    WatchChange,
};
use ferro_pool::{Reason, Refusal};
use serde::Serialize;
use serde_with::skip_serializing_none;

use super::risks::{LABEL, noted};
use super::submit::{MAXBURNAMOUNT, RUNG_IS_GOAL, check_burns, package};
use crate::rpc::args::Args;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::json::{Id, verdict};
use crate::rpc::member::require_all_records;
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan, long_look, storage_failed, unexpected};

const FUNDING: Param = Param::optional(
    "funding",
    Kind::Object,
    "none",
    "`{txid, vout}` of the output that the missing parent spends. The record ends once a spend of \
     that output is `saved.keep_blocks` deep, if the parent is still missing",
);
const FEE_SAT: Param = Param::optional(
    "fee_sat",
    Kind::Number,
    "what the node can tell without the missing parent",
    "what the package or the top rung pays, for `listatrisk`",
);
const SLOT: Param = Param::optional(
    "slot",
    Kind::Text,
    "none",
    "your name for a series of states, of which only the one with the highest `sequence` may fire",
);
const SEQUENCE: Param = Param::optional(
    "sequence",
    Kind::Number,
    "none",
    "its place there. A lower one is error -8, and so is a higher one once the old state's time has come",
);
const CHANNEL: Param = Param::required("funding", Kind::Object, "`{txid, vout}`");

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "armpackage",
        about: "Saves a package whose parent is missing or whose timelock has not ended, and shows \
                it to nobody. Once its parents are pooled or confirmed and its timelocks have \
                ended, it fires: it becomes an ordinary saved package. It is refused only for a \
                fault that no later block can cure, or with `storage-failed` beyond \
                `saved.armed_quota_bytes`. No fee cap applies.",
        params: &[
            Param::required("package", Kind::Array, "as in `submitpackage`"),
            FUNDING,
            MAXBURNAMOUNT,
            LABEL,
            FEE_SAT,
            Param::optional(
                "blocks",
                Kind::Number,
                "none",
                "a deadline as in `armladder`, for `listatrisk`",
            ),
            SLOT,
            SEQUENCE,
        ],
        result: "that of `submitpackage`, without `fees`.",
        plan: |args| arm(args, package(args, "package")?, None),
    },
    Method {
        name: "armladder",
        about: "Arms a ladder, which fires when its first rung would.",
        params: &[
            Param::required(
                "parents",
                Kind::Array,
                "transactions in hex, without the missing parent",
            ),
            Param::required("children", Kind::Array, "1 to 64 rungs in hex, cheapest first"),
            Param::required(
                "blocks",
                Kind::Number,
                "its deadline, counted from the block that has the missing parent, or else from \
                 the end of its timelock",
            ),
            FUNDING,
            MAXBURNAMOUNT,
            RUNG_IS_GOAL,
            LABEL,
            FEE_SAT,
            SLOT,
            SEQUENCE,
        ],
        result: "that of `armpackage`, for the first rung.",
        plan: |args| {
            let ladder = (package(args, "children")?, args.required("blocks")?);
            arm(args, args.required("parents")?, Some(ladder))
        },
    },
    Method {
        name: "listarmed",
        about: "Lists a channel's records that are still armed, up to 1,000 at a time.",
        params: &[
            CHANNEL,
            Param::optional("after", Kind::Number, "0", "the `next` of the page before"),
        ],
        result: "`{armed: [{txids, missing, label?, slot?, sequence?, children?, blocks?, goal?}], next?}`. `missing` are the parents that \
                 were missing when it was armed.",
        plan: listarmed,
    },
    Method {
        name: "abandonarmed",
        about: "Ends a channel's records that are still armed. Use `abandonpackage` for one that \
                has fired.",
        params: &[CHANNEL],
        result: "null.",
        plan: |args| {
            let call = Call::Watch(WatchChange::disarm_channel(args.required("funding")?));
            Ok(Plan::submit(args.routed(call), |reply| match reply {
                Reply::Saved(SavedReply::Abandoned(Ok(()))) => Answer::of(()),
                other => Err(unexpected(&other)),
            }))
        },
    },
];

fn arm(args: &Args, txs: Vec<Tx>, ladder: Option<(Vec<Tx>, u32)>) -> Result<Plan, RpcError> {
    let all = || txs.iter().chain(ladder.iter().flat_map(|(children, _)| children));
    check_burns(args, all())?;
    let shown = Vec::from_iter(all().take(txs.len() + 1).cloned());
    let rung_is_goal = ladder.is_some() && args.optional("rung_is_goal")?.unwrap_or(false);
    let deadline = args.optional("blocks")?.filter(|_| ladder.is_none()).map(Deadline::Blocks);
    let fee_sat = args.optional("fee_sat")?;
    if fee_sat > Some(Amount::MAX_MONEY.to_sat()) {
        return Err(Code::InvalidParameter
            .because("that is more than all coins")
            .within("fee_sat"));
    }
    let claim = match (args.optional("slot")?, args.optional("sequence")?) {
        (Some(slot), Some(sequence)) => Some(Claim { slot, sequence }),
        (None, None) => None,
        _ => {
            return Err(
                Code::InvalidParameter.because("Give both `slot` and `sequence`, or neither")
            );
        }
    };
    let memo = Memo { deadline, fee_sat, claim, ..Memo::default() };
    let arming = Arming { txs, ladder, rung_is_goal, funding: args.optional("funding")? };
    Ok(Plan::submit(noted(args, memo, Call::Arm(arming))?, move |reply| {
        let verdict = match reply {
            Reply::Saved(SavedReply::Watching(Ok(_))) => {
                return Answer::of(verdict::Package::armed(&shown));
            }
            Reply::Saved(SavedReply::Watching(Err(limit))) => {
                Err(Refusal::new(Reason::StorageFailed, limit.to_string()))
            }
            Reply::Saved(SavedReply::Judged(verdict)) => verdict,
            Reply::Saved(SavedReply::Misarmed(why)) => {
                return Err(Code::InvalidParameter.because(why.to_string()));
            }
            Reply::Saved(SavedReply::Ladder(Err(error))) => {
                return Err(Code::InvalidParameter.because(error.to_string()));
            }
            other => return Err(unexpected(&other)),
        };
        Answer::of(verdict::Package::new(&shown, &verdict))
    }))
}

#[skip_serializing_none]
#[derive(Serialize)]
struct Listed {
    txids: Vec<Id>,
    missing: Vec<Id>,
    label: Option<String>,
    slot: Option<String>,
    sequence: Option<u64>,
    children: Option<Vec<Id>>,
    blocks: Option<u32>,
    goal: Option<&'static str>,
}

fn listarmed(args: &Args) -> Result<Plan, RpcError> {
    #[skip_serializing_none]
    #[derive(Serialize)]
    struct Page {
        armed: Vec<Listed>,
        next: Option<u32>,
    }
    let (funding, start) = (args.required("funding")?, args.optional("after")?.unwrap_or(0));
    let query = ArmedQuery {
        funding: Some(funding),
        txid: None,
        viewer: args.viewer(),
        start,
        limit: usize::MAX,
    };
    Ok(read_armed(args, query, |ArmedPage { records, next, .. }| Page {
        armed: records.iter().map(|(armed, _)| Listed::of(armed)).collect(),
        next,
    }))
}

/// Answers with a page of armed records, in the shape that `describe` gives it.
pub(super) fn read_armed<T: Serialize + Send + 'static>(
    args: &Args,
    query: ArmedQuery,
    describe: impl FnOnce(ArmedPage) -> T + Send + 'static,
) -> Plan {
    let member = args.member.clone();
    Plan::task(move |backend| async move {
        let page = long_look(&backend, move |node| {
            require_all_records(node, member.as_ref())?;
            node.armed_page(query).map_err(|error| storage_failed(&error))
        })
        .await?;
        Answer::later(page.records.len(), move || Ok(describe(page)))
    })
}

impl Listed {
    fn of(armed: &Armed) -> Self {
        let ids = |txids: &[Txid]| txids.iter().copied().map(Id::from).collect();
        Self {
            txids: ids(armed.shown_txids()),
            missing: ids(&armed.awaited),
            label: armed.memo.label.as_ref().map(ToString::to_string),
            slot: armed.memo.claim.as_ref().map(|claim| claim.slot.to_string()),
            sequence: armed.memo.claim.as_ref().map(|claim| claim.sequence),
            children: armed.ladder.map(|_| ids(armed.child_txids())),
            blocks: armed.blocks(),
            goal: armed.ladder.map(|_| armed.goal.as_str()),
        }
    }
}
