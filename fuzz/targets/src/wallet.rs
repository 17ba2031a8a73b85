//! Transactions that are mostly valid, and that conflict with and descend from each other.

use std::sync::LazyLock;

use ferro_chain::wallet::{TxBuilder, Utxo, WITNESS_SCRIPT};
use ferro_chain::{Coin, GENESIS_TXID, OutPoint, Script, StandInVerifier, Tx, Verifier};

use crate::choices::Choices;

/// Keeps one input from taking seconds.
const MAX_TXS: usize = 400;

/// Every transaction made so far, parents first.
#[derive(Default)]
pub(crate) struct Wallet {
    pub txs: Vec<Tx>,
    recipes: Vec<TxBuilder>,
}

impl Wallet {
    /// Some transactions, new or old. They need not be a sound package.
    pub fn package(&mut self, choices: &mut Choices) -> Vec<Tx> {
        let start = self.txs.len();
        let fee_sat = u64::from(choices.byte()).pow(2);
        match choices.below(10) {
            _ if start > MAX_TXS => return self.old(choices),
            0..3 => (0..=choices.below(3)).for_each(|_| self.make_any(choices)),
            3 | 4 => {
                let parent = TxBuilder::new([self.coin(choices)]).version(3).anchor();
                let inputs = [Utxo::anchor_of(self.make(parent)), self.coin(choices)];
                self.make(paying(inputs.into(), fee_sat).version(3));
            }
            5 => self.make_family(fee_sat, choices),
            6 => {
                let Some(twin) = choices.pick(&self.recipes).cloned() else { return Vec::new() };
                match choices.below(256) {
                    pad @ ..192 => _ = self.make(twin.witness_pad(pad * 5)),
                    // A pool that has the parent, or whose chain has, does not look at this witness.
                    _ => {
                        let forged = self.make(twin.bad_signature());
                        let coin = forged.output(0).map(|_| Utxo::of(forged, 0));
                        coin.into_iter()
                            .for_each(|coin| _ = self.make(paying(vec![coin], fee_sat)));
                    }
                }
            }
            _ => return self.old(choices),
        }
        self.txs[start..].to_vec()
    }

    /// Alternative spends of one coin, cheapest first.
    pub fn rungs(&mut self, parents: &[Tx], choices: &mut Choices) -> Vec<Tx> {
        let last = |tx: &Tx| Utxo::of(tx, tx.output_count() as u32 - 1);
        let inputs: Vec<Utxo> =
            parents.first().map(last).into_iter().chain([self.coin(choices)]).collect();
        let (version, mut fee_sat) = (parents.first().map_or(2, Tx::version), 0);
        choices.list(6, |choices| {
            fee_sat += u64::from(choices.byte()) * 40;
            self.make(paying(inputs.clone(), fee_sat).version(version)).clone()
        })
    }

    /// A run of earlier transactions, or a scattering.
    pub fn old(&self, choices: &mut Choices) -> Vec<Tx> {
        if choices.flag() {
            return choices
                .list(4, |choices| choices.pick(&self.txs).cloned())
                .into_iter()
                .flatten()
                .collect();
        }
        let start = self.txs.len().saturating_sub(choices.below(256) + 1);
        self.txs[start..].iter().take(choices.below(128) + 1).cloned().collect()
    }

    /// Whether a witness of `tx` is invalid. It is not if its coins are unknown.
    pub fn is_forged(&self, tx: &Tx) -> bool {
        static VERIFIER: LazyLock<StandInVerifier> = LazyLock::new(|| StandInVerifier::new(0));
        let coin = |spent: OutPoint| match self.txs.iter().find(|tx| tx.txid() == spent.txid) {
            Some(parent) => parent.coin(spent.vout, 0),
            None => (spent.txid == *GENESIS_TXID).then(Coin::genesis),
        };
        let coins: Option<Vec<_>> = tx.outpoints().map(coin).collect();
        coins.is_some_and(|coins| VERIFIER.verify(tx, &coins).is_err())
    }

    /// A chain or a tree, of up to a few more than a cluster may hold.
    fn make_family(&mut self, fee_sat: u64, choices: &mut Choices) {
        let (mut coins, stride) = (vec![self.coin(choices)], choices.below(4) + 1);
        for index in 0..choices.below(70) {
            let coin = coins.remove(coins.len().saturating_sub(stride));
            let fee_sat = 200 + fee_sat * (index as u64 * 7 % 5);
            let tx = self.make(match coin.value_sat {
                ..1_000_000 => paying(vec![coin], fee_sat),
                _ => paying(vec![coin], fee_sat).pay(500_000, Script::faucet()),
            });
            coins.extend((0..tx.output_count() as u32).rev().map(|vout| Utxo::of(tx, vout)));
        }
    }

    fn make_any(&mut self, choices: &mut Choices) {
        let inputs = (0..=choices.below(3)).map(|_| self.coin(choices)).collect();
        let mut recipe = paying(inputs, choices.number().saturating_mul(100));
        for _ in 0..choices.below(4) {
            recipe = match choices.below(12) {
                0 | 1 => recipe.outputs(choices.below(20) + 1),
                2 => recipe.version(3),
                3 => recipe.version(choices.number() as u32),
                4 => recipe.anchor(),
                5 => recipe.pad(choices.below(256) * 8),
                6 => recipe.pad(choices.below(256) * 400),
                7 => recipe.witness_pad(choices.below(256) * 1_600),
                8 => recipe.lock_time(choices.number() as u32),
                9 => recipe.sequence(choices.number() as u32),
                10 => recipe.script(Script::p2wsh(WITNESS_SCRIPT)),
                _ => recipe.bad_signature(),
            };
        }
        self.make(recipe);
    }

    fn make(&mut self, recipe: TxBuilder) -> &Tx {
        self.txs.push(recipe.build());
        self.recipes.push(recipe);
        &self.txs[self.txs.len() - 1]
    }

    fn coin(&self, choices: &mut Choices) -> Utxo {
        let index = choices.byte();
        match self.txs.iter().nth_back(usize::from(index / 2)).filter(|_| index % 2 == 1) {
            Some(tx) => Utxo::of(tx, choices.below(tx.output_count()) as u32),
            None => Utxo::genesis(u32::from(index / 2 % 32)),
        }
    }
}

/// Pays `fee_sat`, or all that there is.
fn paying(inputs: Vec<Utxo>, fee_sat: u64) -> TxBuilder {
    let funds_sat = inputs.iter().map(|utxo| utxo.value_sat).sum();
    TxBuilder::new(inputs).fee_sat(fee_sat.min(funds_sat))
}
