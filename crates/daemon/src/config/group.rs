//! The `[group]` section: the nodes that share one log of saved packages.

use std::collections::HashSet;

use ferro_relay::peers::MAX_ADDED;
use ferro_rpc::info::GROUP_SIZES;
use ferro_wire::NodeId;
use serde::Deserialize;

use super::{ConfigError, NodeAddress, Source};

/// The `[group]` section.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GroupSection {
    /// Where each member takes peers, this node included. A lone node lists none.
    pub members: Vec<NodeAddress>,
}

impl GroupSection {
    pub(super) fn check(&self, source: &Source<'_>) -> Result<(), ConfigError> {
        let require = |holds, fix: &str| source.require(holds, "group.members", fix);
        let count = self.members.len();
        require(
            count == 0 || GROUP_SIZES.contains(&count),
            &format!("must list three or five nodes, this one included, and not {count}"),
        )?;
        let ids = HashSet::<_>::from_iter(self.members.iter().map(|member| member.id));
        require(ids.len() == count, "lists an id twice: each member needs a key of its own")?;
        let addresses = self.members.iter().map(|member| member.address.to_string());
        require(
            HashSet::<_>::from_iter(addresses).len() == count,
            "lists an address twice: give each member's own `listen`, as the others reach it",
        )
    }

    /// Sorts the members, so that all have the same list, and has the node `own` keep a gossip link to
    /// each of the others. Members that judge by different pools would give different answers.
    pub(super) fn join(&mut self, own: NodeId, added: &mut Vec<NodeAddress>) -> Result<(), String> {
        self.members.sort_by_key(|member| member.id);
        if !self.members.is_empty() && self.members.iter().all(|member| member.id != own) {
            return Err(format!(
                "`group.members` must list this node too, whose id is {own}. To replace a member's \
                 machine, give the new one that member's key file"
            ));
        }
        added.retain(|node| self.members.iter().all(|member| member.id != node.id));
        added.extend(self.members.iter().filter(|member| member.id != own).cloned());
        if added.len() > MAX_ADDED {
            return Err(format!(
                "`peers.addnode` and the other members of the group may be {MAX_ADDED} nodes together"
            ));
        }
        Ok(())
    }
}
