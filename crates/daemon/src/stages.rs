//! How long rescues spend in each stage of their way through this node. Any thread may add to it.

use std::sync::LazyLock;
use std::time::Duration;

use prometheus::{HistogramOpts, HistogramVec};
use strum::{IntoStaticStr, VariantNames};

const BUCKETS_S: [f64; 12] = [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1., 2., 5.];

pub(crate) static HISTOGRAM: LazyLock<HistogramVec> = LazyLock::new(|| {
    let help = "Time that packages spend in each stage at this node.";
    let options = HistogramOpts::new("ferro_rescue_stage_seconds", help).buckets(BUCKETS_S.into());
    let histogram = HistogramVec::new(options, &["stage"]).expect("valid names");
    for stage in Stage::VARIANTS {
        histogram.with_label_values(&[stage]);
    }
    histogram
});

#[derive(Clone, Copy, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "kebab-case")]
pub(crate) enum Stage {
    /// From when a wallet's request has been read until the call is let into the node.
    Admission,
    /// From then until it has been verified, judged and saved.
    Saving,
    /// From when another node's has been read until it is first judged.
    Intake,
    /// From then until its verdict.
    Verifying,
}

pub(crate) fn observe(stage: Stage, took: Duration) {
    HISTOGRAM.with_label_values(&[<&str>::from(stage)]).observe(took.as_secs_f64());
}
