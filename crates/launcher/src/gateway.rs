//! A `ferro gateway` process in front of some of a network's nodes.

use std::path::Path;

use bitcoin::hex::DisplayHex;
use ferro_daemon::config::Secret;

use super::service::Service;
use super::{NetworkError, NodeEntry};

/// A running gateway. Dropping it stops it. Its methods block.
#[derive(Debug)]
pub struct Gateway {
    service: Service,
    entry: NodeEntry,
}

impl Gateway {
    /// Runs `program` as a gateway for `nodes`, with its files in `dir`, and waits until it listens.
    pub fn start(
        program: &Path,
        dir: &Path,
        nodes: &[NodeEntry],
        copies: usize,
    ) -> Result<Self, NetworkError> {
        let auth = format!("ferro:{}", Secret::random().0[..16].as_hex());
        let mut settings = format!("auth = '{auth}'\ncopies = {copies}\n");
        for node in nodes {
            // Only `--remote-rpc` puts a node off loopback, and that asks for clear text.
            settings += &format!(
                "[[nodes]]\nrpc = '{}'\nauth = {}\nallow_cleartext = true\n",
                node.rpc,
                node.quoted_auth()
            );
        }
        let service = Service::start(program, "gateway", dir, &settings)?;
        let entry = NodeEntry {
            name: "gateway".into(),
            builder: false,
            rpc: format!("http://{}", service.address()),
            auth,
            pid: service.pid,
            datadir: dir.into(),
            command: service.command.clone(),
        };
        Ok(Self { service, entry })
    }

    /// How to call it, as if it were a node.
    pub fn entry(&self) -> &NodeEntry {
        &self.entry
    }

    /// Kills it outright.
    pub fn kill(&self) {
        self.service.kill();
    }

    /// Starts it again after a [`kill`](Self::kill), and waits until it listens.
    pub fn restart(&mut self) -> Result<(), NetworkError> {
        self.service.restart()?;
        self.entry.pid = self.service.pid;
        Ok(())
    }
}
