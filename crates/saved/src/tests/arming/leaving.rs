//! A disarming leaves every justice that a client may have seen fire.

use super::*;
use crate::StatusQuery;

fn the_justice() -> Tx {
    justice(3_000).build()
}

impl Rig {
    /// Has the armed justice fire, and finishes no write.
    fn fire_justice(&mut self) {
        self.arm(package(&the_justice()));
        self.reorganize(0, &[vec![cheat()]]);
        self.scan_and_wake();
        assert!(self.pool.contains(&the_justice().txid()));
    }

    fn scan_and_wake(&mut self) {
        self.with(|saved, _| _ = saved.handle_skimmed(&[cheat()]));
        self.with(Saved::handle_timeout);
    }

    fn is_status_held(&mut self) -> bool {
        let txid = the_justice().txid();
        self.with(|saved, cx| {
            let answer = saved.status(txid, cx).unwrap().unwrap();
            saved.hold_query(StatusQuery::new(CallId(9), txid, None), &answer, cx.clock.now)
        })
    }

    /// Loses its power right after the write of a disarming.
    fn disarm_and_die(&mut self) {
        self.saved.handle_watch(CallId(7), disarm(), None);
        self.with(Saved::handle_timeout);
        let write = self.writes.iter().find(|write| write.is_ending).unwrap();
        self.disk.apply(write.changes.clone());
        self.restart();
        self.settle();
    }

    /// Has no more than this one's entries.
    fn successor(&mut self) -> Self {
        let mut next = Self { audit: None, now: self.now, ..Self::leader() };
        next.log().entries.clone_from(&self.log().entries);
        next.commit();
        next
    }
}

#[test]
fn a_firing_is_told_once_it_is_durable() {
    for mut rig in lone_and_leader() {
        rig.fire_justice();
        if rig.log.is_some() {
            rig.sync();
        }
        assert!(rig.is_status_held() && rig.story().is_empty());
        if rig.log.is_some() {
            rig.commit()
        } else {
            rig.settle()
        }
        assert_eq!(rig.saved.release_queries(true, rig.now).len(), 1);
        assert!(!rig.is_status_held() && rig.story()[0] == "saved");
    }
}

#[test]
fn a_firing_is_told_at_once_if_the_node_cannot_make_it_durable() {
    for mut rig in lone_and_leader() {
        rig.fire_justice();
        match rig.log {
            Some(_) => rig.lead(false),
            None => rig.is_disk_full = true,
        }
        rig.sync();
        assert!(!rig.is_status_held() && rig.story() == ["saved"]);
    }
}

#[test]
fn a_disarming_writes_the_firing_that_a_failed_write_has_left() {
    let mut rig = rig();
    rig.fire_justice();
    rig.is_disk_full = true;
    rig.sync();
    rig.is_disk_full = false;
    rig.disarm_and_die();
    assert_eq!((rig.rows().1, rig.state(&the_justice())), (0, Some(Pooled)));
}

#[test]
fn a_disarming_after_a_start_leaves_a_justice_that_has_yet_to_fire_again() {
    let mut rig = rig();
    rig.fire_justice();
    rig.restart();
    rig.saved.handle_watch(CallId(7), disarm(), None);
    rig.with(|saved, cx| {
        cx.is_ready = false;
        saved.handle_timeout(cx);
    });
    rig.settle();
    assert!(matches!(rig.replies[&CallId(7)], Reply::Abandoned(Ok(()))));
    rig.restart();
    rig.settle();
    assert_eq!((rig.rows().1, rig.state(&the_justice())), (0, Some(Pooled)));
}

#[test]
fn a_sole_survivor_keeps_only_the_justice_that_it_fired_before_the_disarming() {
    let close = spend(&[Utxo::of(&cheat(), 0)], 3_000).outputs(2).build();
    let of_channel = Arming { funding: Some(Utxo::of(&cheat(), 0).outpoint), ..package(&close) };
    let cases =
        [(package(&the_justice()), true), (package(&the_justice()), false), (of_channel, true)];
    for ((arming, fires_first), stays) in cases.into_iter().zip([true, false, false]) {
        let (tx, funding) = (arming.txs[0].clone(), arming.funding.unwrap());
        let mut survivor = Rig { audit: None, ..Rig::leader() };
        survivor.arm(arming);
        let mut next = survivor.successor();
        survivor.lead(false);
        let hour = Duration::from_secs(3_600);
        *(if fires_first { &mut next.skew } else { &mut survivor.skew }) = hour;
        survivor.reorganize(0, &[vec![cheat()]]);
        survivor.scan_and_wake();
        survivor.settle();
        assert_eq!(survivor.state(&tx), Some(Pooled));

        next.change(WatchChange::disarm_channel(funding));
        next.mine(&[&cheat()]);
        survivor.log().has_other_leader = true;
        next.adopt_from(&mut survivor);
        for rig in [&mut next, &mut survivor] {
            assert_eq!(rig.state(&tx), stays.then_some(Pooled));
        }
    }
}
