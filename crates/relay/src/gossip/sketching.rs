//! Sketches of the pool, and what a neighbour's sketch shows it to lack.
//!
//! The chunks of one feerate magnitude are hashed into cells, and a cell is the exclusive or of their names. Equal
//! cells hold the same chunks. A name has a checksum, so if two cells differ by one chunk, their difference
//! names it. Only a cell that differs by more is listed whole. So the offers grow with the difference between
//! two pools, and are at worst a list of all. `journal/sketches.md` has the alternatives.
//!
//! Names are salted for each link, so no third party can make one chunk hide another.

use ferro_linearize::FeeRate;
use ferro_pool::{Change, Chunk, ChunkCursor, Pool, TxKey};
use ferro_wire::Fingerprint;
use ferro_wire::gossip::{MAX_CELLS, Magnitude, Salt, Sketch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// At peak, two full pools differ by a hundredth at any moment. One cell in a hundred then has two differences.
const CHUNKS_PER_CELL: usize = 16;
/// With this many of ours in each of a neighbour's cells, nearly all would differ, and are not worth comparing.
/// It also keeps a short request from making a long turn.
const HOPELESS_PER_CELL: usize = 4 * CHUNKS_PER_CELL;
const CHECKSUM_BITS: u32 = 24;

/// Names chunks without reading their transactions, which would cost three cache misses each.
#[derive(Default)]
pub(super) struct Sketcher {
    /// Each pooled transaction's digest, by its index in the pool.
    digests: Vec<u64>,
}

impl Sketcher {
    pub(super) fn handle_pool_change(&mut self, change: &Change) {
        if let Change::Added { key, tx, .. } = change {
            self.set_digest(*key, Fingerprint::of(tx).digest);
        }
    }

    pub(super) fn digest(&self, index: usize) -> u64 {
        self.digests.get(index).copied().unwrap_or(0)
    }

    /// A transaction whose digest is 0 shows in no sketch.
    pub(super) fn set_digest(&mut self, key: TxKey, digest: u64) {
        self.digests.resize(self.digests.len().max(key.index() + 1), 0);
        self.digests[key.index()] = digest;
    }

    /// Sketches whole magnitudes from `top` down: as many as have `most_chunks` together, and at least one.
    /// Also returns how many chunks it has named.
    pub(super) fn sketch(
        &self,
        (top, most_chunks): (Magnitude, usize),
        salt: Salt,
        pool: &Pool,
    ) -> (Sketch, usize) {
        let mut chunks = pool.chunks_after(start_of(top)).peekable();
        let (mut sketch, mut named) = (Sketch { top, ..Sketch::EMPTY }, 0);
        while let Some(magnitude) = chunks.peek().map(magnitude_of) {
            let is_first = sketch.ranges.is_empty();
            let room = if is_first { usize::MAX } else { most_chunks.saturating_sub(named) };
            let range =
                std::iter::from_fn(|| chunks.next_if(|next| magnitude_of(next) == magnitude));
            let names = self.names(range.take(room), salt);
            named += names.len();
            if names.len() == room {
                sketch.bottom = Magnitude(magnitude.0 + 1);
                break;
            }
            let mut cells = vec![0; names.len().div_ceil(CHUNKS_PER_CELL).min(MAX_CELLS)];
            names.iter().for_each(|name| toggle(&mut cells, *name));
            sketch.ranges.push((magnitude, cells));
        }
        (sketch, named)
    }

    /// Our chunks of one magnitude, behind `cursor`, that a neighbour may lack. Also returns how many it has named.
    pub(super) fn compare<'a>(
        &self,
        (theirs, magnitude): (&Sketch, Magnitude),
        cursor: ChunkCursor,
        salt: Salt,
        pool: &'a Pool,
    ) -> (impl Iterator<Item = Chunk<'a>> + use<'a>, usize) {
        let ours = move |cursor| {
            pool.chunks_after(cursor).take_while(move |chunk| magnitude_of(chunk) == magnitude)
        };
        let range = theirs.ranges.iter().find(|(other, _)| *other == magnitude);
        let mut cells = range.map_or_else(Vec::new, |(_, cells)| cells.clone());
        let hopeless = HOPELESS_PER_CELL * cells.len();
        let names = self.names(ours(start_of(magnitude)).take(hopeless), salt);
        let (named, is_hopeless) = (names.len(), names.len() == hopeless);
        names.iter().for_each(|name| toggle(&mut cells, *name));
        // A cell that names one chunk of theirs shows none of ours to be lacking.
        let is_lone = Vec::from_iter(cells.iter().map(|cell| *cell == with_checksum(*cell)));
        let may_lack = move |(at, chunk): &(usize, Chunk<'_>)| {
            is_hopeless || {
                let place = place(names[*at], &cells);
                let differs = cells[place] == names[*at] || cells[place] != 0 && !is_lone[place];
                differs && chunk.cursor() > cursor
            }
        };
        let chunks = ours(if is_hopeless { cursor } else { start_of(magnitude) });
        (chunks.enumerate().filter(may_lack).map(|(_, chunk)| chunk), named)
    }

    /// Each digest is a cache miss, so they are read in a loop that does nothing else.
    fn names<'a>(&self, chunks: impl Iterator<Item = Chunk<'a>>, salt: Salt) -> Vec<u64> {
        let (mut members, mut counts) = (Vec::new(), Vec::new());
        for chunk in chunks {
            chunk.indices().for_each(|index| members.push(index as u64));
            counts.push(chunk.tx_count());
        }
        members.iter_mut().for_each(|member| *member = self.digest(*member as usize));
        let mut digests = members.into_iter();
        let name = |count| {
            let shown = digests.by_ref().take(count).filter(|digest| *digest != 0);
            let salted = shown.map(|digest| xxh3_64_with_seed(&digest.to_le_bytes(), salt.0));
            salted.reduce(u64::wrapping_add).map_or(0, with_checksum)
        };
        counts.into_iter().map(name).collect()
    }
}

pub(super) fn magnitude_of(chunk: &Chunk<'_>) -> Magnitude {
    Magnitude::of_feerate(chunk.feerate())
}

/// The place behind every chunk of a higher magnitude.
pub(super) fn start_of(magnitude: Magnitude) -> ChunkCursor {
    // No chunk has this many vbytes, so none lies between the feerate below and the next magnitude.
    const STEPS: u32 = 1 << 22;
    magnitude.0.checked_add(1).map_or_else(ChunkCursor::default, |next| {
        let fee = Magnitude(next).value().cast_signed() * i64::from(STEPS) - 1;
        ChunkCursor::at(FeeRate::new(fee, 1_000 * STEPS))
    })
}

/// Replaces the low bits by a hash of the others.
fn with_checksum(bits: u64) -> u64 {
    let high = bits >> CHECKSUM_BITS;
    high << CHECKSUM_BITS | xxh3_64_with_seed(&high.to_le_bytes(), 0) >> (u64::BITS - CHECKSUM_BITS)
}

fn place(name: u64, cells: &[u64]) -> usize {
    (((name >> 32) * cells.len() as u64) >> 32) as usize
}

fn toggle(cells: &mut [u64], name: u64) {
    cells[place(name, cells)] ^= name;
}
