//! Every way into the pool keeps the same policy, and nobody is blamed for breaking it.

use ferro_chain::Script;

use super::*;

fn long_key() -> [u8; 65] {
    let key = bitcoin::secp256k1::PublicKey::from_slice(&ferro_chain::FAUCET_KEY).unwrap();
    key.serialize_uncompressed()
}

fn with_witness(tx: &Tx, items: &[&[u8]]) -> Tx {
    let mut tx = tx.to_bitcoin();
    tx.input[0].witness = items.into();
    Tx::try_from(&tx).unwrap()
}

/// A funding, and witnesses that a block could hold for its spend, the heaviest first.
fn families() -> [(Tx, [Tx; 2]); 2] {
    let long = long_key();
    [Script::p2wsh(&long), Script::p2wpkh(&long)].map(|script| {
        let is_script = script == Script::p2wsh(&long);
        let funding = spend([coin(0)]).script(script).fee_sat(1_000).build();
        let tx = pay([Utxo::of(&funding, 0)], 2_000);
        let proof = ferro_chain::hashing::sha256(&[&long, tx.txid().as_ref(), &[0; 4]]);
        let signature = [&[0][..], &proof].concat();
        let heavy = match is_script {
            true => with_witness(&tx, &[&[0; 100], &signature, &long]),
            false => with_witness(&tx, &[&[&signature[..], &[0; 100]].concat(), &long]),
        };
        (funding, [heavy, with_witness(&tx, &[&signature, &long])])
    })
}

#[test]
fn a_fresh_pool_takes_whatever_witness_a_swap_or_a_reorganization_has_let_in() {
    let mut swapped = 0;
    for (funding, [heavy, light]) in families() {
        let child = pay([Utxo::of(&light, 0)], 5_000);
        for way in ["paid", "unpaid", "returned"] {
            let mut rig = Rig::new();
            rig.mine(&[&funding, if way == "returned" { &light } else { &heavy }]);
            rig.reorganize(1, &[&[], &[]]);
            let package = owned(&[&light, &child][..if way == "paid" { 2 } else { 1 }]);
            let options = Options { swaps_unpaid: way == "unpaid", ..QUOTED };
            _ = rig.pool.submit(&package, &rig.chain, options);
            let is_taken_afresh = Rig::new().submit(&[&funding, &light]).is_ok();
            assert_eq!(rig.holds(&light), is_taken_afresh, "{way}");
            let sent = rig.pool.sendable(&owned(&[&light]), true, &rig.chain);
            assert_eq!(sent.contains(&light), is_taken_afresh, "{way}");
            swapped += usize::from(is_taken_afresh);
        }
    }
    assert_eq!(swapped, 3, "a script may be any bytes, and a key may not");
}

#[test]
fn a_refusal_says_whether_a_block_could_hold_the_transaction() {
    let [_, (funding, [_, long_keyed])] = families();
    let mut rig = Rig::new();
    rig.mine(&[&funding]);
    let tx = spend([coin(1)]).fee_sat(500_000);
    for (reason, tx, is_policy) in [
        (Reason::ScriptFailed, long_keyed, true),
        (Reason::Dust, tx.clone().pay(1, Script::faucet()).build(), true),
        (Reason::TxSize, tx.clone().pad(100_000).build(), true),
        (Reason::ScriptFailed, tx.bad_signature().build(), false),
    ] {
        assert_eq!(rig.refuse(reason, &[&tx]).is_policy, is_policy, "{reason}");
    }
}

#[test]
fn a_confirmed_transaction_with_dust_is_sendable_if_it_keeps_the_policy() {
    let dusty =
        |index, fee_sat| spend([coin(index)]).fee_sat(fee_sat).pay(0, Script::faucet()).build();
    let (mut rig, txs) = (Rig::new(), [dusty(0, 0), dusty(1, 1_000)]);
    rig.mine(&refs(&txs));
    assert_eq!(rig.pool.sendable(&txs, true, &rig.chain), txs[..1]);
}

#[test]
fn only_a_new_call_may_not_end_in_a_small_number() {
    let hash = <bitcoin::hashes::hash160::Hash as bitcoin::hashes::Hash>::hash(&[]);
    let p2sh = Script::new(&[&[0xa9, 0x14], &hash[..], &[0x87]].concat());
    let funding = spend([coin(0)]).script(p2sh).fee_sat(1_000).build();
    let mut tx = pay([Utxo::of(&funding, 0)], 2_000).to_bitcoin();
    (tx.input[0].script_sig, tx.input[0].witness) = (vec![0x51].into(), Default::default());
    let (mut rig, tx) = (Rig::new(), Tx::try_from(&tx).unwrap());
    rig.mine(&[&funding]);
    let txs = [tx];
    let refusal = rig.pool.submit(&txs, &rig.chain, Options { is_new_call: true, ..QUOTED });
    assert!(refusal.is_err_and(|it| it.reason == Reason::ScriptFailed && it.is_policy));
    assert_eq!(rig.pool.sendable(&txs, true, &rig.chain), txs);
    let check = rig.pool.signature_check(&txs, &rig.chain).unwrap();
    rig.pool.note_verified(&check.run());
    rig.pool.submit(&txs, &rig.chain, Options::default()).unwrap();
}
