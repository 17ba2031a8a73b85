//! What `docs/operating.md` hands to an operator: metrics, alerts, logs, the unit and completions.

use std::fs::{self, File};

use ferro_chain::wallet::{TxBuilder, Utxo};
use serde_json::{Value, json};

use crate::harness::*;
use crate::tools;

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const GUIDE: &str = include_str!("../../../../docs/operating.md");
const NETWORK: &str = include_str!("../../../../docs/network.toml");
const SETTINGS: &str = include_str!("../../../../deploy/node.toml");
const UNIT: &str = include_str!("../../../../deploy/ferro.service");

pub fn words<'a>(text: &'a str, prefix: &str) -> impl Iterator<Item = &'a str> {
    let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    words.filter(move |word| word.starts_with(prefix))
}

#[test]
fn promtool_passes_the_metrics_and_the_alerts() {
    if !tools::has("promtool", &["promtool", "--version"]) {
        return;
    }
    let network = Network::solo();
    let page = network.dir().join("metrics");
    fs::write(&page, network[0].http("GET /metrics", "", "").text()).unwrap();
    let promtool = || tools::command("promtool");
    tools::output(promtool().args(["check", "metrics"]).stdin(File::open(page).unwrap()));
    tools::output(promtool().args(["test", "rules", "deploy/alerts.test.yml"]));
}

#[test]
fn every_metric_that_is_named_exists_and_every_alert_is_explained() {
    let page = Network::solo()[0].http("GET /metrics", "", "").text();
    for name in words(ALERTS, "ferro_").chain(words(GUIDE, "ferro_")) {
        assert!(page.contains(&format!("# TYPE {name} ")), "there is no {name}");
    }
    words(ALERTS, "Ferro").for_each(|alert| assert!(GUIDE.contains(alert), "{alert}"));
}

#[test]
fn the_threat_model_knows_both_passwords_and_the_reference_knows_what_estimates_go_by() {
    let read = |name| fs::read_to_string(tools::root().join("docs").join(name)).unwrap();
    let threats = read("security.md");
    assert!(threats.contains("`rpc.auth`") && threats.contains("`rpc.wallet_auth`"));
    assert!(read("rpc.md").contains("`estimatesmartfee` goes by recent blocks"));
}

#[test]
fn the_alerts_metrics_follow_a_ladder_that_no_builder_hears_of() {
    let network = Network::start("--nodes 2 --builders 1");
    let (builder, wallet) = (&network[0], &network[1]);
    let dangers = || {
        ["ferro_saved_nearest_deadline_blocks", "ferro_courier_poorly_held_packages"]
            .map(|series| wallet.metric(series))
    };
    assert_eq!(dangers(), [f64::INFINITY, 0.]);

    wallet.call("setnetworkactive", json!([false]));
    let parent = commitment(0);
    let rungs = [2_000, 4_000].map(|fee_sat| bump(&parent, 1, fee_sat).build());
    wallet.call("submitladder", json!([hexes([&parent]), hexes(&rungs), 5]));
    assert_eq!(dangers(), [5., 1.]);

    builder.mine(3);
    wallet.call("setnetworkactive", json!([true]));
    until("the top rung to be delivered", || builder.holds(&rungs[1..]) && dangers() == [2., 0.]);
    let block = network.mine(1).remove(0);
    until("the deadline to go", || dangers() == [f64::INFINITY, 0.]);
    wallet.call("invalidateblock", json!([block]));
    until("the deadline to return", || dangers()[0] == 2.);
}

#[cfg(target_os = "linux")]
#[test]
fn a_node_that_cannot_save_is_not_healthy() {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

    let network = Network::solo();
    let (node, package) = (&network[0], rescue(0, 1, 10_000));
    let (pid, usual) = (Pid::from_raw(node.entry.pid as i32), getrlimit(Resource::Fsize));
    let health = || node.http("GET /health", "", "").text();

    prlimit(pid, Resource::Fsize, Rlimit { current: Some(0), ..usual }).unwrap();
    node.refuse("storage-failed", &package);
    assert!(health().contains(r#""degraded","warnings":["packages cannot be saved"#));

    prlimit(pid, Resource::Fsize, usual).unwrap();
    node.accept(&package);
    assert!(health().contains(r#""ok""#));
}

#[test]
fn a_healthy_node_logs_only_its_start_and_its_stop() {
    let network = Network::solo();
    let (node, log) = (&network[0], network.dir().join("log"));
    node.kill();
    let mut command = tools::command(FERRO);
    command.args(&node.entry.command[1..]).args(["--set", "log_json=true"]);
    let mut process = command.stderr(File::create(&log).unwrap()).spawn().unwrap();
    until("the restart", || node.answers());
    node.accept(&rescue(0, 1, 10_000));
    node.refuse("min relay fee not met", [&payment(2, 0)]);
    node.mine(3);
    node.call("stop", json!([]));
    assert!(process.wait().unwrap().success());

    let log = fs::read_to_string(log).unwrap();
    let lines = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let messages = lines.map(|line| line["message"].as_str().unwrap().to_owned());
    // Whether a builder has enough file descriptors is up to the machine.
    let mut messages: Vec<_> =
        messages.filter(|message| !message.contains("open-file limit")).collect();
    messages.sort();
    assert_eq!(messages, ["caught up with the chain", "started", "stopped"]);
}

#[test]
fn the_log_warns_of_a_defence_that_is_off_and_of_a_block_that_ldk_cannot_read() {
    let network = Network::start("--nodes 1 --builders 1 --set pool.defences.total_fee=false");
    let node = &network[0];
    let log = network.dir().join(&node.entry.name).join("node.log");

    let heavy = |coin| TxBuilder::new([Utxo::genesis(coin)]).witness_pad(390_000).build();
    let blocks = [0..10, 10..21, 21..32].map(|coins| {
        let block = node.mine_only(&coins.map(heavy).collect::<Vec<_>>());
        node.call("getblock", json!([block, 0]));
        block
    });

    // Only once the node has gone is its log sure to be whole.
    node.call("stop", json!([]));
    node.until_gone();
    let log = fs::read_to_string(log).unwrap();
    assert_eq!(log.matches("breaks promise 2").count(), 1);
    let too_large: Vec<&str> = log.lines().filter(|line| line.contains("over 4 MB")).collect();
    assert!(matches!(too_large[..], [line] if line.contains(&blocks[1])), "{too_large:?}");
}

#[test]
fn the_units_command_accepts_the_documented_settings() {
    let dir = tempfile::tempdir().unwrap();
    let line = UNIT.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
    let here = dir.path().to_str().unwrap();
    fs::write(dir.path().join("node.toml"), SETTINGS.replace("/var/lib/ferro", here)).unwrap();
    fs::write(dir.path().join("network.toml"), NETWORK).unwrap();
    let line = line.replace("/etc/ferro", here);
    tools::output(tools::command(FERRO).args(line.split(' ').skip(1)).arg("--check"));
    assert!(dir.path().join("node.key").exists());
}

#[test]
fn bash_completes_a_subcommand_and_a_method() {
    let script = r#"eval "$("$0" completions bash)"; COMP_WORDS=(ferro "$@") COMP_CWORD=$#
                    _ferro ferro "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"; echo "${COMPREPLY[@]}""#;
    let complete = |words: &[&str]| {
        tools::output(tools::command("bash").args(["-c", script, FERRO]).args(words))
    };
    assert_eq!(complete(&["de"]), "demo\n");
    assert_eq!(complete(&["rpc", "submitl"]), "submitladder\n");
}

#[test]
fn help_needs_no_node_and_says_what_a_node_does() {
    let network = Network::solo();
    for words in [&[][..], &["getblock"], &["nonsense"]] {
        let offline = tools::output(tools::command(FERRO).args(["rpc", "help"]).args(words));
        assert_eq!(offline.trim_end(), network[0].call("help", json!(words)));
    }
}

#[test]
fn each_query_of_the_grafana_board_names_real_metrics() {
    let network = Network::start("--nodes 4 --builders 1 --group 3");
    let pages = [&network[1], &network.gateway(1.., 2)]
        .map(|server| server.http("GET /metrics", "", "").text())
        .concat();
    let is_real =
        |name: &str| pages.lines().any(|line| line.split([' ', '{']).next() == Some(name));
    let board: Value =
        serde_json::from_str(include_str!("../../../../deploy/grafana.json")).unwrap();
    let targets = board["panels"]
        .as_array()
        .unwrap()
        .iter()
        .flat_map(|panel| panel["targets"].as_array().unwrap());
    let queries = Vec::from_iter(targets.map(|target| target["expr"].as_str().unwrap()));
    for query in queries.iter().copied().chain(board["templating"]["list"][1]["query"].as_str()) {
        let names = Vec::from_iter(words(query, "ferro_").chain(words(query, "process_")));
        assert!(!names.is_empty() && names.into_iter().all(is_real), "{query}");
    }
    if tools::has("promtool", &["promtool", "--version"]) {
        let rule = |(nth, query): (usize, &&str)| json!({"record": format!("query{nth}"), "expr": query.replace("$__rate_interval", "1m")});
        let (rules, file) =
            (Value::from_iter(queries.iter().enumerate().map(rule)), network.dir().join("rules"));
        fs::write(&file, json!({"groups": [{"name": "board", "rules": rules}]}).to_string())
            .unwrap();
        tools::output(tools::command("promtool").args(["check", "rules"]).arg(file));
    }
}
