//! The specification's §3, written to be read rather than to be fast.

use ferro_chain::{Tx, Txid};
use ferro_pool::{Limits, Reason};

use super::chain::{Chain, collide, faults_among, has_dust, keyed_dust, spends};
use super::ledger::{Chunk, Entry, Ledger, Rate, Txids, strictly_improves};
use super::passed_over::Evidence;

#[derive(Clone)]
pub struct Model {
    pub limits: Limits,
    pub ledger: Ledger,
    pub floor: Rate,
    /// Every pooled transaction, best first. The specification leaves the order of equal chunks and
    /// the order inside a chunk open, so this is the pool's own, once it has been found optimal.
    pub ranking: Vec<Txid>,
    pub evidence: Evidence,
}

/// One answer that the specification allows.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// A refusal may name any of these. None means that the package is accepted.
    pub faults: Vec<Reason>,
    pub added: Vec<Entry>,
    pub swapped: Vec<Entry>,
    pub conflicts: Txids,
    /// What must be evicted beforehand, because the headroom has run out.
    pub drained: Txids,
    /// Whether it was accepted only by winning a tie that the specification leaves open.
    is_tied: bool,
    /// The rare paths that led here.
    pub marks: Vec<&'static str>,
}

impl Model {
    /// Every verdict that is right for `package`. Usually there is one.
    pub fn judge(&self, package: &[Tx], chain: &Chain) -> Vec<Verdict> {
        let faults = self.package_faults(package);
        if !faults.is_empty() {
            return vec![Verdict { faults, ..Verdict::default() }];
        }

        // Rule 9: swap as many lighter witnesses as are paid for.
        let mut ways = self.with_headroom(|model| model.every_way(package, chain));
        let has_twin_way = ways[0].lacks_only_fee() || ways[0].is_accepted();
        let sure = ways.iter().filter(|way| way.is_accepted() && !way.is_tied);
        let sure: Vec<_> = sure.map(|way| txids_of(&way.swapped)).collect();
        let swap_is_possible = ways.iter().any(|way| !way.swapped.is_empty());
        ways.retain(|way| {
            let own = txids_of(&way.swapped);
            match way.is_accepted() {
                true => !sure.iter().any(|more| more.len() > own.len() && more.is_superset(&own)),
                false => sure.is_empty() && (way.lacks_only_fee() || !has_twin_way),
            }
        });
        for way in ways.iter_mut().filter(|way| swap_is_possible && way.is_accepted()) {
            way.marks.push(
                ["kept the twin", "swapped a witness", "swapped several"][way.swapped.len().min(2)],
            );
        }
        ways
    }

    /// The verdicts on each choice of swaps, starting with none.
    fn every_way(&self, package: &[Tx], chain: &Chain) -> Vec<Verdict> {
        let mut ways = Vec::new();
        for (swaps, is_tied) in self.swap_choices(package, chain) {
            let verdicts = self.judge_as_it_stands(package, &swaps, chain).into_iter();
            ways.extend(verdicts.map(|way| Verdict { is_tied: is_tied || way.is_tied, ..way }));
        }
        ways
    }

    /// The rule speaks of one lighter member. Of several, those of fewest bytes are swapped first.
    /// Each choice comes with whether it is one of several among members of equal size.
    fn swap_choices<'a>(&self, package: &'a [Tx], chain: &Chain) -> Vec<(Vec<&'a Tx>, bool)> {
        let is_lighter = |tx: &&Tx| {
            self.ledger.0.get(&tx.txid()).is_some_and(|twin| tx.weight() < twin.tx.weight())
                && chain.validate(tx, self.ledger.txs()).is_ok()
        };
        let lighter: Vec<_> = package.iter().filter(is_lighter).collect();
        let choice = |bits: usize| {
            let side =
                |bit| lighter.iter().enumerate().filter(move |(at, _)| bits >> at & 1 == bit);
            let largest_in = side(1).map(|(_, tx)| tx.size()).max().unwrap_or(0);
            let smallest_out = side(0).map(|(_, tx)| tx.size()).min().unwrap_or(u32::MAX);
            let swaps = side(1).map(|(_, &tx)| tx).collect();
            (largest_in <= smallest_out).then_some((swaps, largest_in == smallest_out))
        };
        (0..1 << lighter.len()).filter_map(choice).collect()
    }

    fn package_faults(&self, package: &[Tx]) -> Vec<Reason> {
        let any_pair = |test: fn(&Tx, &Tx) -> bool| {
            (0..package.len()).any(|at| package[..at].iter().any(|tx| test(tx, &package[at])))
        };
        let alone = package.iter().map(|tx| (tx.txid(), Entry { tx: tx.clone(), fee_sat: 0 }));
        let alone = Ledger(alone.collect());
        let vbytes: u32 = package.iter().map(Tx::vsize).sum();
        faults_among([
            (package.len() > self.limits.package_txs, Reason::PackageTooManyTransactions),
            // A lone transaction of that size breaks rule 1, and is refused by that.
            (package.len() > 1 && vbytes > self.limits.package_vbytes, Reason::PackageTooLarge),
            (any_pair(|a, b| a.txid() == b.txid()), Reason::PackageContainsDuplicates),
            (any_pair(collide), Reason::ConflictInPackage),
            (alone.clusters(&alone.txids()).len() != 1, Reason::PackageNotConnected),
        ])
    }

    /// The verdicts on members that need not be connected, with exactly these swaps.
    pub fn judge_swapping(&self, package: &[Tx], swaps: &[&Tx], chain: &Chain) -> Vec<Verdict> {
        self.with_headroom(|model| model.judge_as_it_stands(package, swaps, chain))
    }

    /// Rule 6: a package that could overrun the headroom meets the pool as a drain leaves it.
    fn with_headroom(&self, judge: impl Fn(&Self) -> Vec<Verdict>) -> Vec<Verdict> {
        let verdicts = judge(self);
        let overruns = |way: &Verdict| {
            way.is_replacement()
                && (way.is_accepted() || way.lacks_only_fee())
                && way.apply(&self.ledger).total().size > self.ceiling_vbytes().into()
        };
        if !verdicts.iter().any(overruns) {
            return verdicts;
        }
        let mut drained = self.clone();
        let gone = drained.drain();
        let mut verdicts = judge(&drained);
        for verdict in &mut verdicts {
            verdict.drained = gone.clone();
            verdict.marks.push("headroom ran out");
        }
        verdicts
    }

    fn judge_as_it_stands(&self, package: &[Tx], swaps: &[&Tx], chain: &Chain) -> Vec<Verdict> {
        let mut verdict = Verdict::default();
        self.check_members(package, swaps, chain, &mut verdict);
        if verdict.is_accepted() {
            self.find_conflicts(&mut verdict);
        }
        if !verdict.is_accepted() {
            return vec![verdict];
        }
        // Whether a new chunk is evicted before an old one of the same feerate is left open.
        let with_tie = |new_goes_first| {
            let mut verdict = verdict.clone();
            let fault = self.fee_fault(&mut verdict, new_goes_first);
            Verdict { faults: Vec::from_iter(fault), ..verdict }
        };
        let (strict, lenient) = (with_tie(true), with_tie(false));
        match strict.faults == lenient.faults {
            true => vec![strict],
            false => vec![strict, Verdict { is_tied: true, ..lenient }],
        }
    }

    /// Rule 1.
    fn check_members(&self, package: &[Tx], swaps: &[&Tx], chain: &Chain, verdict: &mut Verdict) {
        let unconfirmed = self.ledger.txs().chain(package.iter().filter(|tx| !chain.has(tx)));
        for tx in package {
            let is_pooled = self.ledger.0.contains_key(&tx.txid());
            if chain.has(tx) {
                verdict.marks.push("skipped a confirmed member");
            } else if is_pooled && !swaps.contains(&tx) {
                verdict.marks.push("skipped a pooled member");
            } else {
                let list = if is_pooled { &mut verdict.swapped } else { &mut verdict.added };
                let validated = chain.validate(tx, unconfirmed.clone());
                // An invalid transaction may be refused for any of its faults.
                let fee_sat = *validated.as_ref().unwrap_or(&1);
                let parents = unconfirmed.clone().filter(|parent| spends(tx, parent));
                let leaves_dust = (parents.flat_map(keyed_dust))
                    .any(|dust| tx.outpoints().all(|outpoint| outpoint != dust));
                match validated {
                    Ok(fee_sat) => list.push(Entry { tx: tx.clone(), fee_sat }),
                    Err(faults) => verdict.faults.extend(faults),
                }
                verdict.faults.extend(faults_among([
                    (!is_pooled && tx.vsize() > self.limits.tx_vbytes, Reason::TxSize),
                    (!is_pooled && has_dust(tx, fee_sat), Reason::Dust),
                    (!is_pooled && leaves_dust, Reason::MissingEphemeralSpends),
                ]));
            }
        }
    }

    /// Rules 3 and 4, and the last part of rule 5.
    fn find_conflicts(&self, verdict: &mut Verdict) {
        let new = txids_of(&verdict.added);
        let joined = verdict.apply(&self.ledger);
        let ancestors = joined.with_ancestors(&new | &txids_of(&verdict.swapped));

        let mut rivals =
            self.ledger.select(|tx| verdict.added.iter().any(|new| collide(tx, &new.tx)));
        for Entry { tx, .. } in &verdict.added {
            if !self.keeps_truc(tx, &joined, &new) {
                verdict.faults.push(Reason::TrucViolation);
            } else if tx.version() == 3 {
                let parents = joined.parents(tx.txid());
                let siblings = self
                    .ledger
                    .select(|old| parents.iter().any(|&parent| spends(old, joined.tx(parent))));
                if !siblings.is_subset(&rivals) {
                    verdict.marks.push("sibling eviction");
                }
                rivals.extend(siblings);
            }
        }
        verdict.conflicts = self.ledger.with_descendants(rivals);
        if !verdict.conflicts.is_disjoint(&ancestors) {
            verdict.faults.push(Reason::SpendsConflict);
        }

        let mut core = joined;
        core.remove(&(&core.txids() - &ancestors));
        if core.clusters(&new).iter().any(|cluster| self.is_overfull(&core, cluster)) {
            verdict.faults.push(Reason::TooLargeCluster);
        } else {
            self.make_room(verdict, &ancestors);
        }
        if self.ledger.clusters(&verdict.conflicts).len() > self.limits.conflict_clusters {
            verdict.faults.push(Reason::TooManyReplacements);
        }
    }

    fn keeps_truc(&self, tx: &Tx, joined: &Ledger, new: &Txids) -> bool {
        let parents = joined.parents(tx.txid());
        let is_truc = |tx: &Tx| tx.version() == 3;
        let is_only_child = |&parent: &Txid| (&joined.children(parent) & new).len() == 1;
        parents.iter().all(|&parent| is_truc(joined.tx(parent)) == is_truc(tx))
            && (!is_truc(tx)
                || (tx.vsize() <= self.limits.truc_vbytes
                    && (parents.is_empty() || tx.vsize() <= self.limits.truc_child_vbytes)
                    && joined.with_ancestors([tx.txid()].into()).len() <= 2
                    && parents.iter().all(is_only_child)))
    }

    fn make_room(&self, verdict: &mut Verdict, ancestors: &Txids) {
        loop {
            let after = verdict.apply(&self.ledger);
            let clusters = after.clusters(&txids_of(&verdict.added));
            let Some(cluster) = clusters.iter().find(|txids| self.is_overfull(&after, txids))
            else {
                return;
            };
            let by_count = cluster.len() > self.limits.cluster_txs;
            verdict.marks.push(if by_count {
                "cluster full by count"
            } else {
                "cluster full by size"
            });
            let may_go = |txid: &&Txid| cluster.contains(*txid) && !ancestors.contains(*txid);
            let worst = *self.ranking.iter().rfind(may_go).expect("the ancestors alone fit");
            verdict.conflicts.insert(worst);
            if verdict.apply(&self.ledger).clusters(cluster).len() > 1 {
                verdict.marks.push("making room split the cluster");
            }
        }
    }

    /// Rules 2 and 5, in the order in which their reasons are given.
    fn fee_fault(&self, verdict: &mut Verdict, new_goes_first: bool) -> Option<Reason> {
        let after = verdict.apply(&self.ledger);
        let new = txids_of(&verdict.added);
        let holds_new = |chunk: &Chunk| !chunk.txids.is_disjoint(&new);
        let worst = after.chunks(&new).into_iter().rfind(holds_new).map(|chunk| chunk.rate);
        if worst.is_some_and(|rate| rate < self.min_relay()) {
            return Some(Reason::MinRelayFee);
        }
        if worst.is_some_and(|rate| rate < self.floor) {
            return Some(Reason::MempoolMinFee);
        }
        if self.is_barred(verdict) {
            verdict.marks.push("spent barred coins");
            return Some(Reason::MempoolMinFee);
        }
        if !verdict.is_replacement() {
            let worst = worst?;
            let outlasts = |chunk: &Chunk| {
                chunk.rate > worst || (chunk.rate == worst && (new_goes_first || holds_new(chunk)))
            };
            let all = after.all_chunks();
            let kept = all.iter().filter(|chunk| outlasts(chunk)).flat_map(|chunk| &chunk.txids);
            let kept = after.with_ancestors(kept.copied().collect());
            if after.rate(&kept).size > self.limits.max_vbytes.into() {
                verdict.marks.push("would be evicted at once");
                return Some(Reason::MempoolMinFee);
            }
            return None;
        }
        let gain = after.total().fee - self.ledger.total().fee;
        if gain < self.relay_sat(verdict.bytes().into()) {
            return Some(Reason::InsufficientFee);
        }
        // Clusters that it does not touch are the same on both sides, and so decide nothing.
        let improves = strictly_improves(&after.all_chunks(), &self.ledger.all_chunks());
        (!improves).then_some(Reason::ReplacementFailed)
    }

    /// Rule 6: evicts the worst chunks until the pool is within its cap, and returns them.
    fn drain(&mut self) -> Txids {
        let mut gone = Txids::new();
        while self.is_over_cap() {
            let last = self.ranking.iter().rfind(|txid| !gone.contains(*txid)).expect("not empty");
            let worst =
                self.ledger.worst_chunks().into_iter().find(|chunk| chunk.txids.contains(last));
            let worst = worst.expect("the ranking is optimal");
            self.evict(&worst);
            gone.extend(worst.txids);
        }
        gone
    }

    pub fn evict(&mut self, chunk: &Chunk) {
        self.ledger.remove(&chunk.txids);
        let Rate { fee, size } = chunk.rate;
        let (fee, size) = (1_000 * fee + self.relay_sat(1_000 * size), 1_000 * size);
        self.floor = self.floor.max(Rate { fee, size });
    }

    /// The feerate of the best chunk that the next block has no room for.
    pub fn first_left_out(&self) -> Option<Rate> {
        let mut rates: Vec<Rate> =
            self.ledger.all_chunks().iter().map(|chunk| chunk.rate).collect();
        rates.sort_by(|a, b| b.cmp(a));
        let mut vbytes = 0;
        rates.into_iter().find(|rate| {
            vbytes += rate.size;
            vbytes > self.limits.block_vbytes.into()
        })
    }

    /// Rule 2: the floor after a block of these chunks.
    pub fn follow_block(&mut self, chunks: &[Rate]) {
        let price = paid_at(chunks, 95, self.limits.block_vbytes).max(self.min_relay());
        self.floor = self.floor.min(price);
    }

    pub fn min_relay(&self) -> Rate {
        Rate { fee: self.limits.min_relay_sat_per_vbyte.times(1_000).into(), size: 1_000 }
    }

    pub fn relay_sat(&self, bytes: i128) -> i128 {
        (bytes * i128::from(self.limits.incremental_sat_per_byte.times(1_000)) + 999) / 1_000
    }

    pub fn ceiling_vbytes(&self) -> u64 {
        let Limits { max_vbytes, headroom_percent, cluster_vbytes, .. } = self.limits;
        max_vbytes + (max_vbytes * headroom_percent / 100).max(cluster_vbytes.into())
    }

    pub fn is_over_cap(&self) -> bool {
        self.ledger.total().size > self.limits.max_vbytes.into()
    }

    pub fn is_overfull(&self, ledger: &Ledger, cluster: &Txids) -> bool {
        cluster.len() > self.limits.cluster_txs
            || ledger.rate(cluster).size > self.limits.cluster_vbytes.into()
    }
}

impl Verdict {
    pub fn is_accepted(&self) -> bool {
        self.faults.is_empty()
    }

    pub fn lacks_only_fee(&self) -> bool {
        use Reason::{InsufficientFee, MempoolMinFee, MinRelayFee, ReplacementFailed};
        matches!(
            self.faults[..],
            [MinRelayFee | MempoolMinFee | InsufficientFee | ReplacementFailed]
        )
    }

    pub fn is_replacement(&self) -> bool {
        !self.conflicts.is_empty() || !self.swapped.is_empty()
    }

    /// The serialized bytes of what enters the pool.
    pub fn bytes(&self) -> u64 {
        self.added.iter().chain(&self.swapped).map(|entry| u64::from(entry.tx.size())).sum()
    }

    pub fn apply(&self, before: &Ledger) -> Ledger {
        let mut after = before.clone();
        self.added.iter().chain(&self.swapped).for_each(|entry| after.insert(entry.clone()));
        after.remove(&self.conflicts);
        after
    }
}

pub fn txids_of(entries: &[Entry]) -> Txids {
    entries.iter().map(|entry| entry.tx.txid()).collect()
}

/// The chunks of a block, which is given without its coinbase.
pub fn block_chunks(block: &[Entry]) -> Vec<Rate> {
    let ledger = Ledger(block.iter().map(|entry| (entry.tx.txid(), entry.clone())).collect());
    let mut chunks = Vec::new();
    for cluster in ledger.clusters(&ledger.txids()) {
        let order = block.iter().map(|entry| entry.tx.txid());
        let mut rest: Vec<_> = order.filter(|txid| cluster.contains(txid)).collect();
        while let Some(best) = (1..=rest.len()).max_by_key(|&len| ledger.rate(&rest[..len])) {
            chunks.push(ledger.rate(&rest[..best]));
            rest.drain(..best);
        }
    }
    chunks
}

/// The highest feerate such that the chunks paying at least that fill `percent` of a block, or zero.
pub fn paid_at(chunks: &[Rate], percent: i128, block_vbytes: u64) -> Rate {
    let fills = |rate: &&Rate| {
        let vbytes: i128 =
            chunks.iter().filter(|other| other >= rate).map(|other| other.size).sum();
        100 * vbytes >= percent * i128::from(block_vbytes)
    };
    chunks.iter().filter(fills).copied().fold(Rate { fee: 0, size: 1 }, Rate::max)
}
