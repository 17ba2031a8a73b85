//! The end of a run: the blocks that settle every record, and then end it.

use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_launcher::Signal;
use serde_json::Value;

use super::saboteur::Saboteur;
use crate::Error;

/// Twice this many blocks end a settled record, and once does not.
const HALF_A_BURIAL: u32 = 80;

/// Confirms everything while one node is dead, and buries it while another is. Each then comes
/// back with records that the others have ended, and must catch up.
pub(super) async fn bury(saboteur: &Saboteur<'_>) -> Result<(), Error> {
    let stage = saboteur.stage;
    let mine = |count| stage.builder.call::<Value>("generatetoaddress", (count, FAUCET_ADDRESS));
    for node in (0..stage.nodes.len()).cycle().take(2) {
        saboteur.signal(node, Signal::KILL);
        mine(HALF_A_BURIAL).await?;
        saboteur.restart(node).await?;
        stage.await_rest("blocks that a node missed").await;
    }
    Ok(())
}
