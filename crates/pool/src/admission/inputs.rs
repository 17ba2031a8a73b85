//! Sorts a package's members into new and known, and finds what the new ones spend.

use ferro_chain::{ChainView, Coin, OutPoint, Tip, Tx, Txid};
use ferro_linearize::{FeeRate, TxSet};
use smallvec::SmallVec;

use super::package::Package;
use super::work::{COIN_OPS, OUTPUT_OPS, TX_OPS};
use crate::eviction::Outlook;
use crate::graph::TxSlot;
use crate::stored::feerate_of;
use crate::{Pool, Reason, Refusal, policy};

/// A package whose new members are each valid by themselves, signatures apart.
#[derive(Default)]
pub struct Resolved<'a> {
    /// Parents first.
    pub newcomers: SmallVec<[Newcomer<'a>; 1]>,
    /// The members that are pooled already, with any witness.
    pub pooled: SmallVec<[Twin<'a>; 2]>,
    /// Those of them that have a lighter witness than the pool's, fewest bytes first. None is known to
    /// be invalid, but costly ones may be unverified.
    pub lighter: Vec<Twin<'a>>,
    /// The pooled transactions that spend the same outputs as a newcomer.
    pub rivals: SmallVec<[TxSlot; 4]>,
}

pub struct Newcomer<'a> {
    pub tx: &'a Tx,
    /// Where it is in the package.
    pub position: usize,
    pub fee_sat: u64,
    pub sources: Sources,
}

/// Where a transaction's inputs come from.
#[derive(Default)]
pub struct Sources {
    pub coins: SmallVec<[Coin; 2]>,
    pub pooled_parents: SmallVec<[TxSlot; 4]>,
    /// Indexes into the newcomers.
    pub new_parents: TxSet,
}

#[derive(Clone, Copy)]
pub struct Twin<'a> {
    pub tx: &'a Tx,
    pub position: usize,
    pub slot: TxSlot,
}

/// The pool, as far as an outlook sees it, on top of the chain.
pub struct Resolver<'a> {
    pub pool: &'a Pool,
    pub outlook: Outlook,
    pub chain: &'a dyn ChainView,
    pub tip: Tip,
    /// The position of a member that counts as new even if it is pooled, as a bump of it would.
    pub bumped: Option<usize>,
}

impl Resolver<'_> {
    /// See [`Options::swaps_unpaid`](crate::Options::swaps_unpaid).
    pub fn resolve<'a>(
        &self,
        package: &Package<'a>,
        swaps_unpaid: bool,
    ) -> Result<Resolved<'a>, Refusal> {
        let mut resolved = Resolved::default();
        for &position in &package.order {
            let tx = &package.txs[position];
            self.pool.meter(TX_OPS);
            if !self.pool.signatures.signers.knows(tx) {
                self.pool.prefetch_for(tx);
            }
            if let Some(slot) = self.pooled(&tx.txid()).filter(|_| self.bumped != Some(position)) {
                resolved.pooled.push(Twin { tx, position, slot });
                continue;
            }
            match self.check(tx, &resolved.newcomers) {
                Ok((fee_sat, sources)) => {
                    let rivals = tx.outpoints().filter_map(|outpoint| self.spender(&outpoint));
                    resolved.rivals.extend(rivals);
                    resolved.newcomers.push(Newcomer { tx, position, fee_sat, sources });
                }
                // A confirmed transaction always fails, if only because its inputs are spent. So
                // the chain, which may have to read the disk, need not be asked about any other.
                Err(_) if self.chain.confirmed_height(&tx.txid()).is_some() => {}
                Err(refusal) => return Err(refusal),
            }
        }
        if self.pool.limits.defences.witness_swap
            && (swaps_unpaid || !resolved.newcomers.is_empty())
        {
            let may_swap = |twin: &&Twin| self.may_swap(twin) != Some(false);
            resolved.lighter.extend(resolved.pooled.iter().filter(may_swap));
            resolved.lighter.sort_by_key(|twin| twin.tx.size());
        }
        Ok(resolved)
    }

    fn check(&self, tx: &Tx, earlier: &[Newcomer]) -> Result<(u64, Sources), Refusal> {
        self.pool.meter(OUTPUT_OPS * tx.output_count() as u64);
        policy::check_alone(tx, &self.pool.limits, &self.tip)?;
        let sources = self.sources(tx, earlier)?;
        let fee_sat = policy::check_spends(tx, &sources.coins, self.chain, &self.tip)?;
        self.check_parents_dust(tx, &sources, earlier)?;
        Ok((fee_sat, sources))
    }

    /// Only a parent that pays no fee can have ephemeral dust.
    fn check_parents_dust(
        &self,
        tx: &Tx,
        sources: &Sources,
        earlier: &[Newcomer],
    ) -> Result<(), Refusal> {
        if sources.new_parents.is_empty() && sources.pooled_parents.is_empty() {
            return Ok(());
        }
        let new = sources.new_parents.iter().map(|at| (earlier[at].tx, earlier[at].fee_sat));
        let pooled = (sources.pooled_parents.iter())
            .map(|&slot| (self.pool.tx_at(slot), self.pool.fee_at(slot)));
        let free = new.chain(pooled).filter(|(_, fee_sat)| *fee_sat == 0);
        let mut parents: SmallVec<[&Tx; 2]> = free.map(|(parent, _)| parent).collect();
        parents.sort_unstable_by_key(|parent| parent.txid());
        parents.dedup();
        parents.into_iter().try_for_each(|parent| {
            self.pool.meter(OUTPUT_OPS * parent.output_count() as u64);
            policy::check_dust_is_spent(tx, parent)
        })
    }

    /// Whether its witness is lighter than the pool's, and would pass as new. There is no answer if
    /// that needs costly signatures verified.
    pub fn may_swap(&self, twin: &Twin) -> Option<bool> {
        let is_lighter = twin.tx.weight() < self.pool.tx_at(twin.slot).weight();
        let keeps_policy =
            |coins: &[Coin]| policy::check_anywhere(twin.tx, coins, &self.pool.limits).is_ok();
        match is_lighter.then(|| self.sources(twin.tx, &[])) {
            Some(Ok(sources)) if keeps_policy(&sources.coins) => {
                Some(self.pool.witness_answer(twin.tx, &sources.coins)?.is_ok())
            }
            _ => Some(false),
        }
    }

    fn sources(&self, tx: &Tx, earlier: &[Newcomer]) -> Result<Sources, Refusal> {
        let mut sources = Sources::default();
        let mut missing = Vec::new();
        let next_height = self.tip.height + 1;
        for outpoint in tx.outpoints() {
            let OutPoint { txid, vout } = outpoint;
            self.pool.meter(COIN_OPS);
            let coin = if let Some(at) = earlier.iter().position(|new| new.tx.txid() == txid) {
                sources.new_parents.insert(at);
                earlier[at].tx.coin(vout, next_height)
            } else if let Some(slot) = self.pooled(&txid) {
                sources.pooled_parents.push(slot);
                self.pool.tx_at(slot).coin(vout, next_height)
            } else {
                self.chain.coin(&outpoint)
            };
            match coin {
                Some(coin) => sources.coins.push(coin),
                None => missing.push(outpoint),
            }
        }
        let Some(first) = missing.first() else { return Ok(sources) };
        let refusal =
            Refusal::of(tx, Reason::MissingInputs, format!("{first} is unknown or spent"));
        Err(Refusal { missing: missing.into(), ..refusal })
    }

    fn pooled(&self, txid: &Txid) -> Option<TxSlot> {
        self.pool.slot_of(txid).filter(|&slot| self.sees(slot))
    }

    fn spender(&self, outpoint: &OutPoint) -> Option<TxSlot> {
        self.pool.spender_of(outpoint).filter(|&slot| self.sees(slot))
    }

    fn sees(&self, slot: TxSlot) -> bool {
        self.outlook.horizon.is_none_or(|horizon| self.pool.graph.chunk_key(slot) < horizon)
    }
}

impl Resolved<'_> {
    /// Takes `sat` off the highest fees. Each keeps a quarter, so that none fails for having nothing left.
    pub fn withhold(&mut self, mut sat: u64) {
        if sat > 0 {
            let mut fees_sat =
                Vec::from_iter(self.newcomers.iter_mut().map(|new| &mut new.fee_sat));
            fees_sat.sort_unstable();
            for fee_sat in fees_sat.into_iter().rev() {
                let taken_sat = sat.min(*fee_sat / 4 * 3);
                (*fee_sat, sat) = (*fee_sat - taken_sat, sat - taken_sat);
            }
        }
    }

    /// The newcomer at this position in the package, if it can pay more. Only a child can pay for ephemeral dust.
    pub fn payer(&self, position: usize) -> Option<usize> {
        (self.newcomers.iter())
            .position(|new| new.position == position && policy::ephemeral_dust(new.tx).is_none())
    }

    /// A member of every cluster that the package could change.
    pub fn touched(&self) -> impl Iterator<Item = TxSlot> {
        let parents = self.newcomers.iter().flat_map(|new| &new.sources.pooled_parents);
        parents.chain(&self.rivals).copied().chain(self.lighter.iter().map(|twin| twin.slot))
    }
}

impl Newcomer<'_> {
    pub fn feerate(&self) -> FeeRate {
        feerate_of(self.tx, self.fee_sat)
    }
}
