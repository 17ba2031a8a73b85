//! Calls keep their order whatever the clock has done, and a firing is no new call.

use super::*;
use crate::Lead;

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

impl Rig {
    pub(super) fn clock(&self) -> Timestamp {
        Timestamp((self.now + self.skew).as_micros())
    }

    pub(super) fn repeats_behind(&self, lead: Lead) -> Vec<Vec<u8>> {
        let mut snapshot = self.saved.snapshot_behind(lead);
        snapshot.keep_repeats(lead).unwrap();
        Self::bytes_of(&snapshot)
    }
}

#[test]
fn a_new_machine_s_calls_follow_a_backup_although_a_clock_was_once_fast() {
    let [armed, disarmed] = [2_000, 3_000].map(|fee_sat| justice(fee_sat).build());
    let payment = |number, fee_sat| spend(&[coin(number)], fee_sat).build();
    let [abandoned, again, bumped] = [1, 2, 3].map(|number| payment(number, 1_000));
    // The restore comes while the stamps are ahead or later, and is cut short after so many repeats.
    for (wait, cut) in
        [Duration::ZERO, 2 * HOUR].into_iter().flat_map(|it| (0..9).map(move |at| (it, at)))
    {
        for (mut home, mut new) in lone_and_leader().into_iter().zip(lone_and_leader()) {
            home.skew = HOUR;
            home.answer(lone(&payment(9, 900)));
            home.skew = Duration::ZERO;
            _ = [&abandoned, &again, &bumped].map(|tx| home.answer(lone(tx)));
            home.answer(Request::Abandon(again.txid()));
            home.change(unwatch());
            home.change(disarm());
            let (backup, taken) = (home.backup(), home.clock());

            new.now = home.now + Duration::from_secs(5);
            new.arm(package(&disarmed));
            new.change(disarm());
            new.arm(package(&armed));
            new.change(watch());
            _ = [&abandoned, &again, &payment(3, 5_000)].map(|tx| new.answer(lone(tx)));
            new.answer(Request::Abandon(abandoned.txid()));
            new.skew = wait;
            let lead = Lead::of(home.saved.highest_stamp(), taken, new.clock()).unwrap();
            let repeats = new.repeats_behind(lead);
            new.restore(&repeats[..cut.min(repeats.len())]);
            new.restore(&new.repeats_behind(lead));
            // The copies have taken the calls' places, which are no facts any more.
            new.audit = Some(Audit::default());
            new.restore(&backup[..1]);
            assert!(new.repeats_behind(lead).is_empty());
            new.restore(&backup);

            home.now = new.now;
            home.restore(&new.backup());
            for mut rig in [new, home] {
                let states =
                    [&armed, &disarmed, &abandoned, &again, &bumped].map(|tx| rig.state(tx));
                assert_eq!(states, [Some(Armed), None, None, Some(Pooled), None], "{wait:?} {cut}");
                assert_eq!(rig.rows(), (1, 1));
            }
        }
    }
}
