//! `getstatus`: all that an operator asks first, at one moment.

use std::collections::BTreeMap;
use std::path::Path;

use ferro_node::{GroupRole, GroupStatus, Node, Submitter};
use ferro_rpc::accounts::Accounts;
use ferro_rpc::info::{Disk, Figures, MemberState, MemberStatus, Status, Tip};
use ferro_rpc::tls::Certificate;

use super::Backend;
use super::health::Health;
use super::json::block::chainwork;
use super::methods::risks;
use crate::Stopped;
use crate::config::NodeAddress;
use crate::storage::CHAIN_DIR;

/// The disk's growth is that of so many blocks.
const RECENT_BLOCKS: u32 = 144;
/// What a transaction leaves in the coins and their index: 16 MB for a full block. See `journal/status.md`.
const COINS_BYTES_PER_TX: u64 = 90;
/// The same in a snapshot: 13 MB.
const SNAPSHOT_BYTES_PER_TX: u64 = 72;
const DAY_S: u64 = 86_400;

pub(super) async fn read(backend: &Backend, viewer: Option<Submitter>) -> Result<Status, Stopped> {
    let shared = backend.clone();
    let read = move |node: &Node| {
        let (Health { status, warnings, reason, .. }, id) =
            (Health::of(node, &shared), shared.identity.id);
        let (tip, freshness) = (tip(node), node.freshness());
        let figures = Figures {
            id: id.to_string(),
            version: Some(ferro_rpc::version::get().into()),
            catching_up: reason.or_else(|| node.progress().map(|progress| progress.to_string())),
            tip,
            tip_age_s: (tip.height > 0).then(|| node.tip_age().as_secs()),
            builders: freshness.builders,
            builders_heard: freshness.heard,
            records: records(node),
            watched: node.watch_stats().watched,
            nearest_deadline_height: node.nearest_deadline(),
            risks: risks::summary(node.risk_stats(viewer)),
            disk: None,
        };
        let members = node.group().map_or_else(Vec::new, |group| {
            shared
                .file
                .group
                .members
                .iter()
                .map(|listed| member(listed, listed.id == id, &group))
                .collect()
        });
        (status, warnings, members, figures, DiskUse::of(node, shared.keeps_snapshot))
    };
    let (status, mut warnings, members, figures, disk_use) = backend.node.read(read).await?;
    // Wallets can rely on the node in spite of these, but its operator must not restart it.
    let absent = Vec::from_iter(members.iter().filter_map(|member| {
        let trouble = match member.state {
            MemberState::Down => "is down",
            MemberState::CatchingUp => "is catching up or cannot write",
            MemberState::Leader | MemberState::Follower => return None,
        };
        Some(format!("{} {trouble}: restart no other member until it is back", member.address))
    }));
    warnings.extend_from_slice(&absent);
    warnings.extend(figures.risks.warning());
    let refused_accounts = backend.accounts.as_ref().and_then(Accounts::warning);
    // Lesser roles read this, and the reason may quote a password.
    let hint = "a new list of accounts was refused, and the log says why";
    warnings.extend(refused_accounts.as_ref().map(|_| hint.to_owned()));
    let needs_mending = !absent.is_empty()
        || refused_accounts.is_some()
        || figures.risks.warning().is_some()
        || backend.certificate.iter().flat_map(Certificate::warnings).next().is_some();
    let status = if status == "ok" && needs_mending { "degraded" } else { status };
    let node = Some(Figures { disk: disk_use.on(&backend.file.datadir), ..figures });
    let certificate_expiry = backend.certificate.as_ref().map(Certificate::expiry_unix_s);
    let version = Some(ferro_rpc::version::get().into());
    Ok(Status {
        status: status.into(),
        version,
        warnings,
        certificate_expiry,
        node,
        members,
        electrum: None,
    })
}

pub(super) fn tip(node: &Node) -> Tip {
    let tip = &node.chain().tree()[node.chain().tip_id()];
    Tip { hash: tip.hash(), height: tip.height(), chainwork: chainwork(tip.chainwork()).0 }
}

fn records(node: &Node) -> BTreeMap<String, u64> {
    let armed = ("armed", node.watch_stats().armed as u64);
    let counts = node.saved_stats().by_state().into_iter().chain([armed]);
    counts.map(|(state, count)| (state.to_owned(), count)).collect()
}

fn member(listed: &NodeAddress, is_own: bool, group: &GroupStatus) -> MemberStatus {
    let known = group.members.iter().find(|member| member.id == listed.id && member.is_linked);
    let state = match group.role {
        _ if known.is_none() => MemberState::Down,
        _ if group.leader == Some(listed.id) => MemberState::Leader,
        GroupRole::Recovering | GroupRole::CatchingUp if is_own => MemberState::CatchingUp,
        _ if known.is_some_and(|member| member.is_lagging) => MemberState::CatchingUp,
        _ => MemberState::Follower,
    };
    let furthest = group.members.iter().filter_map(|member| member.applied).max();
    let behind = known.and_then(|member| Some(furthest?.saturating_sub(member.applied?)));
    MemberStatus {
        id: Some(listed.id.to_string()),
        address: listed.address.to_string(),
        state,
        behind,
        node: None,
    }
}

/// What the node knows of its disk without asking the system.
pub(super) struct DiskUse {
    bytes: u64,
    coins_bytes_per_day: u64,
    body_bytes_per_day: u64,
    /// What the bodies add before pruning holds them level, if it ever does.
    body_bytes_to_come: Option<u64>,
}

impl DiskUse {
    /// It goes by the blocks, and not by the directory's size over time, so it is right just after a start, and
    /// neither catching up nor a compaction sways it.
    pub fn of(node: &Node, keeps_snapshot: bool) -> Self {
        let (chain, tree) = (node.chain(), node.chain().tree());
        let (mut block, mut coins, mut bodies) = (&tree[chain.tip_id()], 0, 0);
        let bytes_per_tx = COINS_BYTES_PER_TX + u64::from(keeps_snapshot) * SNAPSHOT_BYTES_PER_TX;
        let count = block.height().min(RECENT_BLOCKS);
        for _ in 0..count {
            bodies += u64::from(block.size());
            coins += bytes_per_tx * u64::from(block.tx_count());
            block = &tree[block.parent()];
        }
        // Blocks that come on request are taken to come once a minute.
        let interval_s =
            Some(chain.params().block_interval_s).filter(|seconds| *seconds > 0).unwrap_or(60);
        let count = u64::from(count.max(1));
        let per_day = |bytes| bytes * DAY_S / (count * u64::from(interval_s));
        Self {
            bytes: chain.size_on_disk() + node.saved_stats().bytes + node.watch_stats().armed_bytes,
            coins_bytes_per_day: per_day(coins),
            body_bytes_per_day: per_day(bodies),
            body_bytes_to_come: chain.body_bytes_to_come(bodies / count),
        }
    }

    /// It is the chain that grows, and that may have a disk of its own.
    pub fn on(self, datadir: &Path) -> Option<Disk> {
        let disk = rustix::fs::statvfs(datadir.join(CHAIN_DIR)).ok()?;
        let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
        let growth_bytes_per_day = self.daily_growth_over(free_bytes);
        Some(Disk {
            used_bytes: self.bytes,
            free_bytes,
            growth_bytes_per_day,
            days_left: free_bytes.checked_div(growth_bytes_per_day),
        })
    }

    /// The mean growth until so much is used up. The coins alone must fill whatever the bodies leave.
    fn daily_growth_over(&self, free_bytes: u64) -> u64 {
        let unpruned = self.coins_bytes_per_day + self.body_bytes_per_day;
        let left = self.body_bytes_to_come.map_or(0, |bytes| free_bytes.saturating_sub(bytes));
        (u128::from(self.coins_bytes_per_day) * u128::from(free_bytes))
            .checked_div(left.into())
            .map_or(unpruned, |pruned| pruned.min(unpruned.into()) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bodies_count_toward_the_forecast_until_pruning_holds_them_level() {
        let days_left = |body_bytes_to_come| {
            let disk = DiskUse {
                bytes: 0,
                coins_bytes_per_day: 100,
                body_bytes_per_day: 900,
                body_bytes_to_come,
            };
            10_000 / disk.daily_growth_over(10_000)
        };
        let to_come = [None, Some(20_000), Some(9_500), Some(5_000), Some(0)];
        assert_eq!(to_come.map(days_left), [10, 10, 10, 50, 100]);
    }
}
