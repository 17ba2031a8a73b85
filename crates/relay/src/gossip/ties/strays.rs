//! Turning a block's transactions back into packages.
//!
//! A block keeps parents before children, and a builder's keeps the best first, but it does not say
//! who pays for whom. So each transaction is tried in turn, and one that lacks only fee is set aside
//! for its descendants to bring along.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bitcoin::hashes::Hash;
use ferro_chain::{Tx, Txid};
use ferro_pool::Standing;

use crate::gossip::judging::submit;
use crate::gossip::message::MAX_PACKAGE_TXS;
use crate::gossip::{Context, Package};

/// The transactions judged in one turn: about a millisecond.
const TXS_PER_TURN: usize = 128;
/// What a costly signature counts as.
const TXS_PER_SIGNATURE: usize = 8;
/// Bounds what is set aside when a whole rival branch is under our floor. A child follows its
/// parents closely, so all of it is simply dropped.
const MAX_UNPAID_BYTES: u64 = 8 << 20;

/// Transactions that only a rival branch has confirmed.
#[derive(Default)]
pub(in crate::gossip) struct Strays {
    untried: VecDeque<Tx>,
    unpaid: BTreeMap<Txid, Tx>,
    /// Each unpaid transaction that spends from another, after that parent.
    unpaid_spends: BTreeSet<(Txid, Txid)>,
    /// Of all that has been set aside, including what has got in since.
    unpaid_bytes: u64,
}

impl Strays {
    pub(super) fn len(&self) -> usize {
        self.untried.len()
    }

    pub(in crate::gossip) fn is_empty(&self) -> bool {
        self.untried.is_empty()
    }

    pub(super) fn extend(&mut self, txs: Vec<Tx>) {
        self.untried.extend(txs);
    }

    /// Submits one turn's worth, and says how many transactions the pool gained.
    pub(super) fn submit_some(&mut self, cx: &mut Context<'_>) -> u64 {
        let (mut work, mut added) = (0, 0);
        while work < TXS_PER_TURN
            && let Some(tx) = self.untried.pop_front()
        {
            let mut package = Package::from_iter([tx]);
            self.add_ancestors(&mut package);
            loop {
                work += package.len() + TXS_PER_SIGNATURE * cx.pool.costly_signatures(&package);
                match submit(&package, false, cx) {
                    Ok(accepted) => {
                        let members = accepted.members.iter();
                        added += members.filter(|it| it.standing == Standing::Added).count() as u64;
                        package.iter().for_each(|tx| _ = self.unpaid.remove(&tx.txid()));
                    }
                    // Children may pay for a parent only together.
                    Err(refusal) if refusal.reason.is_fee() && self.add_kin(&mut package) => {
                        continue;
                    }
                    Err(refusal) if refusal.reason.is_fee() => self.set_aside(&package[0]),
                    Err(_) => {}
                }
                break;
            }
        }
        added
    }

    /// Adds the unpaid ancestors of a package's members, and says whether there were any.
    pub(in crate::gossip) fn add_ancestors(&self, package: &mut Package) -> bool {
        self.grow(package, |tx| tx.outpoints().map(|spent| spent.txid).collect())
    }

    /// The same for all that are joined to them by spends.
    fn add_kin(&self, package: &mut Package) -> bool {
        self.grow(package, |tx| {
            let spends = self.unpaid_spends.range((tx.txid(), Txid::all_zeros())..);
            let children = spends.take_while(|it| it.0 == tx.txid()).map(|it| it.1);
            children.take(MAX_PACKAGE_TXS).chain(tx.outpoints().map(|spent| spent.txid)).collect()
        })
    }

    fn grow(&self, package: &mut Package, relatives: impl Fn(&Tx) -> Vec<Txid>) -> bool {
        let (before, mut next) = (package.len(), 0);
        while next < package.len() && !self.unpaid.is_empty() {
            for tx in relatives(&package[next]).iter().filter_map(|txid| self.unpaid.get(txid)) {
                let is_new = package.iter().all(|member| member.txid() != tx.txid());
                if is_new && package.len() < MAX_PACKAGE_TXS {
                    package.push(tx.clone());
                }
            }
            next += 1;
        }
        package.len() > before
    }

    fn set_aside(&mut self, tx: &Tx) {
        if self.unpaid_bytes >= MAX_UNPAID_BYTES {
            *self = Self { untried: std::mem::take(&mut self.untried), ..Self::default() };
        }
        let parents = tx.outpoints().filter(|spent| self.unpaid.contains_key(&spent.txid));
        self.unpaid_spends.extend(parents.map(|spent| (spent.txid, tx.txid())));
        self.unpaid_bytes += u64::from(tx.size());
        self.unpaid.insert(tx.txid(), tx.clone());
    }
}
