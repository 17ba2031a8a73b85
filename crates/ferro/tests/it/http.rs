//! The envelope, authentication and limits, over raw sockets.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use base64::prelude::*;
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_rpc::auth::Role;
use ferro_rpc::client::Client;
use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn each_client_gets_the_envelope_that_it_expects() {
    let network = Network::solo();
    let exchange = |body: &str| {
        let response = network[0].post(body);
        assert_eq!(response.header("Content-Type"), Some("application/json"));
        (response.status, response.json())
    };
    assert_eq!(
        exchange(r#"{"jsonrpc": "2.0", "method": "getblockcount", "id": 1}"#),
        (200, json!({"jsonrpc": "2.0", "result": 0, "id": 1}))
    );
    assert_eq!(
        exchange(r#"{"method": "getblockcount", "params": [], "id": "a"}"#),
        (200, json!({"result": 0, "error": null, "id": "a"}))
    );
    for (body, status, code) in [
        (r#"{"jsonrpc": "2.0", "method": "getblockhash", "params": [9], "id": 1}"#, 200, -8),
        (r#"{"version": "1.1", "method": "getblockhash", "params": [9], "id": 1}"#, 500, -8),
        (r#"{"method": "getbalance", "id": 1}"#, 404, -32601),
        (r#"{"params": [], "id": 1}"#, 400, -32600),
        (r#"{"method": "#, 500, -32700),
        (&"[".repeat(100_000), 500, -32700),
    ] {
        let (got, reply) = exchange(body);
        assert_eq!((got, &reply["error"]["code"]), (status, &json!(code)), "{reply}");
    }
}

#[test]
fn a_notification_is_run_and_not_answered() {
    let network = Network::solo();
    let tx = payment(0, 500);
    let call = json!({"jsonrpc": "2.0", "method": "sendrawtransaction", "params": [hex(&tx)]});
    assert_eq!(network[0].post(&call.to_string()).status, 204);
    assert!(network[0].holds([&tx]));
}

#[test]
fn a_batch_behaves_as_if_run_in_order() {
    let network = Network::solo();
    let chain = std::iter::successors(Some(payment(0, 500)), |tx| Some(child_of(tx, 0, 500)));
    let chain: Vec<Tx> = chain.take(20).collect();
    let bumps: Vec<Tx> = (1..=20).map(|step| payment(1, step * 1_000)).collect();
    let others: Vec<Tx> = (2..1_002).map(|coin| payment(coin, 500)).collect();
    let txs = || chain.iter().chain(&bumps).chain(&others);

    let mut calls = vec![("getmempoolinfo", json!([]))];
    calls.extend(txs().map(|tx| ("sendrawtransaction", json!([hex(tx)]))));
    calls.extend([
        ("sendrawtransaction", json!([hex(&bumps[0])])),
        ("nonsense", json!([])),
        ("getmempoolinfo", json!([])),
        ("generatetoaddress", json!([1, FAUCET_ADDRESS])),
        ("getrawmempool", json!([])),
    ]);
    let replies = RUNTIME.block_on(network[0].client.batch(calls)).unwrap();
    let mut replies = replies.into_iter().map(|reply| reply.parse::<Value>());
    let mut next = || replies.next().unwrap();

    assert_eq!(next().unwrap()["size"], 0);
    txs().for_each(|tx| assert_eq!(next().unwrap(), id(tx)));
    assert!(next().unwrap_err().to_string().contains("insufficient fee"));
    assert!(next().unwrap_err().to_string().contains("-32601"));
    assert_eq!(next().unwrap()["size"], 1_021);
    assert!(next().is_ok());
    assert_eq!(next().unwrap(), json!([]));
}

#[test]
fn only_health_is_open_to_strangers() {
    let network = Network::solo();
    let wrong = "Authorization: Basic bm90OnRoaXM=\r\n";
    for (request, headers) in [
        ("POST /", wrong),
        ("GET /", ""),
        ("GET /dashboard/peers", ""),
        ("GET /metrics", ""),
        ("GET /events", ""),
    ] {
        let response = network[0].http_as_stranger(request, headers, "");
        assert_eq!(response.status, 401, "{request}");
        assert!(response.header("Www-Authenticate").is_some());
    }
    assert_eq!(network[0].http_as_stranger("GET /health", "", "").status, 200);
}

#[test]
fn a_connection_without_the_password_is_not_kept() {
    let network = Network::solo();
    let endless_head = format!("POST / HTTP/1.1\r\nX: {}", "x".repeat(40_000));
    let starts = [
        "",
        "POST / HTTP/1.1\r\nX: ",
        &endless_head,
        "POST / HTTP/1.1\r\nContent-Length: 1000\r\n\r\n{",
        "GET /health HTTP/1.1\r\n\r\n",
        "GET /health HTTP/1.1\r\nContent-Length: 1000\r\n\r\n{",
    ];
    let streams = starts.map(|start| {
        let mut stream = TcpStream::connect(network[0].address()).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        stream.write_all(start.as_bytes()).unwrap();
        stream
    });
    assert!(network[0].answers());
    for (case, mut stream) in streams.into_iter().enumerate() {
        let end = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert_ne!(end, Err(std::io::ErrorKind::WouldBlock), "case {case} is still open");
    }
}

#[test]
fn a_request_that_gets_408_was_not_run() {
    let network = Network::solo();
    let (address, token) = (network[0].address(), &BASE64_STANDARD.encode(&network[0].entry.auth));
    // Whether a payment that is sent after `delay`, or never, is told 408.
    let is_too_late = |tx: &Tx, delay: Option<Duration>| {
        let body =
            json!({"method": "sendrawtransaction", "params": [hex(tx)], "id": 1}).to_string();
        let head = format!("Authorization: Basic {token}\r\nContent-Length: {}", body.len());
        let request = format!("POST / HTTP/1.1\r\n{head}\r\n\r\n{body}");
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        if let Some(delay) = delay {
            std::thread::sleep(delay);
            stream.write_all(request.as_bytes()).ok();
        }
        let mut status = [0; 12];
        stream.read_exact(&mut status).is_ok() && status.ends_with(b"408")
    };
    std::thread::scope(|scope| {
        // On both sides of the two seconds that a connection has.
        let calls = Vec::from_iter((0..40).map(|coin| {
            let (tx, delay) = (payment(coin, 500), Duration::from_millis(1_980 + u64::from(coin)));
            scope.spawn(move || is_too_late(&tx, Some(delay)).then_some(tx.txid()))
        }));
        assert!(is_too_late(&payment(40, 500), None));
        let late = Vec::from_iter(calls.into_iter().filter_map(|call| call.join().unwrap()));
        network[0].accept([&payment(40, 500)]);
        assert!(network[0].pool().iter().all(|txid| !late.contains(txid)));
    });
}

#[test]
fn a_client_that_stalls_after_connecting_still_gets_its_answer() {
    let network = Network::solo();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    // The stall comes at each of the steps between connecting and writing.
    let calls = (0..4).map(|turns| {
        let entry = &network[0].entry;
        let client = ferro_rpc::client::Client::new(&entry.rpc, &entry.auth).unwrap();
        runtime.spawn(async move {
            for _ in 0..turns {
                tokio::task::yield_now().await;
            }
            client.call::<u32>("getblockcount", ()).await
        })
    });
    let calls: Vec<_> = calls.collect();
    runtime.block_on(async {
        for _ in 0..3 {
            tokio::task::yield_now().await;
        }
        std::thread::sleep(Duration::from_secs(3));
        for call in calls {
            assert_eq!(call.await.unwrap(), Ok(0));
        }
    });
}

#[test]
fn a_request_that_arrives_while_the_node_is_paused_is_answered() {
    let network = Network::solo();
    let node = &network[0];
    let mut stream = TcpStream::connect(node.address()).unwrap();
    // Connections are accepted in order.
    assert_eq!(node.http_as_stranger("GET /health", "", "").status, 200);
    node.pause();
    std::thread::sleep(Duration::from_millis(100));
    stream.write_all(b"GET /health HTTP/1.1\r\n\r\n").unwrap();
    std::thread::sleep(Duration::from_secs(3));
    node.resume();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
}

#[test]
fn a_page_from_another_site_cannot_borrow_a_browsers_password() {
    let network = Network::solo();
    let body = r#"{"method": "uptime", "id": 1}"#;
    for (origin, status) in [("https://example.com", 403), ("null", 403), ("http://ferro", 200)] {
        let headers = format!("Origin: {origin}\r\nContent-Length: {}\r\n", body.len());
        assert_eq!(network[0].http("POST /", &headers, body).status, status, "{origin}");
    }
}

#[test]
fn an_oversized_request_is_refused_before_it_is_read() {
    let network = Network::solo();
    assert_eq!(network[0].http("POST /", "Content-Length: 9000000000\r\n", "{").status, 413);
    assert!(network[0].answers());
}

#[test]
fn no_arguments_can_bring_a_node_down() {
    let network = Network::solo();
    let node = &network[0];
    let odd = [
        json!(null),
        json!(true),
        json!(-1),
        json!(1e300),
        json!(u32::MAX),
        json!("é"),
        json!([]),
        json!([[]]),
        json!({}),
        json!(node.tip()),
        json!([hex(&payment(0, 500))]),
    ];
    let help = node.call("help", json!([]));
    let methods = help.as_str().unwrap().lines().filter_map(|line| line.split(' ').next());
    for method in methods.filter(|name| !["", "==", "stop"].contains(name)) {
        let pairs =
            odd.iter().flat_map(|first| odd.iter().map(move |second| json!([first, second])));
        let replies = std::thread::scope(|scope| {
            let calls = scope.spawn(|| {
                RUNTIME.block_on(node.client.batch(pairs.map(|params| (method, params))))
            });
            while method == "waitfornewblock" && !calls.is_finished() {
                node.mine(1);
                std::thread::sleep(std::time::Duration::from_millis(50));
            }
            calls.join().unwrap()
        });
        for error in replies.unwrap().into_iter().filter_map(|reply| reply.parse::<Value>().err()) {
            assert!(!error.to_string().contains("-32603"), "{method}: {error}");
        }
    }
    assert!(node.answers());
}

#[test]
fn each_password_allows_only_the_methods_of_its_role() {
    let network = Network::start(
        "--nodes 1 --builders 1 --set rpc.wallet_auth=wallet:secret \
         --set rpc.read_only_auth=reader:secret --set rpc.stranger_auth=public:secret",
    );
    let entry = &network[0].entry;
    let client = |auth| Client::new(&entry.rpc, auth).unwrap();
    let allowed = |client: &Client| {
        let methods = "getblockcount getpackagestatus submitpackage submitladder abandonpackage \
                       listpackages importpackage invalidateblock generatetoaddress setban stop";
        let is_allowed = |method: &&str| {
            let outcome = RUNTIME.block_on(client.call::<serde_json::Value>(method, ()));
            !outcome.is_err_and(|error| error.to_string().contains("does not allow"))
        };
        let mut allowed: Vec<_> = methods.split(' ').filter(is_allowed).collect();
        allowed.extend(RUNTIME.block_on(client.metrics()).map(|_| "/metrics"));
        allowed.join(" ")
    };
    let wallets =
        "getblockcount getpackagestatus submitpackage submitladder abandonpackage /metrics";
    for (auth, role, wanted) in [
        ("wallet:secret", Role::Wallet, wallets),
        ("reader:secret", Role::ReadOnly, "getblockcount getpackagestatus /metrics"),
        ("public:secret", Role::Stranger, "getblockcount submitpackage"),
    ] {
        assert_eq!(allowed(&client(auth)), wanted);
        assert_eq!(allowed(&client(&entry.auth).with_role(role)), wanted);
        let raised = client(auth).with_role(Role::Operator);
        let refusal = RUNTIME.block_on(raised.call::<u32>("getblockcount", ())).unwrap_err();
        assert!(refusal.to_string().contains("403"), "{refusal}");
    }
    let (wallet, package) = (client("wallet:secret"), [hexes(&rescue(0, 1, 5_000))]);
    let verdict: serde_json::Value =
        RUNTIME.block_on(wallet.call("submitpackage", package)).unwrap();
    assert_eq!(verdict["package_msg"], "success");
}

#[test]
fn a_batch_stops_at_512_mib_at_a_node_and_at_a_gateway() {
    let network = Network::solo();
    let large =
        |coin| TxBuilder::new([Utxo::genesis(coin)]).outputs(3_000).fee_sat(200_000).build();
    let block = network[0].mine_only(&(0..40).map(large).collect::<Vec<_>>());
    let call = json!({"jsonrpc": "2.0", "id": 1, "method": "getblock", "params": [block, 0]});
    let body = json!(vec![call; 80]).to_string();
    for server in [&network[0], &network.gateway(0.., 1)] {
        let length: usize = server.post(&body).header("Content-Length").unwrap().parse().unwrap();
        assert!((512..525).contains(&(length >> 20)), "{}: {length}", server.entry.name);
    }
}
