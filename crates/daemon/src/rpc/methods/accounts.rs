//! What each of the operator's accounts has saved.

use ferro_node::{Submitter, Usage};
use ferro_rpc::accounts::{Listing, Totals};

use crate::rpc::args::Args;
use crate::rpc::error::RpcError;
use crate::rpc::member::require_all_commits;
use crate::rpc::method::Method;
use crate::rpc::plan::{Answer, Plan, long_look};

pub(super) const METHODS: &[Method] = &[Method {
    name: "listaccounts",
    about: "Gives each account's totals, or only the caller's.",
    params: &[],
    result: "`{accounts: [{id, name, open, settled, armed, watched, open_bytes, armed_bytes, \
             unpaid_bytes, unpaid_armed_bytes, ancestor_bytes, ended_bytes, tombstones, fees_sat, quota_bytes, \
             armed_quota_bytes, max_watched}]}`. `fees_sat` is what its confirmed records have paid, \
             for as long as those are kept. The unpaid bytes are what its settled records take beyond \
             four for each of those sats, and the second figure includes its slots. The name and the \
             quotas are null for account 0, which is that of `wallet_auth`, and for one that this \
             server's file lacks.",
    plan: listaccounts,
}];

fn listaccounts(args: &Args) -> Result<Plan, RpcError> {
    let (member, viewer) = (args.member.clone(), args.role.viewer(args.account));
    Ok(Plan::task(move |backend| async move {
        let usages = long_look(&backend, move |node| {
            require_all_commits(node, member.as_ref())?;
            Ok(node.usages(viewer.map(Submitter::of_account)))
        })
        .await?;
        let accounts = backend.accounts.clone();
        Answer::from_disk(move || {
            let listing = Listing { accounts: usages.into_iter().map(totals).collect() };
            Ok(accounts.iter().fold(listing, |listing, all| all.complete(listing, viewer)))
        })
    }))
}

fn totals((owner, usage): (Submitter, Usage)) -> Totals {
    let Usage { open, open_bytes, settled, fees_sat, armed, armed_bytes, watched, .. } = usage;
    let id = owner.account().unwrap_or(0);
    Totals {
        id,
        open,
        settled,
        armed,
        watched,
        open_bytes,
        armed_bytes,
        fees_sat,
        unpaid_bytes: usage.unpaid_bytes,
        unpaid_armed_bytes: usage.unpaid_armed_bytes,
        ancestor_bytes: usage.ancestor_bytes,
        ended_bytes: usage.ended_bytes,
        tombstones: usage.tombstones,
        ..Totals::default()
    }
}
