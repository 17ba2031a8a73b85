//! Whole networks of [`Peers`], in virtual time.

mod net;
mod slots;
mod unread;

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_wire::peers::Hello;

use self::net::{Net, Plan};
use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn settled(plan: Plan) -> Net {
    let mut net = Net::new(plan);
    net.run(5 * SECOND);
    net
}

#[test]
fn small_networks_link_everyone_once() {
    for (nodes, seed) in (2..=9).flat_map(|nodes| (0..10).map(move |seed| (nodes, seed))) {
        let net = settled(Plan { nodes, builders: nodes.min(2), seed, ..Plan::default() });
        for node in 0..nodes {
            let others: Vec<usize> = (0..nodes).filter(|other| *other != node).collect();
            assert_eq!(net.neighbours(node), others, "{nodes} nodes, seed {seed}");
        }
    }
}

#[test]
fn the_graph_is_connected_and_has_no_hubs_however_nodes_share_hosts() {
    for per_host in [1, 47, 400] {
        let net = settled(Plan { nodes: 400, builders: 10, per_host, ..Plan::default() });
        for node in 0..400 {
            assert_eq!(net.chosen(node).len(), 8, "node {node}, {per_host} to a host");
            assert!(net.neighbours(node).len() <= 40, "node {node}, {per_host} to a host");
        }
        assert!((0..10).all(|a| (0..10).all(|b| a == b || net.neighbours(a).contains(&b))));
        assert!(net.hops_from(399).iter().all(|hops| *hops <= 4), "{per_host} to a host");
    }
}

#[test]
fn a_settled_network_stays_as_it_is() {
    let mut net = settled(Plan { nodes: 30, ..Plan::default() });
    let (links, dials) = (net.links(), net.dials);
    net.run(200 * SECOND);
    assert_eq!((net.links(), net.dials), (links, dials));
    assert!(net.peers(5).iter().all(|info| info.round_trip.is_some()));
}

#[test]
fn a_restarted_node_gets_its_links_back() {
    for keeps_disk in [true, false] {
        let mut net = settled(Plan { nodes: 60, ..Plan::default() });
        net.run(5 * SECOND);
        let before = net.neighbours(40);
        let chosen = net.chosen(40);
        net.stop(40);
        net.run(30 * SECOND);
        net.start(40, keeps_disk);
        net.run(2 * SECOND);
        let after = net.neighbours(40);
        let mut expected = before.iter().filter(|peer| keeps_disk || !chosen.contains(peer));
        assert!(expected.all(|peer| after.contains(peer)), "{before:?}, then {after:?}");
        assert!((0..60).all(|node| net.chosen(node).len() <= 8));
    }
}

#[test]
fn a_partition_is_noticed_and_mends_after_both_sides_have_refilled() {
    let mut net = settled(Plan { nodes: 80, builders: 1, ..Plan::default() });
    let crossing = |net: &Net| net.links().iter().filter(|(a, b)| a % 2 != b % 2).count();
    let before = crossing(&net);
    net.is_split = true;
    net.run(40 * SECOND);
    assert_eq!(crossing(&net), 0);
    assert!((0..80).all(|node| net.neighbours(node).len() >= 8));
    net.is_split = false;
    net.run(2 * SECOND);
    assert!(crossing(&net) >= before * 9 / 10, "{} of {before}", crossing(&net));
}

#[test]
fn turning_the_network_off_and_on_restores_the_links() {
    let mut net = settled(Plan { nodes: 30, ..Plan::default() });
    let before = net.neighbours(20);
    net.act(20, |peers, out| peers.set_active(out, false));
    net.run(10 * SECOND);
    assert!(net.links().iter().all(|(a, b)| *a != 20 && *b != 20));
    net.act(20, |peers, out| peers.set_active(out, true));
    net.run(2 * SECOND);
    assert_eq!(net.neighbours(20), before);
}

#[test]
fn only_a_peer_that_brings_nothing_loses_its_slot() {
    let mut net = settled(Plan { nodes: 60, ..Plan::default() });
    let before = net.chosen(30);
    net.withholder = Some(before[0]);
    net.run(125 * SECOND);
    let after = net.chosen(30);
    assert!(!after.contains(&before[0]) && before[1..].iter().all(|peer| after.contains(peer)));
    assert_eq!(after.len(), 8);
}

#[test]
fn a_nodes_only_way_out_is_never_rotated() {
    let mut net = settled(Plan { nodes: 30, outbound: 1, ..Plan::default() });
    let has_guests = |node: &usize| net.neighbours(*node).len() > 1;
    let node = (3..30).find(has_guests).unwrap();
    let before = net.chosen(node);
    net.withholder = Some(before[0]);
    net.run(125 * SECOND);
    assert_eq!(net.chosen(node), before);
}

/// One builder, greeted by hand.
struct Endpoint {
    peers: Peers,
    out: Outbox,
}

impl Endpoint {
    fn new(settings: Settings) -> Self {
        let id = ferro_wire::NodeId([0xff; 32]);
        let network = Network { builders: vec![id], ..Network::default() }.into();
        let me = Membership { id, listen_port: 1, network };
        Self {
            peers: Peers::new(settings, me, &[], [0; 32], Moment::START),
            out: Outbox::default(),
        }
    }

    /// Greets as node `number` from the address group `group`.
    fn knock(&mut self, number: u16, group: u8, change: impl FnOnce(&mut Hello)) -> Option<Peer> {
        let (link, now) = (self.out.new_link(), Moment::from_micros(number.into()));
        let remote = Contact { id: net::id(number.into()), address: ([20, group, 0, 1], 9).into() };
        let (version, purpose) = (ferro_wire::VERSION, Purpose::Gossip);
        let mut hello = Hello {
            version,
            features: Default::default(),
            network: 0,
            purpose,
            listen_port: 0,
            insists: true,
        };
        change(&mut hello);
        self.peers.handle_link_up(&mut self.out, now, link, remote);
        let peer = self.peers.handle_message(&mut self.out, now, link, PeerMessage::Hello(hello));
        while let Some(action) = self.out.poll() {
            if let crate::LinkAction::Close { link, reason } = action {
                self.peers.handle_link_down(now, link, Some(reason));
            }
        }
        peer
    }
}

#[test]
fn another_version_is_refused_without_a_ban_and_unknown_features_are_welcome() {
    let (mut endpoint, features) =
        (Endpoint::new(Settings::default()), ferro_wire::peers::Features(0xf0));
    assert!(endpoint.knock(1, 0, |hello| hello.version = 2).is_none());
    let upgraded = endpoint.knock(1, 0, |hello| hello.features = features).unwrap();
    assert_eq!(endpoint.peers.info(upgraded.link).unwrap().features, features);
    assert_eq!(endpoint.peers.stats().banned, 0);
}

#[test]
fn filling_the_slots_evicts_only_the_fillers_own_links() {
    for purpose in [Purpose::Gossip, Purpose::Courier] {
        let settings = Settings { max_inbound: 1_000, max_couriers: 118, ..Settings::default() };
        let mut endpoint = Endpoint::new(settings);
        let mut honest = BTreeSet::new();
        for number in 0..2_000 {
            let group = if number % 100 == 99 { 1 + (number / 100) as u8 } else { 0 };
            let peer = endpoint.knock(number, group, |hello| hello.purpose = purpose).unwrap();
            honest.extend((group != 0).then_some(peer.link));
        }
        assert!(honest.iter().all(|link| endpoint.peers.info(*link).is_some()));
        assert_eq!(endpoint.peers.iter().count(), MAX_GOSSIP_LINKS - 8 - 2);
    }
}

#[test]
fn a_courier_that_brings_fees_outlasts_a_flood_from_its_own_address() {
    let mut endpoint = Endpoint::new(Settings { max_couriers: 100, ..Settings::default() });
    let as_courier = |hello: &mut Hello| hello.purpose = Purpose::Courier;
    let wallet = endpoint.knock(0, 0, as_courier).unwrap();
    for number in 1..1_000 {
        endpoint.knock(number, 0, as_courier).unwrap();
        if number % 50 == 0 {
            endpoint.peers.handle_credit(wallet.link);
        }
    }
    assert!(endpoint.peers.info(wallet.link).is_some());
}

#[test]
fn a_tick_visits_thousands_of_links_a_few_at_a_time() {
    let mut endpoint = Endpoint::new(Settings::default());
    for number in 0..3_000 {
        endpoint.knock(number, 0, |hello| hello.purpose = Purpose::Courier).unwrap();
    }
    let mut pings = 0;
    for now in (1..=241).map(|second| Moment::START + second * SECOND) {
        while endpoint.peers.poll_timeout() <= now {
            endpoint.peers.handle_timeout(&mut endpoint.out, now, |_| 0);
            let actions = std::iter::from_fn(|| endpoint.out.poll()).count();
            assert!(actions <= LINKS_PER_SLICE);
            pings += actions;
        }
    }
    assert_eq!(pings, 3_000);
}

#[test]
fn other_versions_other_networks_and_the_banned_are_refused() {
    let mut endpoint = Endpoint::new(Settings::default());
    assert_eq!(endpoint.knock(1, 1, |hello| hello.version += 1), None);
    assert_eq!(endpoint.knock(1, 1, |hello| hello.network += 1), None);
    let peer = endpoint.knock(1, 1, |_| {}).unwrap();
    endpoint.peers.handle_link_down(
        Moment::START,
        peer.link,
        Some(CloseReason::Misbehaved("test")),
    );
    assert_eq!(endpoint.knock(1, 1, |_| {}), None);
    assert!(endpoint.knock(2, 1, |_| {}).is_some(), "its neighbour is not");
}

/// `cargo test --release -p ferro-relay shape_at_full_size -- --ignored --nocapture`
#[test]
#[ignore = "a measurement, of about a minute"]
fn shape_at_full_size() {
    let measure = |seed, join_s: u32| {
        let joining = join_s * SECOND;
        let plan = Plan { nodes: 12_000, builders: 40, per_host: 47, joining, seed, outbound: 8 };
        let mut net = Net::new(plan);
        net.run(joining + 10 * SECOND);
        let mut degrees: Vec<usize> = (40..12_000).map(|node| net.neighbours(node).len()).collect();
        degrees.sort_unstable();
        let hops: Vec<u32> =
            (0..12_000).step_by(600).flat_map(|node| net.hops_from(node + 599)).collect();
        println!(
            "joining in {join_s} s: links of a relay min {} median {} p99 {} max {}; \
             hops mean {:.2} max {}; {:.1} dials a node",
            degrees[0],
            degrees[degrees.len() / 2],
            degrees[degrees.len() * 99 / 100],
            degrees[degrees.len() - 1],
            hops.iter().map(|hops| f64::from(*hops)).sum::<f64>() / hops.len() as f64,
            hops.iter().max().unwrap(),
            net.dials as f64 / 12_000.0,
        );
    };
    std::thread::scope(|scope| {
        for (seed, join_s) in [(1, 1), (2, 30), (3, 120)] {
            scope.spawn(move || measure(seed, join_s));
        }
    });
}

fn command(net: &mut Net, node: usize, command: PeerCommand) -> Result<(), PeerCommandError> {
    let mut outcome = Ok(());
    net.act(node, |peers, out| outcome = peers.handle_command(out, command));
    net.run(5 * SECOND);
    outcome
}

#[test]
fn an_added_node_is_linked_besides_the_slots_and_redialled_until_it_is_removed() {
    let plan = Plan { nodes: 60, outbound: 2, ..Plan::default() };
    let mut net = settled(plan);
    let mut strangers = (10..59).filter(|node| !net.neighbours(59).contains(node));
    let [kept, tried] = [(); 2].map(|()| strangers.next().unwrap());
    let is_linked = |net: &Net| [kept, tried].map(|node| net.neighbours(59).contains(&node));
    command(&mut net, 59, PeerCommand::Add(plan.contact(kept))).unwrap();
    command(&mut net, 59, PeerCommand::TryOnce(plan.contact(tried))).unwrap();
    assert_eq!(is_linked(&net), [true, true]);
    assert_eq!(net.peers(59).links.count(Role::Outbound), 2);
    let again = command(&mut net, 59, PeerCommand::Add(plan.contact(kept)));
    assert_eq!(again, Err(PeerCommandError::AlreadyAdded));

    for node in [kept, tried] {
        command(&mut net, 59, PeerCommand::DisconnectAddress(plan.contact(node).address)).unwrap();
    }
    assert_eq!(is_linked(&net), [true, false]);
    command(&mut net, 59, PeerCommand::Remove(net::id(kept))).unwrap();
    assert_eq!(is_linked(&net), [false, false]);
    assert!(net.peers(59).dialer.added.is_empty());
}

#[test]
fn a_silent_courier_is_dropped_after_four_minutes() {
    let mut endpoint = Endpoint::new(Settings::default());
    let idle = endpoint.knock(0, 0, |hello| hello.purpose = Purpose::Courier).unwrap().link;
    let mut closed = Vec::new();
    for second in 1..300 {
        let now = Moment::START + second * SECOND;
        endpoint.peers.handle_timeout(&mut endpoint.out, now, |_| 0);
        while let Some(action) = endpoint.out.poll() {
            if let crate::LinkAction::Drain { link } = action {
                endpoint.peers.handle_drained(&mut endpoint.out, now, link);
            } else if let crate::LinkAction::Close { link, reason } = action {
                endpoint.peers.handle_link_down(now, link, Some(reason));
                closed.push((link, second));
            }
        }
    }
    assert_eq!(closed, [(idle, 246)]);
}
