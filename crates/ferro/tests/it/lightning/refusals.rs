//! Nothing that LDK broadcasts is lost to a refusal.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lightning::ln::channel_state::InboundHTLCStateDetails;

use super::*;

fn restart_with_floor(node: &Node, sat_per_vbyte: u32) {
    node.spawn_with(&format!("--set pool.min_relay_sat_per_vbyte={sat_per_vbyte}"));
    until("the restart", || node.answers());
}

#[test]
fn a_cooperative_close_that_was_refused_is_submitted_again_after_a_block() {
    let network = Network::start("--nodes 2 --builders 1");
    let relay = &network[1];
    let (mut alice, mut bob) = open_channel(&network, relay, relay);
    let (open, before) = (channel(&alice), alice.wallet.balance());
    relay.kill();
    alice.channels.close_channel(&open.channel_id, &open.counterparty.node_id).unwrap();
    until("the two to agree on a fee", || {
        _ = [&mut alice, &mut bob].map(|node| RUNTIME.block_on(node.step()));
        alice.channels.list_channels().is_empty()
    });
    restart_with_floor(relay, 20);
    assert!(next_submission(&mut alice).refusal.is_some());

    relay.kill();
    restart_with_floor(relay, 1);
    network.mine(1);
    let close = accepted(step(&mut alice).pop().expect("the close is submitted again"));
    network[0].mine_only(&close);
    network.mine(7);
    collect(&network, &mut alice);
    assert!((alice.wallet.balance() - before).to_sat() > CHANNEL_SAT - 10_000);
}

#[test]
fn two_channels_that_open_at_once_are_not_funded_from_one_coin() {
    let network = Network::solo();
    let (mut alice, mut bob) = open_channel(&network, &network[0], &network[0]);
    let peer = bob.channels.get_our_node_id();
    for _ in 0..2 {
        alice.channels.create_channel(peer, CHANNEL_SAT, 0, 0, None, None).unwrap();
    }
    step(&mut alice);
    until("Bob to accept both", || {
        step(&mut bob);
        alice.channels.list_channels().iter().all(|it| it.confirmations_required.is_some())
    });
    for _ in 0..2 {
        until("a funding", || {
            step(&mut bob);
            step(&mut alice).into_iter().map(accepted).count() > 0
        });
        network.mine(1);
    }
}

#[test]
fn a_claim_of_an_htlc_that_is_refused_pays_its_quote() {
    let network = Network::start("--nodes 2 --builders 1");
    let (relay, gives_estimates) = (&network[1], Arc::new(AtomicBool::new(true)));
    let switch = gives_estimates.clone();
    let entry = with_guard(relay, move |call| switch.load(Relaxed) || !call.contains("estimate"));
    let (mallory, bob) = (start(&network, &network[0].entry, 1), start(&network, &entry, 2));
    let (mut mallory, mut bob) = join(&network, mallory, bob);
    send(&mallory, &bob, 90_000_000);
    let is_bobs = |bob: &LightningNode| {
        let state = channel(bob).pending_inbound_htlcs.pop().and_then(|htlc| htlc.state);
        state.is_some_and(|it| it != InboundHTLCStateDetails::AwaitingRemoteRevokeToAdd)
    };
    until("the HTLC", || {
        step_both(&mut mallory, &mut bob);
        is_bobs(&bob)
    });
    (0..3).for_each(|_| _ = step(&mut bob));
    network[0].mine_only([&commitment_of(&bob)]);
    network.mine(1);

    gives_estimates.store(false, Relaxed);
    relay.kill();
    restart_with_floor(relay, 20);
    (0..4).for_each(|_| _ = RUNTIME.block_on(bob.step()));
    assert_eq!(relay.pool().len(), 1);
}
