//! The two kinds of client. Each has its own connections, memory, lanes and role at the node, so strangers cannot
//! crowd out the operator's wallets.

use std::sync::Arc;

use ferro_rpc::client::Client;

use crate::clients::Clients;
use crate::config::Limits;

pub struct Audience {
    /// Whether they are the operator's own, and act with a wallet's password.
    pub is_private: bool,
    pub clients: Arc<Clients>,
    pub node: Client,
}

impl Audience {
    pub fn new(is_private: bool, limits: Limits, node: Client) -> Arc<Self> {
        Arc::new(Self { is_private, clients: Clients::new(limits), node })
    }

    /// As the metrics call it.
    pub fn name(&self) -> &'static str {
        if self.is_private { "private" } else { "public" }
    }
}
