//! One level of a merkle tree, sixteen nodes at a time.

use fearless_simd::prelude::*;

use crate::lanes::sha256::{START, again, compress, padding_words};
use crate::lanes::{LANES, load, splat, store};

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

#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
#[inline(always)]
fn in_vectors<S: Simd>(simd: S, nodes: &mut Vec<[u8; 32]>) {
    let pairs = nodes.len() / 2;
    for first in (0..pairs).step_by(LANES) {
        let (count, blocks) = (LANES.min(pairs - first), nodes.as_flattened().as_chunks().0);
        let block = load(simd, |lane| &blocks[first + lane.min(count - 1)]);
        let once = compress(compress(splat(simd, START), block), splat(simd, padding_words(64)));
        nodes[first..first + count].copy_from_slice(&store(again(simd, once))[..count]);
    }
    nodes.truncate(pairs);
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
