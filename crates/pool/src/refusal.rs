//! Why a package was refused, and what would get it in.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use ferro_chain::rules::TxError;
use ferro_chain::{OutPoint, Tx, Txid, Wtxid};
use ferro_linearize::{FeeRate, TxSet};

use crate::Member;

/// The answer to a package that was not accepted. The pool is as it was.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{reason}: {detail}")]
pub struct Refusal {
    /// The rule that it breaks.
    pub reason: Reason,
    /// The same for people, with the numbers. Its wording may change.
    pub detail: String,
    /// The pooled transactions that it would have to replace.
    pub conflicts: Vec<Txid>,
    /// Exactly what its childless transaction must add to its fee. Present if a quote was asked
    /// for, only fee is lacking, and there is one such transaction.
    pub shortfall_sat: Option<u64>,
    /// The feerate of the worst chunk that would hold a new transaction, if only fee is lacking.
    pub feerate: Option<FeeRate>,
    /// The member at fault, if it is one alone.
    pub culprit: Option<Txid>,
    /// Whether every pool refuses `culprit`, and yet a block may hold it. Nobody is blamed for that.
    pub is_policy: bool,
    /// Whether it is [`Reason::StorageFailed`] only for the caller's own quota, so that the node is in no trouble.
    pub is_own_quota: bool,
    /// The inputs of `culprit` that are in neither the package, the pool nor the chain.
    pub missing: Box<[OutPoint]>,
    /// The positions of the members that are [`Reason::Unverified`].
    pub unverified: TxSet,
    /// The members that it does not concern, since they are [known](crate::Pool::known_member). Only a client is told.
    pub known: Option<Arc<BTreeMap<Wtxid, Member>>>,
    /// Only a peer that may be given a quote gets any.
    pub advice: Advice,
}

/// What a builder's refusal for fee tells a ladder on another node. By default, nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Advice {
    /// The positions of the conflicts that spend none of the package's coins.
    pub indirect: Range<u16>,
    /// The positions of those that another conflict spends from.
    pub parents: Range<u16>,
    /// Present if several of the offered transactions are childless.
    pub bump: Option<Bump>,
}

/// What the last childless transaction of a refused offer must add to its fee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bump {
    /// It is 0 if no fee of that one is known to help.
    pub sat: u64,
    /// Whether the builder holds that one, so that this is only for the others.
    pub is_held: bool,
}

impl Bump {
    /// For a transaction that is not known to be held.
    pub fn of(sat: u64) -> Self {
        Self { sat, is_held: false }
    }
}

impl Refusal {
    /// A refusal with nothing but its reason and detail.
    pub fn new(reason: Reason, detail: impl Into<String>) -> Self {
        Self {
            reason,
            detail: detail.into(),
            conflicts: Vec::new(),
            shortfall_sat: None,
            feerate: None,
            culprit: None,
            is_policy: false,
            is_own_quota: false,
            missing: Box::default(),
            unverified: TxSet::EMPTY,
            known: None,
            advice: Advice::default(),
        }
    }

    /// What the last childless transaction must add to its fee. In a ladder's package that is the rung.
    pub fn bump_sat(&self) -> Option<u64> {
        self.advice.bump.map(|bump| bump.sat).or(self.shortfall_sat).filter(|sat| *sat > 0)
    }

    /// A refusal for the fault of `tx`.
    pub(crate) fn of(tx: &Tx, reason: Reason, detail: impl fmt::Display) -> Self {
        Self { culprit: Some(tx.txid()), ..Self::new(reason, detail.to_string()) }
    }

    /// A refusal by every pool, of a transaction that a block may hold.
    pub(crate) fn by_policy(tx: &Tx, reason: Reason, detail: impl fmt::Display) -> Self {
        Self { is_policy: true, ..Self::of(tx, reason, detail) }
    }

    /// A refusal for a rule that blocks must keep too.
    pub(crate) fn invalid(tx: &Tx, error: TxError) -> Self {
        let reason = match error {
            TxError::Version(_) => Reason::Version,
            TxError::NoOutputs => Reason::NoOutputs,
            TxError::NegativeOutput => Reason::NegativeOutput,
            TxError::OutputTooLarge => Reason::OutputTooLarge,
            TxError::OutputTotalTooLarge => Reason::OutputTotalTooLarge,
            TxError::DuplicateInput(_) => Reason::DuplicateInput,
            TxError::NullInput => Reason::NullInput,
            TxError::CoinbaseLength => Reason::Coinbase,
            TxError::InputTotalTooLarge => Reason::InputTotalTooLarge,
            TxError::InputsBelowOutputs { .. } => Reason::InputsBelowOutputs,
            TxError::PrematureCoinbaseSpend => Reason::PrematureCoinbaseSpend,
            TxError::NonFinal => Reason::NonFinal,
            TxError::SequenceLocked => Reason::NonBip68Final,
        };
        Self::of(tx, reason, error)
    }
}

macro_rules! reasons {
    ($($(#[$doc:meta])* $name:ident = $code:literal, $text:literal;)*) => {
        /// A stable reason: its string is for clients, and its code for peers.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[repr(u8)]
        pub enum Reason {
            $($(#[$doc])* $name = $code,)*
        }

        impl Reason {
            /// Every reason.
            pub const ALL: &[Self] = &[$(Self::$name),*];

            /// Its name in the specification, which is Bitcoin Core's where it has one.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$name => $text,)*
                }
            }
        }
    };
}

reasons! {
    /// The package has too many members.
    PackageTooManyTransactions = 1, "package-too-many-transactions";
    /// The package has too many vbytes.
    PackageTooLarge = 2, "package-too-large";
    /// Two members have the same txid.
    PackageContainsDuplicates = 3, "package-contains-duplicates";
    /// Two members spend the same output.
    ConflictInPackage = 4, "conflict-in-package";
    /// The members are not all joined by spends, or there are none.
    PackageNotConnected = 5, "package-not-connected";

    /// An input is unknown, or spent in the chain.
    MissingInputs = 20, "bad-txns-inputs-missingorspent";
    /// A transaction spends one output twice.
    DuplicateInput = 21, "bad-txns-inputs-duplicate";
    /// A transaction pays out more than it spends.
    InputsBelowOutputs = 22, "bad-txns-in-belowout";
    /// A coinbase output is spent too soon.
    PrematureCoinbaseSpend = 23, "bad-txns-premature-spend-of-coinbase";
    /// A witness does not prove its input.
    ScriptFailed = 24, "mempool-script-verify-flag-failed";
    /// A lock time has not passed.
    NonFinal = 25, "non-final";
    /// A relative lock time has not passed.
    NonBip68Final = 26, "non-BIP68-final";
    /// An output is not worth spending.
    Dust = 27, "dust";
    /// A transaction has too many vbytes.
    TxSize = 28, "tx-size";
    /// A version is not 1, 2 or 3.
    Version = 29, "version";
    /// A coinbase belongs only in a block.
    Coinbase = 30, "coinbase";
    /// A transaction has no outputs.
    NoOutputs = 31, "bad-txns-vout-empty";
    /// An output is negative.
    NegativeOutput = 32, "bad-txns-vout-negative";
    /// An output holds more than there can be.
    OutputTooLarge = 33, "bad-txns-vout-toolarge";
    /// The outputs together hold more than there can be.
    OutputTotalTooLarge = 34, "bad-txns-txouttotal-toolarge";
    /// An input is the null outpoint.
    NullInput = 35, "bad-txns-prevout-null";
    /// The inputs together hold more than there can be.
    InputTotalTooLarge = 36, "bad-txns-inputvalues-outofrange";
    /// A transaction has 64 bytes without its witnesses.
    TxSizeSmall = 37, "tx-size-small";
    /// A child leaves its parent's ephemeral dust unspent.
    MissingEphemeralSpends = 38, "missing-ephemeral-spends";

    /// A rule of BIP 431 is broken.
    TrucViolation = 50, "TRUC-violation";
    /// The package and its ancestors alone overfill a cluster.
    TooLargeCluster = 51, "too-large-cluster";
    /// The package depends on something that it replaces.
    SpendsConflict = 52, "bad-txns-spends-conflicting-tx";
    /// Its conflicts lie in too many clusters.
    TooManyReplacements = 53, "too many potential replacements";

    /// A chunk would be under the minimum relay feerate.
    MinRelayFee = 70, "min relay fee not met";
    /// A chunk would be under the floor, or evicted at once.
    MempoolMinFee = 71, "mempool min fee not met";
    /// A replacement does not pay for its conflicts and its own bytes.
    InsufficientFee = 72, "insufficient fee";
    /// A replacement does not improve the feerate diagram.
    ReplacementFailed = 73, "replacement-failed";

    /// It pays more than its fee cap allows. The pool itself never says this.
    MaxFeeExceeded = 90, "max-fee-exceeded";
    /// The node could not save the package. The pool itself never says this.
    StorageFailed = 91, "storage-failed";
    /// It is no verdict yet: a [`SignatureCheck`](crate::SignatureCheck) must come first. No client or
    /// peer is ever told this.
    Unverified = 92, "unverified";
}

impl Reason {
    /// Its number on the wire.
    pub fn code(self) -> u8 {
        self as u8
    }

    /// The reason with that number, if this version knows it.
    pub fn from_code(code: u8) -> Option<Self> {
        Self::ALL.iter().copied().find(|reason| reason.code() == code)
    }

    /// Whether only fee is lacking. Such a refusal says nothing against the same transactions in
    /// another package.
    pub fn is_fee(self) -> bool {
        matches!(
            self,
            Self::MinRelayFee
                | Self::MempoolMinFee
                | Self::InsufficientFee
                | Self::ReplacementFailed
        )
    }

    /// Whether no honest peer could have sent it, whatever its pool and its tip.
    pub fn sender_is_to_blame(self) -> bool {
        match self {
            // The bytes, with the outputs that they name, are wrong on every node.
            Self::PackageTooManyTransactions
            | Self::PackageTooLarge
            | Self::PackageContainsDuplicates
            | Self::ConflictInPackage
            | Self::DuplicateInput
            | Self::InputsBelowOutputs
            | Self::ScriptFailed
            | Self::Dust
            | Self::TxSize
            | Self::TxSizeSmall
            | Self::Version
            | Self::Coinbase
            | Self::NoOutputs
            | Self::NegativeOutput
            | Self::OutputTooLarge
            | Self::OutputTotalTooLarge
            | Self::NullInput
            | Self::InputTotalTooLarge => true,
            // The sender may have left out a link that it believed we had.
            Self::PackageNotConnected
            // Its tip may be ahead of ours or behind.
            | Self::MissingInputs
            | Self::PrematureCoinbaseSpend
            | Self::NonFinal
            | Self::NonBip68Final
            // These depend on what is pooled and what is confirmed.
            | Self::MissingEphemeralSpends
            | Self::TrucViolation
            | Self::TooLargeCluster
            | Self::SpendsConflict
            | Self::TooManyReplacements
            // A chunk loses fee when its other members are already here, or are left out.
            | Self::MinRelayFee
            | Self::MempoolMinFee
            | Self::InsufficientFee
            | Self::ReplacementFailed
            // These are our own.
            | Self::MaxFeeExceeded
            | Self::StorageFailed
            | Self::Unverified => false,
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_go_both_ways() {
        for &reason in Reason::ALL {
            assert_eq!(Reason::from_code(reason.code()), Some(reason));
        }
        assert_eq!(Reason::from_code(0), None);
    }
}
