//! A row that is due is checked in the next slice, however many others are waiting.

use super::*;

/// More than a slice takes.
const CROWD: u32 = 1_500;

impl Rig {
    fn arm_all(&mut self, armings: impl Iterator<Item = Arming>) {
        for arming in armings {
            let change = self.arming(arming);
            self.saved.handle_watch(CallId(0), change, None);
        }
        self.settle();
    }

    fn fires_in_one_slice(&mut self, tx: &Tx) -> bool {
        self.with(Saved::handle_timeout);
        self.pool.contains(&tx.txid())
    }
}

fn timed(channel: u32, lock_time: u32) -> Arming {
    let close = spend(&[coin(channel)], 1_000).lock_time(lock_time).build();
    Arming { funding: Some(coin(channel).outpoint), ..package(&close) }
}

#[test]
fn a_timed_close_waits_for_no_walk_after_a_reorganization_or_a_start() {
    for restarts in [false, true] {
        let (mut rig, due) = (Rig { audit: None, ..rig() }, timed(0, 3));
        rig.arm_all((1..CROWD).map(|channel| timed(channel, 1_000)).chain([due.clone()]));
        rig.mine(&[]);
        if restarts {
            rig.restart();
        } else {
            rig.reorganize(1, &[vec![spend(&[coin(CROWD)], 500).build()]]);
        }
        rig.reorganize(0, &[Vec::new(), Vec::new()]);
        assert!(rig.fires_in_one_slice(&due.txs[0]), "restarts: {restarts}");
    }
}

#[test]
fn a_justice_waits_for_no_burial() {
    let mut rig = Rig { audit: None, ..rig() };
    rig.settings.keep_blocks = 2;
    rig.restart();
    let funding = spend(&[coin(1)], 500).build();
    let closed = Utxo::of(&funding, 0);
    rig.mine(&[&funding]);
    let old_state = |fee_sat: u32| {
        let state = spend(std::slice::from_ref(&closed), fee_sat.into()).build();
        let justice = spend(&[Utxo::of(&state, 0)], 500).build();
        Arming { funding: Some(closed.outpoint), ..package(&justice) }
    };
    let due = justice(1_000).build();
    rig.arm_all((1_000..1_000 + CROWD).map(old_state).chain([package(&due)]));
    rig.mine(&[&spend(std::slice::from_ref(&closed), 500).build()]);
    rig.restart();
    rig.mine(&[]);
    rig.reorganize(0, &[Vec::new(), vec![cheat()]]);
    rig.with(|saved, _| _ = saved.handle_skimmed(&[cheat()]));
    assert!(rig.fires_in_one_slice(&due));
    rig.settle();
    assert_eq!(rig.rows().1, 0);
}
