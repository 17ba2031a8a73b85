//! An arming or a watch that is made again is a call of its own.

use super::*;
use crate::LadderSubmission;

#[test]
fn arming_again_after_the_firing_gives_the_new_deadline() {
    for mut rig in lone_and_leader() {
        rig.arm(ladder(justice, 100));
        assert!(rig.relay(&[&cheat()]));
        rig.mine(&[&cheat()]);
        let old = rig.backup();
        assert_eq!(rig.deadline(), 101);
        rig.arm(ladder(justice, 8));
        assert_eq!((rig.deadline(), rig.rows()), (9, (0, 0)));
        rig.restart();
        rig.restore(&old);
        assert_eq!(rig.deadline(), 9);
    }
}

#[test]
fn arming_a_submitted_ladder_gives_the_new_deadline() {
    for mut rig in lone_and_leader() {
        rig.mine(&[&cheat()]);
        let (parents, (children, _)) = (Vec::new(), ladder(justice, 0).ladder.unwrap());
        rig.answer(Request::Ladder(LadderSubmission {
            parents,
            children,
            deadline_height: 100,
            rung_is_goal: false,
        }));
        rig.arm(ladder(justice, 8));
        assert_eq!((rig.deadline(), rig.rows()), (9, (0, 0)));
    }
}

#[test]
fn arming_again_after_the_firing_mends_a_bad_witness() {
    let (good, bad) = (justice(2_000).build(), justice(2_000).bad_signature().build());
    for mut rig in lone_and_leader() {
        rig.arm(package(&bad));
        assert!(rig.relay(&[&cheat()]));
        rig.finish();
        rig.arm(package(&good));
        rig.restart();
        rig.finish();
        assert_eq!((rig.state(&good), rig.rows(), rig.summary().len()), (Some(Pooled), (0, 0), 1));
    }
}

#[test]
fn arming_an_abandoned_bump_does_not_bring_back_the_row_that_it_had_ended() {
    let [old, bump] = [6_000, 18_000].map(|fee_sat| justice(fee_sat).build());
    let mut rig = rig();
    rig.arm(package(&old));
    // No time passes, so the row that has ended is still there.
    let call = rig.send(&[&cheat(), &bump]);
    rig.verdict(call).unwrap();
    rig.call(Request::Abandon(bump.txid()));
    rig.sync();
    assert_eq!((rig.state(&old), rig.rows()), (None, (0, 1)));
    rig.arm(Arming { txs: vec![cheat(), bump.clone()], ..package(&bump) });
    for _ in 0..2 {
        assert_eq!((rig.state(&old), rig.state(&bump), rig.rows()), (None, Some(Pooled), (0, 0)));
        rig.restart();
        rig.finish();
    }
}

#[test]
fn a_late_removal_undoes_no_repeat() {
    let tx = justice(2_000).build();
    for mut rig in lone_and_leader() {
        let mut add = || {
            rig.arm(package(&tx));
            rig.change(watch());
            rig.saved.highest_index()
        };
        let (after, _) = (add(), add());
        let late = [
            rig.answer_after(after, Request::Abandon(tx.txid())),
            rig.change_after(Some(after), disarm()),
            rig.change_after(Some(after), unwatch()),
        ];
        assert!(late.iter().all(|reply| matches!(reply, Reply::Void { .. })), "{late:?}");
        assert_eq!((rig.state(&tx), rig.rows()), (Some(Armed), (1, 1)));
    }
}

#[test]
fn a_late_arming_undoes_no_later_terms_and_no_later_removal() {
    for mut rig in lone_and_leader() {
        let late = |rig: &mut Rig, blocks| {
            let reply = rig.change_after(Some(0), rig.arming(ladder(justice, blocks)));
            matches!(reply, Reply::Void { .. })
        };
        rig.arm(ladder(justice, 8));
        assert_eq!([100, 8].map(|blocks| late(&mut rig, blocks)), [true, false]);
        rig.change(disarm());
        let reply = rig.change_after(Some(0), rig.arming(package(&justice(500).build())));
        assert!(matches!(reply, Reply::Void { .. }), "{reply:?}");
    }
}

#[test]
fn an_old_backup_undoes_no_later_terms() {
    for mut rig in lone_and_leader() {
        rig.arm(ladder(justice, 100));
        let old = rig.backup();
        rig.arm(ladder(justice, 8));
        rig.restore(&old);
        assert!(rig.relay(&[&cheat()]));
        assert_eq!(rig.deadline(), 9);
    }
}
