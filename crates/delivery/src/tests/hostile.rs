//! Strangers and counterparties that try to turn a builder's defences against an honest courier.

use super::*;
use ferro_relay::intake::Origin;

const CROWD: std::ops::Range<u64> = 1_000_000..1_015_000;

impl Network {
    /// Puts 15,000 other couriers deep in the first builder's debt, which shrinks everyone's share.
    fn flood(&mut self) {
        let builder = &mut self.builders[0];
        for link in CROWD.map(LinkId) {
            builder.open(link, self.now);
            builder.intake.charge(Origin::Courier(link), 1 << 30, self.now, &mut Outbox::default());
        }
    }

    /// Gives the courier parcels that the builder had first, so that its link has no credit.
    fn send_known(&mut self, count: u32) {
        for coin in 100..100 + count {
            self.plant(0, &payment(coin, 1_000));
            self.send(coin.into(), &payment(coin, 1_000));
        }
        self.run_ms(2_000);
    }

    pub(super) fn take_every_watch(&mut self) {
        let others: Vec<Tx> =
            (1_000_000..1_000_064).flat_map(|coin| payment(coin, 1_000)).collect();
        others.iter().for_each(|tx| self.plant(0, std::slice::from_ref(tx)));
        let Builder { endpoint, intake, pool, .. } = &mut self.builders[0];
        let (now, view, outbox) = (self.now, &self.chain, &mut Outbox::default());
        for serial in 0..3_200 {
            let question = Question::new(ParcelId { serial, ..FIRST }, &others);
            let ask = CourierMessage::Check(Vec::from_iter(question));
            let mut cx = Context { routes: &[], now, intake, pool, view, is_ready: true, outbox };
            endpoint.handle_message(LinkId(CROWD.start), ask, &mut cx);
        }
    }

    fn assert_rescue_arrives_within(&mut self, span_ms: u64) {
        let txs = rescue(10_000, 1);
        self.send(0, &txs);
        self.run_ms(span_ms);
        assert!(self.builders[0].pool.contains(&txs[1].txid()));
    }
}

#[test]
fn a_blocks_questions_do_not_get_a_courier_paused_in_a_flood() {
    let mut network = Network::new(1, &Settings::default());
    network.send_known(150);
    network.builders[0].endpoint.handle_reorganization();
    network.flood();
    network.sender.hurry_round();
    network.run_ms(10_000);
    network.assert_rescue_arrives_within(50);
}

#[test]
fn a_counterpartys_bumps_do_not_get_a_courier_paused_in_a_flood() {
    let mut network = Network::new(1, &Settings::default());
    network.send_known(20);
    network.flood();
    for bump in 1..=3 {
        (100..120).for_each(|coin| network.plant(0, &payment(coin, 5_000 * bump)));
        network.run_ms(5_000);
    }
    network.assert_rescue_arrives_within(50);
}

#[test]
fn a_rescue_takes_a_new_link_rather_than_wait_out_a_pause() {
    let mut network = Network::new(1, &Settings::default());
    let (link, pause) = (network.builders[0].link.unwrap(), Duration::from_secs(30));
    network.deliver(Packet::ToCourier(link, CourierMessage::Paused(pause)));
    network.run_ms(1_000);
    assert_eq!(network.dials, 1);
    network.assert_rescue_arrives_within(200);
    assert_eq!(network.dials, 2);
}

#[test]
fn a_rescue_takes_a_new_link_rather_than_wait_behind_questions_that_are_not_read() {
    let mut network = Network::new(1, &Settings::default());
    network.send_known(1_000);
    network.builders[0].endpoint.handle_reorganization();
    network.sender.hurry_round();
    network.run_ms(320);
    // The builder never reads this link again.
    network.builders[0].link = None;
    let id = network.send(0, &rescue(10_000, 1));
    network.run_ms(500);
    assert_eq!((network.holding(id), network.dials), (1, 2));
}

#[test]
fn a_dial_is_given_up_if_the_old_link_answers_first() {
    let mut network = Network::new(1, &Settings::default());
    network.send_known(1_000);
    network.builders[0].endpoint.handle_reorganization();
    network.sender.hurry_round();
    network.run_ms(320);
    let (links, id) = (network.links(), network.send(0, &rescue(10_000, 1)));
    network.builders[0].is_crowded = true;
    network.run_ms(0);
    network.packets.iter_mut().for_each(|(at, _)| *at += Duration::from_millis(400));
    network.run_ms(400);
    assert_eq!(network.dials, 2);
    network.run_ms(2_000);
    network.deliver(Packet::Up(network.last_dial));
    assert_eq!((network.holding(id), network.dials, network.links()), (1, 2, links));
}

#[test]
fn a_slow_link_is_kept_while_no_dial_gets_through() {
    let mut network = Network::new(1, &Settings::default());
    let earlier = network.send(1, &payment(9, 1_000));
    network.run_ms(100);
    network.builders[0].is_crowded = true;
    let (link, pause) = (network.builders[0].link.unwrap(), Duration::from_secs(30));
    network.deliver(Packet::ToCourier(link, CourierMessage::Paused(pause)));
    network.assert_rescue_arrives_within(50);
    network.run_ms(10_000);
    assert_eq!((network.holding(earlier), network.dials), (1, 2));
    assert_eq!(network.links(), [link]);
}

#[test]
fn a_replacement_that_fails_is_dialled_again() {
    let mut network = Network::new(1, &Settings::default());
    (network.builders[0].is_crowded, network.builders[0].is_frozen) = (true, true);
    let (link, pause) = (network.builders[0].link.unwrap(), Duration::from_secs(30));
    network.deliver(Packet::ToCourier(link, CourierMessage::Paused(pause)));
    let id = network.send(0, &rescue(10_000, 1));
    network.run_ms(100);
    network.cut(network.last_dial);
    (network.builders[0].is_crowded, network.builders[0].is_frozen) = (false, false);
    network.run_ms(500);
    assert_eq!((network.holding(id), network.dials), (1, 3));
}

#[test]
fn a_rescue_that_was_on_an_evicted_link_is_sent_again_at_once() {
    let mut network = Network::new(1, &Settings::default());
    let (link, id) = (network.builders[0].link.unwrap(), network.send(0, &rescue(10_000, 1)));
    network.run_ms(10);
    network.sender.courier.handle_dismissal(link);
    network.cut(link);
    network.run_ms(250);
    assert_eq!(network.holding(id), 1);
}

#[test]
fn a_pin_is_outlasted_though_strangers_hold_every_watch() {
    let mut network = Network::new(1, &Settings::default());
    let pins: Vec<Tx> = (0..64)
        .map(|coin| TxBuilder::new([coin, 100 + coin].map(Utxo::genesis)).fee_sat(9_000).build())
        .collect();
    pins.iter().for_each(|pin| network.plant(0, std::slice::from_ref(pin)));
    network.take_every_watch();

    let ours = TxBuilder::new((0..10).map(Utxo::genesis)).fee_sat(20_000).build();
    let id = network.send(0, &[ours]);
    network.run_ms(1_000);
    assert_eq!(network.holding(id), 0);
    (100..110).for_each(|coin| network.plant(0, &payment(coin, 90_000)));
    network.run_ms(600);
    assert_eq!(network.holding(id), 1);
}

#[test]
fn an_offer_of_more_parts_than_a_package_has_is_not_kept() {
    let (mut builder, view) = (Builder::new(), MemoryView::new());
    builder.open(LinkId(1), Moment::START);
    let offer =
        CourierMessage::Offer(FIRST, (0..65).flat_map(|coin| payment(coin, 1_000)).collect());
    builder.step(Some((LinkId(1), offer)), &view, Moment::START);
    assert_eq!((builder.endpoint.stats().refused, builder.pool.len()), (1, 0));
}

/// Each new link asks after the earlier parcel, and is answered at once.
#[test]
fn a_rescue_that_waits_for_the_intake_does_not_lose_its_place_over_and_over() {
    let mut network = Network::new(1, &Settings::default());
    network.send_known(1);
    network.builders[0].backlog = Duration::from_millis(1_500);
    let id = network.send(0, &rescue(10_000, 1));
    let seconds = (1..=30).find(|_| {
        network.run_ms(1_000);
        network.holding(id) == 1
    });
    assert!(seconds.is_some_and(|seconds| seconds <= 3) && network.dials <= 2);
}

/// A flooded builder reads two messages a second from a courier that has no credit. Gossip brings it
/// the five packages a second first, so that they earn none.
#[test]
fn a_busy_courier_that_is_read_slowly_gets_a_rescue_through() {
    let mut network = Network::new(1, &Settings::default());
    network.builders[0].reads_every = Duration::from_millis(500);
    for coin in 100..200 {
        network.plant(0, &payment(coin, 1_000));
        network.send(coin.into(), &payment(coin, 1_000));
        network.run_ms(200);
    }
    let id = ParcelId { priority: Priority(50_000), serial: 0 };
    network.keep(id, rescue(10_000, 1).into(), true);
    network.run_ms(10_000);
    assert_eq!(network.holding(id), 1);
}

/// However long it goes on, and whatever the packages pay.
#[test]
fn a_busy_courier_that_is_read_slowly_keeps_up() {
    let paces = [(500, 200, 50), (500, 100, 100), (300, 100, 20), (50, 10, 20)];
    for ((read_ms, sent_ms, is_new_every), has_lanes) in
        paces.into_iter().flat_map(|pace| [(pace, false), (pace, true)])
    {
        let mut network = Network::start(1, &Settings::default(), has_lanes);
        network.builders[0].reads_every = Duration::from_millis(read_ms);
        let mut ids = VecDeque::new();
        for coin in 0..120_000 / sent_ms as u32 {
            if coin % is_new_every > 0 {
                network.plant(0, &payment(coin, 1_000));
            }
            ids.push_back(network.send(coin.into(), &payment(coin, 1_000)));
            network.run_ms(sent_ms);
            let due = ids.pop_front_if(|id| (u64::from(coin) - id.serial) * sent_ms >= 10_000);
            if let Some(id) = due {
                assert_eq!(
                    network.holding(id),
                    1,
                    "{read_ms}, {sent_ms}: {id:?}, {} dials",
                    network.dials
                );
                network.sender.forget(id);
            }
        }
    }
}

/// They have all left before anything shows that the link is slow.
#[test]
fn a_rescue_does_not_wait_behind_a_burst_that_is_read_slowly() {
    let mut network = Network::new(1, &Settings::default());
    network.builders[0].reads_every = Duration::from_millis(500);
    for coin in 100..600 {
        network.plant(0, &payment(coin, 1_000));
        network.send(coin.into(), &payment(coin, 1_000));
    }
    network.assert_rescue_arrives_within(5_000);
}

/// Its receipts are late too, but what is held back loses its turn for nothing.
#[test]
fn a_besieged_intake_that_reads_promptly_does_not_hold_rescues_back() {
    for has_lanes in [false, true] {
        let mut network = Network::start(1, &Settings::default(), has_lanes);
        network.builders[0].backlog = Duration::from_secs(3);
        for coin in 0..2_000 {
            network.send(coin.into(), &payment(coin, 1_000));
            network.run_ms(10);
            let due = coin
                .checked_sub(350)
                .filter(|coin| *coin > 200)
                .map(|coin| payment(coin, 1_000)[0].txid());
            assert!(due.is_none_or(|txid| network.builders[0].pool.contains(&txid)), "{coin}");
        }
    }
}

/// The link is still taken for slow.
#[test]
fn rescues_reach_a_slow_builder_that_has_restarted() {
    let mut network = Network::new(1, &Settings::default());
    network.builders[0].reads_every = Duration::from_millis(1_500);
    network.send_known(3);
    network.restart(0);
    network.run_ms(10_000);
    (200..300).for_each(|coin| _ = network.send(coin.into(), &payment(coin, 1_000)));
    network.assert_rescue_arrives_within(500);
    assert_eq!(network.builders[0].pool.len(), 105);
}

/// How long a rescue takes to a builder whose line is full, from a node that sends a payment every `sent_ms`.
fn rescue_ms_with_a_lag_of_five_seconds(sent_ms: u64, has_lanes: bool) -> u64 {
    let mut network = Network::start(1, &Settings::default(), has_lanes);
    let txs = rescue(10_000, 1);
    for step in 1..=60_000 / sent_ms {
        let millis = step * sent_ms;
        network.builders[0].lag = Duration::from_millis((millis / 2).min(5_000));
        network.send(step, &payment(100 + step as u32, 1_000));
        if let Some(serial) = step.checked_sub(6_000 / sent_ms).filter(|serial| *serial > 0) {
            network.sender.forget(ParcelId { serial, ..FIRST });
        }
        if millis == 30_000 {
            network.send(0, &txs);
        }
        network.run_ms(sent_ms);
        if network.builders[0].pool.contains(&txs[1].txid()) {
            return millis - 30_000;
        }
    }
    u64::MAX
}

#[test]
fn a_link_that_is_late_but_not_slow_holds_no_rescue_back() {
    for has_lanes in [false, true] {
        let times = [5, 20, 100, 500, 1_000]
            .map(|sent_ms| rescue_ms_with_a_lag_of_five_seconds(sent_ms, has_lanes));
        assert!(times.iter().all(|ms| *ms < 5_100), "{times:?}");
    }
}

/// The longest that a rescue takes to a builder which reads a message every 5 ms, when it is sent in the
/// 3 s after `begin`. Also returns the most dials.
fn slowest_rescue_ms(begin: impl Fn(&mut Network)) -> (u64, usize) {
    let time = |after_ms, has_lanes| {
        let mut network = Network::start(1, &Settings::default(), has_lanes);
        network.builders[0].reads_every = Duration::from_millis(5);
        begin(&mut network);
        network.run_ms(after_ms);
        // In a flood a new link takes long.
        network.builders[0].is_crowded = true;
        let txs = rescue(10_000, 1);
        network.send(0, &txs);
        let has_arrived = |_: &u64| {
            network.run_ms(10);
            network.builders[0].pool.contains(&txs[1].txid())
        };
        (10 * (1..).find(has_arrived).unwrap(), network.dials)
    };
    let times = [0, 150, 300, 600, 1_000, 1_500, 3_000]
        .map(|after_ms| [time(after_ms, false), time(after_ms, true)])
        .concat();
    (times.iter().map(|time| time.0).max().unwrap(), times.iter().map(|time| time.1).max().unwrap())
}

/// The builder has two in three of them already.
fn burst(network: &mut Network, count: u32) -> Vec<(ParcelId, Contents)> {
    let make = |coin: u32| {
        let txs = payment(coin, 1_000);
        if !coin.is_multiple_of(3) {
            network.builders[0].pool.submit(&txs, &network.chain, Options::default()).unwrap();
        }
        (ParcelId { priority: Priority(coin), serial: coin.into() }, txs.into())
    };
    (100..100 + count).map(make).collect()
}

#[test]
fn a_rescue_does_not_wait_behind_what_a_reorganization_has_revived() {
    let revive = |network: &mut Network| {
        burst(network, 2_000).into_iter().for_each(|(id, txs)| network.keep(id, txs, false))
    };
    let (millis, dials) = slowest_rescue_ms(revive);
    assert!(millis <= 250 && dials == 1, "{millis} ms, {dials} dials");

    let mut network = Network::new(1, &Settings::default());
    network.builders[0].reads_every = Duration::from_millis(5);
    revive(&mut network);
    network.run_ms(5_000);
    assert_eq!(network.builders[0].pool.len(), 2_000, "the link is still kept busy");
}

#[test]
fn a_rescue_does_not_wait_behind_payments_that_gossip_has_delivered_after_all() {
    let fall_back = |network: &mut Network| {
        for (id, contents) in burst(network, 256) {
            network.drive(|sender, cx| sender.keep_payment(id, contents, (true, false), cx));
        }
        while network.sender.stats.payments_by_courier < 256 {
            network.run_ms(1);
        }
    };
    let (millis, _) = slowest_rescue_ms(fall_back);
    assert!(millis <= 250, "{millis} ms");

    let mut network = Network::new(1, &Settings::default());
    let began_at = network.now;
    fall_back(&mut network);
    network.run_ms(3_500 - (network.now - began_at).as_millis() as u64);
    assert_eq!(network.builders[0].pool.len(), 256);
    assert!(network.sender.courier.stats().offers < 128);
}
