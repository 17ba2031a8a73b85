//! A backup may have a row from before a repeat gave it a slot or a funding, and a row may outlast its first terms.

use super::*;
use crate::{ArmedQuery, BadClaim, Claim, Memo};

pub(super) fn state(number: u64) -> Tx {
    spend(&[coin(0)], 1_000 + number).lock_time(100).build()
}

pub(super) fn unnamed(tx: &Tx) -> Arming {
    Arming { funding: None, ..package(tx) }
}

impl Rig {
    pub(in crate::tests) fn arm_state(&mut self, arming: Arming, sequence: u64) {
        self.change(self.arming_in(arming, Some(("channel", sequence))));
    }

    pub(super) fn arming_in(&self, arming: Arming, slot: Option<(&str, u64)>) -> WatchChange {
        let mut armed = arming.vet(&self.pool, &self.chain).unwrap().unwrap();
        let claim = slot.map(|(slot, sequence)| Claim { slot: slot.parse().unwrap(), sequence });
        armed.annotate(Memo { claim, ..Memo::default() });
        WatchChange::arm(armed)
    }

    fn lose_armed_rows(&mut self) {
        let backup = self.backup();
        let mut snapshot = self.saved.snapshot();
        snapshot.sort();
        let is_armed = |place| snapshot.read_watches(place).unwrap().unwrap().armed.is_some();
        let kept = Vec::from_iter((0..backup.len()).filter(|place| !is_armed(*place)));
        let is_leader = self.log.is_some();
        *self =
            Self { now: self.now, audit: None, ..if is_leader { Self::leader() } else { rig() } };
        self.restore(&Vec::from_iter(kept.into_iter().map(|place| backup[place].clone())));
    }
}

fn rigs() -> [Rig; 2] {
    lone_and_leader().map(|rig| Rig { audit: None, ..rig })
}

#[test]
fn a_state_from_before_its_slot_stays_ended_in_a_restore_and_a_merge() {
    for (mut rig, mut other) in rigs().into_iter().zip(rigs()) {
        rig.arm(unnamed(&state(41)));
        let old = rig.backup();
        other.restore(&old);
        rig.arm_state(unnamed(&state(41)), 41);
        rig.restore(&old);
        assert_eq!((rig.rows().1, rig.state(&state(41))), (1, Some(Armed)));
        rig.arm_state(unnamed(&state(42)), 42);
        rig.restart();
        rig.restore(&old);
        other.restore(&rig.backup());
        for rig in [&mut rig, &mut other] {
            assert_eq!(rig.rows().1, 1);
            assert_eq!([41, 42].map(|it| rig.state(&state(it))), [None, Some(Armed)]);
        }
    }
}

#[test]
fn a_close_without_a_slot_is_not_restored_beside_a_later_state_of_its_channel() {
    for (mut old, mut new) in rigs().into_iter().zip(rigs()) {
        old.arm(unnamed(&state(41)));
        new.now = old.now + Duration::from_secs(60);
        new.arm_state(package(&state(42)), 42);
        new.restore(&old.backup());
        assert_eq!([41, 42].map(|it| new.state(&state(it))), [None, Some(Armed)]);
    }
}

#[test]
fn a_disarmed_record_from_before_its_funding_stays_ended_and_takes_no_other_with_it() {
    for tx in [state(41), justice(1_000).outputs(2).build()] {
        for mut rig in rigs() {
            let child = spend(&[Utxo::of(&tx, 0)], 1_000).build();
            rig.arm(Arming { txs: vec![tx.clone(), child.clone()], ..unnamed(&tx) });
            rig.arm(unnamed(&tx));
            let old = rig.backup();
            rig.arm(package(&tx));
            rig.change(disarm());
            assert_eq!(rig.rows().1, 1);
            rig.lose_armed_rows();
            rig.restore(&old);
            assert_eq!((rig.rows().1, rig.state(&child)), (1, Some(Armed)));
        }
    }
}

#[test]
fn a_justice_from_before_its_funding_is_restored_if_the_later_copy_is_lost() {
    for mut rig in rigs() {
        let justice = justice(1_000).build();
        rig.arm(unnamed(&justice));
        let old = rig.backup();
        rig.arm(package(&justice));
        rig.lose_armed_rows();
        rig.restore(&old);
        assert!(rig.relay(&[&cheat()]));
        rig.finish();
        assert_eq!(rig.state(&justice), Some(Pooled));
    }
}

#[test]
fn a_timed_close_from_before_its_funding_existed_stops_a_second() {
    let close = |fee_sat| package(&justice(fee_sat).lock_time(100).build());
    for mut rig in rigs() {
        rig.arm(close(1_000));
        assert!(rig.relay(&[&cheat()]));
        rig.mine(&[&cheat()]);
        let second = rig.arming(close(2_000));
        assert!(matches!(rig.change_after(None, second), Reply::Misarmed(BadClaim::Contested(..))));
    }
}

#[test]
fn an_abandoned_row_that_a_failed_write_has_left_is_not_listed_and_gets_its_tombstone() {
    let (mut rig, justice) = (Rig { audit: None, ..rig() }, justice(1_000).build());
    rig.arm(package(&justice));
    let old = rig.backup();
    let call = rig.call(Request::Abandon(justice.txid()));
    rig.sync();
    rig.is_disk_full = true;
    assert!(matches!(rig.reply(call), Reply::Abandoned(Ok(()))));
    let query = ArmedQuery { funding: None, txid: None, viewer: None, start: 0, limit: 9 };
    assert_eq!((rig.rows().1, rig.saved.armed_page(query).unwrap().records.len()), (1, 0));

    rig.is_disk_full = false;
    rig.settle();
    let rows = rig.backup().into_iter().filter(|bytes| WatchChange::import(bytes).is_some());
    let mut other = Rig { audit: None, ..super::rig() };
    other.restore(&Vec::from_iter(rows.chain(old)));
    assert_eq!(other.rows().1, 0);
}
