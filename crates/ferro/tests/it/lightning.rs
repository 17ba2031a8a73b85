//! Real Lightning nodes, from `examples/ldk`, close a zero-fee channel while under attack.

mod refusals;

use std::cell::RefCell;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bitcoin::{Amount, BlockHash};
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_launcher::NodeEntry;
use ferro_ldk_example::{Ferro, LightningNode, Log, Submission};
use lightning::chain::chaininterface::BroadcasterInterface;
use lightning::chain::channelmonitor::ChannelMonitor;
use lightning::events::Event;
use lightning::events::bump_transaction::BumpTransactionEvent;
use lightning::ln::channel_state::ChannelDetails;
use lightning::ln::channelmanager::{PaymentId, RecipientOnionFields, Retry};
use lightning::routing::router::{PaymentParameters, RouteParameters};
use lightning::sign::InMemorySigner;
use lightning::util::ser::{ReadableArgs, Writeable};
use serde_json::{Value, json};

use crate::harness::*;
use crate::tap::with_guard;

const CHANNEL_SAT: u64 = 1_000_000;
const WALLET_SAT: u64 = 5_000_000;
const PIN_SAT: u64 = 20_000;

#[test]
fn a_force_close_confirms_although_it_is_pinned_and_then_cycled() {
    let network = Network::start("--nodes 5 --builders 2");
    let (builder, mallorys_node, alices_node) = (&network[0], &network[3], &network[4]);
    let (mut alice, mallory) = open_channel(&network, alices_node, mallorys_node);
    let before = alice.wallet.balance();

    // Mallory publishes her own commitment, with the largest child that version 3 allows.
    let rival = commitment_of(&mallory);
    let pin = [bump(&rival, 100, PIN_SAT).pad(800).build(), rival];
    mallorys_node.accept(&pin);
    network.until_all("the pin", |node| node.holds(&pin));

    let channel = channel(&alice);
    let (id, peer) = (channel.channel_id, channel.counterparty.node_id);
    alice.channels.force_close_broadcasting_latest_txn(&id, &peer, "no reply".into()).unwrap();
    let refusal = next_submission(&mut alice).refusal.unwrap();
    assert!(refusal.reason == "insufficient fee" && refusal.conflicts.contains(&pin[1].txid()));
    let package @ [parent, child] = &accepted(next_submission(&mut alice)).try_into().unwrap();
    network.until_all("LDK's package", |node| node.holds(package));

    // LDK paid what the pin forced it to, and next to nothing more.
    let paid_sat = sat(&builder.call("getmempoolinfo", json!([]))["total_fee"]);
    let price_sat = PIN_SAT + u64::from(parent.size() + child.size());
    assert!((price_sat..price_sat + 100).contains(&paid_sat), "{paid_sat} for {price_sat}");

    // Alice is not stepped from here until the block, so only ferro can defend her.
    for (coin, fee_sat) in [(101, 40_000), (102, 50_000), (103, 60_000)] {
        mallorys_node.accept([&bump(parent, coin, fee_sat).build()]);
        network.until_all("the displacement", |node| !node.holds([child]));
        mallorys_node.accept([&payment(coin, fee_sat + 1_000)]);
        network.until_all("the package to return", |node| node.holds(package));
    }
    network.mine(1);
    assert_eq!(alices_node.status(child)["state"], "confirmed");

    network.mine(channel.force_close_spend_delay.unwrap().into());
    collect(&network, &mut alice);
    let gained_sat = (alice.wallet.balance() - before).to_sat();
    assert!(gained_sat > CHANNEL_SAT - paid_sat - 500, "{gained_sat}");
}

#[test]
fn the_glue_sends_everything_through_a_gateway_that_has_too_few_nodes() {
    let network = Network::start("--nodes 4 --builders 1 --group 3");
    let gateway = network.gateway(1.., 2);
    let ferro = Ferro::new(gateway.address(), &gateway.entry.auth);
    network[2..].iter().for_each(Node::kill);

    // The second pays 0.2 coins for a kilobyte, which is far over the fee cap.
    let packages = [rescue(0, 1, 5_000), rescue(2, 3, 20_000_000)];
    for package in &packages {
        let txs = package.each_ref().map(|tx| bitcoin::consensus::deserialize(tx.bytes()).unwrap());
        ferro.broadcast_transactions(&txs.each_ref());
    }
    until("both to reach the builder", || {
        assert!(RUNTIME.block_on(ferro.flush()).is_empty(), "one disk is no acknowledgement");
        network[0].holds(packages.iter().flatten())
    });

    // The gateway restarts, and then has no node at all.
    gateway.kill();
    network[1].kill();
    assert!(RUNTIME.block_on(ferro.flush()).is_empty());
    gateway.spawn();
    gateway.until_it_is_not_ready();
    assert!(RUNTIME.block_on(ferro.flush()).is_empty());

    network[1..].iter().for_each(Node::spawn);
    let mut answered = Vec::new();
    until("both to be saved", || {
        answered.extend(RUNTIME.block_on(ferro.flush()));
        answered.len() == 2
    });
    assert!(answered.iter().all(|submission| submission.refusal.is_none()));
}

#[test]
fn a_fetch_of_blocks_that_fails_half_way_is_an_error_and_is_taken_up_again() {
    let network = Network::solo();
    let withheld = Arc::new(Mutex::new(String::from("no block")));
    let hash = withheld.clone();
    let entry = with_guard(&network[0], move |request| {
        !(request.contains(r#""getblock""#) && request.contains(&*hash.lock().unwrap()))
    });
    let ferro = Ferro::new(entry.rpc["http://".len()..].parse().unwrap(), &entry.auth);
    let starting = LightningNode::start(ferro, [1; 32], network.dir().join("lightning"));
    let mut lightning = RUNTIME.block_on(starting).unwrap();
    let blocks = [(); 3].map(|()| network[0].mine_only([]));

    *withheld.lock().unwrap() = json!(blocks[1]).to_string();
    let failed = RUNTIME.block_on(lightning.step());
    *withheld.lock().unwrap() = "no block".into();
    step(&mut lightning);
    assert_eq!(lightning.channels.current_best_block().height, 3);
    assert!(failed.is_err());
}

#[test]
fn the_chain_is_followed_although_no_node_has_the_block_of_the_start() {
    let network = Network::solo();
    let node = &network[0];
    node.mine_only([&payment(0, 1_000)]);
    let ferro = Ferro::new(node.address(), &node.entry.auth);
    let starting = LightningNode::start(ferro, [1; 32], network.dir().join("lightning"));
    let mut lightning = RUNTIME.block_on(starting).unwrap();

    node.kill();
    node.wipe();
    node.start_anew();
    node.mine(3);
    step(&mut lightning);
    assert_eq!(lightning.channels.current_best_block().height, 3);
}

#[test]
fn a_sweep_that_is_refused_is_made_again() {
    let network = Network::start("--nodes 2 --builders 1");
    let (builder, relay) = (&network[0], &network[1]);
    let gives_estimates = Arc::new(Mutex::new(true));
    let switch = gives_estimates.clone();
    let entry = with_guard(relay, move |request| {
        *switch.lock().unwrap() || !request.contains("estimatesmartfee")
    });
    let (mallory, bob) = (start(&network, &builder.entry, 1), start(&network, &entry, 2));
    let (mut mallory, mut bob) = join(&network, mallory, bob);
    pay(&mut mallory, &mut bob, 90_000_000);
    let before = bob.wallet.balance();
    let close = commitment_of(&mallory);
    builder.mine_only([&close]);
    network.mine(6);

    // The price rises after Bob has last asked for it.
    *gives_estimates.lock().unwrap() = false;
    relay.kill();
    relay.spawn_with("--set pool.min_relay_sat_per_vbyte=20");
    until("the restart", || relay.answers());
    assert!(RUNTIME.block_on(bob.step()).is_err());
    assert!(relay.pool().is_empty());

    *gives_estimates.lock().unwrap() = true;
    network.mine(1);
    collect(&network, &mut bob);
    assert!((bob.wallet.balance() - before).to_sat() > 80_000);
    assert!(step(&mut bob).is_empty());
}

#[test]
fn an_event_that_fails_keeps_no_close_from_being_submitted() {
    let network = Network::solo();
    let (mut alice, mut mallory) = open_channel(&network, &network[0], &network[0]);
    let open = channel(&alice);
    let (id, peer) = (open.channel_id, open.counterparty.node_id);

    // Alice cannot fund this one, and finds that out in the step in which she closes the other.
    alice.channels.create_channel(peer, 2 * WALLET_SAT, 0, 0, None, None).unwrap();
    step(&mut alice);
    until("Mallory to accept", || {
        step(&mut mallory);
        alice
            .channels
            .list_channels()
            .iter()
            .all(|channel| channel.confirmations_required.is_some())
    });
    alice.channels.force_close_broadcasting_latest_txn(&id, &peer, "no reply".into()).unwrap();
    assert_eq!(accepted(step(&mut alice).remove(0)).len(), 2);
}

/// While this holds, `docs/wallets.md` must send Lightning nodes to `ferro electrum`.
#[test]
fn ldks_own_client_reads_no_block_of_over_four_megabytes() {
    let network = Network::solo();
    let node = &network[0];
    let client = Ferro::new(node.address(), &node.entry.auth).rpc();
    let is_readable = |coins: Range<u32>| {
        let heavy = |coin| TxBuilder::new([Utxo::genesis(coin)]).witness_pad(390_000).build();
        let params = [json!(node.mine_only(&coins.map(heavy).collect::<Vec<_>>())), json!(0)];
        RUNTIME.block_on(client.call_method::<Value>("getblock", &params)).is_ok()
    };
    assert!(is_readable(0..10), "the control");
    assert!(!is_readable(10..21));
}

#[test]
fn a_revoked_commitment_is_punished() {
    let network = Network::start("--nodes 4 --builders 1");
    let (mallorys_node, bobs_node) = (&network[2], &network[3]);
    let (mut mallory, mut bob) = open_channel(&network, mallorys_node, bobs_node);
    let before = bob.wallet.balance();

    let revoked = commitment_of(&mallory);
    pay(&mut mallory, &mut bob, 90_000_000);
    // Otherwise ferro would get there before LDK.
    let funding = revoked.outpoint(0).unwrap();
    bobs_node.call("abandonarmed", json!([{"txid": funding.txid, "vout": funding.vout}]));
    let theft = [bump(&revoked, 100, 2_000).build(), revoked];
    mallorys_node.accept(&theft);
    until("the theft to reach the builder", || network[0].holds(&theft));
    network.mine(1);

    let [penalty] = accepted(next_submission(&mut bob)).try_into().unwrap();
    assert!(penalty.outpoints().all(|outpoint| outpoint.txid == theft[1].txid()));
    until("the penalty to reach the builder", || network[0].holds([&penalty]));
    network.mine(6);
    assert_eq!(bobs_node.status(&penalty)["confirmations"], 6);

    collect(&network, &mut bob);
    let gained_sat = (bob.wallet.balance() - before).to_sat();
    assert!(gained_sat > CHANNEL_SAT - 1_000, "{gained_sat}");
}

#[test]
fn a_cheat_is_punished_while_its_victim_is_stopped() {
    let network = Network::start("--nodes 3 --builders 1");
    let (builder, bobs_node) = (&network[0], &network[2]);
    let (mut mallory, mut bob) = open_channel(&network, &network[1], bobs_node);
    let (revoked, payout) = (commitment_of(&mallory), bob.wallet.script());
    pay(&mut mallory, &mut bob, 90_000_000);
    let funding = revoked.outpoint(0).unwrap();
    let listing =
        bobs_node.call("listarmed", json!([{"txid": funding.txid, "vout": funding.vout}]));
    assert_eq!(listing["armed"].as_array().unwrap().len(), 2, "one for each revoked state");
    assert_eq!(listing["armed"][0]["missing"], ids([&revoked]));

    // Bob is gone for good, and even his ferro node is down when Mallory cheats.
    drop(bob);
    bobs_node.kill();
    builder.mine_only([&revoked]);
    bobs_node.start();
    until("the justice to reach the builder", || !builder.pool().is_empty());
    let block = builder.call("getblock", json!([builder.mine(1)[0], 2]));
    let justice = &block["tx"][1];
    assert_eq!(justice["vin"][0]["txid"], id(&revoked));
    assert_eq!(justice["vout"][0]["scriptPubKey"]["hex"], payout.to_hex_string());
    assert!(sat(&justice["vout"][0]["value"]) > CHANNEL_SAT - 1_000, "{justice}");
}

/// Starts a Lightning node on each ferro node. The first funds a channel to the second.
fn open_channel(network: &Network, first: &Node, second: &Node) -> (LightningNode, LightningNode) {
    join(network, start(network, &first.entry, 1), start(network, &second.entry, 2))
}

fn join(
    network: &Network,
    mut funder: LightningNode,
    mut peer: LightningNode,
) -> (LightningNode, LightningNode) {
    let peer_id = peer.channels.get_our_node_id();
    RUNTIME.block_on(funder.connect(peer_id, peer.address)).unwrap();
    until("the Lightning handshake", || {
        step_both(&mut funder, &mut peer);
        funder.channels.create_channel(peer_id, CHANNEL_SAT, 0, 0, None, None).is_ok()
    });
    until("the funding transaction", || {
        step_both(&mut funder, &mut peer);
        !network[0].pool().is_empty()
    });
    network.mine(6);
    until("the channel", || {
        step_both(&mut funder, &mut peer);
        channel(&funder).is_usable && channel(&peer).is_usable
    });
    assert!(channel(&funder).channel_type.unwrap().supports_anchor_zero_fee_commitments());
    (funder, peer)
}

fn start(network: &Network, entry: &NodeEntry, seed: u8) -> LightningNode {
    let address = entry.rpc["http://".len()..].parse().unwrap();
    let (ferro, dir) = (Ferro::new(address, &entry.auth), format!("ldk-{seed}"));
    let starting = LightningNode::start(ferro, [seed; 32], network.dir().join(dir));
    let mut lightning = RUNTIME.block_on(starting).unwrap();

    let script = ferro_chain::Script::new(lightning.wallet.script().as_bytes());
    let coin = ferro_chain::wallet::Utxo::genesis(seed.into());
    let deposit = ferro_chain::wallet::TxBuilder::new([coin]).fee_sat(500).pay(WALLET_SAT, script);
    network[0].accept([&deposit.build()]);
    network.mine(1);
    step(&mut lightning);
    assert_eq!(lightning.wallet.balance(), Amount::from_sat(WALLET_SAT));
    lightning
}

fn send(payer: &LightningNode, payee: &LightningNode, amount_msat: u64) {
    let to = PaymentParameters::for_keysend(payee.channels.get_our_node_id(), 144, false);
    let route = RouteParameters::from_payment_params_and_value(to, amount_msat);
    let (fields, id) = (RecipientOnionFields::spontaneous_empty(), PaymentId([0; 32]));
    payer.channels.send_spontaneous_payment(None, fields, id, route, Retry::Attempts(0)).unwrap();
}

/// Pays, and waits until both sides have revoked their earlier commitments.
fn pay(payer: &mut LightningNode, payee: &mut LightningNode, amount_msat: u64) {
    send(payer, payee, amount_msat);
    until("the payment", || {
        step_both(payer, payee);
        let paid = channel(payee);
        paid.outbound_capacity_msat > 0 && paid.pending_inbound_htlcs.is_empty()
    });
}

/// What a cheat would keep: the node's present commitment, signed, taken from a copy of its
/// monitor so that the node itself knows nothing of it.
fn commitment_of(node: &LightningNode) -> Tx {
    let backup = node.monitors.get_monitor(channel(node).channel_id).unwrap().encode();
    let keys = (&*node.keys, &*node.keys);
    let (_, copy) =
        <(BlockHash, ChannelMonitor<InMemorySigner>)>::read(&mut &backup[..], keys).unwrap();
    let nowhere = Ferro::new(node.address, "");
    copy.broadcast_latest_holder_commitment_txn(&&nowhere, &&nowhere, &&Log);

    let commitment = RefCell::new(None);
    let handler = |event| {
        if let Event::BumpTransaction(BumpTransactionEvent::ChannelClose {
            commitment_tx, ..
        }) = event
        {
            commitment.replace(Some(Tx::try_from(&commitment_tx).unwrap()));
        }
        Ok(())
    };
    copy.process_pending_events(&&handler, &&Log).unwrap();
    commitment.into_inner().unwrap()
}

/// Confirms the node's sweep of its closed channel into its wallet.
fn collect(network: &Network, node: &mut LightningNode) {
    let sweep = accepted(next_submission(node));
    until("the sweep to reach the builder", || network[0].holds(&sweep));
    network.mine(1);
    step(node);
}

fn channel(node: &LightningNode) -> ChannelDetails {
    node.channels.list_channels().remove(0)
}

fn step(node: &mut LightningNode) -> Vec<Submission> {
    RUNTIME.block_on(node.step()).unwrap()
}

fn step_both(first: &mut LightningNode, second: &mut LightningNode) {
    step(first);
    step(second);
}

fn next_submission(node: &mut LightningNode) -> Submission {
    let mut last = None;
    until("LDK to broadcast", || {
        last = step(node).pop();
        last.is_some()
    });
    last.unwrap()
}

#[track_caller]
fn accepted(submission: Submission) -> Vec<Tx> {
    assert!(submission.refusal.is_none(), "{:?}", submission.refusal);
    submission.txs.iter().map(|tx| Tx::try_from(tx).unwrap()).collect()
}
