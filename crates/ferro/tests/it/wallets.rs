//! `docs/wallets.md`: its code is cut from the examples, and its transcript is what they print.

use std::fs;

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
    let (network, mut printed) = (Network::start(NETWORK), Vec::new());
    ferro_wallet_example::run(network.dir(), &mut printed).unwrap();
    assert_eq!([String::from_utf8(printed).unwrap()], *blocks("text"));
}

#[test]
fn the_python_example_prints_the_guides_transcript() {
    if tools::has("python-bitcoinlib", &["python3", "-c", "import bitcoin.rpc"]) {
        let (network, mut python) = (Network::start(NETWORK), tools::command("python3"));
        let printed = tools::output(python.arg("examples/wallet/wallet.py").arg(network.dir()));
        assert_eq!([printed], *blocks("text"));
    }
}
