//! What gossip brings the relays for each transaction that they take, and how they bear a shortage of processor time.

use ferro_node::Node;
use ferro_relay::gossip::GossipStats;

use super::Script;
use crate::stage::Stage;

/// Each reason for leaving an upstream, and its figure.
const PARTINGS: [(&str, &str); 5] = [
    ("blameless", "upstreams_left_blameless"),
    ("stale", "upstreams_left_stale"),
    ("late", "upstreams_left_late"),
    ("junk", "upstreams_left_for_junk"),
    ("withholding", "upstreams_left_withholding"),
];

#[derive(Default)]
pub(super) struct GossipCosts {
    is_starving: bool,
    /// The relays' totals when the traffic began.
    before: Vec<GossipStats>,
}

impl Script for GossipCosts {
    fn step(&mut self, stage: &mut Stage) {
        if self.before.is_empty() {
            self.before = survey(stage, |node| node.gossip().stats().clone());
        }
        let Some(slowness) = stage.plan.starve else { return };
        let fifth = stage.duration() / 5;
        let is_starving = (fifth..3 * fifth).contains(&stage.elapsed());
        if std::mem::replace(&mut self.is_starving, is_starving) != is_starving {
            for relay in (stage.network.builders..stage.network.nodes).step_by(2) {
                stage.network.world.host_mut(relay).slowness =
                    if is_starving { slowness } else { 1 };
            }
        }
    }

    fn finish(&mut self, stage: &mut Stage) {
        let after = survey(stage, |node| node.gossip().stats().clone());
        let total = |count: &dyn Fn(&GossipStats) -> u64| {
            let [before, after] =
                [&self.before, &after].map(|all| all.iter().map(count).sum::<u64>());
            after.saturating_sub(before) as f64
        };
        for (why, figure) in PARTINGS {
            stage.figures.insert(figure, total(&|it| it.partings.get(why).copied().unwrap_or(0)));
        }
        stage.figures.insert("backlogs_shed", total(&|it| it.sheddings));
        let accepted = total(&|it| it.accepted).max(1.0);
        for (figure, count) in [
            ("offers_per_tx", total(&|it| it.offers)),
            ("bodies_per_tx", total(&|it| it.bodies)),
            ("audit_finds_per_tx", total(&|it| it.audit_finds)),
            ("chunks_sketched_per_tx", total(&|it| it.chunks_named)),
        ] {
            stage.figures.insert(figure, count / accepted);
        }
    }
}

/// Looks at every honest relay.
pub(super) fn survey<T: Send>(stage: &mut Stage, look: impl Fn(&Node) -> T + Sync) -> Vec<T> {
    let relays = stage.network.builders..stage.network.nodes;
    let world = &mut stage.network.world;
    let found =
        world.survey(|index, host| host.node().filter(|_| relays.contains(&index)).map(&look));
    found.into_iter().flatten().collect()
}
