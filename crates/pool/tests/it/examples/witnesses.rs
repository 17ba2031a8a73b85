//! Witness swap (rule 9).

use ferro_pool::{MemberOutcome, Replacement, Sender};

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
    assert_eq!(rig.accept(&[&light]).members[0].standing, MemberOutcome::OtherWtxid(heavy.wtxid()));

    let child = |fee_sat| pay([Utxo::of(&light, 1)], fee_sat);
    let bytes = u64::from(light.size() + child(0).size());
    let short = rig.pool.test(&[light.clone(), child(bytes - 1)], &rig.chain, QUOTED).unwrap();
    assert_eq!(short.members[0].standing, MemberOutcome::OtherWtxid(heavy.wtxid()));
    assert_eq!(short.replacement, None);

    let accepted = rig.accept(&[&light, &child(bytes)]);
    assert_eq!(accepted.members[0].standing, MemberOutcome::Swapped);
    assert_eq!(accepted.replacement, Some(Replacement { fee_gain_sat: bytes, bytes }));
    rig.assert_holds_only(&[&light, &other, &child(bytes)]);
}

#[test]
fn an_unpaid_swap_takes_only_a_valid_lighter_witness_and_is_no_replacement() {
    let mut rig = Rig::new();
    let (light, heavy) = twins(3_000, 8_000);
    let other = pay([Utxo::of(&heavy, 0)], 500);
    rig.accept(&[&heavy, &other]);
    let forged = spend([coin(0)]).outputs(2).fee_sat(3_000).bad_signature().build();
    for (twin, kept) in [(&forged, &heavy), (&light, &light), (&heavy, &light)] {
        let options = Options { swaps_unpaid: true, ..QUOTED };
        let accepted = rig.pool.submit(&owned(&[twin]), &rig.chain, options).unwrap();
        assert!(!accepted.has_added() && accepted.replacement.is_none());
        rig.settle();
        rig.assert_holds_only(&[kept, &other]);
    }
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

/// The package touches over 2,000 pooled transactions, and the drain leaves far fewer.
#[test]
fn a_drain_lets_in_no_witness_that_the_verdict_left_out() {
    let mut rig = Rig::with(|limits| limits.max_vbytes = 300_000);
    rig.pool = Pool::new(rig.pool.limits().clone(), Arc::new(StandInVerifier::new(128)), 1);
    let twin = spend([coin(0)]).fee_sat(50_000);
    let (pooled, forged) = (twin.clone().witness_pad(100).build(), twin.bad_signature().build());
    let mut txs = vec![pooled.clone()];
    for at in 0..32 {
        let root = spend([coin(100 + at)]).outputs(63).fee_sat(40_000).build();
        txs.extend([root.clone(), pay([Utxo::of(&root, 0), coin(200 + at)], 2_000)]);
        txs.extend((1..63).map(|vout| pay([Utxo::of(&root, vout)], 120)));
    }
    txs.extend([pay([coin(1)], 2_000), spend([coin(1)]).pad(99_000).fee_sat(2_000_000).build()]);
    let verified = Options { skip_signatures: true, ..Options::default() };
    txs.chunks(1).for_each(|tx| _ = rig.pool.submit(tx, &rig.chain, verified).unwrap());

    let coins = [Utxo::of(&pooled, 0)].into_iter().chain((200..232).map(coin));
    let child = TxBuilder::new(coins).pad(30_000).fee_sat(2_000_000).build();
    let check = rig.pool.signature_check(std::slice::from_ref(&child), &rig.chain);
    rig.pool.note_verified(&check.unwrap().run());
    let from_peer = Options { sender: Sender::Peer { quote_ops: 0 }, ..Options::default() };
    let package = [forged, child.clone()];
    let refusal = rig.pool.submit(&package, &rig.chain, from_peer).unwrap_err();
    assert!(refusal.reason == Reason::Unverified && rig.pool.len() > 2_000);
    let check = rig.pool.signature_check_for(&refusal, &package, &rig.chain);
    rig.pool.note_verified(&check.unwrap().run());
    rig.pool.submit(&package, &rig.chain, from_peer).unwrap();
    assert!(rig.pool.len() < 2_000, "it was drained");
    assert!(rig.holds(&pooled) && rig.holds(&child));
    rig.settle();
}

#[test]
fn only_what_no_peer_could_blame_is_sendable() {
    let mut rig = Rig::new();
    let payment = |index| spend([coin(index)]).fee_sat(1_000);
    let forged = |index| payment(index).bad_signature().build();
    let (pooled, sound) = (payment(0).build(), payment(1).build());
    rig.accept(&[&pooled]);
    let child = pay([Utxo::of(&forged(2), 0)], 1_000);
    let orphan = pay([Utxo::of(&payment(3).build(), 0)], 1_000);
    let unverified = payment(4).ecdsa().build();
    let oversized = payment(5).pad(100_000).build();

    let txs = [&forged(0), &sound, &forged(2), &child, &orphan, &unverified, &oversized];
    assert_eq!(rig.pool.sendable(&owned(&txs), false, &rig.chain), [pooled, sound, child]);
    let txs = [orphan, unverified, oversized];
    assert_eq!(rig.pool.sendable(&txs, true, &rig.chain), txs[..2]);
}

#[test]
fn a_peer_s_package_gets_a_wallet_s_verdict_however_much_it_touches() {
    let mut rig = Rig::new();
    let (light, heavy) = twins(0, 200_000);
    let mut txs = vec![vec![heavy.clone(), pay([Utxo::of(&heavy, 0), coin(1)], 60_000)]];
    for at in 0..32 {
        let root = spend([coin(100 + at)]).outputs(63).fee_sat(40_000).build();
        let others = (1..63).map(|vout| pay([Utxo::of(&root, vout)], 500));
        let rival = pay([Utxo::of(&root, 0), coin(200 + at)], 200);
        txs.push(others.chain([rival, root.clone()]).collect());
    }
    txs.iter().for_each(|txs| _ = rig.pool.submit(txs, &rig.chain, QUOTED).unwrap());
    rig.mine(&[&pay([coin(1)], 0)]);

    // It pays for its parent's light witness, and not for the heavy one.
    let coins = [Utxo::of(&light, 1)].into_iter().chain((200..232).map(coin));
    let package = [light, TxBuilder::new(coins).fee_sat(20_000).build()];
    rig.pool.test(&package, &rig.chain, QUOTED).expect("a wallet's node takes it");
    let from_peer = Options { sender: Sender::Peer { quote_ops: 0 }, ..Options::default() };
    let verdict = rig.pool.test(&package, &rig.chain, from_peer);
    assert!(verdict.is_ok(), "{verdict:?}");
}
