//! Builders that were cut off get the rescues that they have missed from their fellows, with no help from a source.

use std::cell::RefCell;
use std::rc::Rc;

use ferro_wire::carry::CarryMessage;

use super::*;

const MANY: usize = 12;
const CUT_OFF: usize = 3;

fn close(coin: u32, fee_sat: u64) -> Tx {
    TxBuilder::new([Utxo::genesis(coin)]).version(3).fee_sat(fee_sat).build()
}

/// The first builders are cut off, and will get no block.
fn cut() -> Rig {
    let mut settings = network(MANY, 0, 1_000_000, true);
    settings.iter_mut().for_each(|builder| builder.courier.warm_from_start = true);
    let mut rig = settled(Rig::new(settings, 1));
    for builder in 0..CUT_OFF {
        rig.hosts[builder].hears_blocks = false;
        (CUT_OFF..MANY).for_each(|other| rig.cut(builder, other));
    }
    rig
}

/// Returns what builders then give each other, once for each copy.
fn heal(rig: &mut Rig) -> Vec<Tx> {
    let given = Rc::new(RefCell::new(Vec::new()));
    let seen = given.clone();
    rig.tamper = Some(Box::new(move |_, message| {
        if let CarryMessage::Herd(offers) = message {
            seen.borrow_mut().extend(offers.iter().flat_map(|(_, txs)| txs.iter().cloned()));
        }
        true
    }));
    rig.cuts.clear();
    run_ms(rig, 60_000);
    given.take()
}

#[test]
fn each_side_gets_the_other_s_rescues_twice_although_a_block_has_some() {
    let mut rig = cut();
    let txs = Vec::from_iter((0..60).map(|coin| close(coin, 5_000)));
    let (theirs, ours) = txs.split_at(20);
    for (one, other) in theirs.iter().zip(ours.chunks(2)) {
        hand(&mut rig, 0..CUT_OFF, &[one]);
        other.iter().for_each(|tx| hand(&mut rig, CUT_OFF..MANY, &[tx]));
        run_ms(&mut rig, 1_000);
    }
    let (payout, block) = (Script::faucet(), Some(ours[..20].to_vec()));
    rig.call(CUT_OFF, Call::Block(BlockCall::Generate { payout, txs: block, submit: true }));
    run_ms(&mut rig, 5_000);
    assert!(!rig.node(MANY - 1).pool().contains(&ours[0].txid()));

    let given = heal(&mut rig);
    let pools = |builder: usize, tx: &Tx| rig.node(builder).pool().contains(&tx.txid());
    assert!((0..CUT_OFF).all(|builder| ours.iter().all(|tx| pools(builder, tx))));
    assert!((CUT_OFF..MANY).all(|builder| theirs.iter().all(|tx| pools(builder, tx))));
    let copies = |tx| given.iter().filter(|it| *it == tx).count();
    assert!(ours.iter().all(|tx| copies(tx) == 2 * CUT_OFF), "{}", copies(&ours[0]));
}

#[test]
fn neither_a_payment_nor_a_replaced_rescue_is_given() {
    let mut rig = cut();
    let [first, bump] = [5_000, 9_000].map(|fee_sat| close(0, fee_sat));
    for tx in [&first, &bump, &payment(1, 5_000)] {
        hand(&mut rig, CUT_OFF..MANY, &[tx]);
        run_ms(&mut rig, 10_000);
    }
    let given = heal(&mut rig);
    assert!(!given.is_empty() && given.iter().all(|tx| *tx == bump));
}
