//! What stands in the way of a refused package, and an index of who waits for what.
//!
//! A verdict depends on little: the clusters that the package joins or would replace, the room in
//! the pool, and the tip. [`Pool::blockers`] reads those from a refusal, and a [`WaitList`] names the
//! packages to try again when one of them changes. Both may name a package that is then refused
//! again, so the owner of the list decides how often a package may try.

mod room;
mod tags;
mod wait_list;

use ferro_chain::{OutPoint, Tx, Txid};

pub use room::Room;
pub use tags::{Tag, TagIndex};
pub use wait_list::WaitList;

use crate::{AddCause, Change, Pool, Reason, Refusal, TxKey};

/// No more pooled transactions than this are listed for one package, so that a pin of 6,400 cannot
/// take that much memory for each of its victims.
const MAX_TXIDS: usize = 256;

/// Everything whose change could alter a verdict.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Blockers {
    /// One of these enters or leaves the pool, or gains a child.
    pub txids: Vec<Txid>,
    /// One of these gains a spender. A new rival can help: a replacement needs no room.
    pub coins: Vec<OutPoint>,
    /// The floor falls to this feerate, and the pool has this much room at it.
    pub room: Option<Room>,
    /// The tip moves.
    pub next_block: bool,
    /// There were too many transactions to list. The package must also be tried from time to time.
    pub is_incomplete: bool,
}

/// Something that a [`Change`] concerns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    /// A transaction.
    Tx(Txid),
    /// An output.
    Coin(OutPoint),
}

impl Blockers {
    /// Adds what keeps out `txs`, which `pool` has just refused.
    pub fn add_refusal(&mut self, txs: &[Tx], refusal: &Refusal, pool: &Pool) {
        match refusal.reason {
            // Under the minimum relay feerate no floor is low enough, and only relatives can help.
            Reason::MempoolMinFee => {
                let room = Room::wanted_by(txs, refusal, pool);
                self.room = self.room.into_iter().chain(room).reduce(Room::easier);
            }
            Reason::MissingInputs
            | Reason::NonFinal
            | Reason::NonBip68Final
            | Reason::PrematureCoinbaseSpend => self.next_block = true,
            _ => {}
        }
        self.txids.extend(refusal.missing.iter().map(|outpoint| outpoint.txid));
        self.add_clusters_around(txs, pool);
    }

    /// Adds the clusters of the pooled members, parents and rivals of `txs`.
    pub fn add_clusters_around(&mut self, txs: &[Tx], pool: &Pool) {
        // A pooled member is the spender of its own inputs, so this finds members too.
        let mut last = [None; 2];
        for outpoint in txs.iter().flat_map(Tx::outpoints) {
            if self.is_incomplete {
                return;
            }
            let neighbours = [pool.spender(&outpoint), pool.key_of(&outpoint.txid)];
            // Each costs a search of the list, and a transaction's inputs mostly have the same.
            let fresh = neighbours.into_iter().filter(|key| !last.contains(key));
            fresh.flatten().for_each(|key| self.add_cluster(key, pool));
            last = neighbours;
        }
    }

    /// Adds the txids and inputs of the package itself.
    pub fn add_members(&mut self, txs: &[Tx]) {
        self.txids.extend(txs.iter().map(Tx::txid));
        self.coins.extend(txs.iter().flat_map(Tx::outpoints));
    }

    fn add_cluster(&mut self, key: TxKey, pool: &Pool) {
        if pool.tx(key).is_none_or(|tx| self.txids.contains(&tx.txid())) {
            return;
        }
        if self.txids.len() >= MAX_TXIDS {
            self.is_incomplete = true;
        } else {
            self.txids.extend(pool.cluster_of(key).filter_map(|key| pool.tx(key)).map(Tx::txid));
        }
    }
}

impl Pool {
    /// What keeps out `txs`, which this pool has just refused.
    pub fn blockers(&self, txs: &[Tx], refusal: &Refusal) -> Blockers {
        let mut blockers = Blockers::default();
        blockers.add_refusal(txs, refusal, self);
        blockers.add_members(txs);
        blockers
    }

    /// Shows `visit` everything that `change` concerns. [`Blockers`] that list none of it are not
    /// moved by the change, apart from the room that it makes.
    pub fn subjects_of(&self, change: &Change, mut visit: impl FnMut(Subject)) {
        match change {
            Change::Removed { tx, .. } => visit(Subject::Tx(tx.txid())),
            Change::Added { key, tx, cause } => {
                visit(Subject::Tx(tx.txid()));
                for outpoint in tx.outpoints() {
                    visit(Subject::Tx(outpoint.txid));
                    visit(Subject::Coin(outpoint));
                }
                // Only a reorganization gives a new parent to what is already pooled.
                if *cause == AddCause::Returned {
                    let descendants = self.descendants(*key).filter_map(|key| self.tx(key));
                    descendants.for_each(|tx| visit(Subject::Tx(tx.txid())));
                }
            }
        }
    }
}
