//! What a wide run does beside the saboteur's faults: clocks jump, the nearest node goes stale, and
//! old backups are restored.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ferro_check::gateway::history::Entry;
use ferro_rpc::unix_us;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Part;
use super::saboteur::{Saboteur, about};
use super::stage::NEAREST;
use crate::Error;
use crate::witness::lock;

/// Long enough for a gateway to be expected to notice.
const MEAN_STALENESS_MS: u64 = 6_000;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl Saboteur<'_> {
    /// `program` takes the backups, and `dir` holds them.
    pub async fn trouble(&self, program: &Path, dir: &Path, seed: u64) -> Result<(), Error> {
        let rng = |lane: u64| ChaCha8Rng::seed_from_u64(!(seed << 8 | lane));
        let (jumps, (), restores) = tokio::join!(
            self.move_clocks(rng(1)),
            self.isolate_nearest(rng(2)),
            self.restore_backups(program, dir, rng(3))
        );
        jumps.and(restores)
    }

    /// The clocks stay wrong when the run ends.
    async fn move_clocks(&self, mut rng: impl Rng) -> Result<(), Error> {
        let Some(clocks) = &self.stage.clocks else { return Ok(()) };
        (0..clocks.count()).try_for_each(|clock| clocks.jump(clock, &mut rng))?;
        while self.stage.is_on() {
            sleep(about(self.plan.gap_ms, &mut rng)).await;
            clocks.jump(rng.random_range(0..clocks.count()), &mut rng)?;
        }
        Ok(())
    }

    /// Cuts it off from its peers, while the gateways still reach it. Other faults strike it too.
    async fn isolate_nearest(&self, mut rng: impl Rng) {
        let set_active = async |is_active| {
            while self.stage.nodes[NEAREST]
                .call::<Value>("setnetworkactive", [is_active])
                .await
                .is_err()
            {
                sleep(RETRY_PAUSE).await;
            }
        };
        while self.stage.has(Part::StaleNode) && self.stage.is_on() {
            sleep(about(self.plan.gap_ms, &mut rng)).await;
            self.stage.is_nearest_isolated.store(true, Relaxed);
            set_active(false).await;
            sleep(about(MEAN_STALENESS_MS, &mut rng)).await;
            set_active(true).await;
            self.stage.is_nearest_isolated.store(false, Relaxed);
        }
    }

    /// Takes backups through a gateway, and restores some of any age. One node has no fault meanwhile.
    async fn restore_backups(
        &self,
        program: &Path,
        dir: &Path,
        mut rng: impl Rng,
    ) -> Result<(), Error> {
        let (mut count, file) = (0, |number| dir.join(format!("backup-{number}")));
        while self.stage.has(Part::Backups) && self.stage.is_on() {
            sleep(about(2 * self.plan.gap_ms, &mut rng)).await;
            // A node without peers may refuse to answer.
            let node = (NEAREST + 1..self.stage.nodes.len()).choose(&mut rng).unwrap_or(NEAREST);
            if !lock(&self.busy).insert(node) {
                continue;
            }
            if count > 0 && rng.random_bool(0.6) {
                self.transfer(program, "restore", node, &file(rng.random_range(0..count))).await?;
            } else if self.transfer(program, "backup", node, &file(count)).await? {
                count += 1;
            }
            lock(&self.busy).remove(&node);
        }
        Ok((0..count).map(file).try_for_each(std::fs::remove_file)?)
    }

    /// Returns whether it succeeded.
    async fn transfer(
        &self,
        program: &Path,
        name: &str,
        node: usize,
        file: &Path,
    ) -> Result<bool, Error> {
        let mut command = Command::new(program);
        command
            .args(["packages", name, "--url", &self.gateway.rpc])
            .arg(file)
            .env("FERRO_AUTH", &self.gateway.auth);
        let output =
            spawn_blocking(move || command.output()).await.map_err(std::io::Error::from)??;
        let is_done = output.status.success();
        // The faults of the other members may have left a group without a majority.
        if self.stage.is_group() && !is_done {
            return Ok(false);
        }
        let error = (!is_done).then(|| String::from_utf8_lossy(&output.stderr).trim().to_owned());
        self.stage.record(Entry::Transfer {
            node,
            at_us: unix_us(),
            command: name.to_owned(),
            error,
        });
        Ok(is_done)
    }
}
