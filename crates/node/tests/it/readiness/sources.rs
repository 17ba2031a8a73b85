//! A node gets its blocks from whoever has them.

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{ChainView, Outline, Tip};
use ferro_node::{Call, Settings};
use ferro_wire::Purpose;
use ferro_wire::blocks::BlockResponse;

use super::{chain_of, layout, publish};
use crate::rig::{Rig, contact};

/// Host 1 keeps two blocks, and is all that host 2 starts from.
fn behind_a_pruned_relay() -> Vec<Settings> {
    let mut settings = layout(1, 2, &[(1, 0)]);
    settings[1].chain.keep_bytes = Some(1);
    (settings[2].peers.outbound, settings[2].peers.bootstrap) = (1, vec![contact(1)]);
    settings[2].courier.enabled = false;
    settings
}

#[test]
fn a_stranger_that_claims_every_block_keeps_no_node_from_the_builders() {
    let mut rig = chain_of(behind_a_pruned_relay(), 40);
    let chain = rig.node(0).chain();
    let headers: Vec<_> = (1..=40)
        .map(|height| chain.tree()[chain.active_at(height).unwrap()].header().clone())
        .collect();
    rig.restart_emptied(2);
    rig.show(2, headers);
    assert!(rig.happens(30, |rig| {
        rig.serve(|_| Some(BlockResponse::Unavailable));
        rig.height(2) == 40
    }));
}

#[test]
fn a_neighbour_that_prunes_what_it_announced_strands_nobody() {
    let mut rig = chain_of(behind_a_pruned_relay(), 1);
    rig.hosts[2].is_paused = true;
    rig.hosts[1].is_paused = true;
    rig.mine(0, 10);
    rig.hosts[1].is_paused = false;
    assert!(rig.happens(1, |rig| rig.node(1).chain().pruned_height() > 5));
    rig.hosts[2].is_paused = false;
    assert!(rig.happens(10, |rig| rig.height(2) == 11));
}

#[test]
fn a_relay_with_no_outbound_slots_dials_no_builder() {
    let mut settings = layout(1, 2, &[(1, 0), (2, 1)]);
    settings[1].chain.keep_bytes = Some(1);
    settings[2].courier.enabled = false;
    let mut rig = chain_of(settings, 1);
    rig.kill(2, 0);
    rig.mine(0, 10);
    rig.run_s(5);
    let greeted = rig.node(0).peers().stats().greeted;
    rig.hosts[2].may_restart = true;
    rig.start(2);
    rig.run_s(30);
    assert_eq!(rig.height(2), 11);
    assert_eq!(rig.node(0).peers().stats().greeted, greeted);
}

#[test]
fn an_island_rejoins_when_the_builders_move_on_or_its_tip_is_overdue() {
    for interval_s in [0, 10] {
        // Three relays fill their slots with each other, and cannot learn the builder's address from them.
        let mut settings = super::scheduled(layout(1, 3, &[]), interval_s);
        for (host, it) in settings.iter_mut().enumerate().skip(1) {
            (it.peers.outbound, it.peers.bootstrap) = (1, vec![contact(host % 3 + 1)]);
            it.courier.enabled = interval_s == 0;
        }
        let mut rig = Rig::new(settings, 1);
        (1..=3).for_each(|host| rig.assume_ready(host));
        rig.run_s(5);
        rig.mine(0, 1);
        rig.run_s(2);
        assert_eq!(rig.height(1), 0);
        assert!(rig.happens(60, |rig| (1..=3).all(|host| rig.height(host) == rig.height(0))));
    }
}

#[test]
fn silent_strangers_do_not_keep_a_builder_from_a_fellow_builders_block() {
    let mut settings = layout(2, 0, &[]);
    settings.iter_mut().for_each(|node| publish(node, &[1]));
    let mut rig = chain_of(settings, 0);
    rig.kill(0, 0);
    let strangers: Vec<_> = (0..10).map(|_| rig.show(1, [])).collect();
    rig.run_s(0);
    rig.start(0);
    rig.first_answer(0, 3);
    rig.delay = Duration::from_millis(100);
    rig.mine(0, 1);
    let chain = rig.node(0).chain();
    let tip = super::tip(chain.tree()[chain.tip_id()].header());
    strangers.into_iter().for_each(|link| _ = rig.say_on(1, link, tip.clone()));
    assert!(rig.happens(3, |rig| {
        rig.serve(|_| None);
        rig.height(1) == 1
    }));
}

#[test]
fn a_lost_branch_does_not_make_a_pruned_relay_start_over_again() {
    let mut settings = layout(1, 1, &[(1, 0)]);
    settings[1].chain.keep_bytes = Some(1);
    let mut rig = chain_of(settings, 0);
    let lost = rig.branch(0, rig.node(0).chain().tip(), 5, &[]);
    rig.mine(0, 30);
    rig.delay = Duration::from_millis(150);
    rig.restart_emptied(1);
    for _ in 0..2 {
        rig.restart(1);
        rig.show(1, lost.iter().map(|block| block.header().clone()));
        let starts_over = rig.happens(20, |rig| {
            rig.serve_outlines(&lost);
            rig.hosts[1].wants_restart
        });
        assert!(!starts_over);
    }
    assert_eq!(rig.height(1), 30);
}

#[test]
fn a_block_keeps_the_signature_that_was_checked() {
    let mut rig = chain_of(layout(1, 0, &[]), 0);
    let block = &rig.branch(0, rig.node(0).chain().tip(), 1, &[])[0];
    let mut bytes = block.outline().encode();
    bytes[80..146].fill(0xff);
    let forged = Arc::new(Outline::decode(&bytes).unwrap());
    rig.show(0, [block.header().clone()]);
    assert!(rig.happens(5, |rig| {
        rig.serve(|_| Some(BlockResponse::Outline(forged.clone())));
        rig.height(0) == 1
    }));
    let chain = rig.node(0).chain();
    assert_eq!(chain.reader(chain.tip_id()).unwrap().outline().unwrap().header(), block.header());
}

/// Two builders that meet only through a row of relays, which keep two blocks. The second builder is away while
/// it makes `own` blocks, and the first 100. Returns whether it has those soon after it is back.
fn crosses(relays: usize, own: u32) -> bool {
    let row: Vec<usize> = [0].into_iter().chain(2..2 + relays).chain([1]).collect();
    let links: Vec<_> = row.windows(2).map(|pair| (pair[1], pair[0])).collect();
    let mut settings = layout(2, relays, &links);
    settings.iter_mut().for_each(|node| publish(node, &[]));
    settings[2..].iter_mut().for_each(|node| node.chain.keep_bytes = Some(1));
    let mut rig = Rig::new(settings, 1);
    // Builders without addresses start by themselves only if they share a relay.
    (relays > 1).then(|| rig.assume_ready(0));
    rig.run_s(5);
    rig.mine(0, 1);
    rig.run_s(5);
    rig.ask(1, Call::SetNetworkActive(false));
    rig.mine(1, own);
    for _ in 0..100 {
        rig.mine(0, 1);
        rig.run_s(1);
    }
    rig.ask(1, Call::SetNetworkActive(true));
    rig.happens(30, |rig| rig.node(1).chain().tip() == rig.node(0).chain().tip())
}

#[test]
fn a_pruned_relay_carries_blocks_between_builders() {
    assert!([0, 5, 99].into_iter().all(|own| crosses(1, own)));
}

#[test]
fn a_pruned_relay_turns_to_a_builder_for_one_that_is_stuck() {
    // The builders cannot reach each other, and the second one's relay knows only the first one's.
    let mut settings = layout(2, 2, &[(2, 0), (1, 3)]);
    settings[..2].iter_mut().for_each(|node| publish(node, &[]));
    settings[2..].iter_mut().for_each(|node| node.chain.keep_bytes = Some(1));
    (settings[3].peers.outbound, settings[3].peers.bootstrap) = (1, vec![contact(2)]);
    let mut rig = Rig::new(settings, 1);
    rig.assume_ready(0);
    rig.run_s(15);
    rig.ask(1, Call::SetNetworkActive(false));
    for _ in 0..20 {
        rig.mine(0, 1);
        rig.run_s(1);
    }
    rig.ask(1, Call::SetNetworkActive(true));
    assert!(rig.happens(30, |rig| rig.height(1) == 20));
}

#[test]
fn a_row_of_pruned_relays_carries_blocks_between_builders() {
    for (relays, own) in [(2, 0), (2, 5), (2, 99), (6, 0), (6, 99)] {
        assert!(crosses(relays, own), "{relays} {own}");
    }
}

/// Whether a relay that keeps two blocks starts over for a longer branch that the last builder has signed, and
/// that no builder follows.
fn starts_over_for_one_builder(has_courier: bool) -> bool {
    let mut settings = layout(3, 1, &[(3, 0)]);
    (settings[3].chain.keep_bytes, settings[3].courier.enabled) = (Some(1), has_courier);
    let mut rig = chain_of(settings, 0);
    let branch = rig.branch(2, rig.node(0).chain().tip(), 12, &[]);
    rig.mine(0, 10);
    rig.run_s(5);
    rig.show(3, branch.iter().map(|block| block.header().clone()));
    rig.mine(0, 1);
    rig.happens(20, |rig| {
        rig.serve_outlines(&branch);
        rig.hosts[3].wants_restart
    })
}

#[test]
fn one_builders_branch_does_not_make_a_pruned_relay_start_over() {
    assert!(!starts_over_for_one_builder(true));
}

#[test]
fn one_builders_branch_does_not_make_a_relay_without_a_courier_start_over() {
    assert!(!starts_over_for_one_builder(false));
}

#[test]
fn an_invalid_branch_does_not_make_a_relay_that_hears_only_two_builders_start_over() {
    let mut settings = layout(2, 1, &[(2, 0)]);
    (settings[2].chain.keep_bytes, settings[2].courier.enabled) = (Some(1), false);
    let mut rig = chain_of(settings, 0);
    rig.kill(1, 0);
    // Each coinbase names the wrong height.
    let branch = rig.branch(1, Tip { height: 50, ..rig.node(0).chain().tip() }, 12, &[]);
    rig.mine(0, 10);
    rig.run_s(5);
    rig.say_as(
        contact(1),
        2,
        Purpose::Gossip,
        branch.iter().map(|block| super::tip(block.header())),
    );
    let starts_over = rig.happens(20, |rig| {
        rig.serve_outlines(&branch);
        rig.hosts[2].wants_restart
    });
    assert!(!starts_over);
    assert_eq!(rig.first_answer(2, 0), Some(10));
}
