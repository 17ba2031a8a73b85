//! How far the relays' pools trail the builders', and what shape their feeds have.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::Txid;
use ferro_chain::wallet::TxBuilder;
use ferro_node::Node;
use rand::Rng;

use super::Script;
use super::gossip_costs::survey;
use crate::stage::{Stage, have_arrived, holds};

/// The relays' pools are looked at this often, so a lag is rounded up to this.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// This shares no factor with the time between batches.
const PROBE_EVERY: Duration = Duration::from_millis(370);
/// No pool may trail by this much, whatever its upstream does.
const LONGEST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Lag {
    probes: Vec<Probe>,
    next_probe: Duration,
    next_look: Duration,
    /// How many times a relay has got a probe with each lag.
    lags: BTreeMap<Duration, usize>,
    /// The share of relays that had a feed, at each look.
    fed_shares: Vec<f64>,
}

/// A payment that a builder was given.
struct Probe {
    txid: Txid,
    /// When nearly all builders held it.
    since: Option<Duration>,
    holders: usize,
}

impl Script for Lag {
    fn step(&mut self, stage: &mut Stage) {
        let elapsed = stage.elapsed();
        if self.next_probe <= elapsed && elapsed < stage.duration() {
            self.next_probe += PROBE_EVERY;
            let payment = TxBuilder::new([stage.coin()]).fee_sat(10_000).build();
            self.probes.push(Probe { txid: payment.txid(), since: None, holders: 0 });
            let builder = stage.rng.random_range(0..stage.network.builders);
            stage.submit(builder, &[payment]);
        }
        for probe in self.probes.iter_mut().filter(|probe| probe.since.is_none()) {
            let has_arrived = have_arrived(&stage.network, |node| holds(node, &probe.txid));
            probe.since = has_arrived.then_some(elapsed);
        }
        if self.next_look <= elapsed {
            self.next_look += LOOK_EVERY;
            self.look(stage);
        }
    }

    fn is_done(&self, stage: &Stage) -> bool {
        self.probes.is_empty() || stage.elapsed() >= stage.limit()
    }

    fn finish(&mut self, stage: &mut Stage) {
        let (total, mut below) = (self.lags.values().sum::<usize>(), 0);
        for (lag, count) in &self.lags {
            for (figure, share) in [("lag_p50_s", 0.5), ("lag_p99_s", 0.99), ("lag_max_s", 1.0)] {
                if (below as f64) < share * total as f64 {
                    stage.figures.insert(figure, lag.as_secs_f64());
                }
            }
            below += count;
        }
        if !self.probes.is_empty() || self.lags.keys().any(|lag| *lag >= LONGEST) {
            stage.violations.push(format!("a relay's pool trailed by {LONGEST:?} or more"));
        }
        let fed_share = self.fed_shares.iter().sum::<f64>() / self.fed_shares.len() as f64;
        stage.figures.insert("share_fed_on_average", fed_share);
        stage.figures.insert("share_fed_at_the_end", self.fed_shares.last().map_or(0.0, |it| *it));
        note_shape(stage);
    }
}

impl Lag {
    fn look(&mut self, stage: &mut Stage) {
        let elapsed = stage.elapsed();
        let held = |node: &Node| Vec::from_iter(self.probes.iter().map(|it| holds(node, &it.txid)));
        let relays = survey(stage, |node| (held(node), node.gossip().feed_status().is_fed));
        for (at, probe) in self.probes.iter_mut().enumerate() {
            let holders = relays.iter().filter(|(held, _)| held[at]).count();
            if let Some(since) = probe.since.filter(|_| holders > probe.holders) {
                let new = holders - std::mem::replace(&mut probe.holders, holders);
                *self.lags.entry(elapsed - since).or_default() += new;
            }
        }
        self.probes.retain(|probe| probe.holders < relays.len());
        if elapsed <= stage.duration() {
            let fed = relays.iter().filter(|(_, is_fed)| *is_fed).count();
            self.fed_shares.push(fed as f64 / relays.len() as f64);
        }
    }
}

fn note_shape(stage: &mut Stage) {
    let hops = survey(stage, |node| node.gossip().feed_status().hops.map(f64::from));
    let hops = Vec::from_iter(hops.into_iter().flatten());
    stage.figures.insert("hops_mean", hops.iter().sum::<f64>() / hops.len().max(1) as f64);
    stage.figures.insert("hops_max", hops.into_iter().fold(0.0, f64::max));
}
