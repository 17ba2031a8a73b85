//! Turns at whatever is scarce.
//!
//! Each kind of work has a lane of its own, so that no amount of one holds up another. An address may
//! queue for only a few of a lane's places at once, so addresses take turns however many connections they have.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone, Copy)]
pub enum Lane {
    /// Going on to a connection's next request.
    Next,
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
    /// Making the histogram of the whole pool.
    Histogram,
    /// Asking the node one thing.
    ShortFetch,
    /// Asking it for all the transactions of a long history.
    LongFetch,
    /// Handing the node a few small transactions.
    ShortBroadcast,
    /// Handing it a large one, whose signatures can take a core for a tenth of a second.
    LongBroadcast,
}

impl Lane {
    const ALL: [Self; 11] = [
        Self::Next,
        Self::Decode,
        Self::Notify,
        Self::Reread,
        Self::ShortRead,
        Self::LongRead,
        Self::Histogram,
        Self::ShortFetch,
        Self::LongFetch,
        Self::ShortBroadcast,
        Self::LongBroadcast,
    ];

    /// Its places in all, and those that one address may have or queue for.
    fn places(self) -> [usize; 2] {
        match self {
            Self::Histogram => [1, 1],
            Self::Decode | Self::LongRead | Self::LongFetch | Self::LongBroadcast => [2, 1],
            Self::Reread | Self::ShortRead => [8, 4],
            Self::ShortFetch => [16, 4],
            Self::Next | Self::Notify => [32, 16],
            Self::ShortBroadcast => [128, 32],
        }
    }
}

pub struct Lanes([Arc<Semaphore>; Lane::ALL.len()]);

/// A place in a lane, until it is dropped.
pub struct Turn {
    _places: [OwnedSemaphorePermit; 2],
}

impl Lanes {
    pub fn of_server() -> Self {
        Self(Lane::ALL.map(|lane| Arc::new(Semaphore::new(lane.places()[0]))))
    }

    pub fn of_address() -> Self {
        Self(Lane::ALL.map(|lane| Arc::new(Semaphore::new(lane.places()[1]))))
    }

    /// Waits in an address's own lane, and then in the `server`'s.
    pub async fn enter(&self, lane: Lane, server: &Self) -> Turn {
        let place = async |lanes: &Self| {
            lanes.0[lane as usize].clone().acquire_owned().await.expect("lanes never close")
        };
        Turn { _places: [place(self).await, place(server).await] }
    }
}
