//! `GET /`: the operator's dashboard. [`ferro_rpc::dashboard`] has its files.
//!
//! The page only reads: `/metrics`, and the routes here, which are its own and may change
//! with it. What they cost the main loop at a time does not grow with the pool or the saved packages.

mod cluster;
mod diagram;
mod packages;
mod peers;

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Extension, Json, Router};
use ferro_node::Submitter;
use ferro_rpc::auth::Pass;
use ferro_rpc::dashboard::{NODE_PAGE, RISKS_PER_PAGE, RisksWanted, files};
use ferro_rpc::info::Status;

use super::error::RpcError;
use super::methods::risks;
use super::{Backend, status};

pub(super) fn routes() -> Router<Backend> {
    files(NODE_PAGE)
        .route("/dashboard/cluster", get(cluster::show))
        .route("/dashboard/diagram", get(diagram::show))
        .route("/dashboard/packages", get(packages::show))
        .route("/dashboard/peers", get(peers::show))
        .route("/dashboard/risks", get(show_risks))
        .route("/dashboard/status", get(show_status))
}

async fn show_risks(
    State(backend): State<Backend>,
    Extension(pass): Extension<Pass>,
    Query(RisksWanted { after }): Query<RisksWanted>,
) -> Result<Json<risks::Page>, RpcError> {
    let query =
        risks::query(after.as_deref(), RISKS_PER_PAGE, pass.viewer().map(Submitter::of_account))?;
    Ok(Json(risks::read(&backend, query).await?))
}

async fn show_status(
    State(backend): State<Backend>,
    Extension(pass): Extension<Pass>,
) -> Result<Json<Status>, RpcError> {
    Ok(Json(status::read(&backend, pass.viewer().map(Submitter::of_account)).await?))
}
