//! The pool's feerate diagram, in a few hundred bands however many chunks there are.
//!
//! It is a walk down the chunks in slices, so on a busy pool it blurs over a few milliseconds.

use axum::Json;
use axum::extract::State;
use ferro_pool::{Chunk, ChunkCursor, FeeRate, Pool};
use serde::Serialize;

use crate::rpc::Backend;
use crate::rpc::amount::sat_per_vbyte;
use crate::rpc::error::RpcError;
use crate::rpc::json::Id;
use crate::rpc::plan::long_read;

const CHUNKS_PER_SLICE: usize = 8_192;
/// The next block is cut into this many bands. Those behind it widen with their depth.
const BANDS_PER_BLOCK: u64 = 128;

#[derive(Default, Serialize)]
pub(super) struct Diagram {
    block_vbytes: u64,
    next_block_feerate: f64,
    floor_feerate: f64,
    bands: Vec<Band>,
    #[serde(skip)]
    place: ChunkCursor,
}

/// Some neighbouring chunks.
#[derive(Serialize)]
struct Band {
    /// The totals from the front of the pool to the end of this band.
    vbytes: u64,
    fee_sat: i64,
    /// That of its last chunk.
    #[serde(serialize_with = "in_sat_per_vbyte")]
    feerate: FeeRate,
    /// A member of its chunk with the most transactions, and their number.
    txid: Option<Id>,
    txs: usize,
    /// Chunks join it until the total reaches this.
    #[serde(skip)]
    full_vbytes: u64,
}

pub(super) async fn show(State(backend): State<Backend>) -> Result<Json<Diagram>, RpcError> {
    let (mut diagram, mut is_done) = (Diagram::default(), false);
    while !is_done {
        (is_done, diagram) = long_read(&backend, move |node| {
            diagram.block_vbytes = node.chain().params().template_vbytes();
            Ok((diagram.extend(node.pool()), diagram))
        })
        .await?;
    }
    Ok(Json(diagram))
}

impl Diagram {
    /// Walks one slice, and returns whether it was the last.
    fn extend(&mut self, pool: &Pool) -> bool {
        self.next_block_feerate = sat_per_vbyte(pool.next_block_feerate());
        self.floor_feerate = sat_per_vbyte(pool.floor());
        let front_vbytes = self.block_vbytes.min(pool.totals().vbytes);
        let mut chunks = pool.chunks_after(self.place);
        for chunk in chunks.by_ref().take(CHUNKS_PER_SLICE) {
            self.place = chunk.cursor();
            self.add(chunk, front_vbytes);
        }
        chunks.next().is_none()
    }

    fn add(&mut self, chunk: Chunk<'_>, front_vbytes: u64) {
        let feerate = chunk.feerate();
        if self.bands.last().is_none_or(|band| band.vbytes >= band.full_vbytes) {
            let (vbytes, fee_sat) =
                self.bands.last().map_or((0, 0), |band| (band.vbytes, band.fee_sat));
            let full_vbytes = vbytes + vbytes.max(front_vbytes) / BANDS_PER_BLOCK;
            self.bands.push(Band { vbytes, fee_sat, feerate, txid: None, txs: 0, full_vbytes });
        }
        let band = self.bands.last_mut().expect("there is one now");
        band.vbytes += u64::from(feerate.size);
        band.fee_sat = band.fee_sat.saturating_add(feerate.fee);
        band.feerate = feerate;
        if chunk.tx_count() > band.txs {
            band.txs = chunk.tx_count();
            band.txid = chunk.entries().next().map(|entry| entry.tx.txid().into());
        }
    }
}

fn in_sat_per_vbyte<S: serde::Serializer>(rate: &FeeRate, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_f64(sat_per_vbyte(*rate))
}
