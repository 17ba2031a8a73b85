//! A large parcel that is pinned waits for a hint, so strangers must not be able to silence that.

use ferro_wire::courier::MAX_QUESTIONS;

use super::*;

/// Over twice the watches for hints that a builder is sure to keep.
const WATCHES: u32 = 280_000;
const STRANGERS_COINS: std::ops::Range<u32> = 100..100 + WATCHES;

/// Pins a large parcel, has a stranger send each message, and frees the parcel. Returns how often it was offered.
fn offers_until_held(messages: impl Iterator<Item = CourierMessage>) -> u64 {
    let mut network = Network::start(1, &Settings::default(), true);
    network.plant(0, &[TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(8_000_000).build()]);
    let large = TxBuilder::new([Utxo::genesis(0)]).fee_sat(900_000).witness_pad(380_000).build();
    let id = network.send(0, &[large]);
    network.run_ms(8_000);

    let (builder, now) = (&mut network.builders[0], network.now);
    for (link, message) in (1 << 20..).map(LinkId).zip(messages) {
        builder.intake.handle_peer_up(&caller(link, Purpose::Courier), now);
        builder.endpoint.handle_peer_up(link, NodeId([9; 32]), &mut Outbox::default());
        for action in builder.step(Some((link, message)), &network.chain, now) {
            if let LinkAction::Send { link, message } = action
                && builder.has(link)
            {
                network.packets.push_front((now, Packet::ToCourier(link, over_the_wire(&message))));
            }
        }
        builder.intake.handle_peer_down(link);
    }
    network.run_ms(2_000);
    assert_eq!(network.holding(id), 0);

    network.plant(0, &payment(1, 9_000_000));
    network.run_ms(10_000);
    assert_eq!(network.holding(id), 1);
    network.sender.courier.stats().offers
}

#[test]
fn strangers_questions_do_not_delay_a_large_parcel_whose_pin_goes() {
    let checks = STRANGERS_COINS.step_by(MAX_QUESTIONS).map(|first| {
        let ask = |coin| Question::new(FIRST, &payment(coin, 1_000));
        CourierMessage::Check((first..).take(MAX_QUESTIONS).filter_map(ask).collect())
    });
    assert_eq!(offers_until_held(checks), 2);
}

#[test]
fn strangers_refused_offers_do_not_delay_a_large_parcel_whose_pin_goes() {
    let orphans = STRANGERS_COINS.step_by(endpoint::MAX_TXIDS).map(|first| {
        let missing =
            |coin| Utxo::anchor_of(&TxBuilder::new([Utxo::genesis(coin)]).anchor().build());
        let inputs = (first..).take(endpoint::MAX_TXIDS).map(missing).chain([Utxo::genesis(first)]);
        CourierMessage::Offer(
            FIRST,
            [TxBuilder::new(inputs).fee_sat(90_000).pad(4_096).build()].into(),
        )
    });
    assert_eq!(offers_until_held(orphans), 2);
}

/// The parcel outbids its rival, but is kept out by the size of a cluster. What frees it is no conflict of its own.
#[test]
fn a_large_parcel_does_not_wait_for_a_hint_that_may_not_come() {
    let mut network = Network::start(1, &Settings::default(), true);
    let mut limits = Limits::default();
    limits.defences.cluster_eviction = false;
    network.builders[0].pool = Pool::new(limits, Arc::new(StandInVerifier::new(0)), 1);
    let parent = TxBuilder::new([Utxo::genesis(2)]).fee_sat(1_000).outputs(2).build();
    let child = |vout: u32, fee_sat| {
        let inputs = [Utxo::of(&parent, vout), Utxo::genesis(vout)];
        [TxBuilder::new(inputs).fee_sat(fee_sat).pad(90_000).build()]
    };
    for txs in [[parent.clone()], child(1, 200_000), payment(0, 1_000)] {
        network.plant(0, &txs);
    }
    let id = network.send(0, &child(0, 9_000_000));
    network.run_ms(5_000);
    assert_eq!(network.sender.receipts(id, network.now).refusing[0].1.conflicts.len(), 1);
    network.plant(0, &payment(1, 900_000));
    network.run_ms(10_000);
    assert_eq!(network.holding(id), 1);
}
