//! `ferro status`: how a server is doing, on one screen.

use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use backon::{ConstantBuilder, Retryable};
use ferro_rpc::client::CallError;
use ferro_rpc::info::{Disk, Electrum, Figures, MemberState, MemberStatus, Risks, Status};
use indicatif::{DecimalBytes, HumanCount, HumanDuration};

use crate::rpc::{RETRY, is_not_running, print};
use crate::target::{Credentials, Target};

const PATIENCE: Duration = Duration::from_secs(15);
/// The same for the screen that follows a wait in vain.
const LAST_LOOK: Duration = Duration::from_secs(2);
/// A guess beyond this says only that the blocks are nearly empty.
const MANY_DAYS: u64 = 3_650;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print the result of `getstatus`, which docs/rpc.md explains
    #[arg(long)]
    json: bool,
    /// First wait until it is `ok`, as between two members' restarts, for at most so long [default: a day]
    #[arg(long, value_name = "SECONDS", num_args = 0..=1, default_missing_value = "86400")]
    wait: Option<u64>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (url, status) = runtime.block_on(async {
        if let Some(patience) = args.wait.map(Duration::from_secs)
            && let Ok(outcome) = tokio::time::timeout(patience, until_ok(&args.target)).await
        {
            return outcome;
        }
        ask(&args.target, if args.wait > Some(0) { LAST_LOOK } else { PATIENCE }).await
    })?;
    print(&if args.json { serde_json::to_string_pretty(&status)? } else { screen(&url, &status) })?;
    Ok(if status.status == "ok" { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn ask(target: &Target, patience: Duration) -> anyhow::Result<(String, Status)> {
    let server = target.resolve()?;
    let status = server.client()?.with_timeout(patience).call("getstatus", ()).await;
    Ok((server.url.clone(), status.context(server.url)?))
}

async fn until_ok(target: &Target) -> anyhow::Result<(String, Status)> {
    let ask_for_ok = || async {
        let (url, status) = ask(target, PATIENCE).await?;
        let progress = status.node.as_ref().and_then(|node| node.catching_up.as_ref());
        ensure!(
            status.status == "ok",
            "{}",
            progress.or(status.warnings.first()).unwrap_or(&status.status)
        );
        Ok((url, status))
    };
    // A cookie is wrong until its node has started. No wait mends a file, a certificate or a password.
    let may_pass = |error: &anyhow::Error| match (error.downcast_ref(), target.resolve()) {
        (_, Err(error)) => is_not_running(&error),
        (Some(CallError::Tls(_)), _) => false,
        (_, Ok(server)) if matches!(server.credentials, Credentials::Cookie(_)) => {
            server.client_as("").is_ok()
        }
        (error, Ok(server)) => {
            server.client().is_ok() && !matches!(error, Some(CallError::Http(..)))
        }
    };
    let mut last_reason = String::new();
    let tell = |error: &anyhow::Error, _| {
        let reason = format!("{error:#}");
        if reason != last_reason {
            eprintln!("waiting: {reason}");
            last_reason = reason;
        }
    };
    let pace = ConstantBuilder::new().with_delay(RETRY).without_max_times();
    ask_for_ok.retry(pace).when(may_pass).notify(tell).await
}

fn screen(url: &str, status: &Status) -> String {
    let mut rows = vec![("Status", format!("{} at {url}", status.status))];
    rows.extend(status.version.clone().map(|version| ("Version", version)));
    rows.extend(status.node.iter().flat_map(figures));
    if let Some(Electrum { height, connections, subscriptions }) = status.electrum {
        let [wallets, scripts] = [(connections, "connection"), (subscriptions, "subscription")]
            .map(|(count, noun)| counted(count as u64, noun));
        rows.push(("Index", height.map_or("not ready".into(), |height| format!("block {height}"))));
        rows.push(("Clients", format!("{wallets}, {scripts}")));
    }
    if let Some(expiry) = status.certificate_expiry {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let left = Duration::from_secs(expiry.max(0).cast_unsigned()).checked_sub(now);
        rows.push((
            "Certificate",
            left.map_or("has expired".into(), |left| format!("expires in {}", HumanDuration(left))),
        ));
    }
    let width = status.members.iter().map(|member| member.address.len()).max().unwrap_or(0);
    rows.extend(
        status
            .members
            .iter()
            .map(|member| ("Group", format!("{:width$}  {}", member.address, standing(member)))),
    );
    rows.extend(
        status
            .warnings
            .iter()
            .flat_map(|warning| warning.lines())
            .map(|line| ("Warnings", line.to_owned())),
    );

    let mut last_title = "";
    let lines = rows.into_iter().map(|(title, text)| {
        let title = if std::mem::replace(&mut last_title, title) == title { "" } else { title };
        // Some of it is another machine's, and must not steer the terminal.
        format!("{title:13}{}", text.replace(char::is_control, " "))
    });
    Vec::from_iter(lines).join("\n")
}

fn figures(node: &Figures) -> Vec<(&'static str, String)> {
    let Figures { tip, builders, builders_heard, .. } = node;
    let age = node.tip_age_s.map_or("no block yet".into(), |age| {
        format!("{} old", HumanDuration(Duration::from_secs(age)))
    });
    let records = node.records.iter().filter(|(_, count)| **count > 0);
    let mut records =
        Vec::from_iter(records.map(|(state, count)| format!("{} {state}", HumanCount(*count))));
    records.extend(
        (node.watched > 0).then(|| format!("{} watched", counted(node.watched as u64, "outpoint"))),
    );
    let deadline =
        node.nearest_deadline_height.map_or("no ladder is open".into(), |it| due(it, tip.height));
    let disk = node.disk.map_or("unknown".into(), |disk| {
        let [used, growth] = [disk.used_bytes, disk.growth_bytes_per_day].map(DecimalBytes);
        format!("{}; {used} used, growing by {growth} a day", room(disk))
    });
    let mut rows =
        Vec::from_iter(node.catching_up.clone().map(|progress| ("Catching up", progress)));
    rows.extend([
        ("Tip", format!("block {}, {age} ({:.16})", tip.height, tip.hash.to_string())),
        ("Builders", format!("{builders_heard} of {builders} heard")),
        ("Records", if records.is_empty() { "none".into() } else { records.join(", ") }),
        ("Deadline", deadline),
    ]);
    rows.extend(risks(&node.risks, tip.height).into_iter().map(|line| ("At risk", line)));
    rows.push(("Disk", disk));
    rows
}

/// Nothing, if nothing is at risk.
fn risks(
    Risks { at_risk, missed, armed_under_price, held, worst }: &Risks,
    tip: u32,
) -> Vec<String> {
    let counts = [
        (*at_risk as u64, "open"),
        (*missed as u64, "of them late"),
        (*armed_under_price, "armed under the going price"),
        (*held, "armed and held back"),
    ];
    let counts = counts.into_iter().filter(|(count, _)| *count > 0);
    let counts =
        Vec::from_iter(counts.map(|(count, what)| format!("{} {what}", HumanCount(count))));
    let worst = worst.as_ref().map(|worst| {
        let label = worst.label.as_ref().map(|label| format!("{label:?}, ")).unwrap_or_default();
        let deadline = worst.deadline_height.map(|height| format!(", {}", due(height, tip)));
        format!("worst: {label}{}{}", worst.txid, deadline.unwrap_or_default())
    });
    (!counts.is_empty()).then(|| counts.join(", ")).into_iter().chain(worst).collect()
}

fn due(deadline_height: u32, tip_height: u32) -> String {
    match deadline_height.saturating_sub(tip_height) {
        0 => format!("block {deadline_height} was missed"),
        left => format!("block {deadline_height}, in {}", counted(left.into(), "block")),
    }
}

fn standing(member: &MemberStatus) -> String {
    let state = match member.state {
        MemberState::Leader => "leader",
        MemberState::Follower => "follower",
        MemberState::CatchingUp => "catching up",
        MemberState::Down => "down",
    };
    let mut words = vec![state.to_owned()];
    let behind = member.behind.filter(|behind| match member.state {
        MemberState::CatchingUp => *behind > 0,
        state => state == MemberState::Follower,
    });
    words.extend(behind.map(|behind| match behind {
        0 => "up to date".into(),
        _ => format!("{} behind", counted(behind, "change")),
    }));
    if let Some(node) = &member.node {
        words.push(format!("block {}", node.tip.height));
        words.extend(node.catching_up.clone().or(node.disk.map(room)));
        words.extend(node.version.clone());
    }
    words.join(", ")
}

fn room(disk: Disk) -> String {
    let free = DecimalBytes(disk.free_bytes);
    match disk.days_left {
        Some(days @ ..MANY_DAYS) => format!("{free} free, for {}", counted(days, "day")),
        Some(_) => format!("{free} free, for over ten years"),
        None => format!("{free} free"),
    }
}

fn counted(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(count), if count == 1 { "" } else { "s" })
}
