//! One call that a wallet makes, and what the workload knows about it.

use ferro_chain::{Tx, Txid};
use serde::{Deserialize, Serialize};

/// Transactions to hand to one node at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    /// Counts up from zero.
    pub id: u64,
    /// When it is due, from the start of the run. Rescue time starts here, however late it is sent.
    pub scheduled_us: u64,
    /// The wallet's node, by its place in the network's list.
    pub entry_node: usize,
    /// What it is for.
    pub class: Class,
    /// Parents first. One goes by `sendrawtransaction`, and several by `submitpackage`.
    #[serde(with = "hex_list")]
    pub txs: Vec<Tx>,
    /// What it depends on, and so what a correct node may answer.
    pub footing: Footing,
    /// Whether it is certain to beat every floor and conflict, and is to be timed. Rescues are,
    /// unless there are too many for the pools; of ordinary traffic, a steady sample is.
    pub eligible: bool,
    /// Within how many blocks of the tip it must confirm.
    pub deadline_blocks: Option<u32>,
    /// Whether it is scheduled during a burst.
    pub in_burst: bool,
    /// Whether it is a package for a node that has had no recent reason to open courier links.
    pub cold: bool,
    /// Whether it is a package for a node without a courier, in a network where others have one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub by_gossip: bool,
}

impl Submission {
    /// Whether it goes by `submitpackage`, and so by courier where there is one.
    pub fn is_package(&self) -> bool {
        self.txs.len() > 1
    }
}

/// The kinds of traffic that are reported apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    /// A zero-fee commitment with the child that pays for it.
    Rescue,
    /// The same, as part of a mass exit.
    Exit,
    /// An ordinary chain, fan-out or many-parent package.
    Package,
    /// An ordinary single transaction, which travels by gossip alone.
    Payment,
}

impl Class {
    /// Whether this class counts toward the headline number.
    pub fn is_rescue(self) -> bool {
        matches!(self, Self::Rescue | Self::Exit)
    }

    /// What reports call it.
    pub fn label(self) -> &'static str {
        match self {
            Self::Rescue => "rescues",
            Self::Exit => "mass exit",
            Self::Package => "ordinary packages (sample)",
            Self::Payment => "ordinary payments (sample)",
        }
    }
}

/// What a submission's acceptance depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Footing {
    /// It spends genesis coins alone.
    Genesis,
    /// It spends an output that was seen in a block.
    Confirmed,
    /// It spends an output of a transaction that the same node acknowledged.
    Unconfirmed,
    /// It is a fee bump of this transaction, which may confirm first.
    Replaces(Txid),
    /// It pays nothing and has no child, and must be refused.
    NoFee,
    /// Its signatures are wrong, and it must be refused.
    BadSignature,
}

impl Footing {
    /// The reason with which every correct node refuses it, if it does.
    pub fn required_refusal(self) -> Option<&'static str> {
        match self {
            Self::NoFee => Some("min relay fee not met"),
            Self::BadSignature => Some("mempool-script-verify-flag-failed"),
            _ => None,
        }
    }
}

/// Transactions as a list of hex strings.
mod hex_list {
    use bitcoin::hex::{DisplayHex, FromHex};
    use ferro_chain::Tx;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(super) fn serialize<S: Serializer>(txs: &[Tx], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(txs.iter().map(|tx| tx.bytes().to_lower_hex_string()))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(source: D) -> Result<Vec<Tx>, D::Error> {
        let decode = |hex: &String| {
            Tx::decode(&Vec::from_hex(hex).map_err(Error::custom)?).map_err(Error::custom)
        };
        Vec::deserialize(source)?.iter().map(decode).collect()
    }
}
