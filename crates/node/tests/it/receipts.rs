//! Receipts that come through carriers are the builders' own, and say what is so now.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, EventKind, Reply, Submission};
use ferro_wire::carry::{Body, CarryMessage, Finding, Request};
use ferro_wire::gossip::{GossipMessage, Offer, Salt};
use ferro_wire::{Message, Purpose};

use crate::fallback::{offer, payment, run_ms, send_raw};
use crate::rig::{Rig, contact, network, request};

const LINK_MS: u64 = 30;

/// Builders, four carriers, and last a wallet's node that has dialled only the carriers. Gossip is slow.
struct Star {
    rig: Rig,
    builders: usize,
    wallet: usize,
}

impl Star {
    fn new(builders: usize, has_courier: bool) -> Self {
        Self::ticking(builders, has_courier, 500)
    }

    fn ticking(builders: usize, has_courier: bool, gossip_tick_ms: u64) -> Self {
        let (mut settings, wallet) = (network(builders, 5, 1_000_000, true), builders + 4);
        settings.iter_mut().for_each(|settings| settings.gossip.tick_ms = gossip_tick_ms);
        let own = &mut settings[wallet];
        (own.peers.bootstrap, own.peers.addnode) =
            (Vec::new(), (builders..wallet).map(contact).collect());
        (own.peers.outbound, own.membership.listen_port, own.courier.enabled) = (0, 0, has_courier);
        let mut rig = Rig::new(settings, 1);
        rig.delay = Duration::from_millis(LINK_MS);
        run_ms(&mut rig, 30_000);
        Self { rig, builders, wallet }
    }

    fn submit(&mut self, tx: &Tx) {
        let submission = Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: true };
        self.rig.call(self.wallet, Call::Submit(submission));
    }

    /// How many builders have `tx` after this long.
    fn holders_after(&mut self, millis: u64, tx: &Tx) -> usize {
        run_ms(&mut self.rig, millis);
        (0..self.builders)
            .filter(|builder| self.rig.node(*builder).pool().contains(&tx.txid()))
            .count()
    }

    /// How many the wallet is told to hold it after this long, and to refuse it.
    fn receipts_after(&mut self, millis: u64, tx: &Tx) -> (usize, usize) {
        run_ms(&mut self.rig, millis);
        match self.rig.status(self.wallet, tx.txid()) {
            Reply::PackageStatus(Some(status)) if status.builders.asked => {
                (status.builders.holding, status.builders.refusing.len())
            }
            other => panic!("{other:?}"),
        }
    }

    fn hand_to_builders(&mut self, tx: Tx) {
        for builder in 0..self.builders {
            self.rig.say_as_stranger(builder, Purpose::Courier, [offer(std::slice::from_ref(&tx))]);
        }
    }

    /// Counts the parcels that one builder gives another from now on.
    fn count_passed_on(&mut self) -> Rc<RefCell<usize>> {
        let (count, builders) = (Rc::new(RefCell::new(0)), self.builders);
        let counter = count.clone();
        self.rig.tamper = Some(Box::new(move |[from, _], message| {
            *counter.borrow_mut() += usize::from(from < builders && is_parcel(message));
            true
        }));
        count
    }

    fn direct_offers(&self) -> u64 {
        self.rig.node(self.wallet).courier().stats().offers
    }
}

fn is_parcel(message: &CarryMessage) -> bool {
    matches!(message, CarryMessage::Request(request) if matches!(request.body, Body::Parcel(..)))
}

#[test]
fn a_package_without_a_courier_takes_two_links_and_no_builder_passes_it_on() {
    let (mut star, tx) = (Star::new(3, false), payment(0, 5_000));
    let passed_on = star.count_passed_on();
    star.submit(&tx);
    assert_eq!(star.holders_after(2 * LINK_MS + 5, &tx), 3);
    assert_eq!(star.receipts_after(3 * LINK_MS, &tx), (3, 0));
    assert_eq!(star.receipts_after(60_000, &tx), (3, 0));
    let events = star.rig.hosts[star.wallet].events.iter();
    assert_eq!(events.filter(|event| matches!(event.kind, EventKind::Delivered)).count(), 1);
    assert_eq!(passed_on.take(), 0);
}

#[test]
fn a_payment_goes_through_one_carrier_and_one_builder_and_its_node_does_not_announce_it_first() {
    let (mut star, tx) = (Star::new(3, true), payment(0, 5_000));
    star.rig.say_as_stranger(star.wallet, Purpose::Gossip, [GossipMessage::Open(Salt(0)).into()]);
    run_ms(&mut star.rig, 100);
    let passed_on = star.count_passed_on();
    send_raw(&mut star.rig, star.wallet, &tx);
    assert_eq!(star.holders_after(3 * LINK_MS + 5, &tx), 3);
    assert_eq!(star.receipts_after(1_000, &tx), (3, 0));
    assert_eq!((passed_on.take(), star.direct_offers()), (2, 0));

    // No neighbour offers this one, since they are paused.
    let tx = payment(1, 5_000);
    let is_it = |offer: &Offer| offer.id.prefix == ferro_wire::prefix_of(tx.txid());
    let offers = |star: &mut Star, millis| {
        star.rig.to_strangers = Some(Vec::new());
        run_ms(&mut star.rig, millis);
        let said = star.rig.to_strangers.take().unwrap();
        said.iter()
            .filter(|(_, said)| matches!(said, Message::Gossip(GossipMessage::Announce { offers, .. }) if offers.iter().any(is_it)))
            .count()
    };
    (star.builders..star.wallet).for_each(|carrier| star.rig.hosts[carrier].is_paused = true);
    send_raw(&mut star.rig, star.wallet, &tx);
    assert_eq!([offers(&mut star, 1_400), offers(&mut star, 700)], [0, 1]);
}

#[test]
fn a_loss_and_a_quote_come_back_at_once_and_so_does_the_end_of_the_pin() {
    let (mut star, tx) = (Star::new(3, false), payment(0, 5_000));
    star.submit(&tx);
    assert_eq!(star.receipts_after(10_000, &tx), (3, 0));
    star.hand_to_builders(TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(50_000).build());
    assert_eq!(star.receipts_after(3 * LINK_MS, &tx).0, 0);
    assert_eq!(star.receipts_after(700, &tx), (0, 3));
    star.hand_to_builders(payment(1, 90_000));
    assert_eq!(star.receipts_after(1_000, &tx), (3, 0));
}

#[test]
fn a_carrier_can_neither_forge_a_receipt_nor_keep_an_old_one_alive() {
    let (mut star, tx) = (Star::new(1, false), payment(0, 5_000));
    let (wallet, mut recording) = (star.wallet, None);
    star.rig.tamper = Some(Box::new(move |[_, to], message| {
        if let (true, CarryMessage::Reply(_, statement)) = (to == wallet, message) {
            let stamp = statement.stamp;
            *statement = Arc::clone(recording.get_or_insert(statement.clone()));
            // Every other replay claims to be new.
            if stamp / 4_000 % 2 == 0 {
                Arc::make_mut(statement).stamp = stamp;
            }
        }
        true
    }));
    star.submit(&tx);
    assert_eq!(star.receipts_after(1_000, &tx), (1, 0));
    run_ms(&mut star.rig, 11_000);
    (0..20).for_each(|_| assert_eq!(star.receipts_after(1_000, &tx), (0, 0)));

    let pinned = payment(1, 5_000);
    star.rig.tamper = Some(Box::new(|_, message| {
        if let CarryMessage::Reply(_, statement) = message {
            Arc::make_mut(statement)
                .findings
                .iter_mut()
                .for_each(|found| found.1 = Finding::Holding);
        }
        true
    }));
    star.hand_to_builders(payment(1, 50_000));
    star.submit(&pinned);
    assert_eq!(star.receipts_after(5_000, &pinned), (0, 0));
}

#[test]
fn carriers_that_drop_only_parcels_cost_a_payment_three_seconds() {
    let (mut star, tx) = (Star::new(3, true), payment(0, 5_000));
    star.rig.carries_gossip = false;
    send_raw(&mut star.rig, star.wallet, &tx);
    assert_eq!(star.holders_after(3_300, &tx), 3);
    assert_eq!(star.receipts_after(LINK_MS, &tx), (3, 0));
}

#[test]
fn one_honest_carrier_is_enough_and_is_asked_first_the_next_time() {
    for honest in 3..7 {
        let mut star = Star::new(3, false);
        let wallet = star.wallet;
        star.rig.tamper = Some(Box::new(move |[from, to], _| from != wallet || to == honest));
        let [first, second] = [0, 1].map(|coin| payment(coin, 5_000));
        star.submit(&first);
        assert_eq!(star.receipts_after(1_800, &first), (3, 0));
        star.submit(&second);
        assert_eq!(star.holders_after(2 * LINK_MS + 5, &second), 3);
    }
}

#[test]
fn builders_that_pass_nothing_on_do_not_draw_a_payment_out_of_its_node() {
    let (mut star, tx) = (Star::new(3, true), payment(0, 5_000));
    star.rig.tamper = Some(Box::new(|[from, to], _| from.max(to) >= 3));
    send_raw(&mut star.rig, star.wallet, &tx);
    assert_eq!(star.receipts_after(2_000, &tx), (3, 0));
    (0..40).for_each(|_| assert_eq!(star.receipts_after(1_000, &tx), (3, 0)));
    assert_eq!(star.rig.node(star.wallet).courier().stats(), Default::default());
}

#[test]
fn one_silent_builder_of_forty_cannot_draw_a_payment_out_and_two_draw_it_only_to_themselves() {
    let mut star = Star::new(40, true);
    for (silent, offers) in [(1, 0), (2, 2)] {
        star.rig.tamper = Some(Box::new(move |[from, _], _| from >= silent));
        let tx = payment(silent as u32, 5_000);
        send_raw(&mut star.rig, star.wallet, &tx);
        assert_eq!(star.receipts_after(8_000, &tx), (40 - silent + offers, 0));
        assert_eq!(star.direct_offers(), offers as u64);
    }
}

#[test]
fn strangers_cannot_have_a_carrier_multiply_their_junk() {
    let mut star = Star::new(8, false);
    star.hand_to_builders(payment(0, 50_000_000));
    let (bytes, carrier) = (Rc::new(RefCell::new(0)), star.builders);
    let counter = bytes.clone();
    star.rig.tamper = Some(Box::new(move |_, message| {
        *counter.borrow_mut() +=
            usize::from(is_parcel(message)) * Message::from(message.clone()).encoded_len();
        true
    }));
    for step in 0..1_000 {
        let junk = TxBuilder::new([Utxo::genesis(0)]).witness_pad(40_000).fee_sat(500_000 + step);
        star.rig.dismiss_strangers();
        star.rig.send_on_as_stranger(carrier, &[vec![junk.build()]]);
        run_ms(&mut star.rig, 4);
    }
    // The bursts and four seconds, of first and of further copies.
    let bytes = bytes.take();
    assert!((2 << 20..7 << 20).contains(&bytes), "{bytes}");
}

#[test]
fn all_of_a_busy_node_s_payments_reach_a_builder_that_carriers_cannot() {
    let mut star = Star::new(4, true);
    (1..star.wallet).for_each(|other| star.rig.cut(0, other));
    let txs = Vec::from_iter(
        (0..4_500).map(|coin| payment(coin, 1_000 + u64::from(coin) * 7_919 % 9_000)),
    );
    for (step, three) in txs.chunks(3).enumerate() {
        three.iter().for_each(|tx| send_raw(&mut star.rig, star.wallet, tx));
        run_ms(&mut star.rig, 10);
        for due in step.checked_sub(999).into_iter().flat_map(|step| &txs[3 * step..][..3]) {
            assert_eq!(star.holders_after(0, due), 4);
        }
    }
    assert!(star.direct_offers() <= 4_500, "no other builder is sent any");
}

#[test]
fn payments_go_straight_to_the_one_builder_that_is_left_once_some_have_failed() {
    let mut star = Star::new(8, false);
    (1..star.builders).for_each(|builder| star.rig.hosts[builder].is_paused = true);
    for coin in 0..40 {
        let tx = payment(coin, 1_000);
        send_raw(&mut star.rig, star.wallet, &tx);
        assert!(star.holders_after(200, &tx) == 1 || coin < 10, "payment {coin}");
    }
}

#[test]
fn most_of_a_burst_gets_past_any_one_builder_that_stalls() {
    for stalled in 0..3 {
        let mut star = Star::new(3, false);
        star.rig.hosts[stalled].is_paused = true;
        (0..1_000).for_each(|coin| send_raw(&mut star.rig, star.wallet, &payment(coin, 1_000)));
        run_ms(&mut star.rig, 300);
        let passed_on = |builder| star.rig.node(builder).delivery().stats().passed_on;
        let count: u64 = (0..star.builders).map(passed_on).sum();
        assert!(count > 500, "{count} got past");
    }
}

/// The busiest relay's part of a burst is 5,000 payments in two seconds. A flood leaves the builders no time for gossip.
#[test]
fn a_burst_reaches_the_other_builders_in_time_whichever_one_stalls() {
    const BUILDERS: usize = 4;
    let late = |stalled: usize| {
        let mut star = Star::ticking(BUILDERS, true, 60_000);
        star.rig.hosts[stalled].is_paused = true;
        let txs = Vec::from_iter((0..5_000).map(|coin| payment(coin, 5_000)));
        let mut late = 0;
        for step in 0..120_usize {
            let sent_at =
                |step: Option<usize>| step.and_then(|it| txs.chunks(250).nth(it)).unwrap_or(&[]);
            sent_at(Some(step)).iter().for_each(|tx| send_raw(&mut star.rig, star.wallet, tx));
            run_ms(&mut star.rig, 100);
            let is_late = |tx: &&Tx| star.holders_after(0, tx) < BUILDERS - 1;
            late += sent_at(step.checked_sub(99)).iter().filter(is_late).count();
        }
        late
    };
    assert_eq!(std::array::from_fn(late), [0; BUILDERS], "payments took over ten seconds");
}

#[test]
fn a_package_goes_round_links_that_are_known_to_be_slow_at_once() {
    let mut star = Star::new(3, true);
    star.submit(&payment(0, 5_000));
    run_ms(&mut star.rig, 5_000);
    star.rig.drops_offers_on = Some(Purpose::Rescue);
    star.submit(&payment(1, 5_000));
    run_ms(&mut star.rig, 2_000);
    let tx = payment(2, 5_000);
    star.submit(&tx);
    assert_eq!(star.holders_after(2 * LINK_MS + 5, &tx), 3);
}

#[test]
fn a_payment_under_the_floors_is_not_sent_again_until_they_fall() {
    let (mut star, tx) = (Star::new(1, true), payment(0, 1_000));
    let restart_with_floor = |rig: &mut Rig, sat_per_vbyte| {
        rig.hosts[0].settings.pool.min_relay_sat_per_vbyte =
            ferro_pool::SatRate::whole(sat_per_vbyte);
        rig.kill(0, 0);
        rig.start(0);
    };
    restart_with_floor(&mut star.rig, 20);
    run_ms(&mut star.rig, 20_000);
    send_raw(&mut star.rig, star.wallet, &tx);
    assert_eq!(star.receipts_after(60_000, &tx), (0, 1));
    assert_eq!(
        (star.rig.node(star.wallet).delivery().stats().own.retries, star.direct_offers()),
        (0, 0)
    );
    restart_with_floor(&mut star.rig, 1);
    assert_eq!(star.receipts_after(10_000, &tx), (1, 0));
}

#[test]
fn a_refusal_ends_when_a_strangers_child_lifts_the_payment_over_the_floor() {
    let (mut star, tx) = (Star::new(1, false), payment(0, 1_000));
    star.rig.hosts[0].settings.pool.min_relay_sat_per_vbyte = ferro_pool::SatRate::whole(20);
    star.rig.kill(0, 0);
    star.rig.start(0);
    run_ms(&mut star.rig, 20_000);
    send_raw(&mut star.rig, star.wallet, &tx);
    assert_eq!(star.receipts_after(10_000, &tx), (0, 1));
    let child = TxBuilder::new([Utxo::of(&tx, 0)]).fee_sat(50_000).build();
    star.rig.say_as_stranger(0, Purpose::Courier, [offer(&[tx.clone(), child])]);
    assert_eq!(star.receipts_after(6_000, &tx), (1, 0));
}

#[test]
fn a_package_that_the_builders_refuse_is_poorly_held_with_or_without_a_courier() {
    for has_courier in [true, false] {
        let mut star = Star::new(1, has_courier);
        star.rig.hosts[0].settings.pool.min_relay_sat_per_vbyte = ferro_pool::SatRate::whole(20);
        star.rig.kill(0, 0);
        star.rig.start(0);
        run_ms(&mut star.rig, 20_000);
        for (tx, refusing) in [(payment(0, 50_000), 0), (payment(1, 1_000), 1)] {
            star.submit(&tx);
            assert_eq!(star.receipts_after(10_000, &tx), (1 - refusing, refusing));
            assert_eq!(star.rig.node(star.wallet).poorly_held(10), refusing);
        }
    }
}

#[test]
fn a_builder_outlives_a_request_with_no_question() {
    let (mut star, tx) = (Star::new(1, false), payment(0, 5_000));
    let request = Request::urgent(1, Body::Questions([].into()));
    star.rig.say_as_stranger(0, Purpose::Courier, [request.into()]);
    run_ms(&mut star.rig, 500);
    star.submit(&tx);
    assert_eq!(star.receipts_after(500, &tx), (1, 0));
}

#[test]
fn a_few_questions_keep_thousands_of_receipts_standing_although_one_builder_is_silent() {
    let mut star = Star::new(3, false);
    let txs = Vec::from_iter((0..2_000).map(|coin| payment(coin, 1_000 + u64::from(coin))));
    txs.iter().for_each(|tx| send_raw(&mut star.rig, star.wallet, tx));
    let questions = |star: &Star| star.rig.node(star.wallet).delivery().stats().own.questions;
    assert_eq!(star.receipts_after(10_000, &txs[0]), (3, 0));
    let before = questions(&star);
    (0..30).for_each(|_| assert_eq!(star.receipts_after(1_000, &txs[0]), (3, 0)));
    assert!(questions(&star) - before <= 40, "{}", questions(&star) - before);

    star.rig.tamper = Some(Box::new(
        |_, message| !matches!(message, CarryMessage::Reply(_, statement) if statement.builder == 0),
    ));
    (0..30).for_each(|_| assert!(star.receipts_after(1_000, &txs[0]).0 >= 2));
    assert_eq!(star.receipts_after(0, &txs[0]), (2, 0));
}

#[test]
fn a_carrier_that_swallows_a_notice_keeps_no_receipt_alive() {
    let mut star = Star::new(3, false);
    let txs = Vec::from_iter((0..200).map(|coin| payment(coin, 1_000 + u64::from(coin))));
    txs.iter().for_each(|tx| send_raw(&mut star.rig, star.wallet, tx));
    assert_eq!(star.receipts_after(10_000, &txs[100]), (3, 0));
    star.rig.tamper = Some(Box::new(|_, _| false));
    star.hand_to_builders(payment(100, 50_000));
    assert_eq!(star.receipts_after(300, &txs[100]), (3, 0), "the control");
    star.rig.tamper = None;
    assert_eq!(star.receipts_after(5_000, &txs[100]).0, 0);
    assert_eq!(star.receipts_after(0, &txs[99]), (3, 0));
}

#[test]
fn a_contract_s_payment_goes_through_one_carrier_straight_to_every_builder() {
    let mut star = Star::new(3, true);
    let (tx, passed_on) = (
        TxBuilder::new([Utxo::genesis(0)]).version(3).fee_sat(5_000).build(),
        star.count_passed_on(),
    );
    send_raw(&mut star.rig, star.wallet, &tx);
    assert_eq!(star.holders_after(2 * LINK_MS + 5, &tx), 3);
    assert_eq!(star.receipts_after(3 * LINK_MS, &tx), (3, 0));
    let carried =
        (star.builders..star.wallet).map(|host| star.rig.node(host).delivery().stats().passed_on);
    assert_eq!((carried.sum::<u64>(), passed_on.take(), star.direct_offers()), (1, 0, 0));
}

#[test]
fn a_link_that_pays_nothing_soon_gets_no_copies() {
    let mut star = Star::new(8, false);
    let (copies, builders) = (Rc::new(RefCell::new(0)), star.builders);
    let counter = copies.clone();
    star.rig.tamper = Some(Box::new(move |[_, to], message| {
        *counter.borrow_mut() += usize::from(to < builders && is_parcel(message));
        true
    }));
    let link = star.rig.send_on_as_stranger(builders, &[]);
    let mut replay = |times| {
        for _ in 0..times {
            star.rig.say_on(builders, link, request(&[payment(0, 5_000)]));
            run_ms(&mut star.rig, 10);
        }
        copies.take()
    };
    assert!(replay(200) > 800, "the control");
    assert!(replay(200) <= 200);
}

#[test]
fn a_payment_with_an_unconfirmed_parent_is_hidden_too() {
    let (mut star, parent) = (Star::new(3, false), payment(0, 5_000));
    star.rig.say_as_stranger(star.wallet, Purpose::Gossip, [GossipMessage::Open(Salt(0)).into()]);
    (star.builders..star.wallet).for_each(|carrier| star.rig.hosts[carrier].is_paused = true);
    send_raw(&mut star.rig, star.wallet, &parent);
    run_ms(&mut star.rig, 2_500);
    let child = TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(4_000).build();
    send_raw(&mut star.rig, star.wallet, &child);
    let is_announced = [1_400, 1_200].map(|millis| {
        star.rig.to_strangers = Some(Vec::new());
        run_ms(&mut star.rig, millis);
        let mut said = star.rig.to_strangers.iter().flatten();
        said.any(|(_, said)| matches!(said, Message::Gossip(GossipMessage::Announce { .. })))
    });
    assert_eq!(is_announced, [false, true]);
}

#[test]
fn a_slow_builder_needs_little_more_time_than_its_signatures() {
    let mut star = Star::new(12, true);
    for slow in &mut star.rig.hosts[10..12] {
        slow.signature_time = Duration::from_millis(700);
    }
    let txs = Vec::from_iter(
        (0..20).map(|coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(5_000).ecdsa().build()),
    );
    for pair in txs.chunks(2) {
        star.submit(&pair[0]);
        send_raw(&mut star.rig, star.wallet, &pair[1]);
        run_ms(&mut star.rig, 1_000);
    }
    run_ms(&mut star.rig, 30_000);
    assert!(txs.iter().all(|tx| star.holders_after(0, tx) >= 10));
    let held = txs.iter().filter(|tx| star.holders_after(0, tx) == 12).count();
    assert_eq!(held, txs.len());
}

#[test]
fn carriers_bring_a_paused_builder_little_more_than_one_that_answers() {
    let mut star = Star::new(3, true);
    let count = Rc::new(RefCell::new(0));
    let counter = count.clone();
    star.rig.tamper = Some(Box::new(move |[_, to], message| {
        *counter.borrow_mut() += usize::from(to == 0 && is_parcel(message));
        true
    }));
    let [answering, paused] = [0, 100].map(|first_coin| {
        star.rig.hosts[0].is_paused = first_coin > 0;
        for coin in first_coin..first_coin + 60 {
            send_raw(&mut star.rig, star.wallet, &payment(coin, 5_000));
            run_ms(&mut star.rig, 500);
        }
        count.take()
    });
    assert!(answering >= 60 && paused < 2 * answering, "{answering}, then {paused}");
}
