//! Reading the text that users write.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// The text of a user's file, as [`text_reader`] gives it.
pub fn read_text(path: &Path) -> io::Result<String> {
    io::read_to_string(text_reader(File::open(path)?))
}

/// Gives `bytes` as UTF-8, without the byte-order mark that Windows editors and PowerShell put first.
/// They are UTF-8 already, unless that mark says UTF-16.
pub fn text_reader(bytes: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_order_mark_changes_nothing() {
        let marked = "\u{feff}größe = 1\r\n";
        let utf16: Vec<u8> = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in [&marked.as_bytes()[3..], marked.as_bytes(), &utf16] {
            assert_eq!(io::read_to_string(text_reader(bytes)).unwrap(), "größe = 1\r\n");
        }
    }
}
