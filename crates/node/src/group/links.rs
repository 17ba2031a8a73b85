//! One link to each other member, for the log alone.
//!
//! Gossip is read once a tick, and can be paused for a flood, so the log does not share its links. Of two
//! members, the one with the lower key dials. The handshake proves the key, and only a member's is let in.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_group::Member;
use ferro_relay::{CloseReason, Outbox};
use ferro_wire::group::GroupMessage;
use ferro_wire::{Contact, LinkId, Message, Moment, NodeId, WireError};

use super::channel::Channel;

/// Commits may wait for a member that restarts, so it is dialled often.
const REDIAL: Duration = Duration::from_millis(100);
/// Members speak ten times a second. After a partition, a new connection works sooner than an old one.
const DEAD_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct MemberLinks {
    me: NodeId,
    network: u64,
    routes: Vec<Route>,
    /// The other links under a member's key, any of which may turn out to be for the log. `Peers` bounds them.
    unopened: BTreeMap<LinkId, NodeId>,
    checked_at: Moment,
}

/// The way to one member.
#[derive(Debug)]
struct Route {
    contact: Contact,
    stage: Stage,
    /// When to dial, or to give up on the link.
    due: Moment,
    /// When its last link came up.
    since: Moment,
}

#[derive(Debug)]
enum Stage {
    Down,
    Opening(LinkId),
    Up(Channel),
}

impl Route {
    fn link(&self) -> Option<LinkId> {
        match &self.stage {
            Stage::Down => None,
            Stage::Opening(link) => Some(*link),
            Stage::Up(channel) => Some(channel.link),
        }
    }

    fn end(&mut self, member: &mut Member, now: Moment) {
        if let Stage::Up(_) = std::mem::replace(&mut self.stage, Stage::Down) {
            member.handle_link_down(self.contact.id);
        }
        self.due = now + REDIAL;
    }

    fn close(&mut self, why: &'static str, member: &mut Member, out: &mut Outbox, now: Moment) {
        if let Some(link) = self.link() {
            out.close(link, CloseReason::Unwanted(why));
            self.end(member, now);
        }
    }
}

impl MemberLinks {
    pub(super) fn new(me: NodeId, members: &[Contact], network: u64, now: Moment) -> Self {
        let others = members.iter().filter(|contact| contact.id != me);
        let routes = others
            .map(|contact| Route { contact: *contact, stage: Stage::Down, due: now, since: now })
            .collect();
        Self { me, network, routes, unopened: BTreeMap::new(), checked_at: now }
    }

    pub(super) fn owns(&self, link: LinkId) -> bool {
        self.routes.iter().any(|route| route.link() == Some(link))
    }

    /// Since when the newest of the links has been up, if any is.
    pub(super) fn newest_since(&self) -> Option<Moment> {
        let up = self.routes.iter().filter(|route| matches!(route.stage, Stage::Up(_)));
        up.map(|route| route.since).max()
    }

    pub(super) fn handle_timeout(
        &mut self,
        is_active: bool,
        member: &mut Member,
        out: &mut Outbox,
        now: Moment,
    ) {
        // Silence while this node stood still is not the other's.
        let was_stalled = now - std::mem::replace(&mut self.checked_at, now) > DEAD_AFTER / 4;
        for route in &mut self.routes {
            match route.stage {
                _ if !is_active => route.close("the network is turned off", member, out, now),
                Stage::Down if route.due <= now && self.me < route.contact.id => {
                    (route.stage, route.due) =
                        (Stage::Opening(out.dial(route.contact)), now + DEAD_AFTER);
                }
                Stage::Down => {}
                _ if was_stalled => route.due = now + DEAD_AFTER,
                _ if route.due <= now => route.close("the member is silent", member, out, now),
                _ => {}
            }
        }
    }

    /// Returns whether this is a link that was dialled here.
    pub(super) fn handle_link_up(&mut self, link: LinkId, peer: NodeId, out: &mut Outbox) -> bool {
        let is_own = self.owns(link);
        if is_own {
            out.send(link, self.opening());
        } else if self.routes.iter().any(|route| route.contact.id == peer) {
            self.unopened.insert(link, peer);
        }
        is_own
    }

    pub(super) fn handle_link_down(&mut self, link: LinkId, member: &mut Member, now: Moment) {
        self.unopened.remove(&link);
        self.routes
            .iter_mut()
            .filter(|route| route.link() == Some(link))
            .for_each(|route| route.end(member, now));
    }

    /// Takes a link that `Peers` has not greeted, if it is a member's. It replaces that member's last.
    pub(super) fn adopt(
        &mut self,
        link: LinkId,
        member: &mut Member,
        out: &mut Outbox,
        now: Moment,
    ) {
        let (id, opening) = (self.unopened.remove(&link), self.opening());
        if let Some(route) = self.routes.iter_mut().find(|route| Some(route.contact.id) == id) {
            route.close("the member has dialled again", member, out, now);
            route.stage = Stage::Opening(link);
            out.send(link, opening);
        }
    }

    pub(super) fn handle_message(
        &mut self,
        link: LinkId,
        message: Message,
        member: &mut Member,
        out: &mut Outbox,
        now: Moment,
    ) {
        let opening = self.opening();
        let Some(route) = self.routes.iter_mut().find(|route| route.link() == Some(link)) else {
            return;
        };
        let id = route.contact.id;
        route.due = now + DEAD_AFTER;
        let outcome = match (&mut route.stage, message) {
            (Stage::Opening(_), message) if message == opening => {
                (route.stage, route.since) = (Stage::Up(Channel::new(link)), now);
                member.handle_link_up(id);
                Ok(())
            }
            (Stage::Up(channel), Message::Group(GroupMessage::Part { is_last, bytes })) => {
                if !is_last {
                    member.handle_part(id);
                }
                let whole = channel.handle_part(is_last, bytes, out);
                whole.and_then(|whole| {
                    whole.map_or(Ok(()), |bytes| member.handle_message(id, &bytes))
                })
            }
            (Stage::Up(channel), Message::Group(GroupMessage::Read(bytes))) => {
                channel.handle_read(bytes, out);
                Ok(())
            }
            _ => Err(WireError::Invalid("version, network or message")),
        };
        if let Err(error) = outcome {
            tracing::debug!(member = %id, %error, "a member's message cannot be read");
            route.close("the member's message cannot be read", member, out, now);
        }
    }

    pub(super) fn send(&mut self, to: NodeId, message: Vec<u8>, out: &mut Outbox) {
        let route = self.routes.iter_mut().find(|route| route.contact.id == to);
        if let Some(Route { stage: Stage::Up(channel), .. }) = route {
            channel.send(message, out);
        }
    }

    fn opening(&self) -> Message {
        Message::Group(GroupMessage::Open {
            version: ferro_wire::group::VERSION,
            network: self.network,
        })
    }
}
