//! Transactions without the bytes that are nearly always the same.
//!
//! Bitcoin's encoding spends about an eighth of a payment on fixed-width numbers that are small, and
//! on the opcodes around standard scripts. This one leaves those out, as BIP 337 does. Hashes, keys
//! and signatures are copied as they are, and the receiver gets back exactly the original bytes.
//! `docs/wire.md` has the layout.

use ferro_chain::{Input, Output, Tx, TxDecoder, Txid};
use smallvec::SmallVec;

use super::{ByteCounter, Reader, WireError, Writer};
use crate::MAX_MESSAGE_BYTES;

/// Flags in a transaction's first byte. Its version, and its two counts, take two bits each.
const HAS_WITNESS: u8 = 1 << 6;
const HAS_LOCK_TIME: u8 = 1 << 7;

/// Flags in an input's first byte. Its sequence takes two bits, and its output's index three.
const HAS_SCRIPT_SIG: u8 = 1 << 2;
const SPENDS_PREVIOUS: u8 = 1 << 3;
const SIGNATURE_AND_KEY: u8 = 1 << 4;
const VOUT_SHIFT: u8 = 5;
const LONG_VOUT: u32 = 7;
const KEY_BYTES: usize = 33;

/// P2WPKH, P2WSH, P2TR and P2A: what each begins with, and how many bytes follow.
const TEMPLATES: [(&[u8], usize); 4] =
    [(&[0x00, 20], 20), (&[0x00, 32], 32), (&[0x51, 32], 32), (&[0x51, 2, 0x4e, 0x73], 0)];

/// A writer whose transactions are compact.
pub(crate) struct Compactor<'a, W> {
    writer: &'a mut W,
    previous: Option<Txid>,
}

/// Reads the transactions of one message. Compact ones are first turned back into Bitcoin's encoding.
#[derive(Debug, Default)]
pub(crate) struct Expander {
    is_compact: bool,
    pub(super) decoder: TxDecoder,
    /// Held to [`MAX_MESSAGE_BYTES`], so that a compact message is never more work than a plain one.
    total_bytes: usize,
}

impl<W: Writer> Writer for Compactor<'_, W> {
    #[inline]
    fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.writer.bytes(bytes);
        self
    }

    fn tx(&mut self, tx: &Tx) -> &mut Self {
        let numbers = [tx.version(), tx.input_count() as u32, tx.output_count() as u32];
        let [version, inputs, outputs] =
            numbers.map(|number| if number < 4 { number as u8 } else { 0 });
        let flags = flag(tx.has_witness(), HAS_WITNESS) | flag(tx.lock_time() > 0, HAS_LOCK_TIME);
        self.u8(version | inputs << 2 | outputs << 4 | flags);
        for number in numbers.into_iter().filter(|number| !(1..4).contains(number)) {
            self.varint(number.into());
        }
        tx.inputs().for_each(|input| self.input(input, tx.has_witness()));
        tx.outputs().for_each(|output| self.output(output));
        if tx.lock_time() > 0 {
            self.u32(tx.lock_time());
        }
        self.previous = Some(tx.txid());
        self
    }
}

impl<'a, W: Writer> Compactor<'a, W> {
    pub(crate) fn new(writer: &'a mut W) -> Self {
        Self { writer, previous: None }
    }

    fn input(&mut self, input: Input<'_>, has_witness: bool) {
        let Input { outpoint, script_sig, sequence, witness } = input;
        let spends_previous = self.previous == Some(outpoint.txid);
        let key = witness.iter().nth(1).filter(|key| witness.len() == 2 && key.len() == KEY_BYTES);
        let sequence_bits = (!sequence).min(3) as u8;
        self.u8(sequence_bits
            | flag(!script_sig.is_empty(), HAS_SCRIPT_SIG)
            | flag(spends_previous, SPENDS_PREVIOUS)
            | flag(key.is_some(), SIGNATURE_AND_KEY)
            | (outpoint.vout.min(LONG_VOUT) as u8) << VOUT_SHIFT);
        if !spends_previous {
            self.txid(&outpoint.txid);
        }
        if outpoint.vout >= LONG_VOUT {
            self.varint(outpoint.vout.into());
        }
        if !script_sig.is_empty() {
            self.sized(script_sig);
        }
        if sequence_bits == 3 {
            self.varint(sequence.into());
        }
        if let (Some(signature), Some(key)) = (witness.iter().next(), key) {
            self.sized(signature).bytes(key);
        } else if has_witness {
            witness.iter().fold(self.varint(witness.len() as u64), Self::sized);
        }
    }

    fn output(&mut self, Output { value_sat, script }: Output<'_>) {
        let rest = |(start, len): &(&[u8], usize)| {
            script.strip_prefix(*start).filter(|rest| rest.len() == *len)
        };
        let known =
            TEMPLATES.iter().enumerate().find_map(|(kind, template)| Some((kind, rest(template)?)));
        let (kind, rest) = known.unwrap_or((TEMPLATES.len() + script.len(), script));
        self.varint(value_sat).varint(kind as u64).bytes(rest);
    }

    fn sized(&mut self, bytes: &[u8]) -> &mut Self {
        self.varint(bytes.len() as u64).bytes(bytes)
    }
}

impl Expander {
    pub(super) fn of_compact() -> Self {
        Self { is_compact: true, ..Self::default() }
    }

    /// Adds one transaction to the decoder.
    pub(crate) fn read(&mut self, reader: &mut Reader<'_>) -> Result<(), WireError> {
        if self.is_compact {
            return self.expand(reader);
        }
        let len = self.decoder.add_prefix(reader.rest());
        reader.bytes(len.or(Err(WireError::Invalid("transaction")))?).map(drop)
    }

    fn expand(&mut self, reader: &mut Reader<'_>) -> Result<(), WireError> {
        let head = reader.u8()?;
        let mut number = |shift: u8| match head >> shift & 3 {
            0 => read_u32(reader),
            small => Ok(small.into()),
        };
        let (version, inputs, outputs) = (number(0)?, number(2)?, number(4)?);
        let has_witness = head & HAS_WITNESS != 0;
        self.decoder.bytes().u32(version).bytes(if has_witness { &[0, 1] } else { &[] });

        // Witnesses travel with their inputs, and belong after the outputs.
        let mut witnesses = SmallVec::<[_; 8]>::new();
        write_count(self.decoder.bytes(), inputs);
        for _ in 0..inputs {
            let has_key = self.input(reader)?;
            if has_witness {
                witnesses.push((reader.rest(), has_key));
                read_witness(reader, has_key, &mut ByteCounter(0))?;
            }
            self.check_size()?;
        }
        write_count(self.decoder.bytes(), outputs);
        for _ in 0..outputs {
            self.output(reader)?;
            self.check_size()?;
        }
        for (witness, has_key) in witnesses {
            read_witness(&mut Reader::new(witness), has_key, self.decoder.bytes())?;
        }
        self.decoder.bytes().u32(if head & HAS_LOCK_TIME == 0 { 0 } else { reader.u32()? });
        self.check_size()?;

        self.total_bytes += self.decoder.unended_len();
        self.decoder.end_tx().or(Err(WireError::Invalid("transaction")))
    }

    /// Says whether its witness is a signature and a key.
    fn input(&mut self, reader: &mut Reader<'_>) -> Result<bool, WireError> {
        let head = reader.u8()?;
        if head & SPENDS_PREVIOUS == 0 {
            self.decoder.bytes().txid(&reader.txid()?);
        } else if !self.decoder.spend_previous() {
            return Err(WireError::Invalid("reference to an earlier transaction"));
        }
        let vout = u32::from(head >> VOUT_SHIFT);
        self.decoder.bytes().u32(if vout == LONG_VOUT { read_u32(reader)? } else { vout });
        let script_len = if head & HAS_SCRIPT_SIG == 0 { 0 } else { read_u32(reader)? };
        write_count(self.decoder.bytes(), script_len).bytes(reader.bytes(script_len as usize)?);
        self.decoder.bytes().u32(if head & 3 == 3 {
            read_u32(reader)?
        } else {
            !u32::from(head & 3)
        });
        Ok(head & SIGNATURE_AND_KEY != 0)
    }

    fn output(&mut self, reader: &mut Reader<'_>) -> Result<(), WireError> {
        let (value_sat, kind) = (reader.varint()?, read_u32(reader)? as usize);
        let (start, len) =
            TEMPLATES.get(kind).copied().unwrap_or_else(|| (&[], kind - TEMPLATES.len()));
        let rest = reader.bytes(len)?;
        write_count(self.decoder.bytes().u64(value_sat), (start.len() + len) as u32)
            .bytes(start)
            .bytes(rest);
        Ok(())
    }

    fn check_size(&self) -> Result<(), WireError> {
        let fits = self.total_bytes + self.decoder.unended_len() <= MAX_MESSAGE_BYTES;
        fits.then_some(()).ok_or(WireError::Invalid("size of the transactions"))
    }
}

/// Copies one input's witness to `plain`, in Bitcoin's encoding.
fn read_witness(
    reader: &mut Reader<'_>,
    has_key: bool,
    plain: &mut impl Writer,
) -> Result<(), WireError> {
    let count = if has_key { 2 } else { read_u32(reader)? };
    write_count(plain, count);
    for item in 0..count {
        let len = if has_key && item == 1 { KEY_BYTES as u32 } else { read_u32(reader)? };
        write_count(plain, len).bytes(reader.bytes(len as usize)?);
    }
    Ok(())
}

/// Bitcoin's CompactSize.
fn write_count<W: Writer>(writer: &mut W, count: u32) -> &mut W {
    match count {
        ..0xfd => writer.u8(count as u8),
        0xfd..=0xffff => writer.u8(0xfd).u16(count as u16),
        _ => writer.u8(0xfe).u32(count),
    }
}

fn read_u32(reader: &mut Reader<'_>) -> Result<u32, WireError> {
    reader.varint()?.try_into().or(Err(WireError::Invalid("number in a transaction")))
}

fn flag(is_set: bool, flag: u8) -> u8 {
    if is_set { flag } else { 0 }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;
    use bitcoin::{OutPoint, Sequence, Transaction, TxIn, TxOut, absolute, transaction};
    use ferro_chain::wallet::{TxBuilder, Utxo};
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Message;
    use crate::gossip::{GossipMessage, Package};

    /// A transaction whose every field is at or beside some boundary of the encoding.
    fn odd_tx(previous: Txid, rng: &mut impl Rng) -> Tx {
        fn number(rng: &mut impl Rng) -> u32 {
            *[0, 1, 2, 3, 4, 6, 7, 8, 128, !3, !2, !1, !0].choose(rng).unwrap()
        }
        fn bytes(rng: &mut impl Rng) -> Vec<u8> {
            let (start, len) = *TEMPLATES.choose(rng).unwrap();
            let start = if rng.random() { start } else { &[] };
            let len = *[0, len, len, len + 1, 33, 123, 124, 252, 253].choose(rng).unwrap();
            start.iter().copied().chain((0..len).map(|_| rng.random())).collect()
        }
        let most_items = rng.random_range(0..4);
        let input = (0..rng.random_range(1..6)).map(|_| {
            let txid = if rng.random() { previous } else { Txid::from_byte_array(rng.random()) };
            let items: Vec<_> = (0..rng.random_range(0..=most_items)).map(|_| bytes(rng)).collect();
            TxIn {
                previous_output: OutPoint::new(txid, number(rng)),
                script_sig: bytes(rng).into(),
                sequence: Sequence(number(rng)),
                witness: items.into(),
            }
        });
        let input = input.collect();
        let output = (0..rng.random_range(0..6)).map(|_| TxOut {
            value: bitcoin::Amount::from_sat(rng.random::<u64>() >> rng.random_range(0..64)),
            script_pubkey: bytes(rng).into(),
        });
        let output = output.collect();
        let version = transaction::Version(number(rng).cast_signed());
        let lock_time = absolute::LockTime::from_consensus(number(rng));
        Tx::try_from(&Transaction { version, lock_time, input, output }).unwrap()
    }

    fn compact(package: Package) -> (Message, Vec<u8>) {
        let (message, mut bytes) = (Message::from(GossipMessage::Deliver(vec![package])), vec![]);
        message.encode_compact(&mut bytes);
        (message, bytes)
    }

    #[test]
    fn any_transaction_comes_back_exactly_and_damage_never_panics() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..3_000 {
            let parent = odd_tx(Txid::all_zeros(), &mut rng);
            let child = odd_tx(parent.txid(), &mut rng);
            let (message, mut bytes) = compact([parent, child].into_iter().collect());
            assert_eq!(bytes.len(), message.compact_len());
            assert_eq!(Message::decode(&bytes), Ok(message));
            assert!(Message::decode(&bytes[..rng.random_range(0..bytes.len())]).is_err());
            let at = rng.random_range(0..bytes.len().min(60));
            bytes[at] = rng.random();
            drop(Message::decode(&bytes));
        }
    }

    #[test]
    fn a_payment_loses_a_tenth_and_its_witness_is_untouched() {
        let tx = TxBuilder::new([Utxo::genesis(1)]).fee_sat(200).build();
        let (message, bytes) = compact([tx.clone()].into_iter().collect());
        assert!(bytes.len() <= message.encoded_len() * 9 / 10);
        for item in tx.inputs().flat_map(|input| input.witness.iter()) {
            assert!(bytes.windows(item.len()).any(|window| window == item));
        }
    }

    #[test]
    fn a_short_message_cannot_expand_beyond_the_longest() {
        let first = TxBuilder::new([Utxo::genesis(1)]).build();
        let mut bytes = compact([first].into_iter().collect()).1;
        bytes[3] = 2;
        bytes.u8(2 | 1 << 4).varint(100_000).bytes(&[SPENDS_PREVIOUS; 100_000]).bytes(&[0, 3]);
        assert_eq!(Message::decode(&bytes), Err(WireError::Invalid("size of the transactions")));
    }
}
