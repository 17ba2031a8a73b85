//! An unmodified `ldk-node` is cheated in a block of 180,000 transactions, and collects the whole channel.
//!
//! It knows the chain only through `ferro electrum`, in front of a relay or a group. Alice funds the channel and gives most
//! of it to Mallory, who copies her files, pays it back, and then closes the channel from the copy.

use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use ferro_chain::Script;
use ferro_chain::wallet::{FAUCET_ADDRESS, TxBuilder, Utxo};
use ldk_node::Event;
use ldk_node::bitcoin::hashes::{Hash, sha256};
use ldk_node::bitcoin::hex::DisplayHex;
use ldk_node::lightning_invoice::{Bolt11InvoiceDescription, Description};
use ldk_node::lightning_types::payment::{PaymentHash, PaymentPreimage};
use ldk_node::payment::PaymentStatus;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::*;

const BLOCK_TXS: u32 = 180_000;
const WALLET_SAT: u64 = 2_000_000;
const CHANNEL_SAT: u64 = 1_000_000;
const GIFT_SAT: u64 = 900_000;
const REPAID_SAT: u64 = 400_000;
/// Far less than any output of the cheat, anchors apart.
const ALL_FEES_SAT: u64 = 30_000;
const ANCHOR_COINS: f64 = 330e-8;

/// The block but for its coinbase and the cheat, in hex. All but the first hundred pay two scripts of their own.
static OTHERS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let script =
        |number: u32| Script::new(&[&[0x00, 0x14][..], &number.to_le_bytes(), &[0; 16]].concat());
    let payment = |(coin, number): (Utxo, u32)| {
        let builder = TxBuilder::new([coin]).fee_sat(300);
        builder.script(script(2 * number)).pay(20_000, script(2 * number + 1)).build()
    };
    // The network has fewer genesis coins than the block has transactions, and the last are the faucet's.
    let split = |coin| TxBuilder::new([Utxo::genesis(coin)]).outputs(1_000).fee_sat(50_000).build();
    let splits = Vec::from_iter((1_000..1_100).map(split));
    let made = splits.iter().flat_map(|tx| (0..1_000).map(move |vout| Utxo::of(tx, vout)));
    let payments = (1_100..96_000).map(Utxo::genesis).chain(made).zip(0..).map(payment);
    let txs = splits.iter().cloned().chain(payments).take(BLOCK_TXS as usize - 2);
    txs.map(|tx| tx.bytes().to_lower_hex_string()).collect()
});

#[test]
fn a_cheat_is_punished_with_no_prompting() {
    let stage = Stage::new("--nodes 2");
    let cheat = stage.cheat(false);
    assert_eq!(cheat.len(), 2);
    // Left alone, it looks every 30 s.
    until("the justice", || stage.spender(&cheat[1]).is_string());
    stage.mine(1);
    assert!(stage.is_spent(&cheat[1]), "it confirms in the next block");
    stage.collect(&cheat);
}

#[test]
fn a_cheat_with_a_pending_htlc_loses_that_too() {
    let stage = Stage::new("--nodes 4 --group 3");
    let cheat = stage.cheat(true);
    assert_eq!(cheat.len(), 3);
    stage.until_alice("the justice", || {
        cheat[1..].iter().all(|output| stage.spender(output).is_string())
    });
    stage.collect(&cheat);
}

#[test]
fn the_justice_gets_through_full_pools() {
    let stage = Stage::new("--nodes 2 --pool-vbytes 1000000 --builder-pool-vbytes 1000000");
    let cheat = stage.cheat_after(false, || {
        fill_pools(&stage.nodes);
        let price =
            |field| stage.nodes[1].call("getmempoolinfo", json!([]))[field].as_f64().unwrap() * 1e5;
        until("the builder's report", || price("goingprice") > 20.0);
        // Left alone, it asks for estimates only every ten minutes.
        stage.alice.sync_wallets().unwrap();
    });
    stage.until_alice("the justice", || stage.spender(&cheat[1]).is_string());
    let pool = stage.nodes[0].call("getmempoolinfo", json!([]));
    assert!(pool["bytes"].as_u64() > Some(980_000), "{pool}");
    stage.mine(1);
    assert!(stage.is_spent(&cheat[1]), "it confirms in the next block");
    stage.collect(&cheat);
}

#[test]
fn behind_a_full_relay_a_funding_and_a_later_payment_confirm_and_a_cheat_is_punished() {
    let stage = Stage { is_relay_full: true, ..Stage::new("--nodes 2 --pool-vbytes 1000000") };
    fill_pools(&stage.nodes);
    let pooled = || stage.nodes[1].call("getmempoolinfo", json!([]))["bytes"].as_u64().unwrap();
    let small = (200..).map(|coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(5_000).build());
    for tx in small.take_while(|tx| pooled() + u64::from(tx.vsize()) <= 1_000_000) {
        stage.nodes[1].send(&tx).unwrap();
    }
    let cheat = stage.cheat(false);
    stage.until_alice("the justice", || stage.spender(&cheat[1]).is_string());
    assert!(wallets_txids(&stage.nodes[1]).is_empty(), "the relay has no room for it");
    stage.collect(&cheat);
}

#[test]
fn a_payment_from_a_genesis_coin_is_received() {
    let stage = Stage::new("--nodes 2");
    let address = stage.alice.onchain_payment().new_address().unwrap();
    let script = Script::new(address.script_pubkey().as_bytes());
    let payment = TxBuilder::new([Utxo::genesis(127_999)]).fee_sat(500).pay(600, script).build();
    stage.nodes[0].send(&payment).unwrap();
    stage.mine(1);
    stage.until_alice("it", || stage.alice.list_balances().total_onchain_balance_sats == 600);
    stage.alice.stop().unwrap();
}

#[test]
fn a_justice_that_a_reorganization_undoes_confirms_again() {
    let stage = Stage::new("--nodes 2");
    let (cheat, builder) = (stage.cheat(false), &stage.nodes[0]);
    stage.until_alice("the justice", || stage.spender(&cheat[1]).is_string());
    stage.mine(1);
    assert!(stage.is_spent(&cheat[1]));
    builder.call("invalidateblock", json!([builder.call("getbestblockhash", json!([]))]));
    (0..8).for_each(|_| drop(builder.call("generateblock", json!([FAUCET_ADDRESS, []]))));
    stage.mine(0);
    assert!(!stage.is_spent(&cheat[1]));
    // Had it missed the reorganization, it would take the justice for final by now.
    let balances = stage.alice.list_balances();
    assert!(balances.total_lightning_balance_sats >= GIFT_SAT, "{balances:?}");
    stage.collect(&cheat);
}

/// A builder, a relay or a group with a server in front, and Alice.
struct Stage {
    alice: Lightning,
    server: String,
    nodes: Vec<Ferro>,
    /// Then blocks leave out what has filled its pool.
    is_relay_full: bool,
    _launcher: Running,
    dir: TempDir,
}

impl Stage {
    fn new(flags: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let (_launcher, nodes) =
            launch(&dir.path().join("net"), &format!("--builders 1 --electrum {flags}"));
        let listing = std::fs::read(dir.path().join("net/electrum.json")).unwrap();
        let listing: Value = serde_json::from_slice(&listing).unwrap();
        let server = format!("tcp://{}", listing["address"].as_str().unwrap());
        let alice = lightning(dir.path().join("alice"), &server);
        Self { alice, server, nodes, is_relay_full: false, _launcher, dir }
    }

    /// Waits for something that Alice does once she has looked at the chain.
    #[track_caller]
    fn until_alice(&self, what: &str, mut is_done: impl FnMut() -> bool) {
        until(what, || self.alice.sync_wallets().is_ok() && is_done());
    }

    fn mine(&self, blocks: u32) {
        let builder = &self.nodes[0];
        if self.is_relay_full {
            for _ in 0..blocks {
                builder.call("generateblock", json!([FAUCET_ADDRESS, wallets_txids(builder)]));
            }
        } else {
            builder.call("generatetoaddress", json!([blocks, FAUCET_ADDRESS]));
        }
        let tip = self.nodes[0].call("getbestblockhash", json!([]));
        self.until_alice("the tip", || {
            tip == self.alice.status().current_best_block.block_hash.to_string()
        });
    }

    /// The txid of what spends `output` in the builder's pool, or null.
    fn spender(&self, output: &Value) -> Value {
        self.nodes[0].call("gettxspendingprevout", json!([[output]]))[0]["spendingtxid"].clone()
    }

    fn is_spent(&self, output: &Value) -> bool {
        self.nodes[0].call("gettxout", json!([output["txid"], output["vout"], false])).is_null()
    }

    /// Returns Mallory, and the channel's funding output.
    fn open_channel(&self) -> (Lightning, Value) {
        let (alice, mallory) =
            (&self.alice, lightning(self.dir.path().join("mallory"), &self.server));
        for wallet in [alice, &mallory] {
            let address = wallet.onchain_payment().new_address().unwrap().to_string();
            let mut faucet = ferro();
            faucet.args(["faucet", &address, &(WALLET_SAT as f64 / 1e8).to_string(), "--dir"]);
            assert!(faucet.arg(self.dir.path().join("net")).output().unwrap().status.success());
        }
        self.mine(1);
        let is_funded = |wallet: &Lightning| {
            wallet.list_balances().spendable_onchain_balance_sats == WALLET_SAT
        };
        self.until_alice("the funds", || {
            mallory.sync_wallets().is_ok() && is_funded(alice) && is_funded(&mallory)
        });
        let (address, gift_msat) =
            (mallory.listening_addresses().unwrap().remove(0), GIFT_SAT * 1_000);
        alice.open_channel(mallory.node_id(), address, CHANNEL_SAT, Some(gift_msat), None).unwrap();
        until("the funding", || wallets_txids(&self.nodes[0]).len() == 1);
        if self.is_relay_full {
            self.pay_after_the_funding();
        }
        self.mine(6);
        self.until_alice("the channel", || {
            mallory.sync_wallets().is_ok() && is_usable(alice) && is_usable(&mallory)
        });
        let funding = alice.list_channels()[0].funding_txo.unwrap();
        (mallory, json!({"txid": funding.txid.to_string(), "vout": funding.vout}))
    }

    /// Unless her history has the funding, Alice spends its coin again.
    fn pay_after_the_funding(&self) {
        // Her wallet keeps the times of sightings and evictions in whole seconds.
        std::thread::sleep(Duration::from_secs(1));
        self.alice.sync_wallets().unwrap();
        let wallet = self.alice.onchain_payment();
        let txid = wallet.send_to_address(&wallet.new_address().unwrap(), 50_000, None).unwrap();
        until("the payment", || wallets_txids(&self.nodes[0]).contains(&txid.to_string()));
        assert_eq!([0, 1].map(|node| wallets_txids(&self.nodes[node]).len()), [2, 0]);
    }

    fn cheat(&self, with_htlc: bool) -> Vec<Value> {
        self.cheat_after(with_htlc, || {})
    }

    /// Has a revoked commitment confirm, last in a full block, and returns its outputs but the anchors,
    /// Alice's own first. `prepare` runs just before that block.
    fn cheat_after(&self, with_htlc: bool, prepare: impl FnOnce()) -> Vec<Value> {
        let (builder, (mallory, funding)) = (&self.nodes[0], self.open_channel());
        self.copy_and_repay(mallory, with_htlc);
        let copy = lightning(self.dir.path().join("copy"), &self.server);
        let channel = copy.list_channels()[0].user_channel_id;
        copy.force_close_channel(&channel, self.alice.node_id(), None).unwrap();
        until("the cheat", || self.spender(&funding).is_string());
        copy.stop().unwrap();
        let cheat = builder.call("getrawtransaction", json!([self.spender(&funding), 1]));

        prepare();
        let txs = Vec::from_iter(OTHERS.iter().map(String::as_str).chain(cheat["hex"].as_str()));
        let block = builder.call("generateblock", json!([FAUCET_ADDRESS, txs]));
        assert_eq!(builder.call("getblockheader", json!([block["hash"]]))["nTx"], BLOCK_TXS);
        // A commitment's outputs are in the order of their values.
        let outputs = cheat["vout"].as_array().unwrap().iter();
        let outputs = outputs.filter(|output| output["value"].as_f64() > Some(2.0 * ANCHOR_COINS));
        outputs.map(|output| json!({"txid": cheat["txid"], "vout": output["n"]})).collect()
    }

    /// Mallory copies her files before a payment to Alice, or while it is pending.
    fn copy_and_repay(&self, mallory: Lightning, while_pending: bool) {
        let (alice, preimage, amount_msat) =
            (&self.alice, PaymentPreimage([7; 32]), REPAID_SAT * 1_000);
        let hash = PaymentHash(sha256::Hash::hash(&preimage.0).to_byte_array());
        let description = Bolt11InvoiceDescription::Direct(Description::empty());
        let invoice =
            alice.bolt11_payment().receive_for_hash(amount_msat, &description, 600, hash).unwrap();
        let copy = || {
            mallory.stop().unwrap();
            let mut command = Command::new("cp");
            assert!(
                command
                    .args(["-r", "mallory", "copy"])
                    .current_dir(&self.dir)
                    .status()
                    .unwrap()
                    .success()
            );
            mallory.start().unwrap();
            until("the peers to meet again", || {
                _ = alice.connect(
                    mallory.node_id(),
                    mallory.listening_addresses().unwrap().remove(0),
                    false,
                );
                is_usable(alice) && is_usable(&mallory)
            });
        };
        if !while_pending {
            copy();
        }
        let payment = mallory.bolt11_payment().send(&invoice, None).unwrap();
        until("the HTLC", || {
            let event = alice.next_event().inspect(|_| alice.event_handled().unwrap());
            matches!(event, Some(Event::PaymentClaimable { .. }))
        });
        if while_pending {
            copy();
        }
        alice.bolt11_payment().claim_for_hash(hash, amount_msat, preimage).unwrap();
        until("the payment", || {
            mallory.payment(&payment).unwrap().status == PaymentStatus::Succeeded
        });
        // Alice can pay more than she had only once the old state is revoked.
        let has_it = || alice.list_channels()[0].outbound_capacity_msat > amount_msat;
        until("the revocation", has_it);
        let refund = alice.spontaneous_payment().send(1_000_000, mallory.node_id(), None).unwrap();
        until("another payment", || {
            alice.payment(&refund).unwrap().status == PaymentStatus::Succeeded
        });
        mallory.stop().unwrap();
    }

    /// Makes blocks until Alice has back all that she put in.
    fn collect(&self, cheat: &[Value]) {
        until("all the funds", || {
            self.mine(2);
            self.alice.list_balances().spendable_onchain_balance_sats > WALLET_SAT - ALL_FEES_SAT
                && cheat.iter().all(|output| self.is_spent(output))
        });
        self.alice.stop().unwrap();
    }
}

/// What a node pools beside the strangers' dear transactions, parents first.
fn wallets_txids(node: &Ferro) -> Vec<String> {
    let pool = node.call("getrawmempool", json!([true]));
    let mut entries = Vec::from_iter(pool.as_object().unwrap());
    let sat_per_vbyte = |entry: &Value| {
        entry["fees"]["base"].as_f64().unwrap() * 1e8 / entry["vsize"].as_f64().unwrap()
    };
    entries.retain(|(_, entry)| sat_per_vbyte(entry) < 19.0);
    entries.sort_by_key(|(_, entry)| entry["ancestorcount"].as_u64());
    entries.into_iter().map(|(txid, _)| txid.clone()).collect()
}

fn lightning(dir: PathBuf, server: &str) -> Lightning {
    start_lightning(&dir, |builder| _ = builder.set_chain_source_electrum(server.into(), None))
}

fn is_usable(wallet: &Lightning) -> bool {
    wallet.list_channels().iter().any(|channel| channel.is_usable)
}
