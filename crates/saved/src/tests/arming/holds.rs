//! A store that may be out of date publishes no close, and says so.

use super::shown::{close, commitment};
use super::slots::LOCK_HEIGHT;
use super::*;
use crate::{BadClaim, DOUBT_MARK, Hazard, Loss, RiskQuery};

impl Rig {
    pub(super) fn begin_vouching(&mut self, releases: bool) {
        self.saved.vouch(CallId(0), releases, self.now);
    }

    /// Does what `markcomplete` does.
    pub(super) fn vouch(&mut self, releases: bool) {
        self.begin_vouching(releases);
        self.finish();
        assert!(matches!(self.replies.remove(&CallId(0)), Some(Reply::Watching(Ok(_)))));
        self.saved.mark_complete();
        self.disk.set_loss(None);
    }

    /// Does what `ferro node --doubt` does.
    pub(super) fn start_in_doubt(&mut self) {
        self.disk.apply([(DOUBT_MARK.0, Some(DOUBT_MARK.1))]);
        self.start_again();
    }

    fn start_after(&mut self, loss: Loss) {
        self.disk.set_loss(Some(loss));
        self.restart();
    }

    /// The first txid of each record that `listatrisk` gives as held, read one at a time.
    pub(super) fn held(&mut self) -> Vec<Txid> {
        let (mut query, mut held) = (RiskQuery { after: None, limit: 1, viewer: None }, Vec::new());
        loop {
            let page = self.with(|saved, cx| saved.at_risk(query, cx)).unwrap();
            let records = page.records.iter().filter(|it| it.warning.hazard == Hazard::Held);
            held.extend(records.map(|it| it.txids[0]));
            query.after = page.next;
            if page.next.is_none() {
                assert_eq!(page.stats.held, held.len() as u64);
                return held;
            }
        }
    }

    /// This rig scans no blocks, and a start checks every row.
    fn mine_and_look(&mut self, txs: &[&Tx]) {
        self.mine(txs);
        self.start_again();
        self.finish();
    }

    fn fires_first_state(&mut self) -> bool {
        self.end_locks();
        self.finish();
        self.pool.contains(&commitment(1).txid())
    }
}

fn backup_of(arm: impl FnOnce(&mut Rig)) -> Vec<Vec<u8>> {
    let mut rig = rig();
    arm(&mut rig);
    rig.backup()
}

/// Stores that have state 1, each in doubt for another reason.
fn doubted_stores() -> Vec<Rig> {
    let backup = backup_of(|rig| rig.arm_close(1, LOCK_HEIGHT));
    let mut rigs = Vec::new();
    for (mut restored, mut doubted) in lone_and_leader().into_iter().zip(lone_and_leader()) {
        restored.audit = None;
        restored.restore(&backup);
        doubted.arm_close(1, LOCK_HEIGHT);
        doubted.start_in_doubt();
        rigs.extend([restored, doubted]);
    }
    for loss in [Loss::Damaged, Loss::Replaced] {
        let mut rig = rig();
        rig.arm_close(1, LOCK_HEIGHT);
        rig.start_after(loss);
        rigs.push(rig);
    }
    rigs
}

#[test]
fn a_doubted_close_is_held_and_listed_until_the_operator_releases_it() {
    for mut rig in doubted_stores() {
        rig.finish();
        assert_eq!(rig.held(), [commitment(1).txid()]);
        rig.vouch(false);
        rig.start_again();
        assert!(!rig.fires_first_state());
        assert_eq!(rig.held(), [commitment(1).txid()]);
        rig.vouch(true);
        assert!(rig.fires_first_state());
        assert_eq!(rig.held(), []);
    }
}

#[test]
fn a_close_that_is_armed_again_fires_after_any_restart() {
    for mut rig in doubted_stores() {
        rig.finish();
        rig.arm_close(1, LOCK_HEIGHT);
        rig.start_again();
        assert!(rig.fires_first_state());
    }
}

#[test]
fn a_held_state_that_is_due_refuses_the_next_until_it_is_abandoned() {
    for mut rig in doubted_stores() {
        assert!(!rig.fires_first_state());
        assert!(matches!(rig.fault_of(close(2, 500), 2), Some(BadClaim::Held(_))));
        rig.answer(Request::Abandon(commitment(1).txid()));
        rig.finish();
        rig.arm_close(2, 500);
        assert_eq!(rig.held(), []);
    }
}

#[test]
fn a_restore_holds_a_close_without_a_slot_but_no_justice_and_no_claim() {
    let claim = spend(&[Utxo::of(&commitment(1), 0)], 1_000).lock_time(LOCK_HEIGHT).build();
    let other_cheat = spend(&[coin(5)], 500).build();
    let justice = spend(&[Utxo::of(&other_cheat, 0)], 1_000).build();
    let backup = backup_of(|rig| {
        rig.arm(Arming { txs: vec![commitment(1), claim.clone()], ..package(&claim) });
        rig.arm(Arming { funding: Some(coin(5).outpoint), ..package(&justice) });
    });
    for mut rig in lone_and_leader() {
        rig.restore(&backup);
        rig.mine_and_look(&[&other_cheat]);
        assert!(!rig.fires_first_state());
        assert!(rig.pool.contains(&justice.txid()));
        rig.mine_and_look(&[&commitment(1)]);
        assert!(rig.pool.contains(&claim.txid()));
        assert_eq!(rig.held(), []);
    }
}

#[test]
fn a_held_close_ends_once_another_spend_of_its_funding_is_buried() {
    for mut rig in doubted_stores() {
        rig.finish();
        rig.mine_and_look(&[&commitment(2)]);
        assert_eq!(rig.held(), []);
        rig.reorganize(1, &[Vec::new(), Vec::new()]);
        rig.start_again();
        assert!(!rig.fires_first_state());
        rig.mine_and_look(&[&commitment(2)]);
        rig.reorganize(0, &vec![Vec::new(); rig.settings.keep_blocks as usize]);
        rig.finish();
        assert_eq!(rig.rows(), (0, 0));
    }
}

#[test]
fn the_mark_of_a_loss_stays_until_its_doubt_is_written() {
    let mut rig = rig();
    rig.arm_close(1, LOCK_HEIGHT);
    rig.start_after(Loss::Damaged);
    rig.is_disk_full = true;
    rig.begin_vouching(false);
    assert!(!rig.fires_first_state());
    assert!(matches!(rig.replies.remove(&CallId(0)), Some(Reply::InDoubt(_))));
}

#[test]
fn a_close_is_held_whichever_value_a_salvage_has_taken_back() {
    let mut first = rig();
    first.change(watch());
    let before = first.disk.records();
    first.arm_close(1, LOCK_HEIGHT);
    for earlier in before {
        let mut rig = rig();
        (rig.audit, rig.now) = (None, first.now);
        rig.disk.apply(
            first.disk.records().into_iter().chain([earlier]).map(|(key, it)| (key, Some(it))),
        );
        rig.start_after(Loss::Damaged);
        rig.vouch(false);
        assert!(!rig.fires_first_state());
    }
}

#[test]
fn a_hand_over_holds_only_what_its_member_held() {
    let other = spend(&[coin(7)], 500).lock_time(500).build();
    let restored =
        backup_of(|rig| rig.arm(Arming { funding: Some(coin(7).outpoint), ..package(&other) }));
    for is_held in [false, true] {
        let (mut member, mut leader) = (rig(), Rig::leader());
        member.arm_close(1, LOCK_HEIGHT);
        is_held.then(|| member.start_in_doubt());
        member.restore(&restored);
        member.join_new_group();
        member.lead(false);
        (member.log().has_other_leader, leader.audit) = (true, None);
        // Tombstones, held closes and the others go in notes of their own.
        for _ in 0..2 {
            member.run_for(Duration::from_millis(300));
            leader.take_notes_of(&mut member);
            leader.commit();
            member.log().entries.clone_from(&leader.log().entries);
            member.apply_entries();
        }
        leader.adopt_from(&mut member);
        assert_eq!(leader.fires_first_state(), !is_held);
        assert!(leader.held().contains(&other.txid()));
    }
}

#[test]
fn one_doubted_member_holds_its_whole_group() {
    let (mut leader, mut member) = (Rig::leader(), Rig::leader());
    leader.arm_close(1, LOCK_HEIGHT);
    member.log().entries.clone_from(&leader.log().entries);
    member.audit = None;
    member.finish();
    member.start_in_doubt();
    member.lead(false);
    member.log().has_other_leader = true;
    assert!(member.saved.has_unlogged());
    leader.adopt_from(&mut member);
    assert!(!leader.fires_first_state());
}

#[test]
fn a_stand_in_takes_no_new_state_until_the_operator_has_spoken() {
    let backup = backup_of(|rig| rig.arm_close(1, 500));
    for mut rig in lone_and_leader() {
        rig.audit = None;
        rig.change(WatchChange::fence());
        rig.restore(&backup);
        rig.start_again();
        assert_eq!(rig.fault_of(close(2, 500), 2), Some(BadClaim::Fenced));
        rig.arm_close(1, 500);
        rig.arm(package(&justice(900).build()));
        rig.vouch(false);
        rig.arm_close(2, 500);
    }
}

#[test]
fn a_stand_in_that_forms_a_group_still_takes_no_new_state() {
    for backup in [backup_of(|rig| rig.arm_close(1, 500)), Vec::new()] {
        let mut rig = rig();
        rig.audit = None;
        rig.change(WatchChange::fence());
        rig.restore(&backup);
        rig.join_new_group();
        rig.log().awaits_records = true;
        while rig.saved.has_unlogged() {
            rig.finish();
        }
        rig.log().awaits_records = false;
        assert_eq!(rig.fault_of(close(2, 500), 2), Some(BadClaim::Fenced));
        rig.vouch(false);
        rig.start_again();
        rig.finish();
        rig.arm_close(2, 500);
    }
}

#[test]
fn a_group_with_a_member_of_the_release_before_logs_no_hold() {
    let backup = backup_of(|rig| rig.arm_close(1, 500));
    let mut rig = Rig::leader();
    rig.log().has_third_format = true;
    let reply = rig.change_after(None, WatchChange::import(&backup[1]).unwrap().unwrap());
    assert!(matches!(reply, Reply::StorageFailed(_)), "{reply:?}");
    assert_eq!(rig.rows(), (0, 0));
    rig.arm_close(1, LOCK_HEIGHT);
    assert!(rig.fires_first_state());
}

#[test]
fn a_close_that_gets_no_clearance_is_listed_too() {
    let mut rig = Rig::leader();
    rig.arm_close(1, LOCK_HEIGHT);
    rig.lead(false);
    assert!(!rig.fires_first_state());
    assert_eq!(rig.held(), [commitment(1).txid()]);
    rig.lead(true);
    assert!(rig.fires_first_state());
    assert_eq!(rig.held(), []);
}

#[test]
fn damage_before_a_close_spares_it_unless_it_was_imported() {
    let backup = backup_of(|rig| rig.arm_close(1, LOCK_HEIGHT));
    for is_imported in [false, true] {
        let mut rig = rig();
        rig.submit(&[&spend(&[coin(7)], 500).build()]).unwrap();
        if is_imported {
            rig.restore(&backup)
        } else {
            rig.arm_close(1, LOCK_HEIGHT)
        }
        // The damage has taken the hold, which is the row of kind 9.
        let is_hold = |(key, row): &(u64, Vec<u8>)| key >> 32 == 1 << 30 && row[17] & 0xf == 9;
        let holds = Vec::from_iter(rig.disk.records().into_iter().filter(is_hold));
        assert_eq!(holds.len(), usize::from(is_imported));
        rig.disk.apply(holds.into_iter().map(|(key, _)| (key, None)));
        rig.disk.set_damage(1);
        rig.restart();
        assert_eq!(rig.fires_first_state(), !is_imported);
    }
}
