//! What a courier that has brought fees keeps when it dials again.

use ferro_relay::LinkAction;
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
    let answered = builder.transport.link_traffic().filter(|(_, it)| it.sent_bytes > 0).count();
    assert!(answered < 200, "{answered} went first");
}

#[tokio::test]
async fn a_builder_that_hangs_up_on_a_pass_is_dialled_without_one() {
    let (builder, mut courier) = after_paying(0).await;
    let older = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let contact = Contact { address: older.local_addr().unwrap(), ..builder.contact };
    for expected_bytes in [48, 32] {
        let link = courier.new_link();
        courier.transport.dial(link, contact);
        let hang_up = async {
            let (mut socket, _) = older.accept().await.unwrap();
            let len = socket.read_u16().await.unwrap();
            socket.read_exact(&mut vec![0; len.into()]).await.unwrap()
        };
        assert_eq!(tokio::join!(courier.next(), hang_up).1, expected_bytes);
    }
}
