//! Runs our pool and Kaspa's alternately on the same traffic, and prints both with their ratios:
//! `cargo run --release --manifest-path lab/baselines/kaspa/Cargo.toml`.

#[path = "../../../../crates/pool/benches/table/contest.rs"]
mod contest;
#[path = "../../../../crates/pool/benches/table/ferro.rs"]
mod ferro;
mod kaspa;
#[path = "../../../../crates/pool/benches/table/runner.rs"]
mod runner;
#[path = "../../../../crates/pool/benches/table/traffic.rs"]
mod traffic;

fn main() {
    runner::run(&[
        ("ferro", contest::scenarios::<ferro::Ferro>()),
        ("Kaspa", contest::scenarios::<kaspa::Kaspa>()),
    ]);
}
