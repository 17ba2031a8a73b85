//! What a restore leaves must hold in the next backup, and against whatever fires later.

use super::forks::submitted;
use super::*;
use crate::ImportOutcome;
use crate::disk::format::Body;
use crate::record::{Record, Terms};

const MINUTE: Duration = Duration::from_secs(60);

fn import(bytes: &[u8]) -> Request {
    Request::Import(Box::new(Import::decode(bytes).unwrap()))
}

fn payment(fee_sat: u64) -> TxBuilder {
    spend(&[coin(1)], fee_sat)
}

#[test]
fn an_abandoned_bump_still_ends_the_armed_record_on_an_old_disk() {
    let (mut home, mut old, bump) = (rig(), rig(), justice(9_500).build());
    [&mut home, &mut old].into_iter().for_each(|rig| rig.arm(ladder(justice, 9)));
    home.submit(&[&cheat(), &bump]).unwrap();
    home.answer(Request::Abandon(bump.txid()));
    old.now = home.now;
    old.restore(&home.backup());
    assert_eq!(old.rows(), (0, 0));
}

#[test]
fn a_bump_that_has_been_armed_since_still_ends_what_it_had() {
    let (mut home, mut old, tx) = (rig(), rig(), justice(9_500).build());
    for rig in [&mut home, &mut old] {
        rig.mine_the_cheat();
        rig.answer(lone(&tx));
    }
    home.answer(submitted(ladder(justice, 0), 500));
    old.now = home.now;
    old.arm(ladder(justice, 90));
    assert_eq!(old.import(&home.backup()[0]), ImportOutcome::Known);
    old.restart();
    assert_eq!(old.state(&tx), None);
}

#[test]
fn a_kill_after_any_write_of_a_restore_leaves_the_order_for_the_next_backup() {
    let [first, cheap, dear] = [1_000, 5_500, 7_500].map(|fee_sat| payment(fee_sat).build());
    let mut fast = Rig { skew: 60 * MINUTE, ..rig() };
    fast.answer(submitted(ladder(payment, 0), 500));
    for writes in 0..6 {
        let mut new = rig();
        new.take_key_of(&fast);
        [&cheap, &dear, &dear].into_iter().for_each(|tx| _ = new.answer(lone(tx)));
        new.call(import(&fast.backup()[0]));
        for _ in 0..writes {
            new.with(Saved::handle_timeout);
            new.sync();
        }
        new.restart();
        let stamps = BTreeMap::from_iter(new.summary().into_iter().map(|it| (it.1, it.2)));
        assert_eq!(stamps.last_key_value().map(|(_, is_wanted)| *is_wanted), Some(true));
        new.restore(&fast.backup());
        let mut next = rig();
        next.restore(&new.backup());
        assert_eq!([&first, &cheap, &dear].map(|tx| next.state(tx)), [None, None, Some(Pooled)]);
    }
}

#[test]
fn an_import_that_cannot_be_written_fails_and_ends_nothing() {
    let (mut fast, mut new, tx) = (Rig { skew: MINUTE, ..rig() }, rig(), payment(900).build());
    fast.answer_after(0, Request::Abandon(tx.txid()));
    new.answer(lone(&tx));
    new.is_disk_full = true;
    assert!(matches!(new.answer(import(&fast.backup()[0])), Reply::StorageFailed(_)));
    assert_eq!(new.state(&tx), Some(Pooled));
}

#[test]
fn a_call_does_not_overtake_an_import_of_its_batch() {
    let (mut fast, mut new) = (Rig { skew: MINUTE, ..rig() }, rig());
    let [own, imported] = [900, 5_000].map(|fee_sat| payment(fee_sat).build());
    fast.answer(lone(&imported));
    new.take_key_of(&fast);
    new.answer(lone(&own));
    for request in [import(&fast.backup()[0]), Request::Abandon(imported.txid())] {
        new.call_in(Sequence { batch: Some(crate::BatchId(1)), ..Sequence::default() }, request);
    }
    new.settle();
    assert_eq!([&own, &imported].map(|tx| new.state(tx).is_some()), [true, false]);
}

#[test]
fn a_group_orders_an_import_from_elsewhere_by_its_stamp() {
    let (kept, ended) = (payment(900).build(), spend(&[coin(2)], 900).build());
    let armed = justice(2_000).build();
    for (group_s, other_s, states) in
        [(120, 0, [Some(Pooled), None, Some(Armed)]), (0, 120, [None, Some(Pooled), None])]
    {
        let mut group = Rig { skew: Duration::from_secs(group_s), ..Rig::leader() };
        [&kept, &ended].into_iter().for_each(|tx| _ = group.answer(lone(tx)));
        group.answer(Request::Abandon(ended.txid()));
        group.arm(package(&armed));
        let mut other = Rig { skew: Duration::from_secs(other_s), ..rig() };
        [&kept, &ended].into_iter().for_each(|tx| _ = other.answer(lone(tx)));
        other.answer(Request::Abandon(kept.txid()));
        other.change(disarm());
        group.restore(&other.backup());
        let mut next = Rig { now: group.now, ..rig() };
        next.restore(&group.backup());
        for mut rig in [group, next] {
            assert_eq!([&kept, &ended, &armed].map(|tx| rig.state(tx)), states);
        }
    }
}

#[test]
fn a_package_that_is_sent_again_after_a_loss_ends_no_armed_record_of_the_backup() {
    let (sweep, tx) = (|fee_sat| payment(fee_sat).lock_time(9), payment(5_500).build());
    let mut home = rig();
    home.answer(lone(&tx));
    home.arm(ladder(sweep, 50));
    for mut new in lone_and_leader() {
        new.now = home.now;
        new.answer(lone(&tx));
        new.restore(&home.backup());
        assert_eq!(new.state(&sweep(1_000).build()), Some(Armed));
    }
}

#[test]
fn a_bump_ends_a_restored_arming_although_the_backup_has_it_armed_too() {
    let (mut fast, bump) = (Rig { skew: MINUTE, ..rig() }, justice(2_500).build());
    fast.arm(ladder(justice, 50));
    fast.arm(package(&bump));
    let mut group = Rig::leader();
    group.take_key_of(&fast);
    group.send(&[&cheat(), &bump]);
    group.commit();
    // Its rows are not checked until both are in.
    for bytes in fast.backup() {
        group.saved.handle_watch(CallId(0), WatchChange::import(&bytes).unwrap().unwrap(), None);
        while group.replies.remove(&CallId(0)).is_none() {
            group.with(|saved, cx| {
                cx.is_ready = false;
                saved.handle_timeout(cx)
            });
            group.apply_entries();
        }
    }
    group.finish();
    assert_eq!(group.state(&justice(1_000).build()), None);
}

#[test]
fn an_arming_follows_another_of_the_same_transaction_whatever_the_clock() {
    let (mut rig, claim) = (Rig { skew: MINUTE, ..rig() }, justice(1_000).build());
    let children = [1_000, 5_000].map(|fee_sat| spend(&[Utxo::of(&claim, 0)], fee_sat).build());
    for child in &children {
        rig.arm(Arming {
            txs: vec![claim.clone(), child.clone()],
            ladder: None,
            funding: None,
            rung_is_goal: false,
        });
        rig.skew = Duration::ZERO;
        rig.restart();
    }
    assert_eq!(rig.status(claim.txid()).unwrap().txids[1], children[1].txid());
}

#[test]
fn a_repeat_is_read_with_or_without_the_index_of_its_first_call() {
    let record = Record::new(Timestamp(9), Terms::Payment, [payment(900).build()].into());
    let record = Record { repeats_since: Timestamp(5), ..record };
    let bytes = Body::new(record, Default::default()).encode();
    let head = bytes.strip_suffix(&[11, 8, 5, 0, 0, 0, 0, 0, 0, 0, 0]).unwrap();
    for bytes in [&bytes, &[head, &[11, 9, 5, 0, 0, 0, 0, 0, 0, 0, 7, 0]].concat()] {
        assert_eq!(Body::decode(bytes).unwrap().record.repeats_since, Timestamp(5));
    }
}

#[test]
fn an_import_whose_stamp_leaves_no_room_for_later_calls_is_refused() {
    for (stamp, is_taken) in [(Timestamp::MAX_IMPORTED, true), (Timestamp(u64::MAX), false)] {
        let record = Record::new(stamp, Terms::Payment, [payment(900).build()].into());
        let body = Body::new(record, Default::default());
        let record = crate::Export::new(body, Default::default(), Vec::new()).bytes;
        let rig = rig();
        let armed = package(&justice(900).build()).vet(&rig.pool, &rig.chain).unwrap().unwrap();
        let row = WatchChange::import(&armed.export(stamp)).unwrap();
        assert_eq!([Import::decode(&record).is_ok(), row.is_ok()], [is_taken; 2]);
    }
}

#[test]
#[should_panic(expected = "known bug restore-leaves-a-carried-parent")]
fn a_restored_bump_that_had_carried_the_parent_leaves_no_remainder() {
    let [first, lost, later] = [1_000, 3_000, 9_000].map(|fee_sat| justice(fee_sat).build());
    let (mut home, mut old) = (rig(), Rig { audit: None, ..rig() });
    [&mut home, &mut old].into_iter().for_each(|rig| _ = rig.submit(&[&cheat(), &first]).unwrap());
    home.submit(&[&cheat(), &lost]).unwrap();
    home.answer(Request::Abandon(lost.txid()));
    old.now = home.now;
    old.submit(&[&later]).unwrap();
    old.restore(&home.backup());
    assert_eq!(old.state(&cheat()), None, "known bug restore-leaves-a-carried-parent");
}

#[test]
#[should_panic(expected = "known bug repeat-outlasts-its-first-calls-end")]
fn a_submission_is_a_first_call_once_a_restore_has_ended_the_firing_before_it() {
    let [first, rival] = [9_000, 3_000].map(|fee_sat| justice(fee_sat).build());
    let (mut home, mut old) = (rig(), Rig { audit: None, ..rig() });
    [&mut home, &mut old].into_iter().for_each(|rig| rig.arm(package(&first)));
    home.answer(Request::Abandon(first.txid()));
    old.now = home.now;
    old.mine_the_cheat();
    old.arm(package(&rival));
    old.answer(lone(&first));
    old.restore(&home.backup());
    assert_eq!(old.state(&rival), None, "known bug repeat-outlasts-its-first-calls-end");
}
