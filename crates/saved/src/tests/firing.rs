//! An armed record becomes an ordinary one.

use ferro_pool::Reason;

use super::copies::rig;
use super::*;
use crate::PackageState::{Pooled, Waiting};
use crate::calls::firing::Standing;
use crate::record::{CountStart, Fired, Fuse};
use crate::{Arming, Query, WatchChange};

fn cheat() -> Tx {
    spend(&[coin(0)], 500).outputs(2).build()
}

fn justice(fee_sat: u64) -> TxBuilder {
    spend(&[Utxo::of(&cheat(), 0)], fee_sat)
}

fn package(tx: &Tx, armed_at: u64) -> Fired {
    let fuse = Fuse { armed_at: Timestamp(armed_at), ..Fuse::default() };
    Fired { txs: vec![tx.clone()], fuse, ..Fired::default() }
}

impl Rig {
    fn fire(&mut self, fired: Fired) {
        self.with(|saved, cx| saved.calls.fire(fired, &mut saved.reconciler, cx)).unwrap();
    }

    fn is_settled(&mut self, fired: &Fired) -> bool {
        self.with(|saved, cx| fired.standing(&saved.reconciler, cx))
            .is_ok_and(|standing| matches!(standing, Standing::Settled | Standing::Ended(_)))
    }
}

#[test]
fn it_is_pooled_without_a_leader_a_write_or_any_quota_and_settles_once_it_is_committed() {
    let tx = justice(2_000).build();
    for mut rig in [rig(), Rig::leader()] {
        let is_member = rig.log.is_some();
        rig.settings.quota_bytes = 0;
        rig.restart();
        is_member.then(|| rig.lead(false));
        assert!(rig.relay(&[&cheat()]));
        (0..2).for_each(|_| rig.fire(package(&tx, 0)));
        assert!(rig.pool.contains(&tx.txid()) && !rig.is_settled(&package(&tx, 0)));
        rig.is_disk_full = true;
        rig.with(Saved::handle_timeout);
        rig.sync();
        rig.is_disk_full = false;
        assert_eq!(rig.story(), ["saved"]);
        if is_member {
            rig.lead(true);
            assert_eq!(rig.state(&tx), Some(Pooled));
            rig.commit();
        }
        rig.settle();
        assert!(rig.is_settled(&package(&tx, 0)));
        rig.restart();
        rig.settle();
        assert_eq!((rig.state(&tx), rig.summary().len()), (Some(Pooled), 1));
        assert!(rig.saved.stats().open_bytes == 0 && rig.saved.stats().fired_bytes > 0);
    }
}

#[test]
fn one_that_proves_invalid_says_so_and_ends_no_valid_record_even_in_a_restore() {
    let (valid, forged) = (justice(2_000).build(), justice(9_000).bad_signature().build());
    for mut home in [rig(), Rig::leader()] {
        let call = home.send(&[&cheat(), &valid]);
        home.reply(call);
        home.fire(package(&forged, home.now.as_micros()));
        if home.log.is_some() {
            home.commit()
        } else {
            home.run_for(Duration::ZERO)
        }
        let status = home.status(forged.txid()).unwrap();
        assert_eq!(status.state, Waiting);
        assert!(status.refusal.is_some_and(
            |refusal| !refusal.reason.is_fee() && refusal.reason != Reason::Unverified
        ));
        assert!(home.story().contains(&"waiting"));
        let mut restored = rig();
        restored.import_all(&home.exports());
        assert_eq!([&mut home, &mut restored].map(|rig| rig.state(&valid)), [Some(Pooled); 2]);
    }
}

#[test]
fn it_does_not_fire_again_after_its_wallet_has_bumped_it() {
    let (mut rig, tx) = (rig(), justice(2_000).build());
    rig.mine(&[&cheat()]);
    rig.fire(package(&tx, 0));
    rig.answer(calls::lone(&justice(9_000).build()));
    rig.restart();
    rig.fire(package(&tx, 0));
    assert!(rig.state(&tx).is_none() && rig.is_settled(&package(&tx, 0)));
}

#[test]
fn an_arming_and_an_abandonment_at_once_leave_a_record_that_fires_or_none() {
    let tx = justice(2_000).build();
    for is_armed_last in [false, true] {
        for mut rig in [rig(), Rig::leader()] {
            let arming =
                Arming { txs: vec![tx.clone()], ladder: None, funding: None, rung_is_goal: false };
            let armed = arming.vet(&rig.pool, &rig.chain).unwrap().unwrap();
            let abandon = |rig: &mut Rig| rig.route(Request::Abandon(tx.txid()), 9, false);
            rig.send(&[&spend(&[coin(5)], 500).build()]);
            let early = is_armed_last.then(|| abandon(&mut rig));
            rig.saved.handle_watch(CallId(0), WatchChange::arm(armed.clone()), None);
            let abandonment = early.unwrap_or_else(|| abandon(&mut rig));
            assert!(matches!(rig.reply(abandonment), Reply::Abandoned(Ok(()))));
            assert_eq!(rig.state(&tx), is_armed_last.then_some(PackageState::Armed));
            let routing = Some(Routing { after: 0, is_parked: false });
            rig.saved.handle_watch(CallId(0), crate::WatchChange::arm(armed.clone()), routing);
            let late = rig.reply(CallId(0));
            assert!(matches!(late, Reply::Void { has_ended: true, .. }));
            assert!(rig.relay(&[&cheat()]));
            rig.settle();
            rig.log.is_some().then(|| rig.commit());
            assert_eq!(rig.state(&tx), is_armed_last.then_some(Pooled));
        }
    }
}

#[test]
fn a_ladder_s_deadline_follows_its_parent_through_restarts_and_reorganizations() {
    let mut rig = rig();
    let children = Vec::from_iter((1..=20).map(|rung| justice(1_000 * rung).build()));
    let position = |rig: &mut Rig| {
        rig.restart();
        rig.settle();
        let ladder = rig.list(Query::default(), 1)[0].ladder.unwrap();
        (ladder.deadline_height, ladder.rung == 19)
    };
    assert!(rig.relay(&[&cheat()]));
    let start = CountStart { parents: [cheat().txid()].into(), ..CountStart::default() };
    let fuse = Fuse { start, blocks: 4, ..Fuse::default() };
    rig.fire(Fired { children, fuse, ..Fired::default() });
    (0..5).for_each(|_| rig.mine(&[]));
    assert_eq!(position(&mut rig), (10, false));
    rig.mine(&[&cheat()]);
    rig.mine(&[]);
    assert_eq!(position(&mut rig), (10, false));
    rig.reorganize(2, &[Vec::new(), Vec::new(), vec![cheat()]]);
    assert_eq!(position(&mut rig), (12, false));
    (0..2).for_each(|_| rig.mine(&[]));
    assert_eq!(position(&mut rig), (12, true));
}

#[test]
fn one_with_real_signatures_is_still_new_to_the_courier_once_they_are_verified() {
    let (mut rig, cheat) = (rig(), spend(&[coin(0)], 500).ecdsa().build());
    let tx = spend(&[Utxo::of(&cheat, 0)], 2_000).ecdsa().build();
    rig.fire(Fired { txs: vec![cheat, tx.clone()], ..package(&tx, 0) });
    let (token, check) = rig.saved.poll_check().unwrap();
    rig.pool.note_verified(&check.run());
    rig.with(|saved, cx| saved.handle_verified(token, cx));
    let effects = Vec::from_iter(std::iter::from_fn(|| rig.saved.poll_effect()));
    assert!(matches!(effects[..], [crate::Effect::Package { is_new: true, .. }]));
    rig.run_for(Duration::ZERO);
    assert_eq!(rig.story(), ["saved"]);
}
