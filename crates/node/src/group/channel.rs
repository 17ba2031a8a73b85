//! Messages of any size over one link, in parts, and no faster than the other end reads them.

use std::collections::VecDeque;

use ferro_group::MAX_MESSAGE_BYTES;
use ferro_relay::Outbox;
use ferro_wire::group::GroupMessage;
use ferro_wire::{LinkId, Message, WireError};

/// What may be sent and not yet read. The transport ends a link that has four times as much queued.
const WINDOW_BYTES: usize = 8 << 20;
/// Each part shows that its sender is alive, and a link of 1 Mbit/s carries one within an election timeout.
const PART_BYTES: usize = 16 << 10;
/// A member that does not read must not fill this one's memory. The log allows any message to be lost.
const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

#[derive(Debug)]
pub(super) struct Channel {
    pub(super) link: LinkId,
    queue: VecDeque<Vec<u8>>,
    queued_bytes: usize,
    /// How much of the first in the queue has been sent.
    offset: usize,
    unread_bytes: usize,
    /// The parts so far of the message that is coming.
    coming: Vec<u8>,
    /// What has been read, and that the sender has not been told of.
    untold_bytes: usize,
}

impl Channel {
    pub(super) fn new(link: LinkId) -> Self {
        Self {
            link,
            queue: VecDeque::new(),
            queued_bytes: 0,
            offset: 0,
            unread_bytes: 0,
            coming: Vec::new(),
            untold_bytes: 0,
        }
    }

    pub(super) fn send(&mut self, message: Vec<u8>, out: &mut Outbox) {
        if self.queued_bytes + message.len() <= MAX_QUEUED_BYTES {
            self.queued_bytes += message.len();
            self.queue.push_back(message);
            self.send_queued(out);
        }
    }

    pub(super) fn handle_read(&mut self, bytes: u32, out: &mut Outbox) {
        self.unread_bytes = self.unread_bytes.saturating_sub(bytes as usize);
        self.send_queued(out);
    }

    /// Returns the message that this part completes.
    pub(super) fn handle_part(
        &mut self,
        is_last: bool,
        mut bytes: Vec<u8>,
        out: &mut Outbox,
    ) -> Result<Option<Vec<u8>>, WireError> {
        self.untold_bytes += bytes.len();
        if self.untold_bytes >= WINDOW_BYTES / 8 {
            let read = GroupMessage::Read(std::mem::take(&mut self.untold_bytes) as u32);
            out.send(self.link, Message::Group(read));
        }
        if self.coming.len() + bytes.len() > MAX_MESSAGE_BYTES {
            return Err(WireError::Invalid("length"));
        } else if self.coming.is_empty() {
            self.coming = bytes;
        } else {
            self.coming.append(&mut bytes);
        }
        Ok(is_last.then(|| std::mem::take(&mut self.coming)))
    }

    fn send_queued(&mut self, out: &mut Outbox) {
        while self.unread_bytes < WINDOW_BYTES
            && let Some(message) = self.queue.front_mut()
        {
            let is_last = message.len() - self.offset <= PART_BYTES;
            let bytes = match is_last {
                true if self.offset == 0 => std::mem::take(message),
                true => message.split_off(self.offset),
                false => message[self.offset..][..PART_BYTES].to_vec(),
            };
            self.unread_bytes += bytes.len();
            self.queued_bytes -= bytes.len();
            self.offset += bytes.len();
            if is_last {
                self.queue.pop_front();
                self.offset = 0;
            }
            out.send(self.link, Message::Group(GroupMessage::Part { is_last, bytes }));
        }
    }
}

#[cfg(test)]
mod tests {
    use ferro_relay::LinkAction;

    use super::*;

    #[test]
    fn messages_larger_than_the_window_arrive_whole_and_in_order() {
        let lengths = [1, PART_BYTES, PART_BYTES + 1, 3 * WINDOW_BYTES, 5];
        let sent = lengths.map(|len| Vec::from_iter((0..len).map(|at| (at % 251) as u8)));
        let (mut sender, mut receiver) = (Channel::new(LinkId(1)), Channel::new(LinkId(2)));
        let (mut out, mut received) = (Outbox::default(), Vec::new());
        sent.iter().for_each(|message| sender.send(message.clone(), &mut out));
        while let Some(LinkAction::Send { message: Message::Group(message), .. }) = out.poll() {
            assert!(sender.unread_bytes < WINDOW_BYTES + PART_BYTES);
            match message {
                GroupMessage::Part { is_last, bytes } => {
                    received.extend(receiver.handle_part(is_last, bytes, &mut out).unwrap())
                }
                GroupMessage::Read(bytes) => sender.handle_read(bytes, &mut out),
                GroupMessage::Open { .. } => unreachable!(),
            }
        }
        assert!(received == sent);
    }
}
