//! Many packages at once, among more builders than each is offered to.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use ferro_node::BatchId;
use ferro_wire::carry::CarryMessage;

use super::*;

const MANY: usize = 10;
const OPERATOR: usize = MANY;

fn operator_and_a_carrier() -> Rig {
    started(network(MANY, 2, 1_000_000, true))
}

/// Its builders have no gossip, but can pass things on by their couriers' links.
fn builders_without_gossip() -> Rig {
    let mut settings = network(MANY, 2, 1_000_000, true);
    settings[..MANY].iter_mut().for_each(|builder| builder.courier.warm_from_start = true);
    let mut rig = started(settings);
    rig.carries_gossip = false;
    rig
}

fn started(settings: Vec<Settings>) -> Rig {
    let mut rig = settled(Rig::new(settings, 1));
    submit_at(&mut rig, OPERATOR, &[&payment(0, 5_000)], true);
    rig.delay = Duration::from_millis(20);
    rig
}

fn send_herd(rig: &mut Rig, coins: Range<u32>) -> Vec<Tx> {
    let close = |coin| TxBuilder::new([Utxo::genesis(coin)]).version(3).fee_sat(5_000).ecdsa();
    let herd = Vec::from_iter(coins.map(|coin| close(coin).build()));
    for (tx, nth) in herd.iter().zip(0..) {
        let submission = Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: true };
        rig.call(OPERATOR, Call::Batched(BatchId(nth / 100), Call::Submit(submission).into()));
    }
    herd
}

fn holders(rig: &Rig, tx: &Tx) -> usize {
    (0..MANY).filter(|builder| rig.node(*builder).pool().contains(&tx.txid())).count()
}

#[test]
fn a_herd_that_slow_builders_are_answering_stays_off_the_carriers() {
    let mut rig = operator_and_a_carrier();
    rig.carries_gossip = false;
    for builder in rig.hosts[..MANY].iter_mut().step_by(2) {
        builder.signature_time = Duration::from_millis(10);
    }
    let herd = send_herd(&mut rig, 1..601);
    run_ms(&mut rig, 10_000);
    assert!(herd.iter().all(|tx| holders(&rig, tx) == MANY));
    let own = rig.node(OPERATOR).delivery().stats().own;
    assert_eq!((own.retries, own.questions), (0, 0));
}

#[test]
fn builders_that_are_out_of_reach_do_not_have_a_herd_sent_to_all_the_others() {
    let mut rig = operator_and_a_carrier();
    (0..3).for_each(|builder| rig.cut(OPERATOR, builder));
    let herd = send_herd(&mut rig, 1..601);
    run_ms(&mut rig, 10_000);
    assert!(herd.iter().all(|tx| holders(&rig, tx) == MANY));
    let offers = rig.node(OPERATOR).courier().stats().offers;
    assert!(offers < 5 * 600, "{offers}");
}

#[test]
fn a_herd_reaches_every_builder_although_its_node_dies_after_a_few() {
    let mut rig = operator_and_a_carrier();
    // That leaves it to gossip.
    rig.tamper = Some(Box::new(|_, message| !matches!(message, CarryMessage::Herd(_))));
    let herd = send_herd(&mut rig, 1..601);
    while holders(&rig, &herd[herd.len() - 1]) == 0 {
        run_ms(&mut rig, 1);
    }
    rig.kill(OPERATOR, 0);
    assert!(herd.iter().filter(|tx| holders(&rig, tx) < MANY / 2).count() > herd.len() / 2);
    run_ms(&mut rig, 5_000);
    assert!(herd.iter().all(|tx| holders(&rig, tx) == MANY));
}

#[test]
fn builders_give_a_herd_to_each_other_without_gossip_or_its_node() {
    let mut rig = builders_without_gossip();
    let herd = send_herd(&mut rig, 1..601);
    while herd.iter().any(|tx| holders(&rig, tx) == 0) {
        run_ms(&mut rig, 1);
    }
    let offers = rig.node(OPERATOR).courier().stats().offers;
    rig.kill(OPERATOR, 0);
    run_ms(&mut rig, 200);
    assert!(herd.iter().all(|tx| holders(&rig, tx) == MANY));
    assert!(offers < 3 * 600, "{offers}");
}

/// Nearly half of the closes enter only by those, and some meet no other before all are asked.
#[test]
fn a_herd_passes_the_seven_builders_that_swallow_it() {
    let mut rig = builders_without_gossip();
    rig.tamper =
        Some(Box::new(|[from, _], message| from >= 7 || !matches!(message, CarryMessage::Herd(_))));
    let herd = send_herd(&mut rig, 1..1_501);
    run_ms(&mut rig, 500);
    assert!(herd.iter().any(|tx| holders(&rig, tx) == 2));
    run_ms(&mut rig, 3_500);
    assert!(herd.iter().all(|tx| holders(&rig, tx) == MANY));
}

#[test]
fn builders_that_are_behind_do_not_send_each_other_ever_more_copies() {
    let mut rig = builders_without_gossip();
    rig.hosts[..MANY].iter_mut().for_each(|it| it.signature_time = Duration::from_millis(3));
    let copies = Rc::new(Cell::new(0));
    let counted = copies.clone();
    rig.tamper = Some(Box::new(move |_, message| {
        if let CarryMessage::Herd(offers) = message {
            counted.set(counted.get() + offers.len());
        }
        true
    }));
    let herd = send_herd(&mut rig, 1..1_501);
    run_ms(&mut rig, 3_000);
    assert!(herd.iter().any(|tx| holders(&rig, tx) < MANY));
    run_ms(&mut rig, 3_000);
    assert!(herd.iter().all(|tx| holders(&rig, tx) == MANY));
    assert!((1_400..3 * 1_500).contains(&(copies.get() / (MANY - 1))), "{}", copies.get());
}

#[test]
fn questions_wait_while_a_herd_grows_but_none_is_late_without_gossip() {
    let mut rig = operator_and_a_carrier();
    rig.carries_gossip = false;
    let first = send_herd(&mut rig, 1..401);
    let asks = |rig: &Rig| rig.node(OPERATOR).courier().stats().asks;
    for tenth in 1..=45 {
        run_ms(&mut rig, 100);
        send_herd(&mut rig, 1_000 + 10 * tenth..1_010 + 10 * tenth);
        // Two builders are asked about each close after 0.8 s, and two more after 1.6 s.
        let older_than = |age| if tenth < age { 0 } else { 400 + 10 * u64::from(tenth - age) };
        let most = 100 + 2 * (older_than(8) + older_than(16));
        assert!(tenth > 25 || asks(&rig) < most, "{} after {tenth}00 ms", asks(&rig));
    }
    assert!(first.iter().all(|tx| holders(&rig, tx) == MANY));
}
