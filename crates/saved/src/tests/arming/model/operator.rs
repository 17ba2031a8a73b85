//! What befalls a store, and what its operator does by the manual.

use super::*;
use crate::{ArmedQuery, Loss, SALVAGE_MARK};

/// Last night's backup, and a copy of the disk from then.
#[derive(Clone)]
pub struct Nightly {
    backup: Vec<Vec<u8>>,
    values: BTreeMap<u64, Vec<u8>>,
    position: u64,
    is_fenced: bool,
    entries: Vec<Vec<u8>>,
}

impl World {
    pub(super) fn operate(&mut self) {
        self.rest();
        match (self.rng.random_range(0..10), self.night.clone(), self.home.is_some()) {
            (0 | 1, ..) => self.vouch(),
            (_, _, true) => self.return_home(),
            (2, ..) | (_, None, _) => self.take_copy(),
            (3, Some(night), _) => self.restore(&night.backup),
            (4, Some(night), _) => {
                self.lose(
                    Loss::Missing,
                    Nightly { values: BTreeMap::new(), entries: Vec::new(), ..night },
                );
                self.rng
                    .random::<bool>()
                    .then(|| self.restore(&self.night.clone().unwrap().backup));
            }
            (5, Some(night), _) => self.lose(Loss::Replaced, night),
            (6, Some(night), _) if self.store.log.is_none() => self.damage(night),
            (7, ..) if self.store.log.is_none() => self.form_group(),
            (_, Some(night), _) => self.stand_in(&night.backup),
        }
    }

    fn take_copy(&mut self) {
        self.tell("the nightly copies");
        self.night = Some(self.copy());
    }

    fn copy(&self) -> Nightly {
        let Rig { disk, log, .. } = &self.store;
        let entries = log.as_ref().map(|log| log.entries.clone()).unwrap_or_default();
        let (values, position) = (disk.records(), disk.position());
        Nightly {
            backup: self.store.backup(),
            values,
            position,
            is_fenced: self.is_fenced,
            entries,
        }
    }

    fn restore(&mut self, backup: &[Vec<u8>]) {
        self.tell("a restore");
        self.store.restore(backup);
    }

    /// A lone node finds the mark of its loss. In a group the members' witnesses bring the doubt.
    fn lose(&mut self, loss: Loss, copy: Nightly) {
        self.tell(format!("the store is {}", loss.as_str()));
        self.is_fenced |= copy.is_fenced;
        let (rig, disk) = (&mut self.store, MemorySaved::from_iter(copy.values));
        // A real store is never at position 0, which stands for a loss that a running node has found.
        disk.apply((0..=copy.position).map(|_| (u64::MAX - 9, None)));
        disk.raise_ceiling(rig.disk.ceiling());
        rig.disk = Arc::new(disk);
        self.channels.iter_mut().for_each(Channel::handle_loss);
        match &mut rig.log {
            Some(log) => {
                log.entries = copy.entries;
                rig.start_again();
                rig.saved.accuse(loss, true);
                rig.vouch(false);
                self.is_fenced = false;
            }
            None => {
                rig.disk.set_loss(Some(loss));
                self.start();
            }
        }
    }

    /// Some values are lost, or go back to last night's.
    fn damage(&mut self, night: Nightly) {
        let mut copy = self.copy();
        let is_row = |key: &u64| Saved::is_watchers(key);
        let keys =
            Vec::from_iter(copy.values.keys().chain(night.values.keys()).copied().filter(is_row));
        for key in keys.into_iter().filter(|_| self.rng.random_bool(0.2)) {
            copy.values.remove(&key);
            copy.values.extend(night.values.get(&key).map(|value| (key, value.clone())));
        }
        copy.is_fenced |= night.is_fenced;
        copy.values.extend([SALVAGE_MARK]);
        self.lose(Loss::Damaged, copy);
    }

    fn form_group(&mut self) {
        self.tell("it forms a group");
        self.store.join_new_group();
        self.store.log().awaits_records = true;
        while self.store.saved.has_unlogged() {
            self.store.finish();
        }
        self.store.log().awaits_records = false;
        // A node that has had a loss hands all its closes over as held.
        if self.store.saved.incomplete().is_some() {
            self.channels.iter_mut().for_each(|channel| channel.is_owed = false);
            self.store.vouch(false);
            self.is_fenced = false;
        }
        self.night = None;
    }

    /// The old store is only out of reach, and runs on.
    fn stand_in(&mut self, backup: &[Vec<u8>]) {
        self.tell("a stand-in takes over");
        let mut rig = rig();
        (rig.audit, rig.now) = (None, self.store.now);
        rig.reorganize(0, &vec![Vec::new(); self.store.chain.tip().height as usize]);
        rig.change(WatchChange::fence());
        self.home = Some((std::mem::replace(&mut self.store, rig), true));
        self.channels.iter_mut().for_each(Channel::handle_loss);
        self.is_fenced = true;
        self.restore(backup);
    }

    fn return_home(&mut self) {
        let Some((home, is_running)) = self.home.take() else { return };
        self.tell("the old store returns");
        let stand_in = std::mem::replace(&mut self.store, home);
        self.store.now = self.store.now.max(stand_in.now);
        self.channels.iter_mut().for_each(|channel| channel.is_owed = false);
        (!is_running).then(|| self.store.start_in_doubt());
        self.rest();
        self.store.change(WatchChange::fence());
        self.is_fenced = true;
        self.restore(&stand_in.backup());
    }

    /// The operator stops any other store, and releases the closes only if none has been revoked.
    fn vouch(&mut self) {
        self.home.iter_mut().for_each(|(_, is_running)| *is_running = false);
        let is_latest = |channel: &Channel| {
            let funding = Some(channel.funding().outpoint);
            let query = ArmedQuery { funding, txid: None, viewer: None, start: 0, limit: 9 };
            let mut armed = self.store.saved.armed_page(query).unwrap().records.into_iter();
            armed.all(|(it, _)| it.memo.claim.unwrap().sequence >= channel.acknowledged)
        };
        let releases = self.channels.iter().all(is_latest) && self.rng.random();
        self.tell(format!("markcomplete, with release: {releases}"));
        self.store.vouch(releases);
        self.is_fenced = false;
    }
}
