//! Whether a ladder from before a [loss](crate::Incomplete) may outbid what double-spends it.
//!
//! That may be its wallet's own bump, whose record was lost. But such a bump was sent before this start, and nobody
//! offers it any more. So once the ladder has had nothing in its place for a while, whatever comes later is a rival.

use std::time::Duration;

use ferro_chain::Tx;
use ferro_delivery::Receipts;
use ferro_pool::Refusal;
use ferro_wire::Moment;

use crate::context::Context;
use crate::record::Record;

/// How long gossip and the builders have to show a bump. A receipt proves nothing, since its builder may have just started.
const SHOWS_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Trust {
    /// When a double-spend ceases to be in doubt, unless one comes sooner.
    from: Option<Moment>,
    is_contested_at_builders: bool,
}

impl Trust {
    /// Takes the builders' answers about the rung that `ladder` shows.
    pub fn hear(&mut self, ladder: &Record, receipts: &Receipts, now: Moment) {
        let has_rival = |refusal: &Refusal| {
            let mut conflicts = (0..=u16::MAX).zip(&refusal.conflicts);
            conflicts.any(|(at, txid)| {
                !refusal.advice.indirect.contains(&at) && ladder.find(txid).is_none()
            })
        };
        self.is_contested_at_builders =
            receipts.refusing.iter().any(|(_, refusal)| has_rival(refusal));
        if self.is_contested_at_builders {
            self.from.take_if(|from| now < *from);
        }
    }

    /// Whether a lost bump may be in the place of these transactions of `ladder`.
    pub fn suspects_bump(&mut self, ladder: &Record, txs: &[Tx], cx: &Context<'_>) -> bool {
        let mut spenders = txs
            .iter()
            .flat_map(Tx::outpoints)
            .filter_map(|coin| cx.pool.tx(cx.pool.spender(&coin)?));
        if self.is_contested_at_builders || spenders.any(|tx| ladder.find(&tx.txid()).is_none()) {
            self.from.take_if(|from| cx.clock.now < *from);
        } else {
            self.from.get_or_insert(cx.clock.now + SHOWS_WITHIN);
        }
        self.from.is_none_or(|from| cx.clock.now < from)
    }

    /// Whether a suspicion will end by itself, unless a double-spend comes.
    pub fn is_uncontested(&self) -> bool {
        self.from.is_some()
    }
}
