//! What a shortlist tells those who ask for it about a node's own payments.

use ferro_wire::gossip::{GossipMessage, Magnitude, Salt};
use ferro_wire::{LinkId, Message, Purpose};

use crate::fallback::{payment, run_ms, send_raw};
use crate::rig::{Rig, contact, network};

/// This builder's key is the asker's.
const ASKER: usize = 3;
const RELAY: usize = 4;

/// A stranger and a builder have dialled the relay.
fn with_askers() -> (Rig, [LinkId; 2]) {
    let mut rig = Rig::new(network(RELAY, 1, 1_000_000, true), 1);
    run_ms(&mut rig, 20_000);
    rig.kill(ASKER, 0);
    run_ms(&mut rig, 20_000);
    rig.to_strangers = Some(Vec::new());
    let open = || [GossipMessage::Open(Salt(0)).into()];
    let stranger = rig.say_as_stranger(RELAY, Purpose::Gossip, open());
    let builder = rig.say_as(contact(ASKER), RELAY, Purpose::Gossip, open());
    run_ms(&mut rig, 200);
    (rig, [stranger, builder])
}

/// The ranks that each is told when it says that it is behind.
fn ask(rig: &mut Rig, links: [LinkId; 2]) -> [Vec<Magnitude>; 2] {
    links.into_iter().for_each(|link| assert!(rig.say_on(RELAY, link, GossipMessage::Behind)));
    run_ms(rig, 300);
    let said = rig.to_strangers.replace(Vec::new()).unwrap();
    links.map(|link| {
        let offers = said.iter().filter_map(|(to, message)| match message {
            Message::Gossip(GossipMessage::Shortlist(offers)) if to.1 == link => Some(offers),
            _ => None,
        });
        offers.flatten().map(|it| it.feerate).collect()
    })
}

#[test]
fn a_payment_stands_out_in_a_shortlist_neither_by_its_rank_nor_by_its_absence() {
    let ranks_if_last_starts_at = |host| {
        let (mut rig, links) = with_askers();
        (1..10).for_each(|coin| send_raw(&mut rig, 0, &payment(coin, 5_000)));
        run_ms(&mut rig, 500);
        send_raw(&mut rig, host, &payment(0, 5_000));
        run_ms(&mut rig, 3_600);
        ask(&mut rig, links)
    };
    let relayed = ranks_if_last_starts_at(0);
    assert_eq!(relayed[0].len(), 10);
    assert_eq!(ranks_if_last_starts_at(RELAY), relayed);
}

#[test]
fn a_payment_gets_its_true_rank_once_the_builders_are_slow_to_show_it() {
    for (millis, counts) in [(2_000, [0, 0]), (3_600, [0, 1])] {
        let (mut rig, links) = with_askers();
        // No link has brought anything, so the payment has no cover.
        rig.carries_gossip = false;
        send_raw(&mut rig, RELAY, &payment(0, 5_000));
        run_ms(&mut rig, millis);
        rig.carries_gossip = true;
        assert_eq!(ask(&mut rig, links).map(|it| it.len()), counts);
    }
}
