//! A page of saved packages, each with its status.

use axum::extract::{self, State};
use axum::{Extension, Json};
use ferro_chain::Txid;
use ferro_node::{Call, Listed, Listing, PackageState, Query, Reply, Submitter};
use ferro_rpc::auth::Pass;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::rpc::Backend;
use crate::rpc::error::RpcError;
use crate::rpc::methods::copies::{Ladder, package_state};
use crate::rpc::methods::saved::Status;
use crate::rpc::plan::{long_look, storage_failed};

/// Each waiting one costs a dry run, for its quote.
const PAGE_PACKAGES: usize = 8;

#[derive(Deserialize)]
pub(super) struct Wanted {
    /// Only the package that holds this.
    txid: Option<Txid>,
    state: Option<String>,
    /// The `next` of the page before.
    before: Option<u64>,
}

#[derive(Serialize)]
pub(super) struct Page {
    packages: Vec<Value>,
    next: Option<u64>,
}

pub(super) async fn show(
    State(backend): State<Backend>,
    Extension(pass): Extension<Pass>,
    extract::Query(wanted): extract::Query<Wanted>,
) -> Result<Json<Page>, RpcError> {
    let mut listed = list(&backend, &wanted, pass.viewer().map(Submitter::of_account)).await?;
    // Newest first, a cursor is a serial with its bits turned over.
    let next = (listed.len() > PAGE_PACKAGES).then(|| !(listed[PAGE_PACKAGES - 1].cursor as u64));
    listed.truncate(PAGE_PACKAGES);
    let mut packages = Vec::new();
    for package in listed {
        let export = package.export().map_err(|error| storage_failed(&error))?;
        let Some(&txid) = export.as_ref().and_then(|export| export.txids.last()) else { continue };
        // One at a time, so that a submission waits for at most one quote.
        let _turn = backend.long_reads[backend.role].lock().await;
        if let Reply::PackageStatus(Some(status)) =
            backend.prompt.call(Call::OwnStatus(package.submitter, txid)).await?
        {
            packages.push(describe(txid, &package, &Status::from(&*status)));
        }
    }
    Ok(Json(Page { packages, next }))
}

/// Finds one more than a page, which tells whether there is another.
async fn list(
    backend: &Backend,
    wanted: &Wanted,
    viewer: Option<Submitter>,
) -> Result<Vec<Listed>, RpcError> {
    let states = match wanted.state.as_deref().filter(|_| wanted.txid.is_none()) {
        // The page counts these together, as the metrics do.
        Some("waiting") => vec![Some(PackageState::Waiting), Some(PackageState::Unknown)],
        Some(name) => vec![Some(package_state(name)?)],
        None => PackageState::ALL.map(Some).into(),
    };
    let query = Query {
        newest_first: true,
        after: wanted.before.map(|serial| u128::from(!serial)),
        states: Some(states),
        txid: wanted.txid,
        viewer,
        ..Query::default()
    };
    let mut listing =
        Listing::new(query, if wanted.txid.is_some() { 1 } else { PAGE_PACKAGES + 1 });
    let mut is_done = false;
    while !is_done {
        (is_done, listing) = long_look(backend, move |node| {
            Ok((node.list_saved(&mut listing).map_err(|error| storage_failed(&error))?, listing))
        })
        .await?;
    }
    Ok(listing.into_page())
}

fn describe(txid: Txid, package: &Listed, status: &Status) -> Value {
    json!({
        "txid": txid,
        "feerate": f64::from(package.priority.0) / 1_000.,
        "ladder": Ladder::of(package),
        "status": status,
    })
}
