//! Packages, single transactions, the minimum feerate and version 3 (rules 1 to 3).

use ferro_chain::Script;
use ferro_pool::MemberOutcome;

use super::*;

#[test]
fn a_package_must_be_small_distinct_consistent_and_connected() {
    let mut rig = Rig::new();
    let long = chain_from(coin(0), 65, 500);
    rig.refuse(Reason::PackageTooManyTransactions, &refs(&long));
    let big = spend([coin(0)]).pad(60_000).outputs(2).build();
    let bigger = spend([Utxo::of(&big, 0)]).pad(41_000).fee_sat(900_000).build();
    rig.refuse(Reason::PackageTooLarge, &[&big, &bigger]);
    rig.refuse(Reason::PackageContainsDuplicates, &[&long[0], &long[0]]);
    rig.refuse(Reason::ConflictInPackage, &[&long[0], &big]);
    rig.refuse(Reason::PackageNotConnected, &[&long[0], &long[2]]);
    rig.refuse(Reason::PackageNotConnected, &[]);
    rig.accept(&long[..64].iter().rev().collect::<Vec<_>>());
}

#[test]
fn pooled_and_confirmed_members_are_skipped() {
    let mut rig = Rig::new();
    // No pool would take this one, but it is confirmed.
    let root = spend([coin(0)]).outputs(2).pay(1, Script::faucet()).build();
    let [left, right] = [0, 1].map(|vout| pay([Utxo::of(&root, vout)], 500));
    let leaf = pay([Utxo::of(&left, 0)], 500);
    rig.mine(&[&root]);
    rig.accept(&[&left]);
    let accepted = rig.accept(&[&leaf, &root, &right, &left]);
    let standings: Vec<_> = accepted.members.iter().map(|member| member.standing).collect();
    assert_eq!(
        standings,
        [
            MemberOutcome::Added,
            MemberOutcome::Confirmed,
            MemberOutcome::Added,
            MemberOutcome::Pooled
        ]
    );
    assert!(!rig.accept(&[&left, &leaf]).has_added());
}

#[test]
fn each_transaction_must_be_valid() {
    let mut rig = Rig::new();
    let good = || spend([coin(0)]).fee_sat(200_000);
    rig.refuse(Reason::Version, &[&good().version(4).build()]);
    rig.refuse(Reason::TxSize, &[&good().pad(102_000).build()]);
    rig.refuse(Reason::NonFinal, &[&good().lock_time(1).build()]);
    rig.refuse(Reason::NonBip68Final, &[&good().sequence(2).build()]);
    rig.refuse(Reason::ScriptFailed, &[&good().bad_signature().build()]);
    rig.refuse(Reason::DuplicateInput, &[&pay([coin(0), coin(0)], 500)]);
    let inflated = Utxo { value_sat: 2 * coin(0).value_sat, ..coin(0) };
    rig.refuse(Reason::InputsBelowOutputs, &[&pay([inflated], 500)]);

    let unknown = Utxo::of(&good().build(), 0);
    let orphan = pay([coin(1), unknown.clone()], 500);
    let refusal = rig.refuse(Reason::MissingInputs, &[&orphan]);
    assert_eq!(
        (refusal.culprit, refusal.missing),
        (Some(orphan.txid()), [unknown.outpoint].into())
    );
}

#[test]
fn keyed_dust_needs_a_parent_without_a_fee_and_a_child_that_spends_it() {
    let mut rig = Rig::new();
    let dusty = spend([coin(0)]).pay(0, Script::faucet_taproot());
    let parent = dusty.clone().build();
    let child = |vout, fee_sat| pay([Utxo::of(&parent, vout), coin(1)], fee_sat);
    rig.refuse(Reason::Dust, &[&dusty.clone().fee_sat(1).build()]);
    rig.refuse(Reason::Dust, &[&dusty.anchor().build()]);
    assert_eq!(rig.refuse(Reason::MinRelayFee, &[&parent]).shortfall_sat, None);
    rig.refuse(Reason::MissingEphemeralSpends, &[&parent, &child(0, 5_000)]);
    rig.accept(&[&parent, &child(1, 5_000)]);
    rig.refuse(Reason::MissingEphemeralSpends, &[&child(0, 9_000)]);
    rig.mine(&[&parent]);
    rig.accept(&[&child(0, 9_000)]);
}

#[test]
fn only_a_transaction_of_just_64_bytes_is_too_small() {
    let mut rig = Rig::new();
    let with_data =
        |index, data: &[u8]| spend([coin(index)]).outputs(0).pay(0, Script::new(data)).build();
    rig.refuse(Reason::TxSizeSmall, &[&with_data(0, b"\x6a\x02ok")]);
    rig.accept(&[&with_data(0, b"\x6a\x01k")]);
    rig.accept(&[&with_data(1, b"\x6a\x03yes")]);
}

#[test]
fn a_long_key_in_a_witness_is_refused_and_a_script_of_its_length_is_not() {
    let key = bitcoin::secp256k1::PublicKey::from_slice(&ferro_chain::FAUCET_KEY).unwrap();
    let long = key.serialize_uncompressed();
    let hybrid = [&[6], &long[1..]].concat();
    let script = [4; 65];
    for (last, output, is_key) in [
        (&long[..], Script::p2wpkh(&long), true),
        (&hybrid, Script::p2wpkh(&hybrid), true),
        (&script, Script::p2wsh(&script), false),
    ] {
        let mut rig = Rig::new();
        let funding = spend([coin(0)]).script(output).build();
        rig.mine(&[&funding]);
        let mut tx = pay([Utxo::of(&funding, 0)], 1_000).to_bitcoin();
        let txid = tx.compute_txid();
        let proof = ferro_chain::hashing::sha256(&[last, txid.as_ref(), &[0; 4]]);
        tx.input[0].witness = [&[&[0][..], &proof].concat()[..], last][..].into();
        let tx = ferro_chain::Tx::try_from(&tx).unwrap();
        if is_key {
            rig.refuse(Reason::ScriptFailed, &[&tx]);
        } else {
            rig.accept(&[&tx]);
        }
    }
}

#[test]
fn dust_is_refused_but_for_data_and_one_anchor() {
    let mut rig = Rig::new();
    let tx = |index| spend([coin(index)]).fee_sat(5_000);
    rig.refuse(Reason::Dust, &[&tx(0).pay(293, Script::faucet()).build()]);
    rig.refuse(Reason::Dust, &[&tx(0).anchor().anchor().build()]);
    rig.accept(&[&tx(0).pay(294, Script::faucet()).anchor().pad(2_000).build()]);
    rig.accept(&[&tx(1).pay(240, Script::anchor()).anchor().build()]);
}

#[test]
fn a_bad_signature_gets_no_quote_and_is_never_accepted() {
    let mut rig = Rig::new();
    let forged = |fee_sat| [spend([coin(0)]).fee_sat(fee_sat).bad_signature().build()];
    rig.refuse(Reason::ScriptFailed, &refs(&forged(0)));
    let mut from_peer = |txs: [Tx; 1]| rig.pool.submit(&txs, &rig.chain, Options::default());
    assert_eq!(from_peer(forged(0)).unwrap_err().reason, Reason::MinRelayFee);
    assert_eq!(from_peer(forged(500)).unwrap_err().reason, Reason::ScriptFailed);
}

#[test]
fn a_dry_run_can_withhold_some_of_the_fee() {
    let mut rig = Rig::new();
    let tx = [pay([coin(0)], 300)];
    let spare_sat = 300 - u64::from(tx[0].vsize());
    let mut test =
        |withheld_sat| rig.pool.test(&tx, &rig.chain, Options { withheld_sat, ..QUOTED });
    assert!(test(spare_sat).is_ok());
    assert_eq!(test(spare_sat + 1).unwrap_err().reason, Reason::MinRelayFee);
}

#[test]
fn a_child_pays_for_its_parents_and_a_parent_never_for_a_child() {
    let mut rig = Rig::new();
    let [a, b] = [0, 1].map(|index| pay([coin(index)], 0));
    rig.refuse(Reason::MinRelayFee, &[&a]);
    let child = spend([Utxo::of(&a, 0), Utxo::of(&b, 0)]);
    let (child, paid_sat) = rig.haggle(Reason::MinRelayFee, &[&a, &b], &child, 0);
    assert_eq!(paid_sat, u64::from(a.vsize() + b.vsize() + child.vsize()));

    let rich = pay([coin(2)], 50_000);
    let idle = spend([Utxo::of(&rich, 0)]);
    let (idle, paid_sat) = rig.haggle(Reason::MinRelayFee, &[&rich], &idle, 0);
    assert_eq!(paid_sat, u64::from(idle.vsize()));
}

#[test]
fn two_children_may_share_the_cost_but_get_no_quote() {
    let mut rig = Rig::new();
    let parent = spend([coin(0)]).outputs(2).build();
    let children = |fee_sat| [0, 1].map(|vout| pay([Utxo::of(&parent, vout)], fee_sat));
    let [left, right] = children(150);
    assert_eq!(rig.refuse(Reason::MinRelayFee, &[&parent, &left, &right]).shortfall_sat, None);
    let [left, right] = children(190);
    rig.refuse(Reason::MinRelayFee, &[&parent, &left]);
    let accepted = rig.accept(&[&parent, &left, &right]);
    assert!(accepted.members.iter().all(|member| member.chunk_mates.len() == 3));
}

#[test]
fn version_3_is_one_parent_and_one_small_child() {
    let mut rig = Rig::new();
    let parent = commitment(0);
    let child = anchor_child(&parent, 1).fee_sat(9_000);
    let v3 = |input| spend([input]).version(3).fee_sat(20_000);
    let mut violates = |txs: &[&Tx]| drop(rig.refuse(Reason::TrucViolation, txs));

    violates(&[&v3(coin(0)).pad(10_000).build()]);
    violates(&[&parent, &child.clone().pad(1_000).build()]);
    violates(&[&parent, &child.clone().version(2).build()]);
    violates(&[&parent, &child.build(), &v3(Utxo::of(&parent, 0)).build()]);
    violates(&[&parent, &child.build(), &v3(Utxo::of(&child.build(), 0)).build()]);
    let (old, other) = (pay([coin(2)], 500), commitment(3));
    violates(&[&old, &v3(Utxo::of(&old, 0)).build()]);
    let both = spend([Utxo::of(&parent, 0), Utxo::of(&other, 0)]).version(3).fee_sat(9_000);
    violates(&[&parent, &other, &both.build()]);

    rig.accept(&[&parent, &child.build()]);
    rig.refuse(Reason::TrucViolation, &[&v3(Utxo::of(&child.build(), 0)).build()]);
}
