//! An unmodified `ldk-node` against real nodes. From the project's root:
//!
//!     cargo build && cargo test --manifest-path tests/ldk-node/Cargo.toml --target-dir target/ldk-node

mod breach;
mod force_close;
mod harness;
