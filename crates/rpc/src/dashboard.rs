//! The files of the operator's dashboard, from this crate's `dashboard` folder. Whoever serves them adds the routes
//! that the page reads.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;
use serde::Deserialize;

/// The browser itself then refuses outside requests, and scripts that a builder hid in a refusal.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const STYLE: &str = "text/css; charset=utf-8";

/// A route, a media type, and the file's text.
macro_rules! asset {
    ($file:literal, $media_type:expr) => {
        (concat!("/dashboard/", $file), $media_type, include_str!(concat!("../dashboard/", $file)))
    };
}

/// The page of a node.
pub const NODE_PAGE: &str = include_str!("../dashboard/index.html");
/// That of a gateway.
pub const GATEWAY_PAGE: &str = include_str!("../dashboard/gateway.html");
/// How many of the records at risk either shows at once.
pub const RISKS_PER_PAGE: u32 = 20;

/// The query of `/dashboard/risks`.
#[derive(Deserialize)]
pub struct RisksWanted {
    /// The `next` of the page before.
    pub after: Option<String>,
}

const ASSETS: &[(&str, &str, &str)] = &[
    asset!("icon.svg", "image/svg+xml"),
    asset!("style.css", STYLE),
    asset!("main.js", SCRIPT),
    asset!("cluster.js", SCRIPT),
    asset!("diagram.js", SCRIPT),
    asset!("gateway.js", SCRIPT),
    asset!("group.js", SCRIPT),
    asset!("node.js", SCRIPT),
    asset!("overview.js", SCRIPT),
    asset!("packages.js", SCRIPT),
    asset!("peers.js", SCRIPT),
    asset!("risks.js", SCRIPT),
    asset!("view.js", SCRIPT),
    asset!("vendor/uplot/uPlot.iife.min.js", SCRIPT),
    asset!("vendor/uplot/uPlot.min.css", STYLE),
];

/// Serves `page` at `/`, and its scripts and styles.
pub fn files<S: Clone + Send + Sync + 'static>(page: &'static str) -> Router<S> {
    let files = ASSETS.iter().copied().chain([("/", "text/html; charset=utf-8", page)]);
    files.fold(Router::new(), |routes, (route, media_type, text)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        routes.route(route, get(async move || (headers, text)))
    })
}
