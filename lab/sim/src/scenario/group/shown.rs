//! Judges what the builder is shown, by the wallets' own record of their calls.
//!
//! Pools keep what has been abandoned, and pass it on. So a transaction that reaches the builder is judged by when
//! and where it first entered any pool.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_chain::Txid;
use ferro_check::gateway::shared::{Answer, Exchange};
use ferro_wire::Moment;

use super::routers::Routers;
use super::sabotage::{BUILDER, Sabotage};
use crate::stage::Stage;

/// A member that has run for less than this has caught up, or must still be waiting for the others.
const START_WAIT: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(super) struct Shown {
    first: BTreeMap<Txid, Sighting>,
    at_builder: BTreeSet<Txid>,
    /// Each host's start and count of pool changes, when its pool was last read.
    read: BTreeMap<usize, (Moment, u64)>,
}

#[derive(Clone, Copy)]
struct Sighting {
    host: usize,
    /// The beginning and the end of the step in which it came.
    within: [Moment; 2],
    started_at: Moment,
    spoilt_at: Option<Moment>,
}

impl Shown {
    /// Reads the pools that have changed in the step which began at `since`.
    pub(super) fn observe(&mut self, stage: &Stage, sabotage: &Sabotage, since: Moment) {
        let world = &stage.network.world;
        for host in (0..stage.network.nodes).rev() {
            let Some(pool) = world.host(host).node().map(|node| node.pool()) else { continue };
            let started_at = world.host(host).started_at();
            let state = (started_at, pool.totals().stats.changes);
            if self.read.insert(host, state) == Some(state) {
                continue;
            }
            let spoilt_at = sabotage.spoilt_at.get(&host).copied();
            let sighting = Sighting { host, within: [since, world.now()], started_at, spoilt_at };
            for txid in pool.entries().map(|entry| entry.tx.txid()) {
                self.first.entry(txid).or_insert(sighting);
                self.at_builder.extend((host == BUILDER).then_some(txid));
            }
        }
    }

    pub(super) fn judge(&self, stage: &mut Stage, routers: &Routers) {
        let mut judged = 0;
        for (number, channel) in routers.channels.iter().enumerate() {
            for record in 0..channel.record_count() {
                let txs = channel.own_txs(record).iter().enumerate();
                for (rung, tx) in txs.filter(|(_, tx)| self.at_builder.contains(&tx.txid())) {
                    let seen = self.first[&tx.txid()];
                    judged += 1;
                    stage.violations.extend(seen.fault((number, record), routers).map(|fault| {
                        let (host, at_us) = (seen.host, seen.within[1].as_micros());
                        format!(
                            "node {host} showed rung {rung} of record {record} on channel {number} at {at_us}, {fault}"
                        )
                    }));
                }
            }
        }
        stage.figures.insert("shown", judged.into());
    }
}

impl Sighting {
    fn fault(&self, (channel, record): (usize, u8), routers: &Routers) -> Option<String> {
        let [from_us, until_us] = self.within.map(Moment::as_micros);
        let calls = || routers.exchanges(channel).map(|it| (it, it.calls[0].0.effects()));
        let may_count = |it: &Exchange| it.calls[0].1.is_effective() || it.calls[0].1.is_doubtful();
        let savings = calls().filter(|(it, (saves, _))| {
            saves >> record & 1 == 1 && it.sent_us <= until_us && may_count(it)
        });
        let Some(saved_us) = savings.map(|(it, _)| it.answered_us).max() else {
            return Some("although no call can have saved it".into());
        };
        let mut endings = calls().filter(|(it, (_, ends))| {
            let is_between = saved_us < it.sent_us && it.answered_us < from_us;
            ends >> record & 1 == 1 && is_between && it.calls[0].1.is_effective()
        });
        // A rescue waits for no leader, so a member that is behind sends what it is asked to park.
        let parked_at = routers.asked_to_park.get(&(channel, record, self.host));
        let is_starting = self.within[1] < self.started_at + START_WAIT
            && parked_at.is_none_or(|at| *at < self.started_at);
        let must_know = |(it, (saves, _)): &(&Exchange, (u64, u64))| {
            let has_applied = *saves == 0
                && it.calls[0].1 == Answer::Done
                && self.spoilt_at.is_none_or(|at| at.as_micros() < it.sent_us);
            has_applied || is_starting && it.answered_us < self.started_at.as_micros()
        };
        endings.find(must_know).map(|(it, _)| format!("although it had ended: {it:?}"))
    }
}
