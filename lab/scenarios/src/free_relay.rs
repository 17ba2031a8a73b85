//! Attacks on the network rather than on one wallet: having it carry bytes that nobody pays for.
//! A rescue goes on alongside, and the attacker wins if it relays more bytes than it adds sats.

use ferro_actors::channel::{padded, paying};
use ferro_chain::wallet::TxBuilder;

use super::StoryError;
use super::stage::Stage;

const ROUNDS: usize = 20;

/// The attacker replaces a transaction with a 20,000-byte witness over and over. It offers one sat
/// more each time, and pays the quote if it must.
pub(super) async fn bump_loop(stage: &mut Stage) -> Result<(), StoryError> {
    let heavy = TxBuilder::new([stage.attacker_coin()]).witness_pad(20_000);
    let first_fee_sat = u64::from(heavy.vsize());
    let version = |fee_sat| [heavy.clone().fee_sat(fee_sat).build()];
    stage.attack(&version(first_fee_sat)).await?;
    let mut fee_sat = first_fee_sat;
    for _ in 0..ROUNDS {
        fee_sat += 1;
        if let Some(refusal) = stage.try_attack(&version(fee_sat)).await? {
            fee_sat += refusal.shortfall_sat.ok_or(StoryError::Refused(refusal.reason))?;
            stage.attack(&version(fee_sat)).await?;
        }
    }
    let bytes = ROUNDS as u64 * u64::from(heavy.build().size());
    conclude(stage, bytes, fee_sat - first_fee_sat).await
}

/// The loop that replacement by feerate would open: a large, slow transaction is replaced by a
/// small one at 25 times the feerate and a fraction of the fee, and that by a large one again.
pub(super) async fn feerate_loop(stage: &mut Stage) -> Result<(), StoryError> {
    let coin = stage.attacker_coin();
    let spend = |round| TxBuilder::new([coin.clone()]).lock_time(500_000_000 + round as u32);
    let large = |round| paying(padded(spend(round), 50_000), 2);
    // The attacker's own node must not bring a version back when a cheaper one has replaced it.
    stage.attack(&[large(0)]).await?;
    stage.attacker.abandon(&large(0)).await?;
    let mut bytes = 0;
    for round in 1..=ROUNDS {
        for tx in [paying(spend(round), 50), large(round)] {
            if stage.try_attack(std::slice::from_ref(&tx)).await?.is_none() {
                bytes += u64::from(tx.size());
                stage.attacker.abandon(&tx).await?;
            }
        }
    }
    conclude(stage, bytes, 0).await
}

async fn conclude(stage: &mut Stage, bytes: u64, added_sat: u64) -> Result<(), StoryError> {
    stage.outcome.remark = format!("{bytes} bytes of replacements relayed for {added_sat} sat");
    stage.outcome.breached = bytes > added_sat;
    let channel = stage.channel(3);
    stage.close(&channel, 1).await
}
