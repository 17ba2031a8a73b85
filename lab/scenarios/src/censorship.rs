//! Attacks on relay itself: hostile peers of every node try to keep a rescue from spreading.
//!
//! They know the package before it is sent, as a channel's counterparty nearly does. The attacker
//! wins if the rescue needs more than the promised ten seconds to reach the builder.

use std::time::Duration;

use ferro_actors::channel::{Channel, paying};
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_measure::PROMISED_S;
use ferro_wire::gossip::{GossipMessage, MAX_ITEMS, Magnitude, Offer, ShortId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use super::StoryError;
use super::intruder::SALT;
use super::stage::Stage;

/// How many identities the attacker has: about twice as many as a node has honest peers.
const INTRUDERS: usize = 8;

/// Each node is first shown the parent alone, with a child that pays too little, and with a broken
/// witness, and the child alone. A node that held any of that against a txid would be deaf to it.
pub(super) async fn reject_cache_poisoning(stage: &mut Stage) -> Result<(), StoryError> {
    let channel = stage.channel(3);
    let [parent, child] = channel.rescue(channel.usual_fee_sat());
    let [_, cheap_child] = channel.rescue(1);
    let poisons = [
        vec![parent.clone()],
        vec![parent.clone(), cheap_child],
        vec![child.clone()],
        vec![with_witness(&parent, &[]), child.clone()],
        vec![parent, with_witness(&child, &[&[0; 72], &[2; 33]])],
    ];
    for poison in poisons {
        let mut intruder = stage.intruder().await?;
        intruder.send(GossipMessage::Push(vec![poison.into()]));
        intruder.make_sure().await;
        stage.leave(intruder);
    }
    close_against_the_clock(stage, &channel).await
}

/// Every node is offered the rescue by the intruders first, and they never deliver it.
pub(super) async fn withholding(stage: &mut Stage) -> Result<(), StoryError> {
    let channel = stage.channel(3);
    let [_, child] = channel.rescue(channel.usual_fee_sat());
    let mut intruders = Vec::new();
    for _ in 0..INTRUDERS {
        intruders.push(stage.intruder().await?);
    }
    for mut intruder in intruders {
        intruder.send(announcement([SALT.short_id(&child)]));
        intruder.make_sure().await;
        stage.leave(intruder);
    }
    close_against_the_clock(stage, &channel).await
}

/// The intruders push well-paying children of parents that do not exist.
pub(super) async fn orphan_jamming(stage: &mut Stage) -> Result<(), StoryError> {
    let mut orphan = || {
        let parent = TxBuilder::new([stage.attacker_coin()]).build();
        GossipMessage::Push(vec![
            [paying(TxBuilder::new([Utxo::of(&parent, 0)]), 500)].into_iter().collect(),
        ])
    };
    let floods = (0..INTRUDERS).map(|_| (0..5_000).map(|_| orphan()).collect()).collect();
    flood_and_close(stage, floods).await
}

/// Each intruder offers 50,000 transactions that it does not have, at feerates far above the
/// rescue's: three times what a node will queue for one peer.
pub(super) async fn queue_overflow(stage: &mut Stage) -> Result<(), StoryError> {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut phantoms = || {
        announcement((0..MAX_ITEMS).map(|_| ShortId { prefix: rng.random(), tag: rng.random() }))
    };
    let floods = (0..INTRUDERS).map(|_| (0..25).map(|_| phantoms()).collect()).collect();
    flood_and_close(stage, floods).await
}

/// Starts one intruder for each flood, and sends the rescue once the nodes are reading them all.
async fn flood_and_close(
    stage: &mut Stage,
    floods: Vec<Vec<GossipMessage>>,
) -> Result<(), StoryError> {
    for flood in floods {
        let mut intruder = stage.intruder().await?;
        let start = flood.len() / 10;
        for (index, message) in flood.into_iter().enumerate() {
            if index == start {
                intruder.make_sure().await;
            }
            intruder.send(message);
        }
        stage.leave(intruder);
    }
    let channel = stage.channel(3);
    close_against_the_clock(stage, &channel).await
}

async fn close_against_the_clock(stage: &mut Stage, channel: &Channel) -> Result<(), StoryError> {
    let start = Instant::now();
    stage.close(channel, 1).await?;
    stage.outcome.breached = !stage.await_claims(Duration::from_secs_f64(PROMISED_S)).await?;
    stage.outcome.remark = match stage.outcome.breached {
        true => format!("not in the builder's template in {PROMISED_S} s"),
        false => format!("in the builder's template in {:.1} s", start.elapsed().as_secs_f64()),
    };
    Ok(())
}

/// Offers that claim a small size and 1,000 sat/vB.
fn announcement(ids: impl IntoIterator<Item = ShortId>) -> GossipMessage {
    let (feerate, size) = (Magnitude::of(1_000_000), Magnitude::of(300));
    let offers = ids.into_iter().map(|id| Offer { feerate, size, id }).collect();
    GossipMessage::Announce { again: false, is_fed: false, offers }
}

/// `tx` with another witness on its last input. The txid stays the same.
fn with_witness(tx: &Tx, items: &[&[u8]]) -> Tx {
    let mut tx = tx.to_bitcoin();
    tx.input.iter_mut().rev().take(1).for_each(|input| input.witness = items.into());
    Tx::try_from(&tx).expect("a witness cannot spoil the encoding")
}
