//! `docs/wallets.md`: its code is cut from the examples, and its transcript is what they print.

use std::path::Path;
use std::{fs, thread};

use serde_json::json;

use crate::harness::*;
use crate::tools;

const GUIDE: &str = include_str!("../../../../docs/wallets.md");
const NETWORK: &str = "--nodes 4 --builders 3";

fn blocks(language: &str) -> Vec<&'static str> {
    let fenced = GUIDE.split("```").skip(1).step_by(2);
    fenced.filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n')).collect()
}

#[test]
fn the_guides_code_is_cut_from_the_examples() {
    for (language, file, indent) in [("python", "wallet.py", ""), ("rust", "src/wallet.rs", "    ")]
    {
        let source = fs::read_to_string(tools::root().join("examples/wallet").join(file)).unwrap();
        let source = source.replace(&format!("\n{indent}"), "\n");
        assert!(!blocks(language).is_empty());
        for block in blocks(language) {
            assert!(source.contains(block), "{file} does not have:\n{block}");
        }
    }
}

#[test]
fn the_rust_example_prints_the_guides_transcript() {
    assert_eq!([rust_example(Network::start(NETWORK).dir())], *blocks("text"));
}

#[test]
fn the_python_example_prints_the_guides_transcript() {
    if has_python_library() {
        assert_eq!([python_example(Network::start(NETWORK).dir())], *blocks("text"));
    }
}

#[test]
fn the_rust_example_outlasts_a_gateways_troubles() {
    assert_eq!([through_a_troubled_gateway(rust_example)], *blocks("text"));
}

#[test]
fn the_python_example_outlasts_a_gateways_troubles() {
    if has_python_library() {
        assert_eq!([through_a_troubled_gateway(python_example)], *blocks("text"));
    }
}

/// The wallet gets error -20 from a gateway with one node. Then it loses the gateway, which comes
/// back with no node, and so gives -28. Its package is delivered while it cannot hear of that.
fn through_a_troubled_gateway(example: fn(&Path) -> String) -> String {
    let network = Network::start("--nodes 6 --builders 3 --group 3");
    let (gateway, wallets_dir) = (network.gateway(3.., 2), tempfile::tempdir().unwrap());
    let listing = json!([network[0].entry, gateway.entry]).to_string();
    fs::write(wallets_dir.path().join("nodes.json"), listing).unwrap();
    network[4..].iter().for_each(Node::kill);
    thread::scope(|scope| {
        let wallet = scope.spawn(|| example(wallets_dir.path()));
        until("one copy", || network[3].metric(r#"ferro_saved_packages{state="pooled"}"#) > 0.);
        gateway.kill();
        network[3].kill();
        gateway.spawn();
        gateway.until_it_is_not_ready();
        network[3..].iter().for_each(Node::spawn);
        wallet.join().unwrap()
    })
}

fn rust_example(dir: &Path) -> String {
    let mut printed = Vec::new();
    ferro_wallet_example::run(dir, &mut printed).unwrap();
    String::from_utf8(printed).unwrap()
}

fn python_example(dir: &Path) -> String {
    tools::output(tools::command("python3").arg("examples/wallet/wallet.py").arg(dir))
}

fn has_python_library() -> bool {
    tools::has("python-bitcoinlib", &["python3", "-c", "import bitcoin.rpc"])
}
