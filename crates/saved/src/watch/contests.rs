//! Keeps a follower from firing a record over its wallet's own bump.
//!
//! A leader pools a call when it proposes it. So gossip can bring a follower the parent and the bump before the log
//! brings the entry that ends the armed record. The leader knows better, and fires at once if that is a rival.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_wire::Moment;

use super::armed::Arming;
use crate::context::Context;

/// How long the log has to explain a double-spend.
const FOR_THE_LOG: Duration = Duration::from_secs(1);
/// By then a row has fired or ended.
const KEPT: Duration = Duration::from_secs(60);

/// The rows that were due at this follower while it pooled a double-spend. The armed table bounds them.
#[derive(Default)]
pub(super) struct Contests {
    /// By each row's serial.
    since: BTreeMap<u64, Moment>,
    oldest_first: VecDeque<(Moment, u64)>,
}

impl Contests {
    /// Whether a row that is due must wait a little longer.
    pub fn awaits_log(&mut self, serial: u64, arming: &Arming, cx: &Context<'_>) -> bool {
        let now = cx.clock.now;
        while let Some((_, old)) = self.oldest_first.pop_front_if(|(at, _)| *at + KEPT <= now) {
            self.since.remove(&old);
        }
        let is_follower =
            cx.log.as_deref().is_some_and(|log| log.leader().is_some() && !log.is_leading());
        let mut spenders = arming.coins().filter_map(|coin| cx.pool.tx(cx.pool.spender(&coin)?));
        if !is_follower || spenders.all(|it| arming.all_txs().any(|own| own.txid() == it.txid())) {
            return false;
        }
        let since = self.since.entry(serial).or_insert_with(|| {
            self.oldest_first.push_back((now, serial));
            now
        });
        now < *since + FOR_THE_LOG
    }
}
