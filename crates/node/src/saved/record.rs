//! One saved package, and what the chain says about it.

use std::sync::Arc;

use ferro_chain::{ChainView, GENESIS_TXID, OutPoint, Tx, Txid};
use ferro_pool::Pool;
use ferro_relay::courier::{ParcelId, Priority};

use super::ladder::Rung;

/// A saved package in memory.
///
/// Only unconfirmed transactions are kept. The disk has the others, and a reorganization that
/// undoes one hands it back, so a confirmed record is little more than its txids.
#[derive(Clone, Debug)]
pub(super) struct Record {
    /// Counts up, so the newest record has the highest.
    pub(super) id: RecordId,
    /// What was submitted, in the order given.
    pub(super) members: Arc<[Txid]>,
    /// The members and their ancestors that are not known to be confirmed, in any order.
    pub(super) txs: Arc<[Tx]>,
    /// The feerate of its worst chunk when it was saved.
    pub(super) priority: Priority,
    /// Whether it may go to the builders by courier.
    pub(super) by_courier: bool,
    /// Whether the disk may hold a note beside it.
    pub(super) has_note: bool,
    /// Whether it has been displaced or refused since it was last pooled.
    pub(super) is_out: bool,
    /// Offers refused in a row.
    pub(super) refusals: u8,
    pub(super) state: State,
    /// Present if it is one of a ladder's alternatives.
    pub(super) rung: Option<Box<Rung>>,
}

impl Record {
    /// A record of `txs`: first its members, then their unconfirmed ancestors.
    pub(super) fn new(
        id: RecordId,
        txs: Vec<Tx>,
        member_count: usize,
        priority: Priority,
        by_courier: bool,
    ) -> Self {
        let members = txs[..member_count].iter().map(Tx::txid).collect();
        Self {
            txs: txs.into(),
            state: State::Unjudged { conflict_height: None },
            ..Self::confirmed(id, members, 0, priority, by_courier)
        }
    }

    /// A record whose last member confirmed at `height`.
    pub(super) fn confirmed(
        id: RecordId,
        members: Arc<[Txid]>,
        height: u32,
        priority: Priority,
        by_courier: bool,
    ) -> Self {
        Self {
            id,
            members,
            txs: Arc::default(),
            priority,
            by_courier,
            has_note: false,
            is_out: false,
            refusals: 0,
            state: State::Confirmed { height },
            rung: None,
        }
    }

    /// Its name in the courier's hands, if it may go there.
    pub(super) fn parcel(&self) -> Option<ParcelId> {
        self.by_courier.then_some(ParcelId { priority: self.priority, serial: self.id.0 })
    }

    /// Its ladder's deadline, if it is the rung that is shown and has yet to be settled.
    pub(super) fn open_deadline(&self) -> Option<u32> {
        self.rung.as_ref().filter(|_| self.is_open()).map(|rung| rung.deadline_height)
    }

    /// Whether it belongs in the pool, as far as is known.
    pub(super) fn is_open(&self) -> bool {
        self.state != State::Spare && self.state.settled_height().is_none()
    }

    pub(super) fn is_member(&self, txid: &Txid) -> bool {
        self.members.contains(txid)
    }

    /// Whether it is the package of these txids, in any order.
    pub(super) fn has_members(&self, txids: &[Txid]) -> bool {
        self.members.len() == txids.len() && self.members.iter().all(|txid| txids.contains(txid))
    }

    /// Whether `txid` is among its unconfirmed transactions.
    pub(super) fn holds(&self, txid: &Txid) -> bool {
        self.txs.iter().any(|tx| tx.txid() == *txid)
    }

    /// The unconfirmed transaction of this record that spends `outpoint`.
    pub(super) fn spender(&self, outpoint: &OutPoint) -> Option<&Tx> {
        self.txs.iter().find(|tx| tx.outpoints().any(|spent| spent == *outpoint))
    }

    pub(super) fn is_pooled(&self, pool: &Pool) -> bool {
        self.txs.iter().all(|tx| pool.contains(&tx.txid()))
    }

    /// What the chain has made of it.
    pub(super) fn verdict(&self, chain: &dyn ChainView) -> Verdict {
        let fate = match self.state {
            State::Confirmed { height } => Fate::Confirmed { height },
            State::Conflicted { height } => Fate::Conflicted { height },
            _ => return self.judge(chain),
        };
        Verdict { unconfirmed: self.txs.to_vec(), fate }
    }

    /// Asks the chain about every transaction and coin. Blocks are followed without this: it is
    /// for the first look after a restart or a reorganization, and for clients' questions, which
    /// may come while the last block is still being read.
    fn judge(&self, chain: &dyn ChainView) -> Verdict {
        let heights: Option<Vec<u32>> =
            self.members.iter().map(|txid| chain.confirmed_height(txid)).collect();
        if let Some(height) = heights.and_then(|heights| heights.into_iter().max()) {
            return Verdict { unconfirmed: Vec::new(), fate: Fate::Confirmed { height } };
        }
        let is_unconfirmed = |tx: &&Tx| chain.confirmed_height(&tx.txid()).is_none();
        let unconfirmed: Vec<Tx> = self.txs.iter().filter(is_unconfirmed).cloned().collect();
        // A coin that the chain never had is not a conflict: this chain may be behind the record.
        let is_spent = |coin: OutPoint| {
            !unconfirmed.iter().any(|tx| tx.txid() == coin.txid)
                && chain.coin(&coin).is_none()
                && (coin.txid == *GENESIS_TXID || chain.confirmed_height(&coin.txid).is_some())
        };
        let fate = if unconfirmed.iter().flat_map(Tx::outpoints).any(is_spent) {
            // If we did not see the block, the tip is the latest that it can have been.
            let tip_height = chain.tip().height;
            let seen = self.state.conflict_height().filter(|height| *height <= tip_height);
            Fate::Conflicted { height: seen.unwrap_or(tip_height) }
        } else {
            Fate::Open
        };
        Verdict { unconfirmed, fate }
    }
}

/// Names a record for good, on disk too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RecordId(pub(super) u64);

/// Where a record stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// Just loaded, or touched by a reorganization: on the agenda, to be judged and offered.
    Unjudged { conflict_height: Option<u32> },
    /// On the agenda, to be offered to the pool.
    Due,
    /// Refused, and parked until its obstacle moves.
    Waiting,
    /// All that is unconfirmed of it is in the pool.
    Pooled,
    /// A rung that its ladder does not show. The chain is asked about it when that matters.
    Spare,
    /// Its last member confirmed at this height.
    Confirmed { height: u32 },
    /// Its first conflict confirmed at this height.
    Conflicted { height: u32 },
}

impl State {
    /// The height of a conflict that was seen in a block.
    pub(super) fn conflict_height(self) -> Option<u32> {
        match self {
            Self::Unjudged { conflict_height } => conflict_height,
            Self::Conflicted { height } => Some(height),
            _ => None,
        }
    }

    /// The height of the block that decided the record's fate.
    pub(super) fn settled_height(self) -> Option<u32> {
        match self {
            Self::Confirmed { height } | Self::Conflicted { height } => Some(height),
            _ => None,
        }
    }
}

/// What [`Record::verdict`] found.
#[derive(Debug)]
pub(super) struct Verdict {
    pub(super) unconfirmed: Vec<Tx>,
    pub(super) fate: Fate,
}

/// What the chain has made of a package.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Open,
    Confirmed { height: u32 },
    Conflicted { height: u32 },
}
