//! A deterministic simulator that runs the production node.
