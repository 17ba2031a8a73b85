//! Gossip between real pools. No test here runs long enough for a routine pool sync to rescue it.

mod censorship;
mod eager;
mod feed_costs;
mod feeding;
mod floors;
mod forks;
mod honest;
mod hostile;
mod jamming;
mod mesh;
mod overload;
mod returns;
mod sharing;
mod shedding;
mod sparing;
mod starving;
mod sync;
mod throttling;
mod vacancies;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_wire::courier::{ParcelId, Priority};

const PARCEL: ParcelId = ParcelId { priority: Priority(0), serial: 1 };
/// Promise 3.
const PROMISED_MS: u64 = 10_000;

fn payment(coin: u32, fee_sat: u64) -> Tx {
    TxBuilder::new([Utxo::genesis(coin)]).fee_sat(fee_sat).outputs(3).build()
}

fn child(parent: &Tx, vout: u32, fee_sat: u64) -> Tx {
    TxBuilder::new([Utxo::of(parent, vout)]).fee_sat(fee_sat).build()
}
