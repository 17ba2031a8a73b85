//! A gateway that reaches a majority of its group, and not the leader.

use super::*;

#[test]
fn a_gateway_that_reaches_only_followers_has_one_of_them_lead() {
    let group = Group::start();
    let followers = Vec::from_iter(group.by_rank()[1..].iter().map(|it| it.entry.clone()));
    let Group { network, .. } = group;
    let (group, tx) =
        (Group { gateway: network.gateway_to(&followers, 2), network }, payment(1, 1_000));
    group.save([&tx]);
    assert!(group.has(&tx));
}
