//! `GET /health` and `GET /metrics`: whether the group commits, and how much more it can stand.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use prometheus::{Gauge, GaugeVec, Opts, Registry, TextEncoder};
use serde_json::{Value, json};

use crate::members::Group;
use crate::shared::Gateway;
use crate::view::{Health, Standing, View};

/// 503 if submissions cannot be acknowledged, or are judged without word of the builders. Otherwise 200,
/// with warnings if something needs mending.
pub async fn health(State(gateway): State<Arc<Gateway>>) -> (StatusCode, Json<Value>) {
    let (group, view) = (&gateway.group, gateway.group.view(View::clone));
    let members = || view.all.iter().enumerate().map(|(at, member)| (group.url(at), member));
    let mut warnings = Vec::from_iter(members().flat_map(|(url, member)| troubles(url, member)));
    warnings.extend(risks(group, &view));
    let failure = failure(group, &view);
    let (code, status) = match failure {
        Some(_) => (StatusCode::SERVICE_UNAVAILABLE, "failing"),
        None => (StatusCode::OK, if warnings.is_empty() { "ok" } else { "degraded" }),
    };
    warnings.extend(failure);
    let nodes = Vec::from_iter(members().map(|(url, member)| {
        json!({
            "node": url, "up": member.is_up(), "role": member.group().map(|group| group.role),
            "refilled": is_refilled(member), "missing": missing(&view, member),
        })
    }));
    let leader = view.leader.map(|leader| group.url(leader.member));
    (code, Json(json!({"status": status, "warnings": warnings, "leader": leader, "nodes": nodes})))
}

fn troubles(url: &str, member: &Standing) -> Vec<String> {
    let Some(info) = &member.info else {
        return vec![format!(
            "{url} is down: {}",
            member.error.as_deref().unwrap_or("no answer yet")
        )];
    };
    let trouble = member.group().and_then(|group| group.trouble.as_ref());
    let own = info.warnings.iter().chain(trouble.map(|trouble| &trouble.advice));
    let mut warnings = Vec::from_iter(own.map(|warning| format!("at {url}, {warning}")));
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
    if members.len() > 1 && unlinked.count() == members.len() / 2 {
        risks.push("restart no other member until then: that would stop all commits".into());
    }
    risks
}

fn failure(group: &Group, view: &View) -> Option<String> {
    let Some(leader) = view.leader else {
        return Some(
            group.excuse("the group has no leader: rescues are sent, but nothing is committed"),
        );
    };
    let linked = view.leaders_group()?.members.iter().filter(|member| member.linked).count();
    if linked < group.copies {
        return Some(format!(
            "{linked} members are up, and a package needs {} copies",
            group.copies
        ));
    }
    let is_stale = view.all[leader.member].is_stale();
    is_stale.then(|| "no node hears a builder, so answers may be stale".into())
}

fn is_refilled(member: &Standing) -> bool {
    member.health > Health::Recovering
}

/// One that is in step lacks only what is on its way.
fn missing(view: &View, member: &Standing) -> u64 {
    let lagging = member.group().filter(|_| member.is_up() && member.health != Health::InStep);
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
    registry.register(Box::new(gateway.front.changes.clone()))?;
    let needed =
        Gauge::new("ferro_gateway_copies_needed", "The disks that an acknowledgement takes.")?;
    needed.set(group.copies.max(view.size() / 2 + 1) as f64);
    registry.register(Box::new(needed))?;
    for (name, help, figure) in GAUGES {
        let gauges = GaugeVec::new(Opts::new(name, help), &["node"])?;
        for member in 0..group.count() {
            gauges.with_label_values(&[group.url(member)]).set(figure(&view, member));
        }
        registry.register(Box::new(gauges))?;
    }
    TextEncoder::new().encode_to_string(&registry.gather())
}
