//! A builder that is short of time says so, and its fellows then give it every rescue.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use ferro_relay::scheduler::Backlogs;
use ferro_wire::carry::{Body, CarryMessage, Request};
use ferro_wire::courier::ParcelId;
use ferro_wire::peers::Features;

use super::*;

/// The parcels that have left for the first builder, with their senders and whether in a batch.
type Given = Rc<RefCell<Vec<(usize, Tx, bool)>>>;

fn close(coin: u32) -> Tx {
    TxBuilder::new([Utxo::genesis(coin)]).version(3).fee_sat(5_000).build()
}

/// So many builders, and then a relay without a courier, its carrier, and one that has only a builder. Gossip carries nothing.
fn start(builders: usize) -> Rig {
    start_with_older(builders, 0..0)
}

/// The `older` builders do not say that they give a short one anything.
fn start_with_older(builders: usize, older: Range<usize>) -> Rig {
    let mut settings = network(builders, 3, 1_000_000, true);
    settings.iter_mut().for_each(|node| node.courier.warm_from_start = true);
    link_only_to(&mut settings[builders], Some(builders + 1));
    link_only_to(&mut settings[builders + 2], Some(builders - 1));
    for relay in [builders, builders + 2] {
        (settings[relay].membership.listen_port, settings[relay].courier.enabled) = (0, false);
    }
    let mut rig = Rig::new(settings, 1);
    older.for_each(|it| rig.hosts[it].features = Features(Features::ALL.0 & !Features::GIVING.0));
    let mut rig = settled(rig);
    rig.carries_gossip = false;
    rig
}

fn set_short(rig: &mut Rig, builders: Range<usize>, is_short: bool) {
    let age = is_short.then_some(Duration::from_secs(2));
    builders.for_each(|it| rig.node_mut(it).set_backlogs(Backlogs { payments: age, any: age }));
}

/// The `hostile` builders pass on nothing.
fn watch(rig: &mut Rig, hostile: Range<usize>) -> Given {
    let given = Given::default();
    let seen = given.clone();
    rig.tamper = Some(Box::new(move |[from, to], message| {
        let (txs, is_batch) = match message {
            CarryMessage::Herd(offers) => {
                (offers.iter().map(|(_, txs)| txs[0].clone()).collect(), true)
            }
            CarryMessage::Request(request) => match &request.body {
                Body::Parcel(_, txs) => (txs.to_vec(), false),
                Body::Questions(_) => return true,
            },
            _ => return true,
        };
        seen.borrow_mut()
            .extend(txs.into_iter().filter(|_| to == 0).map(|tx| (from, tx, is_batch)));
        !hostile.contains(&from)
    }));
    given
}

fn holds(rig: &Rig, builder: usize, tx: &Tx) -> bool {
    rig.node(builder).pool().contains(&tx.txid())
}

#[test]
fn four_fellows_give_a_short_builder_each_rescue_from_just_before_it_says_so_until_carriers_know_that_it_is_over()
 {
    let mut rig = start(12);
    let (given, txs) = (watch(&mut rig, 0..0), [0, 1, 2, 3, 4].map(close));
    for (tx, is_short, span_ms) in [
        (0, false, 5_000),
        (1, true, 5_000),
        (2, false, 17_000),
        (3, false, 10_000),
        (4, false, 1_000),
    ] {
        hand(&mut rig, 4..12, &[&txs[tx]]);
        set_short(&mut rig, 0..4, is_short);
        run_ms(&mut rig, span_ms);
    }
    let copies = |tx| given.borrow().iter().filter(|(_, it, _)| it == tx).count();
    assert_eq!(txs.each_ref().map(copies), [0, 4, 4, 4, 0]);
    assert!((0..4).all(|builder| txs[1..4].iter().all(|tx| holds(&rig, builder, tx))));
}

#[test]
fn a_carrier_leaves_a_short_builder_to_its_fellows_only_with_what_they_give_it_or_it_pulls() {
    let mut rig = start(12);
    rig.carries_gossip = true;
    set_short(&mut rig, 0..4, true);
    run_ms(&mut rig, 8_000);
    let given = watch(&mut rig, 0..0);
    let large = TxBuilder::new([Utxo::genesis(1)]).version(3).pad(5_000).fee_sat(50_000).build();
    let cases = [
        (close(0), vec![true; 4]),
        (large, vec![false]),
        (payment(2, 5_000), vec![]),
        (close(4), vec![true; 4]),
    ];
    for (number, (tx, in_batches)) in cases.into_iter().enumerate() {
        // The last enters by a builder, which passes it on.
        submit_at(&mut rig, if number == 3 { 14 } else { 12 }, &[&tx], true);
        assert!((0..12).all(|builder| holds(&rig, builder, &tx)));
        run_ms(&mut rig, 4_000);
        let ways = Vec::from_iter(given.take().into_iter().filter(|it| it.1 == tx).map(|it| it.2));
        assert_eq!(ways, in_batches);
    }
    send_raw(&mut rig, 12, &payment(3, 5_000));
    run_ms(&mut rig, 1_000);
    assert!(given.take().is_empty() && holds(&rig, 0, &payment(3, 5_000)));
}

/// The hostile builders are neighbours, and later the others say that they are short too.
#[test]
fn fourteen_short_builders_of_forty_get_their_rescues_past_ten_hostile_ones_and_through_a_burst() {
    let mut rig = start(40);
    set_short(&mut rig, 0..14, true);
    run_ms(&mut rig, 2_000);
    let given = watch(&mut rig, 14..24);
    let txs = Vec::from_iter((0..200).map(close));
    txs.chunks(20).for_each(|lot| hand(&mut rig, 14..40, &Vec::from_iter(lot)));
    run_ms(&mut rig, 500);
    let missed = txs.iter().filter(|tx| !(0..14).all(|builder| holds(&rig, builder, tx))).count();
    assert!(missed <= 10, "{missed}");

    set_short(&mut rig, 14..40, true);
    run_ms(&mut rig, 2_000);
    set_short(&mut rig, 14..40, false);
    given.take();
    send_raw(&mut rig, 39, &payment(500, 5_000));
    hand(&mut rig, 14..40, &[&close(501)]);
    run_ms(&mut rig, 1_000);
    assert!(!given.borrow().is_empty() && given.borrow().iter().all(|it| it.1 == close(501)));
}

#[test]
fn a_short_builder_is_left_only_to_fellows_that_have_said_that_they_give() {
    for (older, is_in_batches) in [(1..12, false), (2..11, false), (1..7, true)] {
        let mut rig = start_with_older(12, older.clone());
        rig.carries_gossip = true;
        set_short(&mut rig, 0..1, true);
        run_ms(&mut rig, 8_000);
        let given = watch(&mut rig, 0..0);
        // The second enters by a builder, which passes it on.
        for (source, tx) in [(12, close(0)), (14, close(1))] {
            submit_at(&mut rig, source, &[&tx], true);
            run_ms(&mut rig, 1_000);
            let given = given.take();
            let count = |is_batch| {
                let counts = |(from, it, way): &&(usize, Tx, bool)| {
                    *it == tx && *way == is_batch && !(is_batch && older.contains(from))
                };
                given.iter().filter(counts).count()
            };
            assert_eq!(count(false), usize::from(!is_in_batches), "{older:?}");
            assert!(!is_in_batches || count(true) == 4, "{older:?}");
        }
    }
}

#[test]
fn a_short_builder_drops_a_crowd_of_strangers_copies_only_if_its_fellows_give_it_those() {
    let held = |older, is_short, wanted, pad| {
        let mut rig = start_with_older(12, older);
        set_short(&mut rig, 0..1, is_short);
        run_ms(&mut rig, 3_000);
        let tx = |coin| TxBuilder::new([Utxo::genesis(coin)]).pad(pad).fee_sat(50_000).build();
        let txs = Vec::from_iter((0..250).map(tx));
        for tx in &txs {
            let request =
                Request::urgent(wanted, Body::Parcel(ParcelId::BEST, [tx.clone()].into()));
            rig.say_as_stranger(0, ferro_wire::Purpose::Courier, [request.into()]);
        }
        run_ms(&mut rig, 1_000);
        txs.iter().filter(|tx| holds(&rig, 0, tx)).count()
    };
    assert_eq!(held(0..0, true, 1, 0), 200);
    assert_eq!(held(0..0, false, 1, 0), 250);
    assert_eq!(held(1..12, true, 1, 0), 250);
    assert_eq!(held(0..0, true, 3, 0), 250);
    assert_eq!(held(0..0, true, 1, 5_000), 250);
}
