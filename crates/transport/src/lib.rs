//! Authenticated, encrypted links between nodes.
