//! A chain with uneven block times, and the model's own reading of what is valid on top of it.

use std::collections::BTreeSet;

use ferro_chain::{
    BlockHash, ChainView, Coin, MemoryView, OutPoint, ScriptKind, StandInVerifier, Tip, Tx, Txid,
    Verifier,
};
use ferro_pool::Reason;

#[derive(Clone)]
pub struct Chain {
    view: MemoryView,
    /// The median time and the transactions at each height.
    blocks: Vec<(u32, Vec<Tx>)>,
}

impl Chain {
    pub fn new() -> Self {
        let view = MemoryView::new();
        let blocks = vec![(view.tip().median_time, Vec::new())];
        Self { view, blocks }
    }

    pub fn connect(&mut self, txs: Vec<Tx>, elapsed_s: u32) {
        let median_time = self.tip().median_time + elapsed_s;
        self.view.connect(&txs);
        self.blocks.push((median_time, txs));
    }

    pub fn disconnect(&mut self) -> Vec<Tx> {
        self.blocks.pop();
        self.view.disconnect().expect("above genesis")
    }

    pub fn has(&self, tx: &Tx) -> bool {
        self.confirmed_height(&tx.txid()).is_some()
    }

    /// The coins that `tx` spends, from the chain or from `unconfirmed`, if they all exist.
    pub fn coins<'a>(
        &self,
        tx: &Tx,
        unconfirmed: impl Iterator<Item = &'a Tx> + Clone,
    ) -> Option<Vec<Coin>> {
        let coin = |outpoint: OutPoint| match unconfirmed
            .clone()
            .find(|parent| parent.txid() == outpoint.txid)
        {
            Some(parent) => parent.coin(outpoint.vout, self.tip().height + 1),
            None => self.coin(&outpoint),
        };
        tx.outpoints().map(coin).collect()
    }

    /// The fee of `tx` in the next block after `unconfirmed`, or all that bars it from there.
    pub fn validate<'a>(
        &self,
        tx: &Tx,
        unconfirmed: impl Iterator<Item = &'a Tx> + Clone,
    ) -> Result<u64, Vec<Reason>> {
        let coins = self.coins(tx, unconfirmed);
        let distinct_inputs: BTreeSet<_> = tx.outpoints().collect();
        let mut faults = faults_among([
            (!(1..=3).contains(&tx.version()), Reason::Version),
            (distinct_inputs.len() < tx.input_count(), Reason::DuplicateInput),
            (!self.is_final(tx), Reason::NonFinal),
            (coins.is_none(), Reason::MissingInputs),
        ]);
        let Some(coins) = coins else { return Err(faults) };

        let paid_in: u64 = coins.iter().map(|coin| coin.value_sat).sum();
        let paid_out: u64 = tx.outputs().map(|output| output.value_sat).sum();
        let is_young = |coin: &Coin| coin.is_coinbase && self.tip().height + 1 < coin.height + 100;
        let is_locked = |(sequence, coin)| tx.version() >= 2 && self.is_locked(sequence, coin);
        faults.extend(faults_among([
            (paid_in < paid_out, Reason::InputsBelowOutputs),
            (coins.iter().any(is_young), Reason::PrematureCoinbaseSpend),
            (tx.sequences().zip(&coins).any(is_locked), Reason::NonBip68Final),
            (StandInVerifier::default().verify(tx, &coins).is_err(), Reason::ScriptFailed),
        ]));
        if faults.is_empty() { Ok(paid_in - paid_out) } else { Err(faults) }
    }

    /// Whether `tx` may follow `block` in the next block.
    pub fn extends(&self, block: &[Tx], tx: &Tx) -> bool {
        self.validate(tx, block.iter()).is_ok() && !block.iter().any(|other| collide(tx, other))
    }

    fn is_final(&self, tx: &Tx) -> bool {
        let tip = self.tip();
        tx.sequences().all(|sequence| sequence == u32::MAX)
            || match tx.lock_time() {
                height @ ..500_000_000 => height <= tip.height,
                time => time < tip.median_time,
            }
    }

    /// BIP 68.
    fn is_locked(&self, sequence: u32, coin: &Coin) -> bool {
        let (tip, delay) = (self.tip(), sequence & 0xffff);
        match (sequence >> 31, sequence >> 22 & 1) {
            (1, _) => false,
            (_, 0) => tip.height + 1 - coin.height < delay,
            _ => tip.median_time - self.median_time_at(coin.height.max(1) - 1) < delay * 512,
        }
    }
}

impl ChainView for Chain {
    fn tip(&self) -> Tip {
        let tip = self.view.tip();
        Tip { median_time: self.median_time_at(tip.height), ..tip }
    }

    fn coin(&self, outpoint: &OutPoint) -> Option<Coin> {
        self.view.coin(outpoint)
    }

    fn confirmed_height(&self, txid: &Txid) -> Option<u32> {
        self.view.confirmed_height(txid)
    }

    fn hash_at(&self, height: u32) -> Option<BlockHash> {
        self.view.hash_at(height)
    }

    fn median_time_at(&self, height: u32) -> u32 {
        self.blocks[height as usize].0
    }
}

/// The outputs of `tx` that are dust, of a kind that `is_wanted`. Every output here is of one of
/// these kinds, or carries data.
fn dust(tx: &Tx, is_wanted: fn(ScriptKind) -> bool) -> Vec<OutPoint> {
    let thresholds =
        [(ScriptKind::P2wpkh, 294), (ScriptKind::P2wsh, 330), (ScriptKind::Anchor, 240)];
    let dust = (0..).zip(tx.outputs()).filter(|(_, output)| {
        let kind = ScriptKind::of(output.script);
        is_wanted(kind) && thresholds.iter().any(|&(of, sat)| of == kind && output.value_sat < sat)
    });
    dust.map(|(vout, _)| OutPoint::new(tx.txid(), vout)).collect()
}

/// Whether `tx` has more dust than one output, which must be an anchor if it pays a fee.
pub fn has_dust(tx: &Tx, fee_sat: u64) -> bool {
    dust(tx, |_| true).len() > 1 || (fee_sat > 0 && !keyed_dust(tx).is_empty())
}

pub fn keyed_dust(tx: &Tx) -> Vec<OutPoint> {
    dust(tx, |kind| kind != ScriptKind::Anchor)
}

pub fn spends(child: &Tx, parent: &Tx) -> bool {
    child.outpoints().any(|outpoint| outpoint.txid == parent.txid())
}

/// Whether the two spend the same output.
pub fn collide(a: &Tx, b: &Tx) -> bool {
    a.outpoints().any(|outpoint| b.outpoints().any(|other| other == outpoint))
}

pub fn faults_among<const N: usize>(checks: [(bool, Reason); N]) -> Vec<Reason> {
    checks.into_iter().filter(|(is_broken, _)| *is_broken).map(|(_, reason)| reason).collect()
}
