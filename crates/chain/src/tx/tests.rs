//! Our decoder against the `bitcoin` crate's.

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::{Amount, Sequence, Transaction, TxIn, TxOut, absolute, transaction};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;

/// Mostly short, and sometimes long enough to need a three-byte length.
fn item() -> impl Strategy<Value = Vec<u8>> + Clone {
    prop_oneof![8 => vec(any::<u8>(), 0..40), 1 => vec(any::<u8>(), 250..256)]
}

fn transaction() -> impl Strategy<Value = Transaction> {
    let input = (any::<([u8; 32], u32, u32)>(), item(), vec(item(), 0..3)).prop_map(
        |((txid, vout, sequence), script, witness)| TxIn {
            previous_output: OutPoint::new(Txid::from_byte_array(txid), vout),
            script_sig: script.into(),
            sequence: Sequence(sequence),
            witness: witness.into(),
        },
    );
    let output = (any::<u64>(), item()).prop_map(|(value, script)| TxOut {
        value: Amount::from_sat(value),
        script_pubkey: script.into(),
    });
    let outputs = prop_oneof![4 => vec(output.clone(), 0..4), 1 => vec(output, 15..50)];
    (any::<(i32, u32)>(), vec(input, 1..4), outputs).prop_map(|((version, lock), input, output)| {
        let lock_time = absolute::LockTime::from_consensus(lock);
        Transaction { version: transaction::Version(version), lock_time, input, output }
    })
}

fn assert_same(ours: &Tx, theirs: &Transaction) {
    assert_eq!(ours.to_bitcoin(), *theirs);
    assert_eq!(ours.bytes(), serialize(theirs));
    assert_eq!((ours.txid(), ours.wtxid()), (theirs.compute_txid(), theirs.compute_wtxid()));
    assert_eq!(u64::from(ours.weight()), theirs.weight().to_wu());
    assert_eq!(ours.vsize() as usize, theirs.vsize());
    assert_eq!(ours.is_coinbase(), theirs.is_coinbase());
    assert!(ours.outputs().eq((0..).map_while(|vout| ours.output(vout))));
}

proptest! {
    #[test]
    fn any_transaction_reads_the_same(theirs in transaction()) {
        assert_same(&Tx::try_from(&theirs).unwrap(), &theirs);
    }

    #[test]
    fn only_the_whole_of_it_decodes(theirs in transaction(), cut in any::<Index>()) {
        let mut bytes = serialize(&theirs);
        let len = bytes.len();
        prop_assert_eq!(Tx::decode(&bytes[..cut.index(len)]), Err(DecodeError::Truncated));
        bytes.push(0);
        prop_assert_eq!(Tx::decode(&bytes), Err(DecodeError::TrailingBytes));
        prop_assert_eq!(Tx::decode_prefix(&bytes).unwrap().1, len);
        prop_assert_eq!(Tx::prefix_len(&bytes), Ok(len));
    }

    /// The `bitcoin` crate also reads a transaction with no inputs, which no chain would take.
    #[test]
    fn both_refuse_the_same_mutations(theirs in transaction()) {
        let original = serialize(&theirs);
        for at in 0..original.len().min(200) {
            for byte in [0, 1, 2, 0xfd, 0xfe, 0xff] {
                let mut bytes = original.clone();
                bytes[at] = byte;
                let theirs = deserialize::<Transaction>(&bytes).ok().filter(|tx| !tx.input.is_empty());
                match (Tx::decode(&bytes), theirs) {
                    (Ok(ours), Some(theirs)) => prop_assert_eq!(ours.to_bitcoin(), theirs),
                    (ours, theirs) => prop_assert!(ours.is_err() && theirs.is_none(), "at {}", at),
                }
            }
        }
    }
}

#[test]
fn each_bad_encoding_has_its_error() {
    let decode =
        |parts: &[&[u8]]| Tx::decode(&[&[2, 0, 0, 0], &parts.concat()[..], &[0; 4]].concat()).err();
    let input = &[0; 41][..];
    assert_eq!(decode(&[&[1], input, &[0]]), None);
    assert_eq!(decode(&[&[0xfd, 1, 0], input, &[0]]), Some(DecodeError::NonCanonicalCount));
    assert_eq!(decode(&[&[0xff; 9], input, &[0]]), Some(DecodeError::Truncated));
    assert_eq!(
        decode(&[&[1], input, &[0xfe, 0xff, 0xff, 0xff, 0xff]]),
        Some(DecodeError::Truncated)
    );
    assert_eq!(decode(&[&[0, 2, 1], input, &[0]]), Some(DecodeError::UnknownFlag(2)));
    assert_eq!(decode(&[&[0, 1, 0, 0]]), Some(DecodeError::NoInputs));
    assert_eq!(decode(&[&[0, 1, 1], input, &[0, 0]]), Some(DecodeError::SuperfluousWitness));
}

#[test]
fn a_transaction_is_one_pointer() {
    assert_eq!(size_of::<Option<Tx>>(), size_of::<usize>());
}
