//! Fills every pool with cheap transactions, before anything is timed.
//!
//! They go to the builders by courier, and on by gossip, so that no node saves them as a wallet's.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::ops::Range;
use std::time::Duration;

use ferro_attack::connection;
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_launcher::NodeEntry;
use ferro_rpc::client::Client;
use ferro_wire::courier::{Answer, CourierMessage, ParcelId, Priority};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{Contact, Message, Purpose};
use futures_util::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::Listing;
use super::cast::Cast;
use crate::LoadError;
use crate::monitor::PoolInfo;

/// Ordinary transactions would take minutes to fill 48 pools. These take seconds.
const FILLER_VBYTES: u64 = 8_000;
/// Clear of the coins of the ordinary traffic, the rescues and the attackers.
const FIRST_COIN: u32 = 3 << 29;
/// Feerates in sat per 1,000 vbytes. The relays' share raises their floor above the builders' own.
const RELAYS_SHARE: Range<u64> = 1_500..2_500;
const BUILDERS_SHARE: Range<u64> = 1_010..1_400;
const OFFERS_AT_ONCE: usize = 64;
/// Where the builders keep to their schedule, the funding is handed in as this many shares.
const SHARES: u32 = 32;
const FULL_PERCENT: f64 = 97.0;

/// Returns how full the emptiest relay and the emptiest builder are, in percent. The two
/// shares are waited for with this `patience`, of which the first may use half.
pub(super) async fn fill(
    listing: &Listing,
    cast: &Cast,
    patience: Duration,
) -> Result<[f64; 2], LoadError> {
    let clients = listing.nodes.iter().map(NodeEntry::client).collect::<Result<Vec<_>, _>>()?;
    let (builders, relays) = clients.split_at(cast.relays.start);
    // With its one link, the lone node takes longer than all the others together.
    let relays = &relays[..relays.len() - 1];
    let shared = listing.directory.network_file()?.network();
    let for_relays = (cast.relay_pool_vbytes * 103 / 100 / FILLER_VBYTES) as u32;
    let for_builders = (cast.builder_pool_vbytes / FILLER_VBYTES) as u32;
    let shares = [
        (0..for_relays, RELAYS_SHARE, relays, Instant::now() + patience / 2),
        (for_relays..for_builders, BUILDERS_SHARE, builders, Instant::now() + patience),
    ];
    let mut senders = JoinSet::new();
    for (numbers, feerates, pools, give_up) in shares {
        for (nth, builder) in shared.published.iter().enumerate() {
            let (all, feerates) = (numbers.clone(), feerates.clone());
            let own = all.clone().skip(nth).step_by(shared.published.len());
            let txs = own.map(move |number| filler(number, &all, &feerates));
            senders.spawn(hand_in(*builder, shared.id, txs));
        }
        while emptiest(pools).await < FULL_PERCENT && Instant::now() < give_up {
            sleep(Duration::from_millis(100)).await;
        }
    }
    Ok([emptiest(relays).await, emptiest(builders).await])
}

/// Gives `txs` to the builders at an even pace for `span`, so that their next block has them.
pub(super) async fn fund(listing: &Listing, txs: &[Tx], span: Duration) -> Result<(), LoadError> {
    let (shared, start) = (listing.directory.network_file()?.network(), Instant::now());
    let shares = txs.chunks(txs.len().div_ceil(SHARES as usize).max(1));
    let mut builders = shared.published.iter().cycle();
    for (nth, share) in (0..).zip(shares) {
        sleep_until(start + span * nth / SHARES).await;
        for builder in builders.by_ref().take(shared.published.len()) {
            if hand_in(*builder, shared.id, share.iter().cloned()).await.is_ok() {
                break;
            }
        }
    }
    Ok(())
}

/// Later ones pay more, so that a pool that is full evicts and does not merely refuse.
fn filler(number: u32, all: &Range<u32>, feerates: &Range<u64>) -> Tx {
    let rise = (feerates.end - feerates.start) * u64::from(number - all.start) / all.len() as u64;
    let tx = TxBuilder::new([Utxo::genesis(FIRST_COIN + number)]).pad(FILLER_VBYTES as usize - 110);
    tx.fee_sat((feerates.start + rise) * FILLER_VBYTES / 1000).build()
}

/// Offers each transaction to one builder, and again if that is too busy to judge it.
async fn hand_in(
    builder: Contact,
    network: u64,
    mut txs: impl Iterator<Item = Tx>,
) -> io::Result<()> {
    let (mut reader, mut writer) = connection::open(builder.address).await?;
    writer.send(&connection::hello(network, Purpose::Courier)).await?;
    let (mut unanswered, mut postponed, mut serial) = (HashMap::new(), VecDeque::new(), 0);
    loop {
        while unanswered.len() < OFFERS_AT_ONCE
            && let Some(tx) = postponed.pop_front().or_else(|| txs.next())
        {
            serial += 1;
            let id = ParcelId { priority: Priority(0), serial };
            writer.send(&CourierMessage::Offer(id, [Tx::clone(&tx)].into()).into()).await?;
            unanswered.insert(serial, tx);
        }
        if unanswered.is_empty() {
            return Ok(());
        }
        match reader.next().await? {
            Message::Courier(CourierMessage::Receipt(id, answer)) => {
                postponed.extend(unanswered.remove(&id.serial).filter(|_| answer == Answer::Later));
            }
            Message::Peer(PeerMessage::Ping(nonce)) => {
                writer.send(&PeerMessage::Pong(nonce).into()).await?;
            }
            _ => {}
        }
    }
}

async fn emptiest(nodes: &[Client]) -> f64 {
    let percent = async |node: &Client| {
        let node = node.clone().with_timeout(Duration::from_secs(5));
        let pool = node.call::<PoolInfo>("getmempoolinfo", ()).await;
        pool.map_or(0.0, |pool| 100.0 * pool.bytes as f64 / pool.maxmempool as f64)
    };
    join_all(nodes.iter().map(percent)).await.into_iter().fold(100.0, f64::min)
}
