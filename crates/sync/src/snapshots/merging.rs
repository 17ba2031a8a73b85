//! Reading several layers as one.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};

use ferro_chain::{PieceStore, StoreError};
use ferro_wire::snapshot::Layer;

use super::pieces::Cursor;
use super::record::{Joiner, Sink};

/// Gives `sink` what neighbouring layers have done together, to the txids that begin with these bytes.
pub(super) fn merge(
    store: &dyn PieceStore,
    (layers, first_bytes): (&[Layer], RangeInclusive<u8>),
    read_bytes: &AtomicU64,
    sink: &mut Sink<'_>,
) -> Result<(), StoreError> {
    let cursors = layers.iter().map(|layer| Cursor::new(store, layer, first_bytes.clone()));
    let (mut cursors, mut joiner) = (cursors.collect::<Result<Vec<_>, _>>()?, Joiner::new(sink));
    loop {
        // Of equal keys this takes the first, which is the oldest.
        let heads =
            cursors.iter().enumerate().filter_map(|(at, cursor)| Some((at, cursor.head.as_ref()?)));
        let Some((at, head)) = heads.min_by_key(|(_, head)| head.key()) else {
            return joiner.flush();
        };
        joiner.push(*head, cursors[at].outputs())?;
        if let bytes @ 1.. = cursors[at].advance()? {
            read_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        }
    }
}
