//! Our decoder against the `bitcoin` crate's.

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::{Amount, Sequence, Transaction, TxIn, TxOut, absolute, transaction};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::strategy::ValueTree;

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

/// Long enough to be hashed in several parts, and with chains that cross from one to the next.
#[test]
fn a_decoder_gives_what_each_would_be_alone() {
    let mut runner = proptest::test_runner::TestRunner::deterministic();
    for links_in_ten in [0, 2, 6, 10] {
        let list =
            vec((transaction(), 0..10, 0..200), 400).new_tree(&mut runner).unwrap().current();
        let (mut decoder, mut expected, mut found) = (TxDecoder::default(), Vec::new(), Vec::new());
        assert!(!TxDecoder::default().spend_previous());
        for (mut theirs, link, pause) in list {
            if let Some(previous) = expected.last().filter(|_| link < links_in_ten) {
                theirs.input[0].previous_output.txid = Transaction::compute_txid(previous);
                let bytes = serialize(&theirs);
                let (head, rest) = bytes.split_at(if bytes[4] == 0 { 7 } else { 5 });
                decoder.bytes().extend(head);
                assert!(decoder.spend_previous());
                decoder.bytes().extend(&rest[32..]);
                decoder.end_tx().unwrap();
            } else {
                let bytes = serialize(&theirs);
                assert_eq!(decoder.add_prefix(&[&bytes[..], &[1]].concat()), Ok(bytes.len()));
            }
            expected.push(theirs);
            found.extend((pause == 0).then(|| decoder.finish()).into_iter().flatten());
        }
        found.extend(decoder.finish());
        assert_eq!(found.len(), expected.len());
        found.iter().zip(&expected).for_each(|(ours, theirs)| assert_same(ours, theirs));
        decoder.bytes().extend(found[0].bytes().iter().chain(&[0]));
        assert_eq!(decoder.end_tx(), Err(DecodeError::TrailingBytes));
    }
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
