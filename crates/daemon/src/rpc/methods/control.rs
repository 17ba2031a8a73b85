//! Calls about the server itself.

use super::table;
use crate::rpc::args::Args;
use crate::rpc::error::RpcError;
use crate::rpc::method::{Kind, Method, Param};
use crate::rpc::plan::{Answer, Plan};
use crate::rpc::status;

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "help",
        about: "Lists the methods, or describes one.",
        params: &[Param::optional("command", Kind::Text, "all", "the method to describe")],
        result: "text.",
        plan: help,
    },
    Method {
        name: "getstatus",
        about: "Gives what `ferro status` shows.",
        params: &[],
        result: "`{status, version, warnings, certificate_expiry, node: {id, version, catching_up, tip, tip_age_s, builders, \
                 builders_heard, records, watched, nearest_deadline_height, risks: {at_risk, missed, \
                 armed_under_price, held, worst: {txid, label, deadline_height}}, disk: {used_bytes, free_bytes, \
                 growth_bytes_per_day, days_left}}, members: [{id, address, state, behind, node?}]}`. What is unknown \
                 or absent is null. `status` is as at `/health`, but `degraded` also while a \
                 member is down, a renewal has been refused, a close is held or a deadline is missed. `records` counts each state. A member's \
                 `state` is `leader`, `follower`, `catching-up` or `down`, and `behind` counts the committed \
                 changes that it lacks. A gateway gives each member's `node`, and the leader's as its own.",
        plan: |args| {
            let viewer = args.viewer();
            Ok(Plan::task(move |backend| async move {
                Answer::of(status::read(&backend, viewer).await?)
            }))
        },
    },
    Method {
        name: "uptime",
        about: "Tells how long the node has been running.",
        params: &[],
        result: "seconds.",
        plan: |_| {
            Ok(Plan::task(|backend| async move { Answer::of(backend.started.elapsed().as_secs()) }))
        },
    },
    Method {
        name: "stop",
        about: "Stops the node, once this reply has been sent.",
        params: &[],
        result: "text.",
        plan: |_| {
            Ok(Plan::task(|backend| async move {
                backend.node.stop();
                Answer::of("ferro stopping")
            }))
        },
    },
];

fn help(args: &Args) -> Result<Plan, RpcError> {
    let name = args.optional::<String>("command")?.unwrap_or_default();
    Ok(Plan::settled(Answer::later(usize::MAX, move || Ok(table::help(&name)))))
}
