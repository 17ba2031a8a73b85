//! One simulated machine: a member, a small state, and a disk for each.

use std::collections::BTreeMap;

use ferro_wire::{Moment, NodeId, Reader, Writer};

use crate::{
    Applied, Fitness, Level, LogLimits, LogWrite, Member, PieceRequest, Settings, StoredLog,
};

pub const FIT: Fitness =
    Fitness { is_ready: true, hears_outside: true, has_offered: true, work: 1 };
const RECORDS_PER_PIECE: usize = 3;

/// Each entry saves a record under its index, and may end an earlier one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub applied: u64,
    pub era: u64,
    pub records: BTreeMap<u64, u64>,
}

#[derive(Clone, Debug, Default)]
pub struct Disk {
    pub log: BTreeMap<u64, Vec<u8>>,
    pub state: State,
}

pub struct Machine {
    pub id: NodeId,
    pub disk: Disk,
    pub is_disk_full: bool,
    pub has_unlogged: bool,
    pub paused_until: Moment,
    pub runs: u64,
    /// The level of its program.
    pub readable: Level,
    pub process: Option<Process>,
}

/// All that a kill loses.
pub struct Process {
    pub member: Member,
    pub state: State,
    /// The write that is under way, and when it ends.
    pub write: Option<(Moment, LogWrite)>,
    /// Open tokens, each with what anybody had applied when it was taken.
    pub tokens: Vec<(u64, u64)>,
}

pub fn entry(value: u64, ends: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.u64(value).u64(ends);
    bytes
}

impl State {
    pub fn apply(&mut self, index: u64, entry: &[u8]) {
        assert_eq!(index, self.applied + 1, "entries come in order");
        self.applied = index;
        let mut reader = Reader::new(entry);
        if let (Ok(value), Ok(ends)) = (reader.u64(), reader.u64()) {
            self.records.insert(index, value);
            self.records.remove(&ends);
        }
    }

    pub fn piece(&self, request: PieceRequest) -> (Vec<u8>, Option<u64>) {
        let mut records = self.records.range(request.cursor..=request.upto);
        let taken = Vec::from_iter(records.by_ref().take(RECORDS_PER_PIECE));
        let next = records.next().map(|(key, _)| *key);
        let mut bytes = Vec::new();
        bytes.u64(request.cursor).u64(next.unwrap_or(u64::MAX));
        bytes.list(&taken, |bytes, (key, value)| bytes.u64(**key).u64(**value));
        (bytes, next)
    }

    pub fn apply_piece(&mut self, piece: &[u8]) {
        let mut reader = Reader::new(piece);
        let range = reader.u64().unwrap()..reader.u64().unwrap();
        self.records.retain(|key, _| !range.contains(key));
        self.records.extend(reader.list(99, |reader| Ok((reader.u64()?, reader.u64()?))).unwrap());
    }
}

impl Disk {
    pub fn write(&mut self, write: LogWrite) {
        for (key, bytes) in write.changes {
            match bytes {
                Some(bytes) => self.log.insert(key, bytes),
                None => self.log.remove(&key),
            };
        }
    }
}

impl Machine {
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            disk: Disk::default(),
            is_disk_full: false,
            has_unlogged: false,
            paused_until: Moment::START,
            runs: 0,
            readable: Level::LATEST,
            process: None,
        }
    }

    pub fn start(&mut self, members: Vec<NodeId>, limits: LogLimits, seed: [u8; 32], now: Moment) {
        let mut stored = StoredLog::default();
        self.disk.log.iter().for_each(|(key, bytes)| stored.take(*key, bytes).unwrap());
        let state = self.disk.state.clone();
        let mut member = Member::new(
            Settings { me: self.id, members, limits },
            stored,
            Applied { index: state.applied, era: state.era },
            seed,
            now,
        );
        member.sessions.readable = self.readable;
        member.set_fitness(FIT);
        self.runs += 1;
        self.process = Some(Process { member, state, write: None, tokens: Vec::new() });
    }

    pub fn member(&self) -> Option<&Member> {
        self.process.as_ref().map(|process| &process.member)
    }
}
