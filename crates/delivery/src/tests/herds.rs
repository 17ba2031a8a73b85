//! Many new packages at once.

use ferro_wire::courier::MAX_BATCH_TXS;

use super::*;

fn batch(coins: std::ops::Range<u32>) -> CourierMessage {
    let offer =
        |coin: u32| (ParcelId { serial: coin.into(), ..FIRST }, payment(coin, 1_000).into());
    CourierMessage::Batch(coins.map(offer).collect())
}

#[test]
fn a_herd_and_its_receipts_take_few_messages_and_little_more_than_a_round_trip() {
    let mut network = Network::start(2, &Settings::default(), true);
    let ids = Vec::from_iter((0..1_000).map(|k| network.send(k.into(), &payment(k, 1_000))));
    for span_ms in [20, 130] {
        network.run_ms(span_ms);
        assert!((1..2 * 60).contains(&network.packets.len()), "{}", network.packets.len());
    }
    network.run_ms(80);
    assert!(ids.iter().all(|id| network.holding(*id) == 2));
    assert_eq!(network.sender.courier.stats().offers, 2_000);
}

#[test]
fn a_notice_does_not_overtake_the_receipt_that_it_ends() {
    let (mut builder, view, link) = (Builder::new(), MemoryView::new(), LinkId(1));
    builder.open(link, Moment::START);
    assert!(builder.step(Some((link, batch(0..1))), &view, Moment::START).is_empty());
    builder.pool.submit(&payment(0, 9_000), &view, Options::default()).unwrap();
    let said = builder.step(None, &view, Moment::START).into_iter().map(|action| match action {
        LinkAction::Send { message, .. } => over_the_wire(&message),
        other => panic!("{other:?}"),
    });
    assert!(said.eq([CourierMessage::Held(vec![FIRST]), CourierMessage::Notice(FIRST)]));
}

#[test]
fn a_batch_is_neither_empty_nor_long() {
    let is_read = |count: usize| {
        let mut bytes = Vec::new();
        Message::from(batch(0..count as u32)).encode_compact(&mut bytes);
        Message::decode(&bytes).is_ok()
    };
    assert_eq!([0, MAX_BATCH_TXS, MAX_BATCH_TXS + 1].map(is_read), [false, true, false]);
}

#[test]
fn a_builder_that_is_working_through_a_herd_is_not_asked_about_the_rest_of_it() {
    let mut network = Network::start(1, &Settings::default(), true);
    network.builders[0].reads_every = Duration::from_millis(15);
    let ids = Vec::from_iter((0..30_000).map(|k| network.send(k.into(), &payment(k, 1_000))));
    network.run_ms(5_000);
    assert!(network.builders[0].pool.len() < ids.len());
    network.run_ms(4_000);
    assert!(ids.iter().all(|id| network.holding(*id) == 1));
    let CourierStats { offers, asks, .. } = network.sender.courier.stats();
    assert!(offers == 30_000 && asks < 50, "{offers} offers, {asks} questions");
}
