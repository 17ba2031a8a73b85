//! Attacks on a node with default settings, whose payments gossip does not deliver.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, Settings, Submission};
use ferro_pool::Pool;
use ferro_relay::peers::PeerInfo;
use ferro_wire::courier::{CourierMessage, ParcelId, Priority};
use ferro_wire::gossip::{GossipMessage, Magnitude, Offer, Package, Salt, ShortId};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{LinkId, Message, Purpose};

use crate::rig::{Rig, contact, network};

pub const BUILDERS: usize = 3;
pub const RELAY: usize = BUILDERS;
const SALT: Salt = Salt(0);

pub fn run_ms(rig: &mut Rig, millis: u64) {
    let end = rig.now + Duration::from_millis(millis);
    while rig.turn(end).is_some() {}
}

pub fn payment(coin: u32, fee_sat: u64) -> Tx {
    TxBuilder::new([Utxo::genesis(coin)]).fee_sat(fee_sat).build()
}

pub fn send_raw(rig: &mut Rig, host: usize, tx: &Tx) {
    let txs = vec![tx.clone()];
    rig.call(host, Call::Submit(Submission { txs, max_feerate: None, by_courier: false }));
}

/// Runs `attack` every 10 ms, until the first `builders` hosts have `tx`.
pub fn assert_arrives(
    rig: &mut Rig,
    (builders, tx): (usize, &Tx),
    mut attack: impl FnMut(&mut Rig),
) {
    let holds = |pool: &Pool| pool.key_of(&tx.txid()).and_then(|key| pool.tx(key)) == Some(tx);
    let has_arrived = |rig: &Rig| (0..builders).all(|builder| holds(rig.node(builder).pool()));
    let millis = (10..=30_000).step_by(10).find(|_| {
        attack(rig);
        run_ms(rig, 10);
        has_arrived(rig)
    });
    println!("it arrived after {millis:?} ms");
    assert!(millis.is_some_and(|millis| millis <= 10_000));
}

/// A relay whose gossip leads to no builder.
pub fn island() -> Rig {
    let mut settings = network(BUILDERS, 1, 1_000_000, true);
    settings[RELAY].peers.outbound = 1;
    settings[RELAY].membership.listen_port = 0;
    let mut rig = Rig::new(settings, 1);
    rig.carries_gossip = false;
    rig
}

#[test]
fn a_payment_leaves_by_courier_although_strangers_once_took_the_node_s_places() {
    let mut rig = island();
    run_ms(&mut rig, 20_000);
    // They share the relay's /16, and two builders are enough.
    for builder in 0..2 {
        for _ in 0..rig.hosts[builder].settings.peers.max_couriers {
            rig.say_from([20 + RELAY as u8, 0, 9, 9], builder, Purpose::Courier, []);
            run_ms(&mut rig, 0);
        }
    }
    rig.dismiss_strangers();
    run_ms(&mut rig, 3_600_000);
    let tx = payment(0, 5_000);
    send_raw(&mut rig, RELAY, &tx);
    assert_arrives(&mut rig, (BUILDERS, &tx), |_| {});
}

#[test]
fn a_payment_leaves_by_courier_although_the_node_is_evicted_while_it_is_watched() {
    for millis in [10, 990, 4_500, 7_000, 7_900] {
        let mut rig = island();
        run_ms(&mut rig, 20_000);
        let knock = |rig: &mut Rig| {
            for builder in 0..BUILDERS {
                rig.say_from([20 + RELAY as u8, 0, 9, 9], builder, Purpose::Courier, []);
            }
            run_ms(rig, 0);
        };
        // A builder has the relay's link, and one from each other builder.
        (BUILDERS..rig.hosts[0].settings.peers.max_couriers).for_each(|_| knock(&mut rig));
        let (tx, evict_at) = (payment(0, 5_000), rig.now + Duration::from_millis(millis));
        send_raw(&mut rig, RELAY, &tx);
        assert_arrives(&mut rig, (BUILDERS, &tx), |rig| {
            if rig.now == evict_at {
                assert_eq!(rig.node(RELAY).courier().links(), BUILDERS);
                knock(rig);
                assert_eq!(rig.node(RELAY).courier().links(), 0);
            }
        });
    }
}

/// The counterparty's rival is there from the seventh second to the ninth. Then it is cycled out.
#[test]
fn a_payment_leaves_by_courier_although_it_was_displaced_at_the_eighth_second() {
    let mut rig = island();
    run_ms(&mut rig, 20_000);
    let tx = payment(0, 5_000);
    send_raw(&mut rig, RELAY, &tx);
    run_ms(&mut rig, 7_000);
    let rival = TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(20_000).build();
    rig.push_as_stranger(RELAY, &[vec![rival]]);
    run_ms(&mut rig, 2_000);
    assert!(!rig.node(RELAY).pool().contains(&tx.txid()));
    rig.push_as_stranger(RELAY, &[vec![payment(1, 30_000)]]);
    run_ms(&mut rig, 100);
    assert!(rig.node(RELAY).pool().contains(&tx.txid()));
    assert_arrives(&mut rig, (BUILDERS, &tx), |_| {});
}

/// Only the builders see the rival, and it is cycled out after 40 s.
#[test]
fn a_payment_leaves_by_courier_although_it_was_pinned_for_long() {
    let mut rig = island();
    run_ms(&mut rig, 20_000);
    let rival = TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(20_000).build();
    (0..BUILDERS).for_each(|builder| rig.push_as_stranger(builder, &[vec![rival.clone()]]));
    let tx = payment(0, 5_000);
    send_raw(&mut rig, RELAY, &tx);
    run_ms(&mut rig, 40_000);
    (0..BUILDERS).for_each(|builder| rig.push_as_stranger(builder, &[vec![payment(1, 30_000)]]));
    assert_arrives(&mut rig, (BUILDERS, &tx), |_| {});
}

/// A stranger gives each builder 16,400 transactions in one second.
#[test]
fn a_payment_leaves_by_courier_although_one_summary_overflows() {
    let mut rig = island();
    run_ms(&mut rig, 20_000);
    let tx = payment(0, 5_000);
    send_raw(&mut rig, RELAY, &tx);
    run_ms(&mut rig, 10);
    let junk: Vec<Tx> = (1..=16_400).map(|coin| payment(coin, 200)).collect();
    for (builder, txs) in
        (0..BUILDERS).flat_map(|builder| junk.chunks(64).map(move |txs| (builder, txs)))
    {
        rig.say_as_stranger(builder, Purpose::Courier, [offer(txs)]);
    }
    assert_arrives(&mut rig, (BUILDERS, &tx), |_| {});
}

/// A neighbour gives the builders the payment with a witness that leaves it a sixth of its feerate.
#[test]
fn a_payment_leaves_by_courier_although_the_builders_have_a_heavier_twin() {
    let mut rig = island();
    run_ms(&mut rig, 20_000);
    let tx = payment(0, 5_000);
    let twin = TxBuilder::new([Utxo::genesis(0)]).fee_sat(5_000).witness_pad(2_200).build();
    send_raw(&mut rig, RELAY, &tx);
    (0..BUILDERS).for_each(|builder| rig.push_as_stranger(builder, &[vec![twin.clone()]]));
    assert_arrives(&mut rig, (BUILDERS, &tx), |_| {});
}

pub fn offer(txs: &[Tx]) -> Message {
    CourierMessage::Offer(ParcelId { priority: Priority(0), serial: 0 }, txs.into()).into()
}

/// The builder checks 16,000 signatures a second, and 2,000 couriers at a time forge twenty each. They
/// first connected before the node's last turn, and it has no credit.
#[test]
fn a_package_keeps_its_place_among_forgers() {
    let mut settings = network(1, 1, 1_000_000, true);
    settings[0].chain.signature_extra_hashes = 128;
    let mut rig = Rig::new(settings, 1);
    (rig.carries_gossip, rig.hosts[0].signature_time) = (false, Duration::from_secs(1) / 16_000);
    run_ms(&mut rig, 20_000);
    let join = |rig: &mut Rig| rig.say_as_stranger(0, Purpose::Courier, []);
    let mut forgers: Vec<LinkId> = (0..2_000).map(|_| join(&mut rig)).collect();
    let submit = |rig: &mut Rig, tx: &Tx| {
        let txs = vec![tx.clone()];
        rig.call(1, Call::Submit(Submission { txs, max_feerate: None, by_courier: true }));
    };
    rig.push_as_stranger(0, &[vec![payment(0, 5_000)]]);
    run_ms(&mut rig, 100);
    submit(&mut rig, &payment(0, 5_000));
    run_ms(&mut rig, 100);
    let mut coins = (1..).map(Utxo::genesis);
    let tx = TxBuilder::new(coins.by_ref().take(21)).fee_sat(50_000).build();
    let mut forge = |rig: &mut Rig, link| {
        let forged = TxBuilder::new(coins.by_ref().take(20)).fee_sat(50_000).bad_signature();
        rig.say_on(0, link, offer(&[forged.build()]));
    };
    forgers.iter().for_each(|link| forge(&mut rig, *link));
    submit(&mut rig, &tx);
    assert_arrives(&mut rig, (1, &tx), |rig| {
        for link in &mut forgers {
            if rig.node(0).peers().info(*link).is_none() {
                *link = join(rig);
                forge(rig, *link);
            }
        }
    });
}

/// A builder, a relay that gossips with it, and a second relay that gossips only with the first.
fn line(dials_builder: bool) -> Rig {
    let mut settings: Vec<Settings> = network(1, 2, 1_000_000, true);
    settings.iter_mut().for_each(|node| node.peers.rotate_outbound = false);
    settings[0].chain.signature_extra_hashes = 128;
    (settings[0].peers.outbound, settings[1].peers.outbound) = (0, 1);
    if !dials_builder {
        (settings[0].peers.outbound, settings[1].peers.outbound) = (1, 0);
        settings[0].peers.bootstrap = vec![contact(1)];
    }
    (settings[2].peers.outbound, settings[2].peers.bootstrap) = (1, vec![contact(1)]);
    settings[2].membership.listen_port = 0;
    let mut rig = Rig::new(settings, 1);
    run_ms(&mut rig, 20_000);
    let is_builder = |info: &PeerInfo| info.peer.is_builder && info.peer.purpose == Purpose::Gossip;
    assert_eq!([1, 2].map(|host| rig.node(host).peers().iter().any(is_builder)), [true, false]);
    rig
}

/// Strangers at one or more hosts, who deliver what they have offered.
#[derive(Default)]
struct Crowd {
    links: BTreeMap<usize, Vec<LinkId>>,
    stock: BTreeMap<(usize, u32, u16), Tx>,
}

impl Crowd {
    fn join(&mut self, rig: &mut Rig, host: usize, count: usize) {
        rig.to_strangers.get_or_insert_default();
        let open =
            |_| rig.say_as_stranger(host, Purpose::Gossip, [GossipMessage::Open(SALT).into()]);
        self.links.insert(host, (0..count).map(open).collect());
    }

    fn offer(&mut self, rig: &mut Rig, (host, turn): (usize, u32), tx: Tx) {
        let (id, size) = (SALT.short_id(&tx), Magnitude::of(tx.size().into()));
        let offers = vec![Offer { id, feerate: Magnitude::MAX, size }];
        let link = self.links[&host][turn as usize % self.links[&host].len()];
        assert!(rig.say_on(
            host,
            link,
            GossipMessage::Announce { again: false, is_fed: false, offers }
        ));
        self.stock.insert((host, id.prefix, id.tag), tx);
    }

    fn answer(&mut self, rig: &mut Rig) {
        for ((host, link), message) in rig.to_strangers.replace(Vec::new()).unwrap() {
            let answer: Message = match message {
                Message::Peer(PeerMessage::Ping(nonce)) => PeerMessage::Pong(nonce).into(),
                Message::Gossip(GossipMessage::Fetch { ids, .. }) => {
                    let take = |id: &ShortId| self.stock.remove(&(host, id.prefix, id.tag));
                    let packages = ids.iter().map(take).map(Package::from_iter);
                    GossipMessage::Deliver(packages.collect()).into()
                }
                _ => continue,
            };
            rig.say_on(host, link, answer);
        }
    }
}

/// The builder checks 16,000 signatures a second, and ninety strangers keep it busy. The first relay
/// is given 300 payments a second that outbid the wallet's.
fn cross_while_checks_are_busy(wallet: usize) {
    let mut rig = line(true);
    (rig.hosts[0].signature_time, rig.delay) =
        (Duration::from_secs(1) / 16_000, Duration::from_millis(30));
    let mut crowd = Crowd::default();
    crowd.join(&mut rig, 0, 90);
    crowd.join(&mut rig, 1, 10);
    run_ms(&mut rig, 300);
    let (mut wide, mut coins) = (0, 1..);
    let mut attack = |rig: &mut Rig| {
        for _ in 0..10 {
            wide += 1;
            let inputs = (0..30).map(|at| Utxo::genesis((1 << 24) + 30 * wide + at));
            crowd.offer(rig, (0, wide), TxBuilder::new(inputs).fee_sat(2_500).build());
        }
        for coin in coins.by_ref().take(3) {
            crowd.offer(rig, (1, coin), payment(coin, 9_000));
        }
        crowd.answer(rig);
    };
    for _ in 0..500 {
        attack(&mut rig);
        run_ms(&mut rig, 10);
    }
    let tx = payment(0, 2_000);
    send_raw(&mut rig, wallet, &tx);
    assert_arrives(&mut rig, (1, &tx), attack);
}

#[test]
fn long_checks_at_the_builder_do_not_keep_back_a_distant_node_s_payment() {
    cross_while_checks_are_busy(2);
}

#[test]
fn long_checks_at_the_builder_do_not_keep_back_its_neighbour_s_payment() {
    cross_while_checks_are_busy(1);
}

/// The builder checks 8,000 signatures a second. The junk has half as many, in bursts, and 500 twins a second.
fn cross_among_second_copies(wallet: usize) {
    let mut rig = line(false);
    (rig.hosts[0].signature_time, rig.delay) =
        (Duration::from_secs(1) / 8_000, Duration::from_millis(150));
    let mut crowd = Crowd::default();
    (0..2).for_each(|host| crowd.join(&mut rig, host, 10));
    run_ms(&mut rig, 1_000);
    let (mut coins, mut steps) = (1.., 0);
    let mut attack = |rig: &mut Rig| {
        steps += 1;
        for turn in (0..120).filter(|_| steps % 100 == 0) {
            let inputs = coins.by_ref().take(33).map(Utxo::genesis);
            crowd.offer(rig, (1, turn), TxBuilder::new(inputs).fee_sat(500_000).build());
        }
        // The first is the same at both ends. Such needless offers end eager relay.
        for (at, coin) in coins.by_ref().take(6).enumerate() {
            for host in [0, 1] {
                let twin =
                    TxBuilder::new([Utxo::genesis(coin)]).fee_sat(9_000).witness_pad(host.min(at));
                crowd.offer(rig, (host, coin), twin.build());
            }
        }
        crowd.answer(rig);
    };
    for _ in 0..1_000 {
        attack(&mut rig);
        run_ms(&mut rig, 10);
    }
    let tx = payment(0, 2_000);
    send_raw(&mut rig, wallet, &tx);
    assert_arrives(&mut rig, (1, &tx), attack);
}

#[test]
fn second_copies_at_the_builder_do_not_keep_back_a_distant_node_s_payment() {
    cross_among_second_copies(2);
}

#[test]
fn second_copies_at_the_builder_do_not_keep_back_its_neighbour_s_payment() {
    cross_among_second_copies(1);
}
