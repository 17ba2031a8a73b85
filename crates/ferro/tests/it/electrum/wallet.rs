//! The unmodified Electrum wallet and its Lightning, as Debian packages it.

use std::path::PathBuf;

use ferro_rpc::client::{CallError, Client};

use super::operating::until_health;
use super::private::{self, SMALL_QUOTA, fill_quota};
use super::*;
use crate::tools;

/// The blocks that a party's own balance waits, which is the least that Electrum accepts.
const DELAY_BLOCKS: u32 = 144;

/// A process that ends with the test.
struct Daemon(Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

struct Electrum {
    dir: PathBuf,
    client: Client,
    daemon: Option<Daemon>,
}

/// It runs on Debian's Python, and must not find the libraries of another.
fn electrum() -> Command {
    let mut command = Command::new("electrum");
    command.env_remove("PYTHONPATH").arg("--regtest");
    command
}

fn has_electrum() -> bool {
    tools::has("electrum", &["which", "electrum"])
}

impl Electrum {
    fn create(network: &Network, name: &str, server: SocketAddr) -> Self {
        let (dir, rpc) = (network.dir().join(name), free_address());
        let settings = json!({
            "config_version": 3, "rpcsock": "tcp", "rpchost": rpc.ip(), "rpcport": rpc.port(),
            "rpcuser": "user", "rpcpassword": "password", "use_gossip": true,
            "lightning_listen": free_address(), "lightning_to_self_delay": DELAY_BLOCKS,
        });
        fs::create_dir_all(dir.join("regtest")).unwrap();
        fs::write(dir.join("regtest/config"), settings.to_string()).unwrap();
        tools::output(electrum().arg("-D").arg(&dir).args(["create", "--offline"]));
        let client = Client::new(&format!("http://{rpc}"), "user:password").unwrap();
        let mut wallet = Self { dir, client: client.with_timeout(PATIENCE), daemon: None };
        wallet.start(server);
        wallet
    }

    fn start(&mut self, server: SocketAddr) {
        let log = fs::File::options().create(true).append(true).open(self.dir.join("log"));
        let mut command = electrum();
        command.arg("-D").arg(&self.dir).args(["daemon", "-v", "--oneserver", "--server"]);
        command.arg(format!("{server}:t")).stdout(Stdio::null()).stderr(log.unwrap());
        self.daemon = Some(Daemon(command.spawn().unwrap()));
        until("its server", || {
            self.ask("getinfo", json!([])).is_ok_and(|it| it["connected"] == true)
        });
        self.call("load_wallet", json!([]));
    }

    /// It writes its channels as it stops.
    fn stop(&mut self) {
        _ = self.ask("stop", json!([]));
        let mut daemon = self.daemon.take().unwrap();
        until("its end", || daemon.0.try_wait().unwrap().is_some());
    }

    fn ask(&self, method: &str, params: Value) -> Result<Value, CallError> {
        RUNTIME.block_on(self.client.call(method, params))
    }

    #[track_caller]
    fn call(&self, method: &str, params: Value) -> Value {
        self.ask(method, params).unwrap()
    }

    fn channel(&self) -> Value {
        self.call("list_channels", json!([]))[0].take()
    }

    fn coins(&self) -> f64 {
        self.call("getbalance", json!([]))["confirmed"].as_str().unwrap().parse().unwrap()
    }

    fn catch_up(&self, network: &Network) {
        let height = network[0].call("getblockcount", json!([]));
        until("the tip", || {
            self.call("getinfo", json!([]))["blockchain_height"] == height
                && self.call("is_synchronized", json!([])) == true
        });
    }

    /// A payment takes two states, so the one before it has then been revoked. A change of fee may add another.
    fn pay(&self, other: &Self) {
        let figures = |wallet: &Self| {
            let channel = wallet.channel();
            ["local_ctn", "remote_ctn", "local_balance"].map(|name| channel[name].as_u64().unwrap())
        };
        let ([before, _, own_sat], [.., other_sat]) = (figures(self), figures(other));
        let request = other.call("add_request", json!({"amount": "0.01"}));
        assert_eq!(self.call("lnpay", json!([request["lightning_invoice"]]))["success"], true);
        until("both to settle", || {
            let own @ [state, ..] = figures(self);
            state >= before + 2
                && own == [state, state, own_sat - 1_000_000]
                && figures(other) == [state, state, other_sat + 1_000_000]
        });
    }
}

impl Drop for Electrum {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.dir.join("log")).unwrap_or_default());
        }
    }
}

/// Alice has one coin, of which she puts 0.15 in a channel to Bob, who has none. She then pays him 0.01.
fn open_channel(network: &Network, server: SocketAddr) -> [Electrum; 2] {
    network.mine(5);
    let [alice, bob] = ["alice", "bob"].map(|name| Electrum::create(network, name, server));
    let address = alice.call("getunusedaddress", json!([]));
    tools::ferro(network.dir(), &format!("faucet --dir . {} 1", address.as_str().unwrap()))
        .unwrap();
    network.mine(1);
    until("her coin", || alice.coins() == 1.0);
    [&alice, &bob].iter().for_each(|wallet| wallet.catch_up(network));
    alice.call("open_channel", json!([bob.call("nodeid", json!([])), "0.15"]));
    until("the funding", || network[0].pool().len() == 1);
    network.mine(3);
    until("the channel", || [&alice, &bob].iter().all(|it| it.channel()["state"] == "OPEN"));
    alice.pay(&bob);
    [alice, bob]
}

/// Alice keeps her present commitment, pays again, and goes away.
fn revoke(mut alice: Electrum, bob: &Electrum) -> Value {
    let params =
        json!({"channel_point": alice.channel()["channel_point"], "iknowwhatimdoing": true});
    let revoked = alice.call("get_channel_ctx", params);
    alice.pay(bob);
    alice.stop();
    revoked
}

/// Confirms the revoked commitment. Bob's justice must be in the very next block, and is returned.
fn cheat(network: &Network, revoked: &Value, bob: &Electrum) -> Value {
    let builder = &network[0];
    builder.call("generateblock", json!([FAUCET_ADDRESS, [revoked]]));
    // BOLT 3 orders the outputs by their amounts, so hers is the second.
    let hers =
        json!({"txid": builder.call("decoderawtransaction", json!([revoked]))["txid"], "vout": 1});
    let justice =
        || builder.call("gettxspendingprevout", json!([[hers]]))[0]["spendingtxid"].take();
    until("the justice", || justice().is_string());
    let justice = justice();
    network.mine(1);
    assert_eq!(builder.call("getrawtransaction", json!([justice, 1]))["confirmations"], 1);
    until("her coins to be his", || bob.coins() > 0.139);
    justice
}

#[test]
fn it_opens_pays_force_closes_and_sweeps() {
    if !has_electrum() {
        return;
    }
    let network = Network::start("--nodes 2 --builders 1");
    let server = Server::start(&network[1], "");
    let [alice, _bob] = open_channel(&network, server.address);
    let params = json!({"channel_point": alice.channel()["channel_point"], "force": true});
    let commitment = alice.call("close_channel", params);
    until("a receipt", || {
        network[1].call("getpackagestatus", json!([commitment]))["builders"]["holding"] == 1
    });
    network.mine(1);
    alice.catch_up(&network);
    network.mine(DELAY_BLOCKS);
    until("her sweep", || {
        network.mine(1);
        alice.catch_up(&network);
        alice.coins() > 0.98
    });
}

#[test]
fn it_punishes_a_cheat_at_the_private_listener_while_strangers_fill_their_quota() {
    if !has_electrum() {
        return;
    }
    let network = Network::start(SMALL_QUOTA);
    let (server, address) = private::start(&network[1], "w:1", "");
    let [alice, bob] = open_channel(&network, address);
    let revoked = revoke(alice, &bob);
    fill_quota(&server);
    until_health(&server.monitor(&network[1]), "/health", 503, "strangers have filled");
    let justice = cheat(&network, &revoked, &bob);
    assert_eq!(network[1].call("getpackagestatus", json!([justice]))["state"], "confirmed");
}

#[test]
fn it_punishes_a_cheat_although_its_server_behind_haproxy_has_stalled() {
    const HAPROXY: &str = "/usr/sbin/haproxy";
    if !has_electrum() || !tools::has("haproxy", &[HAPROXY, "-v"]) {
        return;
    }
    let network = Network::start("--nodes 2 --builders 1");
    let (direct, front) = (Server::start(&network[1], ""), free_address());
    let mut settings = include_str!("../../../../../deploy/haproxy.cfg").to_owned();
    let mut use_port = |sample: u16, own: SocketAddr| {
        settings = settings.replace(&sample.to_string(), &own.port().to_string());
    };
    use_port(60400, front);
    let servers = [60411, 60421].map(|sample| {
        let monitor = free_address();
        let more = format!("proxies = ['127.0.0.1']\nmonitor.listen = '{monitor}'");
        let server = Server::start(&network[1], &more);
        use_port(sample, server.address);
        use_port(sample + 2, monitor);
        server
    });
    let file = network.dir().join("haproxy.cfg");
    fs::write(&file, settings).unwrap();

    let [alice, mut bob] = open_channel(&network, direct.address);
    let revoked = revoke(alice, &bob);
    bob.stop();
    drop(direct);
    servers.iter().for_each(|server| _ = server.status("--wait 120").unwrap());
    let mut haproxy = Command::new(HAPROXY);
    let _haproxy = Daemon(haproxy.arg("-f").arg(file).stderr(Stdio::null()).spawn().unwrap());
    bob.start(front);
    bob.catch_up(&network);
    let has_bob = |server: &&Server| {
        let status = server.status("--json").unwrap_or_else(|failing| failing);
        serde_json::from_str::<Value>(&status).is_ok_and(|it| it["electrum"]["subscriptions"] != 0)
    };
    until("his server to stall", || {
        servers.iter().find(has_bob).map(|server| server.signal(Signal::STOP)).is_some()
    });
    cheat(&network, &revoked, &bob);
}
