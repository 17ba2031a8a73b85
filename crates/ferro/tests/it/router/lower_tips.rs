//! A leader that lacks a block which the gateway has shown.

use super::*;

#[test]
fn a_leader_below_the_tip_that_was_shown_refuses_nothing_for_good() {
    let (group, paid) = (Group::start(), [1, 2].map(|coin| payment(coin, 1_000)));
    let [early, child] = paid.each_ref().map(|paid| child_of(paid, 0, 1_000));
    let [ahead, others @ ..] = group.members() else { unreachable!() };
    others.iter().for_each(cut_off);
    let block = group.builder().mine_only(&paid);
    until("the block", || group.insist("getbestblockhash", json!([])) == Ok(json!(block)));
    [ahead, group.builder()].into_iter().for_each(cut_off);
    others.iter().for_each(reconnect);

    until("a leader's word", || {
        // While there is no leader, the member that has the block can accept it and have it copied.
        match group.gateway.try_call("submitpackage", json!([hexes([&early])])) {
            Ok(reply) => assert_eq!(reply["package_msg"], "success"),
            Err(CallError::Rpc(error)) => assert!(!is_clear(&error), "{error:?}"),
            Err(error) => panic!("{error}"),
        }
        others.iter().any(|other| other.try_call("submitpackage", json!([hexes([&child])])).is_ok())
    });
    group.until_led_by_another(ahead);
    let error = group.gateway.error("submitpackage", json!([hexes([&child])]));
    assert!(!is_clear(&error), "{error:?}");
    let error = group.gateway.error("sendrawtransaction", json!([hex(&child)]));
    assert!(!is_clear(&error), "{error:?}");

    [ahead, group.builder()].into_iter().for_each(reconnect);
    group.save([&child]);
}
