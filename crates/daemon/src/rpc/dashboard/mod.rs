//! `GET /`: the operator's dashboard. Its files are in this crate's `dashboard` folder.
//!
//! The page only reads: `/metrics`, and the routes here, which are its own and may change
//! with it. What they cost the main loop at a time does not grow with the pool or the saved packages.

mod cluster;
mod diagram;
mod packages;
mod peers;

use axum::extract::State;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;
use axum::{Json, Router};
use ferro_rpc::info::Status;

use super::error::RpcError;
use super::{Backend, status};

/// The browser itself then refuses outside requests, and scripts that a builder hid in a refusal.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const STYLE: &str = "text/css; charset=utf-8";

/// A route, a media type, and the file's text.
macro_rules! asset {
    ($route:expr, $file:literal, $media_type:expr) => {
        ($route, $media_type, include_str!(concat!("../../../dashboard/", $file)))
    };
    ($file:literal, $media_type:expr) => {
        asset!(concat!("/dashboard/", $file), $file, $media_type)
    };
}

const ASSETS: &[(&str, &str, &str)] = &[
    asset!("/", "index.html", "text/html; charset=utf-8"),
    asset!("icon.svg", "image/svg+xml"),
    asset!("style.css", STYLE),
    asset!("main.js", SCRIPT),
    asset!("cluster.js", SCRIPT),
    asset!("diagram.js", SCRIPT),
    asset!("group.js", SCRIPT),
    asset!("node.js", SCRIPT),
    asset!("overview.js", SCRIPT),
    asset!("packages.js", SCRIPT),
    asset!("peers.js", SCRIPT),
    asset!("view.js", SCRIPT),
    asset!("vendor/uplot/uPlot.iife.min.js", SCRIPT),
    asset!("vendor/uplot/uPlot.min.css", STYLE),
];

pub(super) fn routes() -> Router<Backend> {
    let data = Router::new()
        .route("/dashboard/cluster", get(cluster::show))
        .route("/dashboard/diagram", get(diagram::show))
        .route("/dashboard/packages", get(packages::show))
        .route("/dashboard/peers", get(peers::show))
        .route("/dashboard/status", get(show_status));
    ASSETS.iter().fold(data, |routes, &(route, media_type, text)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        routes.route(route, get(async move || (headers, text)))
    })
}

async fn show_status(State(backend): State<Backend>) -> Result<Json<Status>, RpcError> {
    Ok(Json(status::read(&backend).await?))
}
