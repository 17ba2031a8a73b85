//! `GET /metrics`, for Prometheus.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use ferro_rpc::version;
use prometheus::{Gauge, GaugeVec, IntCounterVec, Opts, Registry, TextEncoder};

use super::health;
use crate::audience::Audience;
use crate::server::Server;

/// Reads one figure of an audience.
type Figure = fn(&Server, &Audience) -> f64;

#[rustfmt::skip]
const BY_LISTENER: [(&str, &str, Figure); 3] = [
    ("ferro_electrum_healthy", "Whether /health is 200.",
        |server, audience| health::failures(server, audience).is_empty().into()),
    ("ferro_electrum_connections", "Open connections.", |_, audience| audience.clients.count() as f64),
    ("ferro_electrum_client_bytes", "Their memory, of limits.client_bytes.",
        |_, audience| audience.clients.bytes() as f64),
];

/// By listener and result. A series that starts at zero lets an alert see its first increase.
pub fn broadcast_counters<'a>(audiences: impl Iterator<Item = &'a Arc<Audience>>) -> IntCounterVec {
    let help = "Broadcasts. An unsaved one met a fault or a full quota, and not a refusal.";
    let options = Opts::new("ferro_electrum_broadcasts_total", help);
    let counters = IntCounterVec::new(options, &["listener", "result"]).expect("valid names");
    for audience in audiences {
        for result in ["saved", "refused", "unsaved"] {
            counters.with_label_values(&[audience.name(), result]);
        }
    }
    counters
}

pub async fn scrape(State(server): State<Arc<Server>>) -> Response {
    match page(&server) {
        Ok(text) => ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

fn page(server: &Server) -> prometheus::Result<String> {
    let registry = Registry::new();
    registry.register(Box::new(server.broadcasts.clone()))?;
    for (name, help, figure) in BY_LISTENER {
        let gauges = GaugeVec::new(Opts::new(name, help), &["listener"])?;
        for audience in server.audiences() {
            gauges.with_label_values(&[audience.name()]).set(figure(server, audience));
        }
        registry.register(Box::new(gauges))?;
    }
    let expiry = server.certificates.iter().flatten().map(|it| it.expiry_unix_s()).min();
    let build = Opts::new(version::METRIC, version::METRIC_HELP);
    #[rustfmt::skip]
    let gauges = [
        (build.const_label("version", version::get()), Some(1.0)),
        (Opts::new("ferro_electrum_height", "The index's tip."),
            server.freshness.tip().map(|tip| tip.height.into())),
        (Opts::new("ferro_electrum_stale_seconds", "For how long the index has been too old to answer."),
            Some(server.freshness.stale_for().as_secs_f64())),
        (Opts::new("ferro_electrum_subscriptions", "Scripts that are followed, for each connection."),
            Some(server.subscriptions.count() as f64)),
        (Opts::new("ferro_certificate_expiry_timestamp_seconds", "When the certificate in use expires."),
            expiry.map(|unix_s| unix_s as f64)),
    ];
    for (options, value) in gauges {
        let (Some(value), gauge) = (value, Gauge::with_opts(options)?) else { continue };
        gauge.set(value);
        registry.register(Box::new(gauge))?;
    }
    TextEncoder::new().encode_to_string(&registry.gather())
}
