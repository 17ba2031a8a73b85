//! Pins of hundreds of transactions, which only the builders hold.

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};

use super::FAR_DEADLINE;
use super::world::{BLOCK_VBYTES, World};
use crate::rig::network;

/// A rival for a coin, and its descendants.
fn chain(coin: u32, first_sat: u64, length: u64) -> Vec<Tx> {
    let mut txs = vec![TxBuilder::new([Utxo::genesis(coin)]).fee_sat(first_sat).build()];
    for link in 1..length {
        let fee_sat = 200 + (link * 7 + u64::from(coin) * 13) % 100;
        txs.push(TxBuilder::new([Utxo::of(&txs[txs.len() - 1], 0)]).fee_sat(fee_sat).build());
    }
    txs
}

#[test]
fn a_wide_pin_is_outbid_by_the_cheapest_rung_that_can_or_not_at_all() {
    for (chains, length, has_courier) in [(20, 20, true), (6, 41, false)] {
        // Its total decides, or its best feerate does. Either can be beyond the top rung.
        for (first_sat, is_in_reach) in
            [(300, true), (20_000, true), (300_000, false), (5_000_000, false)]
        {
            let mut world = World::on(network(2, 1, BLOCK_VBYTES, has_courier), 1, 1);
            world.parent = TxBuilder::new([Utxo::genesis(0)]).anchor().build();
            let coins = (100..100 + chains).map(Utxo::genesis);
            let child = TxBuilder::new(coins.chain([Utxo::anchor_of(&world.parent)]));
            world.rungs = (1..=20).map(|it| child.clone().fee_sat(it * 40_000).build()).collect();
            let pins = (0..chains)
                .map(|it| chain(100 + it, if it == 0 { first_sat } else { 300 }, length));
            world.pool_only_at(&[0, 1], &Vec::from_iter(pins));

            let builder = world.rig.node(0);
            assert_eq!(builder.pool().len() as u64, u64::from(chains) * length);
            let needed = world.cheapest_at(0);
            assert_eq!(needed.is_some(), is_in_reach);

            world.submit(FAR_DEADLINE);
            world.run_s(3);
            let rung = world.listed().ladder.unwrap().rung;
            assert_eq!(
                (rung, world.rung_at(0)),
                (needed.unwrap_or(0), needed),
                "{chains} {first_sat}"
            );
        }
    }
}
