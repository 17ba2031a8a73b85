//! How the program is built.

use std::fs;

use bitcoin::hex::DisplayHex;
use ferro_chain::hashing::sha256;

use crate::tools::root;

#[test]
fn cargo_is_told_which_profile_guides_the_build() {
    let profile = fs::read(root().join(".cargo/node.profdata")).unwrap();
    let flag = format!("--cfg=profile_{}", sha256(&[&profile])[..4].as_hex());
    let config = fs::read_to_string(root().join(".cargo/config.toml")).unwrap();
    assert!(config.contains(&flag), ".cargo/config.toml lacks {flag}");
}
