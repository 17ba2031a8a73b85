//! The pool's rules, as a wallet sees them through one node.

use bitcoin::MerkleBlock;
use bitcoin::consensus::encode::deserialize_hex;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Script, Tx};
use serde_json::{Value, json};

use crate::harness::*;

fn template(node: &Node) -> Value {
    node.call("getblocktemplate", json!([{"rules": ["segwit"]}]))
}

fn column(rows: &Value, name: &str) -> Value {
    rows.as_array().unwrap().iter().map(|row| row[name].clone()).collect()
}

#[test]
fn a_child_pays_for_its_parent_and_both_confirm() {
    let network = Network::solo();
    let node = &network[0];
    let ([parent, child], other) = (rescue(0, 1, 10_000), payment(2, 1_000));

    node.refuse("min relay fee not met", [&parent]);
    node.accept([&other]);
    let result = node.accept([&child, &parent]);
    let fees = &result["tx-results"][parent.wtxid().to_string()]["fees"];
    assert_eq!(sat(&fees["base"]), 0);
    let package_vbytes = u64::from(parent.vsize() + child.vsize());
    assert_eq!(sat(&fees["effective-feerate"]), 10_000_000 / package_vbytes);
    assert_eq!(fees["effective-includes"], json!([child.wtxid(), parent.wtxid()]));

    let chunks = &node.call("getmempoolcluster", json!([id(&parent)]))["chunks"];
    assert_eq!(column(chunks, "txs"), json!([ids([&parent, &child])]));
    let chosen = &template(node)["transactions"];
    assert_eq!(column(chosen, "txid"), ids([&parent, &child, &other]));
    assert_eq!(column(chosen, "depends"), json!([[], [1], []]));
    assert_eq!(column(chosen, "fee"), json!([0, 10_000, 1_000]));
    let diagram = node.call("getmempoolfeeratediagram", json!([]));
    assert_eq!(column(&diagram, "fee"), json!([0.0, 0.0001, 0.00011]));

    node.mine(1);
    assert_eq!(node.pool(), []);
    let status = node.status(&child);
    assert_eq!((&status["state"], &status["confirmations"]), (&json!("confirmed"), &json!(1)));
    node.accept([&parent, &child]);
    assert_eq!(node.error("sendrawtransaction", json!([hex(&other)])).code, -27);
}

#[test]
fn every_refusal_has_its_reason_and_changes_nothing() {
    let network = Network::solo();
    let node = &network[0];
    let parent = payment(0, 50_000);
    let spend = |coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(5_000);
    let forged = TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(5_000).bad_signature().build();
    let close = commitment(2);
    let too_many = std::iter::successors(Some(parent.clone()), |tx| Some(child_of(tx, 0, 500)));

    for (reason, package) in [
        ("min relay fee not met", vec![parent.clone(), child_of(&parent, 0, 0)]),
        ("mempool-script-verify-flag-failed", vec![parent.clone(), forged]),
        ("bad-txns-inputs-missingorspent", vec![child_of(&parent, 0, 5_000)]),
        ("non-final", vec![spend(1).lock_time(5).build()]),
        ("non-BIP68-final", vec![spend(1).sequence(5).build()]),
        ("dust", vec![spend(1).pay(293, Script::faucet()).build()]),
        ("version", vec![spend(1).version(4).build()]),
        ("TRUC-violation", vec![close.clone(), bump(&close, 3, 50_000).pad(1_000).build()]),
        ("package-contains-duplicates", vec![parent.clone(), parent.clone()]),
        ("package-not-connected", vec![parent.clone(), payment(1, 5_000)]),
        ("package-too-many-transactions", too_many.take(65).collect()),
    ] {
        let refusal = node.refuse(reason, &package);
        let reason = reason.replace("bad-txns-inputs-missingorspent", "missing-inputs");
        for entry in node.call("testmempoolaccept", json!([hexes(&package)])).as_array().unwrap() {
            assert_eq!(
                (&entry["allowed"], &entry["reject-reason"]),
                (&json!(false), &json!(reason))
            );
            assert_eq!(entry["refusal"], refusal);
        }
    }
    assert_eq!(node.pool(), []);
    assert_eq!(node.error("getmempoolentry", json!([id(&parent)])).code, -5);
    assert_eq!(node.error("getpackagestatus", json!([id(&parent)])).code, -5);
}

#[test]
fn sendrawtransaction_fails_with_cores_codes_and_the_refusal() {
    let network = Network::solo();
    let send = |tx: &Tx| network[0].error("sendrawtransaction", json!([hex(tx)]));

    let free = payment(0, 0);
    let error = send(&free);
    assert_eq!((error.code, &error.data.unwrap()["shortfall_sat"]), (-26, &json!(free.vsize())));
    assert_eq!(send(&child_of(&payment(1, 0), 0, 500)).code, -25);
    for undecodable in ["00ff", "0", "zz", &format!("{}00", hex(&free))] {
        assert_eq!(network[0].error("sendrawtransaction", json!([undecodable])).code, -22);
    }
}

#[test]
fn a_wallet_is_protected_from_its_own_slips_unless_it_says_otherwise() {
    let network = Network::solo();
    let node = &network[0];
    let lavish = payment(0, 5_000_000);
    let error = node.error("sendrawtransaction", json!([hex(&lavish)]));
    assert_eq!((error.code, &error.data.unwrap()["reason"]), (-25, &json!("max-fee-exceeded")));
    assert_eq!(node.error("sendrawtransaction", json!([hex(&lavish), 1.5])).code, -8);
    assert_eq!(node.call("sendrawtransaction", json!([hex(&lavish), 0])), id(&lavish));

    let burn = TxBuilder::new([Utxo::genesis(1)]).fee_sat(500).pay(1_000, Script::new(&[0x6a]));
    let burn = hex(&burn.build());
    assert_eq!(node.error("submitpackage", json!([[burn], null, "0.00000999"])).code, -25);
    node.call("sendrawtransaction", json!({"hexstring": burn, "maxburnamount": 1e-5}));
}

#[test]
fn a_replacement_pays_for_its_bytes_and_the_quote_is_exact() {
    let network = Network::solo();
    let node = &network[0];
    let old = rescue(0, 1, 1_000);
    node.accept(&old);
    let parent = TxBuilder::new([Utxo::genesis(0)]).version(3).fee_sat(0).anchor().witness_pad(400);
    let parent = parent.build();
    let child = |fee_sat| bump(&parent, 2, fee_sat).build();

    let refusal = node.refuse("insufficient fee", [&parent, &child(1_000)]);
    let bytes = u64::from(parent.size() + child(0).size());
    assert_eq!(refusal["shortfall_sat"], bytes);
    assert!(refusal["conflicts"].as_array().unwrap().contains(&json!(id(&old[0]))));
    node.refuse("insufficient fee", [&parent, &child(1_000 + bytes - 1)]);

    let enough = [parent.clone(), child(1_000 + bytes)];
    let dry_run = node.call("testmempoolaccept", json!([hexes(&enough)]));
    assert!(column(&dry_run, "allowed") == json!([true, true]) && node.holds(&old));

    let result = node.accept(&enough);
    assert_eq!(result["replacement"], json!({"fee_gain_sat": bytes, "bytes": bytes}));
    assert_eq!(result["replaced-transactions"].as_array().unwrap().len(), 2);
    assert_eq!(sat(&node.call("getmempoolinfo", json!([]))["total_fee"]), 1_000 + bytes);
}

#[test]
fn a_full_cluster_is_a_price_and_not_a_wall() {
    let network = Network::solo();
    let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(1_000).outputs(2).build();
    let pin = std::iter::successors(Some(parent.clone()), |tx| Some(child_of(tx, 0, 250)));
    let pin: Vec<Tx> = pin.take(64).collect();
    network[0].accept(&pin);

    let result = network[0].accept([&child_of(&parent, 1, 20_000)]);
    assert_eq!(result["replaced-transactions"], ids(pin.last()));
}

#[test]
fn a_heavier_twin_is_answered_with_the_pooled_witness() {
    let network = Network::solo();
    let light = payment(0, 5_000);
    let heavy = TxBuilder::new([Utxo::genesis(0)]).fee_sat(5_000).witness_pad(100).build();
    network[0].accept([&light]);

    let result = &network[0].accept([&heavy])["tx-results"][heavy.wtxid().to_string()];
    assert_eq!(result["other-wtxid"], light.wtxid().to_string());
}

#[test]
fn a_full_pool_evicts_by_chunk_and_the_estimate_follows_the_next_block() {
    let flags = "--nodes 1 --builders 1 --builder-pool-vbytes 200000 --block-vbytes 50000";
    let network = Network::start(flags);
    let node = &network[0];
    let estimate = |blocks: u32| sat(&node.call("estimatesmartfee", json!([blocks]))["feerate"]);
    assert_eq!(estimate(1), 1_000);

    let package = rescue(0, 1, 30_000);
    node.accept(&package);
    for k in 0..300 {
        let filler = TxBuilder::new([Utxo::genesis(10 + k)]).pad(900);
        node.submit([&filler.fee_sat(3_000 + 50 * u64::from(k)).build()]);
    }
    let info = node.call("getmempoolinfo", json!([]));
    assert!(node.holds(&package) && info["bytes"].as_u64() <= Some(200_000));
    node.refuse("mempool min fee not met", [&payment(5, 250)]);
    assert!(estimate(1) > estimate(2) && estimate(2) > estimate(100));
    assert!(estimate(100).abs_diff(sat(&info["mempoolminfee"]) * 102 / 100) <= 1);

    let vbytes = u64::from(payment(6, 0).vsize());
    let urgent = payment(6, (estimate(1) * vbytes).div_ceil(1_000));
    node.accept([&urgent]);
    node.mine(1);
    assert_eq!(node.status(&urgent)["state"], "confirmed");
}

#[test]
fn a_wallet_that_pays_the_estimate_for_its_weight_is_accepted() {
    let flags = "--nodes 1 --builders 1 --builder-pool-vbytes 200000 --block-vbytes 50000";
    let network = Network::start(flags);
    let node = &network[0];
    for coin in 0..30 {
        let filler = TxBuilder::new([Utxo::genesis(10 + coin)]).pad(9_000);
        node.submit([&filler.fee_sat(if coin < 22 { 200_000 } else { 300_000 }).build()]);
    }
    let sat_per_kw = sat(&node.call("estimatesmartfee", json!([100]))["feerate"]) / 4;
    assert!(sat_per_kw > 5_000, "the pool is full");

    let shape = payment(6, 0);
    assert!(shape.weight() < 4 * shape.vsize(), "its size is rounded up");
    node.accept([&payment(6, sat_per_kw * u64::from(shape.weight()) / 1_000)]);
}

#[test]
fn an_entry_counts_its_relatives() {
    let network = Network::solo();
    let node = &network[0];
    let top = TxBuilder::new([Utxo::genesis(0)]).fee_sat(9_000).outputs(2).build();
    let (left, right) = (child_of(&top, 0, 200), child_of(&top, 1, 300));
    let bottom = TxBuilder::new([Utxo::of(&left, 0), Utxo::of(&right, 0)]).fee_sat(4_000).build();
    node.accept([&top, &left, &right, &bottom]);

    let entry = node.call("getmempoolentry", json!([id(&left)]));
    assert_eq!(entry, node.call("getrawmempool", json!([true]))[id(&left)]);
    assert_eq!((&entry["depends"], &entry["spentby"]), (&ids([&top]), &ids([&bottom])));
    assert_eq!(entry["ancestorsize"], top.vsize() + left.vsize());
    let fees = ["base", "ancestor", "descendant", "chunk"].map(|fee| sat(&entry["fees"][fee]));
    assert_eq!(fees, [200, 9_200, 4_200, 4_500]);
    assert_eq!(node.call("getmempoolentry", json!([id(&top)]))["descendantcount"], 4);
    assert_eq!(node.call("getmempoolentry", json!([id(&bottom)]))["ancestorcount"], 4);

    let unspent = |tx, with_pool| !node.call("gettxout", json!([id(tx), 0, with_pool])).is_null();
    assert!(unspent(&bottom, true) && !unspent(&bottom, false) && !unspent(&left, true));
}

#[test]
fn relatives_are_listed_and_then_proved_to_be_in_a_block() {
    let network = Network::solo();
    let node = &network[0];
    let parent = payment(0, 1_000);
    let child = child_of(&parent, 0, 1_000);
    let grandchild = child_of(&child, 0, 1_000);
    node.accept([&parent, &child, &grandchild]);
    assert_eq!(
        node.call("getmempooldescendants", json!([id(&parent)])),
        ids([&child, &grandchild])
    );
    let entry = node.call("getmempoolentry", json!([id(&parent)]));
    assert_eq!(
        node.call("getmempoolancestors", json!([id(&child), true])),
        json!({id(&parent): entry})
    );
    assert_eq!(node.error("gettxoutproof", json!([ids([&child])])).code, -5);

    let block = node.mine(1).remove(0);
    let proof = node.call("gettxoutproof", json!([ids([&child])]));
    let proof: MerkleBlock = deserialize_hex(proof.as_str().unwrap()).unwrap();
    let (mut txids, mut positions) = (Vec::new(), Vec::new());
    proof.extract_matches(&mut txids, &mut positions).unwrap();
    assert_eq!((txids, positions), (vec![child.txid()], vec![2]));
    assert_eq!(proof.header.block_hash().to_string(), block);
    assert_eq!(node.error("gettxoutproof", json!([ids([&child, &payment(1, 0)])])).code, -5);
}

#[test]
fn a_taproot_payment_at_a_tenth_of_a_sat_is_relayed_replaced_and_confirmed() {
    let network = Network::start(
        "--nodes 3 --builders 1 --set pool.min_relay_sat_per_vbyte=0.1 \
         --set pool.incremental_sat_per_byte=0.1",
    );
    let funding = TxBuilder::new([Utxo::genesis(0)]).script(Script::faucet_taproot()).build();
    network[0].mine_only([&funding]);
    network.mine(1);
    let spend = |fee_sat| TxBuilder::new([Utxo::of(&funding, 0)]).fee_sat(fee_sat).ecdsa().build();
    let wallet = &network[2];
    assert_eq!(wallet.refuse("min relay fee not met", [&spend(9)])["shortfall_sat"], 1);
    for fee_sat in [10, 25] {
        wallet.call("sendrawtransaction", json!([hex(&spend(fee_sat))]));
        network.until_all("the payment", |node| node.holds([&spend(fee_sat)]));
    }
    assert_eq!(wallet.refuse("insufficient fee", [&spend(39)])["shortfall_sat"], 1);
    network.mine(1);
    assert_eq!(wallet.status(&spend(25))["state"], "confirmed");
    assert_eq!(sat(&wallet.call("getmempoolinfo", json!([]))["mempoolminfee"]), 100);
}

#[test]
fn paying_what_cannot_be_spent_needs_a_maxburnamount() {
    let network = Network::solo();
    let future = Script::new(&[&[0x52, 0x20][..], &[7; 32]].concat());
    let tx = TxBuilder::new([Utxo::genesis(0)]).pay(1_000, future).fee_sat(500).build();
    let node = &network[0];
    let refusal = node.error("sendrawtransaction", json!([hex(&tx), null, 0.000_009_99]));
    assert!(refusal.code == -25 && refusal.message.ends_with(&format!("{}:1", id(&tx))));
    assert_eq!(node.error("submitladder", json!([[], hexes([&tx]), 10])).code, -25);
    let verdict = node.call("submitladder", json!([[], hexes([&tx]), 10, 0.000_01]));
    assert_eq!(verdict["package_msg"], "success");
}
