//! One courier and some builders' endpoints, joined by links that take time and carry real bytes.

mod dials;
mod herds;
mod hints;
mod hostile;
mod links;
mod refused;
mod rounds;
mod searches;
mod uplinks;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::ChainView;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainParams, MemoryView, StandInVerifier, Tx};
use ferro_pool::{Limits, Options, Pool, Reason};
use ferro_wire::courier::{BuilderSet, CourierMessage, ParcelId, Priority, Question, Report};
use ferro_wire::heartbeat::BuilderStatus;
use ferro_wire::{Clock, Contact, LinkId, Message, Moment, NodeId, Purpose};

use super::*;
use crate::builders::Builders;
use crate::neighbours::Neighbours;
use crate::sender::{Permissions, Sender};
use ferro_relay::heartbeats::{ReceivedBeat, Round};
use ferro_relay::intake::{self, Intake};
use ferro_relay::{Direction, LinkAction, Outbox, Peer};

const ONE_WAY: Duration = Duration::from_millis(50);
const FIRST: ParcelId = ParcelId { priority: Priority(0), serial: 0 };

struct Builder {
    endpoint: Endpoint,
    intake: Intake,
    pool: Pool,
    link: Option<LinkId>,
    lane: Option<LinkId>,
    is_ready: bool,
    is_frozen: bool,
    /// Whether dials go unanswered.
    is_crowded: bool,
    /// How long an offer waits for the intake. Questions do not.
    backlog: Duration,
    /// How long every message waits on its way there.
    lag: Duration,
    /// The least time between the messages that it reads from a link, and when it reads the last that was sent.
    reads_every: Duration,
    reads_last_at: [Moment; 2],
}

enum Packet {
    Up(LinkId),
    ToEndpoint(LinkId, CourierMessage),
    ToCourier(LinkId, CourierMessage),
}

struct Network {
    sender: Sender,
    /// The sender's own node, of which only an empty pool is used.
    home: Builder,
    /// Without this no link for rescues comes up.
    has_lanes: bool,
    /// If the sender's way out is narrow: its bytes a second, and when it is next free.
    uplink: Option<(u64, Moment)>,
    outbox: Outbox,
    builders: Vec<Builder>,
    chain: MemoryView,
    packets: VecDeque<(Moment, Packet)>,
    now: Moment,
    dials: usize,
    last_dial: LinkId,
}

impl Builder {
    fn new() -> Self {
        let pool = Pool::new(Limits::default(), Arc::new(StandInVerifier::new(0)), 1);
        let (endpoint, intake) =
            (Endpoint::new(None, 1, Moment::START), Intake::new(1, Moment::START));
        Self {
            endpoint,
            intake,
            pool,
            link: None,
            lane: None,
            is_ready: true,
            is_frozen: false,
            is_crowded: false,
            backlog: Duration::ZERO,
            lag: Duration::ZERO,
            reads_every: Duration::ZERO,
            reads_last_at: [Moment::START; 2],
        }
    }

    fn has(&self, link: LinkId) -> bool {
        [self.link, self.lane].contains(&Some(link))
    }

    /// Returns its greeting.
    fn open(&mut self, link: LinkId, now: Moment) -> Option<LinkAction> {
        let peer @ Peer { id, .. } = caller(link, Purpose::Courier);
        let mut outbox = Outbox::default();
        self.intake.handle_peer_up(&peer, now);
        self.endpoint.handle_peer_up(link, id, &mut outbox);
        outbox.poll()
    }

    /// Takes a message, if there is one, and then has its timer fire once.
    fn step(
        &mut self,
        message: Option<(LinkId, CourierMessage)>,
        view: &MemoryView,
        now: Moment,
    ) -> Vec<LinkAction> {
        let Self { endpoint, intake, pool, is_ready, lane, .. } = self;
        let (is_ready, outbox) = (*is_ready, &mut Outbox::default());
        if let Some((link, message)) = message {
            let cx = &mut Context { routes: &[], now, intake, pool, view, is_ready, outbox };
            if *lane == Some(link) {
                endpoint.handle_rescue((link, NodeId([0; 32])), message, cx);
            } else {
                endpoint.handle_message(link, message, cx);
            }
        }
        intake.handle_timeout(&mut intake::Context {
            clock: Clock { now, unix_ms: 0 },
            pool,
            view,
            outbox,
        });
        for verdict in intake.take_verdicts() {
            endpoint.handle_verdict(
                verdict,
                &Neighbours::default(),
                &mut Context { routes: &[], now, intake, pool, view, is_ready, outbox },
            );
        }
        pool.drain_changes().iter().for_each(|change| endpoint.handle_pool_change(change));
        endpoint.handle_timeout(outbox, now);
        intake.assert_invariants();
        let is_credit = |action: &LinkAction| matches!(action, LinkAction::Credit { .. });
        std::iter::from_fn(|| outbox.poll()).filter(|action| !is_credit(action)).collect()
    }
}

impl Network {
    fn new(builders: u8, settings: &Settings) -> Self {
        Self::start(builders, settings, false)
    }

    fn start(builders: u8, settings: &Settings, has_lanes: bool) -> Self {
        let contact = |k| Contact { id: NodeId([k; 32]), address: ([127, 0, 0, k], 1).into() };
        let contacts = (0..builders).map(|k| (contact(k), 1 << k)).collect();
        let courier = Courier::new(settings, contacts, 1, Moment::START);
        let params = ChainParams {
            builders: (0..builders).map(|k| [k; 32]).collect(),
            ..ChainParams::default()
        };
        let known = Builders::new(params, NodeId([255; 32]));
        let permissions = Permissions { packages_by_carrier: false, payments_by_courier: true };
        let mut network = Self {
            sender: Sender::new(courier, known, permissions, [1; 32], Moment::START),
            home: Builder::new(),
            has_lanes,
            uplink: None,
            outbox: Outbox::default(),
            builders: (0..builders).map(|_| Builder::new()).collect(),
            chain: MemoryView::new(),
            packets: VecDeque::new(),
            now: Moment::START,
            dials: 0,
            last_dial: LinkId(0),
        };
        if has_lanes {
            network.sender.courier.warm_up(Moment::START);
        }
        network.run_ms(1_000);
        network
    }

    fn send(&mut self, serial: u64, txs: &[Tx]) -> ParcelId {
        let id = ParcelId { priority: Priority(0), serial };
        self.keep(id, txs.into(), true);
        id
    }

    fn keep(&mut self, id: ParcelId, contents: Contents, is_new: bool) {
        self.drive(|sender, cx| sender.keep_package(id, contents, is_new, cx));
    }

    fn drive<T>(&mut self, input: impl FnOnce(&mut Sender, &mut Context<'_>) -> T) -> T {
        let Self { sender, home: Builder { intake, pool, .. }, chain: view, outbox, .. } = self;
        input(
            sender,
            &mut Context { routes: &[], now: self.now, intake, pool, view, is_ready: true, outbox },
        )
    }

    /// The builder on this link sends a heartbeat.
    fn say_ready(&mut self, link: LinkId) {
        let at = self.builders.iter().position(|builder| builder.link == Some(link)).unwrap();
        let (tip, report) = (self.chain.tip().into(), Report::of(&self.builders[at].pool));
        let status = BuilderStatus {
            is_ready: true,
            tip,
            report,
            refilled: ferro_wire::heartbeat::Refilled::Wholly,
            builder_peers: 0,
            snapshot: None,
            listeners: 0,
            is_behind: false,
            is_congested: false,
        };
        let word = ReceivedBeat {
            status,
            round: Round::FIRST,
            at: self.now,
            stamp: self.now.as_micros() / 1_000,
        };
        self.sender.handle_beat(at as u16, &word, self.now);
    }

    fn run_ms(&mut self, span_ms: u64) {
        let end = self.now + Duration::from_millis(span_ms);
        loop {
            self.carry_out_couriers_actions();
            let doors = self
                .builders
                .iter()
                .map(|builder| builder.endpoint.poll_timeout().min(builder.intake.poll_timeout()));
            let packet = self.packets.front().map(|(at, _)| *at);
            let next = doors.chain(packet).fold(self.sender.poll_timeout(), Moment::min);
            self.now = self.now.max(next).min(end);
            if next > end {
                return;
            }
            match self.packets.pop_front_if(|(at, _)| *at <= self.now) {
                Some((_, packet)) => self.deliver(packet),
                None => {
                    self.drive(Sender::handle_timeout);
                    (0..self.builders.len()).for_each(|at| self.at_endpoint(at, None));
                }
            }
        }
    }

    fn carry_out_couriers_actions(&mut self) {
        while let Some(action) = self.outbox.poll() {
            let packet = match action {
                LinkAction::Dial { link, contact } if self.outbox.take_rescue_dial(link) => {
                    let builder = &mut self.builders[usize::from(contact.id.0[0])];
                    if builder.is_crowded || !self.has_lanes {
                        continue;
                    }
                    (builder.lane, builder.reads_last_at[1]) = (Some(link), self.now);
                    builder.intake.handle_peer_up(&caller(link, Purpose::Rescue), self.now);
                    Packet::Up(link)
                }
                LinkAction::Dial { link, contact } => {
                    (self.dials, self.last_dial) = (self.dials + 1, link);
                    let builder = &mut self.builders[usize::from(contact.id.0[0])];
                    if builder.is_crowded {
                        continue;
                    }
                    (builder.link, builder.reads_last_at[0]) = (Some(link), self.now);
                    if let Some(LinkAction::Send { message, .. }) = builder.open(link, self.now) {
                        let packet = Packet::ToCourier(link, over_the_wire(&message));
                        self.post(self.now + 3 * ONE_WAY, packet);
                    }
                    Packet::Up(link)
                }
                LinkAction::Send { link, message } => {
                    let leaves_at = self.uplink.as_mut().map_or(self.now, |(rate, free_at)| {
                        let micros = 1_000_000 * message.encoded_len() as u64 / *rate;
                        *free_at = self.now.max(*free_at) + Duration::from_micros(micros);
                        *free_at
                    });
                    let (message, mut at) = (over_the_wire(&message), leaves_at + ONE_WAY);
                    if let Some(builder) =
                        self.builders.iter_mut().find(|builder| builder.has(link))
                    {
                        let last_at =
                            &mut builder.reads_last_at[usize::from(builder.lane == Some(link))];
                        at = (at + builder.lag).max(*last_at + builder.reads_every);
                        *last_at = at;
                        at += builder.backlog * u32::from(message.offers().next().is_some());
                    }
                    self.post(at, Packet::ToEndpoint(link, message));
                    continue;
                }
                LinkAction::Close { link, .. } | LinkAction::Pause { link, .. } => {
                    self.cut(link);
                    continue;
                }
                LinkAction::Credit { .. } | LinkAction::Drain { .. } => continue,
            };
            self.post(self.now + ONE_WAY, packet);
        }
    }

    fn post(&mut self, at: Moment, packet: Packet) {
        self.packets.insert(self.packets.partition_point(|packet| packet.0 <= at), (at, packet));
    }

    fn deliver(&mut self, packet: Packet) {
        match packet {
            Packet::Up(link) => self.drive(|sender, cx| sender.handle_courier_up(link, cx)),
            Packet::ToCourier(link, message) => {
                self.drive(|sender, cx| sender.handle_courier_message(link, message, cx));
            }
            Packet::ToEndpoint(link, message) => {
                let hears = |builder: &Builder| builder.has(link) && !builder.is_frozen;
                if let Some(at) = self.builders.iter().position(hears) {
                    self.at_endpoint(at, Some((link, message)));
                }
            }
        }
    }

    /// An honest courier must never be paused or thrown out.
    fn at_endpoint(&mut self, at: usize, message: Option<(LinkId, CourierMessage)>) {
        for action in self.builders[at].step(message, &self.chain, self.now) {
            let LinkAction::Send { link, message } = action else { panic!("{action:?}") };
            let packet = Packet::ToCourier(link, over_the_wire(&message));
            self.post(self.now + ONE_WAY, packet);
        }
    }

    /// Puts a package in one builder's pool, as gossip would.
    fn plant(&mut self, at: usize, txs: &[Tx]) {
        self.builders[at].pool.submit(txs, &self.chain, Options::default()).unwrap();
        self.at_endpoint(at, None);
    }

    fn cut(&mut self, link: LinkId) {
        self.sender.handle_peer_down(link, self.now);
        for builder in &mut self.builders {
            builder.link.take_if(|main| *main == link);
            builder.lane.take_if(|lane| *lane == link);
            builder.intake.handle_peer_down(link);
            builder.endpoint.handle_peer_down(link, NodeId([0; 32]));
        }
    }

    fn restart(&mut self, at: usize) {
        self.cut(self.builders[at].link.unwrap());
        self.builders[at].lane.into_iter().for_each(|lane| self.cut(lane));
        self.builders[at] = Builder::new();
    }

    fn links(&self) -> Vec<LinkId> {
        self.sender.courier.links_to(BuilderSet::MAX).into_iter().map(|(_, link)| link).collect()
    }

    fn holding(&self, id: ParcelId) -> usize {
        self.sender.receipts(id, self.now).holding
    }
}

fn caller(link: LinkId, purpose: Purpose) -> Peer {
    let (id, address) = (NodeId([0; 32]), ([127, 0, 0, 1], 1).into());
    Peer { link, id, address, direction: Direction::Inbound, purpose, is_builder: false }
}

fn over_the_wire(message: &Message) -> CourierMessage {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    assert!(Message::decode(&bytes[..bytes.len() - 1]).is_err());
    let Ok(Message::Courier(message)) = Message::decode(&bytes) else { panic!("{message:?}") };
    message
}

fn rescue(fee_sat: u64, wallet: u32) -> [Tx; 2] {
    let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(0).version(3).anchor().build();
    let child = TxBuilder::new([Utxo::anchor_of(&parent), Utxo::genesis(wallet)]).version(3);
    [parent, child.fee_sat(fee_sat).build()]
}

fn payment(coin: u32, fee_sat: u64) -> [Tx; 1] {
    [TxBuilder::new([Utxo::genesis(coin)]).fee_sat(fee_sat).build()]
}

#[test]
fn a_parcel_takes_one_way_and_its_receipts_a_round_trip() {
    let mut network = Network::new(3, &Settings::default());
    let id = network.send(0, &rescue(10_000, 1));
    network.run_ms(50);
    assert!(network.builders.iter().all(|builder| builder.pool.len() == 2));
    network.run_ms(50);
    assert_eq!(network.holding(id), 3);
    network.run_ms(60_000);
    let CourierStats { offers: 3, asks, notices: 0 } = network.sender.courier.stats() else {
        panic!()
    };
    assert!(asks <= 3 * 24, "one question for each round");
}

#[test]
fn a_confirmed_parcel_is_kept_for_a_builder_that_was_cut_off_but_not_for_ever() {
    let mut network = Network::new(3, &Settings::default());
    for (coin, cut_off_ms, arrives) in [(0, 60_000, true), (1, 400_000, false)] {
        network.builders[2].is_frozen = true;
        let txs = payment(coin, 1_000);
        let id = network.send(coin.into(), &txs);
        network.run_ms(100);
        network.sender.handle_confirmed(id, network.now);
        let asks = network.sender.courier.stats().asks;
        network.sender.hurry_round();
        network.run_ms(1_000);
        assert_eq!(network.sender.courier.stats().asks, asks, "the others are left in peace");
        network.run_ms(cut_off_ms);
        network.restart(2);
        network.run_ms(3_000);
        assert_eq!(network.builders[2].pool.contains(&txs[0].txid()), arrives);
    }
    let id = network.send(2, &payment(2, 1_000));
    network.run_ms(100);
    network.sender.handle_confirmed(id, network.now);
    assert_eq!(network.holding(id), 0);
}

#[test]
fn a_pin_that_only_one_builder_sees_is_reported_and_outlasted() {
    let mut network = Network::new(3, &Settings::default());
    let (ours, pin) = (rescue(10_000, 1), rescue(11_000, 2));
    let id = network.send(0, &ours);
    network.run_ms(100);
    network.plant(1, &pin);
    network.run_ms(150);
    let Receipts { holding: 2, refusing } = network.sender.receipts(id, network.now) else {
        panic!()
    };
    let [(NodeId([1, ..]), refusal)] = &refusing[..] else { panic!("{refusing:?}") };
    assert_eq!(
        (refusal.reason, &refusal.conflicts[..]),
        (Reason::InsufficientFee, &[pin[1].txid()][..])
    );
    assert_eq!(refusal.shortfall_sat, Some(1_000 + u64::from(ours[1].size())));

    let offers = network.sender.courier.stats().offers;
    for bump in 1..=1_000 {
        network.plant(1, &rescue(11_000 + 300 * bump, 2));
        network.run_ms(2);
    }
    assert!(
        network.sender.courier.stats().offers - offers <= 6,
        "a bump loop is not our bandwidth"
    );
    network.plant(1, &payment(2, 900_000));
    network.run_ms(600);
    assert_eq!(
        network.sender.receipts(id, network.now),
        Receipts { holding: 3, refusing: Vec::new() }
    );
}

#[test]
fn a_refusal_stays_with_its_age_until_the_builder_answers_anew() {
    let mut network = Network::new(1, &Settings::default());
    network.plant(0, &rescue(11_000, 2));
    let id = network.send(0, &rescue(10_000, 1));
    network.run_ms(100);
    network.restart(0);
    network.builders[0].is_ready = false;
    network.run_ms(60_000);
    let ages_s = |network: &Network| {
        Vec::from_iter(
            network.sender.refusals(id, network.now).iter().map(|refusal| refusal.age.as_secs()),
        )
    };
    assert_eq!(ages_s(&network), [60]);
    assert_eq!(
        network.sender.receipts(id, network.now),
        Receipts::default(),
        "it raises no ladder"
    );

    network.builders[0].is_ready = true;
    network.run_ms(5_000);
    assert_eq!((ages_s(&network), network.holding(id)), (vec![], 1));
}

#[test]
fn a_restarted_builder_loses_its_receipt_and_gives_none_until_it_has_caught_up() {
    let mut network = Network::new(2, &Settings::default());
    let id = network.send(0, &rescue(10_000, 1));
    network.run_ms(100);
    network.restart(0);
    network.builders[0].is_ready = false;
    assert_eq!(network.holding(id), 1);
    network.run_ms(5_000);
    assert_eq!(
        network.sender.receipts(id, network.now),
        Receipts { holding: 1, refusing: Vec::new() }
    );
    network.builders[0].is_ready = true;
    network.run_ms(600);
    assert_eq!(network.holding(id), 2);
}

#[test]
fn a_block_uncovers_a_loss_that_was_not_reported() {
    let mut network = Network::new(1, &Settings::default());
    network.send(0, &rescue(10_000, 1));
    network.run_ms(100);
    network.builders[0].pool = Builder::new().pool;
    network.sender.hurry_round();
    network.run_ms(200);
    assert_eq!(network.builders[0].pool.len(), 2);
}

#[test]
fn a_parcel_is_offered_again_when_a_report_shows_the_floor_below_it() {
    let mut network = Network::new(1, &Settings::default());
    let limits = Limits { max_vbytes: 2_000, ..Limits::default() };
    network.builders[0].pool = Pool::new(limits, Arc::new(StandInVerifier::new(0)), 1);
    (100..130).for_each(|coin| network.plant(0, &payment(coin, 1_000 * u64::from(coin))));
    let id = ParcelId { priority: Priority(30_000), serial: 0 };
    network.keep(id, rescue(10_000, 1).into(), true);
    let report = |network: &mut Network| {
        network.run_ms(200);
        network.say_ready(network.builders[0].link.unwrap());
        network.run_ms(1_000);
        (network.sender.courier.stats().offers, network.holding(id))
    };
    assert_eq!(report(&mut network), (1, 0));
    network.builders[0].pool = Builder::new().pool;
    assert_eq!(report(&mut network), (2, 1));
}

#[test]
fn a_frozen_builder_delays_nobody_and_gets_everything_when_it_thaws() {
    let mut network = Network::new(2, &Settings::default());
    network.builders[0].is_frozen = true;
    let ids: Vec<_> = (0..10_000).map(|k| network.send(k.into(), &payment(k, 1_000))).collect();
    network.run_ms(20_000);
    assert!(ids.iter().all(|id| network.holding(*id) == 1));
    network.builders[0].is_frozen = false;
    network.run_ms(60_000);
    assert!(ids.iter().all(|id| network.holding(*id) == 2));

    let asks = network.sender.courier.stats().asks;
    network.sender.hurry_round();
    network.run_ms(2_400);
    assert!(
        network.sender.courier.stats().asks - asks <= 2 * 2_048,
        "a round does not cost them all"
    );
}

#[test]
fn a_door_pauses_waste_and_throws_out_forgery() {
    let (mut builder, view) = (Builder::new(), MemoryView::new());
    (1..=2).for_each(|link| _ = builder.open(LinkId(link), Moment::START));
    let mut offer = |link, tx: Tx| {
        let offer = CourierMessage::Offer(FIRST, [tx].into());
        builder.step(Some((LinkId(link), offer)), &view, Moment::START)
    };
    let is_pause = |action: &LinkAction| matches!(action, LinkAction::Pause { .. });
    let cheap = TxBuilder::new([Utxo::genesis(0)]).fee_sat(0).pad(90_000);
    assert!((0..50).any(|_| offer(1, cheap.build()).iter().any(is_pause)));
    let forged = TxBuilder::new([Utxo::genesis(0)]).fee_sat(1_000).bad_signature();
    assert!(matches!(offer(2, forged.build())[..], [LinkAction::Close { .. }]));
}

#[test]
fn notices_to_a_crowd_leave_in_slices() {
    let (mut builder, view) = (Builder::new(), MemoryView::new());
    let held = payment(0, 1_000);
    builder.pool.submit(&held, &view, Options::default()).unwrap();
    for link in (0..1_000).map(LinkId) {
        builder.open(link, Moment::START);
        let ask = CourierMessage::Check(Vec::from_iter(Question::new(FIRST, &held)));
        builder.step(Some((link, ask)), &view, Moment::START);
    }
    builder.pool.submit(&payment(0, 9_000), &view, Options::default()).unwrap();
    let slices: Vec<_> = (0..5).map(|_| builder.step(None, &view, Moment::START).len()).collect();
    assert_eq!(slices, [256, 256, 256, 232, 0]);
}

#[test]
fn links_open_when_needed_and_an_evicted_sender_stays_away_until_then() {
    let cold = Settings {
        warm_from_start: false,
        warm_s: 600,
        when_gossip_fails: false,
        ..Settings::default()
    };
    let mut network = Network::new(1, &cold);
    network.sender.courier.keep_warm(network.now);
    network.run_ms(1_000);
    assert_eq!(network.dials, 0);
    let id = network.send(0, &payment(0, 1_000));
    network.run_ms(150);
    assert_eq!(network.holding(id), 1);

    network.sender.forget(id);
    let link = network.builders[0].link.unwrap();
    network.sender.courier.handle_dismissal(link);
    network.cut(link);
    network.run_ms(300_000);
    assert_eq!(network.dials, 1);
    let id = network.send(1, &payment(1, 1_000));
    network.run_ms(150);
    assert_eq!(network.holding(id), 1);

    network.sender.forget(id);
    network.run_ms(601_000);
    assert_eq!((network.dials, network.sender.courier.links()), (2, 0));
}

#[test]
fn a_rescue_takes_a_new_link_when_the_old_one_has_gone_silent() {
    let mut network = Network::new(1, &Settings::default());
    // Nothing that is sent on the old link arrives.
    network.builders[0].link = None;
    let id = network.send(0, &rescue(10_000, 1));
    network.run_ms(1_200);
    assert_eq!((network.holding(id), network.dials), (1, 2));
}

#[test]
fn a_builder_that_takes_dials_and_is_slow_to_answer_is_not_dialled_over_and_over() {
    let mut network = Network::new(1, &Settings::default());
    network.builders[0].is_frozen = true;
    network.send(0, &rescue(10_000, 1));
    network.run_ms(14_000);
    assert_eq!(network.dials, 2);
}

#[test]
fn a_lone_rescue_overtakes_a_herd_that_outbids_it_and_none_of_those_overflows_the_builder() {
    let mut network = Network::start(1, &Settings::default(), true);
    for coin in 100..20_100 {
        let id = ParcelId { priority: Priority(9_000), serial: coin.into() };
        network.keep(id, payment(coin, 1_000).into(), true);
    }
    let txs = rescue(10_000, 1);
    network.sender.lone.insert(txs[1].txid(), ());
    let id = network.send(0, &txs);
    network.run_ms(100);
    assert!(network.holding(id) == 1 && network.builders[0].pool.len() < 10_000);
    network.run_ms(500);
    assert_eq!(
        (network.builders[0].pool.len(), network.builders[0].endpoint.stats().postponed),
        (20_002, 0)
    );
}
