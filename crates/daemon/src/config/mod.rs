//! A node's three files: its own settings, its network's, and its key.
//!
//! `docs/node.toml` explains every setting. Whatever is wrong is refused here, before the node
//! touches a port or its data, with the line at fault and what to write instead.

mod address;
mod defences;
mod group;
mod network;
mod node;
mod secret;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;

use ferro_relay::peers::Membership;
use ferro_rpc::accounts::Accounts;
use ferro_rpc::tls::CertificateFiles;
pub use ferro_settings::{ConfigError, Override, Source, read_text, text_reader};
use ferro_wire::NodeId;

pub use self::address::{Address, NodeAddress, ParseAddressError};
pub use self::defences::DefenceOff;
pub use self::group::GroupSection;
pub use self::network::{Builder, NetworkFile};
pub use self::node::{NodeFile, RpcSection};
pub use self::secret::Secret;

/// Everything that a node is told.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its own file, with the paths made absolute.
    pub node: NodeFile,
    /// Its network's file.
    pub network: NetworkFile,
    /// Its key.
    pub secret: Secret,
    /// Whether the operator says that the network has no block yet. No file can say so: it must not outlive a disk.
    pub is_new_network: bool,
}

impl Config {
    /// Reads the node file at `path`, applies `overrides`, and reads the files that it names. A key
    /// file that does not exist is created.
    pub fn load(path: &Path, overrides: &[Override]) -> Result<Self, ConfigError> {
        let mut node = NodeFile::load(path, overrides)?;
        node.rpc.tls.iter().try_for_each(CertificateFiles::check)?;
        node.rpc.accounts.iter().try_for_each(|path| Accounts::check(path, &node.passwords()))?;
        let network = NetworkFile::load(&node.network)?;
        let secret = Secret::load_or_create(&node.key_file)?;
        let joined = node.group.join(secret.id(), &mut node.peers.addnode);
        joined.map_err(|problem| ConfigError::in_file(path, problem))?;
        Ok(Self { node, network, secret, is_new_network: false })
    }

    /// The node's identity.
    pub fn id(&self) -> NodeId {
        self.secret.id()
    }

    /// Whether the network file lists this node's key as a builder's.
    pub fn is_builder(&self) -> bool {
        let id = self.id();
        self.network.builders.iter().any(|builder| builder.id == id)
    }

    /// Every node that the two files give an address for.
    pub(crate) fn addresses(&self) -> impl Iterator<Item = NodeAddress> {
        let listed =
            [&self.network.bootstrap, &self.node.peers.bootstrap, &self.node.peers.addnode];
        self.network.published().chain(listed.into_iter().flatten().cloned())
    }

    pub(crate) fn settings(&self, listen_port: u16) -> ferro_node::Settings {
        let network = Arc::new(self.network.network());
        let mut peers = self.node.peers.map_contacts(NodeAddress::contact);
        let shared = self.network.bootstrap.iter().map(NodeAddress::contact).collect();
        for fallback in [&shared, &network.published] {
            if peers.bootstrap.is_empty() {
                peers.bootstrap.clone_from(fallback);
            }
        }
        ferro_node::Settings {
            membership: Membership { id: self.id(), listen_port, network },
            peers,
            params: self.network.chain_params(),
            builder_secret: self.is_builder().then_some(self.secret.0),
            chain: self.node.chain.clone(),
            pool: self.node.pool.clone(),
            gossip: self.node.gossip.clone(),
            saved: self.node.saved.clone(),
            courier: self.node.courier.clone(),
            group: ferro_node::GroupSettings {
                members: self.node.group.members.iter().map(NodeAddress::contact).collect(),
                ..Default::default()
            },
        }
    }
}
