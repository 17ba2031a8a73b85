//! One level of a merkle tree, sixteen nodes at a time.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;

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
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// Replaces each two of `nodes` by [`sha256d`](crate::hashing::sha256d) of both.
pub(super) fn sha256d_pairs(nodes: &mut Vec<[u8; 32]>) {
    // Narrower vectors are slower than the processor's SHA instructions, and so are mostly empty ones.
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = fearless_simd::Level::new().as_avx512().filter(|_| nodes.len() >= LANES) {
        return simd.vectorize(
            #[inline(always)]
            || in_vectors(simd, nodes),
        );
    }
    interleaved(nodes);
}

/// One hash is three compressions, each waiting for the last. Several are taken through each of those
/// together, so that the processor overlaps them.
fn interleaved(nodes: &mut Vec<[u8; 32]>) {
    let compress = |state: &mut [u32; 8], block: &[u8]| {
        sha2::compress256(state, std::slice::from_ref(block.into()));
    };
    let (after_pair, mut seconds) = (padding(64), [padding(32); LANES]);
    let pairs = nodes.len() / 2;
    for first in (0..pairs).step_by(LANES) {
        let states = &mut [START; LANES][..LANES.min(pairs - first)];
        for (state, pair) in states.iter_mut().zip(nodes[2 * first..].chunks_exact(2)) {
            compress(state, pair.as_flattened());
        }
        states.iter_mut().for_each(|state| compress(state, &after_pair));
        for (state, second) in states.iter_mut().zip(&mut seconds) {
            second[..32].copy_from_slice(&digest(std::mem::replace(state, START)));
        }
        states.iter_mut().zip(&seconds).for_each(|(state, second)| compress(state, second));
        nodes[first..].iter_mut().zip(states).for_each(|(node, state)| *node = digest(*state));
    }
    nodes.truncate(pairs);
}

/// The last block of a message of `len` bytes, without those bytes.
fn padding(len: usize) -> [u8; 64] {
    let mut block = [0; 64];
    block[len % 64] = 0x80;
    block[56..].copy_from_slice(&(8 * len as u64).to_be_bytes());
    block
}

#[inline]
fn digest(state: [u32; 8]) -> [u8; 32] {
    let mut bytes = [0; 32];
    bytes.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    bytes
}

/// Each lane of a vector has one word of another hash. All of this must be inlined to get AVX-512.
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
#[inline(always)]
fn in_vectors<S: Simd>(simd: S, nodes: &mut Vec<[u8; 32]>) {
    let pairs = nodes.len() / 2;
    for first in (0..pairs).step_by(LANES) {
        let (count, mut words) = (LANES.min(pairs - first), [[0; LANES]; 16]);
        for (lane, pair) in nodes[2 * first..].chunks_exact(2).take(count).enumerate() {
            for (word, bytes) in words.iter_mut().zip(pair.as_flattened().as_chunks().0) {
                word[lane] = u32::from_be_bytes(*bytes);
            }
        }
        let (mut block, start) = (splat(simd, [0; 16]), splat(simd, START));
        for (vector, word) in block.iter_mut().zip(&words) {
            *vector = u32x16::from_slice(simd, word);
        }
        let once = compress(compress(start, block), splat(simd, padding_words(64)));
        block = splat(simd, padding_words(32));
        block[..8].copy_from_slice(&once);
        let twice = compress(start, block);
        for (lane, node) in nodes[first..first + count].iter_mut().enumerate() {
            *node = digest(std::array::from_fn(|word| twice[word].as_slice()[lane]));
        }
    }
    nodes.truncate(pairs);
}

/// FIPS 180-4, section 6.2.2.
#[inline(always)]
fn compress<S: Simd>(mut state: [u32x16<S>; 8], mut words: [u32x16<S>; 16]) -> [u32x16<S>; 8] {
    let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] = state;
    for (round, constant) in ROUND_CONSTANTS.into_iter().enumerate() {
        if round >= 16 {
            let (early, late) = (words[(round + 1) % 16], words[(round + 14) % 16]);
            words[round % 16] = words[round % 16]
                + words[(round + 9) % 16]
                + (rotate(early, 7) ^ rotate(early, 18) ^ (early >> 3))
                + (rotate(late, 17) ^ rotate(late, 19) ^ (late >> 10));
        }
        let first = (h + words[round % 16] + constant)
            + ((rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25)) + (g ^ (e & (f ^ g))));
        let second = (rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22)) + ((a & b) | (c & (a | b)));
        [a, b, c, d, e, f, g, h] = [first + second, a, b, c, d + first, e, f, g];
    }
    for (sum, word) in state.iter_mut().zip([a, b, c, d, e, f, g, h]) {
        *sum += word;
    }
    state
}

#[inline(always)]
fn rotate<S: Simd>(words: u32x16<S>, bits: u32) -> u32x16<S> {
    (words >> bits) | (words << (32 - bits))
}

#[inline(always)]
fn splat<S: Simd, const N: usize>(simd: S, words: [u32; N]) -> [u32x16<S>; N] {
    let mut vectors = [u32x16::splat(simd, 0); N];
    for (vector, word) in vectors.iter_mut().zip(words) {
        *vector = u32x16::splat(simd, word);
    }
    vectors
}

#[inline(always)]
fn padding_words(len: usize) -> [u32; 16] {
    let mut words = [0; 16];
    (words[len % 64 / 4], words[15]) = (1 << 31, 8 * len as u32);
    words
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};

    use super::*;
    use crate::hashing::sha256d;

    #[test]
    fn both_ways_agree_with_the_library_on_any_processor() {
        for pairs in 0..70u32 {
            let mut nodes =
                Vec::from_iter((0..2 * pairs).map(|at| sha256d(&[&(at * pairs).to_le_bytes()])));
            let expected =
                Vec::from_iter(nodes.chunks(2).map(|pair| sha256d(&[&pair[0], &pair[1]])));
            let mut others = nodes.clone();
            interleaved(&mut nodes);
            dispatch!(Level::new(), simd => in_vectors(simd, &mut others));
            assert!(nodes == expected && others == expected, "{pairs} pairs");
        }
    }
}
