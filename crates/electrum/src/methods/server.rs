//! What the server says of itself.

use ferro_chain::Block;
use ferro_rpc::error::Code;
use serde::Deserialize;

use super::call::{Call, Outcome, json};
use crate::session::Session;

pub const SOFTWARE: &str = concat!("ferro ", env!("CARGO_PKG_VERSION"));
/// The protocol skipped 1.5.
const VERSIONS: [&[u32]; 6] = [&[1, 4], &[1, 4, 1], &[1, 4, 2], &[1, 4, 3], &[1, 6], &[1, 7]];
/// As long as a line may be, and so longer than any transaction.
const MAX_PONG_DIGITS: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(untagged, expecting = "a version, or the least and the greatest")]
enum Offer {
    One(String),
    Range(String, String),
}

/// Agrees on the highest version that both sides speak.
pub fn version(session: &mut Session, call: &Call) -> Outcome {
    if session.version.is_some() {
        return Err(Code::InvalidRequest.because("server.version was already sent"));
    }
    let offer = call.optional(1, "protocol_version")?.unwrap_or(Offer::One("1.4".to_owned()));
    let (least, greatest) = match &offer {
        Offer::One(only) => (only, only),
        Offer::Range(least, greatest) => (least, greatest),
    };
    let numbers = |text: &str| {
        let text = text.strip_suffix(".0").unwrap_or(text);
        text.split('.').map(|number| number.parse().ok()).collect::<Option<Vec<u32>>>()
    };
    let common = numbers(least).zip(numbers(greatest)).and_then(|(least, greatest)| {
        VERSIONS.into_iter().rfind(|version| (&least[..]..=&greatest[..]).contains(version))
    });
    let Some(version) = common else {
        session.is_ending = true;
        return Err(Code::InvalidParams.because("unsupported protocol version: give 1.4 to 1.7"));
    };
    session.version = Some(version[1]);
    json([SOFTWARE, &Vec::from_iter(version.iter().map(u32::to_string)).join(".")])
}

/// From version 1.7 a client may ask for padding.
pub fn ping(session: &Session, call: &Call) -> Outcome {
    if session.version < Some(7) {
        return json(());
    }
    match call.optional(0, "pong_len")?.unwrap_or(0) {
        digits @ ..=MAX_PONG_DIGITS => json(serde_json::json!({"data": "0".repeat(digits)})),
        _ => Err(Code::InvalidParams.because(format!("pong_len: at most {MAX_PONG_DIGITS}"))),
    }
}

pub fn features(session: &Session) -> Outcome {
    let mut features = serde_json::json!({
        "genesis_hash": Block::genesis().hash(),
        "hosts": {},
        "protocol_min": "1.4",
        "protocol_max": "1.7",
        "pruning": null,
        "server_version": SOFTWARE,
    });
    if session.version < Some(7) {
        features["hash_function"] = "sha256".into();
    }
    json(features)
}
