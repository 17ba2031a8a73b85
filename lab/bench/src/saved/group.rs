//! A group of three takes a watchtower's records through its gateway, and refills a member that has lost its disk.

use std::path::Path;
use std::time::Duration;

use ferro_launcher::{Gateway, LocalNetwork, NetworkError, NodeEntry, Process, Scratch};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::{Options, Tower, WatchtowerError, in_ms};

const POLL_PERIOD: Duration = Duration::from_millis(50);

pub(super) async fn run(
    program: &Path,
    options: &Options,
    say: impl Fn(String),
) -> Result<(), WatchtowerError> {
    let scratch = Scratch::new().map_err(NetworkError::from)?;
    let shape = ferro_launcher::Options {
        nodes: 4,
        group: Some(3),
        block_interval_s: 0,
        ..ferro_launcher::Options::default()
    };
    let mut network = block_in_place(|| LocalNetwork::start(program, scratch.path(), &shape))?;
    let members = network.nodes()[1..].to_vec();
    let gateway = block_in_place(|| Gateway::start(program, scratch.path(), &members, 2))?;
    let rng = ChaCha8Rng::seed_from_u64(options.seed);
    let mut tower = Tower { client: gateway.entry().client()?, rng, saved: Vec::new() };
    until_caught_up(&members[0]).await;
    let per_s = tower.fill(options.packages as usize).await?;
    say(format!(
        "{} saved through a gateway, in batches, at {per_s:.0} a second",
        options.packages
    ));

    let cpu_us = |node: &NodeEntry| Process::find(node).and_then(Process::cpu_us).unwrap_or(0);
    for node in network.nodes().iter().chain([gateway.entry()]) {
        let role = if node.name == "gateway" { Value::Null } else { role_of(node).await };
        let each_us = cpu_us(node) / u64::from(options.packages);
        say(format!("  {each_us} µs of CPU each at the {}", role.as_str().unwrap_or(&node.name)));
    }

    let follower = if role_of(&members[0]).await == "leader" { 1 } else { 0 };
    network.kill(follower + 1);
    std::fs::remove_dir_all(&members[follower].datadir).map_err(NetworkError::from)?;
    let start = Instant::now();
    network.restart(follower + 1)?;
    let refill = async {
        until_caught_up(&members[follower]).await;
        say(format!("an emptied member has them all after {:.1} s", start.elapsed().as_secs_f64()));
        Ok(())
    };
    let (replies, ()) = tokio::try_join!(tower.time_submissions(options), refill)?;
    say(format!(
        "{} more meanwhile, at {} a second: {}",
        replies.count,
        options.rate,
        in_ms(replies)
    ));
    Tower { client: members[follower].client()?, ..tower }.check_all().await?;
    say("  that member has every one, in the right state".to_owned());
    Ok(())
}

async fn role_of(member: &NodeEntry) -> Value {
    let Ok(client) = member.client() else { return Value::Null };
    client.call::<Value>("getgroupinfo", ()).await.unwrap_or_default()["group"]["role"].clone()
}

async fn until_caught_up(member: &NodeEntry) {
    while !matches!(role_of(member).await.as_str(), Some("leader" | "follower")) {
        sleep(POLL_PERIOD).await;
    }
}
