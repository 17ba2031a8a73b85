//! A relay that is full of what blocks pass over.

use std::time::Duration;

use ferro_chain::Script;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{BlockCall, Call};

use crate::rig::{Rig, network};

const RELAY: usize = 2;
const HOUR_MS: i64 = 3_600_000;

#[test]
fn a_relay_drops_junk_although_its_clock_is_an_hour_ahead() {
    for (at_start_ms, later_ms) in [(0, 0), (HOUR_MS, HOUR_MS), (0, HOUR_MS)] {
        let mut settings = network(RELAY, 1, 1_000_000, true);
        settings[RELAY].pool.max_vbytes = 11_000;
        let mut rig = Rig::new(settings, 1);
        rig.hosts[RELAY].clock_error_ms = at_start_ms;
        let settle = |rig: &mut Rig| {
            let end = rig.now + Duration::from_secs(10);
            while rig.turn(end).is_some() {}
            rig.node(RELAY).pool().len()
        };
        settle(&mut rig);
        rig.hosts[RELAY].clock_error_ms = later_ms;
        let junk = |coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(6_000 + u64::from(coin));
        rig.push_as_stranger(RELAY, &Vec::from_iter((0..150).map(|it| vec![junk(it).build()])));
        let full = settle(&mut rig);
        let [_, left] = [0, 1].map(|builder| {
            let (payout, txs) = (Script::faucet(), Some(Vec::new()));
            rig.call(builder, Call::Block(BlockCall::Generate { payout, txs, submit: true }));
            settle(&mut rig)
        });
        assert!(
            left < full * 2 / 3,
            "{left} of {full} are left, at {at_start_ms} and {later_ms} ms"
        );
    }
}
