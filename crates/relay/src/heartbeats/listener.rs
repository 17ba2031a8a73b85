//! Asks for each builder's heartbeats, for this node and for its gossip peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::ChainParams;
use ferro_wire::courier::BuilderSet;
use ferro_wire::heartbeat::{Heartbeat, HeartbeatMessage, Nonce, Proof};
use ferro_wire::{LinkId, Moment, Purpose};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::history::{BeatHistory, ReceivedBeat};
use super::rounds::{Asker, Round, Rounds};
use super::{FRESH_FOR, PERIOD, WAIT_PER_LISTENER, bit_of};
use crate::budget::Budget;
use crate::{CloseReason, Direction, Outbox, Peer};

/// Questions for the node's own sake, each second and at once: for new links and new rungs.
const OWN_QUESTIONS: (u64, u64) = (20, 50);
/// The same for all of its peers together. Stops strangers from having every relay pester the builders.
const PEERS_QUESTIONS: (u64, u64) = (1, 8);
/// A builder that is not heard for this long through the peer that brought its last heartbeat is asked for through all.
const OVERDUE: Duration = Duration::from_secs(5);
/// The same on a link to the builder, which takes 8 s to go round its couriers. Both get its slack on top.
const OVERDUE_ON_LINK: Duration = Duration::from_secs(9);
/// Longer than any round trip.
const SLOW_ANSWER: Duration = Duration::from_secs(1);

/// The rest of the node, as this part needs it.
pub struct Context<'a> {
    /// Has the builders' keys.
    pub params: &'a ChainParams,
    /// Takes the messages.
    pub outbox: &'a mut Outbox,
    /// The time.
    pub now: Moment,
}

/// Keeps what every other builder has said, and keeps that fresh.
#[derive(Debug)]
pub struct Listener {
    /// By the builders' positions.
    builders: Vec<Builder>,
    /// All of them but this node.
    others: BuilderSet,
    /// The gossip links, each with what is left of its last question.
    peers: BTreeMap<LinkId, Asker>,
    rounds: Rounds,
    /// The first question since the start, or since the last pause.
    awake_from: Round,
    /// The builders that the next question is for, for the node's own sake.
    wanted: BuilderSet,
    own_budget: Budget,
    peers_budget: Budget,
    /// When to look at what is wanted, and when the next regular question is due.
    look_at: Moment,
    period_ends_at: Moment,
    rng: ChaCha8Rng,
}

#[derive(Debug, Default)]
struct Builder {
    history: BeatHistory,
    links: Vec<OwnLink>,
    /// When it last came to have one.
    linked_at: Moment,
    /// The link that brought its last heartbeat, while that is up.
    source: Option<LinkId>,
}

/// A link of ours to a builder.
#[derive(Debug)]
struct OwnLink {
    id: LinkId,
    /// The last question that the builder has answered on it.
    answered: Round,
    /// Its last heartbeat there is no older than this.
    heard_at: Moment,
    /// The oldest question that it may not have answered there.
    asked: (Round, Moment),
}

impl OwnLink {
    /// Takes a heartbeat, with the question that it answers. One that answers none is new only on a link that has
    /// flowed all along: after a pause or a silence it may have waited on the way for any time.
    /// Returns whether it is known to be new.
    fn hear(
        &mut self,
        asked: Option<(Round, Moment)>,
        (awake_from, slack): (Round, Duration),
        now: Moment,
    ) -> bool {
        if let Some((round, at)) = asked {
            (self.answered, self.heard_at) = (self.answered.max(round), self.heard_at.max(at));
        }
        let flows = self.answered >= awake_from && now - self.heard_at < OVERDUE_ON_LINK + slack;
        if flows && asked.is_none() {
            self.heard_at = now;
        }
        flows
    }
}

impl Builder {
    /// How much longer than a period its heartbeats are apart.
    fn slack(&self) -> Duration {
        let listeners = self.history.last().map_or(0, |beat| beat.status.listeners);
        (WAIT_PER_LISTENER * listeners).saturating_sub(PERIOD).min(PERIOD)
    }

    fn is_congested(&self) -> bool {
        self.history.last().is_some_and(|beat| beat.status.is_congested)
    }

    fn is_linked_by(&self, link: LinkId) -> bool {
        self.links.iter().any(|ours| ours.id == link)
    }

    fn is_within_reach(&self) -> bool {
        !self.links.is_empty() || self.source.is_some()
    }

    fn sends_unasked(&self) -> bool {
        self.source.is_some_and(|source| self.is_linked_by(source))
    }

    fn is_overdue(&self, now: Moment) -> bool {
        let heard_at = self.history.last().map_or(Moment::START, |beat| beat.at);
        let on_link = !self.links.is_empty()
            && now - heard_at.max(self.linked_at) < OVERDUE_ON_LINK + self.slack();
        !on_link && (self.source.is_none() || now - heard_at >= OVERDUE + self.slack())
    }

    /// The links that are known to lead to it.
    fn routes(&self, now: Moment) -> impl Iterator<Item = LinkId> {
        let is_fresh = self.history.last().is_some_and(|beat| beat.is_fresh(now));
        self.links.iter().map(|link| link.id).chain(self.source.filter(|_| is_fresh))
    }
}

impl Listener {
    /// `own` is this node's position among the `builders`, if it has one. `seed` must be secret.
    pub fn new(builders: usize, own: Option<u16>, seed: [u8; 32], now: Moment) -> Self {
        let positions = (0..builders as u16).filter(|builder| Some(*builder) != own);
        let mut rng = ChaCha8Rng::from_seed(seed);
        Self {
            builders: std::iter::repeat_with(Builder::default).take(builders).collect(),
            others: positions.map(bit_of).sum(),
            peers: BTreeMap::new(),
            rounds: Rounds::default(),
            awake_from: Round::FIRST,
            wanted: 0,
            own_budget: Budget::new(OWN_QUESTIONS.0, OWN_QUESTIONS.1, now),
            peers_budget: Budget::new(PEERS_QUESTIONS.0, PEERS_QUESTIONS.1, now),
            look_at: Moment::NEVER,
            period_ends_at: now + PERIOD.mul_f32(rng.random()),
            rng,
        }
    }

    /// Each builder's heartbeats, by its position. A builder has none of its own.
    pub fn histories(&self) -> impl Iterator<Item = &BeatHistory> + Clone {
        self.builders.iter().map(|builder| &builder.history)
    }

    /// The heartbeats of the builder at this position.
    pub fn history_of(&self, builder: u16) -> Option<&BeatHistory> {
        self.builders.get(usize::from(builder)).map(|builder| &builder.history)
    }

    /// A heartbeat that answers this question, or a later one, has yet to be signed.
    pub fn next_round(&self) -> Round {
        self.rounds.next()
    }

    /// Whether a builder that is within reach has yet to answer this question or a later one.
    pub fn awaits(&self, round: Round) -> bool {
        self.builders.iter().any(|builder| {
            builder.is_within_reach()
                && builder.history.last().is_none_or(|beat| beat.round < round)
        })
    }

    /// The last question that every builder within reach has answered, or that some have and the rest are slow to.
    pub fn answered_round(&self, now: Moment) -> Round {
        let reached = self.builders.iter().filter(|builder| builder.is_within_reach());
        let rounds = reached.map(|builder| {
            builder.history.last_ready().map_or(Round::default(), |beat| beat.round)
        });
        let overdue = self.rounds.last_asked_by(now.earlier_by(SLOW_ANSWER));
        rounds.clone().min().max(rounds.max().min(overdue)).unwrap_or_default()
    }

    /// Every builder but this node.
    pub fn others(&self) -> BuilderSet {
        self.others
    }

    /// Drops every heartbeat, since nothing tells how old it is.
    pub fn forget_beats(&mut self) {
        self.builders.iter_mut().for_each(|builder| builder.history = BeatHistory::default());
    }

    /// The node has been paused, so what waits on its links is of any age.
    pub fn handle_pause(&mut self) {
        self.awake_from = self.next_round();
        self.ask_all();
    }

    /// Asks for every builder's heartbeat anew.
    pub fn ask_all(&mut self) {
        self.want(self.others);
    }

    /// Takes a link that has been greeted. `builder` is the position of the node at its other end.
    pub fn handle_peer_up(&mut self, peer: &Peer, builder: Option<u16>, now: Moment) {
        if peer.purpose == Purpose::Gossip {
            self.peers.insert(peer.link, Asker::default());
            self.want(self.those(|builder| builder.is_overdue(now)));
        } else if peer.direction == Direction::Inbound {
            return;
        }
        if let Some(position) = builder {
            let builder = &mut self.builders[usize::from(position)];
            builder.linked_at = if builder.links.is_empty() { now } else { builder.linked_at };
            builder.links.push(OwnLink {
                id: peer.link,
                answered: Round::default(),
                heard_at: now,
                asked: Default::default(),
            });
            self.want(bit_of(position));
        }
    }

    /// Forgets a link, and asks others for the heartbeats that it brought.
    pub fn handle_peer_down(&mut self, link: LinkId) {
        self.peers.remove(&link);
        self.want(self.those(|builder| builder.source == Some(link)));
        for builder in &mut self.builders {
            builder.links.retain(|ours| ours.id != link);
            builder.source.take_if(|source| *source == link);
        }
    }

    /// A peer wants the heartbeats of these builders. Only a gossip peer's question is passed on.
    pub fn handle_ask(&mut self, link: LinkId, nonce: Nonce, wanted: BuilderSet) {
        if let Some(asker) = self.peers.get_mut(&link).filter(|_| wanted & self.others != 0) {
            // An answer to this nonce is as good as one to the last.
            let wanted = wanted & self.others;
            *asker = Asker { nonce, wanted: asker.wanted | wanted, unsent: asker.unsent | wanted };
            self.look_at = Moment::START;
        }
    }

    /// Takes a heartbeat that has come on `link`, with its proof if it is an answer. Returns whether it is news.
    pub fn handle_heartbeat(
        &mut self,
        link: LinkId,
        heartbeat: &Arc<Heartbeat>,
        proof: Option<&Proof>,
        cx: &mut Context<'_>,
    ) -> bool {
        let Some(builder) = self.builders.get_mut(usize::from(heartbeat.builder)) else {
            cx.outbox.close(link, CloseReason::Misbehaved("a heartbeat of no builder"));
            return false;
        };
        let question = proof.and_then(|proof| Some((self.rounds.find(proof.nonce)?, proof)));
        let asked = question.as_ref().map(|(question, _)| (question.round, question.asked_at));
        let slack = builder.slack();
        let own_link = builder.links.iter_mut().find(|ours| ours.id == link);
        let is_direct = own_link.is_some();
        let newness = match own_link {
            Some(own_link) => {
                if !own_link.hear(asked, (self.awake_from, slack), cx.now) {
                    self.wanted |= bit_of(heartbeat.builder);
                }
                Some((own_link.answered, own_link.heard_at))
            }
            None => asked.filter(|_| self.others & bit_of(heartbeat.builder) != 0),
        };
        let Some((round, at)) = newness else { return false };
        let is_news = builder.history.last().is_none_or(|last| {
            round > last.round || is_direct && round == last.round && heartbeat.stamp >= last.stamp
        });
        let is_wanted =
            question.as_ref().is_some_and(|(question, _)| question.is_wanted(heartbeat.builder));
        if let Some((question, proof)) = question.filter(|_| is_wanted || is_news && !is_direct) {
            if proof.root() != heartbeat.root || !heartbeat.is_genuine(cx.params) {
                cx.outbox.close(link, CloseReason::Misbehaved("a forged heartbeat"));
                return false;
            }
            question.pass_on((heartbeat, proof), &mut self.peers, cx.outbox);
        }
        if !is_news {
            return false;
        }
        let had_route = builder.routes(cx.now).any(|route| route == link);
        builder.source = Some(link);
        builder.history.add(ReceivedBeat {
            status: heartbeat.status,
            round,
            at,
            stamp: heartbeat.stamp,
        });
        if !had_route {
            self.look_at = Moment::START;
        }
        true
    }

    /// When [`advance`](Self::advance) is next due.
    pub fn poll_timeout(&self) -> Moment {
        self.look_at.min(self.period_ends_at)
    }

    /// Asks the question that is due, if any.
    pub fn advance(&mut self, outbox: &mut Outbox, now: Moment) {
        if now < self.poll_timeout() {
            return;
        }
        if now >= self.period_ends_at {
            let mut slacks = Vec::from_iter(self.builders.iter().map(Builder::slack));
            slacks.sort_unstable();
            self.period_ends_at =
                now + PERIOD + slacks.get(slacks.len() / 2).copied().unwrap_or_default();
            self.wanted |=
                self.those(|builder| !builder.sends_unasked() || builder.is_overdue(now));
        }
        let passed_on = self.within_reach_for_peers(now);
        let is_due = self.wanted != 0 && self.own_budget.solvent_at() <= now;
        if is_due || passed_on != 0 && self.peers_budget.solvent_at() <= now {
            let budget = if is_due { &mut self.own_budget } else { &mut self.peers_budget };
            budget.spend(1, now);
            self.ask(passed_on, outbox, now);
            self.look_at = Moment::NEVER;
        } else {
            let waits =
                [(self.wanted != 0, &self.own_budget), (passed_on != 0, &self.peers_budget)];
            let due =
                waits.iter().filter(|(waits, _)| *waits).map(|(_, budget)| budget.solvent_at());
            self.look_at = due.min().unwrap_or(Moment::NEVER);
        }
    }

    /// Asks for what the node wants, and for `passed_on`.
    fn ask(&mut self, passed_on: BuilderSet, outbox: &mut Outbox, now: Moment) {
        let own = std::mem::take(&mut self.wanted);
        let wanted = own | passed_on;
        self.peers.values_mut().for_each(|asker| asker.unsent &= !passed_on);
        // This may take the place of our last question on the way, so it has every nonce that lacks an answer.
        let unserved = self.peers.iter().filter(|(_, asker)| asker.wanted != 0);
        let askers = unserved.map(|(link, asker)| (*link, *asker)).collect();
        let lost = own & self.those(|builder| builder.is_overdue(now));
        // A few builders that have become late are no sign of bad peers, and would get a question through each. So one
        // peer is asked, and none while there is a link.
        let is_late = |builder: &Builder| {
            builder.is_congested() || builder.history.last().is_some_and(|it| it.is_fresh(now))
        };
        let are_few = 2 * lost.count_ones() < self.others.count_ones();
        // Nor are many, while builders say that they are full. Questions through every peer would keep them so.
        let is_full = |builder: &Builder| {
            builder
                .history
                .last()
                .is_some_and(|it| it.status.is_congested && now - it.at < 2 * FRESH_FOR)
        };
        let late = match lost {
            0 => 0,
            _ if 3 * self.those(is_full).count_ones() > self.others.count_ones() => lost,
            _ if are_few => lost & self.those(is_late),
            _ => 0,
        };
        let mut asks = BTreeMap::from_iter(self.peers.keys().map(|link| (*link, lost & !late)));
        if let Some(one) = asks.values_mut().choose(&mut self.rng) {
            *one |= late & self.those(|builder| builder.links.is_empty());
        }
        let round = self.rounds.next();
        for (builder, bit) in self.builders.iter_mut().zip((0..).map(bit_of)) {
            for link in builder.routes(now) {
                *asks.entry(link).or_default() |= wanted & bit;
            }
            // Another question would only queue behind one that is slow to be answered.
            for ours in builder.links.iter_mut().filter(|_| wanted & bit != 0) {
                if ours.answered >= ours.asked.0 || now - ours.asked.1 >= OVERDUE_ON_LINK {
                    ours.asked = (round, now);
                } else if now - ours.asked.1 > SLOW_ANSWER {
                    asks.entry(ours.id).and_modify(|wanted| *wanted &= !bit);
                }
            }
        }
        let nonce = self.rounds.begin(Nonce(self.rng.random()), askers, now).nonce();
        for (link, wanted) in asks.into_iter().filter(|(_, wanted)| *wanted != 0) {
            outbox.send(link, HeartbeatMessage::Ask(nonce, wanted));
        }
    }

    /// The part of the peers' questions that can be passed on. The rest waits until we have found a route for our
    /// own sake, so no question floods the network or goes round in circles. A few congested builders are left in peace.
    fn within_reach_for_peers(&self, now: Moment) -> BuilderSet {
        let waiting = self.peers.iter().filter(|(_, asker)| asker.unsent != 0);
        let reached = waiting.fold(0, |all, (asking, asker)| {
            all | asker.unsent
                & self.those(|builder| builder.routes(now).any(|link| link != *asking))
        });
        let congested = if reached == 0 { 0 } else { self.those(Builder::is_congested) };
        if 3 * congested.count_ones() < self.others.count_ones() {
            reached & !congested
        } else {
            reached
        }
    }

    /// The same as [`ask_all`](Self::ask_all), for some of them.
    pub fn want(&mut self, builders: BuilderSet) {
        if builders & self.others != 0 {
            self.wanted |= builders & self.others;
            self.look_at = Moment::START;
        }
    }

    fn those(&self, is_chosen: impl Fn(&Builder) -> bool) -> BuilderSet {
        let chosen = self.builders.iter().zip(0..).filter(|(builder, _)| is_chosen(builder));
        chosen.map(|(_, position)| bit_of(position)).sum::<BuilderSet>() & self.others
    }
}
