//! Of the states in one slot, only the latest fires, and only where that is sure.

use super::*;
use crate::{BadClaim, Claim, Log, Memo};

pub(super) const LOCK_HEIGHT: u32 = 2;

pub(super) fn state(sequence: u64) -> Tx {
    spend(&[coin(0)], 9_000 - 1_000 * sequence).lock_time(LOCK_HEIGHT).build()
}

impl Rig {
    pub(super) fn begin_claim(&mut self, sequence: u64) {
        self.begin_claim_of(&state(sequence), sequence);
    }

    fn begin_claim_of(&mut self, tx: &Tx, sequence: u64) {
        self.begin_claim_by(package(tx), sequence);
    }

    pub(super) fn begin_claim_by(&mut self, arming: Arming, sequence: u64) {
        self.begin_claim_in("close", arming, sequence);
    }

    pub(super) fn begin_claim_in(&mut self, slot: &str, arming: Arming, sequence: u64) {
        // The ledger's rules have no slots.
        self.audit = None;
        let armed = arming.vet(&self.pool, &self.chain).unwrap().unwrap();
        let claim = Some(Claim { slot: slot.parse().unwrap(), sequence });
        let sequence =
            Sequence { memo: Memo { claim, ..Memo::default() }.shared(), ..Sequence::default() };
        self.with(|saved, cx| saved.handle_arming(CallId(0), armed, sequence, cx));
    }

    pub(super) fn claim(&mut self, sequence: u64) -> Reply {
        self.begin_claim(sequence);
        self.reply(CallId(0))
    }

    pub(super) fn end_locks(&mut self) {
        (0..LOCK_HEIGHT).for_each(|_| self.mine(&[]));
        self.run_for(Duration::from_secs(5));
    }

    pub(super) fn shown_states(&self) -> Vec<u64> {
        (0..9).filter(|sequence| self.pool.contains(&state(*sequence).txid())).collect()
    }
}

#[test]
fn backups_of_any_moments_in_any_order_leave_the_latest_state() {
    let mut first = rig();
    let backups = [1, 2, 3].map(|sequence| {
        first.claim(sequence);
        first.backup()
    });
    for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0], [0, 2, 1]] {
        for mut rig in lone_and_leader() {
            rig.audit = None;
            order.into_iter().for_each(|at| rig.restore(&backups[at]));
            assert_eq!(rig.rows(), (0, 1), "{order:?}");
            assert!(matches!(rig.claim(2), Reply::Misarmed(BadClaim::Lower(3))));
            rig.vouch(true);
            rig.end_locks();
            rig.finish();
            assert_eq!(rig.shown_states(), [3], "{order:?}");
        }
    }
}

#[test]
fn a_leader_fires_a_slot_only_once_a_majority_has_confirmed_it() {
    let mut rig = Rig::leader();
    rig.claim(1);
    rig.commit();
    rig.end_locks();
    assert!(rig.shown_states().is_empty());
    rig.lead(false);
    rig.commit();
    assert!(rig.shown_states().is_empty());
    rig.lead(true);
    rig.finish();
    assert_eq!(rig.shown_states(), [1]);
}

#[test]
fn a_state_does_not_fire_while_its_successor_is_being_committed() {
    let mut rig = Rig::leader();
    rig.claim(1);
    rig.begin_claim(2);
    rig.run_for(Duration::from_millis(10));
    (0..LOCK_HEIGHT).for_each(|_| rig.mine(&[]));
    for _ in 0..3 {
        rig.run_for(Duration::from_millis(150));
        let token = rig.log().tokens;
        rig.with(|saved, _| saved.handle_confirmed(token));
    }
    assert!(rig.shown_states().is_empty());
    // The blocks have outlasted the call's patience, but its entry is still committed.
    assert!(matches!(rig.reply(CallId(0)), Reply::Undecided));
    rig.finish();
    assert_eq!(rig.shown_states(), [2]);
}

#[test]
fn a_full_quota_takes_the_next_state() {
    let mut rig = rig();
    rig.claim(1);
    rig.settings.armed_quota_bytes = 1;
    rig.restart();
    assert!(matches!(rig.claim(2), Reply::Watching(Ok(_))));
}

#[test]
fn a_leader_shows_no_state_until_its_release_is_committed() {
    let mut rig = Rig::leader();
    rig.claim(1);
    rig.commit();
    rig.end_locks();
    for _ in 0..5 {
        let token = rig.log().tokens;
        rig.with(|saved, _| saved.handle_confirmed(token));
        rig.run_for(Duration::from_millis(150));
    }
    assert!(rig.shown_states().is_empty());
    assert_eq!(rig.log().unapplied().len(), 1);
    rig.finish();
    assert_eq!(rig.shown_states(), [1]);
}

#[test]
fn a_successor_that_lacks_any_blocks_refuses_the_state_after_a_public_one() {
    for (blocks, is_by_time) in [(1, false), (2, false), (9, false), (1, true), (9, true)] {
        let (mut old, mut new) = (Rig::leader(), Rig::leader());
        let seconds = (blocks - 1) * MemoryView::BLOCK_INTERVAL_S;
        let lock = if is_by_time { old.chain.tip().median_time + seconds } else { blocks };
        let first = spend(&[coin(0)], 8_000).lock_time(lock).build();
        old.begin_claim_of(&first, 1);
        old.reply(CallId(0));
        (0..blocks).for_each(|_| old.mine(&[]));
        // The successor has only what was committed before the state was shown.
        for _ in 0..20 {
            old.apply_entries();
            new.log().entries.clone_from(&old.log().entries);
            if new.log().entries.len() > 1 {
                break;
            }
            assert!(!old.pool.contains(&first.txid()));
            old.run_for(Duration::from_millis(100));
        }
        old.finish();
        assert!(old.pool.contains(&first.txid()));
        new.audit = None;
        new.apply_entries();
        new.settle();
        new.restart();
        new.lead(true);
        assert!(matches!(new.claim(2), Reply::Misarmed(BadClaim::Shown(_))), "{blocks}");
        assert!(!new.pool.contains(&first.txid()));
        new.answer(Request::Abandon(first.txid()));
        new.finish();
        assert!(matches!(new.claim(2), Reply::Misarmed(BadClaim::Shown(1))));
    }
}

#[test]
fn the_next_state_is_taken_until_the_old_one_is_due() {
    for mut rig in lone_and_leader() {
        rig.claim(1);
        rig.mine(&[]);
        assert!(matches!(rig.claim(2), Reply::Watching(Ok(_))));
        rig.mine(&[]);
        assert!(matches!(rig.claim(3), Reply::Misarmed(BadClaim::Shown(_))));
    }
}

#[test]
fn the_next_state_is_refused_once_its_wallet_has_submitted_the_old_one() {
    let commitment = spend(&[coin(0)], 200).build();
    let child = |fee_coin, fee_sat| spend(&[Utxo::of(&commitment, 0), coin(fee_coin)], fee_sat);
    // With the other fee coin the armed row stays.
    for (fee_coin, is_armed_first) in [(1, true), (2, true), (2, false)] {
        for mut rig in lone_and_leader() {
            let close = |rig: &mut Rig, fee_sat| {
                let txs = vec![commitment.clone(), child(fee_coin, fee_sat).build()];
                rig.answer(Request::Submit(Submission {
                    txs,
                    max_feerate: None,
                    by_courier: true,
                }));
                rig.finish();
            };
            (!is_armed_first).then(|| close(&mut rig, 2_000));
            let txs = vec![commitment.clone(), child(1, 1_000).lock_time(50).build()];
            rig.begin_claim_by(Arming { txs, ..package(&commitment) }, 1);
            assert!(matches!(rig.reply(CallId(0)), Reply::Watching(Ok(_))));
            for fee_sat in [3_000, 9_000] {
                is_armed_first.then(|| close(&mut rig, fee_sat));
                assert!(matches!(rig.claim(2), Reply::Misarmed(BadClaim::Shown(_))), "{fee_coin}");
            }
            rig.answer(Request::Abandon(commitment.txid()));
            rig.finish();
            assert!(matches!(rig.claim(2), Reply::Misarmed(BadClaim::Shown(1))), "{fee_coin}");
        }
    }
}
