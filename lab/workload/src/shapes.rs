//! The transactions themselves: payments, packages of three shapes, and rescues.

use std::ops::Range;

use ferro_chain::wallet::{TxBuilder, Utxo, WITNESS_SCRIPT};
use ferro_chain::{Script, Tx};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::market::Market;
use super::scripts::{Funds, change_key, payee};

/// The share of all parents that pay less than the minimum relay feerate.
const UNDER_FLOOR_SHARE: f64 = 0.3;
const PAYMENT_SAT: u64 = 20_000;
/// What a transaction keeps as change at the least: enough to split forty ways without dust.
const MIN_CHANGE_SAT: u64 = 100_000;

/// What an ordinary submission looks like. A package knows how many transactions it has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Shape {
    Payment,
    Bump,
    NoFee,
    BadSignature,
    Chain(usize),
    FanOut(usize),
    ManyParents(usize),
}

impl Shape {
    pub(super) fn draw(rng: &mut impl Rng) -> Self {
        match rng.random_range(0..1_000) {
            0..2 => Self::NoFee,
            2..4 => Self::BadSignature,
            4..24 => Self::Bump,
            24..104 => Self::Chain(1 + heavy_tailed(rng, 2.0, 24)),
            104..116 => Self::FanOut(2 + heavy_tailed(rng, 1.3, 39)),
            116..128 => Self::ManyParents(2 + heavy_tailed(rng, 1.3, 39)),
            _ => Self::Payment,
        }
    }

    pub(super) fn tx_count(self) -> usize {
        match self {
            Self::Chain(count) | Self::FanOut(count) | Self::ManyParents(count) => count,
            _ => 1,
        }
    }
}

/// A number from 1 to `max` that reaches `n` with probability `n` to the power of `-alpha`.
fn heavy_tailed(rng: &mut impl Rng, alpha: f64, max: usize) -> usize {
    ((1.0 - rng.random::<f64>()).powf(-1.0 / alpha) as usize).min(max)
}

/// A single transaction before it is signed, so that it can be signed again at a higher fee.
#[derive(Clone, Debug)]
pub(super) struct PackageDraft {
    pub(super) unpriced: TxBuilder,
    pub(super) fee_sat: u64,
}

impl PackageDraft {
    pub(super) fn build(&self) -> Tx {
        self.unpriced.clone().fee_sat(self.fee_sat).build()
    }
}

/// Transactions, parents first, and a feerate that each of their chunks reaches.
#[derive(Debug)]
pub(super) struct Built {
    pub(super) txs: Vec<Tx>,
    pub(super) feerate: f64,
}

/// Makes transactions out of a range of genesis coins. Output 0 of each is its change.
#[derive(Debug)]
pub(super) struct Mint {
    pub(super) rng: ChaCha8Rng,
    pub(super) market: Market,
    pub(super) signs_with_ecdsa: bool,
    pub(super) signs_rescues_with_ecdsa: bool,
    pub(super) simulates_exits: bool,
    coins: Range<u32>,
    parents: u64,
    parents_under_floor: u64,
}

impl Mint {
    pub(super) fn new(market: Market, coins: Range<u32>, rng: ChaCha8Rng) -> Self {
        let (signs_with_ecdsa, signs_rescues_with_ecdsa) = (false, false);
        Self {
            rng,
            market,
            signs_with_ecdsa,
            signs_rescues_with_ecdsa,
            simulates_exits: false,
            coins,
            parents: 0,
            parents_under_floor: 0,
        }
    }

    /// Whether there are coins enough for the largest package.
    pub(super) fn has_coins(&self) -> bool {
        self.coins.len() >= 1_000
    }

    /// Notes that a transaction that paid its own way has become a parent.
    pub(super) fn count_parent(&mut self) {
        self.parents += 1;
    }

    /// Usually one input and two outputs; now and then a sweep, a batch or a large witness.
    pub(super) fn payment(&mut self, funds: Option<Funds>, feerate: f64) -> PackageDraft {
        let mut inputs = vec![funds.unwrap_or_else(|| self.fresh())];
        let extra_inputs = heavy_tailed(&mut self.rng, 2.5, 50) - 1;
        inputs.extend((0..extra_inputs).map(|_| self.fresh()));
        let payees = heavy_tailed(&mut self.rng, 2.2, 200);
        let witness_bytes = 200 * (heavy_tailed(&mut self.rng, 3.0, 40) - 1);
        let pay = self.paying(&inputs, payees);
        self.fund(inputs, feerate, 0, |builder| pay(builder).witness_pad(witness_bytes))
    }

    /// A package in which every parent under the floor has descendants that pay for it.
    pub(super) fn package(&mut self, shape: Shape, funds: Option<Funds>) -> Built {
        let mut built = Built { txs: Vec::new(), feerate: f64::INFINITY };
        let mut funds = vec![funds.unwrap_or_else(|| self.fresh())];
        let others = shape.tx_count() - 1;
        match shape {
            Shape::FanOut(_) => {
                let unpaid = self.parent(&mut built, funds, others, 0).div_ceil(others as u32);
                for vout in 0..others as u32 {
                    let share = vec![Funds::of(&built.txs[0], vout)];
                    self.payer(&mut built, share, 1, unpaid);
                }
            }
            Shape::ManyParents(_) => {
                funds.extend((1..others).map(|_| self.fresh()));
                let parents =
                    funds.into_iter().map(|coin| self.parent(&mut built, vec![coin], 1, 0));
                let unpaid = parents.sum();
                let changes = built.txs.iter().map(|tx| Funds::of(tx, 0)).collect();
                self.payer(&mut built, changes, 1, unpaid);
            }
            _ => {
                let mut unpaid = 0;
                for link in 0..others {
                    unpaid = self.parent(&mut built, funds, 1, unpaid);
                    funds = vec![Funds::of(&built.txs[link], 0)];
                }
                self.payer(&mut built, funds, 1, unpaid);
            }
        }
        built
    }

    /// A zero-fee version 3 commitment, usually without HTLCs, and the child on its anchor.
    pub(super) fn rescue(&mut self, is_exit: bool) -> Built {
        let others = self.signs_with_ecdsa;
        self.signs_with_ecdsa |=
            self.signs_rescues_with_ecdsa && !(is_exit && self.simulates_exits);
        let htlcs = heavy_tailed(&mut self.rng, 1.8, 221) - 1;
        let funding = self.fresh();
        let commitment = self.spending(&[funding]).version(3).outputs(2).anchor();
        let add_htlc = |tx: TxBuilder, _| tx.pay(PAYMENT_SAT, Script::p2wsh(WITNESS_SCRIPT));
        let parent = (0..htlcs).fold(commitment, add_htlc).build();
        let feerate = self.market.rescue_feerate(&mut self.rng);
        let inputs = vec![Utxo::anchor_of(&parent).into(), self.fresh()];
        let child = self.fund(inputs, feerate, parent.vsize(), |child| child.version(3)).build();
        self.signs_with_ecdsa = others;
        Built { txs: vec![parent, child], feerate }
    }

    /// Adds a parent, and returns how many vbytes its children must pay for besides their own.
    fn parent(&mut self, built: &mut Built, inputs: Vec<Funds>, shares: usize, unpaid: u32) -> u32 {
        self.parents += 1;
        if self.parents_under_floor as f64 >= UNDER_FLOOR_SHARE * self.parents as f64 {
            self.payer(built, inputs, shares, unpaid);
            return 0;
        }
        self.parents_under_floor += 1;
        let feerate = if self.rng.random() { 0.0 } else { self.rng.random_range(0.0..0.9) };
        let pay = self.paying(&inputs, 1);
        let tx = self.fund(inputs, feerate, 0, |tx| pay(tx.outputs(shares))).build();
        let vsize = tx.vsize();
        built.txs.push(tx);
        unpaid + vsize
    }

    /// Adds a transaction that pays an ordinary feerate on itself and on `unpaid` vbytes more.
    fn payer(&mut self, built: &mut Built, inputs: Vec<Funds>, shares: usize, unpaid: u32) {
        let feerate = self.market.ordinary_feerate(&mut self.rng);
        let payees = heavy_tailed(&mut self.rng, 2.2, 16);
        let pay = self.paying(&inputs, payees);
        let draft = self.fund(inputs, feerate, unpaid, |tx| pay(tx.outputs(shares)));
        built.txs.push(draft.build());
        built.feerate = built.feerate.min(feerate);
    }

    /// Prices a transaction, adding coins until it could pay its fee twice, as a bump may need.
    fn fund(
        &mut self,
        mut inputs: Vec<Funds>,
        feerate: f64,
        unpaid_vbytes: u32,
        finish: impl Fn(TxBuilder) -> TxBuilder,
    ) -> PackageDraft {
        loop {
            let unpriced = finish(self.spending(&inputs));
            let vsize = unpriced.vsize();
            let fee_sat = (feerate * f64::from(vsize + unpaid_vbytes)).ceil() as u64;
            // No output is under 31 vbytes, which bounds what the payees take.
            let needed_sat = 2 * fee_sat + u64::from(vsize / 31) * PAYMENT_SAT + MIN_CHANGE_SAT;
            if inputs.iter().map(|funds| funds.utxo.value_sat).sum::<u64>() >= needed_sat {
                return PackageDraft { unpriced, fee_sat };
            }
            inputs.push(self.fresh());
        }
    }

    /// Gives a transaction its payees, and a new script for its change. Real signatures are made with
    /// the faucet's key alone, so their change stays there.
    fn paying(&self, inputs: &[Funds], payees: usize) -> impl Fn(TxBuilder) -> TxBuilder + use<> {
        let first = inputs[0].utxo.outpoint;
        let change = match self.signs_with_ecdsa {
            true => Script::faucet(),
            false => Script::p2wpkh(&change_key(first)),
        };
        move |builder| {
            let add_payee = |tx: TxBuilder, index| tx.pay(PAYMENT_SAT, payee(first, index));
            (0..payees as u32).fold(builder.script(change.clone()), add_payee)
        }
    }

    fn spending(&self, inputs: &[Funds]) -> TxBuilder {
        let builder = TxBuilder::new(inputs.iter().map(|funds| funds.utxo.clone()));
        let keys = inputs.iter().enumerate().filter_map(|(at, funds)| Some((at, funds.key?)));
        let builder = keys.fold(builder, |builder, (at, key)| builder.key(at, key));
        if self.signs_with_ecdsa { builder.ecdsa() } else { builder }
    }

    fn fresh(&mut self) -> Funds {
        let coin = self.coins.next().expect("`has_coins` is checked before each submission");
        Utxo::genesis(coin).into()
    }
}
