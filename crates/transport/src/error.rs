//! Why a link ends.

use std::io;

/// Why a link failed, or never came up.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    /// The connection was refused, reset or ended, or its bytes did not decrypt.
    #[error("{0}")]
    Io(#[from] io::Error),
    /// The other end does not speak this protocol.
    #[error("the handshake failed: {0}")]
    Handshake(#[from] snow::Error),
    /// The handshake took too long.
    #[error("the handshake timed out")]
    TimedOut,
    /// Somebody else answered at that address, or the peer did not prove who it is.
    #[error("the peer is not who was dialled")]
    WrongIdentity,
    /// The peer reads too slowly, or left too much half sent.
    #[error("too many bytes are buffered for the peer")]
    Overflow,
}
