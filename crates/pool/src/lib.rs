//! The pool of unconfirmed transactions: the rules of `docs/spec.md` §3, with no I/O.
//!
//! # Vocabulary
//!
//! - A **cluster** is a set of pooled transactions connected by spends. Its **linearization** is
//!   the best order in which to confirm it, and falls into **chunks**: groups that are worth
//!   confirming together, such as a parent with no fee and the child that pays for it.
//! - A **package** is what is submitted: connected transactions, accepted together or not at all.
//! - A child that pays for its parent (CPFP) needs no rule of its own, since the two share a chunk.
//!   A **replacement** (RBF) may be a whole package, and must improve the feerate diagram.
//! - The **floor** is the least feerate that a new transaction's chunk must have.
//! - A transaction is **displaced** when a replacement removes it, and **evicted** when a full pool
//!   does.
//!
//! # A package's way in
//!
//! 1. `admission::package` checks its shape and sorts it, parents first.
//! 2. `admission::inputs` skips what is pooled or confirmed, finds the coins that the rest spends,
//!    and checks each transaction by itself. One with no pooled relative or rival then goes in by `admission::alone`.
//! 3. `admission::proposal` copies the clusters that it touches onto a stage, adds the package
//!    there, and marks its conflicts.
//! 4. `admission::fees` linearizes the stage and applies the floor and the replacement rules. A
//!    quote repeats this step with other fees; a dry run ends here. If real signatures are still to be
//!    verified, the verdict waits for them in `admission::pending`.
//! 5. `commit` swaps the staged clusters in, writes the [`Change`] log, and hands what was displaced
//!    to `restoration`, from where it returns by way of step 1.
//!
//! Under it all is `graph`, which knows fees, sizes and edges but no txids or policy. Its one ordered
//! index of chunks gives templates from the front and eviction from the back. `tip_change` takes
//! it from one tip to the next, in slices.
//!
//! ```
//! use std::sync::Arc;
//!
//! use ferro_chain::wallet::{TxBuilder, Utxo};
//! use ferro_chain::{MemoryView, StandInVerifier};
//! use ferro_pool::{Limits, Options, Pool, Reason};
//!
//! let chain = MemoryView::new();
//! let mut pool = Pool::new(Limits::default(), Arc::new(StandInVerifier::default()), 7);
//! let options = Options { quote: true, ..Options::default() };
//!
//! let parent = TxBuilder::new([Utxo::genesis(0)]).version(3).anchor().build();
//! let child = TxBuilder::new([Utxo::anchor_of(&parent), Utxo::genesis(1)]).version(3);
//!
//! // With no fee the package is refused, and the refusal says exactly what it lacks.
//! let refusal = pool.submit(&[parent.clone(), child.build()], &chain, options).unwrap_err();
//! assert_eq!(refusal.reason, Reason::MinRelayFee);
//!
//! let child = child.fee_sat(refusal.shortfall_sat.unwrap()).build();
//! pool.submit(&[child.clone(), parent.clone()], &chain, options).unwrap();
//! assert_eq!(pool.template(1_000).txs, [parent, child]);
//! ```

mod admission;
pub mod blockers;
mod change;
mod commit;
mod eviction;
mod floor;
mod graph;
mod invariants;
mod limits;
mod lookup;
mod member;
mod next_block;
mod passed_over;
mod policy;
mod pool;
mod reads;
mod refusal;
mod restoration;
mod sat_rate;
mod stored;
mod survey;
mod template;
mod tip_change;

pub use admission::{
    Accepted, Bid, BidAccepted, Options, Replacement, Sender, SignatureCheck, Verified,
};
pub use change::{AddCause, Change, RemoveCause};
pub use ferro_linearize::{FeeRate, TxSet};
pub use graph::TxKey;
pub use limits::{Defences, Limits};
pub use lookup::OrderedTable;
pub use member::{Member, MemberOutcome};
pub use passed_over::BlockEvidence;
pub use pool::{Pool, Stats, Totals};
pub use reads::{Chunk, ChunkCursor, Entry};
pub use refusal::{Advice, Bump, Reason, Refusal};
pub use restoration::{MAX_VACANCIES, Vacancies};
pub use sat_rate::SatRate;
pub use survey::{Listing, Survey};
pub use template::{Template, TemplateDraft};
pub use tip_change::{BlockTxs, Reorganization, Returning};
