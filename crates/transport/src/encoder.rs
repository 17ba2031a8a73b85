//! Turns messages into frames, in one buffer for all links.
//!
//! A relay sends the same batch to each of its followers in a row. It is encoded for the first, and copied for the rest.

use std::borrow::Cow;

use ferro_wire::Message;

use crate::frames::write_frame;

/// Room for a batch. More is given back at the end of a turn.
const KEPT_BYTES: usize = 128 * 1024;

#[derive(Default)]
pub(crate) struct Encoder {
    frame: Vec<u8>,
    /// What `frame` holds, and whether in the compact form, if it is gossip and we were given it to keep.
    last: Option<(Message, bool)>,
}

impl Encoder {
    pub(crate) fn frame(&mut self, message: Cow<'_, Message>, is_compact: bool) -> &[u8] {
        if self.last.as_ref().is_none_or(|(last, form)| *form != is_compact || *last != *message) {
            let encode = if is_compact { Message::encode_compact } else { Message::encode };
            self.frame.clear();
            write_frame(&mut self.frame, |bytes| encode(&message, bytes));
            self.last = match message {
                Cow::Owned(message @ Message::Gossip(_)) => Some((message, is_compact)),
                _ => None,
            };
        }
        &self.frame
    }

    /// Lets go of the last message, and of any unusual room.
    pub(crate) fn end_turn(&mut self) {
        self.last = None;
        if self.frame.capacity() > KEPT_BYTES {
            self.frame = Vec::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_wire::gossip::GossipMessage;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn push(coin: u32) -> Message {
        let tx = TxBuilder::new([Utxo::genesis(coin)]).build();
        GossipMessage::Push(vec![[tx].into_iter().collect()]).into()
    }

    #[test]
    fn a_frame_is_that_of_its_own_message_and_form_whatever_came_before() {
        let (mut encoder, mut rng) = (Encoder::default(), SmallRng::seed_from_u64(1));
        for _ in 0..500 {
            let (message, is_compact) = (push(rng.random_range(0..2)), rng.random());
            let expected = Encoder::default().frame(Cow::Borrowed(&message), is_compact).to_vec();
            let given = if rng.random() { Cow::Borrowed(&message) } else { Cow::Owned(message) };
            assert_eq!(encoder.frame(given, is_compact), expected);
        }
    }

    #[test]
    fn a_message_is_encoded_once_for_all_its_links_in_a_turn() {
        let mut encoder = Encoder::default();
        encoder.frame(Cow::Owned(push(0)), true);
        encoder.frame.clear();
        assert!(encoder.frame(Cow::Owned(push(0)), true).is_empty());
        encoder.end_turn();
        assert!(!encoder.frame(Cow::Owned(push(0)), true).is_empty());
    }
}
