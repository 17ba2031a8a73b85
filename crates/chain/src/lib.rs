//! The stand-in chain: transactions, coins, signatures, blocks and forks.
//!
//! A transaction arrives as bytes, and stays bytes: [`Tx::decode`] checks the encoding and hashes
//! it once. A [`ChainView`] finds the [`Coin`]s that it spends, [`rules`] says whether it may spend
//! them now, and a [`Verifier`] whether its witnesses are good. The pool and block validation share
//! all of these. [`wallet`] makes transactions for tests and workloads.
//!
//! A builder turns a [`BlockDraft`] into a [`Block`] and signs its header. A block travels as an
//! [`Outline`] and pages of transactions, each of which is checked against the header as it
//! arrives. [`Chain`] keeps the tree of headers and follows its best branch. It does no long work
//! itself: validating blocks and saving them to the [`ChainStore`] are [`ChainJob`]s, which the
//! caller runs on any thread and hands back.
//!
//! Nothing here reads a file, a clock or ambient randomness.

mod block;
mod coin;
mod fields;
mod generations;
pub mod hashing;
mod lanes;
mod memory_store;
mod positions;
pub mod prefetch;
pub mod rules;
mod script;
mod spend;
mod state;
mod store;
pub mod table;
mod tx;
mod view;
pub mod wallet;

pub use bitcoin::{BlockHash, OutPoint, Txid, Wtxid};

pub use block::{
    BITS, Block, BlockDraft, BlockError, BlockPrices, BuilderKey, ChainParams, FeeTally,
    MAX_BLOCK_TXS, Outline, PAGE_TXS, SignedHeader, coinbase_value_sat, subsidy_sat,
    witness_commitment_script,
};
pub use coin::{
    ALL_GENESIS_COINS, COIN_SAT, Coin, GENESIS_TXID, SHOWN_GENESIS_COINS, genesis_outpoint,
};
pub use fields::{DecodeError, Fields};
pub use generations::Generations;
pub use memory_store::{BlockLibrary, MemoryStore};
pub use positions::PositionTable;
pub use script::{FAUCET_KEY, Script, ScriptKind, dust_threshold_sat};
pub use spend::{AcceptAllVerifier, Signers, SpendError, SpendFault, StandInVerifier, Verifier};
pub use state::{
    Chain, ChainEvent, ChainJob, ChainOutcome, Checked, CheckedTxs, HeaderEntry, HeaderId,
    HeaderTree, History, InvalidateError, MIN_KEEP_BLOCKS, NextTip, Retention, TipChange, Trial,
};
pub use store::{
    Adoption, BlockReader, BlockTrace, ChainStore, CoinGroup, CoinSource, CoinVisitor, Commit,
    Diagnosis, GROUP_OUTPUTS, HeaderRecord, Loss, PieceId, PieceStore, REMEMBERED_BLOCKS, SHELF_ID,
    Step, StoreError, StoredBody, StoredChain, StoredOutput, TxLocation, UndoneBlock, UndoneTxs,
};
pub use tx::{Input, Output, Tx, TxDecoder, Witness};
pub use view::{ChainView, DiskAllowance, MemoryView, Tip};
