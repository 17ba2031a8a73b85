//! Armed records and watches, from their calls to their ends.

mod deadlines;
mod endings;
mod forks;
mod former;
mod holds;
mod leaving;
mod loans;
mod losses;
mod merges;
mod model;
mod orders;
mod parents;
mod repeats;
mod restored;
mod restoring;
mod shown;
mod slots;
mod stamps;
mod telling;
mod waking;

use super::calls::lone;
use super::copies::rig;
use super::*;
use crate::PackageState::{Armed, Pooled};
use crate::{Arming, Import, Query, WatchChange};

fn cheat() -> Tx {
    spend(&[coin(0)], 500).outputs(2).build()
}

fn justice(fee_sat: u64) -> TxBuilder {
    spend(&[Utxo::of(&cheat(), 0)], fee_sat)
}

fn package(tx: &Tx) -> Arming {
    Arming {
        txs: vec![tx.clone()],
        ladder: None,
        funding: Some(coin(0).outpoint),
        rung_is_goal: false,
    }
}

/// Its rungs pay 1,000 to 20,000 sat.
fn ladder(rung: impl Fn(u64) -> TxBuilder, blocks: u32) -> Arming {
    let children = (1..=20).map(|number| rung(1_000 * number).build()).collect();
    Arming { txs: Vec::new(), ladder: Some((children, blocks)), funding: None, rung_is_goal: false }
}

fn watch() -> WatchChange {
    WatchChange::watch(vec![coin(0).outpoint])
}

fn unwatch() -> WatchChange {
    WatchChange::unwatch(vec![coin(0).outpoint])
}

fn disarm() -> WatchChange {
    WatchChange::disarm_channel(coin(0).outpoint)
}

fn lone_and_leader() -> [Rig; 2] {
    [rig(), Rig::leader()]
}

impl Rig {
    fn change_after(&mut self, after: Option<u64>, change: WatchChange) -> Reply {
        let routing = after.map(|after| Routing { after, is_parked: false });
        self.saved.handle_watch(CallId(0), change, routing);
        self.reply(CallId(0))
    }

    fn change(&mut self, change: WatchChange) {
        let reply = self.change_after(None, change);
        let is_done =
            matches!(reply, Reply::Watching(Ok(_)) | Reply::Abandoned(Ok(())) | Reply::Imported(_));
        assert!(is_done, "{reply:?}");
        self.finish();
    }

    fn arming(&self, arming: Arming) -> WatchChange {
        WatchChange::arm(arming.vet(&self.pool, &self.chain).unwrap().unwrap())
    }

    fn arm(&mut self, arming: Arming) {
        let armed = arming.vet(&self.pool, &self.chain).unwrap().unwrap();
        self.with(|saved, cx| saved.handle_arming(CallId(0), armed, Sequence::default(), cx));
        let reply = self.reply(CallId(0));
        assert!(matches!(reply, Reply::Watching(Ok(_))), "{reply:?}");
        self.finish();
    }

    /// Waits until what has fired is committed, and its row has gone.
    fn finish(&mut self) {
        (0..2).for_each(|_| if self.log.is_some() { self.commit() } else { self.settle() });
    }

    pub(super) fn backup(&self) -> Vec<Vec<u8>> {
        let mut snapshot = self.saved.snapshot();
        snapshot.sort();
        Self::bytes_of(&snapshot)
    }

    fn bytes_of(snapshot: &crate::Snapshot) -> Vec<Vec<u8>> {
        let read = |place| match snapshot.read_watches(place) {
            Some(rows) => rows.unwrap().bytes,
            None => snapshot.read(place).unwrap().export().unwrap().unwrap().bytes,
        };
        (0..snapshot.count()).map(read).collect()
    }

    pub(super) fn restore(&mut self, backup: &[Vec<u8>]) {
        for bytes in backup {
            match WatchChange::import(bytes) {
                Some(change) => self.change(change.unwrap()),
                None => _ = self.answer(Request::Import(Box::new(Import::decode(bytes).unwrap()))),
            }
        }
        self.finish();
    }

    /// How many outpoints are watched, and how many records armed.
    fn rows(&self) -> (usize, usize) {
        (self.saved.watch_stats().watched, self.saved.watch_stats().armed)
    }

    fn deadline(&mut self) -> u32 {
        self.finish();
        let listed = self.list(Query::default(), 9);
        let ladders = Vec::from_iter(listed.iter().filter_map(|listed| listed.ladder));
        assert_eq!(ladders.len(), 1);
        ladders[0].deadline_height
    }
}
