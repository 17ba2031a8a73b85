//! Wallets that fight over coins, so that replacements and conflicts are always in flight.

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Tx, Txid};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use crate::witness::Witness;

const FIGHT_PERIOD: Duration = Duration::from_millis(100);
/// Time for one move to spread, usually, before the next is made.
pub(crate) const MOVE_PAUSE: Duration = Duration::from_millis(400);
/// About 200 sat/vB for a rescue, which is enough for a scarce block.
pub(crate) const FEE_SAT: u64 = 60_000;
/// Above the benchmark's coins and below the attackers'. Each of 1,024 seeds has its own.
const FIRST_COIN: u32 = 1 << 30;
const COINS_PER_SEED: u32 = 1 << 20;
const COINS_PER_FIGHT: u32 = 3;

/// A channel, its owner's node, and the node of someone who wants it otherwise.
pub(crate) struct Fight {
    pub coins: [Utxo; COINS_PER_FIGHT as usize],
    pub home: usize,
    pub away: usize,
}

/// Starts fights between random nodes, builders too, and returns when the last has ended.
pub(crate) async fn fight(witness: &Arc<Witness>, duration: Duration, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (mut ticks, mut fights) = (interval(FIGHT_PERIOD), JoinSet::new());
    for number in 0..duration.div_duration_f64(FIGHT_PERIOD) as u32 {
        ticks.tick().await;
        let [home, away] = [(); 2].map(|()| rng.random_range(0..witness.nodes.len()));
        let (witness, fight) = (witness.clone(), Fight::new(seed, number, home, away));
        fights.spawn(async move {
            match number % 5 {
                0 => fight.bump(&witness).await,
                1 => fight.outbid(&witness).await,
                2 => fight.double_spend(&witness).await,
                3 => fight.ladder(&witness).await,
                _ => fight.cycle(&witness).await,
            }
        });
    }
    fights.join_all().await;
}

impl Fight {
    /// Numbers from here on are never those of [`fight`].
    pub const FIRST_UNCONTESTED_NUMBER: u32 = COINS_PER_SEED / 8;
    /// Nor, from here on, those of an uncontested wallet.
    pub const FIRST_COPY_NUMBER: u32 = COINS_PER_SEED / 16 * 3;
    /// Nor, from here on, those of a copy.
    pub const FIRST_FAMILY_NUMBER: u32 = COINS_PER_SEED / 32 * 7;
    /// Nor, from here on, those of any other wallet.
    pub const FIRST_SPARE_NUMBER: u32 = COINS_PER_SEED / 4;

    pub fn new(seed: u64, number: u32, home: usize, away: usize) -> Self {
        let first = FIRST_COIN + (seed % 1_024) as u32 * COINS_PER_SEED + number * COINS_PER_FIGHT;
        Self { coins: [0, 1, 2].map(|coin| Utxo::genesis(first + coin)), home, away }
    }

    /// Returns the child's txid.
    pub async fn rescue(&self, witness: &Witness) -> Txid {
        let package = self.close(0, 1, FEE_SAT);
        witness.submit(self.home, &package).await;
        package[1].txid()
    }

    pub async fn leave_ladder(
        &self,
        witness: &Witness,
        fees_sat: impl IntoIterator<Item = u64>,
        blocks_left: u32,
    ) -> Option<()> {
        let [parent, _] = self.close(0, 1, 0);
        let rungs = fees_sat.into_iter().map(|fee_sat| self.close(0, 1, fee_sat)[1].clone());
        let rungs: Vec<_> = rungs.collect();
        witness.submit_ladder(self.home, (&parent, false), &rungs, blocks_left).await
    }

    /// The two commitments, each with a child, at once. Neither pays enough to replace the other,
    /// so the network is split until a block decides.
    pub async fn double_spend(&self, witness: &Witness) {
        let theirs = self.close(1, 2, FEE_SAT);
        tokio::join!(self.rescue(witness), witness.submit(self.away, &theirs));
    }

    /// The wallet offers too little for a new child, and then what it was quoted.
    async fn bump(&self, witness: &Witness) {
        self.rescue(witness).await;
        sleep(MOVE_PAUSE).await;
        let offer =
            async |fee_sat| witness.submit(self.home, &self.close(0, 1, fee_sat)[1..]).await;
        let refusal = offer(FEE_SAT + 1).await.unwrap_or_default();
        if let Some(shortfall_sat) = refusal["refusal"]["shortfall_sat"].as_u64() {
            offer(FEE_SAT + 1 + shortfall_sat).await;
        }
    }

    /// The other side's commitment and child replace the wallet's.
    async fn outbid(&self, witness: &Witness) {
        self.rescue(witness).await;
        sleep(MOVE_PAUSE).await;
        witness.submit(self.away, &self.close(1, 2, 2 * FEE_SAT)).await;
    }

    /// A stranger replaces the wallet's child, and then takes his own away. The rescue conflicts
    /// with nothing after that, so it must come back and confirm.
    pub async fn cycle(&self, witness: &Witness) {
        self.rescue(witness).await;
        sleep(MOVE_PAUSE).await;
        witness.submit(self.away, &self.close(0, 2, 2 * FEE_SAT)).await;
        sleep(MOVE_PAUSE).await;
        let retreat = TxBuilder::new([self.coins[2].clone()]).fee_sat(3 * FEE_SAT).build();
        witness.submit(self.away, &[retreat]).await;
    }

    /// The wallet leaves a ladder whose lowest rung is too cheap for a scarce block, and whose
    /// highest beats the other side's bid.
    async fn ladder(&self, witness: &Witness) {
        if self.leave_ladder(witness, [FEE_SAT / 50, FEE_SAT, 3 * FEE_SAT], 6).await.is_some() {
            sleep(MOVE_PAUSE).await;
            witness.submit(self.away, &self.close(1, 2, 2 * FEE_SAT)).await;
        }
    }

    /// One `side`'s commitment, and a child on its anchor that pays from coin `payer`.
    pub fn close(&self, side: usize, payer: usize, fee_sat: u64) -> [Tx; 2] {
        let commitment = TxBuilder::new([self.coins[0].clone()]).version(3).fee_sat(0);
        let commitment = commitment.outputs(2 + side).anchor().build();
        let child = TxBuilder::new([Utxo::anchor_of(&commitment), self.coins[payer].clone()]);
        [commitment, child.version(3).fee_sat(fee_sat).build()]
    }
}
