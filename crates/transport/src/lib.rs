//! Authenticated, encrypted links between nodes.
//!
//! A [`Transport`] holds all of one node's connections and is polled by one task. It does what a
//! state machine asks for ([`Transport::apply`]) and reports what happened ([`Event`]). From the
//! wire up, a link is:
//!
//! 1. a TCP socket that counts its bytes (`socket`) and can pretend to be far away (`delay`,
//!    [`Region`]);
//! 2. a Noise handshake, which proves each end's [`Identity`] (`handshake`, `noise`), and
//!    then encrypted records (`channel`, `cipher`);
//! 3. two lanes, so that the contents of a block never hold up a package (`lanes`);
//! 4. length-prefixed messages in each lane (`frames`, `encoder`).
//!
//! Sending only queues. [`Transport::flush`] then writes everything queued for a link at once, so
//! a caller that handles all that is ready before it flushes pays one system call for each link.
//!
//! Nothing that a peer sends is free. Links that are `ready` take short turns, each of which is timed
//! (`stopwatch`) and charged to its `account`, and the `schedule` shares the time out. The buffers of all
//! links are inside one bound (`memory`), and so are the handshakes under way (`callers`). Fees buy
//! a courier `credit`, which puts it before strangers on this link and on its next.
//!
//! A node uses its transport through [`Links`], which can move it to a `thread` of its own. Events then wait in
//! a `mailbox`.

mod account;
mod ahead;
mod backlog;
mod callers;
mod channel;
mod cipher;
mod config;
mod credit;
mod delay;
mod encoder;
mod error;
mod event;
mod frames;
mod gauges;
mod handshake;
mod identity;
mod lanes;
mod link;
mod links;
mod listener;
mod mailbox;
mod memory;
mod noise;
mod pass;
mod ready;
mod schedule;
mod socket;
mod stopwatch;
mod thread;
mod transport;
mod world;

pub use config::Config;
pub use error::LinkError;
pub use event::Event;
pub use gauges::Reading;
pub use identity::Identity;
pub use links::Links;
pub use listener::Incoming;
pub use socket::Traffic;
pub use stopwatch::Stopwatch;
pub use transport::Transport;
pub use world::{Latency, Region};
