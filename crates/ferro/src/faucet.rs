//! `ferro faucet`: pays an address from the genesis coins, whose key everybody knows.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use bitcoin::address::NetworkUnchecked;
use bitcoin::hex::DisplayHex;
use bitcoin::{Address, Amount, Denomination, Network, OutPoint};
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{COIN_SAT, SHOWN_GENESIS_COINS, Script, Tx};
use ferro_rpc::client::Client;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::target::Target;

/// Far above the coins that scripts pick by hand and that loads count up through, and below the
/// attackers'.
const COINS: Range<u32> = 0x7000_0000..0x8000_0000;
/// For a network that lacks those. Loads stay below them there.
const EARLY_COINS: Range<u32> = SHOWN_GENESIS_COINS / 4 * 3..SHOWN_GENESIS_COINS;
const MAX_AMOUNT: Amount = Amount::from_int_btc(100);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Whom to pay: a `bcrt` address
    address: Address<NetworkUnchecked>,
    /// How many coins, up to 100
    #[arg(default_value = "1", value_parser = |text: &str| Amount::from_str_in(text, Denomination::Bitcoin))]
    amount: Amount,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let address =
        args.address.require_network(Network::Regtest).context("give a `bcrt` address")?;
    ensure!(args.amount <= MAX_AMOUNT, "ask for at most {} coins", MAX_AMOUNT.to_btc());
    let server = args.target.resolve()?;
    let node = server.client()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let script = Script::new(address.script_pubkey().as_bytes());
    if script.kind().burns() {
        eprintln!("warning: this chain cannot spend from that kind of address");
    }
    let payment = runtime.block_on(pay(&node, script, args.amount.to_sat())).context(server.url)?;
    // The change comes first.
    println!("{}", OutPoint::new(payment.txid(), 1));
    Ok(ExitCode::SUCCESS)
}

async fn pay(node: &Client, script: Script, amount_sat: u64) -> anyhow::Result<Tx> {
    // At least half a coin is left for the fee and the change.
    let mut coins = Vec::new();
    for _ in 0..(amount_sat + COIN_SAT / 2).div_ceil(COIN_SAT) {
        coins.push(unspent_coin(node, &coins).await?);
    }
    let sat_per_kvb = next_block_sat_per_kvb(node).await?;
    let priced = |tx: TxBuilder| {
        let fee_sat = sat_per_kvb * u64::from(tx.vsize()) / 1_000 + 1;
        ensure!(fee_sat < COIN_SAT / 8, "the fee would be {fee_sat} sat");
        Ok(tx.fee_sat(fee_sat).build())
    };
    // BDK fetches the parents of whatever pays it, and no transaction made a genesis coin.
    let parent = priced(TxBuilder::new(coins).ecdsa())?;
    let payment = priced(TxBuilder::new([Utxo::of(&parent, 0)]).pay(amount_sat, script).ecdsa())?;
    for tx in [&parent, &payment] {
        let hex = tx.bytes().to_lower_hex_string();
        node.call::<IgnoredAny>("sendrawtransaction", (hex,)).await?;
    }
    Ok(payment)
}

/// Draws at random, so that any number of people can use the faucet at once.
async fn unspent_coin(node: &Client, taken: &[Utxo]) -> anyhow::Result<Utxo> {
    for tries in 0..100 {
        let Range { start, end } = if tries < 2 { COINS } else { EARLY_COINS };
        let draw = RandomState::new().hash_one(()) as u32;
        let coin = Utxo::genesis(start + draw % (end - start));
        let OutPoint { txid, vout } = coin.outpoint;
        let unspent: Option<IgnoredAny> = node.call("gettxout", (txid, vout)).await?;
        if unspent.is_some() && !taken.contains(&coin) {
            return Ok(coin);
        }
    }
    bail!("the faucet's coins are spent")
}

async fn next_block_sat_per_kvb(node: &Client) -> anyhow::Result<u64> {
    #[derive(Deserialize)]
    struct Estimate {
        #[serde(with = "bitcoin::amount::serde::as_btc")]
        feerate: Amount,
    }
    let estimate: Estimate = node.call("estimatesmartfee", (1, "conservative")).await?;
    Ok(estimate.feerate.to_sat())
}
