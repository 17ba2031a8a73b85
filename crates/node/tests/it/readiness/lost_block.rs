//! When a node that cannot read one of its blocks gives up its chain.

use ferro_chain::{Block, ChainStore, ChainView};
use ferro_node::{BlockCall, Call, Reply, Settings, Unready};

use super::{chain_of, layout};
use crate::rig::{Rig, contact};

impl Rig {
    /// Restarts a node without its block at this height. The node finds that out at once.
    fn lose_block(&mut self, host: usize, height: u32) {
        let hash = self.node(host).chain().hash_at(height).unwrap();
        self.hosts[host].chain.lose_body(&hash);
        self.restart(host);
        let chain = self.node(host).chain();
        assert!(chain.reader(chain.active_at(height).unwrap()).unwrap().block().is_err());
    }

    fn gives_up(&mut self, host: usize, seconds: u64) -> bool {
        self.hosts[host].may_restart = true;
        self.happens(seconds, |rig| rig.hosts[host].wants_restart)
    }

    /// The node makes blocks while it is cut off, until they have left its memory.
    fn mine_alone(&mut self, host: usize, blocks: u32) {
        self.ask(host, Call::SetNetworkActive(false));
        self.mine(host, blocks);
        self.run_s(10);
    }
}

/// Host 1 has followed the only builder, keeping two blocks, and is now away. Host 2 has not been there yet.
fn only_whole_chain(mut settings: Vec<Settings>) -> Rig {
    settings[1].chain.keep_bytes = Some(1);
    let mut rig = chain_of(settings, 0);
    rig.ask(2, Call::SetNetworkActive(false));
    rig.mine(0, 30);
    rig.run_s(10);
    rig.kill(1, 0);
    rig.lose_block(0, 10);
    rig.ask(2, Call::SetNetworkActive(true));
    rig
}

#[test]
fn a_chosen_peer_cannot_make_a_builder_give_up_the_only_chain() {
    let mut settings = layout(1, 2, &[(1, 0), (2, 0)]);
    settings[0].peers.outbound = 8;
    settings[2].peers.addnode.clear();
    settings[2].chain.keep_bytes = Some(1);
    let mut rig = only_whole_chain(settings);
    rig.ask(2, Call::Peers(ferro_relay::peers::PeerCommand::Remove(contact(0).id)));
    rig.hosts[0].contacts = vec![contact(2)];
    rig.hosts[0].remembers = true;
    rig.lose_block(0, 1);
    assert!(!rig.gives_up(0, 600));
    assert_eq!(rig.node(2).chain().tip().hash, Block::genesis().hash());
}

#[test]
fn a_named_peer_that_was_away_cannot_make_a_builder_give_up_the_only_chain() {
    let mut rig = only_whole_chain(layout(1, 2, &[(1, 0), (0, 2)]));
    assert!(!rig.gives_up(0, 600));
    assert_eq!([0, 2].map(|host| rig.height(host)), [30, 9]);
}

#[test]
fn one_builder_of_several_cannot_make_another_give_up_its_chain() {
    let mut rig = chain_of(layout(3, 0, &[]), 3);
    rig.mine_alone(0, 5);
    rig.kill(1, 0);
    rig.lose_block(0, 6);
    assert!(!rig.gives_up(0, 600));
    rig.start(1);
    assert!(rig.gives_up(0, 60));
    // They have had all that it could give.
    assert_eq!([1, 2].map(|host| rig.height(host)), [5, 5]);
}

/// The first builder has made two blocks alone and the second three, and the first one's disk is away
/// when they meet again.
fn reorganizing_without_a_disk() -> Rig {
    let mut rig = chain_of(layout(2, 0, &[]), 3);
    rig.mine_alone(0, 2);
    rig.mine(1, 3);
    rig.hosts[0].chain.set_unreadable(true);
    rig.ask(0, Call::SetNetworkActive(true));
    rig
}

#[test]
fn a_disk_that_is_away_during_a_reorganization_costs_no_chain() {
    let mut rig = reorganizing_without_a_disk();
    assert!(!rig.gives_up(0, 120));
    rig.hosts[0].chain.set_unreadable(false);
    assert!(!rig.gives_up(0, 600));
    assert_eq!(rig.node(0).chain().tip(), rig.node(1).chain().tip());
}

#[test]
fn a_block_that_stays_unreadable_does_not_hold_the_tip_for_ever() {
    assert!(reorganizing_without_a_disk().gives_up(0, 600));
}

#[test]
fn a_lost_body_that_nobody_sends_does_not_hold_the_tip_for_ever() {
    // The builder has forgotten the relay's last block, and the relay has no courier to hear it by.
    let mut settings = layout(1, 2, &[(1, 0), (2, 1)]);
    settings[2].courier.enabled = false;
    let mut rig = chain_of(settings, 1);
    rig.kill(2, 0);
    (0..2).for_each(|host| rig.kill(host, 0));
    (0..2).for_each(|host| rig.restart_emptied(host));
    rig.assume_ready(0);
    rig.run_s(5);
    rig.mine(0, 2);
    rig.start(2);
    rig.lose_block(2, 1);
    assert!(rig.gives_up(2, 15));
}

#[test]
fn a_reorganization_that_needs_a_lost_block_does_not_cost_the_only_chain() {
    let mut rig = chain_of(layout(1, 0, &[]), 30);
    // The block is lost between the ruling and the move.
    rig.hosts[0].chain.rule_out(&rig.node(0).chain().tip().hash).unwrap();
    rig.lose_block(0, 30);
    assert!(!rig.gives_up(0, 600));
    assert_eq!(rig.node(0).why_not_ready(), Some(Unready::LostBlock));
}

#[test]
fn a_ruling_that_is_refused_for_a_lost_block_is_not_kept() {
    for lost in [29, 30] {
        let mut rig = chain_of(layout(1, 0, &[]), 30);
        let hash = rig.node(0).chain().hash_at(29).unwrap();
        rig.lose_block(0, lost);
        rig.run_s(1);
        rig.call(0, Call::Block(BlockCall::Invalidate(hash)));
        rig.run_s(1);
        assert!(matches!(rig.replies.back(), Some((_, Reply::Invalidated(Err(_))))));
        assert!(!rig.gives_up(0, 600));
        rig.restart(0);
        assert_eq!(rig.first_answer(0, 5), Some(30));
        rig.mine(0, 1);
    }
}

/// Restarts a node whose coins are damaged, and with them its blocks at these heights.
fn lose_coins(rig: &mut Rig, host: usize, heights: &[u32]) {
    rig.run_s(10);
    for height in heights {
        rig.hosts[host].chain.lose_body(&rig.node(host).chain().hash_at(*height).unwrap());
    }
    rig.hosts[host].chain.lose_coins();
    rig.restart(host);
}

#[test]
fn a_lone_builder_makes_its_coins_again_before_it_answers() {
    let mut rig = chain_of(layout(1, 0, &[]), 150);
    lose_coins(&mut rig, 0, &[]);
    assert_eq!(rig.first_answer(0, 5), Some(150));
}

#[test]
fn a_lone_builder_that_is_short_of_its_old_tip_waits_for_its_operator() {
    for lost in [1, 30] {
        let mut rig = chain_of(layout(1, 0, &[]), 30);
        lose_coins(&mut rig, 0, &[lost]);
        for _ in 0..2 {
            assert_eq!(rig.first_answer(0, 120), None);
            rig.restart(0);
        }
        rig.run_s(1);
        rig.assume_ready(0);
        rig.mine(0, 1);
        assert_eq!(rig.height(0), lost);
    }
}

#[test]
fn a_node_that_lost_its_coins_fetches_the_blocks_that_went_with_them() {
    for (builders, relays, links) in [(2, 0, &[][..]), (1, 1, &[(1, 0)][..])] {
        let mut rig = chain_of(layout(builders, relays, links), 30);
        lose_coins(&mut rig, 0, &[1, 17, 30]);
        assert_eq!(rig.first_answer(0, 60), Some(30));
    }
}
