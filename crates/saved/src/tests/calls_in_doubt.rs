//! A call whose client has given up on it, and that arrives or is adopted after a later one was acknowledged.

use super::*;
use crate::{LadderSubmission, Query};

fn ladder(children: &[Tx], deadline_height: u32) -> Request {
    let children = children.to_vec();
    Request::Ladder(LadderSubmission {
        parents: Vec::new(),
        children,
        deadline_height,
        rung_is_goal: false,
    })
}

fn deadlines(rig: &Rig) -> Vec<u32> {
    let live = rig.list(Query::default(), 9).into_iter().filter(|listed| listed.state.is_some());
    live.filter_map(|listed| Some(listed.ladder?.deadline_height)).collect()
}

#[test]
fn a_late_call_leaves_a_ladder_its_later_deadline() {
    let rungs = [1_000, 4_000, 90_000].map(|fee_sat| spend(&[coin(0)], fee_sat).build());
    for (is_member, is_parked) in [(false, false), (true, false), (true, true)] {
        for late_deadline in [1, 100] {
            let mut rig = if is_member { Rig::leader() } else { Rig::new(Limits::default()) };
            rig.answer_after(0, ladder(&rungs, 50));
            let late = rig.route(ladder(&rungs, late_deadline), 0, is_parked);
            let reply = rig.reply(late);
            assert_eq!(deadlines(&rig), [50]);
            assert!(rig.pool.contains(&rungs[0].txid()));

            // A router whose client still waits has now seen that record.
            let Reply::Void { committed, .. } = reply else { panic!("{reply:?}") };
            rig.answer_after(committed, ladder(&rungs, late_deadline));
            assert_eq!(deadlines(&rig), [late_deadline]);
        }
    }
}

#[test]
fn an_adopted_call_ends_no_record_that_was_saved_after_it() {
    let old = [1_000, 2_000, 4_000].map(|fee_sat| spend(&[coin(0)], fee_sat).build());
    let new = [3_000, 300_000].map(|fee_sat| spend(&[coin(0), coin(1)], fee_sat).build());
    for in_doubt in [ladder(&old, 100), calls::lone(&old[2])] {
        for acknowledged in [ladder(&new, 50), calls::lone(&new[0])] {
            let (mut leader, mut away) = (Rig::leader(), Rig::leader());
            away.lead(false);
            let parked = away.route(in_doubt.clone(), 0, true);
            assert!(matches!(away.replies[&parked], Reply::Parked));
            leader.answer_after(0, acknowledged);
            away.lead(true);
            leader.adopt_from(&mut away);
            for rig in [&mut leader, &mut away] {
                assert!(rig.state(&new[0]).is_some());
                assert_eq!((rig.state(&old[2]), rig.saved.stats().parked), (None, 0));
            }
        }
    }
}
