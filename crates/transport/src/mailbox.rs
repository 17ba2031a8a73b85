//! The events that the links' thread has read, until the pool's thread takes them.
//!
//! Each class of link has a short queue, and is not read while that is full. So a backlog stays in the sockets,
//! where the schedule decides whose turn it is.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_relay::Shares;
use ferro_relay::scheduler::Work;
use ferro_wire::peers::PeerMessage;
use ferro_wire::{LinkId, Message};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Event;
use crate::schedule::{Class, ClassSet, Task};

/// The events and the bytes at which a queue is full. Whoever is next in a class waits for all of them.
const PROVEN_LIMIT: (usize, usize) = (128, 512 << 10);
const STRANGERS_LIMIT: (usize, usize) = (16, 64 << 10);
/// The queues of what was read ahead.
const AHEAD: [Class; 4] = [Class::ReadAhead, Class::Blocks, Class::Passed, Class::Carried];

#[derive(Default)]
pub(crate) struct Mailbox {
    queues: [Queue; Class::COUNT],
    shares: Shares<{ Class::COUNT }>,
    /// The queue that has each link's events, but for those that were read ahead.
    places: FxHashMap<LinkId, Class>,
    /// The links whose greeting is still here, so that nothing of theirs may overtake.
    greeting: FxHashSet<LinkId>,
    /// The links that the taker has closed, and the transport has yet to.
    closing: FxHashSet<LinkId>,
}

#[derive(Default)]
struct Queue {
    events: VecDeque<(Event, usize)>,
    bytes: usize,
    /// It stays full until half is taken, so that the reader is woken less often.
    is_full: bool,
}

impl Mailbox {
    pub(crate) fn waiting(&self) -> ClassSet {
        ClassSet::of(|class| !self.queues[class as usize].events.is_empty())
    }

    pub(crate) fn with_room(&self) -> ClassSet {
        ClassSet::of(|class| !self.queues[class as usize].is_full)
    }

    /// Without a class, the event goes behind its link's others.
    pub(crate) fn push(&mut self, event: Event, class: Option<Class>, bytes: usize) {
        let Some(link) = event.link() else {
            return self.append(class.unwrap_or(Class::Rescues), (event, bytes));
        };
        let is_drained = matches!(event, Event::Drained { .. });
        if self.closing.contains(&link) || is_drained && self.has_event_of(link) {
            return;
        } else if is_greeting(&event) {
            self.greeting.insert(link);
        }
        let goes_on = is_drained || matches!(event, Event::Up { .. } | Event::Message { .. });
        let ahead = class.filter(|class| class.task() != Task::Any);
        if let Some(class) = ahead.filter(|_| goes_on && !self.greeting.contains(&link)) {
            return self.append(class, (event, bytes));
        }
        let former = self.places.remove(&link);
        let class = class.filter(|_| ahead.is_none()).or(former).unwrap_or(Class::Rescues);
        let others = if goes_on { &[][..] } else { &AHEAD };
        for from in others.iter().copied().chain(former.filter(|former| *former != class)) {
            self.remove(link, from).into_iter().for_each(|moved| self.append(class, moved));
        }
        self.places.extend(goes_on.then_some((link, class)));
        self.append(class, (event, bytes));
    }

    pub(crate) fn pop(&mut self, work: Work) -> Option<(Event, Class)> {
        let among = self.waiting().only(work);
        let class = Class::ALL[self.shares.next(|class| among.has(Class::ALL[class]))?];
        let (event, bytes) = self.queues[class as usize].events.pop_front()?;
        self.note_taken(class, bytes);
        event.link().filter(|_| is_greeting(&event)).map(|link| self.greeting.remove(&link));
        Some((event, class))
    }

    pub(crate) fn charge(&mut self, class: Class, time: Duration) {
        self.shares.spend(class as usize, class.cost_of(time));
    }

    /// Drops a link's events, until the transport [has closed](Self::end_closing) it too.
    pub(crate) fn begin_closing(&mut self, link: LinkId) {
        self.closing.insert(link);
        self.greeting.remove(&link);
        AHEAD
            .into_iter()
            .chain(self.places.remove(&link))
            .for_each(|class| _ = self.remove(link, class));
    }

    pub(crate) fn end_closing(&mut self, link: LinkId) {
        self.closing.remove(&link);
    }

    fn has_event_of(&self, link: LinkId) -> bool {
        let mut events = self.queues.iter().flat_map(|queue| &queue.events);
        events.any(|(event, _)| event.link() == Some(link))
    }

    fn append(&mut self, class: Class, (event, bytes): (Event, usize)) {
        let (queue, limit) = (&mut self.queues[class as usize], limit_of(class));
        queue.events.push_back((event, bytes));
        queue.bytes += bytes;
        queue.is_full |= queue.events.len() >= limit.0 || queue.bytes >= limit.1;
    }

    fn remove(&mut self, link: LinkId, class: Class) -> VecDeque<(Event, usize)> {
        let events = &mut self.queues[class as usize].events;
        let removed: VecDeque<_>;
        (removed, *events) = events.drain(..).partition(|(event, _)| event.link() == Some(link));
        self.note_taken(class, removed.iter().map(|(_, bytes)| bytes).sum());
        removed
    }

    fn note_taken(&mut self, class: Class, bytes: usize) {
        let (queue, limit) = (&mut self.queues[class as usize], limit_of(class));
        queue.bytes -= bytes;
        queue.is_full &= queue.events.len() > limit.0 / 2 || queue.bytes > limit.1 / 2;
    }
}

fn is_greeting(event: &Event) -> bool {
    matches!(event, Event::Message { message: Message::Peer(PeerMessage::Hello(_)), .. })
}

fn limit_of(class: Class) -> (usize, usize) {
    if class.is_proven() { PROVEN_LIMIT } else { STRANGERS_LIMIT }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push(mailbox: &mut Mailbox, link: u64, class: Class, nonce: u32) {
        let message = PeerMessage::Ping(nonce).into();
        mailbox.push(Event::Message { link: LinkId(link), message }, Some(class), 6);
    }

    fn take(mailbox: &mut Mailbox, work: Work) -> Vec<u32> {
        let nonce = |(event, _)| match event {
            Event::Message { message: Message::Peer(PeerMessage::Ping(nonce)), .. } => nonce,
            other => panic!("{other:?}"),
        };
        std::iter::from_fn(|| mailbox.pop(work)).map(nonce).collect()
    }

    #[test]
    fn a_link_s_events_keep_their_order_when_it_changes_class_and_end_when_it_is_closed() {
        let mut mailbox = Mailbox::default();
        (0..16).for_each(|nonce| push(&mut mailbox, (nonce % 8).into(), Class::Strangers, nonce));
        assert!(
            !mailbox.with_room().has(Class::Strangers) && mailbox.with_room().has(Class::Brief)
        );
        push(&mut mailbox, 1, Class::Rescues, 16);
        assert_eq!(take(&mut mailbox, Work::Rescues), [1, 9, 16]);

        (2..8).for_each(|link| mailbox.begin_closing(LinkId(link)));
        push(&mut mailbox, 2, Class::Strangers, 17);
        assert!(mailbox.with_room().has(Class::Strangers));
        assert_eq!(take(&mut mailbox, Work::Strangers), [0, 8]);
    }
}
