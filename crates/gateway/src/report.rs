//! `GET /health` and `GET /metrics`: whether a wallet's packages have their copies.

use axum::http::StatusCode;
use prometheus::{Gauge, GaugeVec, IntCounterVec, Opts, Registry, TextEncoder};
use serde_json::{Value, json};

use crate::monitor::CLOCK_TOLERANCE_S;
use crate::nodes::{Nodes, Standing, View};

/// A node that lacks a block for this many times the allowed silence is not merely slow to get it.
const SILENCES_BEHIND: u32 = 5;

/// 503 if submissions cannot be acknowledged. A gateway that can still do that answers 200, with
/// warnings if something needs mending.
pub fn health(nodes: &Nodes) -> (StatusCode, Value) {
    let (mut warnings, mut reports, mut up) = (Vec::new(), Vec::new(), 0);
    for node in nodes.all() {
        let (url, it) = (node.url(), node.standing());
        up += usize::from(it.is_up);
        if let Some(objection) = node.objection() {
            warnings.push(format!("{url} counts as down: {objection}"));
        } else if !it.is_up {
            warnings.push(format!("{url} is down, so it gets no copies"));
        } else if it.missing > 0 {
            warnings.push(format!("{url} lacks {} copies", it.missing));
        } else if !it.is_current {
            warnings
                .push(format!("{url} may lack copies: it has not been compared since it came up"));
        }
        let troubles = it.saving_troubles.iter().filter(|_| it.is_up);
        warnings.extend(troubles.map(|trouble| format!("at {url}, {trouble}")));
        if let Some(error) = it.repair_error.as_ref().filter(|_| it.is_up) {
            warnings.push(format!("the repair of {url} fails: {error}"));
        }
        if it.behind_since.is_some_and(|since| since.elapsed() > nodes.silence() * SILENCES_BEHIND)
        {
            warnings.push(format!("{url} is not on the best tip, so it is not read"));
        }
        if it.clock_offset_s.abs() > CLOCK_TOLERANCE_S {
            warnings
                .push(format!("the clock of {url} differs from ours by {} s", it.clock_offset_s));
        }
        reports.push(
            json!({"node": url, "up": it.is_up, "refilled": it.is_current, "missing": it.missing}),
        );
    }
    if up > 0 && !nodes.view(|view| (0..view.all.len()).any(|at| view.is_sound(at))) {
        warnings.push(
            "the pool is not read until all nodes have been compared, since it may lack a package"
                .into(),
        );
    }
    let is_peerless = nodes.standings().iter().all(|it| !it.is_up || it.is_peerless);
    if up > 0 && is_peerless {
        warnings.push("no node has a peer, so answers may be stale".into());
    }
    let copies = nodes.copies();
    let (code, status) = if up < copies {
        warnings.push(format!("{up} nodes are up, and a package needs {copies} copies"));
        (StatusCode::SERVICE_UNAVAILABLE, "failing")
    } else if nodes.view(View::lacks_votes) {
        warnings.push(
            "too few nodes have answered since the start to tell which network is ours".into(),
        );
        (StatusCode::SERVICE_UNAVAILABLE, "failing")
    } else if !is_peerless && nodes.standings().iter().all(|it| !it.is_up || it.is_stale) {
        warnings.push("no node hears a builder, so answers may be stale".into());
        (StatusCode::SERVICE_UNAVAILABLE, "failing")
    } else {
        (StatusCode::OK, if warnings.is_empty() { "ok" } else { "degraded" })
    };
    (code, json!({"status": status, "warnings": warnings, "nodes": reports}))
}

/// Reads one figure of a node's standing.
type Figure = fn(&Standing) -> f64;

#[rustfmt::skip]
const GAUGES: [(&str, &str, Figure); 4] = [
    ("ferro_gateway_node_up", "Whether the node answers.", |it| it.is_up.into()),
    ("ferro_gateway_node_refilled", "Whether it has been given all that another node holds, since it came up.",
        |it| it.is_current.into()),
    ("ferro_gateway_missing_copies", "Records that it is known to lack.", |it| it.missing as f64),
    ("ferro_gateway_clock_offset_seconds", "How far its clock is ahead of the gateway's.", |it| it.clock_offset_s),
];

pub fn metrics(nodes: &Nodes, changes: &IntCounterVec) -> prometheus::Result<String> {
    let registry = Registry::new();
    registry.register(Box::new(changes.clone()))?;
    let needed =
        Gauge::new("ferro_gateway_copies_needed", "The disks that an acknowledgement takes.")?;
    needed.set(nodes.copies() as f64);
    registry.register(Box::new(needed))?;
    for (name, help, figure) in GAUGES {
        let gauges = GaugeVec::new(Opts::new(name, help), &["node"])?;
        nodes
            .all()
            .for_each(|node| gauges.with_label_values(&[node.url()]).set(figure(&node.standing())));
        registry.register(Box::new(gauges))?;
    }
    let repaired =
        Opts::new("ferro_gateway_repaired_copies_total", "Records that repairs gave the node.");
    let repaired = IntCounterVec::new(repaired, &["node"])?;
    nodes.all().for_each(|node| {
        repaired.with_label_values(&[node.url()]).inc_by(node.standing().repaired)
    });
    registry.register(Box::new(repaired))?;
    TextEncoder::new().encode_to_string(&registry.gather())
}
