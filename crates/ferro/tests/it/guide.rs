//! `docs/guide.md`, typed as it stands, while wallets call its gateway.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use ferro_chain::Tx;
use ferro_rpc::client::{CallError, Client, Security};
use ferro_rpc::tls::Trust;
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::harness::*;
use crate::tools;

const GUIDE: &str = include_str!("../../../../docs/guide.md");
const MACHINES: [&str; 4] = ["A", "B", "C", "GATEWAY"];
const DEADLINE_BLOCKS: u64 = 10;
const WALLETS: usize = 4;
const PAYMENTS_PER_RESCUE: u32 = 4;
/// So many must reach both builders between any two steps, and so also while a machine is gone.
const RESCUES_PER_STEP: usize = 20;

/// The reader's shell. All that it has started ends with it.
struct Shell {
    bash: Child,
    dir: TempDir,
    /// The guide's ports are fixed, so its machines get loopback addresses that no other test has.
    subnet: String,
}

impl Shell {
    fn open() -> Self {
        let (dir, [high, low]) = (
            TempDir::new().unwrap(),
            ferro_launcher::claim_address().unwrap().port().to_be_bytes(),
        );
        let (subnet, log) =
            (format!("127.{high}.{low}"), File::create(dir.path().join("log")).unwrap());
        let path = format!(
            "{}:{}",
            Path::new(FERRO).parent().unwrap().display(),
            std::env::var("PATH").unwrap()
        );
        let mut bash = Command::new("bash");
        bash.arg("-eux").current_dir(&dir).env("PATH", path).process_group(0);
        bash.envs(
            MACHINES.iter().zip(201..).map(|(name, host)| (name, format!("{subnet}.{host}"))),
        );
        let bash = bash
            .stdin(Stdio::piped())
            .stdout(log.try_clone().unwrap())
            .stderr(log)
            .spawn()
            .unwrap();
        Self { bash, dir, subnet }
    }

    /// Types the commands of one section, and waits for the last.
    fn follow(&mut self, section: &str) {
        let commands = String::from_iter(
            section.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap()),
        );
        assert!(!commands.is_empty(), "{section}");
        writeln!(self.bash.stdin.as_ref().unwrap(), "{commands}: >done").unwrap();
        until(section, || {
            assert_eq!(self.bash.try_wait().unwrap(), None, "a command failed");
            fs::remove_file(self.dir.path().join("done")).is_ok()
        });
    }

    /// A wallet's client for the gateway, the gateway's for each member, and one for each builder.
    fn clients(&self) -> (Client, Vec<Client>, Vec<Client>) {
        let config =
            ferro_gateway::Config::load(&self.dir.path().join("gateway/gateway.toml")).unwrap();
        let trust = Trust::authorities(config.ca.as_deref()).unwrap();
        let members = config.nodes.iter().map(|node| node.client(&trust).unwrap()).collect();
        let builders = ferro_launcher::NodeEntry::load_all(&self.dir.path().join("net")).unwrap();
        let (url, security) = (
            format!("https://{}.204:18645", self.subnet),
            Security { trust, allow_cleartext: false },
        );
        let gateway = Client::secured(&url, &config.wallet_auth.unwrap(), &security).unwrap();
        (
            gateway.with_timeout(PATIENCE),
            members,
            builders.iter().map(|builder| builder.client().unwrap()).collect(),
        )
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.bash), Signal::KILL);
        _ = self.bash.wait();
        for log in ["a/log", "b/log", "c/log", "gateway/log", "log"] {
            println!(
                "{log}:\n{}",
                fs::read_to_string(self.dir.path().join(log)).unwrap_or_default()
            );
        }
    }
}

struct Load {
    gateway: Client,
    builders: Vec<Client>,
    next_coin: AtomicU32,
    rescues: Mutex<Vec<Rescue>>,
}

struct Rescue {
    parent: Tx,
    deadline_height: u64,
    /// Until every builder had it.
    took: Duration,
    /// What its wallet had acknowledged just before.
    payments: Vec<Tx>,
}

impl Load {
    async fn play_wallet(self: Arc<Self>, stopping: CancellationToken) {
        while !stopping.is_cancelled() {
            let coin = self.next_coin.fetch_add(2 + PAYMENTS_PER_RESCUE, Relaxed);
            let payments =
                Vec::from_iter((0..PAYMENTS_PER_RESCUE).map(|nth| payment(coin + 2 + nth, 500)));
            for payment in &payments {
                insist(&self.gateway, "sendrawtransaction", json!([hex(payment)])).await;
            }
            let (parent, height) =
                (commitment(coin), insist(&self.builders[0], "getblockcount", json!([])).await);
            let rungs = [2_000, 8_000].map(|fee_sat| bump(&parent, coin + 1, fee_sat).build());
            let (start, deadline_height) =
                (Instant::now(), height.as_u64().unwrap() + DEADLINE_BLOCKS);
            let submission = insist(
                &self.gateway,
                "submitladder",
                json!([hexes([&parent]), hexes(&rungs), deadline_height]),
            );
            let delivery = async {
                for builder in &self.builders {
                    while insist(builder, "gettxout", json!([id(&parent), 0])).await.is_null() {
                        assert!(start.elapsed() < PATIENCE, "a rescue has not arrived");
                        sleep(Duration::from_millis(5)).await;
                    }
                }
                start.elapsed()
            };
            let (verdict, took) = tokio::join!(submission, delivery);
            assert_eq!(verdict["package_msg"], "success", "{verdict:#}");
            self.rescues.lock().unwrap().push(Rescue { parent, deadline_height, took, payments });
            sleep(Duration::from_millis(20)).await;
        }
    }
}

/// Calls again after -20 and -28, as the documents tell a wallet to. No other failure is allowed.
async fn insist(client: &Client, method: &str, params: Value) -> Value {
    let start = Instant::now();
    loop {
        match client.call(method, &params).await {
            // An earlier try has been confirmed.
            Err(CallError::Rpc(error)) if error.code == -27 => return Value::Null,
            Err(CallError::Rpc(error))
                if [-20, -28].contains(&error.code) && start.elapsed() < PATIENCE =>
            {
                sleep(Duration::from_millis(20)).await;
            }
            outcome => return outcome.unwrap_or_else(|error| panic!("{method}: {error}")),
        }
    }
}

#[test]
fn following_the_guide_loses_no_record_and_makes_no_rescue_late() {
    if !tools::has("openssl", &["openssl", "version"]) {
        return;
    }
    let (mut shell, sections) = (Shell::open(), Vec::from_iter(GUIDE.split("\n## ").skip(1)));
    let (setup, upkeep) = sections
        .split_at(sections.iter().position(|section| section.contains("Renew the")).unwrap());
    setup.iter().for_each(|section| shell.follow(section));

    let ((gateway, members, builders), (next_coin, rescues)) =
        (shell.clients(), Default::default());
    let (load, stopping) =
        (Arc::new(Load { gateway, builders, next_coin, rescues }), CancellationToken::new());
    let wallets = [(); WALLETS].map(|()| RUNTIME.spawn(load.clone().play_wallet(stopping.clone())));
    let delivered = || load.rescues.lock().unwrap().len();
    for section in upkeep {
        let wanted = delivered() + RESCUES_PER_STEP;
        until("rescues", || delivered() >= wanted);
        shell.follow(section);
    }
    stopping.cancel();
    wallets.into_iter().for_each(|wallet| RUNTIME.block_on(wallet).unwrap());

    let ask = |client, method, params| RUNTIME.block_on(insist(client, method, params));
    let rescues = load.rescues.lock().unwrap();
    for Rescue { parent, deadline_height, payments, .. } in rescues.iter() {
        for member in &members {
            for tx in payments.iter().chain([parent]) {
                assert_eq!(ask(member, "getpackagestatus", json!([id(tx)]))["txids"][0], id(tx));
            }
        }
        let block = || {
            ask(&load.builders[0], "getrawtransaction", json!([id(parent), 1]))["blockhash"].take()
        };
        until("a rescue to confirm", || block().is_string());
        let height =
            ask(&load.builders[0], "getblockheader", json!([block()]))["height"].as_u64().unwrap();
        assert!(height <= *deadline_height, "a rescue is {} blocks late", height - deadline_height);
    }
    println!(
        "{} rescues, of which the slowest took {:?}",
        rescues.len(),
        rescues.iter().map(|rescue| rescue.took).max()
    );
}
