//! Among many builders one answers for a payment, and nobody loses by that.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use ferro_node::{Deadline, Memo};
use ferro_wire::carry::{Body, CarryMessage};

use super::*;

const MANY: usize = 16;
const WALLET: usize = MANY;

/// The builders, a wallet's node without a courier, and its two carriers. Gossip is too slow to help.
fn start() -> Rig {
    with_gossip(600_000)
}

fn with_gossip(tick_ms: u64) -> Rig {
    let mut settings = network(MANY, 3, 1_000_000, true);
    settings.iter_mut().for_each(|node| node.gossip.tick_ms = tick_ms);
    let wallet = &mut settings[WALLET];
    link_only_to(wallet, Some(WALLET + 1));
    wallet.peers.addnode.push(contact(WALLET + 2));
    (wallet.membership.listen_port, wallet.courier.enabled) = (0, false);
    let mut rig = Rig::new(settings, 1);
    rig.delay = Duration::from_millis(30);
    run_ms(&mut rig, 30_000);
    rig
}

fn pay(rig: &mut Rig, coin: u32, millis: u64) -> Tx {
    let tx = payment(coin, 5_000);
    send_raw(rig, WALLET, &tx);
    run_ms(rig, millis);
    tx
}

fn holders(rig: &Rig, tx: &Tx) -> usize {
    (0..MANY).filter(|builder| rig.node(*builder).pool().contains(&tx.txid())).count()
}

/// The builders whose statements reach the wallet's node from now on.
fn signers(rig: &mut Rig) -> Rc<RefCell<BTreeSet<usize>>> {
    let signers = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = signers.clone();
    rig.tamper = Some(Box::new(move |[_, to], message| {
        if let (WALLET, CarryMessage::Reply(_, statement)) = (to, message) {
            seen.borrow_mut().insert(statement.builder.into());
        }
        true
    }));
    signers
}

/// The first builders that payments enter by say that all have taken them, and pass on nothing. `arrives` judges the rest.
fn lie(rig: &mut Rig, mut arrives: impl FnMut([usize; 2], &CarryMessage) -> bool + 'static) {
    let mut liars = BTreeSet::new();
    rig.tamper = Some(Box::new(move |[from, to], message| {
        if let CarryMessage::Payments(_, offers) = message {
            liars.extend((liars.len() < MANY / 4).then_some(from));
            offers.iter_mut().filter(|_| liars.contains(&from)).for_each(|it| it.1 = [].into());
        }
        !(liars.contains(&from) && matches!(message, CarryMessage::Request(_)))
            && arrives([from, to], message)
    }));
}

#[test]
fn only_the_entry_and_four_witnesses_sign_for_a_payment_that_nobody_watches() {
    let mut rig = start();
    let signers = signers(&mut rig);
    let tx = pay(&mut rig, 0, 250);
    assert_eq!(holders(&rig, &tx), MANY);
    run_ms(&mut rig, 40_000);
    assert_eq!((signers.take().len(), rig.node(WALLET).delivery().stats().own.retries), (5, 0));
}

#[test]
fn the_first_status_has_every_receipt_and_later_payments_get_theirs_unasked() {
    let mut rig = start();
    let [first, second] = [0, 1].map(|coin| pay(&mut rig, coin, 3_000));
    let asked_at = rig.now;
    assert_eq!(builders_at(&mut rig, WALLET, &first).holding, MANY);
    assert!(rig.now - asked_at < Duration::from_secs(1), "it waits only until they have come");
    let third = pay(&mut rig, 2, 1_000);
    let asked_at = rig.now;
    assert_eq!([second, third].map(|tx| builders_at(&mut rig, WALLET, &tx).holding), [MANY; 2]);
    assert_eq!(rig.now, asked_at);

    run_ms(&mut rig, 20_000);
    let batches = Rc::new(RefCell::new(0));
    let counter = batches.clone();
    rig.tamper = Some(Box::new(move |_, message| {
        *counter.borrow_mut() += usize::from(matches!(message, CarryMessage::Payments(..)));
        true
    }));
    pay(&mut rig, 3, 1_000);
    assert_eq!(batches.take(), MANY - 1, "once nobody looks, summaries are back");
}

#[test]
fn statuses_share_one_wait_while_the_builders_are_silent() {
    let mut rig = start();
    let payments = [0, 1, 2, 3].map(|coin| pay(&mut rig, coin, 1_000));
    rig.tamper = Some(Box::new(|[_, to], _| to != WALLET));
    let asked_at = rig.now;
    for tx in &payments {
        assert!(builders_at(&mut rig, WALLET, tx).holding < MANY, "the control");
    }
    assert_eq!(rig.now - asked_at, Duration::from_millis(1_500));
}

#[test]
fn a_listener_hears_of_the_delivery_of_open_payments_and_of_new_ones() {
    let mut rig = start();
    pay(&mut rig, 0, 3_000);
    assert_eq!(count_events(&rig, WALLET, "delivered"), 0, "the control");
    rig.ask(WALLET, Call::Listen);
    pay(&mut rig, 1, 1_000);
    assert_eq!(count_events(&rig, WALLET, "delivered"), 2);
}

#[test]
fn a_payment_with_a_deadline_or_of_a_contract_gets_every_receipt() {
    let mut rig = start();
    let signers = signers(&mut rig);
    let memo = Arc::new(Memo { deadline: Some(Deadline::Height(100)), ..Memo::default() });
    let submission =
        Submission { txs: vec![payment(0, 5_000)], max_feerate: None, by_courier: false };
    rig.call(WALLET, Call::Noted(memo, Box::new(Call::Submit(submission))));
    run_ms(&mut rig, 1_000);
    assert_eq!(signers.take().len(), MANY);
    send_raw(
        &mut rig,
        WALLET,
        &TxBuilder::new([Utxo::genesis(1)]).version(3).fee_sat(5_000).build(),
    );
    run_ms(&mut rig, 300);
    assert_eq!(signers.take().len(), MANY);
}

#[test]
fn a_quarter_of_the_builders_sign_false_summaries_in_vain() {
    let mut rig = start();
    lie(&mut rig, |_, _| true);
    for coin in 0..12 {
        let tx = pay(&mut rig, coin, 250);
        assert!(coin > 0 || holders(&rig, &tx) == 1, "the control");
        run_ms(&mut rig, 5_000);
        assert_eq!(holders(&rig, &tx), MANY, "payment {coin}");
    }
}

#[test]
fn a_false_summary_fails_although_the_carriers_let_no_question_through() {
    let mut rig = start();
    lie(
        &mut rig,
        |_, message| !matches!(message, CarryMessage::Request(it) if matches!(it.body, Body::Questions(_))),
    );
    let tx = pay(&mut rig, 0, 5_500);
    assert_eq!(holders(&rig, &tx), MANY);
}

#[test]
fn builders_pass_on_what_an_entry_has_given_only_to_most_of_them() {
    let mut rig = with_gossip(500);
    rig.tamper = Some(Box::new(|[_, to], message| {
        if let CarryMessage::Payments(_, offers) = message {
            offers.iter_mut().filter(|_| to < 3).for_each(|it| it.1 = [].into());
        }
        true
    }));
    for coin in 0..8 {
        let tx = pay(&mut rig, coin, 5_000);
        assert_eq!(holders(&rig, &tx), MANY, "payment {coin}");
    }
}

#[test]
fn builders_that_answer_no_batch_are_asked_themselves_and_most_others_are_not() {
    let mut rig = start();
    let signers = signers(&mut rig);
    let mut watch = rig.tamper.take().unwrap();
    rig.tamper = Some(Box::new(move |[from, to], message| {
        watch([from, to], message)
            && (from >= MANY / 4 || !matches!(message, CarryMessage::Taken(..)))
    }));
    let tx = pay(&mut rig, 0, 10_000);
    let signers = signers.take();
    assert!((0..MANY / 4).all(|it| signers.contains(&it)), "{signers:?}");
    assert!(signers.len() <= MANY / 4 + 5 && holders(&rig, &tx) == MANY, "{signers:?}");
}

#[test]
fn a_payment_reaches_the_few_builders_that_its_entry_is_cut_from() {
    let mut rig = start();
    rig.tamper = Some(Box::new(|[from, to], _| from.max(to) >= MANY || (from < 2) == (to < 2)));
    for coin in 0..8 {
        let tx = pay(&mut rig, coin, 5_500);
        assert_eq!(holders(&rig, &tx), MANY, "payment {coin}");
    }
}

#[test]
fn a_builder_that_was_only_named_is_asked_when_it_has_restarted_and_the_others_are_not() {
    let mut rig = start();
    let signers = signers(&mut rig);
    let tx = pay(&mut rig, 0, 5_000);
    let named = (0..MANY).find(|builder| !signers.borrow().contains(builder)).unwrap();
    restart(&mut rig, named..named + 1);
    run_ms(&mut rig, 30_000);
    assert!(signers.borrow().contains(&named));
    assert_eq!((holders(&rig, &tx), signers.take().len()), (MANY, 6));
}

#[test]
fn a_payment_that_the_builders_drop_gets_all_their_quotes_and_returns() {
    let mut rig = start();
    let tx = pay(&mut rig, 0, 5_000);
    hand(&mut rig, 0..MANY, &[&TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(50_000).build()]);
    run_ms(&mut rig, 5_000);
    assert_eq!((holders(&rig, &tx), count_events(&rig, WALLET, "builder-refused")), (0, MANY));
    hand(&mut rig, 0..MANY, &[&payment(1, 90_000)]);
    run_ms(&mut rig, 3_000);
    assert_eq!(holders(&rig, &tx), MANY);
}
