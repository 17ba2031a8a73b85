//! The identities and settings of a rig's nodes.

use std::sync::{Arc, LazyLock};

use ferro_chain::{BuilderKey, ChainParams};
use ferro_node::Settings;
use ferro_relay::peers::{self, Membership, Network};
use ferro_wire::{Contact, NodeId};

const MAX_HOSTS: u8 = 48;
const PORT: u16 = 18_644;

/// Who listens on a host, and where.
pub fn contact(host: usize) -> Contact {
    static IDS: LazyLock<Vec<NodeId>> = LazyLock::new(|| {
        (0..MAX_HOSTS).map(|host| NodeId(BuilderKey::public_key(&secret(host.into())))).collect()
    });
    Contact { id: IDS[host], address: ([20 + host as u8, 0, 0, 1], PORT).into() }
}

pub fn builder_key(host: usize, params: &ChainParams) -> BuilderKey {
    BuilderKey::new(&secret(host), params).expect("the host is a builder")
}

/// Settings for `builders` builders followed by `relays` relays. Blocks are made on request.
/// Without `courier`, the builders publish no address.
pub fn network(builders: usize, relays: usize, block_vbytes: u64, courier: bool) -> Vec<Settings> {
    let contacts: Vec<Contact> = (0..builders).map(contact).collect();
    let network = Arc::new(Network {
        id: 1,
        builders: contacts.iter().map(|contact| contact.id).collect(),
        published: if courier { contacts.clone() } else { Vec::new() },
    });
    let keys = contacts.iter().map(|contact| contact.id.0).collect();
    let params =
        ChainParams { builders: keys, block_vbytes, block_interval_s: 0, ..ChainParams::default() };
    let settings = |host: usize| Settings {
        membership: Membership {
            id: contact(host).id,
            listen_port: PORT,
            network: network.clone(),
        },
        peers: peers::Settings {
            bootstrap: contacts[..host.min(builders)].to_vec(),
            ..Default::default()
        },
        params: params.clone(),
        group: Default::default(),
        builder_secret: (host < builders).then(|| secret(host)),
        chain: Default::default(),
        pool: Default::default(),
        gossip: Default::default(),
        saved: Default::default(),
        courier: Default::default(),
    };
    (0..builders + relays).map(settings).collect()
}

fn secret(host: usize) -> [u8; 32] {
    [host as u8 + 1; 32]
}
