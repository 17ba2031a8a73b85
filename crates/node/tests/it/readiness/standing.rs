//! What a node says while it hears that most builders are ahead of it, whatever keeps their blocks away.

use ferro_chain::ChainView;
use ferro_node::{BlockCall, Call, Unready};

use super::{chain_of, layout};
use crate::rig::Rig;

/// The last host is a relay that hears the builders on its courier's links, which bring no blocks.
fn blockless_relay(builders: usize) -> Rig {
    chain_of(layout(builders, 1, &[]), 0)
}

#[test]
fn a_relay_gives_no_reads_once_most_builders_have_signed_many_blocks_that_it_lacks() {
    for builders in [1, 3] {
        let mut rig = blockless_relay(builders);
        rig.mine(0, 13);
        rig.run_s(8);
        let relay = rig.node(builders);
        assert_eq!(relay.why_no_reads(), Some(Unready::CutOff));
        assert!(relay.freshness().is_stale && relay.is_ready());
    }
}

#[test]
fn a_few_blocks_that_a_relay_lacks_get_their_minute_only_if_they_are_news() {
    for is_news in [true, false] {
        let mut rig = blockless_relay(1);
        if !is_news {
            rig.cut(0, 1);
        }
        rig.mine(0, 5);
        rig.run_s(15);
        rig.cuts.clear();
        assert_eq!(rig.happens(30, |rig| rig.node(1).why_no_reads().is_some()), !is_news);
    }
}

#[test]
fn one_builder_that_is_far_ahead_stops_nothing() {
    let mut rig = blockless_relay(2);
    rig.cut(0, 1);
    rig.mine(0, 20);
    let is_stopped =
        |rig: &mut Rig| rig.node(2).why_no_reads().is_some() || rig.node(2).freshness().is_stale;
    assert!(!rig.happens(90, is_stopped));
}

#[test]
fn a_relay_or_builder_that_has_ruled_out_most_builders_branch_says_so_and_answers() {
    for host in [2, 3] {
        let mut rig = chain_of(layout(3, 1, &[(3, 0)]), 2);
        let block = rig.node(host).chain().tip().hash;
        rig.call(host, Call::Block(BlockCall::Invalidate(block)));
        rig.mine(0, 20);
        rig.run_s(35);
        let stale = Vec::from_iter((0..4).filter(|at| rig.node(*at).freshness().is_stale));
        assert_eq!((stale, rig.node(host).why_no_reads()), (vec![host], None));
    }
}
