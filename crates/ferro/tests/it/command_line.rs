//! `ferro rpc` and `ferro faucet`.

use std::process::Command;
use std::{fs, thread};

use bitcoin::OutPoint;
use serde_json::json;

use crate::harness::*;

/// Returns what was printed: to standard output on success, and to standard error on failure.
fn rpc(words: &str) -> Result<String, String> {
    let output = Command::new(FERRO).arg("rpc").args(words.split(' ')).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[test]
fn a_node_is_called_by_its_networks_directory() {
    let network = Network::start("--nodes 2 --builders 1");
    let (dir, relay) = (network.dir().display(), &network[1].entry.name);
    let package = rescue(0, 1, 10_000);
    fs::write(network.dir().join("package"), hexes(&package).to_string()).unwrap();

    let submitted =
        rpc(&format!("--dir {dir} --node {relay} submitpackage @{dir}/package maxfeerate=0"));
    assert!(submitted.unwrap().contains(r#""base": 0.00010000"#));
    let raw = rpc(&format!("--dir {dir} --node 1 getrawtransaction {}", id(&package[1])));
    assert_eq!(raw.unwrap(), hex(&package[1]) + "\n");

    let refused =
        rpc(&format!("--dir {dir} sendrawtransaction {}", hex(&payment(2, 0)))).unwrap_err();
    assert!(refused.starts_with("error -26: min relay fee") && refused.contains("shortfall_sat"));
    assert!(rpc(&format!("--dir {dir} --node nobody help")).unwrap_err().contains(relay));
}

#[test]
fn a_node_without_a_password_is_called_with_its_cookie() {
    let network = Network::solo();
    let (node, entry) = (&network[0], &network[0].entry);
    let file = network.dir().join(&entry.name).join("node.toml");
    let settings = fs::read_to_string(&file).unwrap();
    let settings: Vec<&str> = settings.lines().filter(|line| !line.starts_with("auth")).collect();
    fs::write(&file, settings.join("\n")).unwrap();

    // At the first start there is no cookie yet, and at the second there is a stale one.
    for _ in 0..2 {
        node.kill();
        let words = format!("--config {} --wait getblockcount", file.display());
        let waiting = thread::spawn(move || rpc(&words));
        node.spawn();
        assert_eq!(waiting.join().unwrap().unwrap(), "0\n");
    }

    let cookie = entry.datadir.join(".cookie");
    let call =
        |credentials: &str| rpc(&format!("--url {} {credentials} --wait getblockcount", entry.rpc));
    assert_eq!(call(&format!("--cookie {}", cookie.display())).unwrap(), "0\n");
    assert!(call(&format!("--auth {}", entry.auth)).unwrap_err().contains("401"));
}

#[test]
fn the_faucet_pays_an_address_and_names_the_coin() {
    const ADDRESS: &str = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry";
    let network = Network::solo();
    let faucet = |words: &[&str]| {
        let mut command = Command::new(FERRO);
        command.arg("faucet").arg("--dir").arg(network.dir()).args(words).output().unwrap()
    };
    for (words, coins) in
        [(&[ADDRESS][..], 1.), (&[ADDRESS, "0.001"], 0.001), (&[ADDRESS, "100"], 100.)]
    {
        let printed = String::from_utf8(faucet(words).stdout).unwrap();
        let OutPoint { txid, vout } = printed.trim().parse().unwrap();
        network.mine(1);
        let payment = network[0].call("getrawtransaction", json!([txid, 1]));
        network[0].call("getrawtransaction", json!([payment["vin"][0]["txid"]]));
        let coin = network[0].call("gettxout", json!([txid, vout, false]));
        assert!(coin["value"] == coins && coin["scriptPubKey"]["address"] == ADDRESS, "{coin}");
    }
    let dust = String::from_utf8(faucet(&[ADDRESS, "0.00000001"]).stderr).unwrap();
    assert!(dust.contains("dust"), "{dust}");
}
