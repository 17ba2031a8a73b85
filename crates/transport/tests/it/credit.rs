//! What a courier that has brought fees keeps when it dials again.

use ferro_relay::LinkAction;
use ferro_wire::carry::{Body, Request};
use ferro_wire::peers::Hello;
use ferro_wire::{Purpose, VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;

/// A builder, and a courier whose first link has brought `fee_sat` and ended.
async fn after_paying(fee_sat: u64) -> (End, End) {
    let config = Config { handshake_timeout: PATIENCE, ..Config::default() };
    let mut builder = End::new(1, config.clone());
    let mut courier = End::new(2, Config { builders: vec![builder.contact.id], ..config });
    let (ours, theirs) = courier.link(&mut builder).await;
    builder.transport.apply(LinkAction::Credit { link: theirs, fee_sat });
    builder.transport.close(theirs);
    courier.transport.close(ours);
    (builder, courier)
}

/// Whether a message on a new link is read as one from a proven peer.
async fn is_proven_again(builder: &mut End, courier: &mut End) -> bool {
    let (link, _) = courier.link(builder).await;
    (0..2).for_each(|number| courier.transport.send(link, &ping(number)));
    builder.next_beside(courier).await;
    let is_proven = builder.transport.has_proven_work();
    builder.next_beside(courier).await;
    is_proven
}

#[tokio::test]
async fn a_new_link_has_the_credit_of_the_last_and_no_more() {
    for (fee_sat, is_proven) in [(1_000_000, true), (1, false), (0, false)] {
        let (mut builder, mut courier) = after_paying(fee_sat).await;
        assert_eq!(is_proven_again(&mut builder, &mut courier).await, is_proven, "{fee_sat}");
        assert!(!is_proven_again(&mut builder, &mut End::new(3, Config::default())).await);
    }
}

#[tokio::test]
async fn a_pass_goes_before_the_handshakes_that_wait() {
    let (mut builder, mut courier) = after_paying(1_000_000).await;
    let address = builder.contact.address;
    let crowd = async || {
        let mut crowd = Vec::new();
        for _ in 0..200 {
            crowd.push(TcpStream::connect(address).await.unwrap());
        }
        crowd
    };
    let mut callers = crowd().await;
    let (link, sent) = (courier.new_link(), courier.transport.total_traffic().sent_bytes);
    courier.transport.dial(link, builder.contact);
    while courier.transport.total_traffic().sent_bytes == sent {
        _ = tokio::time::timeout(Duration::from_millis(1), courier.next()).await;
    }
    // In the middle, it is neither the oldest nor the newest.
    callers.extend(crowd().await);
    for caller in &mut callers {
        caller.write_all(&[&[0, 32], &[9; 32][..]].concat()).await.unwrap();
    }
    assert!(matches!(courier.next_beside(&mut builder).await, Event::Up { .. }));
    let answered =
        builder.transport.link_traffic().filter(|(_, traffic)| traffic.sent_bytes > 0).count();
    assert!(answered < 200, "{answered} went first");
}

/// What the courier's next dial opens with, as anybody on its path can read it.
async fn overhear_opening(builder: &End, courier: &mut End) -> Vec<u8> {
    let spy = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let link = courier.new_link();
    courier.transport.dial(link, Contact { address: spy.local_addr().unwrap(), ..builder.contact });
    let overhear = async {
        let (mut socket, _) = spy.accept().await.unwrap();
        let mut opening = vec![0; socket.read_u16().await.unwrap().into()];
        socket.read_exact(&mut opening).await.unwrap();
        [&(opening.len() as u16).to_be_bytes()[..], &opening].concat()
    };
    tokio::join!(courier.next(), overhear).1
}

#[tokio::test]
async fn replays_of_an_overheard_pass_do_not_spend_the_couriers_credit() {
    // This buys 20 ms, which 1,000 handshakes would use several times over.
    let (mut builder, mut courier) = after_paying(20_000).await;
    let opening = overhear_opening(&builder, &mut courier).await;
    for _ in 0..10 {
        let mut replays = Vec::new();
        for _ in 0..100 {
            let mut socket = TcpStream::connect(builder.contact.address).await.unwrap();
            socket.write_all(&opening).await.unwrap();
            replays.push(socket);
        }
        let answered = async {
            for socket in &mut replays {
                socket.read_u16().await.unwrap();
            }
        };
        tokio::select! {
            () = answered => {}
            event = builder.next() => panic!("{event:?}"),
        }
    }
    assert!(is_proven_again(&mut builder, &mut courier).await);
}

#[tokio::test]
async fn a_fellows_rescues_are_not_read_behind_a_crowd_of_lighter_couriers() {
    let config = Config { handshake_timeout: PATIENCE, ..Config::default() };
    let mut fellow = End::new(2, config.clone());
    let mut builder = End::new(1, Config { builders: vec![fellow.contact.id], ..config.clone() });
    let rescue = Message::from(Request::urgent(1, Body::Questions([].into())));
    let (purpose, features) = (Purpose::Courier, Default::default());
    let hello =
        Hello { version: VERSION, features, network: 1, purpose, listen_port: 0, insists: false };
    let mut greet = async |end: &mut End, rescues| {
        let (ours, theirs) = end.link(&mut builder).await;
        builder.transport.apply(LinkAction::Credit { link: theirs, fee_sat: 1_000_000 });
        end.transport.send(ours, &PeerMessage::Hello(hello).into());
        builder.next_beside(end).await;
        for _ in 0..rescues {
            end.transport.send(ours, &rescue);
            builder.next_beside(end).await;
        }
        (ours, theirs)
    };
    let mut crowd = Vec::new();
    for secret in 3..53 {
        let mut courier = End::new(secret, config.clone());
        crowd.push((greet(&mut courier, 0).await.0, courier));
    }
    let (ours, theirs) = greet(&mut fellow, 5_000).await;
    crowd.push((ours, fellow));
    for (link, end) in &mut crowd {
        (0..40).for_each(|_| end.transport.send(*link, &rescue));
        end.transport.flush();
    }
    let mut ahead = 0;
    while !matches!(builder.next().await, Event::Message { link, .. } if link == theirs) {
        ahead += 1;
    }
    assert!(ahead < 1_000, "{ahead} of 2,000 went first");
}
