//! A trial: ECDSA signatures checked together by a library's multi-multiplication, beside libsecp256k1's single check.
//!
//! With each signature's point R, the sum of a·(z/s·G + r/s·P − R) is zero for random weights a.

use ark_ec::{AffineRepr, VariableBaseMSM};
use ark_ff::{BigInteger, PrimeField, Zero};
use ark_secp256k1::{Affine, Fq, Fr, Projective};
use cpu_time::ThreadTime;
use k256::elliptic_curve::ops::LinearCombinationExt;
use secp256k1::{Message, PublicKey, Secp256k1, SecretKey, ecdsa::Signature};

struct Signed {
    digest: [u8; 32],
    signature: [u8; 64],
    key: [u8; 33],
    /// The y coordinates of R and of the key.
    hints: [[u8; 32]; 2],
}

fn point(x: &[u8], is_odd: bool) -> [u8; 65] {
    let compressed = [&[2 + u8::from(is_odd)], x].concat();
    PublicKey::from_slice(&compressed).unwrap().serialize_uncompressed()
}

fn number<F: PrimeField<BigInt = ark_ff::BigInt<4>>>(bytes: &[u8]) -> Option<F> {
    let limb = |at: usize| u64::from_be_bytes(bytes[24 - 8 * at..][..8].try_into().unwrap());
    F::from_bigint(ark_ff::BigInt(std::array::from_fn(limb)))
}

fn on_curve(x: &[u8], y: &[u8]) -> Option<Affine> {
    Some(Affine::new_unchecked(number::<Fq>(x)?, number::<Fq>(y)?)).filter(Affine::is_on_curve)
}

/// With short hints, only the parity of each y is used, and libsecp256k1 finds the rest.
fn together(batch: &[Signed], are_hints_long: bool) -> Option<()> {
    let mut inverses: Vec<Fr> = batch.iter().map(|it| number(&it.signature[32..])).collect::<Option<_>>()?;
    ark_ff::batch_inversion(&mut inverses);
    let (mut points, mut scalars, mut of_generator) = (Vec::new(), Vec::new(), Fr::zero());
    for (signed, inverse) in batch.iter().zip(inverses) {
        let [r, key] = [(&signed.signature[..32], 0), (&signed.key[1..], 1)].map(|(x, at)| match are_hints_long {
            true => on_curve(x, &signed.hints[at]),
            false => on_curve(x, &point(x, signed.hints[at][31] & 1 == 1)[33..]),
        });
        let key = key.filter(|key| key.y.into_bigint().is_odd() == (signed.key[0] == 3))?;
        let weight = Fr::from(rand::random::<u128>());
        of_generator += weight * inverse * number::<Fr>(&signed.digest)?;
        points.extend([key, -r?]);
        scalars.extend([weight * inverse * number::<Fr>(&signed.signature[..32])?, weight]);
    }
    points.push(Affine::generator());
    scalars.push(of_generator);
    Projective::msm(&points, &scalars).ok()?.is_zero().then_some(())
}

fn main() {
    let context = Secp256k1::new();
    let sign = |_| {
        let (secret, digest) = (SecretKey::from_slice(&rand::random::<[u8; 32]>()).unwrap(), rand::random());
        let (id, signature) = context.sign_ecdsa_recoverable(&Message::from_digest(digest), &secret).serialize_compact();
        let key = secret.public_key(&context);
        let points = [point(&signature[..32], id.to_i32() & 1 == 1), key.serialize_uncompressed()];
        Signed { digest, signature, key: key.serialize(), hints: points.map(|it| it[33..].try_into().unwrap()) }
    };
    let mut all: Vec<Signed> = (0..2_048).map(sign).collect();
    let time = |name: &str, work: &dyn Fn()| {
        let start = ThreadTime::now();
        work();
        print!("{name} {:.1}  ", start.elapsed().as_secs_f64() * 1e6 / 2_048.0);
    };
    let term = |it: &Signed| (k256::PublicKey::from_sec1_bytes(&it.key).unwrap().to_projective(), *k256::NonZeroScalar::try_from(&it.digest[..]).unwrap());
    let terms = Vec::from_iter(all.iter().chain(&all).map(term));
    for _ in 0..5 {
        time("alone", &|| {
            for it in &all {
                let (signature, key) = (Signature::from_compact(&it.signature).unwrap(), PublicKey::from_slice(&it.key).unwrap());
                context.verify_ecdsa(&Message::from_digest(it.digest), &signature, &key).unwrap();
            }
        });
        for (name, are_hints_long) in [("long", true), ("short", false)] {
            for len in [16, 64, 256, 1_024] {
                time(&format!("{name}/{len}"), &|| all.chunks(len).for_each(|it| together(it, are_hints_long).unwrap()));
            }
        }
        time("k256/256", &|| terms.chunks(512).for_each(|it| _ = std::hint::black_box(k256::ProjectivePoint::lincomb_ext(it))));
        println!();
    }
    all[7].digest[20] ^= 1;
    assert!(together(&all[..64], true).is_none(), "a forgery fails its batch");
}
