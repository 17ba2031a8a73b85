//! When the delivery monitor gives up on gossip.

use ferro_wire::Fingerprint;

use super::*;

const ID: ParcelId = ParcelId { priority: Priority(5_000), serial: 0 };

/// A builder that speaks each second, and is named by its link.
#[derive(Clone, Copy)]
struct Speaker {
    /// How long gossip takes to bring it the payment.
    delay_ms: Option<u64>,
    is_silent: bool,
    /// Whether it takes subscribers that do not insist.
    has_room: bool,
    full_until_ms: u64,
    fellows: Option<BuilderSet>,
}

const LACKING: Speaker = Speaker {
    delay_ms: None,
    is_silent: false,
    has_room: true,
    full_until_ms: 0,
    fellows: Some(!0),
};
const HOLDING: Speaker = Speaker { delay_ms: Some(300), ..LACKING };

fn describe(speakers: &[Speaker], millis: u64) -> Vec<BuilderLink> {
    let describe = |(place, it): (usize, &Speaker)| BuilderLink {
        link: LinkId(place as u64),
        bit: 1 << place,
        floor: Some(Priority(5_000 + u32::from(millis < it.full_until_ms))),
        fellows: it.fellows,
        is_needed: false,
    };
    speakers.iter().enumerate().map(describe).collect()
}

/// A payment is sent at 3 s. Returns how long it was until the node gave up on gossip.
fn time_to_notice(speakers: &[Speaker]) -> Option<u64> {
    time_to_notice_among(speakers.len(), speakers)
}

/// The same where the node has no link to the rest of the builders.
fn time_to_notice_among(builders: usize, speakers: &[Speaker]) -> Option<u64> {
    let mut monitor = DeliveryMonitor::new(builders, 1, Moment::START);
    let ([tx], mut outbox) = (payment(0, 1_000), Outbox::default());
    (0..30_000).step_by(100).find_map(|millis| {
        let now = Moment::from_micros(millis * 1_000);
        if millis == 3_000 {
            monitor.watch(ID, [tx.clone()].into(), true, now);
        }
        for (link, speaker) in
            (0..).zip(speakers).filter(|it| millis % 1_000 == 0 && !it.1.is_silent)
        {
            let is_due = |delay: &u64| (millis..millis + 1_000).contains(&(4_000 + delay));
            let own = speaker.delay_ms.filter(is_due).map(|_| Fingerprint::of(&tx).digest);
            let digests: Vec<u64> = own.into_iter().chain([millis << 32]).collect();
            let message = CourierMessage::Summary(Summary::new(&digests, vec![7], !millis).into());
            let CourierMessage::Summary(summary) = over_the_wire(&message.into()) else { panic!() };
            monitor.handle_summary(LinkId(link), &summary, &mut outbox, now);
        }
        let links = describe(speakers, millis);
        let floor = links.iter().filter_map(|it| it.floor).min().unwrap();
        let lost = monitor.handle_timeout(|| links, floor, &mut outbox, now);
        while let Some(LinkAction::Send { link, message }) = outbox.poll() {
            if over_the_wire(&message) == CourierMessage::Listen
                && !speakers[link.0 as usize].has_room
            {
                monitor.handle_end(link);
            }
        }
        (!lost.is_empty()).then(|| millis - 3_000)
    })
}

#[test]
fn a_lost_payment_is_noticed_in_time_though_builders_lie_or_are_down() {
    let silent = |speaker| Speaker { is_silent: true, ..speaker };
    assert_eq!(time_to_notice(&[LACKING]), Some(8_000));
    assert_eq!(time_to_notice(&[LACKING; 40]), Some(8_000));
    assert_eq!(time_to_notice(&[HOLDING, LACKING, LACKING]), Some(8_000));
    assert_eq!(time_to_notice(&[HOLDING, LACKING]), Some(8_000));
    assert_eq!(time_to_notice(&[HOLDING, HOLDING, LACKING]), Some(8_000));
    assert_eq!(time_to_notice(&[LACKING, silent(LACKING), LACKING]), Some(8_000));
    assert_eq!(time_to_notice(&[silent(HOLDING); 3]), Some(8_000));
}

#[test]
fn a_payment_is_not_shown_if_the_builders_that_would_take_it_have_it() {
    let full = Speaker { full_until_ms: u64::MAX, ..LACKING };
    assert_eq!(
        time_to_notice(&[HOLDING, Speaker { delay_ms: Some(6_900), ..HOLDING }, full]),
        None
    );
    assert_eq!(time_to_notice(&[Speaker { is_silent: true, ..HOLDING }, HOLDING, HOLDING]), None);
    assert_eq!(time_to_notice(&[full; 3]), None);
    assert_eq!(time_to_notice(&[Speaker { has_room: false, ..HOLDING }; 40]), None);
    assert_eq!(time_to_notice(&[Speaker { fellows: None, ..HOLDING }; 40]), None);
    assert_eq!(time_to_notice(&[Speaker { fellows: Some(0), ..HOLDING }; 40]), None);
}

#[test]
fn a_payment_that_arrives_before_the_news_of_a_fallen_floor_is_not_shown() {
    let speaker = Speaker { delay_ms: Some(10_000), full_until_ms: 16_000, ..HOLDING };
    assert_eq!(time_to_notice(&[speaker; 3]), None);
}

#[test]
fn a_payment_goes_once_a_floor_has_fallen_and_gossip_has_not_brought_it() {
    let full = Speaker { full_until_ms: 16_000, fellows: Some(0), ..LACKING };
    assert_eq!(time_to_notice(&[full; 3]), Some(19_000));
    assert_eq!(time_to_notice(&[HOLDING, HOLDING, HOLDING, full]), Some(19_000));
}

#[test]
fn a_payment_under_the_floors_goes_once_it_pays_more() {
    let mut monitor = DeliveryMonitor::new(3, 1, Moment::START);
    monitor.watch(ID, payment(0, 1_000).into(), true, Moment::START);
    let links = describe(&[Speaker { full_until_ms: u64::MAX, ..LACKING }; 3], 0);
    let floor = links[0].floor.unwrap();
    let lost_at = (0..60_000).step_by(100).find(|millis| {
        let now = Moment::from_micros(millis * 1_000);
        if *millis == 20_000 {
            monitor.raise(ID, floor, now);
        }
        !monitor.handle_timeout(|| links.clone(), floor, &mut Outbox::default(), now).is_empty()
    });
    assert_eq!(lost_at, Some(26_000));
}

/// Any two of forty, or any part of them that the rest have no link to.
#[test]
fn builders_that_gossip_misses_are_noticed_even_if_they_have_no_room_for_us() {
    for (has_room, first) in (0..38).flat_map(|first| [(true, first), (false, first)]) {
        for cut_off in [first..first + 2, first + 1..40] {
            let part = cut_off.clone().fold(0, |set: BuilderSet, it| set | 1 << it);
            let speaker = |place| match cut_off.contains(&place) {
                true => Speaker { has_room, fellows: Some(part), ..LACKING },
                false => Speaker { has_room, fellows: Some(!part), ..HOLDING },
            };
            assert_eq!(time_to_notice(&Vec::from_iter((0..40).map(speaker))), Some(8_000));
        }
    }
}

#[test]
fn one_builder_of_forty_cannot_draw_a_payment_out() {
    for (liar, has_room) in (0..40).flat_map(|liar| [(liar, true), (liar, false)]) {
        let mut speakers = [Speaker { has_room, ..HOLDING }; 40];
        speakers[liar] = Speaker { has_room, fellows: Some(0), ..LACKING };
        assert_eq!(time_to_notice(&speakers), None);
    }
}

/// Such a node has links to three builders, and to any that those do not name.
#[test]
fn one_builder_of_forty_cannot_draw_a_payment_out_of_a_node_that_keeps_no_links_warm() {
    let with_liars = |others: u32, liars: usize| {
        let honest = ((1 << others) - 1) << liars;
        let mut speakers = vec![Speaker { fellows: Some(0), ..LACKING }; liars];
        speakers.extend([Speaker { fellows: Some(honest), ..HOLDING }; 3]);
        time_to_notice_among(40, &speakers)
    };
    assert_eq!(with_liars(39, 1), None);
    assert_eq!(with_liars(38, 2), Some(8_000));
    assert_eq!(with_liars(19, 1), Some(8_000));
}

/// A monitor that listens to one builder, and the time.
fn listening() -> (DeliveryMonitor, Outbox, Moment) {
    let (mut monitor, mut outbox) = (DeliveryMonitor::new(1, 1, Moment::START), Outbox::default());
    let now = Moment::START + Duration::from_secs(1);
    monitor.handle_timeout(|| describe(&[HOLDING], 0), Priority(0), &mut outbox, now);
    outbox.poll();
    (monitor, outbox, now)
}

#[test]
fn a_builder_that_floods_us_with_summaries_is_left() {
    let (mut monitor, mut outbox, now) = listening();
    let summary = Arc::new(Summary::new(&[], Vec::new(), 0));
    let closed_at = (0..100).position(|_| {
        monitor.handle_summary(LinkId(0), &summary, &mut outbox, now);
        matches!(outbox.poll(), Some(LinkAction::Close { .. }))
    });
    assert_eq!(closed_at, Some(64));
}

#[test]
fn a_builders_evidence_is_taken_back_in_slices() {
    let (mut monitor, mut outbox, now) = listening();
    let mut digests = Vec::new();
    for coin in 0..5_000 {
        let txs = payment(coin, 1_000);
        digests.push(Fingerprint::of(&txs[0]).digest);
        monitor.watch(ParcelId { serial: coin.into(), ..ID }, txs.into(), true, now);
    }
    let summary = Arc::new(Summary::new(&digests, Vec::new(), 1));
    monitor.handle_summary(LinkId(0), &summary, &mut outbox, now);
    monitor.handle_end(LinkId(0));
    let mut turns_and_losses = |now| {
        let mut counts = (0, 0);
        while monitor.poll_timeout() <= now {
            let lost = monitor.handle_timeout(Vec::new, Priority(0), &mut outbox, now);
            counts = (counts.0 + 1, counts.1 + lost.len());
        }
        counts
    };
    assert!(turns_and_losses(now).0 >= 10);
    let lost = (1..=6).map(|seconds| turns_and_losses(now + Duration::from_secs(seconds)).1);
    assert_eq!(Vec::from_iter(lost), [0, 0, 0, 0, 0, 5_000]);
}

/// Four builders, one of which shows nothing. For 30 s the node gets 300 payments a second, whose serials
/// count from 0. Returns the serials of those that went by courier in 40 s, and how long each had waited.
fn beside_a_slow_builder(priority: impl Fn(u64) -> u32) -> Vec<(u64, u64)> {
    let mut monitor = DeliveryMonitor::new(4, 1, Moment::START);
    let (mut outbox, mut digests, mut gone) = (Outbox::default(), Vec::new(), Vec::new());
    let mut serials = 0..9_000;
    for millis in (0..43_000).step_by(10) {
        let now = Moment::from_micros(millis * 1_000);
        for serial in serials.by_ref().take(if millis < 3_000 { 0 } else { 3 }) {
            let txs = payment(serial as u32, 1_000);
            digests.push(Fingerprint::of(&txs[0]).digest);
            let id = ParcelId { priority: Priority(priority(serial)), serial };
            monitor.watch(id, txs.into(), true, now);
        }
        if millis % 1_000 == 0 {
            let digests = std::mem::take(&mut digests);
            for (link, shown) in (0..).zip([&digests[..], &digests, &digests, &[]]) {
                let summary = Arc::new(Summary::new(shown, Vec::new(), !millis));
                monitor.handle_summary(LinkId(link), &summary, &mut outbox, now);
            }
        }
        while monitor.poll_timeout() <= now {
            let links = || describe(&[HOLDING; 4], millis);
            let lost = monitor.handle_timeout(links, Priority(5_000), &mut outbox, now);
            let wait = |serial| (serial, millis - 3_000 - serial / 3 * 10);
            gone.extend(lost.iter().map(|it| wait(it.id.serial)));
        }
    }
    assert!(gone.len() <= 256 + 4 * 32, "{} went beside gossip", gone.len());
    gone
}

/// Twice as many are dear as the steady rate allows, so they need the burst too.
#[test]
fn cheap_payments_that_a_slow_builder_lacks_do_not_hold_up_dear_ones() {
    let is_dear = |serial| serial % 40 == 39;
    let cheap = |serial| 5_000 + (serial * 7_919 % 1_000) as u32;
    let gone =
        beside_a_slow_builder(|it| if is_dear(it) && it < 4_500 { 50_000 } else { cheap(it) });
    let in_time = gone.iter().filter(|it| is_dear(it.0) && it.0 < 4_500 && it.1 <= 8_000);
    assert_eq!(in_time.count(), 4_500 / 40);
}

#[test]
fn dear_payments_that_a_slow_builder_lacks_leave_turns_for_the_oldest() {
    let gone = beside_a_slow_builder(|serial| 5_000 + serial as u32);
    assert!((0..55).all(|serial| gone.iter().any(|it| it.0 == serial)));
    assert!(gone.iter().any(|it| it.0 > 8_000), "and the best go too");
}

#[test]
#[should_panic(expected = "known bug rush-under-attack-makes-payments-late")]
fn thirty_dear_payments_a_second_that_a_slow_builder_lacks_go_in_time() {
    let is_dear = |serial| serial % 10 == 9;
    let gone = beside_a_slow_builder(|it| if is_dear(it) { 50_000 } else { 5_000 });
    let in_time = gone.iter().filter(|it| is_dear(it.0) && it.1 <= 8_000).count();
    assert!(in_time > 0, "the courier took none");
    assert!(in_time == 9_000 / 10, "known bug rush-under-attack-makes-payments-late");
}

#[test]
fn payments_of_one_feerate_that_a_slow_builder_lacks_share_the_whole_burst() {
    assert!(beside_a_slow_builder(|_| 5_000).iter().filter(|it| it.1 <= 8_000).count() >= 256);
}

/// The first builder has lied, and the second has not.
#[test]
fn a_payment_goes_at_once_only_to_those_that_have_not_shown_it_and_the_rest_are_asked() {
    for is_new in [true, false] {
        let (mut network, txs) = (Network::new(3, &Settings::default()), payment(0, 1_000));
        network.run_ms(1_000);
        network.builders[1].pool.submit(&txs, &network.chain, Options::default()).unwrap();
        let lost = Lost { id: ID, contents: txs.into(), is_new, holders: 0b011 };
        network.courier.send_payment(lost, &mut network.outbox, network.now);
        network.run_ms(1_000);
        let CourierStats { offers, asks, .. } = network.courier.stats();
        assert_eq!((offers, asks), (2, 2 + u64::from(!is_new)));
        assert_eq!(network.courier.receipts(ID, network.now).holding, 3);
    }
}
