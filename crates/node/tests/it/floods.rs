//! What a wallet sees while strangers flood the gossip between its node and the builder. Nobody has a courier.

use std::ops::RangeFrom;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Call, Reply, Settings, Submission};
use ferro_wire::carry::{Body, Request};
use ferro_wire::courier::ParcelId;
use ferro_wire::gossip::{GossipMessage, MAX_ITEMS, Salt};
use ferro_wire::peers::PeerMessage;
use ferro_wire::{LinkId, Message, Purpose};

use crate::fallback::{payment, run_ms, send_raw};
use crate::rig::{Rig, contact, network, push};

const BUILDER: usize = 0;
const WALLET: usize = 3;
/// With the honest link, they take all of a node's inbound places.
const STRANGERS: usize = 99;
const BUSY_SIGNATURE: Duration = Duration::from_micros(62);
const DEAF: GossipMessage = GossipMessage::Floor { sat_per_kvb: u64::MAX };

/// Four nodes in a row, each of which has dialled the one before it, and has a crowd of strangers.
struct Row {
    rig: Rig,
    crowds: Vec<Vec<LinkId>>,
    coins: RangeFrom<u32>,
}

impl Row {
    /// The builder takes this long for each signature.
    fn new(signature_time: Duration) -> Self {
        Self::dialled(signature_time, [&[], &[0], &[1], &[2]])
    }

    /// Each node has dialled these instead.
    fn dialled(signature_time: Duration, dials: [&[usize]; WALLET + 1]) -> Self {
        let mut row = Self::with(dials, |settings| {
            if settings.builder_secret.is_some() && !signature_time.is_zero() {
                settings.chain.signature_extra_hashes = 128;
            }
        });
        row.rig.hosts[BUILDER].signature_time = signature_time;
        row
    }

    fn with(dials: [&[usize]; WALLET + 1], change: impl Fn(&mut Settings)) -> Self {
        let mut settings = network(1, WALLET, 1_000_000, false);
        for (settings, dials) in settings.iter_mut().zip(dials) {
            (settings.peers.outbound, settings.peers.bootstrap) = (0, Vec::new());
            settings.peers.addnode = dials.iter().copied().map(contact).collect();
            change(settings);
        }
        let mut rig = Rig::new(settings, 1);
        rig.delay = Duration::from_millis(30);
        run_ms(&mut rig, 30_000);
        let greeting = || [GossipMessage::Open(Salt(0)), DEAF].map(Message::from);
        let mut join = |host| rig.say_as_stranger(host, Purpose::Gossip, greeting());
        let crowds = (0..=WALLET).map(|host| (0..STRANGERS).map(|_| join(host)).collect());
        Self { crowds: crowds.collect(), rig, coins: 1.. }
    }

    /// The next of a node's strangers hands it a package.
    fn feed(&mut self, host: usize, txs: &[Tx]) {
        self.crowds[host].rotate_left(1);
        assert!(self.rig.say_on(host, self.crowds[host][0], push(txs)), "the attack has ended");
    }

    fn spend(&mut self, inputs: usize) -> TxBuilder {
        TxBuilder::new(self.coins.by_ref().take(inputs).map(Utxo::genesis))
    }

    /// A coin that the builder has seen spent for this fee, so that it refuses what the relays take.
    fn pinned_coin(&mut self, fee_sat: u64) -> Utxo {
        let coin = self.coins.next().unwrap();
        let pin = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(fee_sat);
        self.feed(BUILDER, &[pin.build()]);
        Utxo::genesis(coin)
    }

    /// A commitment that the relays hold, and whose only child the builder refuses.
    fn commitment(&mut self, pad: usize, child_pad: usize) -> Tx {
        let commitment = self.spend(1).outputs(2).witness_pad(pad).build();
        let child = TxBuilder::new([Utxo::of(&commitment, 1), self.pinned_coin(5_000_000)]);
        let package = [commitment.clone(), child.witness_pad(child_pad).fee_sat(5_000_000).build()];
        (1..=WALLET).for_each(|host| self.feed(host, &package));
        commitment
    }

    /// Runs `attack` every 10 ms. After `lead_ms` the wallet calls, and the builder must hold its rescue in `most_ms`.
    #[track_caller]
    fn assert_crosses(
        &mut self,
        rescue: &[Tx],
        (lead_ms, most_ms): (u64, u64),
        mut attack: impl FnMut(&mut Self),
    ) {
        for millis in (0..lead_ms + most_ms).step_by(10) {
            if millis == lead_ms {
                let (txs, by_courier) = (rescue.to_vec(), rescue.len() > 1);
                let submission = Submission { txs, max_feerate: None, by_courier };
                self.rig.call(WALLET, Call::Submit(submission));
            }
            attack(self);
            // A silent stranger would lose its link.
            for (host, crowd) in self.crowds.iter().enumerate().filter(|_| millis % 1_000 == 0) {
                crowd
                    .iter()
                    .for_each(|link| _ = self.rig.say_on(host, *link, PeerMessage::Ping(0)));
            }
            run_ms(&mut self.rig, 10);
            if rescue.iter().all(|tx| self.rig.node(BUILDER).pool().contains(&tx.txid())) {
                return;
            }
        }
        panic!("the rescue took over {most_ms} ms");
    }
}

fn with_child(parent: Tx, fee_sat: u64) -> [Tx; 2] {
    let child = TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(fee_sat).build();
    [parent, child]
}

/// 4.8 MB a second at each of these relays. It is as heavy as a large rescue, and outbids it.
fn heavy_junk(hosts: &'static [usize]) -> impl FnMut(&mut Row) {
    move |row| {
        for host in hosts.iter().chain(hosts) {
            let junk = row.spend(1).witness_pad(24_000).fee_sat(185_000).build();
            row.feed(*host, &[junk]);
        }
    }
}

#[test]
fn junk_that_imitates_a_heavy_rescue_at_relays_in_a_row_does_not_hold_it() {
    for hosts in [&[1][..], &[1, 2], &[1, 2, WALLET]] {
        let (mut row, mut attack) = (Row::new(Duration::ZERO), heavy_junk(hosts));
        (0..400).for_each(|_| attack(&mut row));
        let rescue = with_child(row.spend(1).pad(25_000).build(), 500_000);
        row.assert_crosses(&rescue, (6_000, 800), attack);
    }
}

#[test]
fn a_backlog_of_lighter_junk_does_not_hold_a_rescue_whatever_it_pays() {
    for (pad, backlog, fee_sat) in
        [(4_000, 6_000, 1_200), (4_000, 6_000, 30_000), (1_000, 45_000, 50_000)]
    {
        let mut row = Row::new(Duration::ZERO);
        let flood = |row: &mut Row, count| {
            for _ in 0..count {
                let junk = row.spend(1).witness_pad(pad).fee_sat(fee_sat).build();
                row.feed(2, &[junk]);
            }
        };
        flood(&mut row, backlog);
        let rescue = with_child(row.spend(1).pad(25_000).build(), 500_000);
        row.assert_crosses(&rescue, (200, 800), |row| flood(row, 11));
    }
}

#[test]
fn a_payment_overtakes_richer_junk_at_its_own_node() {
    let mut row = Row::new(Duration::ZERO);
    row.assert_crosses(&[payment(0, 1_000)], (100, 300), |row| {
        for _ in 0..100 {
            let junk = row.spend(1).witness_pad(50_000).fee_sat(900_000).build();
            row.feed(WALLET, &[junk]);
        }
    });
}

#[test]
fn a_heavy_sibling_does_not_make_a_rescue_wait_with_heavy_junk() {
    let (mut row, mut attack) = (Row::new(Duration::ZERO), heavy_junk(&[1, 1, 2, 2]));
    let rescue = with_child(row.commitment(4_000, 380_000), 25_000);
    (0..400).for_each(|_| attack(&mut row));
    row.assert_crosses(&rescue, (4_000, 1_000), attack);
}

/// The builder refuses each orphan's parent, and asks for it again with every child. It lacks the rescue's too.
#[test]
fn no_rate_or_weight_of_orphans_keeps_back_a_rescue_s_parent() {
    let shapes = [(0, 5), (0, 60), (1_000, 25), (10_000, 6), (30_000, 2), (390_000, 1)];
    for ((pad, per_step), host) in shapes.into_iter().flat_map(|shape| [(shape, 1), (shape, 2)]) {
        let mut row = Row::new(Duration::ZERO);
        let [_, rescue] = with_child(row.commitment([380_000, 8_000][host - 1], 0), 200_000);
        let (mut parent, mut outputs) = (rescue.clone(), (0..50).cycle());
        row.assert_crosses(&[rescue], (8_000, 500), |row| {
            for vout in outputs.by_ref().take(per_step) {
                if vout == 0 {
                    let spend = TxBuilder::new([row.pinned_coin(2_000_000)]).fee_sat(2_000_000);
                    parent = spend.outputs(50).witness_pad(pad).build();
                    (1..=host).for_each(|host| row.feed(host, std::slice::from_ref(&parent)));
                }
                row.feed(
                    host,
                    &[TxBuilder::new([Utxo::of(&parent, vout)]).fee_sat(90_000).build()],
                );
            }
        });
    }
}

#[test]
fn strangers_who_fetch_all_that_a_relay_will_serve_do_not_keep_back_a_rescue_s_parent() {
    let mut row = Row::new(Duration::ZERO);
    row.rig.to_strangers = Some(Vec::new());
    let heavy = [row.spend(1).witness_pad(390_000).fee_sat(900_000).build()];
    row.feed(1, &heavy);
    run_ms(&mut row.rig, 500);
    for ((host, link), message) in row.rig.to_strangers.take().unwrap() {
        if let (1, Message::Gossip(GossipMessage::Open(salt))) = (host, message) {
            let ids = vec![salt.short_id(&heavy[0]); MAX_ITEMS];
            row.rig.say_on(host, link, GossipMessage::Floor { sat_per_kvb: 0 });
            row.rig.say_on(host, link, GossipMessage::Fetch { whole_chunks: false, ids });
        }
    }
    let [_, rescue] = with_child(row.commitment(8_000, 0), 10_000);
    row.assert_crosses(&[rescue], (8_000, 500), heavy_junk(&[1]));
}

/// The builder checks 16,000 signatures a second, and its strangers bring more. So it takes about 50 payments a
/// second from the relay. The junk at `host` outbids a rescue with as many inputs.
fn busy_builder(host: usize, inputs: usize, per_step: usize) -> impl FnMut(&mut Row) {
    move |row| {
        for _ in 0..6 {
            let wide = row.spend(30).fee_sat(2_500).build();
            row.feed(BUILDER, &[wide]);
        }
        for _ in 0..per_step {
            let junk = row.spend(inputs).fee_sat(9_000 * inputs as u64).build();
            row.feed(host, &[junk]);
        }
    }
}

/// The junk is 300 a second, or has the shape of a rescue with 30 inputs.
#[test]
fn junk_that_outbids_a_rescue_before_a_busy_builder_does_not_hold_it() {
    for (host, inputs, per_step) in [(1, 1, 3), (WALLET, 1, 3), (1, 30, 1)] {
        let mut row = Row::new(BUSY_SIGNATURE);
        let rescue = row.spend(inputs).fee_sat(2_000 * inputs as u64).build();
        row.assert_crosses(&[rescue], (5_000, 1_000), busy_builder(host, inputs, per_step));
    }
}

/// In each, the builder's side has dialled some link of the row.
const OFF_THE_ROUTES: [[&[usize]; WALLET + 1]; 2] =
    [[&[1], &[2], &[3], &[]], [&[], &[0], &[1, 3], &[]]];

#[test]
fn junk_does_not_hold_a_rescue_whose_outbound_links_lead_to_no_builder() {
    for (dials, is_package) in OFF_THE_ROUTES.into_iter().zip([false, true]) {
        let mut row = Row::dialled(BUSY_SIGNATURE, dials);
        let rescue = with_child(payment(0, 2_000), 2_000);
        let attack = busy_builder(1, 1, 3);
        row.assert_crosses(&rescue[..=usize::from(is_package)], (5_000, 10_000), attack);
    }
}

#[test]
fn strangers_searches_do_not_stop_an_honest_one() {
    let mut row = Row::dialled(BUSY_SIGNATURE, OFF_THE_ROUTES[0]);
    let mut attack = busy_builder(1, 1, 3);
    row.assert_crosses(&[payment(0, 2_000)], (5_000, 10_000), |row| {
        attack(row);
        let junk = [row.spend(1).fee_sat(9_000).build()];
        let search = Request::urgent(1, Body::Parcel(ParcelId::BEST, junk.into())).into_search();
        assert!(row.rig.say_on(1, row.crowds[1][0], search));
    });
}

#[test]
fn strangers_are_shown_a_payment_only_off_the_routes_and_if_privacy_does_not_come_first() {
    let on_the_routes = [&[][..], &[0], &[1], &[2]];
    for (dials, is_allowed, expected) in [
        (on_the_routes, true, 0),
        (OFF_THE_ROUTES[0], false, 0),
        (OFF_THE_ROUTES[0], true, STRANGERS),
    ] {
        let mut row = Row::with(dials, |settings| settings.courier.when_gossip_fails = is_allowed);
        row.rig.to_strangers = Some(Vec::new());
        send_raw(&mut row.rig, WALLET, &payment(0, 2_000));
        run_ms(&mut row.rig, 6_000);
        let heard = row.rig.to_strangers.take().unwrap();
        let shown = heard.iter().filter(|it| matches!(it, ((WALLET, _), Message::Carry(_))));
        assert_eq!(shown.count(), expected);
        let status = row.rig.ask(WALLET, Call::PackageStatus(payment(0, 2_000).txid()));
        assert!(
            matches!(status, Reply::PackageStatus(Some(it)) if it.builders.holding == usize::from(is_allowed))
        );
    }
}
