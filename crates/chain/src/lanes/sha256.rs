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

/// FIPS 180-4, section 6.2.2.
#[inline(always)]
pub(crate) fn compress<S: Simd>(
    mut state: [u32x16<S>; 8],
    mut words: [u32x16<S>; 16],
) -> [u32x16<S>; 8] {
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

/// The hash of each lane's hash.
#[inline(always)]
pub(crate) fn again<S: Simd>(simd: S, once: [u32x16<S>; 8]) -> [u32x16<S>; 8] {
    let mut block = splat(simd, padding_words(32));
    block[..8].copy_from_slice(&once);
    compress(splat(simd, START), block)
}

/// The last block of a message of `len` bytes, without those bytes.
#[inline(always)]
pub(crate) fn padding_words(len: usize) -> [u32; 16] {
    let mut words = [0; 16];
    (words[len % 64 / 4], words[15]) = (1 << 31, 8 * len as u32);
    words
}
