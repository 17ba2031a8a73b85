//! What wallets sent to gateways and got back. Times are microseconds since 1970.

use serde::{Deserialize, Serialize};

use super::shared::Exchange;

/// One line of the history.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "is", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Entry {
    /// A request about a channel that wallets share.
    Exchange(Exchange),
    /// The wallets and the faults began, and went on until `until_us`.
    Began { at_us: u64, until_us: u64 },
    /// A node was found to have stopped unasked.
    Exited { node: usize, at_us: u64 },
    /// A gateway gave the height of the tip. Each gateway is asked one call at a time.
    Tip { gateway: usize, height: u32 },
    /// A gateway was killed, and is about to be started again.
    Restart { gateway: usize, at_us: u64 },
    /// A gateway's stream told an event of one of a channel's records.
    Event { gateway: usize, at_us: u64, channel: u32, record: u8, name: String },
    /// A gateway's stream told `missed`.
    Missed { gateway: usize, at_us: u64 },
    /// A fault began. If it `loses_disk`, the node came back with an old or empty one.
    Fault { node: usize, at_us: u64, until_us: u64, kind: String, loses_disk: bool },
    /// The nodes were waited for, until each had applied all that was committed.
    Rest { after: String, took_us: u64, is_reached: bool },
    /// From this time on, blocks settled every record that was live at the end.
    Mined { at_us: u64 },
    /// A node was asked directly for its height.
    Height { node: usize, at_us: u64, height: Option<u32> },
    /// One batch gave a gateway's height, and then the block that confirms some payment, if any.
    Read { gateway: usize, sent_us: u64, answered_us: u64, height: u32, block: Option<String> },
    /// A block is not in any chain that is higher than `last_height`.
    Undone { block: String, last_height: u32 },
    /// A gateway acknowledged a payment, and then answered whether its output exists.
    Paid { gateway: usize, txid: String, is_seen: bool },
    /// A backup or a restore ended, at a node that had no fault.
    Transfer { node: usize, at_us: u64, command: String, error: Option<String> },
}
