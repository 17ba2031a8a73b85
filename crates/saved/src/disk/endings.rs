//! Which values the disk is to keep twice.

use super::format::{BARE_VERSION, VERSION};
use crate::watch::KEYS;

/// In a body, after its version, stamp, priority and one flag.
const TERMS_OFFSET: usize = 1 + 8 + 4 + 1;
const ABANDONMENT: u8 = 3;
/// In a row, after its version, serial and index. The upper bits are flags.
const KIND_OFFSET: usize = 1 + 8 + 8;
/// The tombstones of an armed txid, of a channel, and of a row's earlier copies.
const DISARMINGS: [u8; 3] = [4, 5, 10];

/// Whether a stored value says that a wallet has abandoned or disarmed something. If only it were lost, the node would
/// send what the wallet has since done without. A start asks this of every value, so none is decoded.
pub fn is_ending(key: u64, bytes: &[u8]) -> bool {
    let is_row = key.checked_sub(KEYS.start).is_some_and(|slot| slot <= u32::MAX.into());
    match bytes {
        _ if is_row => {
            bytes.get(KIND_OFFSET).is_some_and(|kind| DISARMINGS.contains(&(kind & 0xf)))
        }
        _ if key >= KEYS.start => false,
        [BARE_VERSION..=VERSION, is_abandoned, ..] if key % 2 == 1 => *is_abandoned == 1,
        [VERSION, ..] => bytes.get(TERMS_OFFSET) == Some(&ABANDONMENT),
        _ => false,
    }
}
