//! One node, with its settings, its disk and what it owes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use ferro_chain::{BuilderKey, ChainParams, MemoryStore, Txid};
use ferro_node::{
    CallId, ChainSettings, Disk, Ending, Event, EventKind, GroupSettings, Input, Job, MemorySaved,
    Node, Output, Settings, StorageError, Write,
};
use ferro_pool::Limits;
use ferro_relay::peers::{self, Membership, Network};
use ferro_wire::{Clock, Contact, NodeId};

/// The identity of the builder that the fuzzer plays. The hosts come before it, strangers after.
pub(super) const PUPPET_BUILDER: usize = super::HOSTS;
const BUILDERS: [usize; 3] = [0, 1, PUPPET_BUILDER];

pub(super) struct Host {
    pub node: Node,
    pub store: Arc<MemoryStore>,
    pub contacts: Vec<Contact>,
    pub jobs: Vec<Job>,
    pub writes: VecDeque<Write>,
    /// The calls that have no reply yet, with the txids that accepting them would promise to keep.
    pub calls: BTreeMap<CallId, Vec<Txid>>,
    /// Those of them that are a `sendrawtransaction`.
    pub payments: BTreeSet<CallId>,
    /// What was acknowledged, and has not been said to have ended.
    pub promised: Vec<Txid>,
    pub records: Arc<MemorySaved>,
    settings: Settings,
}

impl Host {
    pub fn new(index: usize, variant: u8, group: GroupSettings, clock: Clock) -> Self {
        let (settings, store) = (settings(index, variant, group), Arc::new(MemoryStore::default()));
        let records = Arc::new(MemorySaved::default());
        let disk = Disk {
            log: Default::default(),
            chain: store.clone(),
            saved: records.clone(),
            contacts: Vec::new(),
            has_had_peers: false,
            is_new_network: true,
        };
        Self {
            node: Node::new(settings.clone(), disk, [index as u8; 32], clock).unwrap(),
            store,
            contacts: Vec::new(),
            jobs: Vec::new(),
            writes: VecDeque::new(),
            calls: BTreeMap::new(),
            payments: BTreeSet::new(),
            promised: Vec::new(),
            records,
            settings,
        }
    }

    /// Kills the node just after `unreported` more writes and jobs were done, and starts it again.
    pub fn restart(&mut self, unreported: usize, loses_chain: bool, clock: Clock) {
        (0..unreported).for_each(|_| self.write_unheard(clock));
        self.jobs.drain(..).take(unreported).for_each(|job| _ = job.run());
        self.writes.clear();
        self.calls.clear();
        if loses_chain {
            self.store = Arc::default();
        }
        let (saved, contacts) = (self.records.clone(), self.contacts.clone());
        let disk = Disk {
            log: Default::default(),
            chain: self.store.clone(),
            saved,
            contacts,
            has_had_peers: false,
            is_new_network: true,
        };
        let seed = [clock.now.as_micros() as u8; 32];
        self.node = Node::new(self.settings.clone(), disk, seed, clock).unwrap();
    }

    /// Makes the oldest write, or fails it.
    pub fn write(&mut self, succeeds: bool) -> Option<Input> {
        let Write { id, changes, .. } = self.writes.pop_front()?;
        if !succeeds {
            return Some(Input::Written(id, Err(StorageError::Failed("the disk is full".into()))));
        }
        self.records.apply(changes);
        Some(Input::Written(id, Ok(())))
    }

    /// Makes the oldest write, of which no client will hear. A bump in it has still ended what it supersedes.
    fn write_unheard(&mut self, clock: Clock) {
        let Some(written) = self.write(true) else { return };
        self.node.handle(clock, written);
        while let Some(output) = self.node.poll_output() {
            if let Output::Event(event @ Event { kind: EventKind::Ended(Ending::Superseded), .. }) =
                output
            {
                self.take_event(&event);
            }
        }
    }

    pub fn take_event(&mut self, event: &Event) {
        if matches!(event.kind, EventKind::Ended(_)) {
            self.release(&event.txids);
        }
    }

    /// Lets the node off keeping these.
    pub fn release(&mut self, txids: &[Txid]) {
        for promised in self.calls.values_mut().chain([&mut self.promised]) {
            promised.retain(|txid| !txids.contains(txid));
        }
    }
}

pub(super) fn secret(identity: usize) -> [u8; 32] {
    [identity as u8 + 1; 32]
}

pub(super) fn contact(identity: usize) -> Contact {
    static KEYS: LazyLock<[[u8; 32]; PUPPET_BUILDER + 1]> =
        LazyLock::new(|| std::array::from_fn(|at| BuilderKey::public_key(&secret(at))));
    let id = NodeId(KEYS.get(identity).copied().unwrap_or([identity as u8; 32]));
    Contact { id, address: ([20 + identity as u8 % 8, 1, 1, identity as u8], 1).into() }
}

fn settings(index: usize, variant: u8, group: GroupSettings) -> Settings {
    let has = |bit: u8| variant >> bit & 1 == 1;
    let published = BUILDERS.map(contact).to_vec();
    let builders: Vec<NodeId> = published.iter().map(|builder| builder.id).collect();
    let params = ChainParams {
        builders: builders.iter().map(|id| id.0).collect(),
        block_vbytes: if has(0) { 1_500 } else { 1_000_000 },
        block_interval_s: if has(1) && has(2) { 60 } else { 0 },
        ..ChainParams::default()
    };
    let mut pool = Limits::default();
    if has(3) {
        pool = Limits { max_vbytes: 2_000 << index, displaced_bytes: 4_000, ..pool };
    }
    if has(4) {
        pool = Limits { cluster_txs: 5, tip_change_ops: 0, ..pool };
    }
    let mut peers =
        peers::Settings { bootstrap: vec![contact(usize::from(index == 0))], ..Default::default() };
    if has(5) {
        peers = peers::Settings { outbound: 2, max_inbound: 2, max_couriers: 2, ..peers };
    }
    // So many make a signature worth a job of its own.
    let signature_extra_hashes = if has(1) != has(7) { 128 } else { 0 };
    let network = Arc::new(Network { id: 0, builders, published });
    Settings {
        membership: Membership { id: contact(index).id, listen_port: 1, network },
        peers,
        params,
        group,
        builder_secret: BUILDERS.contains(&index).then(|| secret(index)),
        chain: ChainSettings {
            keep_snapshot: None,
            keep_blocks: has(6).then_some(24),
            keep_bytes: None,
            signature_extra_hashes,
        },
        pool,
        gossip: Default::default(),
        saved: Default::default(),
        courier: ferro_delivery::Settings { enabled: !has(7), ..Default::default() },
    }
}
