//! Handing packages to the node.

use ferro_chain::{Output, ScriptKind, Tx};
use ferro_node::{
    Call, Deadline, FeeCap, LadderSubmission, LadderVerdict, Memo, Reply, SavedReply, Submission,
};
use ferro_pool::{Accepted, FeeRate, MemberOutcome, Reason, Refusal};
use serde_json::value::RawValue;

use super::risks::{DEADLINE_HEIGHT, LABEL, noted};
use crate::rpc::amount::Coins;
use crate::rpc::args::{Args, FromArg};
use crate::rpc::error::{Code, RpcError};
use crate::rpc::json::{Id, refusal, verdict};
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan, unexpected};
use crate::rpc::turns::Errand;

const MAXFEERATE: Param = Param::optional(
    "maxfeerate",
    Kind::Amount,
    "the node's fee cap",
    "in place of that, the highest feerate that any one transaction may pay; 0 allows any",
);
pub(super) const RUNG_IS_GOAL: Param = Param::optional(
    "rung_is_goal",
    Kind::Boolean,
    "false",
    "climb until a rung confirms, even if the rungs take only anchors from `parents`",
);
pub(super) const MAXBURNAMOUNT: Param = Param::optional(
    "maxburnamount",
    Kind::Amount,
    "0",
    "the most that an unspendable output may hold; more is error -25",
);

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "submitpackage",
        about: "Accepts or refuses a package as a whole. An accepted package is on disk before the \
                reply, goes to the builders by courier and by gossip, and is offered again until \
                it confirms. A refusal is a normal result, and changes nothing. Submitting a \
                package again does no harm.",
        params: &[
            Param::required(
                "package",
                Kind::Array,
                "1 to 64 connected transactions in hex, in any order",
            ),
            MAXFEERATE,
            MAXBURNAMOUNT,
            LABEL,
            DEADLINE_HEIGHT,
        ],
        result: "`{package_msg, tx-results: {wtxid: {txid, other-wtxid?, vsize?, fees?: {base, \
                 effective-feerate?, effective-includes?}, error?}}, replaced-transactions, \
                 replacement?: {fee_gain_sat, bytes}, refusal?}`. `package_msg` is `success` or the \
                 refusal's reason.",
        plan: submitpackage,
    },
    Method {
        name: "submitladder",
        about: "Saves a ladder: alternative children of the same parents at rising fees, called \
                rungs. The node shows the network only the cheapest rung that gets its goal into the \
                next block, and climbs to meet the deadline. The goal is the unconfirmed `parents` \
                if the rungs take only anchors from them, and otherwise a rung. Error -8 unless \
                each child double-spends, and can replace, the children before it.",
        params: &[
            Param::required(
                "parents",
                Kind::Array,
                "transactions in hex; any that the node already has may be left out",
            ),
            Param::required("children", Kind::Array, "1 to 64 rungs in hex, cheapest first"),
            Param::required("deadline_height", Kind::Number, "the height to be confirmed by"),
            MAXBURNAMOUNT,
            RUNG_IS_GOAL,
            LABEL,
        ],
        result: "that of `submitpackage`, for the starting rung, or for the dearest if all are \
                 refused.",
        plan: submitladder,
    },
    Method {
        name: "sendrawtransaction",
        about: "Saves one transaction and sends it through one peer, which normally hides \
                its source. A refusal is error -25 (missing inputs, or the fee cap) or -26, with \
                the refusal as its `data`. A transaction that lacks only fee is remembered for ten \
                minutes, and a child that is sent meanwhile forms a package with it.",
        params: &[
            Param::required("hexstring", Kind::Text, "the transaction"),
            MAXFEERATE,
            MAXBURNAMOUNT,
            LABEL,
            DEADLINE_HEIGHT,
        ],
        result: "its txid.",
        plan: sendrawtransaction,
    },
    Method {
        name: "rememberparent",
        about: "For gateways: remembers a transaction that another member has refused for its fee, \
                as `sendrawtransaction` does.",
        params: &[
            Param::required("hexstring", Kind::Text, "the transaction"),
            MAXFEERATE,
            MAXBURNAMOUNT,
            LABEL,
            DEADLINE_HEIGHT,
        ],
        result: "null.",
        plan: |args| {
            Ok(Plan::question(
                args.in_role(Call::RememberParent(args.required("hexstring")?)),
                |_| Answer::of(()),
            ))
        },
    },
    Method {
        name: "testmempoolaccept",
        about: "Judges a package exactly as `submitpackage` would, replacements included, and \
                changes nothing.",
        params: &[Param::required("rawtxs", Kind::Array, "the package, in hex"), MAXFEERATE],
        result: "`[{txid, wtxid, allowed, other-wtxid?, vsize?, fees?, reject-reason?, \
                 reject-details?, refusal?}]`, in the order given.",
        plan: testmempoolaccept,
    },
];

fn submitpackage(args: &Args) -> Result<Plan, RpcError> {
    let txs = package(args, "package")?;
    Ok(Plan::submit(submission(args, txs.clone(), true)?, |reply| {
        let verdict = judged(reply)?;
        Answer::later(txs.len(), move || Ok(verdict::Package::new(&txs, &verdict)))
    }))
}

fn submitladder(args: &Args) -> Result<Plan, RpcError> {
    let (mut txs, children): (Vec<Tx>, _) = (args.required("parents")?, package(args, "children")?);
    check_burns(args, txs.iter().chain(&children))?;
    let ladder = LadderSubmission {
        parents: txs.clone(),
        children: children.clone(),
        deadline_height: args.required("deadline_height")?,
        rung_is_goal: args.optional("rung_is_goal")?.unwrap_or(false),
    };
    let call = noted(args, Memo::default(), Call::Ladder(ladder))?;
    Ok(Plan::submit(call, move |reply| match reply {
        Reply::Saved(SavedReply::Ladder(Ok(LadderVerdict { rung, verdict }))) => {
            txs.push(children[rung].clone());
            Answer::later(txs.len(), move || Ok(verdict::Package::new(&txs, &verdict)))
        }
        Reply::Saved(SavedReply::Ladder(Err(error))) => {
            Err(Code::InvalidParameter.because(error.to_string()))
        }
        other => Err(unexpected(&other)),
    }))
}

fn sendrawtransaction(args: &Args) -> Result<Plan, RpcError> {
    let tx: Tx = args.required("hexstring")?;
    let txid = Id::from(tx.txid());
    Ok(Plan::submit(submission(args, vec![tx], false)?, move |reply| match judged(reply)? {
        Ok(accepted) if accepted.members[0].standing == MemberOutcome::Confirmed => {
            Err(Code::AlreadyConfirmed.because("Transaction outputs already in utxo set"))
        }
        Ok(_) => Answer::of(txid),
        Err(refusal) => {
            let code = match refusal.reason {
                Reason::MissingInputs | Reason::MaxFeeExceeded => Code::Verify,
                _ => Code::Rejected,
            };
            let refusal = refusal::Refusal::from(&refusal);
            Err(code.because(refusal.message()).with_data(&refusal))
        }
    }))
}

fn testmempoolaccept(args: &Args) -> Result<Plan, RpcError> {
    let txs = package(args, "rawtxs")?;
    let call = args.in_role(Call::Test { txs: txs.clone(), max_feerate: fee_cap(args)? });
    Ok(Plan::question(call, |reply| {
        let verdict = judged(reply)?;
        Answer::later(txs.len(), move || Ok(verdict::DryRun::list(&txs, &verdict)))
    })
    .in_turn(Errand::Inquiry))
}

/// A list that is too long is the pool's to refuse, with its reason.
pub(super) fn package(args: &Args, name: &str) -> Result<Vec<Tx>, RpcError> {
    let txs: Vec<Tx> = args.required(name)?;
    if txs.is_empty() {
        return Err(Code::InvalidParameter.because("the list is empty").within(name));
    }
    Ok(txs)
}

fn submission(args: &Args, txs: Vec<Tx>, by_courier: bool) -> Result<Call, RpcError> {
    let max_feerate = fee_cap(args)?;
    check_burns(args, &txs)?;
    let deadline = args.optional("deadline_height")?.map(Deadline::Height);
    let call = Call::Submit(Submission { txs, max_feerate, by_courier });
    noted(args, Memo { deadline, ..Memo::default() }, call)
}

/// Refuses a call that would lose more than its `maxburnamount` in one output.
pub(super) fn check_burns<'a>(
    args: &Args,
    txs: impl IntoIterator<Item = &'a Tx>,
) -> Result<(), RpcError> {
    let Coins(max_burn_sat) = args.optional("maxburnamount")?.unwrap_or(Coins(0));
    let burns =
        |output: Output| output.value_sat > max_burn_sat && ScriptKind::of(output.script).burns();
    let burnt = |tx: &Tx| Some((tx.txid(), tx.outputs().position(burns)?));
    let Some((txid, vout)) = txs.into_iter().find_map(burnt) else { return Ok(()) };
    Err(Code::Verify.because(format!(
        "Unspendable output exceeds maximum configured by user (maxburnamount): {txid}:{vout}"
    )))
}

fn fee_cap(args: &Args) -> Result<Option<FeeCap>, RpcError> {
    let Some(MaxFeerate(Some(cap))) = args.optional("maxfeerate")? else {
        return Ok(Some(FeeCap::Default));
    };
    if cap > Coins::ONE {
        let message = "maxfeerate is in coins for 1,000 vbytes, and more than 1 must be a mistake";
        return Err(Code::InvalidParameter.because(message));
    }
    Ok((cap.0 > 0).then(|| FeeCap::EachTx(FeeRate::new(cap.0 as i64, 1_000))))
}

/// An amount, or the older `allowhighfees`, which python-bitcoinlib still sends.
struct MaxFeerate(Option<Coins>);

impl FromArg for MaxFeerate {
    fn from_arg(json: &RawValue) -> Result<Self, RpcError> {
        match json.get() {
            "true" => Ok(Self(Some(Coins(0)))),
            "false" => Ok(Self(None)),
            _ => Coins::from_arg(json).map(Some).map(Self),
        }
    }
}

fn judged(reply: Reply) -> Result<Result<Accepted, Refusal>, RpcError> {
    match reply {
        Reply::Saved(SavedReply::Judged(verdict)) => Ok(verdict),
        other => Err(unexpected(&other)),
    }
}
