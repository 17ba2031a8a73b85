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
mod vacated;

use ferro_chain::{ChainView, OutPoint, Tx};
use ferro_linearize::{FeeRate, TxSet};
use smallvec::{SmallVec, smallvec};

pub(crate) use store::Displaced;
use store::{DisplacedPackage, Obstacle, ObstacleKind, Wait};
pub use vacancies::{MAX_VACANCIES, Vacancies};
pub(crate) use vacated::Vacated;

use crate::admission::truc;
use crate::graph::{Cluster, Stage, TxSlot};
use crate::{AddCause, Options, Pool, Reason};

/// The inputs and obstacles looked at in one call, so that a block which frees the whole store
/// does not hold up the node.
const STEPS_PER_CALL: usize = 512;
/// The work of judging in one call, which is about 1.5 ms. It needs its own limit, because a single
/// input can bring in a whole cluster.
const OPS_PER_CALL: u64 = 100_000;
/// The most packages that wait to be filed. Without it, a series of large replacements could
/// displace packages faster than they are filed.
const MAX_UNFILED: usize = 16_384;

/// How many failed retries a package gets for free. It earns one more for each input's worth of
/// relay fee in its credit. Without a limit, each small replacement could make us retry every
/// package in the store. Beyond that it shares a few retries in each second, and has one after each block.
const FREE_WAKINGS: u64 = 8;
const INPUT_BYTES: u64 = 41;

impl Pool {
    /// Admits again the displaced packages whose conflicts have gone. One call does a bounded
    /// amount of work: while [`wants_restore`](Self::wants_restore), call again soon.
    pub fn restore(&mut self, chain: &dyn ChainView, unix_s: u64) {
        let options = Options { unix_s, skip_signatures: true, ..Options::default() };
        let (mut steps, end_ops) = (0, self.metered_ops() + OPS_PER_CALL);
        self.displaced.note_time(unix_s);
        while steps < STEPS_PER_CALL && self.metered_ops() < end_ops && self.wants_restore() {
            steps += 1;
            let Some((package, obstacle)) = self.take_woken() else { continue };
            let Some(package) = self.pay_for_retry(package, obstacle) else { continue };
            steps += package.inputs();
            self.stats.restoration_tries += 1;
            if self.outbidding_conflict(&package).is_some() {
                self.file_again(package, obstacle);
                continue;
            }
            match self.admit(&package.txs, chain, options, AddCause::Restored) {
                Ok(accepted) => {
                    self.stats.restorations += u64::from(accepted.has_added());
                    for tx in &package.txs {
                        self.displaced.mark(Obstacle::At(tx.txid(), ObstacleKind::Absent));
                    }
                }
                // A conflict of it has confirmed.
                Err(refusal) if refusal.reason == Reason::MissingInputs => {}
                Err(_) => self.file_again(package, obstacle),
            }
        }
    }

    /// Whether [`restore`](Self::restore) has anything to look at.
    pub fn wants_restore(&self) -> bool {
        self.displaced.next_marked().is_some() || !self.displaced.unfiled.is_empty()
    }

    /// Stores the packages that a replacement has just displaced. Filing one takes a step for each
    /// input of it and its ancestors, and a replacement can displace 6,400. So this files one
    /// call's worth, and leaves the rest to `restore`.
    ///
    /// So is one that nothing keeps out. A full cluster loses one member at a time, and the last to go
    /// may leave room for the first.
    pub(crate) fn keep_displaced(&mut self, packages: Vec<DisplacedPackage>) {
        let mut steps = 0;
        for package in packages {
            steps += package.inputs();
            let is_left = steps > STEPS_PER_CALL || !self.is_kept_out(&package);
            if is_left && self.displaced.unfiled.len() < MAX_UNFILED {
                self.displaced.unfiled.push_back(package);
            } else {
                self.file(package);
            }
        }
    }

    /// Takes a package that may be able to return, with the obstacle that changed. A package that
    /// is not filed yet has missed every change since it left, so it is retried as after a new tip.
    fn take_woken(&mut self) -> Option<(DisplacedPackage, Obstacle)> {
        let Some(obstacle) = self.displaced.next_marked() else {
            return Some((self.displaced.unfiled.pop_front()?, Obstacle::Tip));
        };
        if let Obstacle::At(txid, ObstacleKind::Spender(vout)) = obstacle
            && let Some(holder) = self.spender_of(&OutPoint { txid, vout })
        {
            self.displaced.mark(Obstacle::At(self.tx_at(holder).txid(), ObstacleKind::Absent));
        }
        Some((self.displaced.take_passing(obstacle, self.level(obstacle))?, obstacle))
    }

    /// Which of the transactions that `stage` displaces are worth storing. A plain fee bump
    /// inherits the old transaction's credit, which is returned too.
    pub(crate) fn worth_keeping<'a>(
        &self,
        stage: &Stage,
        newcomers: impl ExactSizeIterator<Item = &'a Tx> + Clone,
    ) -> (Vec<DisplacedPackage>, u64) {
        let mut packages = Vec::new();
        if stage.removed().next().is_none() || !self.limits.defences.restoration {
            return (packages, 0);
        }
        // Anything that displaces the bump would have displaced the old version too. The bump is
        // then the one to bring back. So the old version need not be stored, unless a reorganization
        // could lock out the bump alone.
        let bumped =
            self.plainly_bumped(stage, newcomers.clone()).map(|slot| self.graph.payload(slot));
        let inherited_sat = bumped.map_or(0, |old| old.credit_sat.into());
        if bumped.is_some_and(|old| newcomers.into_iter().all(|bump| adds_no_lock(bump, &old.tx))) {
            return (packages, inherited_sat);
        }
        let threshold = self.next_block_feerate();
        for nodes in stage.clusters_with_removals() {
            let cluster = self.graph.cluster(nodes[0].slot.expect("it is pooled"));
            let removed: TxSet = (0..nodes.len()).filter(|&at| nodes[at].is_removed).collect();
            for chunk in cluster.chunks() {
                if chunk.overlaps(removed) && cluster.total(chunk).cmp_rate(threshold).is_ge() {
                    let groups = groups_to_keep(&cluster, chunk & removed, threshold);
                    packages.extend(
                        groups.into_iter().map(|txs| self.displaced_package(&cluster, txs)),
                    );
                }
            }
        }
        packages.iter_mut().for_each(|package| package.credit_sat -= inherited_sat);
        (packages, inherited_sat)
    }

    /// The replaced transaction, if this is a plain fee bump: one new transaction replaces one old
    /// one, and spends no other coin.
    fn plainly_bumped<'a>(
        &self,
        stage: &Stage,
        mut newcomers: impl ExactSizeIterator<Item = &'a Tx>,
    ) -> Option<TxSlot> {
        stage.removed().next().filter(|&victim| {
            newcomers.len() == 1
                && stage.removed().count() == 1
                && newcomers.all(|bump| spends_no_more_than(bump, self.tx_at(victim)))
        })
    }

    fn displaced_package(&self, cluster: &Cluster, txs: TxSet) -> DisplacedPackage {
        let family = txs.iter().fold(txs, |all, at| all | cluster.members[at].ancestors);
        let credit_sat = |slot| u64::from(self.graph.payload(slot).credit_sat);
        DisplacedPackage {
            txs: cluster.slots(family).map(|slot| self.tx_at(slot).clone()).collect(),
            fee_sat: cluster.total(family).fee.cast_unsigned(),
            credit_sat: cluster.slots(txs).map(credit_sat).sum(),
            vain_wakings: 0,
        }
    }

    /// Files `package` under the obstacles that keep it out now.
    fn file(&mut self, package: DisplacedPackage) {
        let mut waits = match self.outbidding_conflict(&package) {
            Some(outbidding_conflict) => smallvec![outbidding_conflict],
            None => {
                let obstacles =
                    self.conflict_obstacles(&package).chain(self.cluster_obstacles(&package));
                let waits = obstacles
                    .chain([Obstacle::Tip])
                    .map(|obstacle| (obstacle, self.level(obstacle)));
                waits.filter(|&(_, level)| level > 0).collect::<SmallVec<_>>()
            }
        };
        let ancestors = package.txs[..package.txs.len() - 1].iter();
        let absent = ancestors.filter(|tx| self.slot_of(&tx.txid()).is_none());
        waits.extend(absent.map(|tx| (Obstacle::At(tx.txid(), ObstacleKind::Absent), 1)));
        self.displaced.insert(package, waits);
    }

    /// Files a package again after a failed retry.
    fn file_again(&mut self, mut package: DisplacedPackage, obstacle: Obstacle) {
        package.vain_wakings += u64::from(obstacle != Obstacle::Tip);
        self.file(package);
    }

    /// Returns a woken package if it may be retried now. Otherwise it waits for a spare retry.
    fn pay_for_retry(
        &mut self,
        package: DisplacedPackage,
        obstacle: Obstacle,
    ) -> Option<DisplacedPackage> {
        let waking_sat = self.limits.incremental_sat_per_byte.times(INPUT_BYTES);
        let owed_sat = package.vain_wakings.saturating_sub(FREE_WAKINGS) * waking_sat;
        if obstacle == Obstacle::Tip || owed_sat <= package.credit_sat {
            return Some(package);
        }
        if let Some(left) = self.displaced.spare_wakings.checked_sub(1) {
            self.displaced.spare_wakings = left;
            return Some(package);
        }
        let waits =
            [Obstacle::Second, Obstacle::Tip].map(|obstacle| (obstacle, self.level(obstacle)));
        self.displaced.insert(package, waits.into_iter().collect());
        None
    }

    /// Whether a rival, a sibling or a full cluster is in its way.
    fn is_kept_out(&self, package: &DisplacedPackage) -> bool {
        self.conflict_obstacles(package).any(|obstacle| self.level(obstacle) > 0)
            || !self.cluster_obstacles(package).is_empty()
    }

    /// A conflict that by itself pays at least as much as the whole of `package`. While it is there
    /// the package cannot return, so no other obstacle needs watching.
    fn outbidding_conflict(&self, package: &DisplacedPackage) -> Option<Wait> {
        let outbidding_conflict = self
            .conflict_obstacles(package)
            .find(|&obstacle| self.level(obstacle) > package.fee_sat)?;
        Some((outbidding_conflict, package.fee_sat + 1))
    }

    /// The places where a conflict could be: each input of a member that is not pooled, and for
    /// version 3 also that input's parent, which may have another child.
    fn conflict_obstacles(&self, package: &DisplacedPackage) -> impl Iterator<Item = Obstacle> {
        self.absent(package).flat_map(|tx| {
            tx.outpoints().flat_map(|OutPoint { txid, vout }| {
                let sibling = (tx.version() == truc::VERSION).then_some(ObstacleKind::Child);
                let kinds = [Some(ObstacleKind::Spender(vout)), sibling].into_iter().flatten();
                kinds.map(move |kind| Obstacle::At(txid, kind))
            })
        })
    }

    /// The limits that `package` may break in the clusters of its pooled parents.
    fn cluster_obstacles(&self, package: &DisplacedPackage) -> Vec<Obstacle> {
        let outpoints = self.absent(package).flat_map(Tx::outpoints);
        let parents = outpoints.filter_map(|outpoint| self.slot_of(&outpoint.txid));
        let cluster_of = |slot| self.graph.cluster(slot).arrival;
        let mut parents: Vec<_> = parents.map(|slot| (cluster_of(slot), slot)).collect();
        parents.sort_unstable();
        parents.dedup();

        let own_vbytes = self.absent(package).map(|tx| u64::from(tx.vsize())).sum();
        let limit = self.limits.cluster_limit();
        let mut obstacles = Vec::new();
        for (kind, own, most) in [
            (ObstacleKind::ClusterTxs, self.absent(package).count() as u64, limit.txs as u64),
            (ObstacleKind::ClusterVbytes, own_vbytes, limit.vbytes),
        ] {
            let clusters = parents.chunk_by(|a, b| a.0 == b.0);
            if own + clusters.map(|cluster| self.level_at(cluster[0].1, kind)).sum::<u64>() > most {
                let txids = parents.iter().map(|&(_, slot)| self.tx_at(slot).txid());
                obstacles.extend(txids.map(|txid| Obstacle::At(txid, kind)));
            }
        }
        obstacles
    }

    fn absent<'a>(&self, package: &'a DisplacedPackage) -> impl Iterator<Item = &'a Tx> {
        package.txs.iter().filter(|tx| self.slot_of(&tx.txid()).is_none())
    }

    /// The level of an obstacle: the fees of a conflict, or the size of a cluster. It is 0 if
    /// nothing is there.
    fn level(&self, obstacle: Obstacle) -> u64 {
        let (txid, kind) = match obstacle {
            Obstacle::At(txid, kind) => (txid, kind),
            Obstacle::Tip => return self.displaced.tip_level(),
            Obstacle::Second => return self.displaced.second_level(),
        };
        let slot = match kind {
            ObstacleKind::Spender(vout) => self.spender_of(&OutPoint { txid, vout }),
            _ => self.slot_of(&txid),
        };
        slot.map_or(u64::from(kind == ObstacleKind::Absent), |slot| self.level_at(slot, kind))
    }

    fn level_at(&self, slot: TxSlot, kind: ObstacleKind) -> u64 {
        let cluster = self.graph.cluster(slot);
        let position = cluster.position_of(slot);
        // One more than the fees, so that a conflict that pays nothing still counts as one.
        let price =
            |txs: TxSet| cluster.total(txs).fee.cast_unsigned() + u64::from(!txs.is_empty());
        match kind {
            ObstacleKind::Absent => 0,
            ObstacleKind::Spender(_) => price(cluster.descendants(position)),
            ObstacleKind::Child => price(cluster.descendants(position) - TxSet::single(position)),
            ObstacleKind::ClusterTxs => cluster.members.len() as u64,
            ObstacleKind::ClusterVbytes => cluster.total(cluster.all()).size.into(),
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

/// Whether `bump` is final on every tip on which `old` is. It errs toward no.
fn adds_no_lock(bump: &Tx, old: &Tx) -> bool {
    let sequences = |tx| Tx::inputs(tx).map(|input| (input.outpoint, input.sequence));
    let is_unlocked =
        bump.lock_time() == 0 && sequences(bump).all(|(_, sequence)| sequence >> 31 == 1);
    is_unlocked
        || (bump.lock_time(), bump.version()) == (old.lock_time(), old.version())
            && sequences(bump).eq(sequences(old))
}
