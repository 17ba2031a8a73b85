//! Which records a node has.

use std::cmp::Reverse;

use ferro_rpc::client::CallError;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::{Port, ask, from_hex};

const IDS_PER_PAGE: u64 = 100_000;

/// The first and the last of the stamps to leave out, if any are.
pub type Window = Option<(u64, u64)>;

/// A summary of a node's records, in buckets.
#[derive(Deserialize)]
pub struct Digests {
    count: u64,
    superseded: u64,
    /// One for each bucket.
    pub digests: Vec<String>,
}

/// One record of a listing.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Listed {
    /// Its name on every node.
    #[serde(deserialize_with = "from_hex")]
    pub id: u64,
    /// The same on nodes that have the same copy of it.
    #[serde(deserialize_with = "from_hex")]
    pub version: u64,
    stamp: u64,
    kind: Kind,
    state: State,
    feerate: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Abandonment,
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
enum State {
    Pooled,
    Waiting,
    Confirmed,
    Conflicted,
    Abandoned,
    Superseded,
}

#[derive(Deserialize)]
struct Page {
    packages: Vec<Listed>,
    next: Option<IgnoredAny>,
}

impl Digests {
    /// How many records there are, of any kind.
    pub fn total(&self) -> u64 {
        self.count + self.superseded
    }
}

impl Listed {
    /// Whether a later call has ended it.
    pub fn is_idle(&self) -> bool {
        self.place().0 == 3
    }

    /// Abandonments, then open records best first, then settled ones, then idle ones newest first. So
    /// a node that is given them in this order never offers one that has ended.
    fn place(&self) -> (u8, Reverse<u64>) {
        let (class, merit) = match (self.kind, self.state) {
            (Kind::Abandonment, _) => (0, 0),
            (_, State::Pooled | State::Waiting) => (1, (self.feerate * 1_000.) as u64),
            (_, State::Confirmed | State::Conflicted) => (2, 0),
            (_, State::Abandoned | State::Superseded) => (3, self.stamp),
        };
        (class, Reverse(merit))
    }
}

/// Summarizes a node's records.
pub async fn digests(port: &impl Port, buckets: u64, window: Window) -> Result<Digests, CallError> {
    let (before_stamp, after_stamp) = window.unzip();
    ask(port, "getpackagedigests", json!([buckets, before_stamp, after_stamp])).await
}

/// The records in some of this many buckets, in the order in which to move them. The node has about
/// `total` in all.
///
/// A record that changes its state moves in a listing's order, and could slip between two pages. So
/// each page is of whole buckets, which a record never leaves.
pub async fn list_buckets(
    port: &impl Port,
    (buckets, wanted): (u64, &[u64]),
    total: u64,
    window: Window,
) -> Result<Vec<Listed>, CallError> {
    let (before_stamp, after_stamp) = window.unzip();
    let buckets_per_page = (IDS_PER_PAGE / 2 * buckets / total.max(1)).max(1);
    let (mut pages, mut all) =
        (Vec::from_iter(wanted.chunks(buckets_per_page as usize)), Vec::new());
    while let Some(in_buckets) = pages.pop() {
        let query = json!([{
            "brief": true, "superseded": true, "limit": IDS_PER_PAGE, "buckets": buckets,
            "in_buckets": in_buckets, "before_stamp": before_stamp, "after_stamp": after_stamp,
        }]);
        let page: Page = ask(port, "listpackages", query).await?;
        match (page.next, in_buckets.len()) {
            (None, _) => all.extend(page.packages),
            (Some(_), 1) => return Err(CallError::Malformed("a bucket overfills a page".into())),
            (Some(_), count) => pages.extend(in_buckets.chunks(count / 2)),
        }
    }
    all.sort_by_key(Listed::place);
    Ok(all)
}
