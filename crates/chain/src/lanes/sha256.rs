//! SHA-256 in vectors.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;

use super::{rotate, splat};

pub(crate) const START: [u32; 8] = [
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

/// What each round adds for the block of padding after a message of 64 bytes.
const AFTER_64_BYTES: [u32; 64] = {
    let (mut words, mut at) = ([0_u32; 64], 16);
    (words[0], words[15]) = (1 << 31, 512);
    while at < 64 {
        let (early, late) = (words[at - 15], words[at - 2]);
        words[at] = (words[at - 16].wrapping_add(words[at - 7]))
            .wrapping_add(early.rotate_right(7) ^ early.rotate_right(18) ^ (early >> 3))
            .wrapping_add(late.rotate_right(17) ^ late.rotate_right(19) ^ (late >> 10));
        at += 1;
    }
    while at > 0 {
        at -= 1;
        words[at] = words[at].wrapping_add(ROUND_CONSTANTS[at]);
    }
    words
};

type State<S> = [u32x16<S>; 8];

/// FIPS 180-4, section 6.2.2.
#[inline(always)]
pub(crate) fn compress<S: Simd>(before: State<S>, mut words: [u32x16<S>; 16]) -> State<S> {
    let mut state = before;
    sixteen!(at => state = round(state, words[at] + ROUND_CONSTANTS[at]));
    for constants in &ROUND_CONSTANTS.as_chunks::<16>().0[1..] {
        sixteen!(at => {
            let (early, late) = (words[(at + 1) % 16], words[(at + 14) % 16]);
            words[at] = words[at]
                + words[(at + 9) % 16]
                + (rotate(early, 7) ^ rotate(early, 18) ^ (early >> 3))
                + (rotate(late, 17) ^ rotate(late, 19) ^ (late >> 10));
            state = round(state, words[at] + constants[at]);
        });
    }
    sum(before, state)
}

/// The hash of a message that is just this block.
#[inline(always)]
pub(crate) fn of_block<S: Simd>(simd: S, block: [u32x16<S>; 16]) -> State<S> {
    let before = compress(splat(simd, START), block);
    let mut state = before;
    for added in AFTER_64_BYTES.as_chunks::<16>().0 {
        sixteen!(at => state = round(state, u32x16::splat(simd, added[at])));
    }
    sum(before, state)
}

/// The hash of each lane's hash.
#[inline(always)]
pub(crate) fn again<S: Simd>(simd: S, once: State<S>) -> State<S> {
    let mut block = splat(simd, [0, 0, 0, 0, 0, 0, 0, 0, 1 << 31, 0, 0, 0, 0, 0, 0, 256]);
    block[..8].copy_from_slice(&once);
    compress(splat(simd, START), block)
}

#[inline(always)]
fn round<S: Simd>([a, b, c, d, e, f, g, h]: State<S>, added: u32x16<S>) -> State<S> {
    let first =
        (h + added) + ((rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25)) + (g ^ (e & (f ^ g))));
    let second = (rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22)) + (b ^ ((a ^ b) & (b ^ c)));
    [first + second, a, b, c, d + first, e, f, g]
}

#[inline(always)]
fn sum<S: Simd>(mut state: State<S>, other: State<S>) -> State<S> {
    for (sum, word) in state.iter_mut().zip(other) {
        *sum += word;
    }
    state
}
