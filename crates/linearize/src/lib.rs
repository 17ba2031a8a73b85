#![doc = include_str!("../README.md")]

mod band;
mod chunk;
mod diagram;
mod feerate;
mod forest;
mod graph;
mod linearizer;
mod set;
pub mod shapes;
mod walk;

pub use band::{Band, Histogram};
pub use chunk::{Chunk, chunk_order};
pub use diagram::compare_diagrams;
pub use feerate::FeeRate;
pub use graph::{Graph, GraphError};
pub use linearizer::{Linearization, Linearizer};
pub use set::TxSet;

/// The most transactions that a [`Graph`] holds: one for each bit of a [`TxSet`].
pub const MAX_TXS: usize = 64;
