//! `GET /`: what is at risk, and how the group stands.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Extension, Json, Router};
use ferro_rpc::auth::Pass;
use ferro_rpc::dashboard::{GATEWAY_PAGE, RISKS_PER_PAGE, RisksWanted, files};
use ferro_rpc::error::RpcError;
use ferro_rpc::info::Status;
use serde_json::json;
use serde_json::value::RawValue;

use crate::call::Call;
use crate::shared::Gateway;
use crate::{reads, report};

pub fn routes() -> Router<Arc<Gateway>> {
    files(GATEWAY_PAGE)
        .route("/dashboard/risks", get(risks))
        .route("/dashboard/status", get(status))
}

async fn risks(
    State(gateway): State<Arc<Gateway>>,
    Extension(pass): Extension<Pass>,
    Query(RisksWanted { after }): Query<RisksWanted>,
) -> Result<Json<Box<RawValue>>, RpcError> {
    let call = Call::new("listatrisk", json!([after, RISKS_PER_PAGE]));
    let calls = [Call { role: pass.role, ..call }];
    reads::statuses(&gateway.group, &calls).await.remove(0).map(Json)
}

async fn status(
    State(gateway): State<Arc<Gateway>>,
    Extension(pass): Extension<Pass>,
) -> Json<Status> {
    Json(report::status(&gateway, pass.role).await)
}
