//! Messages that decode, but that no node would send: lists that are empty or full, and numbers at their ends.
//!
//! Nothing here knows a message's fields. It asks the decoder, so a new kind is covered as soon as it exists.

use ferro_chain::Tx;
use ferro_wire::{MAX_MESSAGE_BYTES, Message, WireError, Writer};
use rand::Rng;
use rand::seq::IndexedRandom;

/// A list whose first item is longer is not recognized.
const MAX_ITEM_BYTES: usize = 1_024;
/// The steps after which the search for one sample starts again.
const MAX_STEPS: usize = 600;

/// A way to change the field that starts at some byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bend {
    /// A list loses all its items.
    Empty,
    /// Its first item comes twice.
    Twice,
    /// That item comes as often as the list allows.
    Full,
    /// The same, with a counter in each copy.
    FullOfOthers,
    /// This many bytes get this value.
    Fill(usize, u8),
    /// A `varint` gets this value.
    Varint(u64),
}

impl Bend {
    /// Those that change a list.
    pub const LISTS: [Self; 4] = [Self::Empty, Self::Twice, Self::Full, Self::FullOfOthers];
    /// Those that change a number.
    pub const NUMBERS: [Self; 12] = [
        Self::Fill(1, 0),
        Self::Fill(4, 0),
        Self::Fill(16, 0),
        Self::Fill(1, 1),
        Self::Fill(1, u8::MAX),
        Self::Fill(2, u8::MAX),
        Self::Fill(4, u8::MAX),
        Self::Fill(8, u8::MAX),
        Self::Fill(16, u8::MAX),
        Self::Varint(u32::MAX as u64),
        Self::Varint(i64::MAX as u64),
        Self::Varint(u64::MAX),
    ];

    /// Changes a message at byte `at` of its plain encoding, if the result is a message too.
    pub fn apply(self, message: &Message, at: usize) -> Option<Message> {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        let (head, rest) = bytes.split_at_checked(at.max(2))?;
        let bent = match self {
            Self::Fill(len, byte) => [head, &vec![byte; len], rest.get(len..)?].concat(),
            Self::Varint(value) => {
                let last = rest.iter().position(|byte| *byte < 0x80)?;
                with_varint(head, value, &[&rest[last + 1..]])
            }
            _ => self.apply_to_list(head, rest)?,
        };
        Message::decode(&bent).ok().filter(|_| bent.len() <= MAX_MESSAGE_BYTES)
    }

    fn apply_to_list(self, head: &[u8], list: &[u8]) -> Option<Vec<u8>> {
        let (&count, rest) = list.split_first().filter(|(count, _)| (1..0x80).contains(*count))?;
        let overlong = Message::decode(&with_varint(head, u64::MAX, &[]));
        let Err(WireError::TooMany { max, .. }) = overlong else { return None };
        let decodes = |bytes: &Vec<u8>| Message::decode(bytes).is_ok();
        let mut lengths = 1..=rest.len().min(MAX_ITEM_BYTES);
        if self == Self::Empty {
            return lengths.map(|len| with_varint(head, 0, &[&rest[len..]])).find(decodes);
        }
        let with_more = |more: usize, items: &[u8]| {
            with_varint(head, u64::from(count) + more as u64, &[items, rest])
        };
        let len = lengths.find(|len| decodes(&with_more(1, &rest[..*len])))?;
        let room = MAX_MESSAGE_BYTES.saturating_sub(head.len() + list.len() + 2) / len;
        let more = if self == Self::Twice { 1 } else { room.min(max.checked_sub(count.into())?) };
        let mut items = rest[..len].repeat(more);
        if self == Self::FullOfOthers {
            // The first bytes of a long item are often counts. A transaction's twentieth is in a txid.
            let start = if len > 40 { 20 } else { 0 };
            for (item, number) in items.chunks_mut(len).zip(1u32..) {
                let counter = (number as u16).to_le_bytes();
                item[start..].iter_mut().zip(counter).for_each(|(byte, bits)| *byte ^= bits);
            }
        }
        Some(with_more(more, &items))
    }
}

/// The family and kind of every message that there is.
pub fn kinds() -> Vec<[u8; 2]> {
    let all = (0..0x80).flat_map(|family| (0..=u8::MAX).map(move |kind| [family, kind]));
    all.filter(|kind| !matches!(Message::decode(kind), Err(WireError::UnknownKind(_)))).collect()
}

/// A short message of this kind, if chance finds one. It is made of small numbers, of `txs`, and of
/// `words` that mean something to the receiver, such as a block's hash.
pub fn sample(kind: [u8; 2], words: &[Vec<u8>], txs: &[Tx], rng: &mut impl Rng) -> Option<Message> {
    let mut pieces = vec![kind.to_vec()];
    for _ in 0..MAX_STEPS {
        let (undone, piece) = match Message::decode(&pieces.concat()) {
            Ok(message) => return Some(message),
            Err(WireError::Truncated) if rng.random_ratio(1, 3) => (0, words.choose(rng).cloned()),
            Err(WireError::Truncated) => (0, Some(vec![rng.random_range(0..3)])),
            Err(WireError::Invalid("transaction")) if rng.random_ratio(2, 3) => {
                (rng.random_range(0..2), txs.choose(rng).map(|tx| tx.bytes().to_vec()))
            }
            Err(_) => (rng.random_range(1..3), None),
        };
        pieces.truncate(pieces.len().saturating_sub(undone).max(1));
        pieces.extend(piece);
    }
    None
}

/// A message with each of its lists bent in each way, and with all its numbers bent at once.
pub fn extremes(message: &Message) -> Vec<Message> {
    let places = || 2..message.encoded_len().min(MAX_ITEM_BYTES);
    let lists = places().flat_map(|at| Bend::LISTS.map(|bend| bend.apply(message, at))).flatten();
    let numbers = Bend::NUMBERS.map(|bend| {
        places().rev().fold(message.clone(), |bent, at| bend.apply(&bent, at).unwrap_or(bent))
    });
    let mut all = vec![message.clone()];
    for bent in lists.chain(numbers) {
        if !all.contains(&bent) {
            all.push(bent);
        }
    }
    all
}

fn with_varint(head: &[u8], value: u64, rest: &[&[u8]]) -> Vec<u8> {
    let mut bytes = head.to_vec();
    bytes.varint(value).bytes(&rest.concat());
    bytes
}

#[cfg(test)]
mod tests {
    use ferro_wire::heartbeat::{HeartbeatMessage, Nonce};
    use ferro_wire::peers::{MAX_CONTACTS, PeerMessage};
    use ferro_wire::{Contact, NodeId};

    use super::*;

    #[test]
    fn lists_and_numbers_are_found_and_taken_to_their_ends() {
        let contact = Contact { id: NodeId([7; 32]), address: ([127, 0, 0, 1], 9).into() };
        let contacts = |count| Message::from(PeerMessage::Contacts(vec![contact; count]));
        let bent = extremes(&contacts(3));
        assert!([0, 4, MAX_CONTACTS].iter().all(|count| bent.contains(&contacts(*count))));
        let ask = |byte, wanted| Message::from(HeartbeatMessage::Ask(Nonce([byte; 16]), wanted));
        let bent = extremes(&ask(5, 5));
        assert!(bent.contains(&ask(0, 0)) && bent.contains(&ask(u8::MAX, u128::MAX)));
    }
}
