//! Honest nodes neither ask for a flood of unpaid bytes, nor pass one on to a builder.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, Submission};
use ferro_wire::Purpose;
use ferro_wire::carry::{Body, CarryMessage, Request};
use ferro_wire::courier::{BuilderSet, CourierMessage, ParcelId, Question};

use crate::fallback::{payment, run_ms};
use crate::rig::{Rig, network};

const RELAY: usize = 2;

/// Two builders and a relay, and the requests that the first builder gets from the other two.
fn started() -> (Rig, Rc<RefCell<Vec<Request>>>) {
    let mut rig = Rig::new(network(RELAY, 1, 1_000_000, true), 1);
    run_ms(&mut rig, 10_000);
    let requests = Rc::new(RefCell::new(Vec::new()));
    let seen = requests.clone();
    rig.tamper = Some(Box::new(move |[_, to], message| {
        if let (0, CarryMessage::Request(request)) = (to, message) {
            seen.borrow_mut().push((**request).clone());
        }
        true
    }));
    (rig, requests)
}

fn questions(count: usize) -> Request {
    let question = Question::new(ParcelId::BEST, &[payment(0, 5_000)]).unwrap();
    Request::urgent(BuilderSet::MAX, Body::Questions(vec![question; count].into()))
}

#[test]
fn a_builder_passes_on_little_of_a_crowd_s_questions_and_all_of_a_quiet_stranger_s() {
    let (mut rig, passed) = started();
    let links = Vec::from_iter((0..21).map(|_| rig.say_as_stranger(1, Purpose::Courier, [])));
    for _ in 0..50 {
        links[1..].iter().for_each(|link| assert!(rig.say_on(1, *link, questions(128))));
        rig.say_on(1, links[0], questions(1));
        run_ms(&mut rig, 200);
    }
    let count = |size| passed.borrow().iter().filter(|it| it.body == questions(size).body).count();
    // The allowances of all links and of each come to 1.3 MB in this time, which is 300 of them.
    assert!(count(128) <= 300, "{} of 1,000 were passed on", count(128));
    assert_eq!(count(1), 50);
}

#[test]
fn junk_is_not_carried_to_a_builder_that_lags() {
    let (mut rig, passed) = started();
    let txs = vec![payment(0, 5_000)];
    let junk = Request::patient(BuilderSet::MAX, Body::Parcel(ParcelId::BEST, txs[..].into()));
    rig.hosts[0].is_paused = true;
    rig.call(RELAY, Call::Submit(Submission { txs, max_feerate: None, by_courier: true }));
    run_ms(&mut rig, 780);
    rig.hosts[0].is_paused = false;
    let [lagging, recovered] = [100, 10_000].map(|millis| {
        run_ms(&mut rig, millis);
        let turns = (0..8).map(|turn| Request { turn, rank: 0, ..junk.clone() }.into());
        rig.say_as_stranger(RELAY, Purpose::Gossip, turns);
        run_ms(&mut rig, 200);
        passed.take().iter().filter(|request| request.rank == 0).count()
    });
    assert_eq!([lagging, recovered], [0, 4]);
}

#[test]
fn couriers_whose_large_offers_are_all_refused_are_read_slowly() {
    let (mut rig, _) = started();
    let free: Arc<[Tx]> = [TxBuilder::new([Utxo::genesis(0)]).pad(50_000).build()].into();
    let mut answered =
        Vec::from_iter((0..40).map(|_| rig.say_as_stranger(0, Purpose::Courier, [])));
    let mut bytes = 0;
    for _ in 0..100 {
        rig.to_strangers = Some(Vec::new());
        for link in answered {
            assert!(rig.say_on(0, link, CourierMessage::Offer(ParcelId::BEST, free.clone())));
            bytes += free[0].size();
        }
        run_ms(&mut rig, 100);
        let receipts = rig.to_strangers.iter().flatten().filter(|(_, message)| {
            matches!(message, ferro_wire::Message::Courier(CourierMessage::Receipt(..)))
        });
        answered = receipts.map(|((_, link), _)| *link).collect();
    }
    assert!(bytes < 31_000_000, "{bytes} bytes in 10 s are over a quarter of 100 Mbit/s");

    // An honest courier that is refused meanwhile is not kept waiting.
    let link = rig.say_as_stranger(0, Purpose::Courier, []);
    for tx in [payment(1, 1), payment(1, 2), payment(1, 5_000)] {
        rig.say_on(0, link, CourierMessage::Offer(ParcelId::BEST, [tx].into()));
        run_ms(&mut rig, 10);
    }
    assert!(rig.node(0).pool().contains(&payment(1, 5_000).txid()));
}
