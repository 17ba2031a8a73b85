//! The hashes of a merkle tree's level, sixteen at a time.
//!
//! One hash is three compressions, each waiting for the last, but the hashes of a level are
//! independent. With AVX-512 each has one lane of a vector. Otherwise they are taken through each
//! compression together, so that the processor overlaps them.

type Node = [u8; 32];

const LANES: usize = 16;
const START: [u32; 8] = [
    0x6a09_e667,
    0xbb67_ae85,
    0x3c6e_f372,
    0xa54f_f53a,
    0x510e_527f,
    0x9b05_688c,
    0x1f83_d9ab,
    0x5be0_cd19,
];

/// Replaces each two of `nodes` by [`sha256d`](super::sha256d) of both.
pub(crate) fn sha256d_pairs(nodes: &mut Vec<Node>) {
    let pairs = nodes.len() / 2;
    for first in (0..pairs).step_by(LANES) {
        let batch = &nodes[2 * first..2 * pairs.min(first + LANES)];
        let (len, parents) = (batch.len() / 2, in_lanes(batch).unwrap_or_else(|| in_turn(batch)));
        nodes[first..first + len].copy_from_slice(&parents[..len]);
    }
    nodes.truncate(pairs);
}

fn in_turn(batch: &[Node]) -> [Node; LANES] {
    let compress = |state: &mut [u32; 8], block: &[u8]| {
        sha2::compress256(state, std::slice::from_ref(block.into()));
    };
    let (after_pair, mut seconds) = (padding(64), [padding(32); LANES]);
    let mut all_states = [START; LANES];
    let states = &mut all_states[..batch.len() / 2];
    for (state, pair) in states.iter_mut().zip(batch.chunks_exact(2)) {
        compress(state, pair.as_flattened());
    }
    states.iter_mut().for_each(|state| compress(state, &after_pair));
    for (state, second) in states.iter_mut().zip(&mut seconds) {
        second[..32].copy_from_slice(&digest(std::mem::replace(state, START)));
    }
    states.iter_mut().zip(&seconds).for_each(|(state, second)| compress(state, second));
    all_states.map(digest)
}

/// The last block of a message of `len` bytes, without those bytes.
fn padding(len: usize) -> [u8; 64] {
    let mut block = [0; 64];
    block[len % 64] = 0x80;
    block[56..].copy_from_slice(&(8 * len as u64).to_be_bytes());
    block
}

#[inline]
fn digest(state: [u32; 8]) -> Node {
    let mut bytes = [0; 32];
    bytes.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    bytes
}

#[cfg(not(target_arch = "x86_64"))]
fn in_lanes(_: &[Node]) -> Option<[Node; LANES]> {
    None
}

#[cfg(target_arch = "x86_64")]
use lanes::in_lanes;

/// The closures and loops here must all be inlined into the one function that may use AVX-512.
#[cfg(target_arch = "x86_64")]
mod lanes {
    use fearless_simd::prelude::*;
    use fearless_simd::{Avx512, Level, u32x16};

    use super::{LANES, Node, START, digest};

    /// With fewer pairs than this, most lanes would be idle.
    const LEAST_PAIRS: usize = 5;
    /// The fractional parts of the cube roots of the first 64 primes.
    #[rustfmt::skip]
    const ROUNDS: [u32; 64] = [
        0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4,
        0xab1c5ed5, 0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe,
        0x9bdc06a7, 0xc19bf174, 0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f,
        0x4a7484aa, 0x5cb0a9dc, 0x76f988da, 0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7,
        0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc,
        0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85, 0xa2bfe8a1, 0xa81a664b,
        0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070, 0x19a4c116,
        0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
        0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7,
        0xc67178f2,
    ];

    /// One word of each of sixteen hashes.
    type Words = u32x16<Avx512>;

    pub(super) fn in_lanes(batch: &[Node]) -> Option<[Node; LANES]> {
        let simd = Level::new().as_avx512().filter(|_| batch.len() >= 2 * LEAST_PAIRS)?;
        Some(simd.vectorize(
            #[inline(always)]
            || hash(simd, batch),
        ))
    }

    #[inline(always)]
    fn hash(simd: Avx512, batch: &[Node]) -> [Node; LANES] {
        let zero = Words::splat(simd, 0);
        let (mut pair, mut start) = ([zero; 16], [zero; 8]);
        for (lane, bytes) in batch.as_flattened().chunks_exact(64).enumerate() {
            pair[lane] =
                Words::from_bytes(fearless_simd::u8x64::from_slice(simd, bytes)).swap_bytes();
        }
        for at in 0..8 {
            start[at] = zero + START[at];
        }
        let (mut after_pair, mut second) = ([zero; 16], [zero; 16]);
        (after_pair[0], after_pair[15]) = (zero + (1 << 31), zero + 512);
        (second[8], second[15]) = (zero + (1 << 31), zero + 256);
        second[..8].copy_from_slice(&compress(compress(start, transpose(pair)), after_pair));
        let mut result = [zero; 16];
        result[..8].copy_from_slice(&compress(start, second));
        let mut parents = [[0; 32]; LANES];
        for (parent, words) in parents.iter_mut().zip(transpose(result)) {
            *parent = digest(*words.first_chunk().expect("there are sixteen"));
        }
        parents
    }

    #[inline(always)]
    fn transpose(mut rows: [Words; 16]) -> [Words; 16] {
        for _ in 0..4 {
            let old = rows;
            for at in 0..8 {
                (rows[2 * at], rows[2 * at + 1]) = old[at].interleave(old[at + 8]);
            }
        }
        rows
    }

    /// FIPS 180-4, section 6.2.2. Sixteen rounds are written out, so that all words stay in registers.
    #[inline(always)]
    fn compress(before: [Words; 8], mut words: [Words; 16]) -> [Words; 8] {
        let mut state = before;
        for (pass, constants) in ROUNDS.as_chunks::<16>().0.iter().enumerate() {
            macro_rules! rounds {
                ($($at:literal)*) => {
                    if pass > 0 {
                        $(words[$at] = next_word(&words, $at);)*
                    }
                    $(state = round(state, words[$at] + constants[$at]);)*
                };
            }
            rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        }
        for at in 0..8 {
            state[at] += before[at];
        }
        state
    }

    #[inline(always)]
    fn next_word(words: &[Words; 16], at: usize) -> Words {
        let (early, late) = (words[(at + 1) % 16], words[(at + 14) % 16]);
        (words[at] + words[(at + 9) % 16])
            + (rotate(early, 7) ^ rotate(early, 18) ^ early >> 3)
            + (rotate(late, 17) ^ rotate(late, 19) ^ late >> 10)
    }

    #[inline(always)]
    fn round([a, b, c, d, e, f, g, h]: [Words; 8], word: Words) -> [Words; 8] {
        let (choice, majority) = (g ^ e & (f ^ g), a & b | c & (a | b));
        let one = h + word + choice + (rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25));
        let two = majority + (rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22));
        [one + two, a, b, c, d + one, e, f, g]
    }

    #[inline(always)]
    fn rotate(words: Words, bits: u32) -> Words {
        words >> bits | words << (32 - bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hashing::sha256d;

    #[test]
    fn both_ways_agree_with_one_hash_at_a_time() {
        let nodes: Vec<Node> = (0..2 * LANES as u8).map(|at| sha256d(&[&[at]])).collect();
        let expected: Vec<Node> = nodes.chunks(2).map(|it| sha256d(&[it.as_flattened()])).collect();
        for pairs in 1..=LANES {
            let batch = &nodes[..2 * pairs];
            for parents in in_lanes(batch).into_iter().chain([in_turn(batch)]) {
                assert_eq!(parents[..pairs], expected[..pairs]);
            }
        }
    }
}
