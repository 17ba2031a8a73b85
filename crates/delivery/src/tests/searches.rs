//! How far a relay without a courier passes on a search.

use ferro_wire::carry::{Body, Request};

use super::*;
use crate::carrier::{Carrier, Ways};

/// The copies that a relay with 16 links makes of a search that has passed so many others.
fn copies(are_crowded: bool, hops: u64) -> usize {
    let mut network = Network::new(1, &Settings::default());
    let tx = TxBuilder::new([Utxo::genesis(0)]).fee_sat(1_000).build();
    let txs = [tx];
    network.home.pool.submit(&txs, &network.chain, Options::default()).unwrap();
    let (mut carrier, mut neighbours) = (Carrier::new(network.now), Neighbours::default());
    (0..16).for_each(|link| neighbours.insert(0, LinkId(link)));
    carrier.handle_peer_up(LinkId(0), network.now);
    let mut search = Request::urgent(1, Body::Parcel(FIRST, txs.into())).into_search();
    search.path.extend(0..hops);
    network.drive(|_, cx| {
        let (builders, neighbours) = (Vec::new(), &mut neighbours);
        let ways = Ways {
            builders,
            lagging: 0,
            spared: 0,
            short: 0,
            swamped: 0,
            are_crowded,
            all: 1,
            neighbours,
        };
        carrier.pass_on(LinkId(0), (search, 0), ways, cx);
        let is_copy =
            |it: &LinkAction| matches!(it, LinkAction::Send { message: Message::Carry(_), .. });
        std::iter::from_fn(|| cx.outbox.poll()).filter(is_copy).count()
    })
}

#[test]
fn in_a_large_network_only_a_source_s_neighbours_spread_its_search() {
    assert_eq!([copies(false, 0), copies(false, 3)], [15, 15]);
    assert_eq!([copies(true, 0), copies(true, 1)], [15, 1]);
}
