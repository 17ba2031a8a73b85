//! Attacks that give a transaction to the builders and its rivals to the relays. The rivals are junk:
//! every relay takes them, no builder does, and their fees are never paid.

use std::time::Duration;

use ferro_actors::channel::{padded, paying};
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};

use super::StoryError;
use super::stage::{POOL_VBYTES, SLOW_RATE, Stage};

/// What junk pays: far more than the wallet bids.
const JUNK_RATE: u64 = 60;
const JUNK_VBYTES: u32 = 25_000;
/// Longer than a relay gives a transaction to reach the builders.
const SETTLING: Duration = Duration::from_secs(4);

/// The builders hold a slow pin on the junk's coins, so the junk stays for ever and costs nothing.
pub(super) async fn pinned(stage: &mut Stage) -> Result<(), StoryError> {
    let coins = junk_coins(stage);
    let pin = paying(padded(TxBuilder::new(coins.clone()), 90_000), SLOW_RATE);
    stage.split(&pin, &junk(&coins)).await?;
    tokio::time::sleep(SETTLING).await;
    let channel = stage.channel(3);
    stage.close(&channel, 1).await?;
    while stage.is_open() {
        stage.next_block().await?;
        stage.pass_the_turn().await?;
    }
    Ok(())
}

/// The builders hold a small, fast rival. Each block cancels the junk, and the attacker starts again.
pub(super) async fn cancelled(stage: &mut Stage) -> Result<(), StoryError> {
    let channel = stage.channel(3);
    loop {
        let (coins, spare) = (junk_coins(stage), stage.attacker_coin());
        let rival = paying(
            TxBuilder::new([&coins[..], std::slice::from_ref(&spare)].concat()),
            JUNK_RATE + 3,
        );
        // It pays more in all and less for its size, so the rival cannot spread to the relays.
        let blocker = paying(padded(TxBuilder::new([spare]), JUNK_VBYTES), JUNK_RATE);
        stage.split(&rival, &[&[blocker], &junk(&coins[1..])[..]].concat()).await?;
        stage.withdraw_claim();
        stage.close(&channel, 1).await?;
        stage.next_block().await?;
        if !stage.is_open() {
            return Ok(());
        }
    }
}

fn junk_coins(stage: &mut Stage) -> Vec<Utxo> {
    (0..POOL_VBYTES / JUNK_VBYTES).map(|_| stage.attacker_coin()).collect()
}

fn junk(coins: &[Utxo]) -> Vec<Tx> {
    let junk = |coin: &Utxo| paying(padded(TxBuilder::new([coin.clone()]), JUNK_VBYTES), JUNK_RATE);
    coins.iter().map(junk).collect()
}
