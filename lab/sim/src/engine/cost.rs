//! What things cost a simulated host.

use std::time::Duration;

/// Processor, disk and network costs. The defaults are rough estimates from profiles and
/// benchmarks; `journal/runs/storms.md` says how far their sum is from a real node's.
#[derive(Clone, Debug)]
pub struct Costs {
    /// Waking the main loop, for anything.
    pub turn: Duration,
    /// Encrypting and writing what one turn has for one link.
    pub write: Duration,
    /// Reading and decrypting that.
    pub read: Duration,
    /// A thousand bytes through a socket, either way.
    pub kilobyte: Duration,
    /// Looking up one offer.
    pub offer: Duration,
    /// Decoding, judging and passing on one transaction.
    pub transaction: Duration,
    /// What that takes at a builder besides.
    pub builders_transaction: Duration,
    /// The same as `transaction`, for one that a courier or a carrier brings.
    pub parcel_transaction: Duration,
    /// One transaction entering or leaving the pool, for any reason.
    pub pool_change: Duration,
    /// One counted operation of the pool's graph.
    pub linearizer_op: Duration,
    /// One transaction in a job, off the main loop.
    pub job_transaction: Duration,
    /// One RPC call, outside the main loop.
    pub call: Duration,
    /// One end of a handshake.
    pub handshake: Duration,
    /// The wait for a synced write.
    pub sync: Duration,
    /// A host's network card, each way.
    pub bits_per_s: u64,
}

impl Default for Costs {
    fn default() -> Self {
        Self {
            turn: Duration::from_micros(3),
            write: Duration::from_micros(12),
            read: Duration::from_micros(8),
            kilobyte: Duration::from_nanos(1500),
            offer: Duration::from_nanos(60),
            transaction: Duration::from_micros(6),
            builders_transaction: Duration::ZERO,
            parcel_transaction: Duration::from_micros(6),
            pool_change: Duration::from_nanos(700),
            linearizer_op: Duration::from_nanos(15),
            job_transaction: Duration::from_micros(3),
            call: Duration::from_micros(80),
            handshake: Duration::from_micros(450),
            sync: Duration::from_millis(2),
            bits_per_s: 100_000_000,
        }
    }
}

impl Costs {
    /// How long the card takes for this many bytes.
    pub(super) fn on_the_wire(&self, bytes: u32) -> Duration {
        Duration::from_nanos(u64::from(bytes) * 8_000_000_000 / self.bits_per_s)
    }
}
