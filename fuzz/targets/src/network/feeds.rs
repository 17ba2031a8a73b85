//! The fuzzer as the relay's upstream, its auditor and any node's follower, with true stamps or false.

use std::time::Duration;

use ferro_chain::{BuilderKey, ChainView};
use ferro_node::Call;
use ferro_wire::gossip::feed::{FeedMessage, MAX_PATH, Stamp, Standing};
use ferro_wire::gossip::{GossipMessage, Magnitude};
use ferro_wire::peers::{Features, PeerMessage};
use ferro_wire::{Message, Purpose};

use super::host::{PUPPET_BUILDER, contact, secret};
use super::links::End;
use super::puppet::{SALT, hello};
use super::{HOSTS, STEP, World, play};
use crate::choices::Choices;

const RELAY: usize = HOSTS - 1;
const TICK: Duration = Duration::from_millis(100);

pub(crate) fn run(input: &[u8]) {
    play(input, |world, choices| match choices.below(8) {
        0 => world.become_upstream(),
        1 => {
            let host = choices.below(HOSTS);
            let end = world.join(host, PUPPET_BUILDER + choices.below(16));
            world.inject(end, &FeedMessage::Follow(true).into(), choices);
        }
        2..5 => world.feed_relay(choices),
        5 => {
            if let Some(end) = world.pick_link(choices, |_| true) {
                let message = world.feed_message(choices);
                world.inject(end, &message.into(), choices);
            }
        }
        _ => world.act(choices),
    });
}

impl World {
    /// Opens a gossip link that has the feature.
    fn join(&mut self, host: usize, identity: usize) -> End {
        let (end, mut greeting) =
            (self.accept(host, contact(identity), None), hello(Purpose::Gossip, true));
        if let Message::Peer(PeerMessage::Hello(hello)) = &mut greeting {
            hello.features = Features::FEED;
        }
        for message in [greeting, GossipMessage::Open(SALT).into()] {
            self.inject(end, &message, &mut Choices(&[]));
        }
        end
    }

    /// The third builder has room for the relay, and the other two dismiss it.
    fn become_upstream(&mut self) {
        // They would otherwise wait for word of its tip.
        for builder in 0..RELAY {
            let height = self.hosts[builder].node.chain().tip().height;
            self.send_call(builder, Call::AssumeReady(height), Vec::new());
        }
        self.run_for(3, STEP);
        let end = self.join(RELAY, PUPPET_BUILDER);
        let standing = Standing { fed_from: Magnitude::MAX, hops: Some(0) };
        self.inject(end, &FeedMessage::Standing(standing).into(), &mut Choices(&[]));
        for _ in 0..4 {
            let batch = FeedMessage::Batch { packages: Vec::new(), stamp: Some(self.stamp()) };
            self.inject(end, &batch.into(), &mut Choices(&[]));
            if let Some(other) = self.upstream().filter(|upstream| *upstream != end) {
                self.inject(other, &FeedMessage::Dismiss.into(), &mut Choices(&[]));
            }
            self.run_for(6, TICK);
        }
    }

    /// Says something in the name of whomever the relay follows.
    fn feed_relay(&mut self, choices: &mut Choices) {
        if let Some(end) = self.upstream() {
            let message = self.feed_message(choices);
            self.inject(end, &message.into(), choices);
            self.run_for(choices.below(6), TICK);
        }
    }

    fn upstream(&self) -> Option<End> {
        Some(End { host: RELAY, link: self.hosts[RELAY].node.gossip().feed_status().upstream? })
    }

    fn feed_message(&mut self, choices: &mut Choices) -> FeedMessage {
        let kind = choices.below(16);
        let mut stamp = self.stamp();
        match kind {
            0 => {
                let hops = Some(choices.byte()).filter(|hops| *hops != u8::MAX);
                return FeedMessage::Standing(Standing {
                    fed_from: Magnitude(choices.byte()),
                    hops,
                });
            }
            1 => return FeedMessage::Follow(choices.flag()),
            2 => return FeedMessage::Dismiss,
            3..6 => return FeedMessage::Audit(self.offers(choices)),
            6 => stamp = Box::new(Stamp::new(&self.puppet_key(), choices.number(), Magnitude(0))),
            7 => stamp.floor = Magnitude(choices.byte()),
            8 => stamp.path = choices.list(MAX_PATH + 1, |choices| choices.number() as u32),
            _ => {}
        }
        let package =
            |choices: &mut Choices| self.wallet.package(choices).into_iter().take(64).collect();
        FeedMessage::Batch {
            packages: choices.list(5, package),
            stamp: (kind != 9).then_some(stamp),
        }
    }

    fn stamp(&self) -> Box<Stamp> {
        Box::new(Stamp::new(&self.puppet_key(), self.clock.unix_ms, Magnitude(0)))
    }

    fn puppet_key(&self) -> BuilderKey {
        let params = self.hosts[0].node.chain().params();
        BuilderKey::new(&secret(PUPPET_BUILDER), params).expect("a builder")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_relay_follows_the_fuzzer() {
        let mut world = World::new(0);
        world.become_upstream();
        let end = world.upstream().expect("it follows somebody");
        let peer = world.hosts[RELAY].node.peers().info(end.link).unwrap().peer;
        assert_eq!(peer.id, contact(PUPPET_BUILDER).id);
    }
}
