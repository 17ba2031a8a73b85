//! A gateway refills an empty node from two that hold a watchtower's records.

use std::path::Path;
use std::time::Duration;

use ferro_launcher::{Gateway, LocalNetwork, NetworkError, NodeEntry};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::{Options, Package, Tower, WatchtowerError, in_ms};

const COPIES: usize = 2;
/// How many of the best packages are timed apart.
const BEST: usize = 10_000;
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// Fills two of the last three nodes, and then gives a gateway all three. The network is the one
/// that is running in `options.dir`, or else a new one.
pub(super) async fn run(
    program: &Path,
    options: &Options,
    say: impl Fn(String),
) -> Result<(), WatchtowerError> {
    let scratch = TempDir::with_prefix("ferro-").map_err(NetworkError::from)?;
    let shape = ferro_launcher::Options {
        nodes: 4,
        block_interval_s: 0,
        ..ferro_launcher::Options::default()
    };
    let start_network = || block_in_place(|| LocalNetwork::start(program, scratch.path(), &shape));
    let _network = options.dir.is_none().then(start_network).transpose()?;
    let entries = NodeEntry::load_all(options.dir.as_deref().unwrap_or(scratch.path()))?;
    let too_few = || NetworkError::Options("a refill needs three nodes".to_owned());
    let nodes: &[NodeEntry; 3] = entries.last_chunk().ok_or_else(too_few)?;
    let start_gateway =
        |nodes| block_in_place(|| Gateway::start(program, scratch.path(), nodes, COPIES));

    let gateway = start_gateway(&nodes[..COPIES])?;
    let rng = ChaCha8Rng::seed_from_u64(options.seed);
    let mut tower = Tower { client: gateway.entry().client()?, rng, saved: Vec::new() };
    let per_s = tower.fill(options.packages as usize).await?;
    say(format!("{} saved on two nodes, at {per_s:.0} a second", options.packages));
    let mut best: Vec<Package> = tower.saved.clone();
    best.sort_unstable_by(|a, b| b.sat_per_vbyte.total_cmp(&a.sat_per_vbyte));
    drop(gateway);

    let start = Instant::now();
    let gateway = start_gateway(nodes)?;
    tower.client = gateway.entry().client()?;
    let empty = Tower { client: nodes[2].client()?, rng: tower.rng.clone(), saved: Vec::new() };
    let client = tower.client.clone();
    let refill = async {
        for packages in best[..BEST].chunks(1_000) {
            while empty.states(packages).await?.contains(&None) {
                sleep(POLL_PERIOD).await;
            }
        }
        say(format!("the third has the best {BEST} after {:.1} s", start.elapsed().as_secs_f64()));
        while client.metrics().await?.sum("ferro_gateway_node_refilled") < 3.0 {
            sleep(POLL_PERIOD).await;
        }
        say(format!("  and all of them after {:.1} s", start.elapsed().as_secs_f64()));
        Ok(())
    };
    let (replies, ()) = tokio::try_join!(tower.time_submissions(options), refill)?;
    say(format!(
        "{} more meanwhile, at {} a second: {}",
        replies.count,
        options.rate,
        in_ms(replies)
    ));
    Tower { saved: tower.saved, ..empty }.check_all().await?;
    say("  the third has every one, in the right state".to_owned());
    Ok(())
}
