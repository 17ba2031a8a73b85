//! Random histories, checked against a model that has no index and works out everything afresh.
//!
//! `FERRO_SEED=n cargo test -p ferro-node random_histories` replays one, and `FERRO_SEEDS=n`
//! runs that many.

use std::collections::BTreeSet;

use ferro_chain::OutPoint;
use ferro_relay::courier::connected_parts;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{EventKind, Listing};

#[test]
fn random_histories_agree_with_the_model() {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let all = 0..number("FERRO_SEEDS").unwrap_or(60);
    for seed in number("FERRO_SEED").map_or(all, |seed| seed..seed + 1) {
        let replay = std::panic::catch_unwind(|| {
            let mut world = World::new(seed);
            for _ in 0..300 {
                world.step();
                world.rig.settle();
                world.check();
            }
        });
        assert!(replay.is_ok(), "replay with FERRO_SEED={seed}");
    }
}

struct World {
    rig: Rig,
    rng: ChaCha8Rng,
    /// Every transaction ever made, parents first.
    txs: Vec<Tx>,
    blocks: Vec<Vec<Tx>>,
    /// The members of each package that must be saved, oldest first.
    saved: Vec<Vec<Tx>>,
}

impl World {
    /// Pool and clusters are so small that every kind of obstacle is common.
    fn new(seed: u64) -> Self {
        let rig = Rig::new(Limits { max_vbytes: 3_000, cluster_txs: 6, ..Limits::default() });
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { rig, rng, txs: Vec::new(), blocks: Vec::new(), saved: Vec::new() }
    }

    fn step(&mut self) {
        match self.rng.random_range(0..100) {
            0..35 => self.submit_some(),
            35..70 => _ = self.relay_one(),
            70..85 => self.reorganize(0),
            85..91 => {
                let depth = self.rng.random_range(1..8);
                self.reorganize(depth);
            }
            91..94 => self.abandon(),
            94..98 => {
                self.rig.restart();
                let depth_while_down = self.rng.random_range(0..3);
                self.reorganize(depth_while_down);
            }
            _ => {
                self.rig.chain = MemoryView::new();
                self.rig.restart();
                for blocks in self.blocks.chunks(5) {
                    self.rig.reorganize(0, blocks);
                }
            }
        }
    }

    fn submit_some(&mut self) {
        self.rig.is_disk_full = self.rng.random_bool(0.1);
        self.rig.events.clear();
        let packages: Vec<_> = (0..self.rng.random_range(1..4)).map(|_| self.package()).collect();
        let send = |package: &Vec<Tx>| self.rig.send(&package.iter().collect::<Vec<_>>());
        let calls: Vec<CallId> = packages.iter().map(send).collect();
        match self.rng.random_range(0..8) {
            0 => _ = self.relay_one(),
            1 => self.reorganize(0),
            2 => self.reorganize(1),
            _ => {}
        }
        let verdicts = calls.iter().map(|call| self.rig.verdict(*call).ok());
        let mut accepted: Vec<_> = (verdicts.zip(&packages).zip(&calls))
            .filter_map(|((verdict, package), call)| Some((package, verdict?.replaced, call)))
            .collect();
        self.rig.is_disk_full = false;
        let acknowledged: Vec<_> =
            accepted.iter().map(|(package, _, call)| (*package, *call)).collect();
        // Unrelated calls may overtake each other, and the events tell in which order they ended.
        let mut saved_after_events = vec![self.saved.clone()];
        for event in self.rig.events.clone() {
            if event.kind == EventKind::Saved {
                let at = accepted.iter().position(|(package, ..)| txids(package) == *event.txids);
                let (new, replaced, _) =
                    accepted.remove(at.expect("what is saved is acknowledged"));
                let mut saved = self.saved.clone();
                saved.retain(|old| !self.supersedes(new, old, &replaced));
                saved.push(new.clone());
                self.saved = saved;
            }
            saved_after_events.push(self.saved.clone());
        }
        // Whether or not it needed a write, it must have been saved at the moment of its reply.
        for (package, call) in acknowledged {
            let saved = &saved_after_events[self.rig.events_before[call]];
            assert!(saved.contains(package), "it was acknowledged, and not saved");
        }
    }

    fn supersedes(&self, new: &[Tx], old: &[Tx], replaced: &[Tx]) -> bool {
        let held = self.unconfirmed_with_ancestors(old);
        let fresh = new.iter().filter(|tx| self.height_of(tx).is_none() && !held.contains(tx));
        let coins: Vec<OutPoint> = fresh.flat_map(Tx::outpoints).collect();
        let spends = |txs: &[Tx], coin| txs.iter().flat_map(Tx::outpoints).any(|it| it == coin);
        let old_members: Vec<Tx> = old.iter().filter(|tx| held.contains(tx)).cloned().collect();
        let replaces = replaced.iter().any(|tx| held.contains(tx))
            || coins.iter().any(|coin| spends(&held, *coin));
        let is_covered =
            |coin: &OutPoint| txids(new).contains(&coin.txid) || spends(&old_members, *coin);
        new == old || replaces && self.settled(old).is_none() && coins.iter().all(is_covered)
    }

    fn relay_one(&mut self) -> bool {
        let package = self.package();
        self.rig.relay(&package.iter().collect::<Vec<_>>())
    }

    fn abandon(&mut self) {
        let Some(txid) = self.saved.choose(&mut self.rng).map(|it| it[0].txid()) else { return };
        let call = self.rig.call(Request::Abandon(txid));
        self.rig.sync();
        assert!(matches!(self.rig.replies[&call], Reply::Abandoned(Ok(()))));
        let newest = self.saved.iter().rposition(|package| txids(package).contains(&txid));
        self.saved.remove(newest.unwrap());
    }

    /// Replaces `depth` blocks with one more than that, of whatever recent transactions are valid.
    fn reorganize(&mut self, depth: usize) {
        let depth = depth.min(self.blocks.len());
        self.blocks.truncate(self.blocks.len() - depth);
        let mut view = MemoryView::new();
        self.blocks.iter().flatten().for_each(|tx| view.connect(std::slice::from_ref(tx)));
        let fork = self.blocks.len();
        for _ in 0..=depth {
            let mut block = Vec::new();
            for tx in &self.txs[self.txs.len().saturating_sub(80)..] {
                if self.rng.random_bool(0.08)
                    && tx.lock_time() as usize <= self.blocks.len()
                    && tx.outpoints().all(|outpoint| view.coin(&outpoint).is_some())
                {
                    view.connect(std::slice::from_ref(tx));
                    block.push(tx.clone());
                }
            }
            self.blocks.push(block);
        }
        self.rig.reorganize(depth, &self.blocks[fork..]);
    }

    /// An old package again, or up to three new transactions on recent coins, spent or not.
    fn package(&mut self) -> Vec<Tx> {
        if let Some(old) = self.saved.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.1)) {
            return old.clone();
        }
        let version = if self.rng.random_bool(0.25) { 3 } else { 2 };
        let mut package: Vec<Tx> = Vec::new();
        for _ in 0..self.rng.random_range(1..4) {
            let mut coins = vec![match package.choose(&mut self.rng) {
                Some(parent) => Utxo::of(parent, package.len() as u32 - 1),
                None => self.coin(),
            }];
            coins.extend(
                Some(self.coin()).filter(|it| *it != coins[0] && self.rng.random_bool(0.3)),
            );
            let fee_sat = self.rng.random_range(0..4_000) * self.rng.random_range(0..4);
            let lock_time = self.blocks.len() as u32 * u32::from(self.rng.random_bool(0.2));
            let tx = spend(&coins, fee_sat).outputs(2).version(version).lock_time(lock_time);
            package.push(tx.pad(self.rng.random_range(20..200)).build());
        }
        self.txs.extend(package.clone());
        package
    }

    fn coin(&mut self) -> Utxo {
        let known = self.txs.iter().rev().take(60).filter(|tx| {
            let is_known = self.rig.pool.contains(&tx.txid()) || self.height_of(tx).is_some();
            is_known && Utxo::of(tx, 1).value_sat > 1_000_000
        });
        match known.collect::<Vec<_>>().choose(&mut self.rng) {
            Some(tx) if self.rng.random_bool(0.5) => Utxo::of(tx, self.rng.random_range(0..2)),
            _ => coin(self.txs.len() as u32 / 8 + self.rng.random_range(0..12)),
        }
    }

    fn check(&mut self) {
        let (tip, mut saved) = (self.blocks.len() as u32, self.saved.clone());
        saved.retain(|package| self.settled(package).is_none_or(|(_, height)| height + 24 > tip));
        self.saved = saved;
        let stats = self.rig.saved.stats();
        let mut expected = crate::SavedStats::default();
        for (index, package) in self.saved.clone().iter().enumerate() {
            let state = self.state(package);
            match state {
                PackageState::Pooled => expected.pooled += 1,
                PackageState::Waiting => expected.waiting += 1,
                PackageState::Confirmed => expected.confirmed += 1,
                PackageState::Conflicted => expected.conflicted += 1,
            }
            if !self.saved[index + 1..].iter().any(|newer| newer.contains(&package[0])) {
                let status = self.rig.status(package[0].txid()).expect("it is saved");
                assert_eq!((status.state, &*status.txids), (state, &*txids(package)));
                assert_eq!(status.refusal.is_some(), state == PackageState::Waiting);
            }
        }
        assert_eq!(stats, expected);
        let on_disk: BTreeSet<u64> = self.rig.disk.keys().map(|key| key / 2).collect();
        assert_eq!(on_disk.len(), self.saved.len());
        let mut listing = Listing::new(None, u64::MAX, 1_000);
        while !self.rig.saved.list(&mut listing) {}
        assert!(listing.into_page().iter().map(|it| &it.serial).eq(on_disk.iter().rev()));
    }

    /// Also checks promise 6: no part of a waiting package is acceptable.
    fn state(&mut self, package: &[Tx]) -> PackageState {
        if let Some((state, _)) = self.settled(package) {
            return state;
        }
        let mut state = PackageState::Pooled;
        for part in connected_parts(&self.unconfirmed_with_ancestors(package)) {
            if !part.iter().all(|tx| self.rig.pool.contains(&tx.txid())) {
                let verdict = self.rig.pool.test(&part, &self.rig.chain, Options::default());
                assert!(verdict.is_err(), "{:?} was not brought back: {verdict:?}", txids(&part));
                state = PackageState::Waiting;
            }
        }
        state
    }

    fn settled(&self, package: &[Tx]) -> Option<(PackageState, u32)> {
        let open = self.unconfirmed_with_ancestors(package);
        if open.is_empty() {
            let height = package.iter().filter_map(|tx| self.height_of(tx)).max();
            return Some((PackageState::Confirmed, height?));
        }
        let coins: BTreeSet<OutPoint> = open.iter().flat_map(Tx::outpoints).collect();
        let has_conflict =
            |txs: &Vec<Tx>| txs.iter().flat_map(Tx::outpoints).any(|it| coins.contains(&it));
        Some((PackageState::Conflicted, self.blocks.iter().position(has_conflict)? as u32 + 1))
    }

    fn unconfirmed_with_ancestors(&self, package: &[Tx]) -> Vec<Tx> {
        let mut wanted: BTreeSet<Txid> = txids(package).into_iter().collect();
        let mut found = Vec::new();
        for tx in self.txs.iter().rev() {
            if wanted.remove(&tx.txid()) && self.height_of(tx).is_none() {
                wanted.extend(tx.outpoints().map(|outpoint| outpoint.txid));
                found.push(tx.clone());
            }
        }
        found
    }

    fn height_of(&self, tx: &Tx) -> Option<u32> {
        self.rig.chain.confirmed_height(&tx.txid())
    }
}

fn txids(package: &[Tx]) -> Vec<Txid> {
    package.iter().map(Tx::txid).collect()
}
