//! Keeps a node waiting on the attacker for a transaction that honest peers are offering it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bitcoin::Witness;
use bitcoin::consensus::serialize;
use ferro_chain::Tx;
use ferro_wire::gossip::{GossipMessage, Package};
use ferro_wire::{Contact, LinkId, Message, Moment};

use super::Brief;
use super::intruder::{Hands, Tactic, Use};

/// How long each child is jammed: well past the ten seconds that are promised.
const JAM_FOR: Duration = Duration::from_secs(16);
/// What one pair of links can keep up without running into debt.
const CHILDREN_PER_PAIR: usize = 6;
/// With this much junk a child is too large for version 3, which is not held against its sender.
const JUNK_BYTES: usize = 3_700;
/// The spy asks only for offers that pay at least this, in sat per 1,000 vbytes.
const SPY_FLOOR: u64 = 10_000;

/// Pairs of links take turns at pushing a copy of a rescue's child with a junk witness, and at
/// answering the requests that follow, so that somebody is always being asked about that txid.
///
/// A spy listens for children at another node, until the first tip-off makes that needless.
#[derive(Default)]
pub(super) struct FlightJam {
    targets: VecDeque<Target>,
    is_tipped_off: bool,
    targets_taken: usize,
    /// The requests that each link has not answered yet.
    owed: BTreeMap<LinkId, usize>,
    turn: usize,
}

struct Target {
    /// One for each link of a pair.
    copies: [Tx; 2],
    pair: usize,
    until: Moment,
}

impl FlightJam {
    fn aim_at(&mut self, child: &Tx, hands: &mut Hands) {
        let pairs = hands.brief.links_each.div_ceil(2);
        let is_known = self.targets.iter().any(|target| target.copies[0].txid() == child.txid());
        if is_known || self.targets.len() >= pairs * CHILDREN_PER_PAIR {
            return hands.tally.note("children_let_go", u64::from(!is_known));
        }
        hands.tally.note("children_jammed", 1);
        self.targets_taken += 1;
        let copies = [1, 2].map(|extra| spoil(child, JUNK_BYTES + extra));
        let (pair, until) = (self.targets_taken % pairs, hands.now + JAM_FOR);
        for node in hands.brief.targets.clone() {
            let links = hands.links_to(node, Use::Attack);
            for (link, copy) in links.into_iter().skip(2 * pair).zip(&copies) {
                hands.push(link, std::slice::from_ref(copy));
            }
        }
        self.targets.push_back(Target { copies, pair, until });
    }
}

impl Tactic for FlightJam {
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        let spy = brief.witnesses.last().map(|node| (*node, Use::Listen));
        brief.crowd_at(&brief.targets, Use::Attack).into_iter().chain(spy).collect()
    }

    fn handle_open(&mut self, link: LinkId, hands: &mut Hands) {
        if hands.links(Use::Listen).contains(&link) {
            hands.send(link, GossipMessage::Floor { sat_per_kvb: SPY_FLOOR });
        }
    }

    fn tip_off(&mut self, child: Tx, hands: &mut Hands) {
        if !std::mem::replace(&mut self.is_tipped_off, true) {
            self.targets.clear();
        }
        self.aim_at(&child, hands);
    }

    fn strike(&mut self, hands: &mut Hands) {
        while self.targets.pop_front_if(|target| target.until <= hands.now).is_some() {}
        self.owed.retain(|link, _| hands.is_open(*link));
        self.turn += 1;
        let side = self.turn % 2;
        for node in hands.brief.targets.clone() {
            let links = hands.links_to(node, Use::Attack);
            for (pair, link) in links.into_iter().skip(side).step_by(2).enumerate() {
                if let Some(owed) = self.owed.remove(&link) {
                    hands.send(link, GossipMessage::Deliver(vec![Package::new(); owed]));
                }
                for target in self.targets.iter().filter(|target| target.pair == pair) {
                    hands.tally.note("copies_spoiled", 1);
                    hands.push(link, &target.copies[side..=side]);
                }
            }
        }
    }

    fn intercept(&mut self, link: LinkId, message: Message, hands: &mut Hands) -> Option<Message> {
        match message {
            Message::Gossip(GossipMessage::Fetch { ids, .. }) => {
                *self.owed.entry(link).or_default() += ids.len();
            }
            Message::Gossip(GossipMessage::Complete { .. }) => {
                hands.tally.note("asked_for_relatives", 1);
                *self.owed.entry(link).or_default() += 1;
            }
            Message::Gossip(GossipMessage::Announce { offers, .. }) if !self.is_tipped_off => {
                let ids = offers.iter().map(|offer| offer.id).collect();
                hands.send(link, GossipMessage::Fetch { whole_chunks: false, ids });
            }
            Message::Gossip(GossipMessage::Deliver(packages)) if !self.is_tipped_off => {
                let children = packages.iter().filter_map(|package| package.last());
                let children = children.filter(|tx| tx.version() == 3 && tx.input_count() > 1);
                children.for_each(|child| self.aim_at(child, hands));
            }
            _ => return Some(message),
        }
        None
    }
}

/// The same txid, with junk for the last input's witness.
fn spoil(child: &Tx, junk_bytes: usize) -> Tx {
    let mut copy = child.to_bitcoin();
    let input = copy.input.last_mut().expect("a transaction has an input");
    input.witness = Witness::from_slice(&[vec![0; junk_bytes]]);
    Tx::decode(&serialize(&copy)).expect("only a witness has changed")
}
