//! What a builder is offered when it goes on without blocks that a relay has.

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{SignedHeader, Tx};
use ferro_node::{Call, Submission, Unready};

use super::{chain_of, generate, layout, payment};
use crate::rig::Rig;

/// The only builder, and a relay that keeps two blocks and no snapshot.
fn builder_and_relay() -> Rig {
    let mut settings = layout(1, 1, &[(0, 1), (1, 0)]);
    (settings[1].chain.keep_bytes, settings[1].chain.keep_snapshot) = (Some(1), Some(false));
    chain_of(settings, 1)
}

impl Rig {
    fn save_rescue(&mut self, tx: &Tx) {
        let submission = Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: true };
        self.call(1, Call::Submit(submission));
        assert!(self.happens(5, |rig| rig.node(0).pool().contains(&tx.txid())));
    }

    fn confirm(&mut self, tx: &Tx) {
        let order = self.call(0, generate(Some(vec![tx.clone()])));
        self.block_for(order, 30).unwrap();
        self.run_s(1);
    }

    /// The builder loses its chain and is told to go on. Says whether it then gets `tx`.
    fn is_offered_after_the_loss(&mut self, tx: &Tx) -> bool {
        self.mine(0, 10);
        self.run_s(5);
        self.restart_emptied(0);
        assert_eq!(self.first_answer(0, 60), None);
        assert_eq!(self.node(0).why_not_ready(), Some(Unready::Lacking));
        self.assume_ready(0);
        self.happens(20, |rig| rig.node(0).pool().contains(&tx.txid()))
    }
}

#[test]
fn a_builder_that_goes_on_without_lost_blocks_is_offered_the_rescues_that_they_held() {
    let (mut rig, rescue) = (builder_and_relay(), payment(0, 1_000));
    rig.save_rescue(&rescue);
    rig.confirm(&rescue);
    assert!(rig.is_offered_after_the_loss(&rescue));
}

#[test]
fn a_rescue_that_lost_blocks_had_conflicted_is_offered() {
    let (mut rig, rescue) = (builder_and_relay(), payment(0, 1_000));
    rig.save_rescue(&rescue);
    rig.confirm(&payment(0, 500));
    assert!(rig.is_offered_after_the_loss(&rescue));
}

#[test]
fn a_rescue_is_offered_with_the_parent_that_lost_blocks_held() {
    for has_confirmed in [true, false] {
        let (mut rig, parent) = (builder_and_relay(), payment(0, 1_000));
        let rescue = TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(1_000).build();
        rig.confirm(&parent);
        rig.save_rescue(&rescue);
        has_confirmed.then(|| rig.confirm(&rescue));
        assert!(rig.is_offered_after_the_loss(&rescue), "{has_confirmed}");
    }
}

#[test]
fn a_payment_that_lost_blocks_held_is_offered() {
    let (mut rig, tx) = (builder_and_relay(), payment(0, 1_000));
    let submission = Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: false };
    rig.call(1, Call::Submit(submission));
    rig.run_s(5);
    rig.confirm(&tx);
    assert!(rig.is_offered_after_the_loss(&tx));
}

#[test]
fn an_abandoned_rescue_that_lost_blocks_held_is_not_offered() {
    let (mut rig, rescue) = (builder_and_relay(), payment(0, 1_000));
    rig.save_rescue(&rescue);
    rig.call(1, Call::Abandon(rescue.txid()));
    rig.run_s(1);
    rig.confirm(&rescue);
    assert!(!rig.is_offered_after_the_loss(&rescue));
}

const RELAY: usize = 2;

/// A rescue that has confirmed at the first builder and the relay, and the header of the second builder's rival block.
/// No gossip link reaches that builder, so it cannot take the rescue from the other branch's block.
fn tied_branches() -> (Rig, Tx, SignedHeader) {
    let (mut rig, rescue) = (chain_of(layout(2, 1, &[(RELAY, 0)]), 1), payment(0, 1_000));
    rig.cut(1, 0);
    rig.cut(1, RELAY);
    let submission = Submission { txs: vec![rescue.clone()], max_feerate: None, by_courier: true };
    rig.call(RELAY, Call::Submit(submission));
    rig.run_s(1);
    rig.confirm(&rescue);
    let order = rig.call(1, generate(Some(Vec::new())));
    let rival = rig.block_for(order, 30).unwrap();
    (rig, rescue, rival.header().clone())
}

#[test]
fn a_restarted_relay_offers_a_confirmed_rescue_to_a_builder_on_a_tied_branch() {
    let (mut rig, rescue, rival) = tied_branches();
    rig.restart(RELAY);
    assert_eq!(rig.first_answer(RELAY, 30), Some(2));

    rig.cuts.retain(|ends| !ends.contains(&RELAY));
    rig.show(RELAY, [rival]);
    assert!(rig.happens(10, |rig| rig.node(1).pool().contains(&rescue.txid())));
}

#[test]
fn a_relay_that_meets_the_tied_branch_while_it_starts_offers_it_the_rescue_too() {
    let (mut rig, rescue, rival) = tied_branches();
    rig.kill(RELAY, 0);
    rig.cuts.retain(|ends| !ends.contains(&RELAY));
    rig.start(RELAY);
    rig.show(RELAY, [rival]);
    assert!(!rig.node(RELAY).is_ready());
    assert!(rig.happens(30, |rig| rig.node(1).pool().contains(&rescue.txid())));
}
