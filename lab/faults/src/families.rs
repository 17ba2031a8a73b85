//! Wallets whose bump replaces only a part of what they saved. The rest is still owed to them.

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use crate::rivals::{FEE_SAT, Fight, MOVE_PAUSE};
use crate::witness::{Witness, is_acknowledgement};

const PERIOD: Duration = Duration::from_millis(200);
/// Long enough that a block or a restart often falls before a repeat.
const REPEAT_PAUSE: Duration = Duration::from_secs(3);
/// No ladder climbs for a deadline that is so far off.
const FAR_BLOCKS: u32 = 1_000;

/// Starts such wallets at random nodes, and returns when the last has ended.
pub(crate) async fn run(witness: &Arc<Witness>, duration: Duration, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed.rotate_left(16));
    let (mut ticks, mut wallets) = (interval(PERIOD), JoinSet::new());
    for number in 0..duration.div_duration_f64(PERIOD) as u32 {
        ticks.tick().await;
        let node = rng.random_range(0..witness.nodes.len());
        let Fight { coins, .. } = Fight::new(seed, Fight::FIRST_FAMILY_NUMBER + number, node, node);
        let witness = witness.clone();
        wallets.spawn(async move {
            match number % 5 {
                0 => bump_one_sibling(&witness, node, coins).await,
                1 => bump_one_of_two_channels(&witness, node, coins).await,
                2 => hide_a_rival_on_a_high_rung(&witness, node, coins).await,
                3 => replace_the_parent(&witness, node, coins).await,
                _ => repeat(&witness, node, coins).await,
            }
        });
    }
    wallets.join_all().await;
}

async fn bump_one_sibling(
    witness: &Witness,
    node: usize,
    [funding, funds, _]: [Utxo; 3],
) -> Option<()> {
    let parent = TxBuilder::new([funding]).fee_sat(0).outputs(2).anchor().build();
    let [child, bump] = [1, 2].map(|times| spend([Utxo::anchor_of(&parent), funds.clone()], times));
    let claim = spend([Utxo::of(&parent, 1)], 1);
    save(witness, node, &[parent.clone(), child, claim]).await?;
    save(witness, node, &[parent, bump]).await
}

async fn bump_one_of_two_channels(
    witness: &Witness,
    node: usize,
    [one, other, funds]: [Utxo; 3],
) -> Option<()> {
    let commit = |funding, fee_sat| TxBuilder::new([funding]).fee_sat(fee_sat).anchor().build();
    let (first, second) = (commit(one, 0), commit(other, FEE_SAT));
    let [first_anchor, second_anchor] = [&first, &second].map(Utxo::anchor_of);
    let child = spend([first_anchor.clone(), second_anchor, funds.clone()], 2);
    save(witness, node, &[first.clone(), second.clone(), child]).await?;
    witness.follow(node, second.txid());
    save(witness, node, &[first, spend([first_anchor, funds], 4)]).await
}

/// Only the top rung shares a coin with the claim, and the first will do.
async fn hide_a_rival_on_a_high_rung(
    witness: &Witness,
    node: usize,
    [funding, funds, _]: [Utxo; 3],
) -> Option<()> {
    let parent = TxBuilder::new([funding]).fee_sat(FEE_SAT).outputs(2).anchor().build();
    let [anchor, change] = [Utxo::anchor_of(&parent), Utxo::of(&parent, 0)];
    save(witness, node, &[parent.clone(), spend([Utxo::of(&parent, 1), funds.clone()], 1)]).await?;
    let rungs = [spend([anchor.clone(), change.clone()], 1), spend([anchor, change, funds], 5)];
    witness.submit_ladder(node, (&parent, true), &rungs, FAR_BLOCKS).await
}

/// The claim is valid again if its parent confirms after all.
async fn replace_the_parent(
    witness: &Witness,
    node: usize,
    [funding, ..]: [Utxo; 3],
) -> Option<()> {
    let parent = spend([funding.clone()], 1);
    save(witness, node, &[parent.clone(), spend([Utxo::of(&parent, 0)], 1)]).await?;
    save(witness, node, &[spend([funding], 4)]).await
}

/// A child is saved with its parent as an ancestor, and is sent again, perhaps after a block.
async fn repeat(witness: &Witness, node: usize, [funding, ..]: [Utxo; 3]) -> Option<()> {
    let parent = spend([funding], 1);
    let child = [spend([Utxo::of(&parent, 0)], 1)];
    save(witness, (node + 1) % witness.nodes.len(), &[parent]).await?;
    save(witness, node, &child).await?;
    sleep(REPEAT_PAUSE).await;
    save(witness, node, &child).await
}

fn spend(coins: impl IntoIterator<Item = Utxo>, times_the_fee: u64) -> Tx {
    TxBuilder::new(coins).fee_sat(times_the_fee * FEE_SAT).build()
}

/// Audits will ask for the last of these.
async fn save(witness: &Witness, node: usize, txs: &[Tx]) -> Option<()> {
    witness.submit(node, txs).await.filter(is_acknowledgement)?;
    sleep(MOVE_PAUSE).await;
    Some(())
}
