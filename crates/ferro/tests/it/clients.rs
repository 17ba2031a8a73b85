//! Clients written for Bitcoin Core, unchanged. corepc is the strictest about shapes, and its
//! `into_model` also checks that every string and number means something.

use std::collections::BTreeSet;

use bdk_bitcoind_rpc::bitcoincore_rpc::{self, RpcApi, json};
use bdk_bitcoind_rpc::{Emitter, NO_EXPECTED_MEMPOOL_TXS};
use bdk_core::{BlockId, CheckPoint};
use bitcoin::{Address, Amount, Block, BlockHash, FeeRate};
use corepc_regtest_client::Auth;
use corepc_regtest_client::v31::{Client, FeeEstimateMode, TemplateRequest, TemplateRules};
use ferro_chain::{COIN_SAT, genesis_outpoint};
use serde_json::json;

use crate::harness::*;

fn credentials(node: &Node) -> (String, String) {
    let (user, password) = node.entry.auth.split_once(':').unwrap();
    (user.into(), password.into())
}

pub fn corepc(node: &Node) -> Client {
    let (user, password) = credentials(node);
    Client::new_with_auth(&node.entry.rpc, Auth::UserPass(user, password)).unwrap()
}

fn faucet() -> Address {
    FAUCET_ADDRESS.parse::<Address<_>>().unwrap().assume_checked()
}

#[test]
fn corepc_reads_the_pool() -> anyhow::Result<()> {
    let network = Network::solo();
    let client = corepc(&network[0]);
    let package = rescue(0, 1, 10_000).map(|tx| tx.to_bitcoin());
    let [parent, child] = package.each_ref().map(|tx| tx.compute_txid());

    let dry_run = client.test_mempool_accept(&package)?.into_model()?;
    assert!(dry_run.results.iter().all(|result| result.allowed));
    let refused = client.test_mempool_accept(&package[..1])?.into_model()?;
    assert_eq!(refused.results[0].reject_reason.as_deref(), Some("min relay fee not met"));
    assert_ne!(
        client.submit_package(&package[..1], None, None)?.into_model()?.package_msg,
        "success"
    );
    let (cap, burn) = (FeeRate::from_sat_per_vb(1_000), Some(Amount::ZERO));
    assert_eq!(client.submit_package(&package, cap, burn)?.into_model()?.package_msg, "success");
    assert_eq!(client.submit_package(&package, None, None)?.into_model()?.tx_results.len(), 2);
    client.send_raw_transaction(&payment(2, 500).to_bitcoin())?.into_model()?;

    assert_eq!(client.get_mempool_info()?.into_model()?.size, 3);
    assert_eq!(client.get_raw_mempool()?.into_model()?.0.len(), 3);
    assert_eq!(client.get_raw_mempool_verbose()?.into_model()?.0.len(), 3);
    assert_eq!(client.get_raw_mempool_sequence()?.into_model()?.mempool_sequence, 3);
    assert_eq!(client.get_mempool_entry(parent)?.into_model()?.0.spent_by, [child]);
    let cluster = client.get_mempool_cluster(child)?.into_model()?;
    assert_eq!(cluster.chunks[0].chunk_fee, Amount::from_sat(10_000));
    assert_eq!(client.get_mempool_feerate_diagram()?.into_model()?.0.len(), 3);
    let spends = client.get_tx_spending_prevout(&[0, 9].map(genesis_outpoint))?.into_model()?;
    assert_eq!([spends.0[0].spending_txid, spends.0[1].spending_txid], [Some(parent), None]);

    assert_eq!(client.get_raw_transaction(child)?.into_model()?.0, package[1]);
    assert_eq!(client.get_raw_transaction_verbose(parent)?.into_model()?.transaction, package[0]);
    assert_eq!(client.get_tx_out(child, 0)?.into_model()?.confirmations, 0);
    assert_eq!(client.estimate_smart_fee(1)?.into_model()?.fee_rate, FeeRate::from_sat_per_vb(1));
    client.estimate_smart_fee_with_mode(6, FeeEstimateMode::Conservative)?.into_model()?;
    Ok(())
}

#[test]
fn corepc_reads_and_extends_the_chain() -> anyhow::Result<()> {
    let network = Network::solo();
    let client = corepc(&network[0]);
    let package = rescue(0, 1, 10_000);
    network[0].accept(&package);
    let request = TemplateRequest { rules: vec![TemplateRules::Segwit], ..Default::default() };
    let template = client.get_block_template(&request)?.into_model()?;

    let hash = client.generate_to_address(1, &faucet())?.into_model()?.0[0];
    let block = client.get_block(hash)?;
    assert!(block.check_merkle_root() && block.check_witness_commitment());
    let coinbase = &block.txdata[0].output;
    assert_eq!(coinbase[0].value.to_signed()?, template.coinbase_value);
    assert_eq!(
        Some(coinbase[1].script_pubkey.to_hex_string()),
        template.default_witness_commitment
    );

    assert_eq!(client.get_blockchain_info()?.into_model()?.best_block_hash, hash);
    assert_eq!(client.get_best_block_hash()?.into_model()?.0, hash);
    assert_eq!(client.get_block_count()?.0, 1);
    assert_eq!(client.get_block_header(&hash)?.into_model()?.0, block.header);
    let genesis = client.get_block_hash(0)?.into_model()?.0;
    assert_eq!(
        client.get_block(genesis)?,
        bitcoin::constants::genesis_block(bitcoin::Network::Regtest)
    );
    assert_eq!(
        client.get_block_header_verbose(&genesis)?.into_model()?.next_block_hash,
        Some(hash)
    );
    client.get_block_verbose_three(genesis)?.into_model()?;
    assert_eq!(client.get_block_verbose_one(hash)?.into_model()?.weight, block.weight());
    assert_eq!(
        client.get_block_verbose_two(hash)?.into_model()?.tx[2].fee,
        Some(Amount::from_sat(10_000))
    );
    let prevouts = client.get_block_verbose_three(hash)?.into_model()?.tx.remove(2).prevouts;
    assert_eq!(
        Vec::from_iter(prevouts.iter().flatten().map(|coin| coin.value.to_sat())),
        [0, COIN_SAT]
    );
    let confirmed = client.get_raw_transaction_verbose(package[1].txid())?.into_model()?;
    assert_eq!((confirmed.block_hash, confirmed.confirmations), (Some(hash), Some(1)));

    let chosen = [hex(&payment(2, 0))];
    let draft = client.generate_block(FAUCET_ADDRESS, &chosen, false)?.into_model()?;
    let next: Block = draft.hex.unwrap();
    assert_eq!(client.get_best_block_hash()?.into_model()?.0, hash);
    client.submit_block(&next)?;
    assert!(client.submit_block(&next).unwrap_err().to_string().contains("duplicate"));
    client.invalidate_block(hash)?;
    assert_eq!(client.get_block_header_verbose(&draft.hash)?.into_model()?.confirmations, -1);
    assert!(network[0].holds(&package));
    Ok(())
}

#[test]
fn corepc_reads_the_network() -> anyhow::Result<()> {
    let network = Network::start("--nodes 2 --builders 1");
    let client = corepc(&network[1]);
    client.check_expected_server_version()?;
    assert!(client.get_network_info()?.into_model()?.connections > 0);
    assert!(client.get_peer_info()?.0[0].bytes_received > 0);
    assert!(client.get_net_totals()?.total_bytes_sent > 0);
    assert!(!client.set_network_active(false)?.0);
    assert!(client.help()?.contains("submitpackage package [maxfeerate] [maxburnamount]"));
    client.uptime()?;
    client.stop()?;
    Ok(())
}

#[test]
fn the_older_rust_client_reads_peers_tips_and_indexes() -> anyhow::Result<()> {
    let network = Network::start("--nodes 2 --builders 1");
    let (user, password) = credentials(&network[1]);
    let auth = bitcoincore_rpc::Auth::UserPass(user, password);
    let client = bitcoincore_rpc::Client::new(&network[1].entry.rpc, auth)?;
    assert!(!client.get_peer_info()?.is_empty());
    assert_eq!(client.get_chain_tips()?.len(), 1);
    assert!(client.get_index_info()?.txindex.is_some());
    assert_eq!(client.wait_for_new_block(1)?.height, 0);
    client.decode_raw_transaction(&payment(0, 500).to_bitcoin(), None)?;
    Ok(())
}

#[test]
fn bdk_follows_the_pool_and_a_reorganization() -> anyhow::Result<()> {
    let network = Network::solo();
    let node = &network[0];
    let (user, password) = credentials(node);
    let client = bitcoincore_rpc::Client::new(
        &node.entry.rpc,
        bitcoincore_rpc::Auth::UserPass(user, password),
    )?;
    let start = CheckPoint::new(BlockId { height: 0, hash: client.get_block_hash(0)? });
    let mut emitter = Emitter::new(&client, start, 0, NO_EXPECTED_MEMPOOL_TXS);
    let follow = |emitter: &mut Emitter<_>| -> Vec<String> {
        let events = std::iter::from_fn(|| emitter.next_block().unwrap());
        events.map(|event| event.block_hash().to_string()).collect()
    };

    let stale = node.mine(3);
    assert_eq!(follow(&mut emitter), stale);
    node.call("invalidateblock", json!([stale[1]]));
    let branch = node.mine(3);
    assert_eq!(follow(&mut emitter), branch);

    let (first, second) = (payment(0, 500), payment(0, 5_000));
    node.accept([&first]);
    assert_eq!(*emitter.mempool()?.update[0].0, first.to_bitcoin());
    node.accept([&second]);
    let evicted: BTreeSet<_> = emitter.mempool()?.evicted.iter().map(|(txid, _)| *txid).collect();
    assert_eq!(evicted, [first.txid()].into());

    // The client under BDK is older, and some of its lists are closed enums.
    assert_eq!(client.get_blockchain_info()?.best_block_hash, branch[2].parse::<BlockHash>()?);
    let mode = json::GetBlockTemplateModes::Template;
    let rules = [json::GetBlockTemplateRules::SegWit];
    assert_eq!(client.get_block_template(mode, &rules, &[])?.transactions.len(), 1);
    client.get_mempool_entry(&second.txid())?;
    client.get_raw_transaction_info(&second.txid(), None)?;
    Ok(())
}
