//! Which build this program is. Only the last crate knows its commit, so that a new commit rebuilds no other.

use std::sync::OnceLock;

/// The metric whose `version` label has it.
pub const METRIC: &str = "ferro_build_info";
/// That metric's help.
pub const METRIC_HELP: &str = "Always 1. Its label is the program's version and commit.";

static VERSION: OnceLock<&'static str> = OnceLock::new();

/// For `main`. A second call changes nothing.
pub fn set(version: &'static str) {
    VERSION.get_or_init(|| version);
}

/// As `ferro --version` gives it.
pub fn get() -> &'static str {
    VERSION.get().unwrap_or(&env!("CARGO_PKG_VERSION"))
}
