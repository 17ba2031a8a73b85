//! One courier and some builders' doors, joined by links that take time and carry real bytes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{MemoryView, StandInVerifier, Tx};
use ferro_pool::{Limits, Options, Pool, Reason};

use super::*;
use crate::gossip::Context;
use crate::wire::Message;
use crate::{Clock, Contact, LinkAction, LinkId, Moment, NodeId, Outbox};

const ONE_WAY: Duration = Duration::from_millis(50);

struct Builder {
    door: Door,
    pool: Pool,
    link: Option<LinkId>,
    is_ready: bool,
    is_frozen: bool,
}

enum Packet {
    Up(LinkId),
    ToDoor(LinkId, CourierMessage),
    ToCourier(LinkId, CourierMessage),
}

struct Network {
    courier: Courier,
    outbox: Outbox,
    builders: Vec<Builder>,
    chain: MemoryView,
    packets: VecDeque<(Moment, Packet)>,
    now: Moment,
    dials: usize,
}

impl Builder {
    fn new(settings: &Settings) -> Self {
        let pool = Pool::new(Limits::default(), Arc::new(StandInVerifier::new(0)), 1);
        let door = Door::new(settings, 1, Moment::START);
        Self { door, pool, link: None, is_ready: true, is_frozen: false }
    }
}

impl Network {
    fn new(builders: u8, settings: &Settings) -> Self {
        let contact = |k| Contact { id: NodeId([k; 32]), address: ([127, 0, 0, k], 1).into() };
        let mut network = Self {
            courier: Courier::new(settings, (0..builders).map(contact).collect(), 1, Moment::START),
            outbox: Outbox::default(),
            builders: (0..builders).map(|_| Builder::new(settings)).collect(),
            chain: MemoryView::new(),
            packets: VecDeque::new(),
            now: Moment::START,
            dials: 0,
        };
        network.run_ms(1_000);
        network
    }

    fn send(&mut self, serial: u64, txs: &[Tx]) -> ParcelId {
        let id = ParcelId { priority: Priority(0), serial };
        self.courier.send(id, txs.into(), &mut self.outbox, self.now);
        id
    }

    fn run_ms(&mut self, span_ms: u64) {
        let end = self.now + Duration::from_millis(span_ms);
        loop {
            self.carry_out_couriers_actions();
            let doors = self.builders.iter().map(|builder| builder.door.poll_timeout());
            let packet = self.packets.front().map(|(at, _)| *at);
            let next = doors.chain(packet).fold(self.courier.poll_timeout(), Moment::min);
            self.now = self.now.max(next).min(end);
            if next > end {
                return;
            }
            match self.packets.pop_front_if(|(at, _)| *at <= self.now) {
                Some((_, packet)) => self.deliver(packet),
                None => {
                    self.courier.handle_timeout(&mut self.outbox, self.now);
                    (0..self.builders.len()).for_each(|at| self.at_door(at, Door::handle_timeout));
                }
            }
        }
    }

    fn carry_out_couriers_actions(&mut self) {
        while let Some(action) = self.outbox.poll() {
            let packet = match action {
                LinkAction::Dial { link, contact } => {
                    self.dials += 1;
                    self.builders[usize::from(contact.id.0[0])].link = Some(link);
                    Packet::Up(link)
                }
                LinkAction::Send { link, message } => Packet::ToDoor(link, over_the_wire(&message)),
                LinkAction::Close { link, .. } | LinkAction::Pause { link, .. } => {
                    self.cut(link);
                    continue;
                }
            };
            self.packets.push_back((self.now + ONE_WAY, packet));
        }
    }

    fn deliver(&mut self, packet: Packet) {
        match packet {
            Packet::Up(link) => self.courier.handle_peer_up(link, &mut self.outbox, self.now),
            Packet::ToCourier(link, message) => {
                self.courier.handle_message(link, message, &mut self.outbox, self.now);
            }
            Packet::ToDoor(link, message) => {
                let hears = |builder: &Builder| builder.link == Some(link) && !builder.is_frozen;
                if let Some(at) = self.builders.iter().position(hears) {
                    self.at_door(at, |door, cx| door.handle_message(link, message, cx));
                }
            }
        }
    }

    /// An honest courier must never be paused or thrown out.
    fn at_door(&mut self, at: usize, act: impl FnOnce(&mut Door, &mut Context<'_>)) {
        let Builder { door, pool, is_ready, .. } = &mut self.builders[at];
        let mut outbox = Outbox::default();
        let clock = Clock { now: self.now, unix_ms: 0 };
        act(
            door,
            &mut Context {
                clock,
                pool,
                view: &self.chain,
                is_ready: *is_ready,
                outbox: &mut outbox,
            },
        );
        pool.drain_changes().iter().for_each(|change| door.handle_pool_change(change, &mut outbox));
        while let Some(action) = outbox.poll() {
            let LinkAction::Send { link, message } = action else { panic!("{action:?}") };
            let packet = Packet::ToCourier(link, over_the_wire(&message));
            self.packets.push_back((self.now + ONE_WAY, packet));
        }
    }

    /// Puts a package in one builder's pool, as gossip would.
    fn plant(&mut self, at: usize, txs: &[Tx]) {
        self.at_door(at, |_, cx| _ = cx.pool.submit(txs, cx.view, Options::default()).unwrap());
    }

    fn cut(&mut self, link: LinkId) {
        self.courier.handle_peer_down(link, self.now);
        for builder in &mut self.builders {
            builder.link.take_if(|it| *it == link);
            builder.door.handle_peer_down(link);
        }
    }

    fn restart(&mut self, at: usize) {
        self.cut(self.builders[at].link.unwrap());
        self.builders[at] = Builder::new(&Settings::default());
    }

    fn holding(&self, id: ParcelId) -> usize {
        self.courier.receipts(id).holding
    }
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
    assert_eq!(network.courier.stats(), CourierStats { offers: 3, asks: 0, notices: 0 });
}

#[test]
fn a_pin_that_only_one_builder_sees_is_reported_and_outlasted() {
    let mut network = Network::new(3, &Settings::default());
    let (ours, pin) = (rescue(10_000, 1), rescue(11_000, 2));
    let id = network.send(0, &ours);
    network.run_ms(100);
    network.plant(1, &pin);
    network.run_ms(150);
    let Receipts { holding: 2, refusing } = network.courier.receipts(id) else { panic!() };
    let [(NodeId([1, ..]), refusal)] = &refusing[..] else { panic!("{refusing:?}") };
    assert_eq!(
        (refusal.reason, &refusal.conflicts[..]),
        (Reason::InsufficientFee, &[pin[1].txid()][..])
    );
    assert_eq!(refusal.shortfall_sat, Some(1_000 + u64::from(ours[1].size())));

    let offers = network.courier.stats().offers;
    for bump in 1..=1_000 {
        network.plant(1, &rescue(11_000 + 300 * bump, 2));
        network.run_ms(2);
    }
    assert!(network.courier.stats().offers - offers <= 6, "a bump loop is not our bandwidth");
    network.plant(1, &payment(2, 900_000));
    network.run_ms(600);
    assert_eq!(network.courier.receipts(id), Receipts { holding: 3, refusing: Vec::new() });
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
    assert_eq!(network.courier.receipts(id), Receipts { holding: 1, refusing: Vec::new() });
    network.builders[0].is_ready = true;
    network.run_ms(600);
    assert_eq!(network.holding(id), 2);
}

#[test]
fn a_block_uncovers_a_loss_that_was_not_reported() {
    let mut network = Network::new(1, &Settings::default());
    network.send(0, &rescue(10_000, 1));
    network.run_ms(100);
    network.builders[0].pool = Builder::new(&Settings::default()).pool;
    network.courier.handle_block();
    network.run_ms(200);
    assert_eq!(network.builders[0].pool.len(), 2);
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

    let asks = network.courier.stats().asks;
    network.courier.handle_block();
    network.run_ms(60_000);
    assert_eq!(network.courier.stats().asks - asks, 2 * 512, "a block does not cost them all");
}

#[test]
fn an_overloaded_door_goes_by_real_fees_and_not_by_claims() {
    let mut network = Network::new(1, &Settings { door_ms_per_s: 1, ..Settings::default() });
    let (link, best) = (network.builders[0].link.unwrap(), payment(9_999, 50_000));
    let boasts = (0..3_000).map(|k| (u32::MAX, k, payment(k, 1_000)));
    for (priority, serial, txs) in boasts.chain([(0, 9_999, best.clone())]) {
        let id = ParcelId { priority: Priority(priority), serial: serial.into() };
        let offer = CourierMessage::Offer(id, txs.into());
        network.at_door(0, |door, cx| door.handle_message(link, offer, cx));
    }
    network.run_ms(30);
    let pool = &network.builders[0].pool;
    assert!(pool.contains(&best[0].txid()) && pool.len() < 2_000);
}

#[test]
fn a_door_pauses_waste_and_throws_out_forgery() {
    let Builder { mut door, mut pool, .. } = Builder::new(&Settings::default());
    let (view, mut outbox) = (MemoryView::new(), Outbox::default());
    let cheap = TxBuilder::new([Utxo::genesis(0)]).fee_sat(0).pad(90_000);
    let mut offer = |tx: Tx| {
        let clock = Clock { now: Moment::START, unix_ms: 0 };
        let mut cx =
            Context { clock, pool: &mut pool, view: &view, is_ready: true, outbox: &mut outbox };
        door.handle_message(
            LinkId(1),
            CourierMessage::Offer(ParcelId::FIRST, [tx].into()),
            &mut cx,
        );
        std::iter::from_fn(|| outbox.poll()).last().unwrap()
    };
    assert!((0..50).any(|_| matches!(offer(cheap.build()), LinkAction::Pause { .. })));
    assert!(matches!(offer(cheap.bad_signature().build()), LinkAction::Close { .. }));
}

#[test]
fn links_open_when_needed_and_an_evicted_sender_stays_away_until_then() {
    let cold = Settings { warm_from_start: false, warm_s: 600, ..Settings::default() };
    let mut network = Network::new(1, &cold);
    network.courier.keep_warm(network.now);
    network.run_ms(1_000);
    assert_eq!(network.dials, 0);
    let id = network.send(0, &payment(0, 1_000));
    network.run_ms(150);
    assert_eq!(network.holding(id), 1);

    network.courier.forget(id);
    let link = network.builders[0].link.unwrap();
    network.courier.handle_dismissal(link);
    network.cut(link);
    network.run_ms(300_000);
    assert_eq!(network.dials, 1);
    let id = network.send(1, &payment(1, 1_000));
    network.run_ms(150);
    assert_eq!(network.holding(id), 1);

    network.courier.forget(id);
    network.run_ms(601_000);
    assert_eq!((network.dials, network.courier.links()), (2, 0));
}
