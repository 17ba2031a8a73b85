//! Hashing many short messages at once. Each lane of a vector has one word of another message's hash.
//!
//! That takes a third of the time of the processor's SHA instructions, and an eighth of RIPEMD-160's in plain code. It
//! needs AVX-512, and without that the libraries hash one at a time. See `journal/sixteen-at-a-time.md`.
//!
//! Whatever has a vector in it must be inlined, or it is compiled without those instructions.

mod ripemd160;
pub(crate) mod sha256;

use fearless_simd::prelude::*;
use fearless_simd::{u8x64, u32x16};

use crate::hashing;

pub(crate) const LANES: usize = 16;
/// With fewer messages than this, most of a vector would be wasted.
const FEWEST_LANES: usize = 6;
/// Longer messages are rare, and too unlike each other to share a vector.
const MOST_BLOCKS: usize = 16;

/// One message, in pieces.
pub(crate) type Parts<'a> = [&'a [u8]; 3];

#[derive(Clone, Copy, Debug)]
pub(crate) enum Hash {
    Sha256,
    Sha256d,
    /// Twelve zeros follow its twenty bytes.
    Hash160,
}

impl Hash {
    /// The hash of each message.
    pub(crate) fn of_each(self, messages: &[Parts<'_>]) -> Vec<[u8; 32]> {
        #[cfg(target_arch = "x86_64")]
        if messages.len() >= FEWEST_LANES
            && let Some(simd) = fearless_simd::Level::new().as_avx512()
        {
            return simd.vectorize(
                #[inline(always)]
                || self.in_vectors(simd, messages),
            );
        }
        messages.iter().map(|parts| self.of(parts)).collect()
    }

    fn of(self, parts: &Parts<'_>) -> [u8; 32] {
        use bitcoin::hashes::{Hash, ripemd160};
        let mut digest = hashing::sha256(parts);
        match self {
            Self::Sha256 => {}
            Self::Sha256d => digest = hashing::sha256(&[&digest]),
            Self::Hash160 => {
                let short = ripemd160::Hash::hash(&std::mem::take(&mut digest));
                digest[..20].copy_from_slice(short.as_ref());
            }
        }
        digest
    }

    /// Messages of about one length share a vector.
    #[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
    #[inline(always)]
    fn in_vectors<S: Simd>(self, simd: S, messages: &[Parts<'_>]) -> Vec<[u8; 32]> {
        let order = shortest_first(messages);
        let short = order.partition_point(|&at| block_count(&messages[at]) <= MOST_BLOCKS);
        let shared = if short % LANES < FEWEST_LANES { short - short % LANES } else { short };
        let mut digests = vec![[0; 32]; messages.len()];
        let width = order[..shared].last().map_or(0, |&at| block_count(&messages[at]));
        let mut padded = vec![[0; 64]; LANES * width];
        for group in order[..shared].chunks(LANES) {
            let mut counts = [0; LANES];
            for (lane, &at) in group.iter().enumerate() {
                counts[lane] = pad(&messages[at], &mut padded[lane * width..]);
            }
            let mut state = splat(simd, sha256::START);
            for number in 0..counts[group.len() - 1] {
                let block = load(simd, |lane| &padded[lane * width + number as usize]);
                let is_going = u32x16::from_slice(simd, &counts).simd_gt(number);
                let next = sha256::compress(state, block);
                for (word, next) in state.iter_mut().zip(next) {
                    *word = is_going.select(next, *word);
                }
            }
            let hashed = store(match self {
                Self::Sha256 => state,
                Self::Sha256d => sha256::again(simd, state),
                Self::Hash160 => ripemd160::of_sha256(simd, state),
            });
            group.iter().zip(hashed).for_each(|(&at, digest)| digests[at] = digest);
        }
        order[shared..].iter().for_each(|&at| digests[at] = self.of(&messages[at]));
        digests
    }
}

/// The positions of `messages`, by a counting sort. All that are too long for a vector count as equal.
fn shortest_first(messages: &[Parts<'_>]) -> Vec<usize> {
    let class = |parts| block_count(parts).min(MOST_BLOCKS + 1);
    let (mut starts, mut order) = ([0; MOST_BLOCKS + 3], vec![0; messages.len()]);
    messages.iter().for_each(|parts| starts[class(parts) + 1] += 1);
    (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
    for (at, parts) in messages.iter().enumerate() {
        order[starts[class(parts)]] = at;
        starts[class(parts)] += 1;
    }
    order
}

#[inline]
fn block_count(parts: &Parts<'_>) -> usize {
    (parts[0].len() + parts[1].len() + parts[2].len() + 9).div_ceil(64)
}

/// Writes a message to the start of `blocks` as SHA-256 pads it, and returns how many it takes.
#[inline]
fn pad(parts: &Parts<'_>, blocks: &mut [[u8; 64]]) -> u32 {
    let count = block_count(parts);
    blocks[count.saturating_sub(2)] = [0; 64];
    blocks[count - 1] = [0; 64];
    let (bytes, mut len) = (blocks.as_flattened_mut(), 0);
    for part in parts.iter().filter(|part| !part.is_empty()) {
        bytes[len..len + part.len()].copy_from_slice(part);
        len += part.len();
    }
    bytes[len] = 0x80;
    bytes[64 * count - 8..64 * count].copy_from_slice(&(8 * len as u64).to_be_bytes());
    count as u32
}

/// The big-endian words of each lane's block.
#[inline(always)]
pub(crate) fn load<'a, S: Simd>(simd: S, block: impl Fn(usize) -> &'a [u8; 64]) -> [u32x16<S>; 16] {
    let mut rows = splat(simd, [0; LANES]);
    for (lane, row) in rows.iter_mut().enumerate() {
        *row = simd.swap_bytes_u32x16(u8x64::from_slice(simd, block(lane)).bitcast());
    }
    transpose(rows)
}

/// Each lane's words, as big-endian bytes.
#[inline(always)]
pub(crate) fn store<S: Simd>(words: [u32x16<S>; 8]) -> [[u8; 32]; LANES] {
    let (mut columns, mut digests) = ([words[0]; LANES], [[0; 32]; LANES]);
    for (column, word) in columns.iter_mut().zip(words) {
        *column = word.simd.swap_bytes_u32x16(word);
    }
    for (digest, row) in digests.iter_mut().zip(transpose(columns)) {
        digest.copy_from_slice(&row.bitcast::<u8x64<S>>().as_slice()[..32]);
    }
    digests
}

/// Four perfect shuffles of a square of sixteen exchange its rows and columns.
#[inline(always)]
fn transpose<S: Simd>(rows: [u32x16<S>; LANES]) -> [u32x16<S>; LANES] {
    shuffle(shuffle(shuffle(shuffle(rows))))
}

#[inline(always)]
fn shuffle<S: Simd>(rows: [u32x16<S>; LANES]) -> [u32x16<S>; LANES] {
    let mut shuffled = rows;
    for at in 0..LANES / 2 {
        (shuffled[2 * at], shuffled[2 * at + 1]) = rows[at].interleave(rows[at + LANES / 2]);
    }
    shuffled
}

/// To the right.
#[inline(always)]
fn rotate<S: Simd>(words: u32x16<S>, bits: u32) -> u32x16<S> {
    (words >> bits) | (words << (32 - bits))
}

/// The same words in every lane.
#[inline(always)]
pub(crate) fn splat<S: Simd, const N: usize>(simd: S, words: [u32; N]) -> [u32x16<S>; N] {
    let mut vectors = [u32x16::splat(simd, 0); N];
    for (vector, word) in vectors.iter_mut().zip(words) {
        *vector = u32x16::splat(simd, word);
    }
    vectors
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn vectors_agree_with_the_libraries_at_every_length_on_any_processor() {
        let mut rng = SmallRng::seed_from_u64(1);
        let bytes = Vec::from_iter((0..2_000).map(|_| rng.random::<u8>()));
        let every_length = Vec::from_iter((0..64 * MOST_BLOCKS + 80).rev());
        let mut lists = vec![every_length];
        for count in 0..70 {
            let longest = [0, 70, 300, 1_200][count % 4];
            lists.push((0..count).map(|_| rng.random_range(0..=longest)).collect());
        }
        for lens in lists {
            let messages = Vec::from_iter(lens.iter().map(|&len| {
                let whole = &bytes[rng.random_range(0..800)..][..len];
                let (first, rest) = whole.split_at(rng.random_range(0..=len));
                let (second, third) = rest.split_at(rng.random_range(0..=rest.len()));
                [first, second, third]
            }));
            for hash in [Hash::Sha256, Hash::Sha256d, Hash::Hash160] {
                let expected = Vec::from_iter(messages.iter().map(|parts| hash.of(parts)));
                let found = dispatch!(Level::new(), simd => hash.in_vectors(simd, &messages));
                assert!(found == expected, "{hash:?} of {lens:?}");
                assert!(hash.of_each(&messages) == expected, "{hash:?} of {lens:?}");
            }
        }
    }
}
