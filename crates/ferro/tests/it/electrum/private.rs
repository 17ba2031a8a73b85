//! The listener for the operator's own wallets.

use super::operating::until_health;
use super::*;
use crate::router::accounts::network_with;
use crate::tls::{LOOPBACK, SIGNED, issue};
use crate::tools::{self, ferro};

/// A builder, and a relay with a password for each role and little room for strangers.
pub const SMALL_QUOTA: &str = "--nodes 2 --builders 1 --set saved.stranger_quota_bytes=1048576 \
                               --set rpc.wallet_auth=w:1 --set rpc.stranger_auth=s:1";

/// A server with the strangers' password, and the address of its private listener.
pub fn start(node: &Node, auth: &str, more: &str) -> (Server, SocketAddr) {
    let address = free_address();
    let settings = format!("private.listen = '{address}'\nprivate.auth = '{auth}'\n{more}");
    (Server::start_at(&node.entry.rpc, "s:1", &settings), address)
}

/// Broadcasts payments at 10 sat/vB until one is not saved.
pub fn fill_quota(server: &Server) {
    let mut stranger = server.connect();
    let is_full = (1_000..20_000).step_by(500).any(|first| {
        let calls = (first..first + 500).map(|coin| json!([hex(&payment(coin, 1_100))]));
        stranger.send(Value::from_iter(calls.map(|params| request(1, BROADCAST, params))));
        let replies = stranger.read().unwrap();
        replies.as_array().unwrap().iter().any(|reply| reply["error"]["code"] == -20)
    });
    assert!(is_full);
}

#[test]
fn a_private_client_has_a_wallets_quota_records_and_courier() {
    let network = Network::start(SMALL_QUOTA);
    let node = &network[1];
    let (server, address) = start(node, "w:1", "limits.connections = 2");
    let (mut own, monitor) = (Wallet::connect(address), server.monitor(node));
    until_health(&monitor, "/health", 200, "ok");
    fill_quota(&server);
    until_health(&monitor, "/health", 503, "strangers have filled their quota");
    until_health(&monitor, "/health?private", 200, "ok");
    assert!(server.status("").unwrap_err().contains("strangers have filled their quota"));
    // They share its address, and it is the quietest.
    (0..8).map(|_| server.connect()).collect::<Vec<_>>()[7].call("server.ping", json!([]));

    let justice = payment(0, 1_100);
    assert_eq!(own.call(BROADCAST, json!([hex(&justice)])), id(&justice));
    let listing = node.call("listpackages", json!([{"txid": id(&justice)}]));
    assert_eq!(listing["packages"][0]["kind"], "package");
    until("a receipt", || node.status(&justice)["builders"]["holding"] == 1);

    // The node remembers a parent, so its child may come by another connection.
    let [parent, child] = rescue(1, 2, 10_000);
    let refusal = own.outcome(BROADCAST, json!([hex(&parent)])).unwrap_err();
    assert_eq!(refusal["data"]["reason"], "min relay fee not met");
    assert_eq!(Wallet::connect(address).call(BROADCAST, json!([hex(&child)])), id(&child));
    until("the pair", || network[0].holds([&parent, &child]));
    let saved = r#"ferro_electrum_broadcasts_total{listener="private",result="saved"}"#;
    assert_eq!(monitor.metric(saved), 2.0);

    network.mine(1);
    until_health(&monitor, "/health", 200, "ok");
    assert_eq!(own.outcome(BROADCAST, json!([hex(&justice)])).unwrap_err()["code"], -27);
}

#[test]
fn a_private_listener_with_an_accounts_password_saves_for_that_account() {
    let network = network_with("[shop]\nid = 7\npassword = 'p'", "--set rpc.stranger_auth=s:1");
    let node = &network[1];
    let (server, address) = start(node, "shop:p", "");
    until_health(&server.monitor(node), "/health?private", 200, "ok");
    let tx = payment(0, 1_100);
    assert_eq!(Wallet::connect(address).call(BROADCAST, json!([hex(&tx)])), id(&tx));
    assert_eq!(node.status(&tx)["account"], 7);
}

#[test]
fn a_private_listener_with_a_strangers_password_is_unhealthy() {
    let network = Network::start(SMALL_QUOTA);
    let (server, _) = start(&network[1], "s:1", "");
    let monitor = server.monitor(&network[1]);
    until_health(&monitor, "/health?private", 503, "does not include that Ferro-Role");
    until_health(&monitor, "/health", 200, "ok");
}

/// Nothing here listens.
#[test]
fn off_loopback_it_needs_certificates_whatever_else_is_allowed() {
    let dir = TempDir::new().unwrap();
    for (section, complaint) in [
        ("listen = '0.0.0.0:1'\nauth = 'w:1'", "client_ca"),
        ("listen = '127.0.0.1:1'", "either a wallet's `auth` or a `cookie`"),
        ("listen = '0.0.0.0:1'\nauth = 'w:1'\ntls = {certificate = 'c', key = 'k'}", "client_ca"),
    ] {
        let settings =
            format!("auth = 's:1'\ndir = 'd'\nallow_cleartext = true\n[private]\n{section}");
        fs::write(dir.path().join("file"), settings).unwrap();
        let words = ferro(dir.path(), "electrum --check --config file").unwrap_err();
        assert!(words.contains(complaint), "{words}");
    }
}

#[test]
fn with_tls_it_takes_only_clients_that_its_authority_has_signed() {
    const CLIENT: &str = r#"
import socket, ssl, sys
context = ssl.create_default_context(cafile="ca.pem")
if sys.argv[2:]:
    context.load_cert_chain(sys.argv[2] + ".pem", sys.argv[2] + ".key")
try:
    link = context.wrap_socket(socket.create_connection(("127.0.0.1", int(sys.argv[1]))), server_hostname="127.0.0.1")
    link.sendall(b'{"jsonrpc": "2.0", "id": 1, "method": "server.banner"}\n')
    print(link.makefile().readline())
except OSError:
    pass
"#;
    if !tools::has("openssl", &["openssl", "version"]) {
        return;
    }
    let network = Network::start(SMALL_QUOTA);
    let dir = network.dir();
    let signed = format!("{SIGNED} {LOOPBACK}");
    let authority = "-addext keyUsage=keyCertSign";
    for (name, flags) in
        [("ca", authority), ("tls", &signed), ("own", &signed), ("other", LOOPBACK)]
    {
        issue(dir, name, flags);
    }
    let [certificate, key, ca] = ["tls.pem", "tls.key", "ca.pem"].map(|name| dir.join(name));
    let tls = format!(
        "private.tls = {{certificate = {certificate:?}, key = {key:?}, client_ca = {ca:?}}}"
    );
    let (server, address) = start(&network[1], "w:1", &tls);
    server.connect().call("server.ping", json!([]));
    for (client, is_served) in [(Some("own"), true), (Some("other"), false), (None, false)] {
        let mut python = tools::command("python3");
        python.current_dir(dir).args(["-c", CLIENT, &address.port().to_string()]).args(client);
        assert_eq!(tools::output(&mut python).contains("ferro"), is_served, "{client:?}");
    }
}
