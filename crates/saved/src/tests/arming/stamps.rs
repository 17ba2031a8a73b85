//! Calls keep their order whatever the clock has done, and a firing is no new call.

use super::*;

const HOUR: Duration = Duration::from_secs(3_600);

#[test]
fn a_bump_ends_an_armed_ladder_whose_stamp_is_far_ahead() {
    let sweep = |fee_sat| spend(&[coin(0)], fee_sat).lock_time(2);
    let claim = |fee_sat| justice(fee_sat).lock_time(2);
    let forms: [(&dyn Fn(u64) -> TxBuilder, bool); 2] = [(&sweep, false), (&claim, true)];
    for ((rung, has_parent), form) in
        forms.into_iter().flat_map(|it| (0..3).map(move |at| (it, at)))
    {
        let mut rig = rig();
        let arming = Arming { funding: Some(coin(0).outpoint), ..ladder(rung, 50) };
        rig.skew = HOUR;
        rig.change(if form == 0 { disarm() } else { rig.arming(arming.clone()) });
        rig.skew = Duration::ZERO;
        rig.restart();
        match form {
            0 => rig.arm(arming),
            1 => rig.settle(),
            // The start has yet to look at the row.
            _ => {}
        }
        has_parent.then(|| rig.relay(&[&cheat()]));
        rig.answer(lone(&rung(3_000).lock_time(0).build()));
        rig.finish();
        assert_eq!(
            (rig.state(&rung(1_000).build()), rig.rows()),
            (None, (0, 0)),
            "{has_parent} {form}"
        );
    }
}

#[test]
fn arming_a_saved_package_ends_only_what_its_submission_did() {
    let [cheap, saved, first] = [500, 3_000, 1_000].map(|fee_sat| justice(fee_sat).build());
    for mut home in lone_and_leader() {
        let mut new = rig();
        [&mut home, &mut new].into_iter().for_each(|rig| rig.mine(&[&cheat()]));
        home.answer(lone(&cheap));
        let older = home.backup();
        home.answer(lone(&saved));
        home.arm(ladder(|fee_sat| justice(fee_sat + (fee_sat - 1_000) / 10), 50));
        home.arm(package(&saved));
        new.now = home.now;
        new.restore(&[home.backup(), older].concat());
        for mut rig in [home, new] {
            assert_eq!((rig.state(&first), rig.state(&cheap)), (Some(Pooled), None));
        }
    }
}

#[test]
fn every_call_follows_all_that_its_node_has_met_even_if_the_store_has_lost_that() {
    let stamp_of_next = |rig: &mut Rig, number| {
        let payment = spend(&[coin(number)], 1_000).build();
        rig.answer(lone(&payment));
        rig.status(payment.txid()).unwrap().timestamp
    };
    for is_row in [true, false] {
        let mut fast = Rig { skew: HOUR, ..rig() };
        if is_row {
            fast.change(watch())
        } else {
            _ = stamp_of_next(&mut fast, 1)
        };
        let highest = fast.saved.highest_stamp();
        for way in 0..3 {
            let mut rig = rig();
            match way {
                0 => rig.restore(&fast.backup()),
                1 => rig.take_key_of(&fast),
                _ => {
                    rig.disk = Arc::new(fast.disk.records().into_iter().collect());
                    rig.restart();
                }
            }
            assert!(stamp_of_next(&mut rig, 9) > highest, "{is_row} {way}");
        }
    }
}

#[test]
fn a_stand_in_s_calls_follow_those_since_its_backup_although_a_clock_was_once_fast() {
    let tx = justice(2_000).build();
    for is_row in [true, false] {
        let (mut home, mut stand_in) = (Rig { skew: HOUR, ..rig() }, rig());
        if is_row {
            home.change(watch())
        } else {
            _ = home.answer(lone(&spend(&[coin(9)], 900).build()))
        };
        home.skew = Duration::ZERO;
        let backup = home.backup();
        (0..5).for_each(|_| home.change(disarm()));
        stand_in.now = home.now;
        stand_in.restore(&backup);
        stand_in.restart();
        stand_in.arm(package(&tx));
        home.restore(&stand_in.backup());
        assert_eq!(home.state(&tx), Some(Armed), "{is_row}");
    }
}
