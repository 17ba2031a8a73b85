//! What all the gateway's tasks share.

use std::io;
use std::sync::{Arc, Mutex};

use ferro_rpc::accounts::Accounts;
use ferro_rpc::error::Code;
use ferro_rpc::requests::{MAX_REQUEST_BYTES, Requests};
use ferro_rpc::text::Budget;
use ferro_rpc::tls::{Certificate, CertificateFiles, Trust};
use prometheus::{IntCounterVec, Opts};
use tokio_util::sync::CancellationToken;

use crate::Config;
use crate::call::Outcome;
use crate::events::Events;
use crate::members::Group;

pub struct Gateway {
    pub group: Arc<Group>,
    pub events: Events,
    pub certificate: Option<Certificate>,
    pub trust: Trust,
    pub accounts: Option<Accounts>,
    pub requests: Mutex<Arc<Requests>>,
    /// For the replies that come from the nodes, and those that go to clients.
    pub budget: Budget,
    /// What clients were told of their changes.
    pub changes: IntCounterVec,
    pub stopping: CancellationToken,
}

impl Gateway {
    pub fn new(config: &Config, stopping: CancellationToken) -> io::Result<Self> {
        let help =
            "Submissions, abandonments and imports, by whether the client got a clear answer.";
        let changes =
            IntCounterVec::new(Opts::new("ferro_gateway_changes_total", help), &["result"]);
        let changes = changes.expect("valid names");
        // A series that starts at zero lets an alert see its first increase.
        for result in ["answered", "in_doubt", "unsent"] {
            changes.with_label_values(&[result]);
        }
        let requests = Mutex::new(Arc::new(Requests::new(MAX_REQUEST_BYTES)));
        let certificate = config
            .tls
            .as_ref()
            .map(CertificateFiles::load)
            .transpose()
            .map_err(io::Error::other)?;
        let trust = Trust::authorities(config.ca.as_deref()).map_err(io::Error::other)?;
        let load = |path| Accounts::load(path, &config.taken_passwords());
        let accounts =
            config.accounts.as_deref().map(load).transpose().map_err(io::Error::other)?;
        let (events, budget) = (Events::new(config.nodes.len()), Budget::default());
        let group = Arc::new(Group::new(config, &trust, &budget).map_err(io::Error::other)?);
        Ok(Self {
            group,
            events,
            certificate,
            trust,
            accounts,
            requests,
            budget,
            changes,
            stopping,
        })
    }

    /// A node takes requests of this length, as a builder does for `submitblock`.
    pub fn allow_requests_of(&self, bytes: usize) {
        let mut requests = self.requests.lock().expect("a panic ends the process");
        if bytes > requests.limit_bytes() {
            *requests = Arc::new(Requests::new(bytes));
        }
    }

    pub fn count_change(&self, outcome: &Outcome) {
        let result = match outcome.as_ref().err().map(|error| error.code) {
            Some(Code::Database) => "in_doubt",
            Some(Code::NotReady) => "unsent",
            _ => "answered",
        };
        self.changes.with_label_values(&[result]).inc();
    }
}
