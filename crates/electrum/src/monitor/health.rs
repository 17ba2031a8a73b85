//! Whether clients can rely on the server: its index is current, and the node would save their broadcasts.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use ferro_rpc::client::{CallError, Client};
use ferro_rpc::info::Status;
use ferro_rpc::tls::Certificate;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::audience::Audience;
use crate::freshness::MAX_AGE;
use crate::server::Server;

const LOOK_GAP: Duration = Duration::from_millis(500);
const NO_ROOM: &str =
    "strangers have filled their quota at the node, so their broadcasts are not saved";

/// Keeps the findings up to date, so that no number of probes can load the node.
pub async fn watch_node(server: &Server) {
    loop {
        for audience in server.audiences() {
            let node = audience.node.clone().with_timeout(MAX_AGE);
            let trouble = ask(&node, audience.is_private).await.unwrap_or_else(|error| {
                Some(format!("{} clients' broadcasts would fail: {error}", audience.name()))
            });
            server.findings.lock().0[usize::from(audience.is_private)] = trouble;
        }
        sleep(LOOK_GAP).await;
    }
}

async fn ask(node: &Client, is_private: bool) -> Result<Option<String>, CallError> {
    let (is_healthy, report) = node.health().await?;
    if !is_healthy {
        let reasons =
            report["warnings"].as_array().into_iter().flatten().chain([&report["reason"]]);
        let reasons = Vec::from_iter(reasons.filter_map(Value::as_str)).join(", ");
        let status = report["status"].as_str().unwrap_or("unfit");
        return Ok(Some(format!("the node is {status}: {reasons}")));
    }
    // This tries the password and its role too.
    let pool: Value = node.call("getmempoolinfo", ()).await?;
    Ok((!is_private && pool["strangersfit"] == false).then(|| NO_ROOM.to_owned()))
}

/// Why `audience` cannot rely on the server. Empty if it can.
pub fn failures(server: &Server, audience: &Audience) -> Vec<String> {
    let index = server.freshness.trouble().map(|why| format!("the index is behind: {why}"));
    let old_blocks = server.old_blocks.require().err().map(|error| error.message);
    let node = server.findings.lock().0[usize::from(audience.is_private)].clone();
    let certificate = server.certificate_of(audience).filter(|it| it.is_refused());
    let certificate = certificate.map(|_| "wallets refuse the server's certificate".to_owned());
    [index, old_blocks, node, certificate].into_iter().flatten().collect()
}

/// `/health` is about the public listeners, and `/health?private` about the other.
pub async fn report(
    State(server): State<Arc<Server>>,
    RawQuery(query): RawQuery,
) -> (StatusCode, Json<Value>) {
    let wanted = query.as_deref().unwrap_or("public");
    let Some(audience) = server.audiences().find(|audience| audience.name() == wanted) else {
        return (StatusCode::NOT_FOUND, Json(json!({"error": "There is no such listener"})));
    };
    let warnings = failures(&server, audience);
    let (code, status) = match warnings.is_empty() {
        true => (StatusCode::OK, "ok"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "failing"),
    };
    let blocks = server.freshness.tip().map(|tip| tip.height);
    (code, Json(json!({"status": status, "warnings": warnings, "blocks": blocks})))
}

pub fn status(server: &Server) -> Status {
    let mut warnings = Vec::new();
    for failure in server.audiences().flat_map(|audience| failures(server, audience)) {
        warnings.extend((!warnings.contains(&failure)).then_some(failure));
    }
    let is_failing = !warnings.is_empty();
    let certificates = || server.certificates.iter().flatten();
    warnings.extend(certificates().flat_map(Certificate::warnings));
    let status = match warnings.is_empty() {
        true => "ok",
        false if is_failing => "failing",
        false => "degraded",
    };
    Status {
        status: status.into(),
        version: Some(ferro_rpc::version::get().into()),
        warnings,
        certificate_expiry: certificates().map(Certificate::expiry_unix_s).min(),
        node: None,
        members: Vec::new(),
        electrum: Some(ferro_rpc::info::Electrum {
            height: server.freshness.tip().map(|tip| tip.height),
            connections: server.audiences().map(|audience| audience.clients.count()).sum(),
            subscriptions: server.subscriptions.count(),
        }),
    }
}
