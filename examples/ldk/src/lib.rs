//! A Lightning node, made with LDK, that closes its channels through ferro.
//!
//! Read it in this order:
//!
//! - [`Ferro`] is the part to copy. It gives LDK its blocks and feerates, and turns LDK's
//!   broadcasts into `submitpackage` calls.
//! - [`Bumper`] makes the child that pays for a zero-fee commitment. When a pin is in the way, it
//!   reads the price from the refusal and has LDK pay exactly that.
//! - [`Tower`] signs the justice for each state that a peer revokes. ferro keeps that armed, and sends it if
//!   the peer cheats while this node is away.
//! - [`Wallet`], [`Store`], [`Sweeper`] and [`LightningNode`] are the least that LDK needs around those.
//!
//! There is no rebroadcast timer and no watch for replacement cycling. Once ferro has said
//! `success`, the package is on its disk, and it comes back by itself whenever it is displaced.

mod bumper;
mod ferro;
mod node;
mod store;
mod sweeper;
mod tower;
mod tunnel;
mod wallet;

pub use bumper::Bumper;
pub use ferro::{Ferro, Justice, Refusal, Submission};
pub use node::{LightningNode, Log};
pub use store::Store;
pub use sweeper::Sweeper;
pub use tower::Tower;
pub use tunnel::tunnel;
pub use wallet::Wallet;
