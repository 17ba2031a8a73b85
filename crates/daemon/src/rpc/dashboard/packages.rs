//! A page of saved packages, each with its status.

use axum::Json;
use axum::extract::{Query, State};
use ferro_chain::Txid;
use ferro_node::{Call, Listed, Listing, PackageState, Reply};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::rpc::Backend;
use crate::rpc::error::{Code, RpcError};
use crate::rpc::methods::saved::Status;
use crate::rpc::plan::long_read;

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
    Query(wanted): Query<Wanted>,
) -> Result<Json<Page>, RpcError> {
    let mut listed = match wanted.txid {
        Some(txid) => {
            Vec::from_iter(long_read(&backend, move |it| Ok(it.find_saved(&txid))).await?)
        }
        None => list(&backend, &wanted).await?,
    };
    let next = (listed.len() > PAGE_PACKAGES).then(|| listed[PAGE_PACKAGES - 1].serial);
    listed.truncate(PAGE_PACKAGES);
    let mut packages = Vec::new();
    for package in listed {
        // One at a time, so that a submission waits for at most one quote.
        let _turn = backend.long_reads.lock().await;
        let reply = backend.node.call(Call::PackageStatus(package.txid)).await?;
        if let Reply::PackageStatus(Some(status)) = reply {
            packages.push(describe(&package, &Status::from(&status)));
        }
    }
    Ok(Json(Page { packages, next }))
}

/// Finds one more than a page, which tells whether there is another.
async fn list(backend: &Backend, wanted: &Wanted) -> Result<Vec<Listed>, RpcError> {
    use PackageState::{Confirmed, Conflicted, Pooled, Waiting};
    let state = wanted.state.as_deref().map(|name| {
        let state =
            [Pooled, Waiting, Confirmed, Conflicted].into_iter().find(|it| it.as_str() == name);
        state.ok_or_else(|| Code::InvalidParameter.because("No such state"))
    });
    let before = wanted.before.unwrap_or(u64::MAX);
    let mut listing = Listing::new(state.transpose()?, before, PAGE_PACKAGES + 1);
    let mut is_done = false;
    while !is_done {
        (is_done, listing) =
            long_read(backend, move |node| Ok((node.list_saved(&mut listing), listing))).await?;
    }
    Ok(listing.into_page())
}

fn describe(package: &Listed, status: &Status) -> Value {
    let ladder = package.ladder.map(
        |it| json!({"rung": it.rung, "rungs": it.rungs, "deadline_height": it.deadline_height}),
    );
    json!({
        "txid": package.txid,
        "feerate": f64::from(package.priority.0) / 1_000.,
        "by_courier": package.by_courier,
        "ladder": ladder,
        "status": status,
    })
}
