//! A `ferro electrum` process in front of a network's last node, or of its group.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde_json::json;

use super::directory::write_private;
use super::service::Service;
use super::{Gateway, NetworkError, NodeEntry};

/// A running server. Dropping it stops it.
#[derive(Debug)]
pub(super) struct Electrum {
    service: Service,
    /// Only a group's leader takes a broadcast, and a gateway finds it.
    _gateway: Option<Gateway>,
    listing: PathBuf,
}

impl Electrum {
    /// Starts one in front of `nodes`, which are a group or one node, and writes `electrum.json` in `dir`.
    pub(super) fn start(
        program: &Path,
        dir: &Path,
        nodes: &[NodeEntry],
    ) -> Result<Self, NetworkError> {
        let home = dir.join("electrum");
        let start_gateway = || Gateway::start(program, &home, nodes, nodes.len() / 2 + 1);
        let gateway = (nodes.len() > 1).then(start_gateway).transpose()?;
        let node = gateway.as_ref().map_or(&nodes[0], Gateway::entry);
        let settings =
            format!("url = '{}'\nauth = {}\ndir = 'index'\n", node.rpc, node.quoted_auth());
        let service = Service::start(program, "electrum", &home, &settings)?;
        let entry = json!({
            "address": service.address(), "pid": service.pid,
            "datadir": home.join("index"), "command": service.command,
        });
        let listing = dir.join("electrum.json");
        write_private(&listing, &format!("{entry:#}\n"))?;
        Ok(Self { service, _gateway: gateway, listing })
    }

    pub(super) fn address(&self) -> SocketAddr {
        self.service.address()
    }
}

impl Drop for Electrum {
    fn drop(&mut self) {
        drop(std::fs::remove_file(&self.listing));
    }
}
