//! Watching outpoints, and listing their spends.

use std::time::Duration;

use ferro_chain::OutPoint;
use ferro_node::{Call, Node, Reply, SavedReply, SpendCursor, SpendPage, Submitter, WatchChange};
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;
use serde_with::skip_serializing_none;
use tokio::time::{Instant, sleep};

use crate::rpc::Backend;
use crate::rpc::args::{self, Args, FromArg};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::health::Freshness;
use crate::rpc::json::spend::Spend;
use crate::rpc::json::{Hex, Lazy};
use crate::rpc::member::{MemberRequest, require_all_records};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan, long_read, storage_failed, unexpected};

const MAX_PAGE: usize = 100_000;
/// How long a listing waits for the node to have looked at the tip and at every new outpoint.
const PATIENCE: Duration = Duration::from_secs(5);
/// And for the spenders that it looks for in old blocks. That can take minutes, and hides no spend.
const SEARCH_PATIENCE: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(5);

const OUTPOINTS: Param =
    Param::required("outpoints", Kind::Array, "`[{txid, vout}]`, as many as fit in a request");
const WATCHED: &str = "`{watched}`: how many outpoints are now watched.";

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "watchoutpoints",
        about: "Watches outputs, so that `listspends` and `/events` report their spends. An output \
                need not exist yet, and may be spent already. Error -20 if `saved.max_watched` is \
                reached or the disk fails. Some outputs may then be saved, and a repeat does no \
                harm.",
        params: &[OUTPOINTS],
        result: WATCHED,
        plan: |args| change(args, WatchChange::watch),
    },
    Method {
        name: "unwatchoutpoints",
        about: "Stops watching outputs, and forgets their spends. It ignores any that is not \
                watched.",
        params: &[OUTPOINTS],
        result: WATCHED,
        plan: |args| change(args, WatchChange::unwatch),
    },
    Method {
        name: "listspends",
        about: "Lists the spends of watched outputs: those that have confirmed since a cursor, and \
                all that are in the pool. It may repeat a spend, but never misses one. Error -28 \
                if the node cannot be sure of that.",
        params: &[
            Param::optional(
                "cursor",
                Kind::Text,
                "none",
                "the `cursor` of the last result, from any member of the group",
            ),
            Param::optional(
                "options",
                Kind::Object,
                "`{}`",
                "`return_spending_tx` adds `spendingtx` in hex; `limit` is the page size, at most \
                 100,000",
            ),
        ],
        result: "`{spends: [{txid, vout, spendingtxid, spendingtx?, blockhash?, height?, \
                 unknown?}], cursor, more, undone_above?, builders_heard, heartbeat_age_s, \
                 may_be_stale}`. Call again while `more` is true. A spend with no `blockhash` and \
                 no `unknown` is in the pool. If `undone_above` is set, forget the confirmations \
                 above that height, and those that still hold are listed again. `spendingtx` is \
                 left out if a confirmed spender's size times its inputs exceeds 256 KiB. If \
                 `spendingtxid` is null, `unknown` says why:\n\n\
                 - `searching`: the output is spent, and a later listing will name the spender.\n\
                 - `pruned`: it is spent, in a block that is pruned or unreadable.\n\
                 - `forgotten`: it was either spent before the node's starting snapshot, or does \
                 not exist yet.",
        plan: listspends,
    },
];

fn change(args: &Args, change_of: fn(Vec<OutPoint>) -> WatchChange) -> Result<Plan, RpcError> {
    let call = args.routed(Call::Watch(change_of(args.required("outpoints")?)));
    Ok(Plan::submit(call, |reply| Answer::of(json!({"watched": watched_count(reply)?}))))
}

pub(super) fn watched_count(reply: Reply) -> Result<usize, RpcError> {
    match reply {
        Reply::Saved(SavedReply::Watching(count)) => {
            count.map_err(|error| Code::Database.because(error.to_string()))
        }
        other => Err(unexpected(&other)),
    }
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    limit: Option<usize>,
    return_spending_tx: Option<bool>,
}

fn listspends(args: &Args) -> Result<Plan, RpcError> {
    #[skip_serializing_none]
    #[derive(Serialize)]
    struct Listed<Spends> {
        spends: Spends,
        cursor: Hex<Vec<u8>>,
        more: bool,
        undone_above: Option<u32>,
        #[serde(flatten)]
        freshness: Freshness,
    }
    let (cursor, member) = (args.optional("cursor")?, args.member.clone());
    let options: Options = args.optional("options")?.unwrap_or_default();
    let (limit, with_hex) =
        (options.limit.unwrap_or(MAX_PAGE), options.return_spending_tx.unwrap_or(false));
    if !(1..=MAX_PAGE).contains(&limit) {
        return Err(Code::InvalidParameter.because(format!("limit {limit} is out of range")));
    }
    let viewer = args.viewer();
    Ok(Plan::task(move |backend| async move {
        let (page, freshness) = await_page(&backend, (member, viewer), cursor, limit).await?;
        Answer::from_disk(move || {
            let (cursor, more, undone_above) =
                (Hex(page.cursor.to_bytes()), page.cursor.has_more(), page.undone_above);
            let spends = page.read().map_err(|error| storage_failed(&error))?;
            let spends =
                Lazy::new(spends.into_iter().map(move |spend| Spend::new(&spend, with_hex)));
            Ok(Listed { spends, cursor, more, undone_above, freshness })
        })
    }))
}

async fn await_page(
    backend: &Backend,
    (member, viewer): (Option<MemberRequest>, Option<Submitter>),
    cursor: Option<SpendCursor>,
    limit: usize,
) -> Result<(SpendPage, Freshness), RpcError> {
    let look = move |node: &Node| {
        require_all_records(node, member.as_ref())?;
        Ok((node.spends_for(viewer, cursor, limit), node.freshness().into()))
    };
    let started = Instant::now();
    loop {
        match long_read(backend, look.clone()).await? {
            (Some(page), freshness)
                if !page.is_searching || started.elapsed() > SEARCH_PATIENCE =>
            {
                return Ok((page, freshness));
            }
            (None, _) if started.elapsed() > PATIENCE => {
                return Err(RpcError::not_ready(
                    "it is behind the cursor, has lost its watches, or has yet to check some outpoints",
                ));
            }
            _ => sleep(PAUSE.max(started.elapsed() / 4)).await,
        }
    }
}

impl FromArg for Options {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        args::parse(json, "an object with `limit` or `return_spending_tx`")
    }
}

impl FromArg for SpendCursor {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        let bytes = faster_hex::hex_decode_vec(String::from_arg(json)?.as_bytes()).ok();
        let cursor = bytes.and_then(|bytes| Self::from_bytes(&bytes));
        cursor.ok_or_else(|| Code::InvalidParameter.because("that is no cursor of `listspends`"))
    }
}
