//! Puts the calls of a node and of another store's backup in order before a restore, if stamps were ahead of a clock.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use ferro_daemon::rpc::{History, Merge, Origin, Raise, Timeline, Timestamp};
use ferro_rpc::client::Client;
use indicatif::ProgressBar;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::lines::{Line, lines_of};
use super::list;
use super::transfer::{Failures, import};

/// A leader answers a call within this time.
const CALL_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
struct Page {
    packages: Vec<Line>,
    next: Option<String>,
    store: Option<Origin>,
    #[serde(default)]
    unreadable: Vec<String>,
}

/// Repeats the node's later calls above the backup's, or returns what does the opposite. It needs the backup's `path`
/// unless the node is empty.
///
/// It fails if two calls would be left in a wrong or an unknown order, unless the operator has `settled` those.
pub async fn prepare(
    client: &Client,
    (store, backup): (&Origin, &Origin),
    path: Option<&Path>,
    settled: bool,
) -> anyhow::Result<Option<Raise>> {
    let Some(path) = path.filter(|_| store.may_misorder(backup)) else {
        if store.lead_of(backup).is_some() {
            repeat_later_calls(client, backup).await?;
        }
        return Ok(None);
    };
    ensure!(
        path.is_file(),
        "a clock was once wrong, so the backup is read twice: give a regular file"
    );
    let mut theirs = History::new(store.timeline_of(backup));
    for line in lines_of(path, &ProgressBar::hidden())? {
        Line::read(&line?).bytes().iter().for_each(|bytes| theirs.add(bytes));
    }
    let top = backup.stamp.max(theirs.highest().0);
    let (ours, highest) = history(client).await?;
    let merge = Merge { node: &ours, backup: &theirs };
    let since = merge.outranked_at_node();
    let raise = merge.raise_backup(Timestamp(highest.max(top))).filter(|_| since.is_none());
    let ceiling = raise.as_ref().map_or(top, |raise| raise.top().0);
    // From here on the node's calls follow all of the backup's, and so do those that settle a dispute.
    let all = ending_at(ceiling, Timestamp(1));
    if store.lead_of(&all).is_some() {
        have_calls_follow(client, &all).await?;
    }

    let (ours, _) = history(client).await?;
    let merge = Merge { node: &ours, backup: &theirs };
    // Where the node's stamps tell their time, all its calls since the backup are known to be later.
    let taken =
        store.lead_of(backup).filter(|_| store.ahead.is_empty()).map(|_| Timestamp(backup.clock));
    let since =
        merge.outranked_at_node().into_iter().chain(taken).min().filter(|_| raise.is_none());
    let behind = since
        .map(|since| ending_at(Merge::base_of_repeats(Timestamp(top)).0, since))
        .filter(|it| store.lead_of(it).is_some());
    let mut disputes =
        merge.disputes(behind.as_ref().and_then(|it| store.lead_of(it)), raise.as_ref());
    if let Some(behind) = behind.filter(|_| disputes.is_empty())
        && repeat_later_calls(client, &behind).await? == 0
    {
        disputes = merge.disputes(None, None);
    }
    if disputes.is_empty() {
        return Ok(raise);
    }
    // The stamps then stay, so whatever they get wrong must be settled too.
    disputes.extend(merge.disputes(None, None));
    let list: String = disputes.iter().map(|subject| format!("\n  {subject}")).collect();
    ensure!(
        settled,
        "a clock was once wrong, and the node's and the backup's calls for these cannot be put in order:{list}\n\
         Have their wallets tell this node again what they want: first end what is revoked or abandoned, and \
         then arm, submit or watch the rest. Then add --settled"
    );
    Ok(None)
}

/// Stands for a backup whose calls were all made by `since`, with stamps up to `stamp`.
fn ending_at(stamp: u64, since: Timestamp) -> Origin {
    Origin { stamp, clock: since.0, ..Origin::default() }
}

/// The node's calls, and its highest stamp.
async fn history(client: &Client) -> anyhow::Result<(History, u64)> {
    let mut page: Page = list(client, json!({"snapshot": true, "store": true})).await?;
    let store = page.store.take().context("the node does not say whose records it has")?;
    let mut history = History::new(Timeline::of(&store.ahead));
    loop {
        ensure!(page.unreadable.is_empty(), "{}", page.unreadable.join(", "));
        page.packages.iter().filter_map(Line::bytes).for_each(|bytes| history.add(&bytes));
        let Some(after) = page.next else {
            return Ok((history, store.stamp));
        };
        page = list(client, json!({"snapshot": true, "after": after})).await?;
    }
}

/// Has the node's new calls follow the stamps of `backup`, and waits for those that are under way.
async fn have_calls_follow(client: &Client, backup: &Origin) -> anyhow::Result<()> {
    list::<IgnoredAny>(client, listing_behind(backup)).await?;
    sleep(CALL_PATIENCE).await;
    Ok(())
}

fn listing_behind(backup: &Origin) -> Value {
    json!({"snapshot": true, "store": true, "behind": backup})
}

/// Puts the calls that the node has taken since `backup` behind that, whose stamps are ahead of the time.
/// Returns how many there were.
async fn repeat_later_calls(client: &Client, backup: &Origin) -> anyhow::Result<usize> {
    have_calls_follow(client, backup).await?;
    let (mut options, mut count) = (listing_behind(backup), 0);
    loop {
        let Page { packages, next, unreadable, .. } = list(client, options).await?;
        let records = Vec::from_iter(packages.iter().filter_map(|line| line.record.as_deref()));
        let mut failures = Failures::default();
        unreadable.iter().for_each(|error| failures.note(error));
        import(client, &records, true, &mut failures).await?;
        ensure!(failures.count == 0, "{failures}");
        count += records.len();
        let Some(after) = next else { return Ok(count) };
        options = json!({"snapshot": true, "after": after});
    }
}
