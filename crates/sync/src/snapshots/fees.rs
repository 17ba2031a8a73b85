//! What a snapshot's last blocks paid in fees.
//!
//! Their coinbases are too young to be spent, and tell it. If one claims no fee, its block's fees are missing from
//! the sum of all coins.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use ferro_chain::{BlockTrace, Coin, CoinGroup, PieceStore, StoreError, subsidy_sat};
use ferro_wire::snapshot::Layer;

use super::merging::merge;

/// What a layer has of one block.
#[derive(Default)]
struct Seen {
    coinbase_sat: u64,
    /// How many transactions follow its coinbase.
    payers: u32,
}

/// See [`CoinSource::trace_blocks`](ferro_chain::CoinSource::trace_blocks).
pub(super) fn trace_blocks(
    store: &dyn PieceStore,
    layers: &[Layer],
    from_height: u32,
) -> Result<Vec<BlockTrace>, StoreError> {
    let mut traces = Vec::new();
    for (at, layer) in layers.iter().enumerate().filter(|(_, layer)| layer.height >= from_height) {
        let mut blocks = BTreeMap::<u32, Seen>::new();
        visit(store, &layers[at..=at], |group| {
            let Some(place) = group.place else { return };
            let seen = blocks.entry(place.height).or_default();
            seen.coinbase_sat += if place.index == 0 { unspent_sat(&group) } else { 0 };
            seen.payers = seen.payers.max(place.index);
        })?;
        let claimed_sat = |height| blocks[&height].coinbase_sat.saturating_sub(subsidy_sat(height));
        let unclaimed_txs =
            |height| if claimed_sat(height) == 0 { u64::from(blocks[&height].payers) } else { 0 };
        let last = blocks.range(from_height..).map(|(height, _)| *height);
        let unclaimed_sat_each = match last.clone().any(|height| unclaimed_txs(height) > 0) {
            true => {
                lost_sat(store, &layers[..=at])?
                    / blocks.keys().copied().map(unclaimed_txs).sum::<u64>()
            }
            false => 0,
        };
        traces.extend(last.map(|height| BlockTrace {
            height,
            fee_sat: claimed_sat(height) + unclaimed_txs(height) * unclaimed_sat_each,
            most_bytes: layer.block_bytes,
        }));
    }
    Ok(traces)
}

/// The money that the last of these layers has destroyed. It reads them all twice.
fn lost_sat(store: &dyn PieceStore, layers: &[Layer]) -> Result<u64, StoreError> {
    let Some((last, earlier)) = layers.split_last() else { return Ok(0) };
    let heights = earlier.last().map_or(0, |layer| layer.height) + 1..=last.height;
    let genesis_sat = Coin::genesis().value_sat;
    let mut lost: i128 = heights.map(subsidy_sat).map(i128::from).sum();
    for (layers, sign) in [(earlier, 1), (layers, -1)] {
        visit(store, layers, |group| {
            lost += sign
                * match group.place {
                    Some(_) => i128::from(unspent_sat(&group)),
                    None => -i128::from(genesis_sat) * i128::from(group.mask.count_ones()),
                };
        })?;
    }
    Ok(u64::try_from(lost).unwrap_or(0))
}

fn unspent_sat(group: &CoinGroup<'_>) -> u64 {
    group.outputs.iter().map(|output| output.value_sat).sum()
}

fn visit(
    store: &dyn PieceStore,
    layers: &[Layer],
    mut look: impl FnMut(CoinGroup<'_>),
) -> Result<(), StoreError> {
    merge(store, (layers, 0..=u8::MAX), &AtomicU64::new(0), &mut |head, outputs| {
        head.show(outputs, &mut |group| {
            look(group);
            Ok(())
        })
    })
}
