//! The methods, by group. Each file opens with its rows of the method table.

mod accounts;
mod arming;
mod building;
mod chain;
mod control;
pub(super) mod copies;
mod fees;
pub(super) mod group;
mod indexing;
mod lookup;
mod network;
mod peers;
mod pool;
mod proofs;
pub(super) mod risks;
pub(super) mod saved;
mod spends;
mod submit;
pub(super) mod table;
mod watching;

use super::method::Group;

pub(super) const GROUPS: &[Group] = &[
    Group { title: "Submitting", methods: submit::METHODS },
    Group { title: "Saved packages", methods: saved::METHODS },
    Group { title: "What is at risk", methods: risks::METHODS },
    Group { title: "Watching", methods: watching::METHODS },
    Group { title: "Arming", methods: arming::METHODS },
    Group { title: "Accounts", methods: accounts::METHODS },
    Group { title: "Backups and copies", methods: copies::METHODS },
    Group { title: "Groups", methods: group::METHODS },
    Group { title: "The pool", methods: pool::METHODS },
    Group { title: "Fees", methods: fees::METHODS },
    Group { title: "Transactions and coins", methods: lookup::METHODS },
    Group { title: "The chain", methods: chain::METHODS },
    Group { title: "Feeding an index", methods: indexing::METHODS },
    Group { title: "Building blocks", methods: building::METHODS },
    Group { title: "The network", methods: network::METHODS },
    Group { title: "Peers and bans", methods: peers::METHODS },
    Group { title: "Control", methods: control::METHODS },
];
