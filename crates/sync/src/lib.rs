//! Keeping up with the chain, without sockets.
//!
//! - [`blocks`] spreads blocks and catches up with the chain.
//! - [`snapshots`] brings a node to the tip without the old blocks.
//! - [`readiness`] says whether the node has the tip, and so may answer.
//! - [`progress`] says how far it has caught up.
//!
//! Like the parts of [`ferro_relay`], each is told the time and reads no clock.

pub mod blocks;
pub mod progress;
pub mod readiness;
pub mod snapshots;
