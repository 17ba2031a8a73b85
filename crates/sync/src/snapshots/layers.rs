//! Taking a snapshot one block further, and reading all its coins.
//!
//! Each block adds a layer, and four layers of as many blocks are merged into one. So the layers are the digits of
//! the height in base four, a coin is written again once for each digit, and most of a snapshot is that of the one
//! before.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use ferro_chain::{
    Block, BlockTrace, CoinSource, CoinVisitor, GROUP_OUTPUTS, PieceStore, StoreError, Tx,
    TxLocation, Txid, prefetch,
};
use ferro_wire::snapshot::{Layer, Snapshot};

use super::merging::merge;
use super::pieces::LayerWriter;
use super::record::{Head, Joiner, Sink, leading_bits};

/// Writes the pieces that `snapshot` lacks once it has the next block.
pub fn extend(
    store: &dyn PieceStore,
    mut snapshot: Snapshot,
    block: &Block,
) -> Result<Snapshot, StoreError> {
    let height = snapshot.height() + 1;
    let write = |block_bytes, fill: &dyn Fn(&mut Sink<'_>) -> Result<(), StoreError>| {
        let layer = Layer { block: block.hash(), height, block_bytes, bytes: 0, lists: Vec::new() };
        let mut writer = LayerWriter::new(store, layer);
        fill(&mut |head, outputs| writer.push(head, outputs))?;
        writer.finish()
    };
    let layers = &mut snapshot.layers;
    layers.push(write(block.size(), &|sink| sort_block(block.txs(), height, sink))?);
    let carries = height.trailing_zeros() as usize / 2;
    if carries > 0 {
        let inputs = layers.split_off(layers.len().saturating_sub(3 * carries + 1));
        let block_bytes = inputs.iter().map(|layer| layer.block_bytes).sum();
        layers.push(write(block_bytes, &|sink| {
            merge(store, (&inputs, 0..=u8::MAX), &AtomicU64::new(0), sink)
        })?);
    }
    Ok(snapshot)
}

/// The coins of a snapshot whose pieces are in a store.
pub struct SnapshotCoins {
    /// That store.
    pub store: Arc<dyn PieceStore>,
    /// The snapshot.
    pub snapshot: Snapshot,
    /// Counts the bytes that have been read.
    pub read_bytes: Arc<AtomicU64>,
}

impl CoinSource for SnapshotCoins {
    fn visit(
        &self,
        first_bytes: RangeInclusive<u8>,
        visit: &mut CoinVisitor<'_>,
    ) -> Result<(), StoreError> {
        let sink = &mut |head: Head, outputs: &[u8]| head.show(outputs, visit);
        merge(&*self.store, (&self.snapshot.layers, first_bytes), &self.read_bytes, sink)
    }

    fn trace_blocks(&self, from_height: u32) -> Result<Vec<BlockTrace>, StoreError> {
        super::fees::trace_blocks(&*self.store, &self.snapshot.layers, from_height)
    }
}

/// An input of a block, or the first output of a group. It is small, since a full block has half a million.
struct Mention {
    leading_bits: u64,
    vout: u32,
    position: u32,
    input: Option<u32>,
}

impl Mention {
    fn txid(&self, txs: &[Tx]) -> Txid {
        let tx = &txs[self.position as usize];
        self.input.and_then(|input| tx.outpoint(input)).map_or_else(|| tx.txid(), |coin| coin.txid)
    }
}

/// Gives `sink` what one block has done.
fn sort_block(txs: &[Tx], height: u32, sink: &mut Sink<'_>) -> Result<(), StoreError> {
    let mut mentions = Vec::with_capacity(2 * txs.len() + txs.len() / 2);
    for (position, tx) in (0..).zip(prefetch::without_witnesses(txs)) {
        let mention = |txid, vout, input| Mention {
            leading_bits: leading_bits(&txid),
            vout,
            position,
            input,
        };
        let firsts = (0..tx.output_count() as u32).step_by(GROUP_OUTPUTS as usize);
        mentions.extend(firsts.map(|vout| mention(tx.txid(), vout, None)));
        let spends = (0..).zip(tx.outpoints()).filter(|_| position > 0);
        mentions.extend(spends.map(|(input, coin)| mention(coin.txid, coin.vout, Some(input))));
    }
    mentions.sort_unstable_by_key(|mention| (mention.leading_bits, mention.vout, mention.input));
    let (mut joiner, mut outputs) = (Joiner::new(sink), Vec::new());
    let mut rest = &mut mentions[..];
    while let Some(first) = rest.first() {
        let count = rest.iter().take_while(|next| next.leading_bits == first.leading_bits).count();
        let later = rest.iter().skip(prefetch::BATCH).take(count.min(prefetch::BATCH));
        later.for_each(|mention| prefetch::ids(&txs[mention.position as usize]));
        let alike;
        (alike, rest) = rest.split_at_mut(count);
        alike.sort_by_key(|mention| *AsRef::<[u8; 32]>::as_ref(&mention.txid(txs)));
        for mention @ &Mention { vout, position: index, input, .. } in &*alike {
            let (number, mask) = (vout / GROUP_OUTPUTS, 1 << (vout % GROUP_OUTPUTS));
            outputs.clear();
            let (tx, place) = (&txs[index as usize], TxLocation { height, index });
            let head = match input {
                Some(_) => Head { txid: mention.txid(txs), number, place: None, mask },
                None => Head::made(tx, number, place, &mut outputs),
            };
            joiner.push(head, &outputs)?;
        }
    }
    joiner.flush()
}
