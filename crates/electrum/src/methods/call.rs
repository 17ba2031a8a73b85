//! A call's arguments, positional or named, and its result.

use std::collections::HashMap;

use ferro_rpc::envelope::Request;
use ferro_rpc::error::{Code, RpcError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::{RawValue, to_raw_value};

pub type Outcome = Result<Box<RawValue>, RpcError>;

pub fn json(result: impl Serialize) -> Outcome {
    Ok(to_raw_value(&result).expect("results are plain data"))
}

/// No method takes more. Later versions of the protocol may add some, so extra ones are ignored.
const MAX_PARAMS: usize = 8;

/// About what each takes besides its text.
const PARAM_BYTES: usize = 128;

pub struct Call {
    pub method: String,
    params: Params,
}

enum Params {
    Positional(Vec<Box<RawValue>>),
    Named(HashMap<String, Box<RawValue>>),
}

impl From<Request<'_>> for Call {
    fn from(request: Request<'_>) -> Self {
        let text = request.params.map_or("[]", RawValue::get);
        let params = if text.starts_with('[') {
            let all: Vec<&RawValue> = serde_json::from_str(text).unwrap_or_default();
            Params::Positional(all.iter().take(MAX_PARAMS).map(|&value| value.to_owned()).collect())
        } else {
            let all: HashMap<String, _> = serde_json::from_str(text).unwrap_or_default();
            Params::Named(all.into_iter().take(MAX_PARAMS).collect())
        };
        Self { method: request.method.into_owned(), params }
    }
}

impl Call {
    /// About the memory of its arguments, besides their text.
    pub fn overhead_bytes(&self) -> usize {
        match &self.params {
            Params::Positional(values) => PARAM_BYTES * values.len(),
            Params::Named(values) => PARAM_BYTES * values.len(),
        }
    }

    pub fn is_broadcast(&self) -> bool {
        matches!(
            self.method.strip_prefix("blockchain.transaction.broadcast"),
            Some("" | "_package")
        )
    }

    /// Whether its answer must include what its connection has broadcast before.
    pub fn shows_broadcasts(&self) -> bool {
        let chain = ["blockchain.script", "blockchain.outpoint.", "blockchain.transaction."];
        let mut starts = chain.iter().chain(&["mempool.get_fee_histogram", "mempool.recent"]);
        starts.any(|start| self.method.starts_with(start))
    }

    /// Whether it names a script in full, as from version 1.7, and not by its hash.
    pub fn has_whole_script(&self) -> bool {
        self.method.starts_with("blockchain.scriptpubkey.")
    }

    /// An argument that is false by default. Clients of other servers send 0 and 1 too.
    pub fn flag(&self, position: usize, name: &str) -> Result<bool, RpcError> {
        match self.optional(position, name) {
            Ok(Some(number @ 0..=1_u8)) => Ok(number == 1),
            _ => Ok(self.optional(position, name)?.unwrap_or(false)),
        }
    }

    pub fn required<T: DeserializeOwned>(
        &self,
        position: usize,
        name: &str,
    ) -> Result<T, RpcError> {
        let missing = || Code::InvalidParams.because(format!("Missing argument `{name}`"));
        self.optional(position, name)?.ok_or_else(missing)
    }

    pub fn optional<T: DeserializeOwned>(
        &self,
        position: usize,
        name: &str,
    ) -> Result<Option<T>, RpcError> {
        let value = match &self.params {
            Params::Positional(values) => values.get(position),
            Params::Named(values) => values.get(name),
        };
        serde_json::from_str(value.map_or("null", |value| value.get()))
            .map_err(|why| Code::InvalidParams.because(format!("{name}: {:.200}", why.to_string())))
    }
}
