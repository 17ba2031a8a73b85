//! The stand-in chain: transactions, coins, signatures, blocks and forks.
//!
//! A transaction arrives as bytes, and stays bytes: [`Tx::decode`] checks the encoding and hashes
//! it once. A [`ChainView`] finds the [`Coin`]s that it spends, [`rules`] says whether it may spend
//! them now, and a [`Verifier`] whether its witnesses are good. The pool and block validation share
//! all of these. [`wallet`] makes transactions for tests and workloads.
//!
//! Nothing here reads a file, a clock or ambient randomness.

mod coin;
pub mod hashing;
pub mod rules;
mod script;
mod spend;
pub mod table;
mod tx;
mod view;
pub mod wallet;

pub use bitcoin::{BlockHash, OutPoint, Txid, Wtxid};

pub use coin::{COIN_SAT, Coin, GENESIS_TXID, genesis_outpoint};
pub use script::{FAUCET_KEY, Script, ScriptKind, dust_threshold_sat};
pub use spend::{AcceptAllVerifier, SpendError, SpendFault, StandInVerifier, Verifier};
pub use tx::{DecodeError, Input, Output, Tx, Witness};
pub use view::{ChainView, MemoryView, Tip};
