//! What a watchtower's group must still do once the storm is over.

use std::time::Duration;

use ferro_check::gateway::shared::{Answer, Ask};
use ferro_node::GroupRole;

use super::channel::{Channel, Kind};
use super::routers::{Routers, role_of};
use super::sabotage::{BUILDER, confirm};
use super::{NO_DEADLINE, PATIENCE, is_at_rest};
use crate::stage::{Stage, holds};

/// With these, each member has 1.6 MB to hand in over links of 8 Mbit/s.
const FIRINGS: u8 = 40;
const FIRING_BYTES: usize = 20_000;
const BYTE_TIME: Duration = Duration::from_micros(1);

/// Empties every pool. The builder must then be shown the records of the last listings, and no other.
pub(super) fn check_offers(stage: &mut Stage, routers: &Routers) {
    (0..stage.network.nodes).for_each(|node| stage.network.start(node));
    let channels = routers.channels.iter().enumerate();
    let offering = channels.filter(|(_, channel)| !matches!(channel.kind, Kind::Watches));
    let listings = Vec::from_iter(offering.map(|(number, channel)| {
        let last = routers.exchanges(number).last().map(|it| it.calls[0].clone());
        match last {
            Some((_, Answer::Found(records))) => (number, channel, Some(records)),
            Some((Ask::Submit(record), Answer::Done)) => (number, channel, Some(vec![record])),
            _ => (number, channel, None),
        }
    }));
    let fault = |stage: &Stage| {
        listings.iter().find_map(|(number, channel, listed)| {
            let shown =
                Vec::from_iter((0..channel.sent).filter(|it| is_shown(stage, channel, *it)));
            let owed = listed.as_deref().map(|listed| match channel.kind {
                Kind::Bumps { .. } => &listed[listed.len().saturating_sub(1)..],
                _ => listed,
            });
            (owed != Some(&shown))
                .then(|| format!("channel {number} has {listed:?}, and the builder {shown:?}"))
        })
    };
    stage.wait_until(PATIENCE, |stage| is_at_rest(stage) && fault(stage).is_none());
    stage.wait(Duration::from_secs(2));
    stage.violations.extend(fault(stage));
}

/// A bare majority acknowledges an arming, and all but one follower die at that moment.
pub(super) fn check_last_arming(stage: &mut Stage, routers: &mut Routers) {
    let mut members = Vec::from_iter(stage.network.members());
    let leads =
        |at: &usize| role_of(stage.network.world.host(*at).node()) == Some(GroupRole::Leader);
    members.sort_by_key(leads);
    let (minority, rest) = members[1..].split_at(members.len() / 2);
    minority.iter().for_each(|member| stage.network.world.host_mut(*member).cut_power());
    let number = routers.open_channel(Channel::of_justices(stage.coin(), 2, 0));
    let answer = routers.call(stage, number, Ask::Keep(1));
    rest.iter().for_each(|member| stage.network.world.host_mut(*member).cut_power());
    // So that the news of the commit, which is on its way, is lost.
    stage.network.start(members[0]);
    let channel = &routers.channels[number];
    confirm(stage, Some(vec![channel.parent.clone()]));
    stage.wait_until(PATIENCE, |stage| is_shown(stage, channel, 1));
    if answer != Answer::Done || !is_shown(stage, channel, 1) {
        let survivor = members[0];
        stage.violations.push(format!("node {survivor}, left alone, has not fired: {answer:?}"));
    }
}

/// One block fires more than the members' links carry in a second. Every call must still be acknowledged.
pub(super) fn check_many_firings(stage: &mut Stage, routers: &mut Routers) {
    let number = routers.open_channel(Channel::of_justices(stage.coin(), FIRINGS, FIRING_BYTES));
    let mut answers =
        Vec::from_iter((0..FIRINGS).map(|record| routers.call(stage, number, Ask::Keep(record))));
    limit_links(stage, BYTE_TIME);
    confirm(stage, Some(vec![routers.channels[number].parent.clone()]));
    for _ in 0..20 {
        stage.wait(Duration::from_millis(200));
        let rescue = Channel::of_bumps([stage.coin(), stage.coin()], NO_DEADLINE);
        let rescue = routers.open_channel(rescue);
        answers.push(routers.call(stage, rescue, Ask::Submit(0)));
    }
    let channel = &routers.channels[number];
    let is_done = |stage: &Stage| {
        is_at_rest(stage) && (0..FIRINGS).all(|record| is_shown(stage, channel, record))
    };
    stage.wait_until(PATIENCE, is_done);
    if !is_done(stage) || answers.iter().any(|answer| *answer != Answer::Done) {
        stage.violations.push(format!("many firings have held up the group: {answers:?}"));
    }
    limit_links(stage, Duration::ZERO);
}

fn limit_links(stage: &mut Stage, byte_time: Duration) {
    for member in stage.network.members() {
        stage.network.world.host_mut(member).group_byte_time = byte_time;
    }
}

fn is_shown(stage: &Stage, channel: &Channel, record: u8) -> bool {
    let builder = stage.network.world.host(BUILDER).node();
    builder.is_some_and(|node| channel.own_txs(record).iter().any(|tx| holds(node, &tx.txid())))
}
