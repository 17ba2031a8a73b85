//! What wallets have asked for, and what is left of it.
//!
//! A [`Fact`] is one call or one firing, with a stamp that never changes. Nothing here stores an ending:
//! [`standing`] replays the later facts over a call. It can ask no pool, chain, clock or log, so the order in which
//! facts arrive cannot matter.
//!
//! No node uses this crate yet. Tests hold what a node has stored to it, and `journal/ledger.md` says what is to come.
//!
//! | Part | What it owns or does |
//! |---|---|
//! | `part` | Transactions that are saved together, and what a bump leaves of them. |
//! | `fact`, `facts` | One fact, and a set of them that finds each one's kin. |
//! | `rules` | What later facts do to a call, and which ancestors it withholds. |
//! | `ledger` | The facts with their standings cached, and which may be forgotten. |

mod fact;
mod facts;
mod ledger;
mod part;
mod rules;

pub use fact::{Account, Arming, Fact, Origin, Save, Stamp, What};
pub use facts::Facts;
pub use ledger::{Ledger, Wanted};
pub use part::Part;
pub use rules::{Standing, standing, withheld};
