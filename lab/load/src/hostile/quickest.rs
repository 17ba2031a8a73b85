//! Chooses a builder by a race, so that no step of a run hangs on a slow one.

use std::time::Duration;

use ferro_chain::GENESIS_TXID;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::time::sleep;

use crate::Run;

/// A builder must answer this many calls in a row, each between two turns of its main loop, so that none wins by luck.
const LAPS: usize = 10;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// The first of `builders` that is at `height` or above, and answers promptly. If none is, it waits for ever.
pub(super) async fn at_height(
    run: &Run,
    builders: impl IntoIterator<Item = usize>,
    height: u32,
) -> usize {
    let coin = json!([[{"txid": *GENESIS_TXID, "vout": 0}]]);
    let race = async |builder: usize| {
        let (client, mut laps) = (&run.nodes[builder].client, 0);
        while laps < LAPS {
            if client.call::<u32>("getblockcount", ()).await.is_ok_and(|own| own >= height)
                && client.call::<IgnoredAny>("gettxspendingprevout", &coin).await.is_ok()
            {
                laps += 1;
            } else {
                laps = 0;
                sleep(RETRY_PAUSE).await;
            }
        }
        builder
    };
    match FuturesUnordered::from_iter(builders.into_iter().map(race)).next().await {
        Some(builder) => builder,
        None => std::future::pending().await,
    }
}
