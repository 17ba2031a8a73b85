//! Of the states in one slot, only the latest fires, and only where that is sure.

use super::*;
use crate::{BadClaim, Claim, Incomplete, Loss, Memo};

const LOCK_HEIGHT: u32 = 2;

fn state(sequence: u64) -> Tx {
    spend(&[coin(0)], 9_000 - 1_000 * sequence).lock_time(LOCK_HEIGHT).build()
}

impl Rig {
    fn begin_claim(&mut self, sequence: u64) {
        // The ledger's rules have no slots.
        self.audit = None;
        let armed = package(&state(sequence)).vet(&self.pool, &self.chain).unwrap().unwrap();
        let claim = Some(Claim { slot: "close".parse().unwrap(), sequence });
        let sequence =
            Sequence { memo: Memo { claim, ..Memo::default() }.shared(), ..Sequence::default() };
        self.with(|saved, cx| saved.handle_arming(CallId(0), armed, sequence, cx));
    }

    fn claim(&mut self, sequence: u64) -> Reply {
        self.begin_claim(sequence);
        self.reply(CallId(0))
    }

    fn end_locks(&mut self) {
        (0..LOCK_HEIGHT).for_each(|_| self.mine(&[]));
        self.run_for(Duration::from_secs(5));
    }

    fn shown_states(&self) -> Vec<u64> {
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
fn a_node_that_may_have_lost_a_later_state_waits_for_its_operator() {
    let mut rig = rig();
    rig.claim(1);
    rig.saved.reconciler.incomplete = Some(Incomplete { loss: Loss::Replaced, position: 0 });
    rig.end_locks();
    assert!(rig.shown_states().is_empty());
    rig.saved.mark_complete();
    rig.settle();
    assert_eq!(rig.shown_states(), [1]);
}

#[test]
fn a_full_quota_takes_the_next_state_and_an_older_member_none() {
    let mut rig = rig();
    rig.claim(1);
    rig.settings.armed_quota_bytes = 1;
    rig.restart();
    assert!(matches!(rig.claim(2), Reply::Watching(Ok(_))));

    let mut rig = Rig::leader();
    rig.log().has_old_member = true;
    assert!(matches!(rig.claim(1), Reply::StorageFailed(_)));
}

#[test]
fn a_leader_refuses_the_next_state_a_block_before_the_old_one_is_due() {
    for mut rig in lone_and_leader() {
        rig.claim(1);
        rig.mine(&[]);
        assert_eq!(matches!(rig.claim(2), Reply::Misarmed(BadClaim::Fired(_))), rig.log.is_some());
    }
}
