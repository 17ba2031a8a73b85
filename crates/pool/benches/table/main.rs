//! Prints the pool's performance table: `cargo bench -p ferro-pool`.
//!
//! Decoding and signatures are left out, and every answer is checked. `lab/README.md`
//! explains the rows.

mod contest;
mod ferro;
mod hard;
mod runner;
mod traffic;

fn main() {
    let mut scenarios = contest::scenarios::<ferro::Ferro>();
    scenarios.extend(hard::scenarios());
    runner::run(&[("ferro", scenarios)]);
}
