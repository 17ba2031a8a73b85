//! Only evidence ends a start.

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{Block, ChainView};
use ferro_node::{Call, Reply, Submission, Unready};
use ferro_wire::blocks::BlockResponse;

use super::{chain_of, generate, layout, payment, publish};
use crate::rig::{Rig, contact};

/// Host 0 is silent for two minutes, during which `host` must give no answer. Then it has the right one.
fn waits_for_host_0(rig: &mut Rig, host: usize) {
    rig.hosts[0].is_paused = true;
    assert_eq!(rig.first_answer(host, 120), None);
    rig.hosts[0].is_paused = false;
    assert_eq!(rig.first_answer(host, 30), Some(rig.height(0)));
}

#[test]
fn a_stranger_cannot_vouch_for_a_tip() {
    let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 5);
    rig.restart_emptied(1);
    rig.show(1, [Block::genesis().header().clone()]);
    waits_for_host_0(&mut rig, 1);
}

#[test]
fn emptied_relays_do_not_vouch_for_each_other() {
    let mut rig = chain_of(layout(1, 2, &[(1, 0), (2, 0), (2, 1)]), 5);
    [1, 2].into_iter().for_each(|host| rig.restart_emptied(host));
    waits_for_host_0(&mut rig, 2);
}

#[test]
fn two_builders_of_three_do_not_start_a_chain() {
    let mut rig = chain_of(layout(3, 0, &[]), 5);
    [1, 2].into_iter().for_each(|host| rig.restart_emptied(host));
    waits_for_host_0(&mut rig, 1);
}

#[test]
fn the_only_published_builder_waits_to_be_dialled() {
    let mut settings = layout(2, 0, &[]);
    settings.iter_mut().for_each(|node| publish(node, &[1]));
    let mut rig = chain_of(settings, 5);
    rig.restart_emptied(1);
    waits_for_host_0(&mut rig, 1);
}

#[test]
fn a_builder_without_an_address_does_not_start_a_chain_with_an_emptied_fellow() {
    let mut settings = layout(3, 0, &[]);
    settings.iter_mut().for_each(|node| publish(node, &[1]));
    let mut rig = chain_of(settings, 5);
    [1, 2].into_iter().for_each(|host| rig.restart_emptied(host));
    waits_for_host_0(&mut rig, 2);
}

#[test]
fn a_builder_does_not_start_a_chain_with_the_emptied_relay_that_leads_to_its_fellow() {
    // The relay names nobody, or else the builder.
    for links in [&[(0, 2), (1, 2)][..], &[(0, 2), (1, 2), (2, 1)]] {
        let mut settings = layout(2, 1, links);
        settings.iter_mut().for_each(|node| publish(node, &[]));
        let mut rig = chain_of(settings, 5);
        [1, 2].into_iter().for_each(|host| rig.restart_emptied(host));
        waits_for_host_0(&mut rig, 1);
    }
}

#[test]
fn builders_that_meet_only_at_a_relay_come_back_unaided() {
    let mut settings = layout(3, 1, &[(0, 3), (1, 3), (2, 3)]);
    settings.iter_mut().for_each(|node| publish(node, &[]));
    let mut rig = chain_of(settings, 5);
    (0..4).for_each(|host| rig.kill(host, 0));
    (1..4).for_each(|host| rig.restart_emptied(host));
    assert_eq!(rig.first_answer(1, 60), None);
    rig.start(0);
    assert_eq!([1, 2, 0].map(|host| rig.first_answer(host, 30)), [Some(5); 3]);
}

#[test]
fn a_relay_that_had_nobody_to_ask_vouches_for_nothing() {
    let mut settings = layout(1, 2, &[(0, 1), (2, 1)]);
    settings.iter_mut().for_each(|node| publish(node, &[]));
    let mut rig = chain_of(settings, 5);
    [1, 2].into_iter().for_each(|host| rig.restart_emptied(host));
    waits_for_host_0(&mut rig, 2);
}

#[test]
fn a_node_that_loses_its_source_half_way_is_not_ready() {
    for height in [0, 100] {
        // Its other peer is stuck at the same block.
        let mut rig = chain_of(layout(1, 2, &[(1, 0), (2, 1)]), 300);
        rig.delay = Duration::from_millis(50);
        [1, 2].into_iter().for_each(|host| rig.restart_emptied(host));
        assert!(rig.happens(10, |rig| {
            let chain = rig.node(1).chain();
            rig.height(1) >= height && chain.best_header() != chain.tip_id()
        }));
        rig.kill(0, 0);
        assert_eq!(rig.first_answer(1, 120), None);
        rig.start(0);
        assert_eq!(rig.first_answer(1, 30), Some(300));
    }
}

#[test]
fn a_whole_network_comes_back_unaided_although_its_builders_are_emptied() {
    let mut settings = layout(2, 2, &[(2, 1), (3, 2)]);
    settings[..2].iter_mut().for_each(|node| node.peers.bootstrap = vec![contact(3)]);
    let mut rig = chain_of(settings, 5);
    (0..4).for_each(|host| rig.kill(host, 0));
    [0, 1].into_iter().for_each(|host| rig.restart_emptied(host));
    [2, 3].into_iter().for_each(|host| rig.start(host));
    assert_eq!([0, 1, 2, 3].map(|host| rig.first_answer(host, 10)), [Some(5); 4]);
}

#[test]
fn a_builder_calls_its_roll_and_hangs_up_afterwards() {
    let mut settings = layout(1, 1, &[]);
    settings[0].peers.bootstrap = vec![contact(1)];
    let mut rig = Rig::new(settings, 1);
    assert_eq!(rig.first_answer(0, 5), Some(0));
    rig.run_s(10);
    assert!(
        rig.node(0).peers().iter().all(|info| info.peer.purpose != ferro_wire::Purpose::Gossip)
    );
}

#[test]
fn builders_that_lose_the_only_whole_chains_come_back_unaided() {
    let mut settings = layout(2, 1, &[(2, 0)]);
    settings[..2].iter_mut().for_each(|node| node.peers.bootstrap = vec![contact(2)]);
    settings[2].chain.keep_bytes = Some(1);
    let mut rig = chain_of(settings, 10);
    [0, 1].into_iter().for_each(|host| rig.restart_emptied(host));
    rig.hosts[..2].iter_mut().for_each(|builder| builder.may_restart = true);
    assert_eq!([0, 1].map(|host| rig.first_answer(host, 600)), [Some(10); 2]);
    rig.mine(0, 12);
    rig.run_s(5);
    assert_eq!([1, 2].map(|host| rig.first_answer(host, 1)), [Some(22); 2]);
}

#[test]
fn a_network_that_has_lost_a_builder_starts_on_the_operators_order() {
    let mut rig = chain_of(layout(2, 1, &[(2, 0)]), 5);
    (0..3).for_each(|host| rig.kill(host, 0));
    [0, 2].into_iter().for_each(|host| rig.start(host));
    assert_eq!(rig.first_answer(0, 120), None);
    assert_eq!(rig.node(0).why_not_ready(), Some(Unready::Missing(contact(1).id)));
    rig.assume_ready(0);
    assert_eq!(rig.first_answer(2, 3), Some(5));
}

#[test]
fn relays_on_an_island_have_a_builders_word_by_courier() {
    let mut rig = Rig::new(layout(1, 2, &[(2, 1), (1, 2)]), 1);
    assert_eq!([1, 2].map(|host| rig.first_answer(host, 5)), [Some(0); 2]);
    rig.mine(0, 5);
    [1, 2].into_iter().for_each(|host| rig.restart(host));
    assert_eq!(rig.first_answer(1, 120), None);
}

#[test]
fn a_starting_node_hands_its_packages_to_the_builders() {
    let mut rig = Rig::new(layout(1, 2, &[(2, 1), (1, 2)]), 1);
    rig.run_s(5);
    let tx = payment(0, 1_000);
    rig.call(
        1,
        Call::Submit(Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: true }),
    );
    rig.run_s(5);
    [1, 2].into_iter().for_each(|host| rig.kill(host, 0));
    rig.mine(0, 5);
    rig.restart(0);
    rig.start(1);
    assert!(rig.happens(10, |rig| rig.node(0).pool().contains(&tx.txid())));
    assert!(!rig.node(1).is_ready());
}

#[test]
fn a_stale_header_does_not_keep_a_node_starting() {
    let mut rig = chain_of(super::scheduled(layout(1, 1, &[(1, 0)]), 5), 100);
    let chain = rig.node(0).chain();
    let known =
        (1..100).map(|height| chain.tree()[chain.active_at(height).unwrap()].header().clone());
    let mut known = known.collect::<Vec<_>>().into_iter();
    let lost = rig.branch(0, chain.tip(), 2, &[]);
    rig.restart(1);
    rig.show(1, [lost[1].header().clone()]);
    let is_ready = (0..4).any(|_| {
        rig.serve(|_| Some(BlockResponse::Headers(known.next().into_iter().collect())));
        rig.first_answer(1, 3).is_some()
    });
    assert!(is_ready);
}

#[test]
fn a_start_does_not_end_on_the_word_of_a_peer_that_is_cut_off() {
    let mut rig = chain_of(layout(1, 2, &[(1, 0), (2, 0), (2, 1)]), 3);
    rig.kill(2, 0);
    rig.ask(1, Call::Peers(ferro_relay::peers::PeerCommand::Remove(contact(0).id)));
    rig.mine(0, 5);
    rig.hosts[0].is_paused = true;
    rig.start(2);
    assert_eq!(rig.first_answer(2, 60), None);
    rig.hosts[0].is_paused = false;
    assert_eq!(rig.first_answer(2, 30), Some(8));
}

#[test]
fn an_emptied_builder_that_names_nobody_begins_no_chain() {
    let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 5);
    rig.hosts[1].is_paused = true;
    rig.restart_emptied(0);
    assert_eq!(rig.first_answer(0, 120), None);
    assert!(matches!(rig.ask(0, generate(None)), Reply::NotReady(Unready::Empty)));
    rig.hosts[1].is_paused = false;
    assert!(rig.happens(60, |rig| rig.height(0) == 5));
    assert_eq!(rig.first_answer(0, 30), Some(5));
}

#[test]
fn builders_that_have_all_been_emptied_begin_no_chain() {
    let mut rig = chain_of(layout(3, 0, &[]), 5);
    (0..3).for_each(|host| rig.kill(host, 0));
    (0..3).for_each(|host| rig.restart_emptied(host));
    assert_eq!(rig.first_answer(0, 120), None);
}

#[test]
fn one_builder_of_a_new_network_needs_to_be_told_so() {
    let mut rig = Rig::new(layout(3, 0, &[]), 1);
    [1, 2].into_iter().for_each(|host| rig.restart_emptied(host));
    assert_eq!([0, 1, 2].map(|host| rig.first_answer(host, 10)), [Some(0); 3]);
}

#[test]
fn a_builder_with_an_old_disk_that_names_nobody_says_that_it_hears_no_other() {
    let mut settings = layout(2, 0, &[]);
    settings.iter_mut().for_each(|node| publish(node, &[]));
    let mut rig = chain_of(settings, 5);
    rig.restart(0);
    assert_eq!(rig.first_answer(0, 5), Some(5));
    assert!(rig.node(0).freshness().is_stale);
}

#[test]
fn a_sole_builder_that_names_nobody_lets_its_relays_show_that_its_disk_is_old() {
    // After a long outage the relay dials less often.
    for outage_s in [0, 600] {
        let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 0);
        rig.hosts[0].remembers = true;
        rig.mine(0, 5);
        rig.run_s(5);
        rig.kill(0, 0);
        rig.run_s(outage_s);
        rig.hosts[0].chain = Arc::default();
        rig.hosts[0].first_chain = Arc::downgrade(&rig.hosts[0].chain);
        rig.start(0);
        rig.show(0, [Block::genesis().header().clone()]);
        assert_eq!(rig.first_answer(0, 15), Some(5));

        rig.kill(1, 0);
        rig.run_s(5);
        rig.restart(0);
        assert_eq!(rig.first_answer(0, 15), Some(5));
    }
}

#[test]
fn silence_ends_no_start_of_a_sole_builder_that_signs_by_the_clock_or_has_had_more() {
    for (interval_s, former_height) in [(3_600, 5), (0, 6)] {
        let mut rig = chain_of(super::scheduled(layout(1, 1, &[(1, 0)]), interval_s), 0);
        rig.hosts[0].remembers = true;
        rig.mine(0, 5);
        rig.run_s(5);
        rig.kill(1, 0);
        rig.restart(0);
        rig.node_mut(0).set_former_height(former_height);
        assert_eq!(rig.first_answer(0, 120), None);
        rig.start(1);
        assert_eq!(
            rig.first_answer(0, 15).is_some(),
            former_height == 5,
            "its relay has five blocks"
        );
    }
}
