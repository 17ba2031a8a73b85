//! Two relays get the same calls and blocks. One is left alone, and is held to the whole model. Its twin restarts,
//! misses blocks, gets calls again and is restored from backups. Both must go on offering the same transactions.
//!
//! Neither is asked for a status, since that mends a record.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_node::{Call, PackageState};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::armings::outside_parents;
use super::calls::repeat_of;
use super::checks::Violation;
use super::history::History;
use super::reads::{self, Exports, import_call};
use super::record::{Name, Presence};
use super::search::Trial;
use super::setup::Setup;

const STEADY: usize = 1;
const SHAKEN: usize = 2;
const REST: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(600);

pub struct Twins {
    history: History,
    /// The latest call that has saved or armed each record.
    calls: Vec<(Name, Call)>,
    /// What the shaken twin's present disk once had, and how many blocks had been made by then.
    backups: Vec<(Exports, usize)>,
    /// Whether their pools have come to differ so that only one can take a call, or fire a record. That ends the history.
    have_parted: bool,
}

impl Trial for Twins {
    const TEST: &str = "twins_offer_the_same";
    const STEPS: u64 = 40;

    fn new(seed: u64, is_told: bool) -> Self {
        let history = History::with(Setup::of_twins(seed), seed, is_told);
        let mut twins =
            Self { history, calls: Vec::new(), backups: Vec::new(), have_parted: false };
        twins.catch_up();
        twins
    }

    fn step(&mut self, dice: u64) -> Result<(), Violation> {
        if self.have_parted {
            return Ok(());
        }
        let rng = &mut SmallRng::seed_from_u64(!dice);
        self.history.rng = SmallRng::seed_from_u64(dice);
        let pooled = self.history.node().pool().all_txs();
        if rng.random_bool(0.15) {
            self.miss_blocks(rng)?;
        } else {
            self.history.act();
            self.history.check()?;
        }
        for (id, call) in std::mem::take(&mut self.history.sent) {
            if self.history.successes[&id] && !self.mirror(call, &pooled, rng) {
                self.have_parted = true;
                return Ok(());
            }
        }
        self.shake(rng);
        self.history.run_for(REST);
        self.have_parted = self.history.armings.rows.iter().any(|row| row.due_at.len() == 1);
        if self.have_parted { Ok(()) } else { self.compare() }
    }

    fn story(self) -> Vec<String> {
        self.history.story()
    }
}

impl Twins {
    /// Gives the shaken twin a call that the other has acknowledged, with the ancestors that were `pooled` there.
    fn mirror(&mut self, call: Call, pooled: &[Tx], rng: &mut SmallRng) -> bool {
        let (txs, rungs) = contents(&call);
        let History { catalog, ledger, rig, .. } = &mut self.history;
        let parents =
            Vec::from_iter(outside_parents(&txs).flat_map(|it| catalog.get(&it)).cloned());
        let is_lacking = |tx: &Tx| {
            let was_pooled = pooled.iter().any(|other| other.txid() == tx.txid());
            was_pooled != rig.node(SHAKEN).pool().contains(&tx.txid())
        };
        if catalog.unconfirmed_family(&parents, ledger).iter().any(is_lacking) {
            return false;
        }
        let loses_power = rng.random_bool(0.2);
        if loses_power {
            self.tell("loses power during that call, and gets it again");
            self.history.rig.call(SHAKEN, repeat_of(&call));
            let mut turns = 0..rng.random_range(0..8);
            self.history.run_until(REST, |_| turns.next().is_none());
            self.restart(rng, |_| {});
        }
        // The first try may have left nothing to abandon.
        let is_taken = self.call(repeat_of(&call)) || matches!(call, Call::Abandon(_));
        if loses_power {
            self.forget_lost_firings();
        }
        let name = Name::new(txs.iter().map(Tx::txid), rungs);
        self.calls.retain(|(other, _)| *other != name);
        self.calls.extend((!txs.is_empty()).then_some((name, call)));
        is_taken
    }

    fn miss_blocks(&mut self, rng: &mut SmallRng) -> Result<(), Violation> {
        self.tell("goes down");
        self.history.rig.kill(SHAKEN, 0);
        for _ in 0..rng.random_range(1..4) {
            self.history.mine();
            self.history.check()?;
        }
        if rng.random_bool(0.15) {
            self.history.mine_many();
            self.history.check()?;
        }
        self.tell("comes back");
        self.restart(rng, |_| {});
        Ok(())
    }

    fn shake(&mut self, rng: &mut SmallRng) {
        match rng.random_range(0..12) {
            0 | 1 => {
                self.tell("restarts");
                self.restart(rng, |_| {});
            }
            2..=4 => self.repeat(rng),
            5 => {
                self.tell("is backed up");
                let backup = reads::backup(self.history.rig.node(SHAKEN));
                self.backups.push((backup, self.history.blocks_connected));
            }
            6 => {
                // Endings are kept only for so long.
                let (now, kept) = (self.history.blocks_connected, self.history.setup.keep_blocks);
                self.backups.retain(|(_, then)| *then == now || now < kept as usize);
                if let Some((backup, _)) = self.backups.choose(rng).cloned() {
                    self.tell("is given an earlier backup");
                    self.restore(backup, rng);
                }
            }
            7 if rng.random_bool(0.3) => {
                self.tell("is restored to an empty disk");
                let backup = reads::backup(self.history.rig.node(SHAKEN));
                self.restart(rng, |history| history.rig.hosts[SHAKEN].saved.wipe());
                self.backups.clear();
                self.restore(backup, rng);
            }
            _ => {}
        }
    }

    /// Sends a call again whose record is still wanted. It may be refused.
    fn repeat(&mut self, rng: &mut SmallRng) {
        let Some((name, call)) = self.calls.choose(rng) else { return };
        let History { records, armings, .. } = &self.history;
        let saved = records.live().filter(|it| it.presence == Presence::Saved && !it.is_remainder);
        let armed = armings.rows.iter().filter(|it| !it.is_gone() && !it.is_bumped);
        let wanted = saved.chain(armed.map(|row| &row.record)).find(|record| record.name == *name);
        if wanted.is_some() {
            let (call, names) = (repeat_of(call), self.names(&name.txids));
            self.tell(&format!("gets {names} again"));
            self.call(call);
        }
    }

    fn restore(&mut self, Exports { records, rows }: Exports, rng: &mut SmallRng) {
        let mut exports = [records, rows].concat();
        if rng.random_bool(0.3) {
            self.tell("gets that in another order, and twice");
            exports.extend(exports.clone());
            exports.shuffle(rng);
        }
        exports.iter().for_each(|bytes| assert!(self.call(import_call(bytes)), "an import fails"));
        // No wallet here revokes a close, so the operator releases those that are held.
        assert!(self.call(Call::Vouch { releases: true }), "the release fails");
    }

    fn restart(&mut self, rng: &mut SmallRng, meanwhile: impl FnOnce(&mut History)) {
        self.history.rig.kill(SHAKEN, rng.random_range(0..3));
        meanwhile(&mut self.history);
        self.history.run_for(Duration::from_millis(10));
        self.history.rig.start(SHAKEN);
        self.forget_lost_firings();
        self.catch_up();
    }

    /// A firing that was not written needs its parent again, which only a pool may have had.
    fn forget_lost_firings(&mut self) {
        let armed = reads::armed(self.history.rig.node(SHAKEN));
        for row in self.history.armings.rows.iter_mut().filter(|row| row.due_at.len() == 2) {
            if armed.iter().any(|(name, _)| *name == row.record.name) {
                row.due_at.remove(&SHAKEN);
            }
        }
    }

    fn catch_up(&mut self) {
        let is_up = |history: &History| {
            let node = history.rig.node(SHAKEN);
            node.is_ready() && node.chain().tip() == history.miner_tip()
        };
        self.history.run_until(PATIENCE, is_up);
        assert!(is_up(&self.history), "the twin never catches up");
        self.history.run_for(REST);
    }

    /// Returns whether the shaken twin has acknowledged it.
    fn call(&mut self, call: Call) -> bool {
        let id = self.history.rig.call(SHAKEN, call);
        self.history.observe();
        self.history.run_until(PATIENCE, |history| history.successes.contains_key(&id));
        self.history.successes[&id]
    }

    fn compare(&self) -> Result<(), Violation> {
        let [steady, shaken] = [STEADY, SHAKEN].map(|host| self.offers(host));
        let lacking = steady.difference(&shaken).map(|offer| ("lacks", offer));
        let mut odd = lacking.chain(shaken.difference(&steady).map(|offer| ("alone has", offer)));
        odd.next().map_or(Ok(()), |(how, (what, detail))| {
            Err(Violation { kind: format!("the shaken twin {how} {what}"), detail: detail.clone() })
        })
    }

    /// All that a node offers, or would if a lock ended or a parent came.
    fn offers(&self, host: usize) -> BTreeSet<(&'static str, String)> {
        let (node, History { catalog, ledger, .. }) = (self.history.rig.node(host), &self.history);
        let can_confirm = |txid: &Txid, beaten: &[Txid]| {
            let tx = catalog.get(txid).expect("the model made it");
            let family = catalog.unconfirmed_family(std::slice::from_ref(tx), ledger);
            let is_good =
                |tx: &Tx| ledger.conflict_height(tx).is_none() && !beaten.contains(&tx.txid());
            !family.is_empty() && family.iter().all(is_good)
        };
        let mut offers =
            BTreeSet::from([("a number of watches", node.watch_stats().watched.to_string())]);
        // The model checks a deadline that still moves with each block.
        let awaits_its_start = |txids: &[Txid]| {
            let rows = self.history.armings.rows.iter().filter(|row| row.record.holds(&txids[0]));
            let mut parents = rows.flat_map(|row| outside_parents(&row.record.rungs[0].members));
            parents.any(|parent| ledger.confirmed_height(&parent).is_none())
        };
        let mut withheld = BTreeSet::new();
        for entry in reads::listing(node) {
            if matches!(
                entry.state,
                None | Some(PackageState::Confirmed | PackageState::Conflicted)
            ) {
                continue;
            }
            let export = reads::export(&entry);
            let mut txids = reads::name(&export).txids;
            withheld.extend(txids.extract_if(.., |txid| !can_confirm(txid, &export.beaten)));
            offers.extend(txids.iter().map(|txid| ("a transaction", self.names(&[*txid]))));
            if let Some(ladder) =
                entry.ladder.filter(|_| !txids.is_empty() && !awaits_its_start(&txids))
            {
                offers.insert((
                    "a deadline",
                    format!("{} by {}", self.names(&txids), ladder.deadline_height),
                ));
            }
        }
        for (Name { txids, .. }, armed) in reads::armed(node) {
            let is_offered =
                |txid: &Txid| offers.contains(&("a transaction", self.names(&[*txid])));
            if txids
                .iter()
                .any(|txid| can_confirm(txid, &[]) && !is_offered(txid) && !withheld.contains(txid))
            {
                offers.insert((
                    "an armed record",
                    format!("{} {:?}", self.names(&txids), armed.ladder),
                ));
            }
        }
        offers
    }

    fn names(&self, txids: &[Txid]) -> String {
        let catalog = &self.history.catalog;
        catalog.names(&Vec::from_iter(txids.iter().flat_map(|txid| catalog.get(txid)).cloned()))
    }

    fn tell(&mut self, what: &str) {
        self.history.tell(|_| format!("  the twin {what}"));
    }
}

/// The transactions that a call saves or arms, and how many of them are rungs.
fn contents(call: &Call) -> (Vec<Tx>, usize) {
    let (txs, rungs): (&[Tx], &[Tx]) = match call {
        Call::Submit(package) => (&package.txs, &[]),
        Call::Ladder(ladder) => (&ladder.parents, &ladder.children),
        Call::Arm(arming) => (&arming.txs, arming.ladder.as_ref().map_or(&[], |ladder| &ladder.0)),
        _ => (&[], &[]),
    };
    ([txs, rungs].concat(), rungs.len())
}
