//! Why a call has no result.

use hyper::StatusCode;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::text::NO_ROOM;

/// An error object, as the node sent it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("error {code}: {message}")]
pub struct RpcError {
    /// Bitcoin Core's code for this error.
    pub code: i32,
    /// What was wrong, in words.
    pub message: String,
    /// The refusal, when `sendrawtransaction` was refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data: Option<Value>,
}

impl RpcError {
    /// The code of a node that is still catching up with the chain.
    pub const WARMING_UP: i32 = -28;
}

/// Why a call has no result.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CallError {
    /// The node answered with an error.
    #[error(transparent)]
    Rpc(RpcError),
    /// The connection could not be made, so the call was not sent.
    #[error("the node cannot be reached: {0}")]
    NotConnected(String),
    /// The same, because its machine has said that nothing listens on that port.
    #[error("the node cannot be reached: {0}")]
    PortClosed(String),
    /// The connection broke. The call may or may not have taken effect.
    #[error("the node cannot be reached: {0}")]
    Unreachable(String),
    /// No answer came in time. The call may or may not have taken effect.
    #[error("the node did not answer in time")]
    TimedOut,
    /// The request was turned away before it was read, for example for wrong credentials, in these words.
    #[error("the node answered HTTP {0}{colon}{1}", colon = if .1.is_empty() { "" } else { ": " })]
    Http(StatusCode, String),
    /// The reply was not the JSON that the caller expected.
    #[error("unexpected JSON: {0}")]
    Malformed(String),
    /// The reply was too large to be read just now.
    #[error("{NO_ROOM}")]
    NoRoom,
    /// The node's address does not parse. It is not shown, since it may hold a password.
    #[error(
        "the address must be like https://host:port or http://host:port, with no password in it"
    )]
    BadUrl,
    /// The password would cross the network unencrypted, so the call was not sent.
    #[error("{0} would get the password in the clear")]
    Cleartext(String),
    /// The server is not one that the client trusts, so the call was not sent.
    #[error("TLS failed: {0}")]
    Tls(String),
}

impl CallError {
    /// Whether a request that has failed in this way is sure to have had no effect.
    pub fn was_unsent(&self) -> bool {
        match self {
            // A proxy answers 502, 503 or 504 for a request that it may have passed on.
            Self::Http(status, _) => !status.is_server_error(),
            _ => matches!(self, Self::NotConnected(_) | Self::PortClosed(_) | Self::Tls(_)),
        }
    }

    /// Whether the node is dead or still starting, as opposed to slow or wrong.
    pub fn node_is_down(&self) -> bool {
        matches!(
            self,
            Self::NotConnected(_)
                | Self::PortClosed(_)
                | Self::Unreachable(_)
                | Self::Rpc(RpcError { code: RpcError::WARMING_UP, .. })
        )
    }
}

impl From<serde_json::Error> for CallError {
    fn from(error: serde_json::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}
