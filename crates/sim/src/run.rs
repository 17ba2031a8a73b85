//! One run, from an empty world to its summary.

use std::time::Duration;

use ferro_relay::Moment;

use crate::network::Network;
use crate::traffic::Traffic;
use crate::{Plan, Summary};

/// Wallets are attached to at most this many nodes. The rest only relay.
const WALLET_NODES: usize = 400;
/// After the traffic, the time for the last of it to spread.
const SETTLING: Duration = Duration::from_secs(3);

/// How far a run has got.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    /// The nodes have been finding each other for this long.
    Linking(Duration),
    /// The traffic began this long ago.
    Running(Duration),
}

/// Runs a plan on all the machine's cores.
pub fn run(plan: &Plan, mut on_progress: impl FnMut(Progress)) -> Summary {
    let mut network = Network::new(plan);
    network.link_up(|now| on_progress(Progress::Linking(now - Moment::START)));
    let relays = network.builders.min(network.nodes - 1)..network.nodes;
    let stride = relays.len().div_ceil(WALLET_NODES);
    let mut traffic = Traffic::new(plan, &mut network, relays.step_by(stride).collect());

    let start = network.world.now();
    let duration = Duration::from_secs(plan.seconds);
    let limit = duration + Duration::from_secs(10 + 5 * u64::from(plan.block_interval));
    let mut is_measuring = true;
    loop {
        traffic.submit(&mut network);
        for (node, note) in network.world.step() {
            traffic.handle_note(node, note);
        }
        traffic.observe(&mut network);
        let elapsed = network.world.now() - start;
        on_progress(Progress::Running(elapsed));
        if is_measuring && elapsed >= duration + SETTLING {
            is_measuring = false;
            traffic.record_usage(&mut network);
        }
        if !is_measuring && (traffic.is_done() && traffic.tips_agree() || elapsed >= limit) {
            break;
        }
    }
    let report = traffic.report(&mut network);
    Summary::new(plan, report, &mut network)
}
