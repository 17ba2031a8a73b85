//! Which of two calls counts, when one is a repeat, is from an earlier release, or has fired in between.

use super::*;
use crate::ancestors::pooled_tx;
use crate::{BatchId, LadderSubmission};

fn restored(mut new: Rig, home: &Rig, backups: [&Vec<Vec<u8>>; 2]) -> Rig {
    new.now = home.now + Duration::from_secs(60);
    backups.into_iter().for_each(|backup| new.restore(backup));
    new
}

#[test]
fn neither_a_repeat_nor_a_payment_from_its_fee_coin_ends_a_sweep() {
    for (coins, is_repeat) in [(1, true), (2, true), (2, false)] {
        let sweep = |fee_sat| spend(&[coin(1), coin(7)][..coins], fee_sat).lock_time(2);
        let (first, payment) = (sweep(1_000).build(), spend(&[coin(1)], 5_000).build());
        for mut home in lone_and_leader() {
            is_repeat.then(|| home.answer(lone(&payment)));
            home.arm(ladder(sweep, 50));
            (0..2).for_each(|_| _ = home.answer(lone(&payment)));
            home.finish();
            let new = restored(rig(), &home, [&home.backup(); 2]);
            for mut rig in [home, new] {
                assert_eq!(rig.state(&first), Some(Armed), "{coins} {is_repeat}");
                (0..2).for_each(|_| rig.mine(&[]));
                rig.finish();
                assert_eq!(rig.state(&first), Some(Pooled));
            }
        }
    }
}

#[test]
fn rows_without_stamps_follow_their_own_backup_s_records_and_yield_to_a_later_backup() {
    let (tx, kept) = (justice(500).build(), spend(&[coin(7)], 900).lock_time(9).build());
    let sweep = Arming { funding: None, ..package(&kept) };
    let mut home = rig();
    home.arm(sweep.clone());
    home.answer(Request::Abandon(kept.txid()));
    let mut old_records = home.backup();
    old_records.retain(|bytes| WatchChange::import(bytes).is_none());
    home.arm(sweep.clone());
    home.arm(ladder(justice, 8));
    [disarm(), unwatch()].into_iter().for_each(|change| home.change(change));
    for mut new in lone_and_leader() {
        new.now = home.now + Duration::from_secs(60);
        new.restore(&old_records);
        let rows = [sweep.clone(), package(&tx), ladder(justice, 100)].map(|it| new.arming(it));
        rows.into_iter().chain([watch()]).for_each(|row| new.change(row.into_unstamped_copy()));
        assert_eq!(new.rows(), (1, 3));
        new.restore(&home.backup());
        assert_eq!((new.state(&tx), new.rows()), (None, (0, 2)));
        assert!(new.relay(&[&cheat()]));
        assert_eq!(new.deadline(), 9);
    }
}

#[test]
fn what_fires_in_a_restore_yields_to_the_calls_after_its_arming() {
    let first = justice(1_000).build();
    let (parents, (children, _)) = (Vec::new(), ladder(justice, 0).ladder.unwrap());
    let hurry = Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 20,
        rung_is_goal: false,
    });
    let (abandon, bump) = (Request::Abandon(first.txid()), lone(&justice(50_000).build()));
    for (call, deadline) in [(abandon, None), (bump, None), (hurry, Some(20))] {
        let with_cheat = |mut rig: Rig| {
            rig.mine(&[&cheat()]);
            rig.finish();
            rig
        };
        // Its watcher is not told of the block, so the row outlasts the call.
        let mut home = Rig { audit: None, ..rig() };
        home.arm(ladder(justice, 500));
        let older = home.backup();
        let mut home = with_cheat(home);
        home.answer(call);
        home.finish();
        let (newer, fired) = (home.backup(), restored(with_cheat(rig()), &home, [&older; 2]));
        let fired = fired.backup();
        for order in [[&older, &newer], [&newer, &older], [&fired, &newer], [&newer, &fired]] {
            for new in lone_and_leader() {
                let mut new = restored(with_cheat(new), &home, order);
                assert_eq!(new.state(&first).map(|_| new.deadline()), deadline);
                new.restart();
                new.finish();
                assert_eq!(new.state(&first).map(|_| new.deadline()), deadline);
            }
        }
    }
}

#[test]
fn it_fires_with_the_lightest_valid_witness_of_its_armings() {
    let (light, heavy) = (justice(9_000).build(), justice(9_000).witness_pad(20_000).build());
    let bad = justice(9_000).bad_signature().build();
    for order in [[&light, &heavy, &bad], [&bad, &light, &heavy], [&heavy, &bad, &light]] {
        for mut home in lone_and_leader() {
            order.into_iter().for_each(|tx| home.arm(package(tx)));
            let new = restored(rig(), &home, [&home.backup(); 2]);
            for mut rig in [home, new] {
                assert!(rig.relay(&[&cheat()]));
                rig.finish();
                assert_eq!(pooled_tx(&rig.pool, &light.txid()).as_ref(), Some(&light));
            }
        }
    }
}

#[test]
fn a_submission_follows_the_abandonment_of_its_armed_record_in_a_batch() {
    let (parent, claim) = (cheat(), justice(5_000).build());
    let txs = vec![parent, claim.clone()];
    let submission = Submission { txs, max_feerate: None, by_courier: true };
    for mut rig in lone_and_leader() {
        rig.arm(package(&claim));
        let sequence = Sequence { batch: Some(BatchId(1)), ..Sequence::default() };
        for request in [Request::Abandon(claim.txid()), Request::Submit(submission.clone())] {
            rig.call_in(sequence.clone(), request);
        }
        (0..3).for_each(|_| rig.finish());
        assert_eq!((rig.state(&claim), rig.rows()), (Some(Pooled), (0, 0)));
    }
}
