//! The error object of a failed call, with Bitcoin Core's codes.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use ferro_chain::StoreError;
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;

/// Errors are written whatever the budget says, and may repeat what a client has sent.
const MAX_MESSAGE_BYTES: usize = 4 << 10;

/// Why a call failed. The message says what was wrong; the code is what clients branch on.
#[derive(Debug, Clone, Serialize, thiserror::Error)]
#[error("{message}")]
pub struct RpcError {
    /// The kind of failure.
    pub code: Code,
    /// In words.
    pub message: String,
    /// Something that a program can act on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data: Option<Box<RawValue>>,
}

impl RpcError {
    /// The block that the call needs has been pruned.
    pub fn pruned() -> Self {
        Code::Misc.because("Block not available (pruned data)")
    }

    /// Attaches something that a program can act on.
    pub fn with_data(self, data: &impl Serialize) -> Self {
        Self { data: serde_json::value::to_raw_value(data).ok(), ..self }
    }

    /// Names the argument, or the part of one, that the message is about.
    pub fn within(self, place: &str) -> Self {
        Self { message: shortened(format!("{place}: {}", self.message)), ..self }
    }

    /// The node did nothing, because it has yet to catch up.
    pub fn not_ready(why: impl std::fmt::Display) -> Self {
        Code::NotReady.because(format!("Catching up with the chain: {why}"))
    }

    /// The node is stopping, and lost track of the call.
    pub fn stopping() -> Self {
        Code::NotReady
            .because("The node is stopping; the call may or may not have taken effect")
            .with_data(&serde_json::json!({"in_doubt": true}))
    }
}

impl IntoResponse for RpcError {
    fn into_response(self) -> Response {
        let status = match self.code {
            Code::NotReady => StatusCode::SERVICE_UNAVAILABLE,
            Code::InvalidParameter => StatusCode::BAD_REQUEST,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        (status, Json(self)).into_response()
    }
}

impl From<StoreError> for RpcError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Pruned(_) => Self::pruned(),
            _ => Code::Database.because(format!("Cannot read the block: {error}")),
        }
    }
}

/// JSON-RPC's own codes, then Core's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::FromRepr)]
#[repr(i32)]
#[allow(missing_docs, reason = "docs/rpc.md lists them")]
pub enum Code {
    Parse = -32700,
    InvalidRequest = -32600,
    MethodNotFound = -32601,
    InvalidParams = -32602,
    Internal = -32603,
    Misc = -1,
    Type = -3,
    /// Wallets take this to mean that a block or transaction does not exist, so a failure to read
    /// one must never use it.
    NotFound = -5,
    InvalidParameter = -8,
    Database = -20,
    Undecodable = -22,
    NodeAlreadyAdded = -23,
    NodeNotAdded = -24,
    Verify = -25,
    Rejected = -26,
    AlreadyConfirmed = -27,
    NotReady = -28,
    NodeNotConnected = -29,
    InvalidSubnet = -30,
    /// The Electrum protocol's, from its version 1.7.
    HistoryTooLarge = 10_001,
}

impl Code {
    /// An error with this code.
    pub fn because(self, message: impl Into<String>) -> RpcError {
        RpcError { code: self, message: shortened(message.into()), data: None }
    }
}

fn shortened(message: String) -> String {
    match message.len() > MAX_MESSAGE_BYTES {
        true => format!("{}…", &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)]),
        false => message,
    }
}

impl Serialize for Code {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_i32(*self as i32)
    }
}
