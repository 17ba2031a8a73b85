//! Large parcels, from a node whose links all share a narrow way out.

use super::*;

const TEN_MBIT: u64 = 1_250_000;

/// Forty builders, and a node that has just been given this many parcels of this size.
fn sending(count: u32, bytes: usize, bytes_per_s: u64) -> (Network, Vec<(ParcelId, Tx)>) {
    let mut network = Network::start(40, &Settings::default(), true);
    network.run_ms(20_000);
    network.uplink = Some((bytes_per_s, network.now));
    let send = |coin: u32| {
        let tx = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(900_000).witness_pad(bytes).build();
        (network.send(coin.into(), std::slice::from_ref(&tx)), tx)
    };
    let sent = (10..10 + count).map(send).collect();
    (network, sent)
}

#[test]
fn a_large_parcel_crosses_a_slow_uplink_once_for_each_builder() {
    for bytes_per_s in [TEN_MBIT, TEN_MBIT / 2, TEN_MBIT / 5, TEN_MBIT / 10] {
        let (mut network, sent) = sending(1, 380_000, bytes_per_s);
        network.run_ms(1_000 + 41 * 380_000_000 / bytes_per_s);
        let offers = network.sender.courier.stats().offers;
        assert_eq!((network.holding(sent[0].0), offers, network.dials), (40, 40, 40));
    }
}

/// Gossip among the builders does the rest.
#[test]
fn one_copy_of_each_gets_out_first_and_a_small_rescue_overtakes_the_others() {
    for (count, bytes) in [(8, 380_000), (100, 20_000)] {
        let (mut network, sent) = sending(count, bytes, TEN_MBIT);
        network.run_ms(4_000);
        let id = network.send(0, &rescue(10_000, 1));
        network.run_ms(2_000);
        assert_eq!(network.holding(id), 40);
        let is_out = |tx: &Tx| network.builders.iter().any(|it| it.pool.contains(&tx.txid()));
        assert!(sent.iter().all(|(_, tx)| is_out(tx)));
    }
}

#[test]
fn a_fast_uplink_is_soon_used_although_some_builders_are_silent() {
    let (mut network, sent) = sending(1, 380_000, 100 * TEN_MBIT);
    network.builders.iter_mut().step_by(4).for_each(|builder| builder.is_frozen = true);
    network.run_ms(3_000);
    assert_eq!(network.holding(sent[0].0), 30);
}
