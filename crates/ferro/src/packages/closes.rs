//! What a restore does so that no revoked state gets out, and what it asks of the operator.

use ferro_rpc::client::Client;
use ferro_rpc::info::Status;
use serde_json::json;

use super::transfer::tell;

/// Has the node take no new state in a slot, since the store that the backup is of could still publish the one before.
pub async fn fence(client: &Client) -> anyhow::Result<()> {
    tell(client, json!({"foreign": true})).await?;
    eprintln!(
        "This is another store's backup, so slots take no new state here until you call \
         `markcomplete`. First stop that store, so that it cannot start by itself"
    );
    Ok(())
}

/// Says if closes are held. The restore has succeeded even if the node does not answer this.
pub async fn tell_of_held(client: &Client) {
    let status = client.call::<Status>("getstatus", ()).await.ok();
    if let Some(warning) = status.and_then(|status| status.node?.risks.held_warning()) {
        eprintln!("Now {warning}");
    }
}
