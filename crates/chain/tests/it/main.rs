//! The chain through its public interface.

mod bodies;
mod branches;
mod model;
mod rig;
mod rules;
