//! What honest peers can rely on.

use std::time::Instant;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_transport::{Latency, LinkError};
use ferro_wire::Lane;
use ferro_wire::gossip::GossipMessage;

use super::*;

#[tokio::test]
async fn messages_arrive_in_order_and_every_byte_is_counted() {
    let (mut a, mut b) = pair(Config::default());
    let (at_a, at_b) = a.link(&mut b).await;
    (0..100_000).for_each(|number| a.transport.send(at_a, &ping(number)));
    for number in 0..100_000 {
        assert_eq!(number_of(b.next_beside(&mut a).await), number);
    }
    b.transport.send(at_b, &ping(7));
    assert_eq!(number_of(a.next_beside(&mut b).await), 7);
    let (sender, receiver) = (a.transport.total_traffic(), b.transport.total_traffic());
    assert!(sender.sent_bytes > 1_000_000);
    assert_eq!(sender.sent_bytes, receiver.received_bytes);
}

#[tokio::test]
async fn urgent_overtakes_bulk_that_is_under_way() {
    let (mut a, mut b) = pair(Config::default());
    let (link, _) = a.link(&mut b).await;
    let bulk = encoded(&ping(0));
    (0..2_000_000).for_each(|_| a.transport.send_frame(link, Lane::Bulk, &bulk));
    assert_eq!(number_of(b.next_beside(&mut a).await), 0);
    a.transport.send(link, &ping(1));
    let mut overtaken = 2_000_000;
    while number_of(b.next_beside(&mut a).await) == 0 {
        overtaken -= 1;
    }
    assert!(overtaken > 1_000_000, "it passed only {overtaken}");
}

#[tokio::test]
async fn last_words_arrive_before_the_hang_up() {
    for latency in [Latency::None, Latency::World] {
        let (mut a, mut b) = pair(Config { latency, ..Config::default() });
        let (at_a, at_b) = a.link(&mut b).await;
        b.transport.send(at_b, &ping(1));
        a.transport.send(at_a, &ping(2));
        a.transport.close(at_a);
        assert_eq!(number_of(b.next_beside(&mut a).await), 2);
        assert!(matches!(b.next_beside(&mut a).await, Event::Down { link, .. } if link == at_b));
    }
}

#[tokio::test]
async fn an_impostor_at_the_address_is_refused() {
    let (mut a, mut b) = pair(Config::default());
    let id = Identity::from_secret([3; 32]).id();
    a.transport.dial(LinkId(1), Contact { id, ..b.contact });
    let event = a.next_beside(&mut b).await;
    assert!(matches!(event, Event::Down { error: LinkError::WrongIdentity, .. }), "{event:?}");
    // Only the first message has left, and that names nobody.
    assert_eq!(a.transport.total_traffic().sent_bytes, 2 + 32);
}

#[tokio::test]
async fn world_latency_delays_the_dial_and_both_directions() {
    let (mut a, mut b) = pair(Config { latency: Latency::World, ..Config::default() });
    let one_way = Latency::World.one_way(a.contact.id, b.contact.id);
    let started = Instant::now();
    let (at_a, at_b) = a.link(&mut b).await;
    assert!(started.elapsed() >= 5 * one_way);
    let cross = async |from: &mut End, link, to: &mut End| {
        let started = Instant::now();
        from.transport.send(link, &ping(1));
        to.next_beside(from).await;
        assert!(started.elapsed() >= one_way);
    };
    cross(&mut a, at_a, &mut b).await;
    cross(&mut b, at_b, &mut a).await;
}

#[tokio::test]
async fn transactions_are_compact_if_their_sender_chooses() {
    let tx = TxBuilder::new([Utxo::genesis(1)]).build();
    let message = Message::from(GossipMessage::Deliver(vec![[tx].into_iter().collect(); 100]));
    for offers in [[true, true], [true, false], [false, true]] {
        let config = |compact| Config { compact, ..Config::default() };
        let (mut a, mut b) = (End::new(1, config(offers[0])), End::new(2, config(offers[1])));
        let (link, _) = a.link(&mut b).await;
        a.transport.send(link, &message);
        let got = b.next_beside(&mut a).await;
        assert!(matches!(got, Event::Message { message: got, .. } if got == message));
        let is_shorter = b.transport.total_traffic().received_bytes < message.encoded_len() as u64;
        assert_eq!(is_shorter, offers[0]);
    }
}
