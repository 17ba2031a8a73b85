//! libFuzzer around the target that `FERRO_FUZZ_TARGET` names. Start it with `fuzz/run`.

#![no_main]

use std::sync::LazyLock;

static TARGET: LazyLock<ferro_fuzz::Target> = LazyLock::new(|| {
    let name = std::env::var("FERRO_FUZZ_TARGET").unwrap_or_default();
    ferro_fuzz::target(&name).expect("FERRO_FUZZ_TARGET names a target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET(input));
