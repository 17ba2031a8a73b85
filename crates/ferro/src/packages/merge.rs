//! Plans the merge of another store's backup, and says what came of it.

use std::collections::BTreeSet;
use std::io;

use anyhow::ensure;
use ferro_daemon::rpc::{Contested, History, Merge, MergePlan, Origin};
use ferro_rpc::client::Client;
use serde::Deserialize;
use serde_json::json;

use super::lines::Line;
use super::list;
use super::transfer::{Failures, import, tell};

#[derive(Deserialize)]
struct Page {
    packages: Vec<Line>,
    next: Option<String>,
    #[serde(default)]
    unreadable: Vec<String>,
}

/// Reads the calls of both. Those that the node takes meanwhile follow all of the backup's.
pub async fn plan(
    client: &Client,
    (store, backup): (&Origin, &Origin),
    lines: impl Iterator<Item = io::Result<Vec<u8>>>,
) -> anyhow::Result<MergePlan> {
    let (known, mut theirs) = (store.knowledge(), History::default());
    for line in lines {
        Line::read(&line?).bytes().iter().for_each(|bytes| theirs.add(bytes));
    }
    tell(client, json!({"follow": Merge::top(&known, &theirs).0})).await?;
    let mut ours = History::default();
    each_export(client, |bytes| ours.add(bytes)).await?;
    let has_taken_over = !store.members.is_empty() && store.members == backup.members;
    Ok(Merge::new((ours, &known), (theirs, &backup.knowledge()), has_taken_over).plan())
}

/// What the operator must know of a merge that has been imported. It fails if there are disputes that are not `settled`.
pub fn report(plan: &MergePlan, mut summary: String, settled: bool) -> anyhow::Result<String> {
    if !plan.kept.is_empty() {
        summary += ".\nThese stay armed, although one store had ended them without knowing of the other's call:";
        summary += &lines(&plan.kept);
    }
    if !plan.disputes.is_empty() {
        summary += "\nThe two stores disagree on these, and neither had seen the other's call, so the node's stands, and closes are held:";
        summary += &lines(&plan.disputes);
        ensure!(
            settled,
            "{summary}\nHave their wallets tell the node again what they want. With --settled, this is no failure"
        );
    }
    Ok(summary)
}

/// Lists the disputes, and gives the node those of its own records that the plan changes. It comes before any import.
pub async fn amend(client: &Client, plan: &MergePlan) -> anyhow::Result<()> {
    // A merge that is cut short and repeated takes what it has imported for agreed, and would not list these.
    if !plan.disputes.is_empty() {
        eprintln!("Disputed, even if this is cut short:{}", lines(&plan.disputes));
    }
    let (mut records, mut failures) = (Vec::new(), Failures::default());
    if plan.amends_node() {
        let hex = |bytes: Vec<u8>| faster_hex::hex_string(&bytes);
        each_export(client, |bytes| records.extend(plan.amend(bytes).map(hex))).await?;
    }
    let records = Vec::from_iter(records.iter().map(String::as_str));
    import(client, &records, false, &mut failures).await?;
    ensure!(failures.count == 0, "{failures}");
    Ok(())
}

fn lines(all: &BTreeSet<Contested>) -> String {
    all.iter().map(|it| format!("\n  {it}")).collect()
}

async fn each_export(client: &Client, mut visit: impl FnMut(&[u8])) -> anyhow::Result<()> {
    let mut options = json!({"snapshot": true, "store": true});
    loop {
        let page: Page = list(client, options).await?;
        ensure!(page.unreadable.is_empty(), "{}", page.unreadable.join(", "));
        page.packages.iter().filter_map(Line::bytes).for_each(|bytes| visit(&bytes));
        let Some(after) = page.next else { return Ok(()) };
        options = json!({"snapshot": true, "after": after});
    }
}
