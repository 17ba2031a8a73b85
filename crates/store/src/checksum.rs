//! Checksums on everything that is written.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The length of a checksum.
pub const CHECKSUM_BYTES: usize = 8;

/// Appends the checksum of `bytes[from..]`, and returns it.
///
/// `place` says where the bytes belong, so that good bytes in the wrong place do not pass.
pub fn append_checksum(bytes: &mut Vec<u8>, from: usize, place: u64) -> u64 {
    let checksum = xxh3_64_with_seed(&bytes[from..], place);
    bytes.extend(checksum.to_le_bytes());
    checksum
}

/// What was checksummed for `place`, and its checksum, if it is unchanged.
pub fn strip_checksum(checksummed: &[u8], place: u64) -> Option<(&[u8], u64)> {
    let (bytes, checksum) = checksummed.split_last_chunk::<CHECKSUM_BYTES>()?;
    let checksum = u64::from_le_bytes(*checksum);
    (xxh3_64_with_seed(bytes, place) == checksum).then_some((bytes, checksum))
}
