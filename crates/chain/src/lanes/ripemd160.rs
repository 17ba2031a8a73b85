//! RIPEMD-160 in vectors, for messages of 32 bytes. The tables are those of Dobbertin, Bosselaers and Preneel (1996).

use fearless_simd::prelude::*;
use fearless_simd::u32x16;

use super::{rotate, splat};

const START: [u32; 5] = [0x6745_2301, 0xefcd_ab89, 0x98ba_dcfe, 0x1032_5476, 0xc3d2_e1f0];
/// By line, left and then right, and by round.
const CONSTANTS: [[u32; 5]; 2] = [
    [0, 0x5a82_7999, 0x6ed9_eba1, 0x8f1b_bcdc, 0xa953_fd4e],
    [0x50a2_8be6, 0x5c4d_d124, 0x6d70_3ef3, 0x7a6d_76e9, 0],
];
/// Each round reads the words in the order of the last, put through this.
const PERMUTATION: [usize; 16] = [7, 4, 13, 1, 10, 6, 15, 3, 12, 0, 9, 5, 2, 14, 11, 8];
/// By round and by word.
const SHIFTS: [[u32; 16]; 5] = [
    [11, 14, 15, 12, 5, 8, 7, 9, 11, 13, 14, 15, 6, 7, 9, 8],
    [12, 13, 11, 15, 6, 9, 9, 7, 12, 15, 11, 13, 7, 8, 7, 7],
    [13, 15, 14, 11, 7, 7, 6, 8, 13, 14, 13, 12, 5, 5, 6, 9],
    [14, 11, 12, 14, 8, 6, 5, 5, 15, 12, 15, 14, 9, 9, 8, 6],
    [15, 12, 13, 13, 9, 5, 8, 6, 14, 11, 12, 11, 8, 6, 5, 5],
];
/// By line, round and step, the word that is read.
const ORDER: [[[usize; 16]; 5]; 2] = {
    let (mut order, mut at) = ([[[0; 16]; 5]; 2], 0);
    while at < 2 * 80 {
        let (line, round, step) = (at / 80, at / 16 % 5, at % 16);
        order[line][round][step] = match (line, round) {
            (0, 0) => step,
            (_, 0) => (9 * step + 5) % 16,
            _ => PERMUTATION[order[line][round - 1][step]],
        };
        at += 1;
    }
    order
};

type Line<S> = [u32x16<S>; 5];

/// The hash of each lane's SHA-256, with three zeros after it. Both are in big-endian words.
#[inline(always)]
pub(super) fn of_sha256<S: Simd>(simd: S, digest: [u32x16<S>; 8]) -> [u32x16<S>; 8] {
    let mut words = splat(simd, [0, 0, 0, 0, 0, 0, 0, 0, 0x80, 0, 0, 0, 0, 0, 256, 0]);
    for (word, big) in words.iter_mut().zip(digest) {
        *word = simd.swap_bytes_u32x16(big);
    }
    let start = splat(simd, START);
    let lines = round::<S, 1>(round::<S, 0>([start; 2], &words), &words);
    let [left, right] = round::<S, 4>(round::<S, 3>(round::<S, 2>(lines, &words), &words), &words);
    let mut hash = splat(simd, [0; 8]);
    for (at, word) in hash[..5].iter_mut().enumerate() {
        let sum = start[(at + 1) % 5] + left[(at + 2) % 5] + right[(at + 3) % 5];
        *word = simd.swap_bytes_u32x16(sum);
    }
    hash
}

#[inline(always)]
fn round<S: Simd, const ROUND: usize>(
    lines: [Line<S>; 2],
    words: &[u32x16<S>; 16],
) -> [Line<S>; 2] {
    let [mut left, mut right] = lines;
    for at in 0..16 {
        left = step(left, words, (0, ROUND, at));
        right = step(right, words, (1, ROUND, at));
    }
    [left, right]
}

#[inline(always)]
fn step<S: Simd>(
    [a, b, c, d, e]: Line<S>,
    words: &[u32x16<S>; 16],
    (line, round, at): (usize, usize, usize),
) -> Line<S> {
    let mixed = match if line == 0 { round } else { 4 - round } {
        0 => b ^ c ^ d,
        1 => (b & c) | (!b & d),
        2 => (b | !c) ^ d,
        3 => (b & d) | (c & !d),
        _ => b ^ (c | !d),
    };
    let word = ORDER[line][round][at];
    let sum = a + words[word] + CONSTANTS[line][round] + mixed;
    [e, rotate(sum, 32 - SHIFTS[round][word]) + e, b, rotate(c, 32 - 10), d]
}
