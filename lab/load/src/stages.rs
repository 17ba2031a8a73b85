//! Where a rescue's time goes: as a client sees it, and as the nodes count it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use ferro_measure::{Percentiles, Seconds};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use crate::{Node, Run};

const METRIC: &str = "ferro_rescue_stage_seconds";
const SCRAPE_PATIENCE: Duration = Duration::from_secs(3);

/// The seconds from when one rescue was due. What never happened is infinite.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeline {
    pub acknowledged_s: f64,
    pub first_builder_s: f64,
    /// At 95% of the builders.
    pub arrived_s: f64,
    /// How long the poll took that showed that. The rescue may have been there for all of it.
    pub poll_s: f64,
}

/// The stages of some rescues, as their clients saw them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stages {
    pub acknowledgement: Percentiles,
    pub first_builder: Percentiles,
    pub poll: Percentiles,
}

/// The stages that the nodes count, by name. Releases up to 070efa2 count none.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct NodeStages(BTreeMap<String, StageTimes>);

#[derive(Clone, Copy, Debug, Default, Serialize)]
struct StageTimes {
    count: f64,
    total_s: f64,
    /// The bound of the bucket that holds the slowest node's p99.
    p99_s: f64,
}

impl Timeline {
    pub const NEVER: Self = Self {
        acknowledged_s: f64::INFINITY,
        first_builder_s: f64::INFINITY,
        arrived_s: f64::INFINITY,
        poll_s: 0.0,
    };
}

impl Stages {
    /// What the columns of `Display` are.
    pub const HEADING: &str = "acknowledged    first builder   last poll";

    pub fn of(timelines: impl Iterator<Item = Timeline> + Clone) -> Self {
        Self {
            acknowledgement: timelines.clone().map(|timeline| timeline.acknowledged_s).collect(),
            first_builder: timelines.clone().map(|timeline| timeline.first_builder_s).collect(),
            poll: timelines.map(|timeline| timeline.poll_s).collect(),
        }
    }
}

impl NodeStages {
    pub async fn scrape(run: &Run) -> Self {
        let scrape = async |node: &Node| {
            node.unless_stopped(node.client.clone().with_timeout(SCRAPE_PATIENCE).metrics()).await
        };
        let mut stages = BTreeMap::<_, StageTimes>::new();
        for page in join_all(run.nodes.iter().map(&scrape)).await.into_iter().flatten() {
            let mut p99s_s = BTreeMap::new();
            for (stage, bound_s, within) in page.0.lines().filter_map(read_bucket) {
                let total = |suffix| page.sum(&format!("{METRIC}_{suffix}{{stage=\"{stage}\"}}"));
                if !p99s_s.contains_key(stage) && within >= 0.99 * total("count") {
                    p99s_s.insert(stage, (bound_s, total("count"), total("sum")));
                }
            }
            for (stage, (p99_s, count, total_s)) in p99s_s {
                let times = stages.entry(stage.to_owned()).or_default();
                times.count += count;
                times.total_s += total_s;
                times.p99_s = times.p99_s.max(p99_s);
            }
        }
        stages.retain(|_, times| times.count > 0.0);
        Self(stages)
    }
}

/// The stage, the bucket's bound, and how many were within it.
fn read_bucket(line: &str) -> Option<(&str, f64, f64)> {
    let labels = line.strip_prefix(METRIC)?.strip_prefix("_bucket{stage=\"")?;
    let (stage, rest) = labels.split_once("\",le=\"")?;
    let (bound_s, within) = rest.split_once("\"} ")?;
    Some((stage, bound_s.parse().ok()?, within.parse().ok()?))
}

impl fmt::Display for Stages {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cell = |time: Percentiles| format!("{}/{}", Seconds(time.p50_s), Seconds(time.p99_s));
        let [acknowledgement, first_builder, poll] =
            [self.acknowledgement, self.first_builder, self.poll].map(cell);
        write!(f, "{acknowledgement:<16}{first_builder:<16}{poll}")
    }
}

impl fmt::Display for NodeStages {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "inside the nodes, mean ms (worst node's p99 at most):")?;
        for (stage, StageTimes { count, total_s, p99_s }) in &self.0 {
            write!(f, " {stage} {:.1} ({:.0})", total_s / count * 1e3, p99_s * 1e3)?;
        }
        if self.0.is_empty() { write!(f, " not counted") } else { Ok(()) }
    }
}
