//! The calls that change what is saved, and their answers.

use std::sync::Arc;

use ferro_chain::{Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_pool::{Accepted, Refusal};

use crate::memo::Memo;
use crate::record::{ArmedRows, Record, Submitter, Terms};
use crate::transfer::Import;
use crate::{StorageError, Timestamp};

/// Names calls that a client has sent together. The driver chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId(pub u64);

/// Where a call stands among others, if its caller says.
#[derive(Clone, Debug, Default)]
pub struct Sequence {
    /// The batch whose earlier calls it must follow.
    pub batch: Option<BatchId>,
    /// Without this, a call is later than all that is saved.
    pub routing: Option<Routing>,
    /// What it finds armed. The saved packages fill this in.
    pub armed: Option<Box<ArmedRows>>,
    /// What its wallet says of a submission or an arming.
    pub memo: Option<Arc<Memo>>,
    /// Whose quota it uses.
    pub submitter: Submitter,
    /// That quota, if it is a named account.
    pub allowance: Option<crate::Allowance>,
}

/// What a router says of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Routing {
    /// The highest committed index that the router knows. The call ends no record of a later entry.
    pub after: u64,
    /// Whether no leader has answered, so that a member is to judge the call alone and send it on.
    pub is_parked: bool,
}

/// A call that needs the disk.
#[derive(Clone, Debug)]
pub enum Request {
    /// Save a package.
    Submit(Submission),
    /// Save a ladder.
    Ladder(LadderSubmission),
    /// End every record that holds this txid.
    Abandon(Txid),
    /// Save a record that some node has listed.
    Import(Box<Import>),
}

/// What a caller allows a package to pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeeCap {
    /// Anything but a fee that must be a mistake.
    Default,
    /// So much for each new transaction by itself, as in Bitcoin Core.
    EachTx(FeeRate),
}

/// A package that is only to be judged.
#[derive(Clone, Debug)]
pub struct Test {
    /// Its transactions, in any order.
    pub txs: Vec<Tx>,
    /// The most that it may pay.
    pub max_feerate: Option<FeeCap>,
    /// Whose refused parents it may be paired with.
    pub submitter: Submitter,
}

/// A package to save and broadcast.
#[derive(Clone, Debug)]
pub struct Submission {
    /// Its transactions, in any order.
    pub txs: Vec<Tx>,
    /// The most that it may pay.
    pub max_feerate: Option<FeeCap>,
    /// Whether it also goes straight to the builders, who then see where it came from.
    pub by_courier: bool,
}

/// A ladder to save and climb.
#[derive(Clone, Debug)]
pub struct LadderSubmission {
    /// What every rung spends from. They may be left out if they are pooled or confirmed.
    pub parents: Vec<Tx>,
    /// The alternative children, cheapest first.
    pub children: Vec<Tx>,
    /// The height by which its [goal](crate::Goal) must be in the chain.
    pub deadline_height: u32,
    /// Whether a rung must confirm even if it takes only anchors from the parents.
    pub rung_is_goal: bool,
}

/// The answer for the rung that a ladder starts on.
#[derive(Clone, Debug)]
pub struct LadderVerdict {
    /// Which child it is. If all are refused, this is the dearest.
    pub rung: usize,
    /// The verdict on the parents followed by that child.
    pub verdict: Result<Accepted, Refusal>,
}

/// Why a package was not abandoned.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AbandonError {
    /// No saved package holds the txid.
    #[error("no saved package holds this transaction")]
    Unknown,
    /// The disk failed, and the package is still saved.
    #[error("storage-failed: {0}")]
    Storage(StorageError),
}

/// What became of an imported record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportOutcome {
    /// It is on disk.
    Saved,
    /// The node has it already, or a later copy.
    Known,
    /// The node has a later package that ends it.
    Superseded,
    /// The node's chain settled it so long ago that it has ended.
    Buried,
}

impl ImportOutcome {
    /// A stable name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Saved => "saved",
            Self::Known => "known",
            Self::Superseded => "superseded",
            Self::Buried => "buried",
        }
    }
}

impl Request {
    /// A record with nothing but the transactions of a submission.
    pub(super) fn bare_record(&self, submitter: Submitter) -> Option<Record> {
        let (members, children) = match self {
            Self::Submit(submission) => (&submission.txs, &[][..]),
            Self::Ladder(ladder) => (&ladder.parents, &ladder.children[..]),
            Self::Abandon(_) | Self::Import(_) => return None,
        };
        let terms = Terms::of_children(children, 0);
        Some(Record { submitter, ..Record::new(Timestamp(0), terms, members[..].into()) })
    }
}

impl LadderSubmission {
    /// The parents, followed by one child.
    pub(super) fn package(&self, rung: usize) -> Vec<Tx> {
        self.parents.iter().chain(self.children.get(rung)).cloned().collect()
    }
}
