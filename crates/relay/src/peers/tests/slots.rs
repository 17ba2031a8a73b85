//! One node's outbound slots, against peers that hang up and come back as they please.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_wire::peers::{Hello, PeerMessage};
use ferro_wire::{Contact, LinkId, Message, Moment, Purpose, VERSION};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::net::id;
use crate::peers::{Membership, Network, Peers, Settings};
use crate::{LinkAction, Outbox};

const STEP: Duration = Duration::from_millis(50);

fn contact(number: u8, group: u8) -> Contact {
    Contact {
        id: id(number.into()),
        address: ([20, group, 0, 1], 1_000 + u16::from(number)).into(),
    }
}

struct Victim {
    peers: Peers,
    out: Outbox,
    now: Moment,
    dials: BTreeMap<LinkId, Contact>,
}

impl Victim {
    /// Knows 24 honest nodes and the `attackers`, the first of whom has one of its eight slots.
    fn new(attackers: &[Contact], seed: u8) -> Self {
        let honest = (1..=24).map(|number| contact(number, number));
        let known = attackers[..1].iter().copied().chain(honest).chain(attackers[1..].to_vec());
        let me = Membership { id: id(0), listen_port: 1, network: Network::default().into() };
        let settings = Settings { rotate_outbound: false, ..Settings::default() };
        let peers = Peers::new(settings, me, &Vec::from_iter(known), [seed; 32], Moment::START);
        let (out, dials) = (Outbox::default(), BTreeMap::new());
        let mut victim = Self { peers, out, now: Moment::START, dials };
        victim.run(40, |_| Some(true));
        victim
    }

    /// Each dial is answered, refused, or left waiting if `answers` has no opinion.
    fn run(&mut self, steps: usize, mut answers: impl FnMut(Contact) -> Option<bool>) {
        for _ in 0..steps {
            self.now += STEP;
            self.peers.handle_timeout(&mut self.out, self.now, |_| 0);
            self.act();
            for (link, contact) in std::mem::take(&mut self.dials) {
                match answers(contact) {
                    Some(true) => self.greet(link, contact),
                    Some(false) => _ = self.peers.handle_link_down(self.now, link, None),
                    None => _ = self.dials.insert(link, contact),
                }
                self.act();
            }
        }
    }

    fn greet(&mut self, link: LinkId, contact: Contact) {
        let (version, purpose) = (VERSION, Purpose::Gossip);
        let hello = Hello {
            version,
            features: Default::default(),
            network: 0,
            purpose,
            listen_port: 0,
            insists: false,
        };
        self.peers.handle_link_up(&mut self.out, self.now, link, contact);
        self.peers.handle_message(&mut self.out, self.now, link, PeerMessage::Hello(hello));
    }

    fn act(&mut self) {
        while let Some(action) = self.out.poll() {
            match action {
                LinkAction::Dial { link, contact } => _ = self.dials.insert(link, contact),
                LinkAction::Close { link, reason } => {
                    self.peers.handle_link_down(self.now, link, Some(reason));
                }
                LinkAction::Send { link, message: Message::Peer(PeerMessage::Ping(nonce)) } => {
                    let pong = PeerMessage::Pong(nonce);
                    self.peers.handle_message(&mut self.out, self.now, link, pong);
                }
                _ => {}
            }
        }
    }

    fn links_to(&self, is_meant: impl Fn(Contact) -> bool) -> Vec<LinkId> {
        let peers = self.peers.iter().map(|info| info.peer);
        peers.filter(|peer| is_meant(peer.contact())).map(|peer| peer.link).collect()
    }

    fn hang_up(&mut self, links: &[LinkId]) {
        links.iter().for_each(|link| _ = self.peers.handle_link_down(self.now, *link, None));
    }
}

#[test]
fn peers_that_hang_up_and_come_back_never_take_another_s_slot() {
    for (groups, seed) in
        [1, 24].into_iter().flat_map(|groups| (0..8).map(move |seed| (groups, seed)))
    {
        let attackers = Vec::from_iter((0..24).map(|at| contact(100 + at, 100 + at % groups)));
        let is_attacker = |contact| attackers.contains(&contact);
        let mut victim = Victim::new(&attackers, seed);
        let honest = victim.links_to(|peer| !is_attacker(peer));
        assert_eq!(honest.len(), 7);
        let mut rng = SmallRng::seed_from_u64(seed.into());
        for _ in 0..100 {
            victim.hang_up(&victim.links_to(is_attacker));
            let mood = [Some(true), Some(false), None][rng.random_range(0..3)];
            victim.run(
                rng.random_range(1..40),
                |peer| if is_attacker(peer) { mood } else { Some(true) },
            );
            let is_kept = |link: &LinkId| victim.peers.info(*link).is_some();
            assert!(honest.iter().all(is_kept), "{groups} groups, seed {seed}");
        }
    }
}

#[test]
fn a_host_does_not_get_a_second_slot_by_being_away_when_it_is_drawn() {
    let attackers = Vec::from_iter((0..24).map(|at| contact(100 + at, 100)));
    let is_attacker = |contact| attackers.contains(&contact);
    for seed in 0..8 {
        let mut victim = Victim::new(&attackers, seed);
        for _ in 0..40 {
            let leaver = victim.links_to(|peer| !is_attacker(peer))[0];
            victim.hang_up(&victim.links_to(is_attacker));
            victim.run(2, |peer| Some(!is_attacker(peer)));
            let goodbye = PeerMessage::Goodbye(ferro_wire::peers::GoodbyeReason::Busy);
            victim.peers.handle_message(&mut victim.out, victim.now, leaver, goodbye);
            victim.act();
            victim.run(60, |_| Some(true));
            assert_eq!(victim.links_to(is_attacker).len(), 1, "seed {seed}");
        }
    }
}
