//! What a member does with its ladders while it misses changes, and after.

use std::thread;
use std::time::Duration;

use serde_json::json;

use super::*;
use crate::gateway::knows;

fn save_ladder(group: &Group, coin: u32, deadline_height: u32) -> [Tx; 3] {
    let rungs = [2_000, 20_000, 90_000].map(|fee_sat| payment(coin, fee_sat));
    group.insist("submitladder", json!([[], hexes(&rungs), deadline_height])).unwrap();
    until("every copy", || group.members().iter().all(|member| knows(member, &rungs[0])));
    rungs
}

/// Makes an empty block, late enough to pass over what is shown now, and waits until `member` has it.
fn pass_over(group: &Group, member: &Node) {
    thread::sleep(Duration::from_secs(2));
    let tip = group.builder().mine_only([]);
    until("the block", || member.try_call("getbestblockhash", json!([])) == Ok(json!(tip)));
}

#[test]
fn a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it() {
    let group = Group::start();
    let [abandoned, replaced] = [0, 1].map(|coin| save_ladder(&group, coin, 50));
    let [leader, follower, away] = group.by_rank()[..] else { unreachable!() };
    away.pause();
    let error = group.insist("abandonpackage", json!([id(&abandoned[0])])).unwrap_err();
    assert_eq!(error.data.unwrap()["behind"], json!([away.entry.rpc]));
    group.save([&payment(1, 9_000)]);
    // It must not find the endings among the bytes that wait in its sockets.
    [away, leader, follower].into_iter().for_each(Node::kill);
    away.start();

    (0..2).for_each(|_| pass_over(&group, away));
    for rungs in [&abandoned, &replaced] {
        let status = group.gateway.status(&rungs[0]);
        assert_eq!((&status["txids"], &status["may_be_stale"]), (&ids([&rungs[0]]), &json!(true)));
    }
    // Nor does a member with an emptied disk make up a majority with it.
    follower.wipe();
    follower.start();
    pass_over(&group, away);
    assert_eq!(away.status(&abandoned[0])["txids"], ids([&abandoned[0]]));

    leader.start();
    group.until_healthy();
    until("the endings", || !knows(away, &abandoned[0]) && !knows(away, &replaced[0]));
    assert!(group.builder().holds([&abandoned[0], &payment(1, 9_000)]));
}

#[test]
fn a_ladder_climbs_once_for_the_whole_group_and_goes_on_without_a_gateway_or_its_first_leader() {
    let group = Group::start();
    let (rungs, members) = (save_ladder(&group, 0, 50), group.by_rank());
    [&group.gateway, members[0]].into_iter().for_each(Node::kill);
    pass_over(&group, members[1]);
    until("the second rung", || group.builder().holds([&rungs[1]]));
    thread::sleep(Duration::from_secs(1));
    assert!(
        members[1..].iter().all(|member| member.status(&rungs[0])["txids"] == ids([&rungs[1]]))
    );
}

#[test]
fn a_sole_survivor_meets_the_deadline_of_a_committed_ladder_and_of_a_parked_one() {
    let group = Group::start();
    let (committed, members) = (save_ladder(&group, 0, 4), group.by_rank());
    members[..2].iter().for_each(|member| member.kill());
    let parked = [2_000, 20_000, 90_000].map(|fee_sat| payment(1, fee_sat));
    assert_eq!(group.gateway.error("submitladder", json!([[], hexes(&parked), 4])).code, -20);
    pass_over(&group, members[2]);
    assert!(group.builder().holds([&committed[0], &parked[0]]));
    pass_over(&group, members[2]);
    until("the top rungs", || group.builder().holds([&committed[2], &parked[2]]));
}
