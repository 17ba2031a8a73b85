//! Everything that can be chosen about a node.

/// A node's settings: one section for each part.
#[derive(Clone, Debug)]
pub struct Settings {}
