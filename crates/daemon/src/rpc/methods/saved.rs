//! Asking after saved packages, and giving one up.

use ferro_node::{AbandonError, Call, PackageStatus, Reply, SavedReply};
use serde::Serialize;
use serde_json::json;
use serde_with::skip_serializing_none;

use crate::rpc::Backend;
use crate::rpc::args::Args;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::health::Freshness;
use crate::rpc::json::Id;
use crate::rpc::json::refusal::Refusal;
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Outcome, Plan, if_ready, not_written, unexpected};
use crate::rpc::reply::on_worker;

const TXID: Param =
    Param::required("txid", Kind::Text, "any transaction of the package, or any rung");

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "getpackagestatus",
        about: "Reports on the latest saved package that holds a transaction. Error -5 if there is \
                none, and -28 if the node may have lost it.",
        params: &[TXID],
        result: "`{state, txids, stamp, account?, label?, fee_sat?, deadline_height?, confirmations, refusal?, missing?, builders: {asked, \
                 total, holding, refusing: [{builder, refusal, age_s}]}, builders_heard, \
                 heartbeat_age_s, may_be_stale}`. `state` is `pooled`, `waiting`, `unknown`, \
                 `confirmed`, `conflicted` or `armed`. A ladder's `txids` have its present rung. \
                 `stamp` is when it was saved, in microseconds since 1970. `fee_sat` is what `txids` \
                 pay, but for any that had confirmed by then. A waiting package has \
                 this node's present `refusal`, and an unknown one names its `missing` ancestor. \
                 `holding` counts the builders' receipts, and means nothing unless `asked` is \
                 true. A builder's refusal stays until that builder answers again.",
        plan: getpackagestatus,
    },
    Method {
        name: "abandonpackage",
        about: "Ends every record that holds a transaction, so that this node stops offering it. \
                Pools that have the transaction keep it, and it may still confirm. Error -5 if \
                there is no such record, except through a gateway.",
        params: &[TXID],
        result: "null.",
        plan: abandonpackage,
    },
    Method {
        name: "getstoreinfo",
        about: "Identifies this node's store of saved packages, and tells whether it may have lost \
                some.",
        params: &[],
        result: "`{id, incomplete}`. `id` is random, and stays with the data directory. `incomplete` \
                 is null, or says how a start found the store: `damaged`, `missing`, or `replaced` by \
                 an older or foreign copy. While it is set, `/health` is 503, and a txid without a \
                 record is error -28.",
        plan: |_| {
            Ok(Plan::inspect(|node, _| {
                let incomplete = node.incomplete().map(|mark| mark.loss.as_str());
                Answer::of(json!({"id": node.store_id().to_string(), "incomplete": incomplete}))
            }))
        },
    },
    Method {
        name: "markcomplete",
        about: "Clears the mark `incomplete`, once wallets have submitted again what the node \
                lost. In a resumed group, gives up on what the silent members may have. After a \
                restore from another store, says that that one is stopped and cannot start by \
                itself, so slots take new states again. Error -20 if that cannot be written.",
        params: &[Param::optional(
            "release",
            Kind::Boolean,
            "false",
            "let every held close fire. One that its wallet has revoked forfeits the channel",
        )],
        result: "null.",
        plan: |args| {
            let releases = args.optional("release")?.unwrap_or(false);
            Ok(Plan::task(move |backend| markcomplete(backend, releases)))
        },
    },
];

async fn markcomplete(backend: Backend, releases: bool) -> Outcome {
    match if_ready(backend.node.call(Call::Vouch { releases }).await?)? {
        Reply::Saved(SavedReply::Watching(Ok(_))) => {}
        other => return Err(unexpected(&other)),
    }
    on_worker(backend.store.completion()).await.map_err(not_written)?;
    match backend.node.call(Call::MarkComplete).await? {
        Reply::Done => {}
        other => return Err(unexpected(&other)),
    }
    // A member's witness has followed its log meanwhile, with the loss.
    on_worker(move || backend.store.tell_witness(true)).await;
    Answer::of(())
}

fn getpackagestatus(args: &Args) -> Result<Plan, RpcError> {
    let member = args.member.clone();
    let txid = args.required("txid")?;
    let call = args.viewer().map_or(Call::PackageStatus(txid), |own| Call::OwnStatus(own, txid));
    Ok(Plan::question(call, move |reply| {
        let lacks_leader = member.is_some_and(|member| member.may_be_stale());
        match reply {
            Reply::PackageStatus(Some(mut status)) => {
                status.builders.freshness.is_stale |= lacks_leader;
                Answer::of(Status::from(&*status))
            }
            Reply::PackageStatus(None) if lacks_leader => Err(Code::NotReady.because(
                "Without a leader, this member cannot tell whether that package is saved",
            )),
            Reply::PackageStatus(None) => {
                Err(Code::NotFound.because(AbandonError::Unknown.to_string()))
            }
            other => Err(unexpected(&other)),
        }
    }))
}

fn abandonpackage(args: &Args) -> Result<Plan, RpcError> {
    let call = args.routed(Call::Abandon(args.required("txid")?));
    Ok(Plan::submit(call, |reply| match reply {
        Reply::Saved(SavedReply::Abandoned(Ok(()))) => Answer::of(()),
        Reply::Saved(SavedReply::Abandoned(Err(error))) => Err(match error {
            AbandonError::Unknown => Code::NotFound.because(error.to_string()),
            AbandonError::Storage(_) => Code::Database.because(error.to_string()),
        }),
        other => Err(unexpected(&other)),
    }))
}

#[skip_serializing_none]
#[derive(Serialize)]
pub(in crate::rpc) struct Status {
    state: &'static str,
    txids: Vec<Id>,
    stamp: u64,
    account: Option<u32>,
    label: Option<String>,
    fee_sat: Option<u64>,
    deadline_height: Option<u32>,
    confirmations: u32,
    refusal: Option<Refusal>,
    missing: Option<Id>,
    builders: Builders,
    #[serde(flatten)]
    freshness: Freshness,
}

#[derive(Serialize)]
struct Builders {
    asked: bool,
    total: usize,
    holding: usize,
    refusing: Vec<Refusing>,
}

#[derive(Serialize)]
struct Refusing {
    builder: String,
    refusal: Refusal,
    age_s: u64,
}

impl From<&PackageStatus> for Status {
    fn from(status: &PackageStatus) -> Self {
        let refusing = status.builders.refusing.iter().map(|said| Refusing {
            builder: said.builder.to_string(),
            refusal: (&said.refusal).into(),
            age_s: said.age.as_secs(),
        });
        Self {
            state: status.state.as_str(),
            txids: status.txids.iter().map(|&txid| txid.into()).collect(),
            stamp: status.timestamp.0,
            account: status.submitter.account(),
            label: status.label.as_ref().map(ToString::to_string),
            fee_sat: status.fee_sat,
            deadline_height: status.deadline_height,
            confirmations: status.confirmations,
            refusal: status.refusal.as_ref().map(Refusal::from),
            missing: status.missing.map(Id::from),
            builders: Builders {
                asked: status.builders.asked,
                total: status.builders.total,
                holding: status.builders.holding,
                refusing: refusing.collect(),
            },
            freshness: status.builders.freshness.into(),
        }
    }
}
