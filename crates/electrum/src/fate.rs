//! What a client is told of an output.

use bitcoin::Txid;
use serde::Serialize;

use crate::index::Serial;

/// As the protocol shows it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Fate {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub funder_height: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spender_txhash: Option<Txid>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spender_height: Option<i64>,
}

/// A fate, and the tip of the view that gave it.
#[derive(Clone, Copy, Default)]
pub struct Finding {
    pub fate: Fate,
    pub tip: Option<Serial>,
}
