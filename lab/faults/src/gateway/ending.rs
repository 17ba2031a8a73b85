//! The end of a run: what every node holds, and then the blocks that end all of it.

use std::sync::atomic::Ordering::Relaxed;

use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_check::gateway::history::Entry;
use ferro_launcher::Signal;
use ferro_rpc::unix_us;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use serde_json::Value;

use super::channel::Channel;
use super::saboteur::Saboteur;
use super::stage::Stage;
use crate::Error;

const LOOKS_AT_ONCE: usize = 16;
/// Twice this many blocks end a settled record, and once does not.
const HALF_A_BURIAL: u32 = 80;

/// Records what each node holds of each channel, once they are at rest.
pub(super) async fn audit(stage: &Stage) {
    stage.await_rest("the last fault").await;
    let count = stage.channel_count.load(Relaxed);
    let look = async |number| {
        let channel = Channel::new(stage, number);
        let looks = join_all(stage.nodes.iter().map(|node| channel.look(node))).await;
        stage.record(Entry::Final { channel: number, looks });
    };
    stream::iter(0..count).for_each_concurrent(LOOKS_AT_ONCE, look).await;
}

/// Confirms everything while one node is dead, and buries it while another is. Each then comes
/// back with records that the others have ended, which must not be handed round for ever.
pub(super) async fn bury(saboteur: &Saboteur<'_>) -> Result<(), Error> {
    let stage = saboteur.stage;
    let mine = |count| stage.builder.call::<Value>("generatetoaddress", (count, FAUCET_ADDRESS));
    stage.record(Entry::Mined { at_us: unix_us() });
    for node in 0..2 {
        saboteur.signal(node, Signal::KILL);
        mine(HALF_A_BURIAL).await?;
        saboteur.restart(node).await?;
        stage.await_rest("blocks that a node missed").await;
    }
    Ok(())
}
