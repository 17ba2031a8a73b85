//! What the server says of itself.

use ferro_chain::Block;
use ferro_rpc::error::Code;
use serde::Deserialize;

use super::call::{Call, Outcome, json};
use crate::session::Session;

pub const SOFTWARE: &str = concat!("ferro ", env!("CARGO_PKG_VERSION"));
/// The protocol skipped 1.5.
const VERSIONS: [&[u32]; 5] = [&[1, 4], &[1, 4, 1], &[1, 4, 2], &[1, 4, 3], &[1, 6]];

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
        return Err(Code::InvalidParams.because("unsupported protocol version: give 1.4 to 1.6"));
    };
    session.version = Some(version[1]);
    json([SOFTWARE, &Vec::from_iter(version.iter().map(u32::to_string)).join(".")])
}

pub fn features() -> Outcome {
    json(serde_json::json!({
        "genesis_hash": Block::genesis().hash(),
        "hash_function": "sha256",
        "hosts": {},
        "protocol_min": "1.4",
        "protocol_max": "1.6",
        "pruning": null,
        "server_version": SOFTWARE,
    }))
}
