//! Turns at whatever is scarce.
//!
//! Each kind of work has a lane of its own, so that no amount of one holds up another. An address may
//! queue for only a few of a lane's places at once, so addresses take turns however many connections they have.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone, Copy)]
pub enum Lane {
    /// Decoding a long request.
    Decode,
    /// Telling a subscriber what has changed. After a block, all of them want that at once.
    Notify,
    /// Reading a little of the index for that, as all must after a reorganization.
    Reread,
    /// Reading a little of it for a request.
    ShortRead,
    /// Reading a long history or many headers.
    LongRead,
    /// Asking the node one thing.
    ShortFetch,
    /// Asking it for all the transactions of a long history.
    LongFetch,
    /// Handing the node a few small transactions.
    ShortBroadcast,
    /// Handing it a large one, whose signatures can take a core for a tenth of a second.
    LongBroadcast,
}

/// The places of each lane, in their order: in all, and for one address.
const PLACES: [[usize; 2]; 9] =
    [[2, 1], [32, 16], [8, 4], [8, 4], [2, 1], [16, 4], [2, 1], [128, 32], [2, 1]];

pub struct Lanes([Arc<Semaphore>; PLACES.len()]);

/// A place in a lane, until it is dropped.
pub struct Turn {
    _places: [OwnedSemaphorePermit; 2],
}

impl Lanes {
    pub fn of_server() -> Self {
        Self(PLACES.map(|[places, _]| Arc::new(Semaphore::new(places))))
    }

    pub fn of_address() -> Self {
        Self(PLACES.map(|[_, places]| Arc::new(Semaphore::new(places))))
    }

    /// Waits in an address's own lane, and then in the `server`'s.
    pub async fn enter(&self, lane: Lane, server: &Self) -> Turn {
        let place = async |lanes: &Self| {
            lanes.0[lane as usize].clone().acquire_owned().await.expect("lanes never close")
        };
        Turn { _places: [place(self).await, place(server).await] }
    }
}
