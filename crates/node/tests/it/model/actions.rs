//! What wallets, strangers, builders and hardware do to the node.

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::TxBuilder;
use ferro_chain::{GENESIS_TXID, Tx};

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::history::{Crash, History};
use super::maker::Maker;
use super::record::ChainStatus;
use super::setup::MINER;
use crate::rig::Health;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// `sendrawtransaction`.
    Payment,
    /// `submitpackage`.
    Package,
    Ladder,
    /// A stranger's child pays for a parent, and a wallet leaves a ladder on another of its outputs.
    SponsoredLadder,
    /// A stranger takes such a child away again, by the coin that paid for it.
    Unsponsor,
    /// A watchtower saves many unrelated transactions, each paying more than the last.
    Batch,
    /// A wallet submits an earlier package again, or one rung of a ladder.
    Repeat,
    /// A wallet double-spends a saved transaction.
    Bump,
    Abandon,
    /// `listpackages`, whose entries are kept.
    BackUp,
    /// `importpackage` of some of those, in any order.
    Import,
    /// The node restarts without its saved packages.
    EmptyDisk,
    /// A stranger sends any package.
    Stranger,
    /// A stranger double-spends a saved transaction.
    Rival,
    /// A stranger double-spends any pooled transaction, which may free a saved one.
    Cycle,
    /// A stranger sends a saved package or a rung, as another copy of the ladder would.
    Echo,
    /// A stranger sends many unrelated transactions.
    Flood,
    /// The same at the miner, whose reports then raise the going price, until blocks take them.
    FloodMiner,
    /// One transaction replaces much of that, so that the price falls without a block.
    DrainMiner,
    Block,
    /// Enough blocks to end some records.
    ManyBlocks,
    Reorganize,
    ReorganizeDeeply,
    Restart,
    /// The chain moves while the node is down.
    Outage,
    /// The disk starts to fail, or recovers.
    DiskFault,
    /// Something is armed, watched or restored, or happens to what was. Only some setups have this.
    Rows,
}

impl Action {
    pub const WEIGHTS: &[(Self, u32)] = &[
        (Self::Payment, 60),
        (Self::Package, 80),
        (Self::Ladder, 60),
        (Self::SponsoredLadder, 15),
        (Self::Unsponsor, 20),
        (Self::Batch, 4),
        (Self::Repeat, 30),
        (Self::Bump, 50),
        (Self::Abandon, 20),
        (Self::BackUp, 15),
        (Self::Import, 25),
        (Self::EmptyDisk, 5),
        (Self::Stranger, 60),
        (Self::Rival, 60),
        (Self::Cycle, 60),
        (Self::Echo, 10),
        (Self::Flood, 40),
        (Self::FloodMiner, 30),
        (Self::DrainMiner, 30),
        (Self::Block, 70),
        (Self::ManyBlocks, 2),
        (Self::Reorganize, 30),
        (Self::ReorganizeDeeply, 2),
        (Self::Restart, 20),
        (Self::Outage, 5),
        (Self::DiskFault, 10),
    ];
}

impl History {
    /// Starts one or more actions. The node has yet to come to rest after the last.
    pub fn act(&mut self) {
        let delay_ms = self.rng.random_range(0..=self.setup.write_ms);
        self.rig.hosts[self.setup.subject()].saved.delay = Duration::from_millis(delay_ms);
        if self.rng.random_bool(self.setup.crashes) {
            let soon = Crash::AfterInputs(self.rng.random_range(0..12));
            self.crash = Some(if self.rng.random() { soon } else { Crash::AtReply });
        }
        loop {
            let weighted = self.setup.weights.choose_weighted(&mut self.rng, |(_, weight)| *weight);
            self.span.actions += 1;
            self.perform(weighted.expect("some action has a weight").0);
            if !self.rng.random_bool(self.setup.overlaps) {
                return;
            }
            let mut turns = 0..self.rng.random_range(0..10);
            self.run_until(Duration::from_millis(delay_ms), |_| turns.next().is_none());
        }
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Payment => {
                let tx = self.maker().payment();
                self.submit(vec![tx], true);
            }
            Action::Package => {
                let txs = self.maker().package();
                self.submit(txs, false);
            }
            Action::Ladder => {
                let (parents, children) = self.maker().ladder();
                self.submit_ladder(parents, children);
            }
            Action::SponsoredLadder => self.sponsored_ladder(),
            Action::Unsponsor => {
                let retreat = self.sponsors.pop().map(|sponsor| self.maker().retreat(&sponsor));
                self.push(retreat.map(|tx| vec![tx]));
            }
            Action::Batch => {
                for index in 0..self.rng.random_range(5..50) {
                    let tx = self.maker().filler_paying(2.0 + f64::from(index));
                    self.submit(vec![tx], false);
                }
            }
            Action::Repeat => self.repeat(),
            Action::Bump => {
                self.rival_package().into_iter().for_each(|txs| self.submit(txs, false))
            }
            Action::Abandon => {
                let members = self.saved_rung().unwrap_or_default();
                members.choose(&mut self.rng).into_iter().for_each(|tx| self.abandon(tx));
            }
            Action::BackUp => self.span.wants_backup = true,
            Action::Import => (0..self.rng.random_range(1..6)).for_each(|_| self.import()),
            Action::EmptyDisk => self.empty_disk(),
            Action::Stranger => {
                let txs = self.maker().package();
                self.push([txs]);
            }
            Action::Rival => {
                let txs = self.rival_package();
                self.push(txs);
            }
            Action::Cycle => self.cycle(),
            Action::Echo => {
                let txs = self.saved_rung();
                self.push(txs);
            }
            Action::Flood => {
                let packages = self.flood();
                self.push(packages);
            }
            Action::FloodMiner if self.setup.hears_reports => {
                let packages = self.flood();
                self.tell(|history| {
                    format!("  the miner gets {}", history.catalog.names(&packages.concat()))
                });
                self.rig.push_as_stranger(MINER, &packages);
            }
            Action::DrainMiner if self.setup.hears_reports => self.drain_miner(),
            Action::FloodMiner | Action::DrainMiner => {}
            Action::Block => self.mine(),
            Action::ManyBlocks => self.mine_many(),
            Action::Reorganize => self.reorganize(3),
            Action::ReorganizeDeeply => self.reorganize(40),
            Action::Restart | Action::Outage => self.restart(action == Action::Outage),
            Action::DiskFault => self.change_disk_health(),
            Action::Rows => self.act_on_rows(),
        }
    }

    pub fn maker(&mut self) -> Maker<'_> {
        Maker {
            rng: &mut self.rng,
            catalog: &mut self.catalog,
            setup: &self.setup,
            ledger: &self.ledger,
            pool: self.rig.node(self.setup.subject()).pool(),
        }
    }

    /// The members of a saved package, or of one rung of a ladder. It is usually open.
    pub fn saved_rung(&mut self) -> Option<Vec<Tx>> {
        let is_any = self.rng.random_bool(0.1);
        let records = self.records.all.iter();
        let records = records.filter(|record| {
            is_any || !record.is_gone() && record.chain_status() == ChainStatus::Open
        });
        Some(records.choose(&mut self.rng)?.rungs.choose(&mut self.rng)?.members.clone())
    }

    /// A saved package in which one member, and what spends from it, has given way to a rival.
    pub fn rival_package(&mut self) -> Option<Vec<Tx>> {
        let members = self.saved_rung()?;
        let victim = members.choose(&mut self.rng)?;
        let rival = self.maker().rival(victim);
        let is_parent = |tx: &&Tx| rival.outpoints().any(|coin| coin.txid == tx.txid());
        let with_parents = self.rng.random_bool(0.6);
        let parents = members.iter().filter(|tx| with_parents && is_parent(tx));
        Some(parents.chain([&rival]).cloned().collect())
    }

    /// Submits a saved ladder again, or a saved package, or one rung of a ladder.
    fn repeat(&mut self) {
        let ladder =
            self.records.all.iter().filter(|record| record.climb.is_some()).choose(&mut self.rng);
        match ladder.filter(|_| self.rng.random_bool(0.3)) {
            Some(ladder) => {
                let (_, parents) = ladder.rungs[0].members.split_last().expect("there is a child");
                let children = ladder.rungs.iter().map(|rung| rung.child().clone()).collect();
                self.submit_ladder(parents.to_vec(), children);
            }
            None => {
                let Some(txs) = self.saved_rung() else { return };
                let is_payment = txs.len() == 1 && self.rng.random();
                self.submit(txs, is_payment);
            }
        }
    }

    fn sponsored_ladder(&mut self) {
        let (parent, sponsor) = self.maker().sponsored_parent();
        self.sponsors.push(sponsor.clone());
        self.push([vec![parent.clone(), sponsor]]);
        let (parents, children) = self.maker().ladder_on(parent);
        self.submit_ladder(parents, children);
    }

    fn flood(&mut self) -> Vec<Vec<Tx>> {
        (0..self.rng.random_range(2..10)).map(|_| vec![self.maker().filler()]).collect()
    }

    fn drain_miner(&mut self) {
        let mut victims = self.template(MINER);
        victims.retain(|tx| tx.outpoints().all(|coin| coin.txid == *GENESIS_TXID));
        victims.truncate(8);
        let coins = victims.iter().flat_map(Tx::outpoints).map(|coin| self.catalog.utxo(coin));
        let builder = TxBuilder::new(coins);
        let fee_sat: u64 = victims.iter().map(|tx| self.catalog.fee_sat(tx)).sum();
        if !victims.is_empty() {
            let txs = vec![self.catalog.add(builder, fee_sat + 10_000)];
            self.tell(|history| format!("  the miner gets {}", history.catalog.names(&txs)));
            self.rig.push_as_stranger(MINER, &[txs]);
        }
    }

    fn cycle(&mut self) {
        let mut pooled = self.node().pool().all_txs();
        self.catalog.sort_parents_first(&mut pooled);
        let recent = &pooled[pooled.len().saturating_sub(self.rng.random_range(1..8))..];
        if let Some(victim) = recent.choose(&mut self.rng) {
            let rival = self.maker().rival(victim);
            self.push([vec![rival]]);
        }
    }

    pub fn push(&mut self, packages: impl IntoIterator<Item = Vec<Tx>>) {
        let packages: Vec<Vec<Tx>> = packages.into_iter().collect();
        if packages.is_empty() {
            return;
        }
        self.records.note_foreign(packages.iter().flatten());
        for request in self.unanswered.values_mut() {
            request.record.note_foreign(packages.iter().flatten());
        }
        self.tell(|history| {
            let names: Vec<_> = packages.iter().map(|txs| history.catalog.names(txs)).collect();
            format!("  a stranger sends {}", names.concat())
        });
        for host in self.setup.subject()..self.rig.hosts.len() {
            self.rig.push_as_stranger(host, &packages);
        }
        self.span.arrivals.extend(packages);
    }

    /// Only a relay can miss blocks, or get its chain back after losing it.
    fn restart(&mut self, is_outage: bool) {
        self.kill();
        if is_outage && self.setup.is_relay {
            match self.rng.random_range(0..8) {
                0..=3 => (0..self.rng.random_range(1..4)).for_each(|_| self.mine()),
                4..=6 => self.reorganize(3),
                _ => self.mine_many(),
            }
            if self.rng.random_bool(0.2) {
                self.wipe_chain();
            }
        }
        self.start();
    }

    fn empty_disk(&mut self) {
        self.kill();
        self.tell(|_| "  the saved packages are deleted".into());
        self.rig.hosts[self.setup.subject()].saved.wipe();
        self.records.note_wipe();
        self.armings.note_wipe();
        self.start();
    }

    pub fn wipe_chain(&mut self) {
        self.tell(|_| "  the node's chain data is deleted".into());
        self.rig.hosts[self.setup.subject()].chain = Arc::default();
    }

    pub fn change_disk_health(&mut self) {
        let disk = &mut self.rig.hosts[self.setup.subject()].saved;
        disk.spared_writes = self.rng.random_range(0..3);
        disk.health = match disk.health {
            Health::Sound if self.rng.random_bool(0.7) => Health::Full,
            Health::Sound => Health::InDoubt,
            _ => Health::Sound,
        };
        let (health, spared) = (disk.health, disk.spared_writes);
        self.disk_sound_since = (health == Health::Sound).then_some(self.rig.now);
        self.tell(|_| format!("  after {spared} more writes the disk is {health:?}"));
    }
}
