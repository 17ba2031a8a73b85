//! What the fuzzer runs. Each target takes any bytes, and panics if ferro does wrong by them.
//!
//! The targets are plain functions, so the ordinary test suite replays their corpus without
//! libFuzzer. `docs/testing.md` says how to run them.

mod choices;
mod electrum;
mod encodings;
mod group_log;
mod linearizer;
mod network;
mod rpc;
mod snapshot;
mod stores;
mod wallet;

pub use network::cost::{Cost, cost_of};

/// Runs one input.
pub type Target = fn(&[u8]);

const TARGETS: [(&str, Target); 18] = [
    ("wire", encodings::message),
    ("transaction", encodings::transaction),
    ("block", encodings::block),
    ("linearizer", linearizer::run),
    ("saved_store", stores::saved),
    ("chain_store", stores::chain),
    ("snapshot", snapshot::run),
    ("rpc", rpc::run),
    ("electrum", electrum::run),
    ("network", network::run),
    ("feeds", network::feeds::run),
    ("oddities", network::oddities::run),
    ("watches", network::watches::run),
    ("accounts", network::accounts::run),
    ("backups", network::backups::run),
    ("group_entries", network::group_entries::run),
    ("group_log", group_log::run),
    ("cost", |input| _ = cost_of(input, &mut || 0)),
];

/// The target of this name.
pub fn target(name: &str) -> Option<Target> {
    TARGETS.iter().find(|(known, _)| *known == name).map(|(_, target)| *target)
}

#[cfg(test)]
mod tests {
    use std::{fs, panic};

    use super::*;

    #[test]
    fn the_corpus_passes() {
        for (name, target) in TARGETS {
            let path = format!("{}/../corpus/{name}.hex", env!("CARGO_MANIFEST_DIR"));
            for (line, number) in fs::read_to_string(&path).unwrap().lines().zip(1..) {
                if !line.starts_with('#') {
                    let input = faster_hex::hex_decode_vec(line.as_bytes()).unwrap();
                    assert!(panic::catch_unwind(|| target(&input)).is_ok(), "{path}:{number}");
                }
            }
        }
        rpc::clean_up();
        electrum::clean_up();
    }
}
