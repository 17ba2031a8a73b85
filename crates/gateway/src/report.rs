//! `GET /health`, `getstatus` and `GET /metrics`: whether the group commits, and how much more it can stand.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use ferro_rpc::accounts::Accounts;
use ferro_rpc::auth::Role;
use ferro_rpc::info::{MemberInfo, MemberState, MemberStatus, Status};
use ferro_rpc::tls::Certificate;
use ferro_rpc::version;
use futures_util::future::join_all;
use prometheus::{Gauge, GaugeVec, Opts, Registry, TextEncoder};
use serde_json::{Value, json};

use crate::members::Group;
use crate::shared::Gateway;
use crate::view::{Health, MemberHealth, View};

/// 503 if submissions cannot be acknowledged, or are judged without word of the builders. Otherwise 200,
/// with warnings if something needs mending.
pub async fn health(State(gateway): State<Arc<Gateway>>) -> (StatusCode, Json<Value>) {
    let (group, view) = (&gateway.group, gateway.group.view(View::clone));
    let (status, warnings) = diagnose(&gateway, &view);
    let code = if status == "failing" { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::OK };
    let nodes = Vec::from_iter(view.all.iter().enumerate().map(|(at, member)| {
        json!({
            "node": group.url(at), "up": member.is_up(), "role": member.group().map(|group| group.role),
            "refilled": is_refilled(member), "missing": missing(&view, member),
        })
    }));
    let leader = view.leader.map(|leader| group.url(leader.member));
    (code, Json(json!({"status": status, "warnings": warnings, "leader": leader, "nodes": nodes})))
}

/// Asks every member for its figures. One that is slow to answer is shown without.
pub async fn status(gateway: &Gateway, role: Role) -> Status {
    let group = &gateway.group;
    let ask = async |at| {
        let client = group.client(at).with_timeout(group.silence());
        // A wallet hears only of its own account's risks.
        let client = if role.viewer(None).is_some() { client.with_role(role) } else { client };
        group.while_up(at, client.call::<Status>("getstatus", ())).await.ok()?.node
    };
    let (figures, view) = (join_all((0..group.count()).map(ask)).await, group.view(View::clone));
    let node = view.best_first().into_iter().find_map(|at| figures[at].clone());
    let members = view.all.iter().zip(figures).enumerate().map(|(at, (member, node))| {
        let state = match member.health {
            _ if view.is_leader(at) => MemberState::Leader,
            Health::Down | Health::Foreign => MemberState::Down,
            _ if is_refilled(member) => MemberState::Follower,
            _ => MemberState::CatchingUp,
        };
        let behind = member.is_up().then(|| lag(&view, member));
        MemberStatus {
            id: member.node_id.clone(),
            address: group.url(at).into(),
            state,
            behind,
            node,
        }
    });
    let (status, mut warnings) = diagnose(gateway, &view);
    let missed = node.as_ref().and_then(|node| node.risks.warning());
    let status = if status == "ok" && missed.is_some() { "degraded" } else { status };
    warnings.extend(missed);
    let certificate_expiry = gateway.certificate.as_ref().map(Certificate::expiry_unix_s);
    let version = Some(version::get().into());
    Status {
        status: status.into(),
        version,
        warnings,
        certificate_expiry,
        node,
        members: members.collect(),
        electrum: None,
    }
}

/// The members are asked at different moments, so only the leader can compare those that are in step.
fn lag(view: &View, member: &MemberHealth) -> u64 {
    let by_leader = view.leaders_group().and_then(|group| {
        let known =
            group.members.iter().find(|known| Some(&known.id) == member.node_id.as_ref())?;
        let furthest = group.members.iter().filter_map(|other| other.applied).max()?;
        Some(furthest.saturating_sub(known.applied?))
    });
    by_leader.unwrap_or_else(|| missing(view, member))
}

/// One word for the whole, and what needs mending.
fn diagnose(gateway: &Gateway, view: &View) -> (&'static str, Vec<String>) {
    let (group, members) = (&gateway.group, view.all.iter().enumerate());
    let mut warnings =
        Vec::from_iter(members.flat_map(|(at, member)| troubles(group.url(at), member)));
    warnings.extend(view.all.iter().enumerate().filter_map(|(at, member)| {
        let first = view.place_of(&member.info.as_ref()?.node_id).filter(|first| *first != at)?;
        Some(format!(
            "{} and {} have the same node.key: give each its own",
            group.url(first),
            group.url(at)
        ))
    }));
    warnings.extend(risks(group, view));
    warnings.extend(gateway.certificate.iter().flat_map(Certificate::warnings));
    warnings.extend(gateway.trust.warning());
    // Anybody can read this, and the reason may quote a password.
    if gateway.accounts.as_ref().and_then(Accounts::warning).is_some() {
        warnings.push("a new list of accounts was refused, and the log says why".into());
    }
    match failure(gateway, view) {
        Some(failure) => ("failing", [warnings, vec![failure]].concat()),
        None => (if warnings.is_empty() { "ok" } else { "degraded" }, warnings),
    }
}

fn troubles(url: &str, member: &MemberHealth) -> Vec<String> {
    let Some(info) = &member.info else {
        return vec![format!(
            "{url} is down: {}",
            member.error.as_ref().map_or("no answer yet".into(), ToString::to_string)
        )];
    };
    let trouble = member.group().and_then(|group| group.trouble.as_ref());
    let own = info.warnings.iter().chain(trouble.map(|trouble| &trouble.advice));
    let mut warnings = Vec::from_iter(own.map(|warning| format!("at {url}, {warning}")));
    if info.read_only {
        warnings.push(format!(
            "the gateway has the read-only password of {url}: give it `rpc.auth` or `rpc.wallet_auth`"
        ));
    }
    let state = match member.health {
        Health::Foreign if info.group.is_none() => {
            "counts as down: give its node.toml the same `[group]` as the others'"
        }
        Health::Foreign => {
            "counts as down: its `[group]` or its network file differs from the others'"
        }
        Health::Unconfirmed => "is not read until half of the gateway's nodes have named its group",
        Health::Starting => "is catching up with the chain",
        Health::Recovering => "is catching up with the group's log",
        Health::OffTip => "is not on the best tip",
        Health::Adrift if warnings.is_empty() => "knows no leader",
        Health::InStep if !member.is_streaming => "gives the gateway no events",
        _ => return warnings,
    };
    warnings.insert(0, format!("{url} {state}"));
    warnings
}

/// What the next failure would do.
fn risks(group: &Group, view: &View) -> Vec<String> {
    let Some(members) = view.leaders_group().map(|group| &group.members) else { return Vec::new() };
    let unlinked = members.iter().filter(|member| !member.linked);
    let unlisted =
        members.iter().filter(|member| member.linked && view.place_of(&member.id).is_none());
    let mut risks = Vec::from_iter(unlisted.map(|member| {
        format!("member {} has not answered at any address of the gateway's file", member.id)
    }));
    risks.extend(
        unlinked
            .clone()
            .map(|member| format!("{} has no link to the leader", group.name(&member.id))),
    );
    let lagging = members.iter().filter(|member| member.lagging);
    risks.extend(lagging.map(|it| format!("{} does not keep up with the log", group.name(&it.id))));
    if members.len() > 1 && unlinked.count() == members.len() / 2 {
        risks.push("restart no other member until then: that would stop all commits".into());
    }
    risks
}

/// Why wallets cannot rely on the gateway, if they cannot.
fn failure(gateway: &Gateway, view: &View) -> Option<String> {
    let group = &gateway.group;
    if gateway.certificate.as_ref().is_some_and(Certificate::is_refused) {
        return Some("wallets refuse the gateway's certificate".into());
    }
    let Some(leader) = view.leader else {
        return Some(
            group.excuse("the group has no leader: rescues are sent, but nothing is committed"),
        );
    };
    let takes_copies = |member: &&MemberInfo| {
        let own = view.place_of(&member.id).and_then(|at| view.all[at].group()?.trouble.as_ref());
        member.linked && own.is_none_or(|trouble| trouble.reason != "group-disk-failing")
    };
    let disks = view.leaders_group().map(|group| group.members.iter().filter(takes_copies).count());
    if let Some(disks) = disks.filter(|disks| *disks < group.copies) {
        return Some(format!(
            "{disks} members are up and can write, and a package needs {} copies",
            group.copies
        ));
    }
    let leader = &view.all[leader.member];
    if let Some(why) = leader.info.as_ref().and_then(|info| info.unreliable.as_ref()) {
        return Some(format!("wallets cannot rely on the leader: {why}"));
    }
    // Whatever the leader itself has lost, it confirms no read while its log may lack another's records.
    let trouble = leader.group().and_then(|group| group.trouble.as_ref());
    if trouble.is_some_and(|it| ["group-incomplete", "group-handing-in"].contains(&&*it.reason)) {
        return Some("no read is sure, since the group may lack a member's records".into());
    }
    if leader.info.as_ref().is_some_and(|info| info.read_only) {
        return Some("the leader takes no submission with the gateway's password".into());
    }
    leader.is_stale().then(|| "no node hears a builder, so answers may be stale".into())
}

fn is_refilled(member: &MemberHealth) -> bool {
    member.health > Health::Recovering
}

/// One that is in step lacks only what is on its way.
fn missing(view: &View, member: &MemberHealth) -> u64 {
    let mut listed = view.leaders_group().into_iter().flat_map(|group| &group.members);
    let is_stuck = listed.any(|it| it.lagging && member.node_id.as_ref() == Some(&it.id));
    let is_in_step = member.health == Health::InStep && !is_stuck;
    let lagging = member.group().filter(|_| member.is_up() && !is_in_step);
    lagging.map_or(0, |group| view.committed.saturating_sub(group.applied))
}

/// Reads one figure of a member.
type Figure = fn(&View, usize) -> f64;

#[rustfmt::skip]
const GAUGES: [(&str, &str, Figure); 4] = [
    ("ferro_gateway_node_up", "Whether the node answers.", |view, at| view.all[at].is_up().into()),
    ("ferro_gateway_node_leading", "Whether the node leads the group.", |view, at| view.is_leader(at).into()),
    ("ferro_gateway_node_refilled", "Whether the node has caught up with the group's log since it started.",
        |view, at| is_refilled(&view.all[at]).into()),
    ("ferro_gateway_missing_copies", "Committed entries that a node which is out of step has not applied.",
        |view, at| missing(view, &view.all[at]) as f64),
];

pub async fn metrics(State(gateway): State<Arc<Gateway>>) -> Response {
    match page(&gateway) {
        Ok(text) => ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

fn page(gateway: &Gateway) -> prometheus::Result<String> {
    let (group, view, registry) =
        (&gateway.group, gateway.group.view(View::clone), Registry::new());
    registry.register(Box::new(gateway.changes.clone()))?;
    let build = Opts::new(version::METRIC, version::METRIC_HELP);
    let build = Gauge::with_opts(build.const_label("version", version::get()))?;
    build.set(1.0);
    registry.register(Box::new(build))?;
    let needed =
        Gauge::new("ferro_gateway_copies_needed", "The disks that an acknowledgement takes.")?;
    needed.set(group.copies.max(view.size() / 2 + 1) as f64);
    registry.register(Box::new(needed))?;
    let failing = Gauge::new("ferro_gateway_failing", "Whether /health is 503.")?;
    failing.set(failure(gateway, &view).is_some().into());
    registry.register(Box::new(failing))?;
    if let Some(certificate) = &gateway.certificate {
        let expiry = Gauge::new(
            "ferro_certificate_expiry_timestamp_seconds",
            "When the certificate in use expires.",
        )?;
        expiry.set(certificate.expiry_unix_s() as f64);
        registry.register(Box::new(expiry))?;
    }
    for (name, help, figure) in GAUGES {
        let gauges = GaugeVec::new(Opts::new(name, help), &["node"])?;
        for member in 0..group.count() {
            gauges.with_label_values(&[group.url(member)]).set(figure(&view, member));
        }
        registry.register(Box::new(gauges))?;
    }
    TextEncoder::new().encode_to_string(&registry.gather())
}
