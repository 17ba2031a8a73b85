//! Bringing displaced transactions back (rule 10), which defeats replacement cycling even while the
//! victim is offline.
//!
//! A displaced package is filed under the *obstacles* that keep it out: a transaction that spends
//! one of its inputs, the child of its version 3 parent, or a full cluster. Each obstacle has a
//! *level*, such as the fees that would have to be outbid. The package is tried again only when
//! that level has fallen, and is under what the package pays. A fee bump only raises the level, so
//! a loop of bumps causes no retries.

mod store;
mod vacancies;

use ferro_chain::{ChainView, OutPoint, Tx};
use ferro_linearize::{FeeRate, TxSet};
use smallvec::{SmallVec, smallvec};

pub(crate) use store::Displaced;
use store::{Exile, Gate, Obstacle, Wait};
pub(crate) use vacancies::Vacated;
pub use vacancies::{MAX_VACANCIES, Vacancies};

use crate::admission::truc;
use crate::graph::{Cluster, Slot, Stage};
use crate::{AddCause, Options, Pool, Reason};

/// The inputs and gates looked at in one call, so that a block which frees the whole store
/// does not hold up the node.
const STEPS_PER_CALL: usize = 512;
/// The work of judging in one call, which is about 1.5 ms. It needs its own limit, because a single
/// input can bring in a whole cluster.
const OPS_PER_CALL: u64 = 100_000;
/// The most packages that wait to be filed. Without it, a series of large replacements could
/// displace packages faster than they are filed.
const MAX_UNPARKED: usize = 16_384;

/// How many failed retries a package gets for free. It earns one more for each input's worth of
/// relay fee in its credit. Without a limit, each small replacement could make us retry every
/// package in the store.
const FREE_WAKINGS: u64 = 8;
const INPUT_BYTES: u64 = 41;

impl Pool {
    /// Admits again the displaced packages whose conflicts have gone. One call does a bounded
    /// amount of work: while [`wants_restore`](Self::wants_restore), call again soon.
    pub fn restore(&mut self, chain: &dyn ChainView, unix_s: u64) {
        let options = Options { unix_s, skip_signatures: true, ..Options::default() };
        let (mut steps, end_ops) = (0, self.metered_ops() + OPS_PER_CALL);
        while steps < STEPS_PER_CALL && self.metered_ops() < end_ops && self.wants_restore() {
            steps += 1;
            let Some((exile, gate)) = self.take_woken() else { continue };
            steps += exile.inputs();
            if self.wall(&exile).is_some() {
                self.park_again(exile, gate);
                continue;
            }
            match self.admit(&exile.txs, chain, options, AddCause::Restored) {
                Ok(accepted) => {
                    self.stats.restorations += u64::from(accepted.has_added());
                    for tx in &exile.txs {
                        self.displaced.stir(Gate::At(tx.txid(), Obstacle::Absent));
                    }
                }
                // A conflict of it has confirmed.
                Err(refusal) if refusal.reason == Reason::MissingInputs => {}
                Err(_) => self.park_again(exile, gate),
            }
        }
    }

    /// Whether [`restore`](Self::restore) has anything to look at.
    pub fn wants_restore(&self) -> bool {
        self.displaced.next_stirred().is_some() || !self.displaced.unparked.is_empty()
    }

    /// Stores the packages that a replacement has just displaced. Filing one takes a step for each
    /// input of it and its ancestors, and a replacement can displace 6,400. So this files one
    /// call's worth, and leaves the rest to `restore`.
    ///
    /// So is one that nothing keeps out. A full cluster loses one member at a time, and the last to go
    /// may leave room for the first.
    pub(crate) fn keep_displaced(&mut self, exiles: Vec<Exile>) {
        let mut steps = 0;
        for exile in exiles {
            steps += exile.inputs();
            let is_left = steps > STEPS_PER_CALL || !self.is_kept_out(&exile);
            if is_left && self.displaced.unparked.len() < MAX_UNPARKED {
                self.displaced.unparked.push_back(exile);
            } else {
                self.park(exile);
            }
        }
    }

    /// Takes a package that may be able to return, with the obstacle that changed. A package that
    /// is not filed yet has missed every change since it left, so it is retried as after a new tip.
    fn take_woken(&mut self) -> Option<(Exile, Gate)> {
        let Some(gate) = self.displaced.next_stirred() else {
            return Some((self.displaced.unparked.pop_front()?, Gate::Tip));
        };
        if let Gate::At(txid, Obstacle::Spender(vout)) = gate
            && let Some(holder) = self.spender_of(&OutPoint { txid, vout })
        {
            self.displaced.stir(Gate::At(self.tx_at(holder).txid(), Obstacle::Absent));
        }
        Some((self.displaced.take_passing(gate, self.level(gate))?, gate))
    }

    /// Which of the transactions that `stage` displaces are worth storing. For a plain fee bump
    /// there are none, and the bump inherits the old transaction's credit, which is returned too.
    pub(crate) fn worth_keeping<'a>(
        &self,
        stage: &Stage,
        newcomers: impl ExactSizeIterator<Item = &'a Tx>,
    ) -> (Vec<Exile>, u64) {
        let mut exiles = Vec::new();
        if stage.removed().next().is_none() || !self.limits.defences.restoration {
            return (exiles, 0);
        }
        // Anything that displaces the bump would have displaced the old version too. The bump is
        // then the one to bring back, so the old version need not be stored.
        if let Some(victim) = self.plainly_bumped(stage, newcomers) {
            return (exiles, self.graph.payload(victim).credit_sat.into());
        }
        let threshold = self.next_block_feerate();
        for nodes in stage.clusters_with_removals() {
            let cluster = self.graph.cluster(nodes[0].slot.expect("it is pooled"));
            let removed: TxSet = (0..nodes.len()).filter(|&at| nodes[at].is_removed).collect();
            for chunk in cluster.chunks() {
                if chunk.overlaps(removed) && cluster.total(chunk).cmp_rate(threshold).is_ge() {
                    let groups = groups_to_keep(&cluster, chunk & removed, threshold);
                    exiles.extend(groups.into_iter().map(|txs| self.exile(&cluster, txs)));
                }
            }
        }
        (exiles, 0)
    }

    /// The replaced transaction, if this is a plain fee bump: one new transaction replaces one old
    /// one, and spends no other coin.
    fn plainly_bumped<'a>(
        &self,
        stage: &Stage,
        mut newcomers: impl ExactSizeIterator<Item = &'a Tx>,
    ) -> Option<Slot> {
        stage.removed().next().filter(|&victim| {
            newcomers.len() == 1
                && stage.removed().count() == 1
                && newcomers.all(|bump| spends_no_more_than(bump, self.tx_at(victim)))
        })
    }

    fn exile(&self, cluster: &Cluster, txs: TxSet) -> Exile {
        let family = txs.iter().fold(txs, |all, at| all | cluster.members[at].ancestors);
        let credit_sat = |slot| u64::from(self.graph.payload(slot).credit_sat);
        Exile {
            txs: cluster.slots(family).map(|slot| self.tx_at(slot).clone()).collect(),
            fee_sat: cluster.total(family).fee.cast_unsigned(),
            credit_sat: cluster.slots(txs).map(credit_sat).sum(),
            vain_wakings: 0,
        }
    }

    /// Files `exile` under the obstacles that keep it out now.
    fn park(&mut self, exile: Exile) {
        let mut waits = match self.wall(&exile) {
            Some(wall) => smallvec![wall],
            None => {
                let gates = self.conflict_gates(&exile).chain(self.crowd_gates(&exile));
                let waits = gates.chain([Gate::Tip]).map(|gate| (gate, self.level(gate)));
                waits.filter(|&(_, level)| level > 0).collect::<SmallVec<_>>()
            }
        };
        let ancestors = exile.txs[..exile.txs.len() - 1].iter();
        let absent = ancestors.filter(|tx| self.slot_of(&tx.txid()).is_none());
        waits.extend(absent.map(|tx| (Gate::At(tx.txid(), Obstacle::Absent), 1)));
        self.displaced.insert(exile, waits);
    }

    /// Files a package again after a failed retry, unless it has failed too often.
    fn park_again(&mut self, mut exile: Exile, gate: Gate) {
        exile.vain_wakings += u64::from(gate != Gate::Tip);
        let waking_sat = INPUT_BYTES * u64::from(self.limits.incremental_sat_per_byte);
        if exile.vain_wakings.saturating_sub(FREE_WAKINGS) * waking_sat <= exile.credit_sat {
            self.park(exile);
        }
    }

    /// Whether a rival, a sibling or a full cluster is in its way.
    fn is_kept_out(&self, exile: &Exile) -> bool {
        self.conflict_gates(exile).any(|gate| self.level(gate) > 0)
            || !self.crowd_gates(exile).is_empty()
    }

    /// A conflict that by itself pays at least as much as the whole of `exile`. While it is there
    /// the package cannot return, so no other obstacle needs watching.
    fn wall(&self, exile: &Exile) -> Option<Wait> {
        let wall = self.conflict_gates(exile).find(|&gate| self.level(gate) > exile.fee_sat)?;
        Some((wall, exile.fee_sat + 1))
    }

    /// The places where a conflict could be: each input of a member that is not pooled, and for
    /// version 3 also that input's parent, which may have another child.
    fn conflict_gates(&self, exile: &Exile) -> impl Iterator<Item = Gate> {
        self.absent(exile).flat_map(|tx| {
            tx.outpoints().flat_map(|OutPoint { txid, vout }| {
                let sibling = (tx.version() == truc::VERSION).then_some(Obstacle::Child);
                let obstacles = [Some(Obstacle::Spender(vout)), sibling].into_iter().flatten();
                obstacles.map(move |obstacle| Gate::At(txid, obstacle))
            })
        })
    }

    /// The limits that `exile` may break in the clusters of its pooled parents.
    fn crowd_gates(&self, exile: &Exile) -> Vec<Gate> {
        let outpoints = self.absent(exile).flat_map(Tx::outpoints);
        let parents = outpoints.filter_map(|outpoint| self.slot_of(&outpoint.txid));
        let cluster_of = |slot| self.graph.cluster(slot).arrival;
        let mut parents: Vec<_> = parents.map(|slot| (cluster_of(slot), slot)).collect();
        parents.sort_unstable();
        parents.dedup();

        let own_vbytes = self.absent(exile).map(|tx| u64::from(tx.vsize())).sum();
        let limit = self.limits.cluster_limit();
        let mut gates = Vec::new();
        for (obstacle, own, most) in [
            (Obstacle::ClusterTxs, self.absent(exile).count() as u64, limit.txs as u64),
            (Obstacle::ClusterVbytes, own_vbytes, limit.vbytes),
        ] {
            let clusters = parents.chunk_by(|a, b| a.0 == b.0);
            if own + clusters.map(|it| self.level_at(it[0].1, obstacle)).sum::<u64>() > most {
                let txids = parents.iter().map(|&(_, slot)| self.tx_at(slot).txid());
                gates.extend(txids.map(|txid| Gate::At(txid, obstacle)));
            }
        }
        gates
    }

    fn absent<'a>(&self, exile: &'a Exile) -> impl Iterator<Item = &'a Tx> {
        exile.txs.iter().filter(|tx| self.slot_of(&tx.txid()).is_none())
    }

    /// The level of an obstacle: the fees of a conflict, or the size of a cluster. It is 0 if
    /// nothing is there.
    fn level(&self, gate: Gate) -> u64 {
        let Gate::At(txid, obstacle) = gate else { return self.displaced.tip_level() };
        let slot = match obstacle {
            Obstacle::Spender(vout) => self.spender_of(&OutPoint { txid, vout }),
            _ => self.slot_of(&txid),
        };
        slot.map_or(u64::from(obstacle == Obstacle::Absent), |slot| self.level_at(slot, obstacle))
    }

    fn level_at(&self, slot: Slot, obstacle: Obstacle) -> u64 {
        let cluster = self.graph.cluster(slot);
        let position = cluster.position_of(slot);
        // One more than the fees, so that a conflict that pays nothing still counts as one.
        let price =
            |txs: TxSet| cluster.total(txs).fee.cast_unsigned() + u64::from(!txs.is_empty());
        match obstacle {
            Obstacle::Absent => 0,
            Obstacle::Spender(_) => price(cluster.descendants(position)),
            Obstacle::Child => price(cluster.descendants(position) - TxSet::single(position)),
            Obstacle::ClusterTxs => cluster.members.len() as u64,
            Obstacle::ClusterVbytes => cluster.total(cluster.all()).size.into(),
        }
    }
}

/// Splits a chunk's displaced transactions into the packages to store. Each transaction that pays
/// enough by itself is stored separately, with its ancestors. Otherwise an attacker could add a
/// transaction to the victim's chunk, and keep the chunk out by double-spending that one. The whole
/// chunk is stored too, unless one of those packages already covers it.
fn groups_to_keep(cluster: &Cluster, displaced: TxSet, threshold: FeeRate) -> Vec<TxSet> {
    let is_last = |&at: &usize| (cluster.descendants(at) & displaced).len() == 1;
    let pays = |&at: &usize| cluster.members[at].feerate().cmp_rate(threshold).is_ge();
    let kept = displaced.iter().filter(|at| is_last(at) || pays(at));
    let mut groups: Vec<_> = kept.map(TxSet::single).collect();
    if displaced.iter().filter(is_last).count() > 1 {
        groups.push(displaced);
    }
    groups
}

fn spends_no_more_than(bump: &Tx, old: &Tx) -> bool {
    let mut spent: SmallVec<[OutPoint; 4]> = old.outpoints().collect();
    spent.sort_unstable();
    bump.outpoints().all(|outpoint| spent.binary_search(&outpoint).is_ok())
}
