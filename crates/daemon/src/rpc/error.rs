//! The error object of a failed call, with Bitcoin Core's codes.

use serde::{Serialize, Serializer};
use serde_json::value::RawValue;

use crate::Stopped;

/// Why a call failed. The message says what was wrong; the code is what clients branch on.
#[derive(Debug, Clone, Serialize, thiserror::Error)]
#[error("{message}")]
pub(super) struct RpcError {
    pub code: Code,
    pub message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data: Option<Box<RawValue>>,
}

impl RpcError {
    /// Attaches something that a program can act on.
    pub fn with_data(self, data: &impl Serialize) -> Self {
        Self { data: serde_json::value::to_raw_value(data).ok(), ..self }
    }

    /// Names the argument, or the part of one, that the message is about.
    pub fn within(self, place: &str) -> Self {
        Self { message: format!("{place}: {}", self.message), ..self }
    }

    pub fn not_ready() -> Self {
        Code::NotReady.because("Catching up with the chain; try again in a moment")
    }
}

impl From<Stopped> for RpcError {
    fn from(_: Stopped) -> Self {
        Code::NotReady.because("The node is stopping; the call may or may not have taken effect")
    }
}

/// JSON-RPC's own codes, then Core's.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Code {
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
    Verify = -25,
    Rejected = -26,
    AlreadyConfirmed = -27,
    NotReady = -28,
}

impl Code {
    pub fn because(self, message: impl Into<String>) -> RpcError {
        RpcError { code: self, message: message.into(), data: None }
    }
}

impl Serialize for Code {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_i32(*self as i32)
    }
}
