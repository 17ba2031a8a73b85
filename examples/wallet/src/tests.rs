//! How `follow` reconnects, to a stand-in for a node.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;

use super::*;

const OPENING: &str = "200 OK\r\nConnection: close\r\n\r\n: ferro\nid: 7\n\n";

/// Gives one of these replies on each connection. Returns whether each of the first two events is an error, and the
/// id from which the second connection resumed.
fn follow(replies: [String; 2]) -> (Vec<bool>, Option<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let entry = json!({"rpc": format!("http://{}", listener.local_addr().unwrap()), "auth": "a:b"});
    let server = thread::spawn(move || {
        replies.map(|reply| {
            let (mut stream, _) = listener.accept().unwrap();
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let head = lines.take_while(|line| !line.is_empty());
            let id =
                head.filter_map(|it| Some(it.strip_prefix("last-event-id: ")?.to_owned())).last();
            write!(stream, "HTTP/1.1 {reply}").unwrap();
            id
        })
    });
    let node: Node = serde_json::from_value(entry).unwrap();
    let events = node.follow(commitment(0, 1_000).compute_txid());
    let errors = events.take(2).map(|event| event.is_err()).collect();
    let [_, id] = server.join().unwrap();
    (errors, id)
}

#[test]
fn a_stream_that_has_had_no_whole_event_is_resumed_from_its_start() {
    for rest in ["", "id: 8\ndata: {\"event\""] {
        let replies = [OPENING.to_owned() + rest, OPENING.to_owned()];
        assert_eq!(follow(replies), (vec![false; 2], Some("7".to_owned())));
    }
}

#[test]
fn following_with_a_wrong_password_is_an_error() {
    let refusal = "401 Unauthorized\r\nConnection: close\r\n\r\n";
    assert_eq!(follow([refusal; 2].map(str::to_owned)).0, [true; 2]);
}
