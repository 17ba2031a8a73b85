//! Labels, deadlines, and the records that would not make the next block.

use ferro_node::{AtRisk, Call, Memo, Reply, RiskPage, RiskQuery, RiskStats, Rungs, Submitter};
use ferro_rpc::auth::Role;
use ferro_rpc::info::{Risks, Worst};
use serde::Serialize;
use serde_json::{Value, json};
use serde_with::skip_serializing_none;

use crate::rpc::Backend;
use crate::rpc::amount::sat_per_vbyte;
use crate::rpc::args::Args;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::json::Id;
use crate::rpc::json::refusal::Refusal;
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan, if_ready, unexpected};

const MAX_LIMIT: u32 = 1_000;

pub(super) const LABEL: Param =
    Param::optional("label", Kind::Text, "none", "your name for it, of up to 128 bytes");
pub(super) const DEADLINE_HEIGHT: Param = Param::optional(
    "deadline_height",
    Kind::Number,
    "none",
    "the height to be confirmed by, for `listatrisk`",
);

pub(super) const METHODS: &[Method] = &[Method {
    name: "listatrisk",
    about: "Lists the records that would not make the next block or have missed their deadlines, \
            nearest deadline first. Then it lists the armed ones that are held back, have lost a parent or cannot pay the going price. \
            A `sendrawtransaction` counts only with a label or a deadline.",
    params: &[
        Param::optional("after", Kind::Text, "none", "the `next` of the page before"),
        Param::optional("limit", Kind::Number, "100", "1 to 1,000; a page may have fewer"),
    ],
    result: "`{height, going_price, at_risk, missed, armed_under_price, held, records: [{txids, state, \
             reason, account?, label?, funding?, deadline_height?, blocks?, feerate, shortfall_sat?, refusal?, \
             ladder?: {rung, rungs, top_feerate}}], next?, may_be_stale}`. `reason` is \
             `under-price`, `rival`, `refused`, `missing-ancestor`, `held`, or `late` if nothing keeps it out \
             any more. Feerates are in sat/vB.",
    plan: listatrisk,
}];

/// Gives a call that saves its route, its role, and `memo` with the label from its arguments.
pub(super) fn noted(args: &Args, memo: Memo, call: Call) -> Result<Call, RpcError> {
    match (Memo { label: args.optional("label")?, ..memo }).shared() {
        None => Ok(args.routed(call)),
        // Anybody could page the operator with those.
        Some(_) if args.role == Role::Stranger => {
            Err(Code::InvalidParameter.because("A label or a deadline needs the wallet role"))
        }
        Some(memo) => Ok(args.routed(Call::Noted(memo, Box::new(call)))),
    }
}

fn listatrisk(args: &Args) -> Result<Plan, RpcError> {
    let limit = args.optional("limit")?.unwrap_or(100);
    let query = query(args.optional::<String>("after")?.as_deref(), limit, args.viewer())?;
    let member = args.member.clone();
    Ok(Plan::task(move |backend| async move {
        let mut page = read(&backend, query).await?;
        page.may_be_stale |= member.is_some_and(|member| member.may_be_stale());
        Answer::later(page.records.len(), move || Ok(page))
    }))
}

pub(in crate::rpc) fn query(
    after: Option<&str>,
    limit: u32,
    viewer: Option<Submitter>,
) -> Result<RiskQuery, RpcError> {
    let bad = |name, why: &str| Code::InvalidParameter.because(why).within(name);
    if !(1..=MAX_LIMIT).contains(&limit) {
        return Err(bad("limit", &format!("expected 1 to {MAX_LIMIT}")));
    }
    let parse = |text| {
        RiskQuery::parse_cursor(text).ok_or_else(|| bad("after", "expected the `next` of a page"))
    };
    Ok(RiskQuery { after: after.map(parse).transpose()?, limit: limit as usize, viewer })
}

/// One page. Long reads take turns, so a submission waits for at most two.
pub(in crate::rpc) async fn read(backend: &Backend, query: RiskQuery) -> Result<Page, RpcError> {
    let _turn = backend.long_reads[backend.role].lock().await;
    let RiskPage { height, going_price, stats, records, next, may_be_stale } =
        match if_ready(backend.prompt.call(Call::AtRisk(query)).await?)? {
            Reply::AtRisk(page) => *page,
            other => return Err(unexpected(&other)),
        };
    Ok(Page {
        height,
        going_price: sat_per_vbyte(going_price),
        at_risk: stats.at_risk,
        missed: stats.missed,
        armed_under_price: stats.armed_under_price,
        held: stats.held,
        records: records.into_iter().map(Listed::of).collect(),
        next: next.map(|cursor| format!("{cursor:x}")),
        may_be_stale,
    })
}

/// As `getstatus` has them.
pub(in crate::rpc) fn summary(stats: RiskStats) -> Risks {
    let RiskStats { at_risk, missed, armed_under_price, held, nearest_deadline_height, worst } =
        stats;
    let worst = worst.map(|(txid, label)| Worst {
        txid,
        label: label.map(|label| label.to_string()),
        deadline_height: nearest_deadline_height,
    });
    Risks { at_risk, missed, armed_under_price, held, worst }
}

#[skip_serializing_none]
#[derive(Serialize)]
pub(in crate::rpc) struct Page {
    height: u32,
    going_price: f64,
    at_risk: usize,
    missed: usize,
    armed_under_price: u64,
    held: u64,
    records: Vec<Listed>,
    next: Option<String>,
    may_be_stale: bool,
}

#[skip_serializing_none]
#[derive(Serialize)]
struct Listed {
    txids: Vec<Id>,
    state: &'static str,
    reason: &'static str,
    account: Option<u32>,
    label: Option<String>,
    funding: Option<Value>,
    deadline_height: Option<u32>,
    blocks: Option<u32>,
    feerate: f64,
    shortfall_sat: Option<u64>,
    refusal: Option<Refusal>,
    ladder: Option<Value>,
}

impl Listed {
    fn of(record: AtRisk) -> Self {
        let ladder = |Rungs { shown, count, top }| json!({"rung": shown, "rungs": count, "top_feerate": f64::from(top.0) / 1_000.});
        Self {
            txids: record.txids.into_iter().map(Id::from).collect(),
            state: record.state.as_str(),
            reason: record.warning.hazard.as_str(),
            account: record.submitter.account(),
            label: record.warning.label.map(|label| label.to_string()),
            funding: record.funding.map(|coin| json!({"txid": coin.txid, "vout": coin.vout})),
            deadline_height: record.warning.deadline_height,
            blocks: record.blocks,
            feerate: sat_per_vbyte(record.feerate),
            shortfall_sat: record.shortfall_sat,
            refusal: record.refusal.as_ref().map(Refusal::from),
            ladder: record.ladder.map(ladder),
        }
    }
}
