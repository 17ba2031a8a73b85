//! What hostile peers cannot do.

use ferro_transport::LinkError;
use ferro_wire::{Lane, MAX_MESSAGE_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

#[tokio::test]
async fn garbage_and_oversized_frames_end_the_link() {
    let too_long = (MAX_MESSAGE_BYTES as u32 + 1).to_le_bytes();
    for bytes in [&too_long[..], &[1, 0, 0, 0, 0xff], &[0; 4]] {
        let (mut attacker, mut node) = pair(Config::default());
        let (link, _) = attacker.link(&mut node).await;
        attacker.transport.send_unframed(link, Lane::Bulk, bytes);
        let (seen, reported) = tokio::join!(attacker.next(), node.next());
        assert!(matches!((seen, reported), (Event::Down { .. }, Event::Malformed { .. })));
    }
}

#[tokio::test]
async fn a_peer_that_does_not_read_loses_its_link() {
    let (mut node, mut sloth) = pair(Config { max_link_bytes: 1 << 20, ..Config::default() });
    let (link, _) = node.link(&mut sloth).await;
    for _ in 0..1_000 {
        node.transport.send_frame(link, Lane::Bulk, &[0; 100_000]);
        node.transport.flush();
    }
    assert!(matches!(node.next().await, Event::Down { error: LinkError::Overflow, .. }));
}

#[tokio::test]
async fn when_buffers_are_full_the_link_that_has_held_them_longest_goes() {
    let mut node = End::new(1, Config { max_total_bytes: 300_000, ..Config::default() });
    let mut peers = End::new(2, Config::default());
    let (stuck, stuck_at_node) = peers.link(&mut node).await;
    let (busy, _) = peers.link(&mut node).await;
    let start_frame = |peers: &mut End, link, len| {
        peers.transport.send_unframed(link, Lane::Bulk, &500_000_u32.to_le_bytes());
        peers.transport.send_unframed(link, Lane::Bulk, &vec![0; len]);
    };
    start_frame(&mut peers, stuck, 100_000);
    while node.transport.buffered_bytes(stuck_at_node) == 0 {
        peers.transport.send(stuck, &ping(0));
        node.next_beside(&mut peers).await;
    }
    start_frame(&mut peers, busy, 250_000);
    let (_, event) = tokio::join!(peers.next(), node.next());
    assert!(
        matches!(event, Event::Down { link, error: LinkError::Overflow } if link == stuck_at_node)
    );
}

#[tokio::test]
async fn the_room_that_a_buffer_has_grown_counts_toward_the_total() {
    let (mut node, mut sloth) = pair(Config { max_total_bytes: 150_000, ..Config::default() });
    let (link, _) = node.link(&mut sloth).await;
    node.transport.send_unframed(link, Lane::Bulk, &[0; 147_000]);
    assert_eq!(node.transport.buffered_bytes(link), 147_000);
    // One more byte doubles the buffer that holds the last 16 KB.
    node.transport.send_unframed(link, Lane::Bulk, &[0]);
    assert_eq!(node.transport.buffered_bytes(link), 0);
    assert!(matches!(node.next().await, Event::Down { error: LinkError::Overflow, .. }));
}

#[tokio::test]
async fn a_flood_gets_one_turn_like_any_other_link() {
    let (mut peers, mut node) = pair(Config::default());
    let (flood, _) = peers.link(&mut node).await;
    let (honest, _) = peers.link(&mut node).await;
    (0..500_000).for_each(|_| peers.transport.send(flood, &ping(0)));
    peers.transport.flush();
    peers.transport.send(honest, &ping(1));
    let mut ahead = 0;
    while number_of(node.next_beside(&mut peers).await) == 0 {
        ahead += 1;
        tokio::task::yield_now().await;
    }
    assert!(ahead < 1_000, "{ahead} went first");
}

#[tokio::test]
async fn a_paused_link_waits_while_others_are_read() {
    let (mut peers, mut node) = pair(Config::default());
    let (paused, at_node) = peers.link(&mut node).await;
    let (other, _) = peers.link(&mut node).await;
    node.transport.pause(at_node, node.transport.now() + PATIENCE);
    peers.transport.send(paused, &ping(0));
    for number in 1..100 {
        peers.transport.send(other, &ping(number));
        assert_eq!(number_of(node.next_beside(&mut peers).await), number);
    }
    node.transport.pause(at_node, node.transport.now() + Duration::from_millis(10));
    assert_eq!(number_of(node.next_beside(&mut peers).await), 0);
}

#[tokio::test]
async fn idle_sockets_cannot_keep_a_peer_out() {
    let config = Config { max_handshakes: 4, handshake_timeout: PATIENCE, ..Config::default() };
    let (mut peer, mut node) = pair(config);
    let mut idlers = Vec::new();
    for _ in 0..20 {
        idlers.push(TcpStream::connect(node.contact.address).await.unwrap());
    }
    peer.link(&mut node).await;
    assert_eq!(idlers[0].read(&mut [0]).await.unwrap(), 0, "the oldest was dropped");
}

#[tokio::test]
async fn handshakes_that_stall_or_babble_are_dropped_unreported() {
    let config = Config { handshake_timeout: Duration::from_millis(50), ..Config::default() };
    let mut node = End::new(1, config);
    for babble in [&b""[..], b"\x00\x03GET / HTTP/1.1"] {
        let mut socket = TcpStream::connect(node.contact.address).await.unwrap();
        socket.write_all(babble).await.unwrap();
        let mut answer = Vec::new();
        tokio::select! {
            event = node.next() => panic!("{event:?}"),
            _ = socket.read_to_end(&mut answer) => {}
        }
    }
}

#[tokio::test]
async fn a_caller_that_has_our_answer_outlasts_any_number_of_idle_sockets() {
    let config = Config { max_handshakes: 4, handshake_timeout: PATIENCE, ..Config::default() };
    let mut node = End::new(1, config);
    let address = node.contact.address;
    let callers = async {
        let mut answered = TcpStream::connect(address).await.unwrap();
        answered.write_all(&[&[0, 32], &[9; 32][..]].concat()).await.unwrap();
        let len = answered.read_u16().await.unwrap();
        answered.read_exact(&mut vec![0; len.into()]).await.unwrap();
        let mut idlers = Vec::new();
        for _ in 0..50 {
            idlers.push(TcpStream::connect(address).await.unwrap());
        }
        assert_eq!(idlers[40].read(&mut [0]).await.unwrap(), 0);
        assert!(answered.try_read(&mut [0]).is_err(), "it was dropped");
    };
    tokio::select! {
        event = node.next() => panic!("{event:?}"),
        () = callers => {}
    }
}
