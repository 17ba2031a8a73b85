//! Reads the files that operators write, and blames the line or the flag at fault. It knows no setting:
//! a node, a gateway and an Electrum server each describe their own file.

mod source;
mod text;

pub use source::{ConfigError, Override, Source};
pub use text::{read_text, text_reader};
