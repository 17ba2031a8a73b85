//! A slot that has shown a state takes no later one, whatever becomes of that state's rows and records.

use super::slots::LOCK_HEIGHT;
use super::*;
use crate::BadClaim;

pub(super) fn commitment(sequence: u64) -> Tx {
    spend(&[coin(0)], 200 + sequence).build()
}

fn with_child(sequence: u64, fee_sat: u64, lock_height: u32) -> Vec<Tx> {
    let child = spend(&[Utxo::of(&commitment(sequence), 0), coin(1)], fee_sat);
    vec![commitment(sequence), child.lock_time(lock_height).build()]
}

pub(super) fn close(sequence: u64, lock_height: u32) -> Arming {
    Arming { txs: with_child(sequence, 1_000, lock_height), ..package(&commitment(sequence)) }
}

impl Rig {
    /// Why the slot refuses this arming, if it does.
    pub(super) fn fault_of(&mut self, arming: Arming, sequence: u64) -> Option<BadClaim> {
        self.begin_claim_by(arming, sequence);
        match self.reply(CallId(0)) {
            Reply::Misarmed(fault) => Some(fault),
            Reply::Watching(Ok(_)) => None,
            reply => panic!("{reply:?}"),
        }
    }

    pub(super) fn arm_close(&mut self, sequence: u64, lock_height: u32) {
        assert_eq!(self.fault_of(close(sequence, lock_height), sequence), None);
        self.finish();
    }

    fn send_early(&mut self, txs: Vec<Tx>) {
        let submission = Submission { txs, max_feerate: None, by_courier: true };
        let reply = self.answer(Request::Submit(submission));
        assert!(matches!(reply, Reply::Judged(Ok(_))), "{reply:?}");
        self.finish();
    }

    fn fire_first_state(&mut self) {
        self.arm_close(1, LOCK_HEIGHT);
        self.end_locks();
        self.finish();
        assert!(self.pool.contains(&commitment(1).txid()));
    }

    #[track_caller]
    fn assert_closed(&mut self) {
        assert_eq!(self.fault_of(close(2, 500), 2), Some(BadClaim::Shown(1)));
    }
}

#[test]
fn a_slot_stays_closed_however_often_its_state_is_bumped() {
    for mut rig in lone_and_leader() {
        rig.fire_first_state();
        (2..72).for_each(|bump| rig.send_early(with_child(1, 1_000 * bump, 0)));
        rig.start_again();
        rig.assert_closed();
    }
}

#[test]
fn a_slot_stays_closed_once_all_its_records_are_gone() {
    for is_early in [false, true] {
        for mut rig in lone_and_leader() {
            match is_early {
                true => {
                    rig.arm_close(1, 500);
                    rig.send_early(vec![commitment(1)]);
                }
                false => rig.fire_first_state(),
            }
            rig.answer(Request::Abandon(commitment(1).txid()));
            rig.finish();
            let mut marks = rig.backup();
            marks.retain(|bytes| WatchChange::import(bytes).is_some());
            let mut other = self::rig();
            other.audit = None;
            other.restore(&marks);
            other.assert_closed();
        }
    }
}

#[test]
fn a_disarming_at_any_moment_of_a_firing_frees_no_slot_whose_state_is_shown() {
    let mut outcomes = Vec::new();
    for disarmed_at in 0..8 {
        for mut rig in lone_and_leader() {
            rig.arm_close(1, 1);
            let mut is_shown = false;
            for step in 0..12 {
                (step == disarmed_at).then(|| rig.saved.handle_watch(CallId(9), disarm(), None));
                rig.with(Saved::handle_timeout);
                (step == 1).then(|| rig.reorganize(0, &[Vec::new()]));
                rig.now += Duration::from_millis(100);
                rig.with(Saved::handle_timeout);
                is_shown |= rig.pool.contains(&commitment(1).txid());
                match rig.log.as_ref().map(|log| log.tokens) {
                    Some(token) => {
                        rig.apply_entries();
                        rig.with(|saved, _| saved.handle_confirmed(token));
                    }
                    None => rig.sync(),
                }
            }
            rig.finish();
            rig.start_again();
            let is_taken = rig.fault_of(close(2, 500), 2).is_none();
            assert!(!(is_shown && is_taken), "{disarmed_at}");
            outcomes.push((is_shown, is_taken));
        }
    }
    assert!(outcomes.contains(&(true, false)) && outcomes.contains(&(false, true)));
}

#[test]
fn a_state_closes_its_slot_whether_it_is_sent_before_its_arming_or_after_its_disarming() {
    for sent_at in 0..3 {
        for is_by_peer in [false, true] {
            for mut rig in lone_and_leader() {
                let send = |rig: &mut Rig, step| match is_by_peer {
                    _ if step != sent_at => {}
                    true => assert!(rig.relay(&[&commitment(1)])),
                    false => rig.send_early(vec![commitment(1)]),
                };
                send(&mut rig, 0);
                rig.arm_close(1, 500);
                send(&mut rig, 1);
                rig.change(disarm());
                send(&mut rig, 2);
                (sent_at < 2).then(|| rig.start_again());
                rig.assert_closed();
            }
        }
    }
}

#[test]
fn a_state_that_only_passed_through_the_pool_closes_its_slot() {
    for mut rig in lone_and_leader() {
        rig.arm_close(1, 500);
        assert!(rig.relay(&[&commitment(1)]));
        rig.finish();
        rig.start_again();
        rig.assert_closed();
    }
}

#[test]
fn a_lone_node_marks_a_slot_before_it_fires_and_fires_even_if_it_cannot() {
    let mut rig = rig();
    rig.arm_close(1, 1);
    rig.reorganize(0, &[Vec::new()]);
    rig.with(Saved::handle_timeout);
    assert!(!rig.pool.contains(&commitment(1).txid()));
    rig.is_disk_full = true;
    rig.settle();
    assert!(rig.pool.contains(&commitment(1).txid()));
    rig.is_disk_full = false;
    rig.restart();
    rig.saved.handle_watch(CallId(9), disarm(), None);
    rig.with(|saved, cx| {
        cx.is_ready = false;
        saved.handle_timeout(cx);
    });
    rig.sync();
    rig.assert_closed();
}

#[test]
fn a_state_waits_for_its_mark_if_no_start_could_tell_that_it_has_fired() {
    let funding = spend(&[coin(2)], 500).build();
    let on_funding = spend(&[Utxo::of(&funding, 0)], 500).build();
    for is_in_doubt in [false, true] {
        let mut rig = rig();
        let shown = if is_in_doubt { commitment(1) } else { on_funding.clone() };
        if is_in_doubt {
            rig.arm_close(1, 1);
            rig.begin_claim_by(close(2, 500), 2);
            rig.with(Saved::handle_timeout);
            let write = rig.writes.pop_back().unwrap();
            let failure = Err(StorageError::InDoubt("read-only".into()));
            rig.with(|saved, cx| saved.handle_written(write.id, failure, cx));
        } else {
            assert_eq!(rig.fault_of(package(&on_funding), 1), None);
        }
        rig.is_disk_full = true;
        rig.relay(&[&funding]);
        rig.mine(&[]);
        assert!(!rig.pool.contains(&shown.txid()));
        rig.is_disk_full = false;
        rig.settle();
        assert!(rig.pool.contains(&shown.txid()));
        rig.restart();
        rig.assert_closed();
    }
}

#[test]
fn a_state_does_not_fire_while_a_slow_disk_writes_the_next() {
    let mut rig = rig();
    rig.arm_close(1, 1);
    rig.begin_claim_by(close(2, 500), 2);
    rig.with(Saved::handle_timeout);
    rig.reorganize(0, &[Vec::new()]);
    for _ in 0..20 {
        rig.now += Duration::from_millis(100);
        rig.with(Saved::handle_timeout);
    }
    assert!(matches!(rig.reply(CallId(0)), Reply::Watching(Ok(_))));
    assert!(!rig.pool.contains(&commitment(1).txid()));
}

#[test]
fn a_slot_stays_open_beside_a_public_fee_parent_and_after_a_disarming() {
    let fee_parent = spend(&[coin(1)], 500).build();
    for funding in [None, Some(coin(0).outpoint)] {
        for mut rig in lone_and_leader() {
            let arming = |sequence| {
                let coins = [Utxo::of(&commitment(sequence), 0), Utxo::of(&fee_parent, 0)];
                let child = spend(&coins, 1_000).lock_time(500).build();
                let txs = vec![fee_parent.clone(), commitment(sequence), child];
                Arming { txs, funding, ..close(sequence, 0) }
            };
            assert_eq!(rig.fault_of(arming(1), 1), None);
            rig.send_early(vec![fee_parent.clone()]);
            assert_eq!(rig.fault_of(arming(2), 2), None);
            rig.mine(&[&fee_parent]);
            assert_eq!(rig.fault_of(arming(3), 3), None);
            rig.answer(Request::Abandon(commitment(3).txid()));
            rig.finish();
            assert_eq!(rig.fault_of(arming(4), 4), None);
            // Its state still shows beside the next one.
            assert!(rig.relay(&[&commitment(4)]));
            assert_eq!(rig.fault_of(arming(5), 5), Some(BadClaim::Shown(4)));
        }
    }
}

#[test]
fn a_late_close_is_void_wherever_the_next_state_is_known() {
    for is_parked in [false, true] {
        for mut rig in lone_and_leader() {
            rig.arm_close(1, 500);
            let after = rig.saved.highest_index();
            rig.arm_close(2, 500);
            // Only the leader that judged an arming remembers that.
            rig.start_again();
            rig.finish();
            let is_parked = is_parked && rig.log.is_some();
            is_parked.then(|| rig.lead(false));
            let submit = |rig: &mut Rig, txs, after| {
                let request =
                    Request::Submit(Submission { txs, max_feerate: None, by_courier: true });
                let call = rig.route(request, after, is_parked);
                rig.reply(call)
            };
            let reply = submit(&mut rig, with_child(1, 5_000, 0), after);
            let Reply::Void { committed, .. } = reply else { panic!("{reply:?}") };
            assert!(!rig.pool.contains(&commitment(1).txid()));
            submit(&mut rig, with_child(2, 5_000, 0), committed);
            assert!(rig.pool.contains(&commitment(2).txid()));
        }
    }
}

#[test]
fn a_channel_has_closes_in_only_one_slot() {
    for mut rig in lone_and_leader() {
        rig.arm_close(1, 500);
        rig.begin_claim_in("other", close(2, 500), 2);
        assert!(matches!(rig.reply(CallId(0)), Reply::Misarmed(BadClaim::OtherSlot(_))));
        rig.answer(Request::Abandon(commitment(1).txid()));
        rig.finish();
        rig.begin_claim_in("other", close(2, 500), 2);
        assert!(matches!(rig.reply(CallId(0)), Reply::Watching(Ok(_))));
    }
}

#[test]
fn a_fired_state_and_its_bump_end_beside_a_higher_sequence_from_another_store() {
    let (mut fired, mut later) = (rig(), rig());
    fired.fire_first_state();
    let mut backups = vec![fired.backup()];
    fired.send_early(with_child(1, 5_000, 0));
    backups.push(fired.backup());
    later.arm_close(2, 500);
    for backup in &backups {
        for mut rig in lone_and_leader() {
            rig.arm_close(2, 500);
            rig.restore(backup);
            assert!(!rig.pool.contains(&commitment(1).txid()));
            assert_eq!(rig.state(&commitment(1)), None);
        }
    }
    fired.restore(&later.backup());
    assert_eq!(fired.state(&commitment(1)), None);
}
