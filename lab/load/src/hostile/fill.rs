//! Fills every pool with cheap transactions, before anything is timed.
//!
//! They go to the builders by `porters`, and on by gossip.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_launcher::NodeEntry;
use ferro_rpc::client::Client;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Listing;
use super::cast::Cast;
use super::porters::Porters;
use crate::LoadError;
use crate::monitor::PoolInfo;

/// Ordinary transactions would take minutes to fill 48 pools. These take seconds.
const FILLER_VBYTES: u64 = 8_000;
/// Clear of the coins of the ordinary traffic, the rescues and the attackers.
const FIRST_COIN: u32 = 3 << 29;
/// Feerates in sat per 1,000 vbytes. The relays' share raises their floor above the builders' own.
const RELAYS_SHARE: Range<u64> = 1_500..2_500;
const BUILDERS_SHARE: Range<u64> = 1_010..1_400;
/// Where the builders keep to their schedule, the funding is handed in as this many shares.
const SHARES: u32 = 32;
const FULL_PERCENT: f64 = 97.0;
/// The builders' share does not wait for the slowest relay in so many.
const STRAGGLER_EVERY: usize = 10;
const POLL_GAP: Duration = Duration::from_millis(100);

/// How full one pool is, by its node's last answer.
struct Gauge<'a> {
    name: &'a str,
    client: Client,
    /// In percent, and when that was.
    reading: Cell<Option<(f64, Instant)>>,
}

/// Returns how full the emptiest relay and the emptiest builder are, in percent, once all are full or
/// the `patience` is over. The relays' share may use half of it.
pub(super) async fn fill(
    listing: &Listing,
    cast: &Cast,
    patience: Duration,
) -> Result<[f64; 2], LoadError> {
    // With its one link, the lone node takes longer than all the others together.
    let gauges =
        listing.nodes[..cast.lone].iter().map(Gauge::new).collect::<Result<Vec<_>, _>>()?;
    let (builders, relays) = gauges.split_at(cast.relays.start);
    let for_relays = (cast.relay_pool_vbytes * 103 / 100 / FILLER_VBYTES) as u32;
    let for_builders = (cast.builder_pool_vbytes / FILLER_VBYTES) as u32;
    let (porters, start) = (Porters::start(listing)?, Instant::now());
    let filling = async {
        porters.add(fillers(0..for_relays, RELAYS_SHARE));
        let stragglers = relays.len() / STRAGGLER_EVERY;
        _ = timeout_at(start + patience / 2, await_full(relays, stragglers)).await;
        eprintln!("the builders' share of the fill begins after {:.1?}", start.elapsed());
        porters.add(fillers(for_relays..for_builders, BUILDERS_SHARE));
        _ = timeout_at(start + patience, await_full(&gauges, 0)).await;
    };
    tokio::select! { () = filling => {}, _ = join_all(gauges.iter().map(Gauge::follow)) => {} }
    for Gauge { name, reading, .. } in gauges.iter().filter(|gauge| !gauge.is_full()) {
        match reading.get() {
            Some((percent, at)) => {
                eprintln!(
                    "{name} was {percent:.0}% full, {:.1?} before the fill ended",
                    at.elapsed()
                );
            }
            None => eprintln!("{name} never said how full it was"),
        }
    }
    Ok([relays, builders].map(|pools| pools.iter().map(Gauge::percent).fold(100.0, f64::min)))
}

/// Gives `txs` to the builders at an even pace for `span`, so that their next block has them.
pub(super) async fn fund(porters: Porters, txs: Vec<Tx>, span: Duration) {
    let (start, share) = (Instant::now(), txs.len().div_ceil(SHARES as usize).max(1));
    for (nth, share) in (0..).zip(txs.chunks(share).map(<[Tx]>::to_vec)) {
        sleep_until(start + span * nth / SHARES).await;
        porters.add(share.into_iter());
    }
    porters.finish().await;
    eprintln!("the builders had the funding after {:.1?}", start.elapsed());
}

/// Later ones pay more, so that a pool that is full evicts and does not merely refuse.
fn fillers(all: Range<u32>, feerates: Range<u64>) -> impl Iterator<Item = Tx> {
    all.clone().map(move |number| {
        let rise =
            (feerates.end - feerates.start) * u64::from(number - all.start) / all.len() as u64;
        let tx = TxBuilder::new([Utxo::genesis(FIRST_COIN + number)]);
        let tx = tx.pad(FILLER_VBYTES as usize - 110);
        tx.fee_sat((feerates.start + rise) * FILLER_VBYTES / 1000).build()
    })
}

async fn await_full(pools: &[Gauge<'_>], stragglers: usize) {
    while pools.iter().filter(|pool| !pool.is_full()).count() > stragglers {
        sleep(POLL_GAP).await;
    }
}

impl<'a> Gauge<'a> {
    fn new(node: &'a NodeEntry) -> Result<Self, LoadError> {
        Ok(Self { name: &node.name, client: node.client()?, reading: Cell::new(None) })
    }

    async fn follow(&self) {
        loop {
            if let Ok(pool) = self.client.call::<PoolInfo>("getmempoolinfo", ()).await {
                let percent = 100.0 * pool.bytes as f64 / pool.maxmempool as f64;
                self.reading.set(Some((percent, Instant::now())));
            }
            sleep(POLL_GAP).await;
        }
    }

    fn percent(&self) -> f64 {
        self.reading.get().map_or(0.0, |(percent, _)| percent)
    }

    fn is_full(&self) -> bool {
        self.percent() >= FULL_PERCENT
    }
}
