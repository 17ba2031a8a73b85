//! Witness swap (rule 9).

use ferro_pool::{Replacement, Standing};

use super::*;

/// The same parent, honest and with `pad` more bytes of witness.
fn twins(fee_sat: u64, pad: usize) -> (Tx, Tx) {
    let parent = spend([coin(0)]).outputs(2).fee_sat(fee_sat);
    (parent.build(), parent.witness_pad(pad).build())
}

#[test]
fn a_lighter_witness_takes_the_place_and_keeps_the_descendants() {
    let mut rig = Rig::new();
    let (light, heavy) = twins(3_000, 8_000);
    let other = pay([Utxo::of(&heavy, 0)], 500);
    rig.accept(&[&heavy, &other]);
    assert_eq!(rig.accept(&[&light]).members[0].standing, Standing::OtherWtxid(heavy.wtxid()));

    let child = |fee_sat| pay([Utxo::of(&light, 1)], fee_sat);
    let bytes = u64::from(light.size() + child(0).size());
    let short = rig.pool.test(&[light.clone(), child(bytes - 1)], &rig.chain, QUOTED).unwrap();
    assert_eq!(short.members[0].standing, Standing::OtherWtxid(heavy.wtxid()));
    assert_eq!(short.replacement, None);

    let accepted = rig.accept(&[&light, &child(bytes)]);
    assert_eq!(accepted.members[0].standing, Standing::Swapped);
    assert_eq!(accepted.replacement, Some(Replacement { fee_gain_sat: bytes, bytes }));
    rig.assert_holds_only(&[&light, &other, &child(bytes)]);
}

#[test]
fn a_heavier_or_invalid_witness_never_does() {
    let mut rig = Rig::new();
    let (_, pooled) = twins(3_000, 100);
    rig.accept(&[&pooled]);
    let forged = spend([coin(0)]).outputs(2).fee_sat(3_000).bad_signature().build();
    for (vout, twin) in [(0, twins(3_000, 101).1), (1, forged)] {
        let package = [twin, pay([Utxo::of(&pooled, vout)], 50_000)];
        let trusting = Options { skip_signatures: true, ..QUOTED };
        rig.pool.submit(&package, &rig.chain, trusting).unwrap();
        assert!(rig.holds(&pooled));
    }
}

#[test]
fn the_quote_is_for_the_cheaper_way() {
    for (pad, swap_is_on, is_swapped) in
        [(8_000, true, true), (40, true, false), (8_000, false, false)]
    {
        let mut rig = Rig::with(|limits| limits.defences.witness_swap = swap_is_on);
        let (light, heavy) = twins(0, pad);
        rig.accept(&[&heavy, &pay([Utxo::of(&heavy, 0), coin(1)], 5_000)]);
        rig.mine(&[&pay([coin(1)], 0)]);

        let child = spend([Utxo::of(&light, 1)]);
        let (child, paid_sat) = rig.haggle(Reason::MinRelayFee, &[&light], &child, 0);
        let by_swap = light.size() + child.size();
        let with_twin = heavy.vsize() + child.vsize();
        assert_eq!(paid_sat, u64::from(if is_swapped { by_swap } else { with_twin }));
        assert_eq!(rig.holds(&light), is_swapped);
    }
}
