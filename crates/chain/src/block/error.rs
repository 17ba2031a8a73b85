//! Why a block is refused.

use bitcoin::Txid;

use crate::SpendError;
use crate::rules::TxError;

/// Why a header or a block is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// The bytes are not a block.
    #[error("the block does not decode")]
    Encoding,
    /// No builder signed it.
    #[error("no builder signed the block")]
    Forged,
    /// Its target is not regtest's.
    #[error("the difficulty is wrong")]
    Difficulty,
    /// Its hash is above the target.
    #[error("the hash is above the target")]
    ProofOfWork,
    /// Its parent is not known here.
    #[error("the block before it is unknown")]
    UnknownParent,
    /// It is built on an invalid block.
    #[error("the block before it is invalid")]
    InvalidParent,
    /// Its timestamp is not past its parent's median time.
    #[error("the timestamp is not after the median time")]
    TimeTooOld,
    /// Its timestamp is decades ahead, or hours ahead of the builder that is asked to sign it.
    #[error("the timestamp is over two hours ahead")]
    TimeTooNew,
    /// The txids are not those that the header commits to.
    #[error("the merkle root does not match")]
    MerkleRoot,
    /// The wtxids are not those that the coinbase commits to.
    #[error("the witness commitment does not match")]
    WitnessCommitment,
    /// The merkle tree ends in a repetition.
    #[error("a transaction is repeated")]
    DuplicateTransaction,
    /// It has too many transactions, or none.
    #[error("the number of transactions is out of range")]
    Size,
    /// It is larger than the network's blocks.
    #[error("the block is too large")]
    Weight,
    /// It does not start with a coinbase of a reasonable size.
    #[error("the first transaction is not a coinbase")]
    CoinbaseMissing,
    /// It has a second coinbase.
    #[error("there is more than one coinbase")]
    CoinbaseMultiple,
    /// Its coinbase does not start with its height (BIP 34).
    #[error("the coinbase does not start with the height")]
    CoinbaseHeight,
    /// Its coinbase pays more than the subsidy and the fees.
    #[error("the coinbase pays too much")]
    CoinbaseAmount,
    /// Two of its inputs spend one output.
    #[error("an output is spent twice")]
    DoubleSpend,
    /// A transaction is too long to travel in one message.
    #[error("transaction {0} is too large")]
    OversizedTransaction(Txid),
    /// A transaction spends what does not exist, is spent, or comes later in the block.
    #[error("transaction {0} spends a missing or spent output")]
    MissingInput(Txid),
    /// A transaction breaks a rule.
    #[error("transaction {0}: {1}")]
    Transaction(Txid, TxError),
    /// A transaction has a bad witness.
    #[error("transaction {0}: {1}")]
    Witness(Txid, SpendError),
}

impl BlockError {
    /// Bitcoin Core's name for it, where it has one.
    pub fn reason(&self) -> &'static str {
        match self {
            Self::Encoding => "bad-blk-encoding",
            Self::Forged => "bad-blk-signature",
            Self::Difficulty => "bad-diffbits",
            Self::ProofOfWork => "high-hash",
            Self::UnknownParent => "prev-blk-not-found",
            Self::InvalidParent => "bad-prevblk",
            Self::TimeTooOld => "time-too-old",
            Self::TimeTooNew => "time-too-new",
            Self::MerkleRoot => "bad-txnmrklroot",
            Self::WitnessCommitment => "bad-witness-merkle-match",
            Self::DuplicateTransaction => "bad-txns-duplicate",
            Self::Size => "bad-blk-length",
            Self::Weight => "bad-blk-weight",
            Self::CoinbaseMissing => "bad-cb-missing",
            Self::CoinbaseMultiple => "bad-cb-multiple",
            Self::CoinbaseHeight => "bad-cb-height",
            Self::CoinbaseAmount => "bad-cb-amount",
            Self::OversizedTransaction(_) => "bad-txns-oversize",
            Self::DoubleSpend | Self::MissingInput(_) => "bad-txns-inputs-missingorspent",
            Self::Transaction(_, TxError::NonFinal | TxError::SequenceLocked) => {
                "bad-txns-nonfinal"
            }
            Self::Transaction(_, error) => error.reason(),
            Self::Witness(..) => "block-script-verify-flag-failed",
        }
    }
}
