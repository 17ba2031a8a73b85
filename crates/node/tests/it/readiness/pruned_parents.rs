//! What a relay that keeps two blocks knows of a saved payment's parent, once it has started over.

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, PackageState, Reply, Submission};

use super::{chain_of, generate, layout, payment};
use crate::rig::Rig;

const RELAY: usize = 2;

fn save(rig: &mut Rig, tx: &Tx) {
    let submission = Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: false };
    rig.call(RELAY, Call::Submit(submission));
    rig.run_s(2);
}

fn confirm(rig: &mut Rig, builder: usize, tx: &Tx, confirmations: u32) {
    let order = rig.call(builder, generate(Some(vec![tx.clone()])));
    rig.block_for(order, 30).unwrap();
    rig.mine(builder, confirmations - 1);
    rig.run_s(2);
}

/// A payment is saved when its parent has this many confirmations. The parent then loses to a conflict.
fn state_after_starting_over(confirmations: u32, is_parent_saved: bool) -> PackageState {
    let mut settings = layout(2, 1, &[(RELAY, 0), (RELAY, 1)]);
    // With a snapshot it would keep the blocks that only one builder has.
    (settings[RELAY].chain.keep_bytes, settings[RELAY].chain.keep_snapshot) =
        (Some(1), Some(false));
    let (mut rig, parent) = (chain_of(settings, 1), payment(0, 1_000));
    let child = TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(1_000).build();
    rig.ask(1, Call::SetNetworkActive(false));
    is_parent_saved.then(|| save(&mut rig, &parent));
    confirm(&mut rig, 0, &parent, confirmations);
    save(&mut rig, &child);
    rig.mine(0, 4 - confirmations);
    confirm(&mut rig, 1, &payment(0, 500), 5);
    rig.ask(1, Call::SetNetworkActive(true));
    assert!(rig.happens(60, |rig| rig.hosts[RELAY].wants_restart));
    rig.restart(RELAY);
    assert_eq!(rig.first_answer(RELAY, 60), Some(6));
    rig.run_s(10);
    match rig.ask(RELAY, Call::PackageStatus(child.txid())) {
        Reply::PackageStatus(Some(status)) => status.state,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_record_whose_parent_was_pruned_later_is_conflicted_after_starting_over() {
    assert_eq!(state_after_starting_over(2, false), PackageState::Conflicted);
}

#[test]
fn a_record_whose_parent_was_already_pruned_is_not_said_to_wait_after_starting_over() {
    let states = [true, false].map(|is_parent_saved| state_after_starting_over(3, is_parent_saved));
    assert_eq!(states, [PackageState::Unknown; 2]);
}
