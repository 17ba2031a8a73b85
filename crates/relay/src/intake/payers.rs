//! Lets a carried package pay for its way although this node's pool has no room for it.
//!
//! A verified fee of the going price will be taken by the next block, so it is as good as one that the pool has
//! gained. But only one spender of a coin can confirm, so each coin pays once.

use ferro_chain::{OutPoint, Tx, Txid};
use ferro_pool::{FeeRate, Pool, Reason, Refusal};

use super::Context;
use crate::Generations;

#[derive(Default)]
pub(super) struct Payers {
    /// Until it is known, nothing pays.
    pub going_price: Option<FeeRate>,
    /// The first spender of each coin. Only those that pay get in, so to flush it costs as many fees.
    spenders: Generations<OutPoint, Txid, 16_384>,
}

impl Payers {
    /// Whether a refused package would pay, if its signatures are good.
    pub fn may_pay(&self, txs: &[Tx], refusal: &Refusal, pool: &Pool) -> bool {
        let rates = refusal.feerate.zip(self.going_price);
        let is_contested = |tx: &Tx| {
            tx.outpoints().any(|coin| {
                pool.spender(&coin).is_some()
                    || self.spenders.get(&coin).is_some_and(|first| *first != tx.txid())
            })
        };
        let mut new = txs.iter().filter(|tx| !pool.contains(&tx.txid()));
        refusal.reason == Reason::MempoolMinFee
            && rates.is_some_and(|(feerate, price)| feerate.cmp_rate(price).is_ge())
            && new.clone().any(|tx| !self.has_paid(tx))
            && !new.any(is_contested)
    }

    /// Takes the fees of those of its members that have not paid before.
    pub fn collect(&mut self, txs: &[Tx], cx: &Context<'_>) -> u64 {
        let mut paid_sat = 0;
        for (tx, fee_sat) in txs.iter().zip(cx.pool.fees_sat(txs, cx.view).unwrap_or_default()) {
            if !cx.pool.contains(&tx.txid()) && !self.has_paid(tx) {
                tx.outpoints().for_each(|coin| self.spenders.insert(coin, tx.txid()));
                paid_sat += fee_sat;
            }
        }
        paid_sat
    }

    fn has_paid(&self, tx: &Tx) -> bool {
        tx.outpoints().next().is_some_and(|coin| self.spenders.get(&coin).is_some())
    }
}
