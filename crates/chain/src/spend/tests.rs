use bitcoin::hex::FromHex;
use bitcoin::{Amount, Transaction};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::SpendFault::*;
use super::*;
use crate::wallet::{TxBuilder, Utxo, WITNESS_SCRIPT};
use crate::{FAUCET_KEY, Script};

/// Spends a P2WPKH, a P2WSH, an anchor and another P2WPKH.
fn mixed() -> (TxBuilder, [Coin; 4]) {
    let scripts =
        [Script::faucet(), Script::p2wsh(WITNESS_SCRIPT), Script::anchor(), Script::faucet()];
    let coins = scripts.clone().map(|script| Coin { script, ..Coin::genesis() });
    let utxos = (0..).zip(scripts).map(|(index, script)| Utxo { script, ..Utxo::genesis(index) });
    (TxBuilder::new(utxos), coins)
}

fn fault(tx: &Tx, spent: &[Coin]) -> Option<(u32, SpendFault)> {
    StandInVerifier::new(3).verify(tx, spent).err().map(|error| (error.input, error.fault))
}

fn fault_after(
    builder: TxBuilder,
    change: impl FnOnce(&mut Transaction),
) -> Option<(u32, SpendFault)> {
    let mut tx = builder.build().to_bitcoin();
    change(&mut tx);
    fault(&Tx::try_from(&tx).unwrap(), &mixed().1)
}

#[test]
fn signatures_cover_the_transaction_and_the_input() {
    for builder in [mixed().0, mixed().0.witness_pad(900), mixed().0.ecdsa()] {
        assert_eq!(fault_after(builder.clone(), |_| {}), None);
        let pay_less = |tx: &mut Transaction| tx.output[0].value -= Amount::ONE_SAT;
        assert_eq!(fault_after(builder.clone(), pay_less), Some((0, BadSignature)));
        let copy = |tx: &mut Transaction| tx.input[3].witness = tx.input[0].witness.clone();
        assert_eq!(fault_after(builder, copy), Some((3, BadSignature)));
    }
    assert_eq!(fault_after(mixed().0.bad_signature(), |_| {}), Some((0, BadSignature)));
}

#[test]
fn each_bad_witness_has_its_fault() {
    let cases: [(usize, &[&[u8]], SpendFault); 9] = [
        (0, &[], WitnessShape),
        (0, &[&[], &[], &FAUCET_KEY], WitnessShape),
        (0, &[&[0; 72], &[2; 33]], ProgramMismatch),
        (0, &[&[], &FAUCET_KEY], BadSignature),
        (0, &[&[0; 20], &FAUCET_KEY], BadSignature),
        (0, &[&[0x30; 71], &FAUCET_KEY], BadSignature),
        (1, &[], WitnessShape),
        (1, &[WITNESS_SCRIPT, &[]], ProgramMismatch),
        (2, &[&[]], WitnessShape),
    ];
    for (input, items, expected) in cases {
        let found = fault_after(mixed().0, |tx| tx.input[input].witness = items.into());
        assert_eq!(found, Some((input as u32, expected)), "{items:?}");
    }
    let with_script = fault_after(mixed().0, |tx| tx.input[0].script_sig = vec![0x51].into());
    assert_eq!(with_script, Some((0, ScriptSig)));
    let (builder, mut coins) = mixed();
    coins[2].script = Script::new(&[0x51]);
    assert_eq!(fault(&builder.build(), &coins), Some((2, UnknownScript)));
}

/// The second input of BIP 143's native P2WPKH example, which spends six coins.
#[test]
fn the_bip_143_example_verifies_at_its_amount_only() {
    let hex = "01000000000102fff7f7881a8099afa6940d42d1e7f6362bec38171ea3edf433541db4e4ad969f00\
        000000494830450221008b9d1dc26ba6a9cb62127b02742fa9d754cd3bebf337f7a55d114c8e5cdd30be0220\
        40529b194ba3f9281a99f2b1c0a19c0489bc22ede944ccf4ecbab4cc618ef3ed01eeffffffef51e1b804cc89\
        d182d279655c3aa89e815b1b309fe287d9b2b55d57b90ec68a0100000000ffffffff02202cb2060000000019\
        76a9148280b37df378db99f66f85c95a783a76ac7a6d5988ac9093510d000000001976a9143bde42dbee7e4d\
        be6a21b2d50ce2f0167faa815988ac000247304402203609e17b84f6a7d30c80bfa610b5b4542f32a8a0d544\
        7a12fb1366d7f01cc44a0220573a954c4518331561406f90300e8f3358f51928d43c212a8caed02de67eebee\
        0121025476c2e83188368da1ff3e292e7acafcdb3566bb0ad253f62fc70f07aeee635711000000";
    let tx = Tx::decode(&Vec::from_hex(hex).unwrap()).unwrap();
    let input = tx.inputs().last().unwrap();
    let verify = |value_sat| {
        let script = Script::p2wpkh(input.witness.iter().last().unwrap());
        let coin = Coin { value_sat, script, ..Coin::genesis() };
        Spend::new(&StandInVerifier::default(), &tx, &[Coin::genesis(), coin]).check(1, input)
    };
    assert_eq!((verify(600_000_000), verify(600_000_001)), (Ok(()), Err(BadSignature)));
}

/// A line of `tests/data/bip341.txt`, by its first word.
fn vectors(kind: &str) -> impl Iterator<Item = Vec<&'static str>> {
    let lines = include_str!("../../tests/data/bip341.txt").lines();
    lines.filter_map(move |line| Some(line.strip_prefix(kind)?.split_whitespace().collect()))
}

fn bytes(hex: &str) -> Vec<u8> {
    Vec::from_hex(hex).unwrap()
}

fn coin_of(script: &[u8]) -> Coin {
    Coin { script: Script::new(script), ..Coin::genesis() }
}

/// The fault of a transaction that spends one coin with this signature script and witness.
fn fault_of(script: &[u8], script_sig: &[u8], witness: &[&[u8]]) -> Option<SpendFault> {
    let mut tx = TxBuilder::new([Utxo::genesis(0)]).build().to_bitcoin();
    (tx.input[0].script_sig, tx.input[0].witness) = (script_sig.to_vec().into(), witness.into());
    fault(&Tx::try_from(&tx).unwrap(), &[coin_of(script)]).map(|(_, fault)| fault)
}

/// Seven Taproot inputs, one for each hash type, with a P2PKH (2) and a P2WPKH (5).
fn bip_341_transaction() -> (Transaction, Vec<Coin>) {
    let tx = Tx::decode(&bytes(vectors("tx").next().unwrap()[0])).unwrap();
    let coin =
        |row: Vec<&str>| Coin { value_sat: row[0].parse().unwrap(), ..coin_of(&bytes(row[1])) };
    (tx.to_bitcoin(), vectors("coin").map(coin).collect())
}

#[test]
fn the_bip_341_transaction_verifies_and_no_changed_signature_does() {
    let (tx, coins) = bip_341_transaction();
    let check = |tx: &Transaction| fault(&Tx::try_from(tx).unwrap(), &coins);
    assert_eq!(check(&tx), None);
    assert_eq!(StandInVerifier::default().costly_signatures(&Tx::try_from(&tx).unwrap()), 9);
    for index in 0..coins.len() {
        let mut changed = tx.clone();
        let input = &mut changed.input[index];
        let mut items = input.witness.to_vec();
        items.first_mut().map_or(input.script_sig.as_mut_bytes(), |item| item)[20] ^= 1;
        input.witness = items.into();
        let expected = Some((index as u32, BadSignature));
        assert_eq!(check(&changed), expected);
    }
}

#[test]
fn a_schnorr_signature_covers_every_amount_and_the_annex_and_has_one_form() {
    let (tx, coins) = bip_341_transaction();
    let mut richer = coins.clone();
    richer[2].value_sat += 1;
    assert_eq!(fault(&Tx::try_from(&tx).unwrap(), &richer), Some((0, BadSignature)));
    let signature = &tx.input[4].witness[0];
    for witness in [vec![signature.to_vec(), vec![0x50]], vec![[signature, &[0]].concat()]] {
        let mut changed = tx.clone();
        changed.input[4].witness = witness.into();
        assert_eq!(fault(&Tx::try_from(&changed).unwrap(), &coins), Some((4, BadSignature)));
    }
}

#[test]
fn the_bip_341_control_blocks_commit_to_their_own_scripts_only() {
    assert_eq!(vectors("leaf").count(), 7);
    for row in vectors("leaf") {
        let [output, script, control] = [0, 1, 2].map(|column| bytes(row[column]));
        assert_eq!(fault_of(&output, &[], &[&script, &control]), None);
        assert_eq!(fault_of(&output, &[], &[&[7; 64], &script, &control, &[0x50, 1]]), None);
        assert_eq!(fault_of(&output, &[], &[&script[1..], &control]), Some(ControlBlock));
        assert_eq!(fault_of(&output, &[], &[&script, &control[..32]]), Some(ControlBlock));
        let other_parity = [&[control[0] ^ 1], &control[1..]].concat();
        assert_eq!(fault_of(&output, &[], &[&script, &other_parity]), Some(ControlBlock));
        assert_eq!(fault_of(&output, &[], &[]), Some(WitnessShape));
        assert_eq!(fault_of(&output, &[0x51], &[&script, &control]), Some(ScriptSig));
    }
}

#[test]
fn a_taproot_key_takes_simulated_signatures_at_the_size_of_real_ones() {
    let script = Script::faucet_taproot();
    let builder = TxBuilder::new([Utxo { script: script.clone(), ..Utxo::genesis(0) }]);
    let (coins, verifier) = ([coin_of(&script)], StandInVerifier::default());
    for (builder, costly) in [(builder.clone(), 0), (builder.clone().ecdsa(), 1)] {
        let tx = builder.build();
        assert_eq!((fault(&tx, &coins), verifier.costly_signatures(&tx)), (None, costly));
        assert_eq!((tx.vsize(), builder.vsize()), (99, 99));
    }
    assert_eq!(fault(&builder.clone().witness_pad(90).build(), &coins), None);
    assert_eq!(fault(&builder.bad_signature().build(), &coins), Some((0, BadSignature)));
}

#[test]
fn p2sh_takes_its_script_and_a_nested_program_its_witness() {
    let p2sh = |script: &[u8]| bitcoin::Script::from_bytes(script).to_p2sh().into_bytes();
    let push = |script: &[u8]| [&[script.len() as u8], script].concat();
    let (plain, nested) = ([0x51, 0x87], Script::p2wsh(WITNESS_SCRIPT));
    let with_argument = |script| [&[0x51][..], &push(script)].concat();
    assert_eq!(fault_of(&p2sh(&plain), &with_argument(&plain), &[]), None);
    assert_eq!(fault_of(&p2sh(&plain), &push(&[0x52, 0x87]), &[]), Some(ProgramMismatch));
    assert_eq!(fault_of(&p2sh(&plain), &push(&plain), &[&[1]]), Some(WitnessShape));
    assert_eq!(
        fault_of(&p2sh(&plain), &[&[0x61][..], &push(&plain)].concat(), &[]),
        Some(ScriptSig)
    );
    assert_eq!(fault_of(&p2sh(&plain), &[], &[]), Some(ScriptSig));

    assert_eq!(fault_of(&p2sh(&nested), &push(&nested), &[WITNESS_SCRIPT]), None);
    assert_eq!(fault_of(&p2sh(&nested), &push(&nested), &[]), Some(WitnessShape));
    assert_eq!(
        fault_of(&p2sh(&nested), &with_argument(&nested), &[WITNESS_SCRIPT]),
        Some(ScriptSig)
    );
    let key = Script::faucet();
    assert_eq!(fault_of(&p2sh(&key), &push(&key), &[&[0; 72], &FAUCET_KEY]), Some(BadSignature));
    let taproot = Script::faucet_taproot();
    assert_eq!(fault_of(&p2sh(&taproot), &push(&taproot), &[&[0; 64]]), Some(UnknownScript));
}

#[test]
fn p2pkh_costs_more_in_a_large_transaction_and_has_a_limit() {
    let (signed, coins) = bip_341_transaction();
    let padded = |vbytes| {
        let mut tx = TxBuilder::new([Utxo::genesis(0)]).pad(vbytes).build().to_bitcoin();
        tx.input[0] = signed.input[2].clone();
        let tx = Tx::try_from(&tx).unwrap();
        (StandInVerifier::default().costly_signatures(&tx), fault(&tx, &coins[2..3]))
    };
    assert_eq!(padded(0), (1, Some((0, BadSignature))));
    assert_eq!(padded(99_000), (7, Some((0, BadSignature))));
    assert_eq!(padded(100_000).1, Some((0, TooLargeForLegacy)));
}

#[test]
fn signers_allow_all_plain_payments_and_nothing_that_is_invalid_or_costly() {
    let (verifier, mut rng) = (StandInVerifier::default(), SmallRng::seed_from_u64(1));
    let payment =
        |inputs: u32, at: u32| TxBuilder::new((0..inputs).map(|it| Utxo::genesis(9 * at + it)));
    let mut allowed = 0;
    for round in 0..300 {
        let mut cases = vec![(mixed().0.build(), mixed().1.to_vec(), false)];
        for at in 0..round % 40 {
            let builder = payment(rng.random_range(1..4), at);
            let mut tx = if at == 7 { builder.ecdsa() } else { builder }.build().to_bitcoin();
            let mut coins = vec![Coin::genesis(); tx.input.len()];
            let (input, harm) = (rng.random_range(0..coins.len()), rng.random_range(0..12));
            let (mut items, mut script) =
                (tx.input[input].witness.to_vec(), Script::faucet().to_vec());
            match harm {
                0 => items[0][rng.random_range(0..33)] ^= 1,
                1 => items[0].truncate(32),
                2 => items[1][rng.random_range(0..33)] ^= 1,
                3 => items.push(Vec::new()),
                4 => script[rng.random_range(0..22)] ^= 1,
                5 => script.push(0),
                6 => tx.input[input].script_sig = vec![0x51].into(),
                _ => {}
            }
            (tx.input[input].witness, coins[input].script) = (items.into(), Script::new(&script));
            cases.push((Tx::try_from(&tx).unwrap(), coins, harm > 6 && at != 7));
        }
        let txs = Vec::from_iter(cases.iter().map(|(tx, ..)| tx));
        let (signers, slow) = (verifier.signers(&txs), StandInVerifier::new(200).signers(&txs));
        for (tx, coins, is_plain) in &cases {
            assert_eq!(signers.allows(tx, coins), *is_plain, "round {round}");
            assert!(!is_plain || verifier.verify(tx, coins).is_ok());
            assert!(!signers.knows(tx) || verifier.costly_signatures(tx) == 0);
            assert!(!slow.knows(tx));
            allowed += usize::from(*is_plain);
        }
    }
    assert!(allowed > 1_000);
}
