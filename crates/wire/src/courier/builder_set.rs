//! Sets of builders.

use crate::NodeId;

/// A bit for each of the first 128 builders, by its place in the network file.
pub type BuilderSet = u128;

/// The set that has only this builder, or nothing if it is not among the first 128.
pub fn builder_bit(builders: &[NodeId], id: NodeId) -> BuilderSet {
    let place = builders.iter().take(BuilderSet::BITS as usize).position(|builder| *builder == id);
    place.map_or(0, |place| 1 << place)
}
