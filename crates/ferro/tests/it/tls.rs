//! TLS through every interface: what is taken, what is refused, and renewals.

use std::fs;
use std::path::Path;

use ferro_rpc::client::{CallError, parse_url};
use tempfile::TempDir;

use crate::harness::*;
use crate::tools::{self, ferro};

/// Writes `NAME.pem` and `NAME.key`. Without `-CA` in `flags` it is self-signed.
pub fn issue(dir: &Path, name: &str, flags: &str) {
    let words = format!(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -keyout {name}.key -out {name}.pem {flags}"
    );
    tools::output(tools::command("openssl").current_dir(dir).args(words.split_whitespace()));
}

pub const LOOPBACK: &str = "-addext subjectAltName=IP:127.0.0.1";
pub const SIGNED: &str = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE";

/// A builder that shows `tls.pem`, which `ca.pem` has signed, and logs to `log`.
fn start() -> Option<Network> {
    tools::has("openssl", &["openssl", "version"]).then(|| {
        let network = Network::solo();
        let (node, dir) = (&network[0], network.dir());
        issue(dir, "ca", "");
        issue(dir, "tls", &format!("{SIGNED} {LOOPBACK}"));
        let settings = fs::read_to_string(&node.entry.command[3]).unwrap();
        let tls = "[rpc.tls]\ncertificate = '../tls.pem'\nkey = '../tls.key'\n";
        fs::write(&node.entry.command[3], settings + tls).unwrap();
        node.mine(1);
        node.kill();
        node.spawn_after(&format!("exec 2>{}/log", dir.display()));
        ferro(dir, &format!("status --wait 120 --config {}", node.entry.command[3])).unwrap();
        network
    })
}

fn call(network: &Network, words: &str) -> Result<String, String> {
    let node = &network[0];
    ferro(
        network.dir(),
        &format!("{words} --url https://{} --auth {}", node.address(), node.entry.auth),
    )
}

#[test]
fn every_command_speaks_tls_and_a_mistake_changes_nothing() {
    let Some(network) = start() else { return };
    let (dir, port, auth) = (network.dir(), network[0].address().port(), &network[0].entry.auth);
    issue(dir, "other", "");
    for (flags, complaint) in [
        (format!("https://127.0.0.1:{port} --auth {auth}"), "no trusted authority"),
        (format!("https://127.0.0.1:{port} --auth {auth} --ca other.pem"), "no trusted authority"),
        (format!("https://127.0.0.1:{port} --auth {auth} --ca ca.key"), "BEGIN CERTIFICATE"),
        (format!("https://localhost:{port} --auth {auth} --ca ca.pem"), "subjectAltName"),
        (
            format!("https://127.0.0.1:{port} --auth a:b --ca ca.pem"),
            "Wrong or missing credentials",
        ),
        (format!("http://127.0.0.1:{port} --auth {auth}"), "only TLS: use https://"),
    ] {
        let words = format!("rpc --url {flags} sendrawtransaction {}", hex(&payment(0, 500)));
        let error = ferro(dir, &words).unwrap_err();
        assert!(error.contains(complaint), "{flags}: {error}");
    }
    assert_eq!(call(&network, "rpc --ca ca.pem getrawmempool").unwrap(), "[]\n");

    for command in [
        "status --wait 120",
        &format!("faucet {FAUCET_ADDRESS}"),
        "packages backup b",
        "packages restore b",
    ] {
        call(&network, &format!("{command} --ca ca.pem")).unwrap();
    }
    let tunnel = |ca| {
        RUNTIME.block_on(ferro_ldk_example::tunnel(
            "127.0.0.1",
            port,
            &fs::read(dir.join(ca)).unwrap(),
        ))
    };
    assert!(tunnel("other.pem").is_err());
    let wallet = ferro_ldk_example::Ferro::new(tunnel("ca.pem").unwrap(), auth);
    RUNTIME.block_on(wallet.refresh_feerate()).unwrap();
}

#[test]
fn a_wrong_renewal_keeps_the_old_certificate_and_a_right_one_needs_no_restart() {
    let Some(network) = start() else { return };
    let dir = network.dir();
    issue(dir, "new", LOOPBACK);
    issue(dir, "foreign", &format!("{SIGNED} -addext subjectAltName=DNS:other.example"));
    let read = |name: &str| fs::read_to_string(dir.join(name)).unwrap();
    let (certificate, key) = (read("new.pem"), read("new.key"));
    let expire = "x509 -in new.pem -signkey new.key -days -1 -out expired.pem";
    let can_expire = tools::command("openssl")
        .current_dir(dir)
        .args(expire.split(' '))
        .output()
        .unwrap()
        .status
        .success();
    let expired = can_expire.then(|| (read("expired.pem"), key.clone(), "expired on"));
    let wrong = [
        (certificate[..300].to_owned(), key.clone(), "cut short"),
        (certificate.clone(), read("tls.key"), "not the key of"),
        (read("foreign.pem"), read("foreign.key"), "lacks the name \"127.0.0.1\""),
    ];
    for (certificate, key, complaint) in wrong.into_iter().chain(expired) {
        fs::write(dir.join("tls.pem"), certificate).unwrap();
        fs::write(dir.join("tls.key"), key).unwrap();
        until(complaint, || {
            call(&network, "status --ca ca.pem").is_err_and(|screen| screen.contains(complaint))
        });
        assert_eq!(call(&network, "rpc --ca ca.pem getrawmempool").unwrap(), "[]\n");
        let own =
            ferro(dir, &format!("status --config {}", network[0].entry.command[3])).unwrap_err();
        assert!(own.contains(complaint), "{own}");
        until("the log", || read("log").contains(complaint));
    }

    // As PowerShell would save it, after a copy from an indented page.
    let pasted = format!("\u{feff}Bag Attributes\n{key}{certificate}").replace('\n', " \r\n  ");
    let pasted = Vec::from_iter(pasted.encode_utf16().flat_map(u16::to_le_bytes));
    ["tls.pem", "tls.key"].iter().for_each(|name| fs::write(dir.join(name), &pasted).unwrap());
    until("the renewal", || {
        call(&network, "status --ca new.pem").is_ok_and(|screen| !screen.contains("Warnings"))
    });
    assert!(call(&network, "status --ca ca.pem").unwrap_err().contains("no trusted authority"));
}

#[test]
fn a_gateway_and_an_electrum_server_speak_tls_to_their_node() {
    let Some(network) = start() else { return };
    let (dir, mut entry) = (network.dir(), network[0].entry.clone());
    entry.rpc = entry.rpc.replace("http", "https");
    issue(dir, "trusted", "");
    let gateway = network.stopped_gateway(std::slice::from_ref(&entry), 1, 1_000);
    let file = &gateway.entry.command[3];
    fs::write(file, "ca = 'trusted.pem'\n".to_owned() + &fs::read_to_string(file).unwrap())
        .unwrap();
    gateway.spawn();
    let send =
        || ferro(dir, &format!("rpc --config {file} sendrawtransaction {}", hex(&payment(0, 500))));
    until("the reason", || send().unwrap_err().contains("no trusted authority"));
    assert!(
        ferro(dir, &format!("gateway --check --config {file}"))
            .unwrap_err()
            .contains("no trusted authority")
    );
    assert_eq!(call(&network, "rpc --ca ca.pem getrawmempool").unwrap(), "[]\n");
    fs::copy(dir.join("ca.pem"), dir.join("trusted.pem")).unwrap();
    until("the new authority", || send().is_ok());

    let server = crate::electrum::Server::start(
        &Node::new(entry),
        &format!("ca = {:?}", dir.join("ca.pem")),
    );
    let tip = || server.connect().try_call("blockchain.headers.subscribe", serde_json::json!([]));
    until("the index", || tip().is_ok_and(|tip| tip["height"] == 1));
}

#[test]
fn the_plugin_speaks_tls_to_a_node_that_it_trusts() {
    let Some(network) = start() else { return };
    let (dir, entry) = (network.dir(), &network[0].entry);
    issue(dir, "other", "");
    let plugin = |ca| {
        crate::cln::StandIn::new(serde_json::json!({
            "ferro-url": entry.rpc.replace("http", "https"), "ferro-auth": entry.auth, "ferro-ca": dir.join(ca),
        }))
    };
    assert!(plugin("other.pem").start().unwrap_err().contains("no trusted authority"));
    let mut lightningd = plugin("ca.pem");
    lightningd.start().unwrap();
    assert_eq!(lightningd.call("getchaininfo", serde_json::json!({}))["blockcount"], 1);
}

/// Nothing here listens or dials.
#[test]
fn clear_text_off_loopback_must_be_asked_for() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("network.toml"), include_str!("../../../../docs/network.toml"))
        .unwrap();
    let gateway = |listen, node| format!("listen = '{listen}:1'\nauth = 'a:b'\ncopies = 1\n{node}");
    for (command, settings, consent) in [
        ("node", "rpc.listen = '0.0.0.0:1'".into(), "rpc.allow_cleartext = true"),
        (
            "gateway --offline",
            gateway("[::]", "nodes = [{rpc = 'http://localhost:2', auth = 'a:b'}]"),
            "allow_cleartext = true",
        ),
        (
            "gateway --offline",
            gateway("[::1]", "[[nodes]]\nrpc = 'http://node.invalid'\nauth = 'a:b'"),
            "allow_cleartext = true",
        ),
        ("electrum --auth a:b --dir d", "listen = '0.0.0.0:1'".into(), "allow_cleartext = true"),
        (
            "electrum --auth a:b --dir d",
            "url = 'node.invalid'".into(),
            "allow_cleartext_url = true",
        ),
    ] {
        let check = |more| {
            fs::write(dir.path().join("file"), format!("{settings}\n{more}")).unwrap();
            ferro(dir.path(), &format!("{command} --check --config file"))
        };
        assert!(check("").unwrap_err().contains(consent), "{settings}");
        check(consent).unwrap();
    }
    for url in ["http://node.invalid", "HTTP://localhost.invalid:1", "http://127.0.0.1.invalid"] {
        assert!(matches!(parse_url(url, false), Err(CallError::Cleartext(_))), "{url}");
    }
}
