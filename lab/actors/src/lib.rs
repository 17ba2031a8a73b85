//! The parts of a scripted story: [`Actor`]s that call real nodes as wallets, attackers and builders
//! would, and the transactions of a payment [`channel`].

mod actor;
pub mod channel;
mod error;

pub use self::actor::{Actor, Receipts, Refusal, Status, Verdict, until, within};
pub use self::error::StoryError;
