//! One saved package or ladder, as the specification describes it.

use std::collections::BTreeSet;

use ferro_chain::{Tx, Txid};
use ferro_node::PackageState;
use ferro_pool::Pool;

use super::catalog::Catalog;
use super::ledger::Ledger;

/// How long a confirmed `sendrawtransaction` is kept.
const PAYMENT_BLOCKS: u32 = 24;

#[derive(Clone, Default)]
pub struct Record {
    pub name: Name,
    /// Later submissions have higher timestamps.
    pub timestamp: u64,
    /// Whether that is the node's own, and no guess of the model.
    pub is_stamp_listed: bool,
    pub first_call: FirstCall,
    /// Whether a bump, and whether an abandonment, may have ended it since its last call.
    pub met_bump: bool,
    pub met_abandonment: bool,
    pub presence: Presence,
    /// A plain package has one.
    pub rungs: Vec<Rung>,
    /// Whether only `sendrawtransaction` has submitted it.
    pub is_payment: bool,
    pub is_abandonment: bool,
    pub is_import: bool,
    /// Whether its router lacked some record when the call was made.
    pub may_be_void: bool,
    /// Whether the node made it of what was left of another. It then ends none.
    pub is_remainder: bool,
    /// Whether it may not have had time to write that yet.
    pub is_unwritten: bool,
    /// The ancestors that the node is not to offer.
    pub beaten: Vec<Txid>,
    pub climb: Option<Climb>,
    /// Whether a repeat may or may not have changed its timestamp, its kind or its deadline.
    pub is_vague: bool,
    /// Whether that stays so until the next restart.
    pub has_repeat_in_doubt: bool,
    /// Whether it is one form of a wish that is surely saved, and nothing has ended it since.
    pub is_owed_form: bool,
    /// Whether the tip has moved since its call was made, if that was after the last check.
    pub met_new_tip: bool,
    /// The members and ancestors that the node must have on disk, with valid witnesses.
    pub on_disk: BTreeSet<Txid>,
    /// Those that it has seen leave the chain, and may not have had time to write yet.
    pub in_memory: BTreeSet<Txid>,
    /// Whether some tip since the last check was deep enough to end it.
    pub was_buried: bool,
    pub conflict: Noticed,
    /// Its state at the last check, and the events since. A crash forgets both.
    pub last_state: Option<PackageState>,
    pub events: Vec<&'static str>,
    /// An event that a call has made due.
    pub owed_event: Option<&'static str>,
}

/// Which call first asked for a record. It ends only what came before that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FirstCall {
    #[default]
    Latest,
    At(u64),
    Unknown,
}

/// When the node has noticed a record's conflict, at the latest. One that did not see the conflict
/// arrive cannot know its height, and counts the record's last blocks from there.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noticed {
    pub height: u32,
    /// False until a check finds the record conflicted, and again after a reorganization.
    pub is_known: bool,
    pub is_on_disk: bool,
}

/// What a repeat has in common with a record.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    /// Those of its members, sorted.
    pub txids: Vec<Txid>,
    /// None, unless it is a ladder.
    rungs: usize,
}

/// Whether the node must have a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Presence {
    #[default]
    Saved,
    /// On disk, but idle: abandoned or superseded.
    Abandoned,
    /// The specification allows either, as after a call that a crash left unanswered. The node's
    /// next answer decides, and binds it from then on.
    Unknown,
    /// The same, but a failed write may still be on disk, so only a restart decides.
    InDoubt,
    Gone {
        cause: Cause,
        /// False until the node has had time to delete it from the disk.
        is_final: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    NeverSaved,
    Buried,
    Wiped,
    /// The node was free to choose.
    Unknown,
}

/// A package, or the parents of a ladder with one of its children.
#[derive(Clone)]
pub struct Rung {
    /// As submitted. A ladder's child comes last.
    pub members: Vec<Tx>,
    /// The members and ancestors that are not in the chain, parents first.
    pub unconfirmed: Vec<Tx>,
    pub chain_status: ChainStatus,
}

/// What the chain says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChainStatus {
    Open,
    Confirmed { height: u32 },
    Conflicted { height: u32 },
}

/// Where a ladder may and must be.
#[derive(Clone, Copy, Debug, Default)]
pub struct Climb {
    pub deadline_height: u32,
    /// It must be this high, if a rung this high is acceptable.
    pub owed: usize,
    /// The same after a crash.
    pub owed_on_disk: usize,
    /// It may be this high without any further reason.
    pub allowed: usize,
    /// The highest rung that has been in the pool.
    pub highest: usize,
    /// The highest rung that reached the pool by another way than this ladder.
    pub highest_foreign: Option<usize>,
    /// The rung that was pooled at the last check.
    pub last_shown: Option<usize>,
    /// Whether it has no reply that says where it started, and has not been listed yet.
    pub is_start_unknown: bool,
    /// The rung that the node says it shows.
    pub listed: usize,
}

impl Record {
    pub fn package(members: Vec<Tx>, is_payment: bool) -> Self {
        Self { is_payment, ..Self::new(vec![members], 0) }
    }

    pub fn ladder(parents: &[Tx], children: &[Tx], deadline_height: u32) -> Self {
        let rung = |child| parents.iter().chain([child]).cloned().collect();
        let climb = Some(Climb { deadline_height, ..Climb::default() });
        Self { climb, ..Self::new(children.iter().map(rung).collect(), children.len()) }
    }

    /// It need not outlast a payment of the same transaction.
    pub fn abandonment(tx: &Tx) -> Self {
        Self { is_abandonment: true, ..Self::package(vec![tx.clone()], true) }
    }

    fn new(rungs: Vec<Vec<Tx>>, ladder_rungs: usize) -> Self {
        let name = Name::new(rungs.iter().flatten().map(Tx::txid), ladder_rungs);
        let rung =
            |members| Rung { members, unconfirmed: Vec::new(), chain_status: ChainStatus::Open };
        Self { name, rungs: rungs.into_iter().map(rung).collect(), ..Self::default() }
    }

    /// What a listing of it carries to the node that imports it.
    pub fn as_imported(&self) -> Self {
        let climb =
            self.climb.map(|climb| Climb { owed: 0, owed_on_disk: 0, last_shown: None, ..climb });
        Self {
            name: self.name.clone(),
            rungs: self.rungs.clone(),
            on_disk: self.on_disk.clone(),
            timestamp: self.timestamp,
            is_stamp_listed: true,
            first_call: self.first_call,
            met_bump: self.met_bump,
            met_abandonment: self.met_abandonment,
            presence: self.presence,
            is_payment: self.is_payment,
            is_abandonment: self.is_abandonment,
            is_import: true,
            is_remainder: self.is_remainder,
            beaten: self.beaten.clone(),
            climb,
            ..Self::default()
        }
    }

    pub fn is_gone(&self) -> bool {
        matches!(self.presence, Presence::Gone { .. })
    }

    /// Whether the node must have it, abandoned or not.
    pub fn is_certain(&self) -> bool {
        matches!(self.presence, Presence::Saved | Presence::Abandoned)
    }

    pub fn members(&self) -> impl Iterator<Item = &Tx> {
        self.rungs.iter().flat_map(|rung| &rung.members)
    }

    pub fn holds(&self, txid: &Txid) -> bool {
        self.name.txids.contains(txid)
    }

    pub fn includes(&self, part: &Self) -> bool {
        part.name.txids.iter().all(|txid| self.holds(txid))
    }

    /// Works out afresh what the chain says about each rung.
    pub fn judge(&mut self, catalog: &Catalog, ledger: &Ledger) {
        for rung in &mut self.rungs {
            rung.unconfirmed = catalog.unconfirmed_family(&rung.members, ledger);
            let conflict =
                rung.unconfirmed.iter().filter_map(|tx| ledger.conflict_height(tx)).min();
            let heights = rung.members.iter().map(|tx| ledger.confirmed_height(&tx.txid()));
            rung.chain_status = match (conflict, heights.max().flatten()) {
                (Some(height), _) => ChainStatus::Conflicted { height },
                (None, Some(height)) if rung.unconfirmed.is_empty() => {
                    ChainStatus::Confirmed { height }
                }
                _ => ChainStatus::Open,
            };
        }
    }

    /// A ladder is confirmed with any rung, and conflicted with its last.
    pub fn chain_status(&self) -> ChainStatus {
        let rank = |chain_status: &ChainStatus| match *chain_status {
            ChainStatus::Conflicted { height } => (0, height),
            ChainStatus::Open => (1, 0),
            ChainStatus::Confirmed { height } => (2, height),
        };
        self.rungs.iter().map(|rung| rung.chain_status).max_by_key(rank).expect("there is a rung")
    }

    pub fn state(&self, pool: &Pool) -> PackageState {
        match self.chain_status() {
            ChainStatus::Confirmed { .. } => PackageState::Confirmed,
            ChainStatus::Conflicted { .. } => PackageState::Conflicted,
            // A lower rung may still be pooled while a higher one is shown to the builders.
            ChainStatus::Open
                if self.shown(pool) >= Some(self.climb.map_or(0, |climb| climb.listed)) =>
            {
                PackageState::Pooled
            }
            ChainStatus::Open => PackageState::Waiting,
        }
    }

    /// The rung that is in the pool.
    pub fn shown(&self, pool: &Pool) -> Option<usize> {
        self.rungs.iter().rposition(|rung| {
            rung.chain_status == ChainStatus::Open
                && rung.unconfirmed.iter().all(|tx| pool.contains(&tx.txid()))
        })
    }

    pub fn is_buried(&self, tip_height: u32, keep_blocks: u32) -> bool {
        match self.chain_status() {
            ChainStatus::Open => false,
            ChainStatus::Confirmed { height } if self.is_payment => {
                tip_height >= height + PAYMENT_BLOCKS
            }
            ChainStatus::Confirmed { height } | ChainStatus::Conflicted { height } => {
                tip_height >= height + keep_blocks
            }
        }
    }

    /// Whether it must wait for a beaten ancestor to be pooled or confirmed.
    pub fn is_dormant(&self, pool: &Pool) -> bool {
        let mut open = self.rungs.iter().filter(|rung| rung.chain_status == ChainStatus::Open);
        open.clone().next().is_some() && open.all(|rung| self.lacks_beaten(rung, pool))
    }

    /// The same for one rung.
    pub fn lacks_beaten(&self, rung: &Rung, pool: &Pool) -> bool {
        let mut txids = rung.unconfirmed.iter().map(Tx::txid);
        txids.any(|txid| self.beaten.contains(&txid) && !pool.contains(&txid))
    }

    pub fn knows(&self, tx: &Tx) -> bool {
        self.on_disk.contains(&tx.txid()) || self.in_memory.contains(&tx.txid())
    }

    /// Whether it has an unconfirmed ancestor that the node need not know: one that was confirmed
    /// when it was saved, and whose block the node lost in a crash instead of undoing it.
    pub fn has_lost_ancestor(&self) -> bool {
        self.rungs.iter().flat_map(|rung| &rung.unconfirmed).any(|tx| !self.knows(tx))
    }

    pub fn describe(&self, catalog: &Catalog) -> String {
        let rungs: Vec<String> =
            self.rungs.iter().map(|rung| catalog.names(&rung.members)).collect();
        match self.climb {
            Some(climb) => format!("ladder {}, deadline {}", rungs.concat(), climb.deadline_height),
            None if self.is_abandonment => format!("abandon {}", rungs[0]),
            None if self.is_payment => format!("payment {}", rungs[0]),
            None => format!("package {}", rungs[0]),
        }
    }
}

impl Name {
    pub fn new(txids: impl Iterator<Item = Txid>, rungs: usize) -> Self {
        Self { txids: txids.collect::<BTreeSet<_>>().into_iter().collect(), rungs }
    }
}

impl Presence {
    pub fn gone(cause: Cause) -> Self {
        Self::Gone { cause, is_final: true }
    }
}

impl Rung {
    /// The child, if this is a ladder's rung.
    pub fn child(&self) -> &Tx {
        self.members.last().expect("a package has a member")
    }

    /// Whether these are the txids of its members, in any order.
    pub fn is_named(&self, txids: &[Txid]) -> bool {
        self.members.len() == txids.len()
            && self.members.iter().all(|tx| txids.contains(&tx.txid()))
    }

    /// What a wallet would submit to bring it back. Confirmed members keep it connected.
    pub fn package(&self) -> Vec<Tx> {
        let is_confirmed =
            |tx: &&Tx| self.unconfirmed.iter().all(|other| other.txid() != tx.txid());
        self.members.iter().filter(is_confirmed).chain(&self.unconfirmed).cloned().collect()
    }
}
