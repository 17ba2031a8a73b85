//! Every method's name, who may call it, and which member of a group can answer it. The daemon has the rest.

use std::time::Duration;

use crate::auth::Access;
use crate::params::{Kind, Param, Signature};

/// When `getblocktemplate` gives a new template although the tip has not moved.
pub const LONG_POLL_LIMIT: Duration = Duration::from_secs(60);

/// The one method whose arguments a gateway must read, since it waits by itself.
pub const WAIT_FOR_NEW_BLOCK: Signature = Signature {
    name: "waitfornewblock",
    params: &[
        Param::optional("timeout", Kind::Number, "0", "milliseconds; 0 waits for ever"),
        Param::optional(
            "current_tip",
            Kind::Text,
            "the tip",
            "the tip that the client knows, so that no block slips between two calls",
        ),
    ],
};

/// What a call does, which decides where a gateway sends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Submits a package or a ladder, which goes by courier.
    Rescue,
    /// Submits one transaction.
    Payment,
    /// Saves or ends records, whatever the tip and the pool are.
    Change,
    /// Reads how records stand. Without a leader, any member's word is better than none.
    Status,
    /// Reads the pool or the records, which only a leader is sure of.
    Exact,
    /// Reads what any member on the tip knows.
    Plain,
    /// Reads a template, perhaps after waiting for a block.
    Template,
    /// Waits for a block.
    BlockWait,
    /// Makes a block.
    Building,
    /// Concerns only the node or the gateway that is called.
    Local,
}

/// Who may call the method `name`, and what it does, if there is one.
pub fn describe(name: &str) -> Option<(Access, Class)> {
    Some(match name {
        "submitpackage" => (Access::Broadcast, Class::Rescue),
        "submitladder" => (Access::Wallet, Class::Rescue),
        "sendrawtransaction" => (Access::Broadcast, Class::Payment),
        "rememberparent" => (Access::Broadcast, Class::Local),
        "testmempoolaccept" => (Access::Public, Class::Exact),
        "getpackagestatus" | "listatrisk" => (Access::Records, Class::Status),
        "abandonpackage" => (Access::Wallet, Class::Change),
        "getstoreinfo" => (Access::Public, Class::Plain),
        "markcomplete" => (Access::Operator, Class::Local),
        "watchoutpoints" => (Access::Wallet, Class::Change),
        "unwatchoutpoints" => (Access::Wallet, Class::Change),
        "listspends" | "listaccounts" => (Access::Records, Class::Exact),
        "armpackage" => (Access::Wallet, Class::Change),
        "armladder" => (Access::Wallet, Class::Change),
        "listarmed" => (Access::Wallet, Class::Exact),
        "abandonarmed" => (Access::Wallet, Class::Change),
        "listpackages" => (Access::Operator, Class::Exact),
        "exportancestor" => (Access::Operator, Class::Exact),
        "importpackage" => (Access::Operator, Class::Change),
        "getgroupinfo" => (Access::Read, Class::Plain),
        "claimlead" | "notestall" => (Access::Routing, Class::Local),
        "resumegroup" | "exportlog" | "importlog" => (Access::Operator, Class::Local),
        // Wallets cannot do without its prices, so it needs no leader.
        "getmempoolinfo" => (Access::Public, Class::Plain),
        "getrawmempool" => (Access::Public, Class::Exact),
        "getmempoolentry" => (Access::Public, Class::Exact),
        "getmempoolancestors" => (Access::Public, Class::Exact),
        "getmempooldescendants" => (Access::Public, Class::Exact),
        "getmempoolcluster" => (Access::Public, Class::Exact),
        "getmempoolfeeratediagram" => (Access::Public, Class::Exact),
        "estimatesmartfee" => (Access::Public, Class::Plain),
        "getrawtransaction" => (Access::Public, Class::Exact),
        "gettxout" => (Access::Public, Class::Exact),
        "decoderawtransaction" => (Access::Public, Class::Plain),
        "getindexinfo" => (Access::Public, Class::Plain),
        "getblockchaininfo" => (Access::Public, Class::Plain),
        "getdeploymentinfo" => (Access::Public, Class::Plain),
        "getbestblockhash" => (Access::Public, Class::Plain),
        "getblockcount" => (Access::Public, Class::Plain),
        "getblockhash" => (Access::Public, Class::Plain),
        "getblockheader" => (Access::Public, Class::Plain),
        "getblock" => (Access::Public, Class::Plain),
        "getchaintips" => (Access::Public, Class::Plain),
        "waitfornewblock" => (Access::Public, Class::BlockWait),
        "invalidateblock" => (Access::Operator, Class::Local),
        "getblockscripts" => (Access::Public, Class::Plain),
        "getpoolchanges" => (Access::Public, Class::Exact),
        "getblocktemplate" => (Access::Read, Class::Template),
        "submitblock" => (Access::Operator, Class::Building),
        "generatetoaddress" => (Access::Operator, Class::Building),
        "generateblock" => (Access::Operator, Class::Building),
        "getnetworkinfo" => (Access::Public, Class::Plain),
        "getpeerinfo" => (Access::Read, Class::Plain),
        "getnettotals" => (Access::Read, Class::Plain),
        "setnetworkactive" => (Access::Operator, Class::Local),
        "assumeready" => (Access::Operator, Class::Local),
        "addnode" => (Access::Operator, Class::Local),
        "getaddednodeinfo" => (Access::Read, Class::Plain),
        "disconnectnode" => (Access::Operator, Class::Local),
        "setban" => (Access::Operator, Class::Local),
        "listbanned" => (Access::Read, Class::Local),
        "clearbanned" => (Access::Operator, Class::Local),
        "help" => (Access::Public, Class::Plain),
        "getstatus" => (Access::Read, Class::Local),
        "uptime" => (Access::Public, Class::Plain),
        "stop" => (Access::Operator, Class::Local),
        "gettxspendingprevout" => (Access::Public, Class::Exact),
        "gettxoutproof" => (Access::Public, Class::Plain),
        _ => return None,
    })
}
