//! What an operator sees of the server, and the PROXY protocol.

use super::*;
use crate::tools::{self, ferro};

impl Server {
    pub fn status(&self, flags: &str) -> Result<String, String> {
        ferro(self.dir.path(), &format!("status --config electrum.toml {flags}"))
    }

    /// Its operator's port, as it has last opened it.
    pub fn monitor(&self, like: &Node) -> Node {
        self.connect().call("server.ping", json!([]));
        let [address, auth] = ["address", "cookie"]
            .map(|name| fs::read_to_string(self.dir.path().join(format!("index/monitor.{name}"))));
        let (rpc, auth) = (format!("http://{}", address.unwrap()), auth.unwrap());
        Node::new(ferro_launcher::NodeEntry { rpc, auth, ..like.entry.clone() })
    }
}

/// Waits until `path` gives `code`, and these words.
#[track_caller]
pub fn until_health(monitor: &Node, path: &str, code: u16, words: &str) {
    until(&format!("{code} at {path}, with `{words}`"), || {
        let response = monitor.http_as_stranger(&format!("GET {path}"), "", "");
        response.status == code && response.text().contains(words)
    });
}

#[test]
fn health_and_status_follow_the_index_and_the_nodes_disk() {
    let network = Network::solo();
    let (node, server) = (&network[0], Server::start(&network[0], ""));
    node.mine(2);
    let mut wallet = server.connect();
    wallet.follow(node);
    wallet.call(SUBSCRIBE, json!([scripthash(&script(1))]));
    let (screen, version) =
        (server.status("--wait 120").unwrap(), ferro(network.dir(), "--version"));
    for words in ["block 2", "1 subscription", version.unwrap().trim_start_matches("ferro ")] {
        assert!(screen.contains(words), "{screen}");
    }
    let monitor = server.monitor(node);
    until_health(&monitor, "/health", 200, "ok");
    assert_eq!(monitor.http_as_stranger("GET /health?private", "", "").status, 404);
    assert_eq!(monitor.http_as_stranger("GET /metrics", "", "").status, 401);

    node.pause();
    until_health(&monitor, "/health", 503, "the index is behind");
    assert!(server.status("").unwrap_err().contains("failing"));
    node.resume();
    until_health(&monitor, "/health", 200, "ok");

    node.fill_disk();
    server.connect().try_call(BROADCAST, json!([hex(&payment(0, 500))])).unwrap_err();
    until_health(&monitor, "/health", 503, "cannot be saved");
    assert_eq!(monitor.metric(r#"ferro_electrum_healthy{listener="public"}"#), 0.0);
    let unsaved = r#"ferro_electrum_broadcasts_total{listener="public",result="unsaved"}"#;
    assert_eq!(monitor.metric(unsaved), 1.0);
}

#[test]
fn the_alerts_name_real_metrics_and_the_unit_runs_real_commands() {
    let network = Network::solo();
    let (server, dir) = (Server::start(&network[0], ""), network.dir());
    let page = server.monitor(&network[0]).http("GET /metrics", "", "").text();
    let alerts = include_str!("../../../../../deploy/electrum-alerts.yml");
    for name in crate::operating::words(alerts, "ferro_") {
        assert!(page.contains(&format!("# TYPE {name} ")), "there is no {name}");
    }
    let unit = include_str!("../../../../../deploy/ferro-electrum.service");
    let check =
        unit.lines().find_map(|line| line.strip_prefix("ExecStartPre=/usr/local/bin/ferro"));
    ferro(server.dir.path(), &check.unwrap().replace("/etc/ferro/", "")).unwrap();
    if tools::has("promtool", &["promtool", "--version"]) {
        fs::write(dir.join("page"), page).unwrap();
        let (page, promtool) = (fs::File::open(dir.join("page")), || tools::command("promtool"));
        tools::output(promtool().args(["check", "metrics"]).stdin(page.unwrap()));
        tools::output(promtool().args(["test", "rules", "deploy/electrum-alerts.test.yml"]));
    }
}

#[test]
fn only_a_listed_proxy_can_name_its_clients() {
    let network = Network::solo();
    let server = Server::start(&network[0], "proxies = ['127.0.0.1']\nlimits.connections = 4");
    let from = |header: &[u8]| {
        let mut wallet = server.connect();
        wallet.stream.get_mut().write_all(header).unwrap();
        wallet.call("server.ping", json!([]));
        wallet
    };
    let version_1 = b"PROXY TCP4 192.0.2.1 192.0.2.9 1 2\r\n";
    let version_2 = b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\xc0\0\x02\x02\xc0\0\x02\x09\0\x01\0\x02";
    // Were they all of one address, the quietest would go.
    let mut quietest = from(version_1);
    let mut crowd = Vec::from_iter((0..4).map(|_| from(version_2)));
    assert_eq!(crowd[0].read(), None);
    quietest.call("server.ping", json!([]));

    let mut headless = server.connect();
    headless.send(request(1, "server.ping", json!([])));
    assert_eq!(headless.read(), None);

    let server = Server::start(&network[0], "proxies = ['192.0.2.9']");
    let mut impostor = server.connect();
    impostor.stream.get_mut().write_all(version_1).unwrap();
    assert_eq!(impostor.read().unwrap()["error"]["code"], -32700);
}
