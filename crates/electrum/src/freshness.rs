//! Whether the index may answer. It may only while it is known to have matched the node a moment ago.

use std::time::Duration;

use bitcoin::block::Header;
use ferro_rpc::error::{Code, RpcError};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};

/// No answer is older. It leaves time to fetch and index a full block.
pub const MAX_AGE: Duration = Duration::from_secs(5);
/// Requests wait out the first part of any trouble, and are then refused at once. Wallets wait 5 s or more.
const PATIENCE: Duration = Duration::from_secs(3);
const UNREAD: &str = "it has yet to read the node";

/// The tip of the index's view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    pub height: u32,
    pub header: Header,
}

struct State {
    tip: Option<Tip>,
    /// The view is of this moment or a later one.
    as_of: Instant,
    /// When the view stops being good enough, or stopped.
    expiry: Instant,
    trouble: Option<String>,
}

pub struct Freshness {
    state: watch::Sender<State>,
    /// Tells the follower that somebody is waiting for it.
    pub nudge: Notify,
}

impl Freshness {
    pub fn new() -> Self {
        let now = Instant::now();
        let state = State { tip: None, as_of: now, expiry: now, trouble: None };
        Self { state: watch::Sender::new(state), nudge: Notify::new() }
    }

    /// The view is as the node was at some moment after `as_of`.
    pub fn renew(&self, tip: Tip, as_of: Instant) {
        let expiry = as_of + MAX_AGE;
        self.state.send_replace(State { tip: Some(tip), as_of, expiry, trouble: None });
    }

    /// The view is of no use until it is renewed. Clients are told `why`.
    pub fn expire(&self, why: String) {
        self.state.send_modify(|state| {
            (state.expiry, state.trouble) = (state.expiry.min(Instant::now()), Some(why));
        });
    }

    pub fn tip(&self) -> Option<Tip> {
        self.state.borrow().tip
    }

    /// For how long the view has been of no use.
    pub fn stale_for(&self) -> Duration {
        self.state.borrow().expiry.elapsed()
    }

    /// Why the view is of no use, if it is not.
    pub fn trouble(&self) -> Option<String> {
        let state = self.state.borrow();
        let why = || state.trouble.clone().unwrap_or_else(|| UNREAD.to_owned());
        (Instant::now() >= state.expiry).then(why)
    }

    /// Waits a little for a view that is fresh, and that has all that the node had done by `seen`.
    pub async fn require(&self, seen: Option<Instant>) -> Result<Tip, RpcError> {
        let mut changes = self.state.subscribe();
        loop {
            let (expiry, trouble) = {
                let state = changes.borrow_and_update();
                let is_fresh = Instant::now() < state.expiry && Some(state.as_of) >= seen;
                if let Some(tip) = state.tip.filter(|_| is_fresh) {
                    return Ok(tip);
                }
                (state.expiry, state.trouble.clone())
            };
            self.nudge.notify_one();
            if timeout_at(expiry + PATIENCE, changes.changed()).await.is_err() {
                let why = trouble.unwrap_or_else(|| UNREAD.to_owned());
                return Err(Code::NotReady.because(format!("The index is catching up: {why}")));
            }
        }
    }
}
