//! The short way in, for a package of a feed that needs no job.

use ferro_chain::Tx;
use ferro_pool::{Accepted, Options, Sender};

use super::{Context, Intake, Origin};

impl Intake {
    /// Has the pool judge a package now, by all its rules, unless it has costly signatures. One that is not accepted
    /// must be [submitted](Self::submit), which charges for it and gives it its second chances.
    pub(crate) fn admit_at_once(
        &mut self,
        origin: Origin,
        txs: &[Tx],
        cx: &mut Context<'_>,
    ) -> Option<Accepted> {
        if cx.pool.costly_signatures(txs) > 0 || !self.is_open(origin) {
            return None;
        }
        let (unix_s, sender) = (cx.clock.unix_s().into(), Sender::Peer { quote_ops: 0 });
        let start_ops = cx.pool.metered_ops();
        let answer = cx.pool.submit(txs, cx.view, Options { unix_s, sender, ..Options::default() });
        let ops = cx.pool.metered_ops() - start_ops;
        match &answer {
            Ok(accepted) if accepted.has_added() => self.stats.useful_ops += ops,
            _ => self.stats.wasted_ops += ops,
        }
        answer.ok()
    }
}
