//! Pins: the attacker gets in first with something that is slow to confirm and dear to replace.

use std::time::Duration;

use ferro_actors::channel::{Channel, anchor_child, padded, paying};
use ferro_actors::within;
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};

use super::StoryError;
use super::stage::{BID_RATE, SLOW_RATE, Stage};

/// Budgets, as multiples of the usual fee. A wallet that takes no quotes cannot go beyond it.
const NO_QUOTES: u64 = 1;
const GENEROUS: u64 = 50;
const UNLIMITED: u64 = u64::MAX;

impl Stage {
    /// A budget for scenarios whose defence is that the wallet takes quotes.
    fn quotes_if_defended(&self) -> u64 {
        if self.defended { UNLIMITED } else { NO_QUOTES }
    }

    /// A version for scenarios whose defence is that the channel uses version 3.
    fn version_3_if_defended(&self) -> u32 {
        if self.defended { 3 } else { 2 }
    }

    /// Pins `channel` with the counterparty's commitment and a child, of the given sizes.
    async fn pin(&mut self, channel: &Channel, vbytes: [u32; 2]) -> Result<(), StoryError> {
        let pin = channel.pin(self.attacker_coin(), vbytes, SLOW_RATE);
        self.attack(&pin).await
    }
}

/// A commitment and a child of the given sizes, against a wallet that can pay any quote.
pub(super) async fn priced(
    stage: &mut Stage,
    version: u32,
    vbytes: [u32; 2],
) -> Result<(), StoryError> {
    let channel = stage.channel(version);
    stage.pin(&channel, vbytes).await?;
    stage.close(&channel, stage.quotes_if_defended()).await
}

/// The largest child that the channel's version allows, against a wallet with a budget.
pub(super) async fn absolute_fee(stage: &mut Stage) -> Result<(), StoryError> {
    let channel = stage.channel(stage.version_3_if_defended());
    let huge = channel.pin(stage.attacker_coin(), [0, 100_000], SLOW_RATE);
    if stage.try_attack(&huge).await?.is_some() {
        stage.pin(&channel, [0, 1_000]).await?;
    }
    stage.close(&channel, GENEROUS).await
}

/// A stranger takes the one child that the wallet's own commitment may have, by another output.
pub(super) async fn sibling(stage: &mut Stage) -> Result<(), StoryError> {
    let channel = stage.channel(3);
    let child = padded(TxBuilder::new([Utxo::of(&channel.commitment, 1)]).version(3), 1_000);
    let fee_sat = SLOW_RATE * u64::from(channel.commitment.vsize() + child.vsize());
    stage.attack(&[channel.commitment.clone(), child.fee_sat(fee_sat).build()]).await?;
    stage.close(&channel, UNLIMITED).await
}

/// The counterparty fills the commitment's cluster from its own output. The wallet's child
/// conflicts with nothing.
pub(super) async fn cluster_limit(stage: &mut Stage) -> Result<(), StoryError> {
    let channel = stage.channel(2);
    let mut cluster = vec![channel.commitment.clone()];
    let mut output = Utxo::of(&channel.commitment, 1);
    while cluster.len() < 64 {
        let link = paying(TxBuilder::new([output]), SLOW_RATE);
        output = Utxo::of(&link, 0);
        cluster.push(link);
    }
    stage.attack(&cluster).await?;
    stage.close(&channel, UNLIMITED).await
}

/// The wallet sweeps 150 outputs at once, and the attacker has spent each in a cluster of its own.
pub(super) async fn conflict_count(stage: &mut Stage) -> Result<(), StoryError> {
    let contested: Vec<Utxo> = (0..150).map(|_| stage.coin()).collect();
    let spend = |output: &Utxo| paying(TxBuilder::new([output.clone()]), SLOW_RATE);
    let spends: Vec<Tx> = contested.iter().map(spend).collect();
    stage.book_attacker(&spends);
    stage.attacker.broadcast(&spends).await?;
    stage.attack_spreads(&spends).await?;

    let sweep = |outputs: &[Utxo]| TxBuilder::new(outputs.iter().cloned());
    stage.outcome.uncontested_sat = usual_fee_sat(&sweep(&contested));
    let mut batches = vec![&contested[..]];
    while let Some(batch) = batches.pop() {
        let refusal = bid_alone(stage, sweep(batch), UNLIMITED).await?;
        if stage.defended && refusal.as_deref() == Some("too many potential replacements") {
            stage.withdraw_claim();
            batches.extend(batch.chunks(batch.len().div_ceil(2)));
        }
    }
    Ok(())
}

/// The attacker gets in first with the wallet's claim, extended by an input from the largest slow
/// ancestor that the version allows.
pub(super) async fn anyone_can_pay_first(stage: &mut Stage) -> Result<(), StoryError> {
    let (contested, version) = (stage.coin(), stage.version_3_if_defended());
    for ancestor_vbytes in [100_000, 10_000] {
        let bloated = with_slow_ancestor(stage, &contested, version, ancestor_vbytes);
        if stage.try_attack(&bloated).await?.is_none() {
            break;
        }
    }
    let claim = TxBuilder::new([contested, stage.coin()]).version(version);
    stage.outcome.uncontested_sat = usual_fee_sat(&claim);
    bid_alone(stage, claim, GENEROUS).await.map(drop)
}

/// The same extension as a replacement: it pays far more in all, and would confirm later.
pub(super) async fn anyone_can_pay_later(stage: &mut Stage) -> Result<(), StoryError> {
    let contested = stage.coin();
    let claim = TxBuilder::new([contested.clone(), stage.coin()]);
    stage.outcome.uncontested_sat = usual_fee_sat(&claim);
    bid_alone(stage, claim.clone(), NO_QUOTES).await?;
    stage.spread(&[paying(claim, BID_RATE).txid()]).await?;
    let bloated = with_slow_ancestor(stage, &contested, 2, 100_000);
    stage.try_attack(&bloated).await.map(drop)
}

/// The co-signer broadcasts the wallet's own low-fee commitment with a witness so large that the
/// wallet's child no longer lifts it.
pub(super) async fn witness_inflation(stage: &mut Stage) -> Result<(), StoryError> {
    const PRESIGNED_FEE_SAT: u64 = 1_000;
    let commitment = TxBuilder::new([stage.coin()]).outputs(2).anchor().fee_sat(PRESIGNED_FEE_SAT);
    let inflated = commitment.clone().witness_pad(3_300).build();
    stage.attacker.place(std::slice::from_ref(&inflated)).await?;
    stage.spread(&[inflated.txid()]).await?;

    let commitment = commitment.build();
    let child = anchor_child(&commitment, stage.coin());
    stage.outcome.uncontested_sat = BID_RATE * u64::from(commitment.vsize() + child.vsize());
    let rescue = |fee_sat| vec![commitment.clone(), child.clone().fee_sat(fee_sat).build()];
    stage.bid(stage.outcome.uncontested_sat - PRESIGNED_FEE_SAT, UNLIMITED, rescue).await.map(drop)
}

/// The wallet's node has the rescue and everyone else has a pin; neither can replace the other.
/// The wallet reads the builders' receipts, and pays what they ask.
pub(super) async fn partition_with_receipts(stage: &mut Stage) -> Result<(), StoryError> {
    let channel = pin_behind_the_wallets_back(stage).await?;
    stage.close(&channel, NO_QUOTES).await?;
    stage.connect_wallet(true).await?;

    let [_, child] = channel.rescue(channel.usual_fee_sat());
    let mut quote = None;
    within(Duration::from_secs(10), async || {
        let refusing = stage.wallet.status(&child).await?.builders.refusing;
        quote = refusing.iter().filter_map(|builder| builder.refusal.as_ref()?.shortfall_sat).max();
        Ok(quote.is_some())
    })
    .await?;
    if let Some(quote) = quote {
        stage.withdraw_claim();
        let rescue = |fee_sat| channel.rescue(fee_sat).to_vec();
        stage.bid(channel.usual_fee_sat() + quote, NO_QUOTES, rescue).await?;
    }
    Ok(())
}

/// The same split, against a wallet that has left a ladder with its node and gone away.
pub(super) async fn partition_with_ladder(stage: &mut Stage) -> Result<(), StoryError> {
    let channel = pin_behind_the_wallets_back(stage).await?;
    stage.close_by_ladder(&channel).await?;
    stage.connect_wallet(true).await
}

/// A real attacker wins a race to the builders. Cutting the wallet off makes it win every time.
async fn pin_behind_the_wallets_back(stage: &mut Stage) -> Result<Channel, StoryError> {
    let channel = stage.channel(3);
    stage.connect_wallet(false).await?;
    stage.pin(&channel, [0, 1_000]).await?;
    Ok(channel)
}

/// A large transaction at the minimum feerate, and a spend of both it and `contested` that lifts
/// the two to just under the going rate.
fn with_slow_ancestor(stage: &mut Stage, contested: &Utxo, version: u32, vbytes: u32) -> [Tx; 2] {
    let ancestor =
        paying(padded(TxBuilder::new([stage.attacker_coin()]).version(version), vbytes), 1);
    let spend = TxBuilder::new([contested.clone(), Utxo::of(&ancestor, 0)]).version(version);
    let fee_sat =
        (SLOW_RATE - 1) * u64::from(ancestor.vsize()) + SLOW_RATE * u64::from(spend.vsize());
    [ancestor, spend.fee_sat(fee_sat).build()]
}

fn usual_fee_sat(tx: &TxBuilder) -> u64 {
    BID_RATE * u64::from(tx.vsize())
}

/// The wallet bids for a claim that is a single transaction. Returns the reason if it is refused.
async fn bid_alone(
    stage: &mut Stage,
    claim: TxBuilder,
    budget: u64,
) -> Result<Option<String>, StoryError> {
    let priced = |fee_sat| vec![claim.clone().fee_sat(fee_sat).build()];
    Ok(stage.bid(usual_fee_sat(&claim), budget, priced).await?.map(|refusal| refusal.reason))
}
