//! Why a story stopped.

use ferro_launcher::NetworkError;
use ferro_rpc::client::CallError;

/// Why a story could not be told to its end.
#[derive(Debug, thiserror::Error)]
pub enum StoryError {
    /// The network did not start.
    #[error(transparent)]
    Network(#[from] NetworkError),
    /// A node did not answer, or not as the specification says.
    #[error(transparent)]
    Call(#[from] CallError),
    /// A node refused what it should have accepted, for this reason.
    #[error("a package that should have been accepted was refused: {0}")]
    Refused(String),
    /// A node accepted what it should have refused.
    #[error("a package that should have been refused was accepted")]
    Accepted,
    /// Something that should have happened did not.
    #[error("waited in vain for {0}")]
    Stalled(&'static str),
}
