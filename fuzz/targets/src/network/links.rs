//! The wires, and what can happen on them.

use std::collections::VecDeque;

use ferro_chain::Tx;
use ferro_node::Input;
use ferro_relay::{CloseReason, LinkAction};
use ferro_wire::courier::CourierMessage;
use ferro_wire::gossip::GossipMessage;
use ferro_wire::gossip::feed::FeedMessage;
use ferro_wire::{Contact, Lane, LinkId, MAX_MESSAGE_BYTES, Message};

use super::host::contact;
use super::{HOSTS, World};
use crate::choices::Choices;

/// A link, as one node names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct End {
    pub host: usize,
    pub link: LinkId,
}

#[derive(Default)]
pub(super) struct Link {
    /// Present until the dial succeeds.
    dialling: Option<Contact>,
    /// The other node's end, unless the fuzzer is there.
    far: Option<End>,
    /// What is on its way to this end.
    inbox: VecDeque<Message>,
    /// What this end has said to the fuzzer, which has yet to answer.
    pub said: VecDeque<Message>,
    /// The other end has hung up. This one learns so after its last message.
    is_closing: bool,
    /// Whether its node waits to hear that it has nothing to read.
    is_doubted: bool,
    /// Whether the fuzzer has changed what either end heard.
    is_tampered: bool,
}

impl World {
    pub(super) fn carry_out(&mut self, host: usize, action: LinkAction) {
        match action {
            LinkAction::Dial { link, contact } => {
                let dialling = Link { dialling: Some(contact), ..Link::default() };
                self.links.insert(End { host, link }, dialling);
            }
            LinkAction::Send { link, message } => {
                let bytes = encode(&message, link);
                assert!(bytes.len() <= MAX_MESSAGE_BYTES, "a message of {} bytes", bytes.len());
                let message = Message::decode(&bytes).expect("a node sends only what nodes read");
                let forged = judged_txs(&message).iter().find(|tx| self.wallet.is_forged(tx));
                assert_eq!(forged, None, "a node passed on a forgery");
                let Some(near) = self.links.get_mut(&End { host, link }) else { return };
                match near.far {
                    Some(far) => {
                        self.links.entry(far).and_modify(|far| far.inbox.push_back(message));
                    }
                    None => near.said.push_back(message),
                }
            }
            // What was already read may still arrive, so a pause promises the node nothing.
            LinkAction::Pause { .. } | LinkAction::Credit { .. } => {}
            LinkAction::Drain { link } => {
                self.links.entry(End { host, link }).and_modify(|link| link.is_doubted = true);
            }
            LinkAction::Close { link, reason } => {
                let end = End { host, link };
                let is_honest = self.links.get(&end).is_some_and(|it| !it.is_tampered);
                let is_blamed = matches!(reason, CloseReason::Misbehaved(_));
                assert!(!(is_honest && is_blamed), "an honest node was blamed: {reason:?}");
                self.hang_up(end);
            }
        }
    }

    pub(super) fn hang_up(&mut self, end: End) {
        if let Some(far) = self.links.remove(&end).and_then(|link| link.far) {
            self.links.entry(far).and_modify(|far| (far.far, far.is_closing) = (None, true));
        }
    }

    pub(super) fn hang_up_all(&mut self, host: usize) {
        let ends = self.links.keys().filter(|end| end.host == host);
        ends.copied().collect::<Vec<_>>().into_iter().for_each(|end| self.hang_up(end));
    }

    /// Every message that is on its way.
    pub(super) fn in_flight(&mut self) -> impl Iterator<Item = &mut Message> {
        self.links.values_mut().flat_map(|link| &mut link.inbox)
    }

    /// Moves each link on by a few steps. Returns whether any moved.
    pub(super) fn move_all_links(&mut self) -> bool {
        let mut has_moved = false;
        for end in self.links.keys().copied().collect::<Vec<_>>() {
            has_moved |= (0..8).take_while(|_| self.move_link(end)).count() > 0;
        }
        has_moved
    }

    /// Does one thing to one link.
    pub(super) fn meddle(&mut self, choices: &mut Choices) {
        let is_loaded = |link: &Link| !link.inbox.is_empty() || link.dialling.is_some();
        let kind = choices.below(12);
        let Some(end) = self.pick_link(choices, |link| kind == 0 || is_loaded(link)) else {
            return;
        };
        let inbox = &mut self.links.get_mut(&end).expect("it was just picked").inbox;
        match kind {
            0 | 1 => {
                self.hang_up(end);
                self.feed(end.host, Input::LinkDown(end.link));
            }
            2 => {
                let urgent = inbox.iter().position(|message| message.lane() != Lane::Bulk);
                if let Some(message) = urgent.and_then(|at| inbox.remove(at)) {
                    self.feed(end.host, Input::Message(end.link, message));
                }
            }
            3..8 => {
                let message = if kind == 3 { inbox.front().cloned() } else { inbox.pop_front() };
                self.tamper(end);
                message
                    .filter(|_| kind != 4)
                    .into_iter()
                    .for_each(|it| self.inject(end, &it, choices));
            }
            _ => _ = self.move_all_links(),
        }
    }

    /// Takes the next message off some link.
    pub(super) fn intercept(&mut self, choices: &mut Choices) -> Option<(End, Message)> {
        let end = self.pick_link(choices, |link| !link.inbox.is_empty())?;
        Some((end, self.links.get_mut(&end)?.inbox.pop_front()?))
    }

    /// Gives a node a message of the fuzzer's, perhaps damaged, if its link is up.
    pub(super) fn inject(&mut self, end: End, message: &Message, choices: &mut Choices) {
        let mut bytes = encode(message, end.link);
        for _ in 0..choices.below(8).saturating_sub(5) {
            let at = choices.below(bytes.len());
            choices.damage(&mut bytes, at);
        }
        let is_up = self.links.get(&end).is_some_and(|link| link.dialling.is_none());
        if is_up && bytes.len() <= MAX_MESSAGE_BYTES {
            self.tamper(end);
            let malformed = |error| Input::Malformed(end.link, error);
            let input = Message::decode(&bytes).map(|message| Input::Message(end.link, message));
            self.feed(end.host, input.unwrap_or_else(malformed));
        }
    }

    pub(super) fn pick_link(
        &self,
        choices: &mut Choices,
        is_fit: impl Fn(&Link) -> bool,
    ) -> Option<End> {
        let fit = self.links.iter().filter(|(_, link)| is_fit(link));
        choices.pick(&fit.map(|(end, _)| *end).collect::<Vec<_>>()).copied()
    }

    /// Opens an inbound link to a node.
    pub(super) fn accept(&mut self, host: usize, from: Contact, far: Option<End>) -> End {
        let end = End { host, link: self.hosts[host].node.new_link() };
        self.links.insert(end, Link { far, ..Link::default() });
        far.into_iter()
            .for_each(|far| _ = self.links.entry(far).and_modify(|it| it.far = Some(end)));
        self.feed(host, Input::LinkUp { link: end.link, peer: from.id, address: from.address });
        end
    }

    fn tamper(&mut self, end: End) {
        for end in self.links.get(&end).and_then(|link| link.far).into_iter().chain([end]) {
            self.links.entry(end).and_modify(|link| link.is_tampered = true);
        }
    }

    /// Completes a dial, delivers a message or reports the end, if there is one to do.
    pub(super) fn move_link(&mut self, end: End) -> bool {
        let Some(link) = self.links.get_mut(&end) else { return false };
        let input = if let Some(callee) = link.dialling.take() {
            if let Some(host) = (0..HOSTS).find(|host| contact(*host) == callee) {
                self.accept(host, contact(end.host), Some(end));
            }
            Input::LinkUp { link: end.link, peer: callee.id, address: callee.address }
        } else if let Some(message) = link.inbox.pop_front() {
            Input::Message(end.link, message)
        } else if link.is_closing {
            self.links.remove(&end);
            Input::LinkDown(end.link)
        } else if std::mem::take(&mut link.is_doubted) {
            Input::LinkDrained(end.link)
        } else {
            return false;
        };
        self.feed(end.host, input);
        true
    }
}

/// Every other link carries compact transactions.
fn encode(message: &Message, link: LinkId) -> Vec<u8> {
    let mut bytes = Vec::new();
    let encode = if link.0 % 2 == 1 { Message::encode_compact } else { Message::encode };
    encode(message, &mut bytes);
    bytes
}

/// The transactions that need not be pooled here, and that the receiver holds against their sender.
fn judged_txs(message: &Message) -> &[Tx] {
    match message {
        Message::Gossip(GossipMessage::Push(packages)) if packages.len() == 1 => &packages[0],
        Message::Gossip(GossipMessage::Feed(FeedMessage::Batch { packages, .. })) => {
            packages.last().map_or(&[], |package| package)
        }
        Message::Courier(CourierMessage::Offer(_, txs)) => txs,
        _ => &[],
    }
}
