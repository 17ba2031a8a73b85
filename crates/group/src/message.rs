//! What members say to each other, and its bytes.

use bytes::Bytes;
use ferro_wire::{Reader, WireError, Writer};
use raft::eraftpb::{Entry, Message as RaftMessage, MessageType};

use crate::GroupId;
use crate::eras::{Eras, read_position, write_position};
use crate::fitness::Merit;
use crate::log::Position;
use crate::preface::Preface;
use crate::roster::Roster;

/// No entry, note or piece is longer.
pub(crate) const MAX_BODY_BYTES: usize = 64 << 20;
/// No message between members is longer.
pub const MAX_MESSAGE_BYTES: usize = MAX_BODY_BYTES + 1024;

/// See [`Message::Opening`].
pub(crate) const OPENINGS: [&[u8]; 2] = [&[0], &[0, 1]];

/// Raft's messages that cross a link. Each is sent as its place here.
const RAFT_KINDS: [MessageType; 11] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgTimeoutNow,
    MessageType::MsgReadIndex,
    MessageType::MsgReadIndexResp,
];

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Message {
    Hello(Box<Hello>),
    /// With the sender's epoch, and the receiver's challenge as the sender knows it.
    Raft {
        epoch: u64,
        echo: u64,
        message: Box<RaftMessage>,
    },
    Piece(Piece),
    PieceAck(PieceAck),
    Note(Bytes),
    /// The entries that follow the receiver's last, from a member that cannot lead.
    Lent {
        after: Position,
        entries: Vec<Entry>,
    },
    /// Asks the leader to hand over to the sender, whose clients cannot reach it.
    Claim,
    /// The sender cannot lead, and yet acts on its state. It has the form of an empty note.
    Acting,
    /// d8508d99 logs no slot, account or label unless each link opens with all the [`OPENINGS`].
    Opening(&'static [u8]),
    /// It goes ahead of greetings.
    Preface(Box<Preface>),
}

/// Says where a member stands. It opens a session, and is the question and the answer of recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Hello {
    /// Stands for the sender's list of members.
    pub members: u64,
    pub roster: Roster,
    pub eras: Eras,
    pub group: Option<GroupId>,
    pub run: u64,
    pub epoch: u64,
    pub challenge: u64,
    /// The receiver's run, as the sender knows it.
    pub your_run: u64,
    /// A run of the receiver that must recover again before the sender will hear it, or 0.
    pub refused_run: u64,
    pub has_recovered: bool,
    /// The best last entry that the receiver has ever reported to this run of the sender.
    pub your_last: Position,
    pub report: Report,
}

/// What a member has on disk, and what it is good for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Report {
    pub term: u64,
    pub last: Position,
    pub applied: u64,
    /// It has recovered, and reached its floor.
    pub is_whole: bool,
    /// Its log is no use to its state, which needs a snapshot.
    pub lacks_state: bool,
    pub has_leader: bool,
    pub can_write_log: bool,
    pub merit: Merit,
    pub work: u64,
}

/// A part of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Piece {
    pub transfer: u64,
    /// The term in which the sender leads.
    pub term: u64,
    pub upto: Position,
    pub number: u64,
    pub is_last: bool,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PieceAck {
    pub transfer: u64,
    /// How many pieces the state has taken.
    pub taken: u64,
    /// The whole snapshot is on disk.
    pub is_done: bool,
}

impl Message {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(128);
        match self {
            Self::Hello(hello) => hello.write(bytes.u8(0)),
            Self::Raft { epoch, echo, message } => {
                write_raft(bytes.u8(1).u64(*epoch).u64(*echo), message)
            }
            Self::Piece(piece) => {
                write_position(bytes.u8(2).u64(piece.transfer).varint(piece.term), piece.upto);
                write_blob(bytes.varint(piece.number).flag(piece.is_last), &piece.bytes)
            }
            Self::PieceAck(ack) => {
                bytes.u8(3).u64(ack.transfer).varint(ack.taken).flag(ack.is_done)
            }
            Self::Note(note) => write_blob(bytes.u8(4), note),
            Self::Lent { after, entries } => {
                write_position(bytes.u8(5), *after).list(entries, write_entry)
            }
            Self::Claim => bytes.u8(6),
            Self::Acting => write_blob(bytes.u8(4), &[]),
            Self::Opening(note) => write_blob(bytes.u8(4), note),
            Self::Preface(preface) => write_blob(bytes.u8(4), &preface.to_note()),
        };
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        let message = match reader.u8()? {
            0 => Self::Hello(Box::new(Hello::read(&mut reader)?)),
            1 => Self::Raft {
                epoch: reader.u64()?,
                echo: reader.u64()?,
                message: Box::new(read_raft(&mut reader)?),
            },
            2 => Self::Piece(Piece {
                transfer: reader.u64()?,
                term: reader.varint()?,
                upto: read_position(&mut reader)?,
                number: reader.varint()?,
                is_last: reader.flag()?,
                bytes: read_blob(&mut reader)?,
            }),
            3 => Self::PieceAck(PieceAck {
                transfer: reader.u64()?,
                taken: reader.varint()?,
                is_done: reader.flag()?,
            }),
            4 => match read_blob(&mut reader)? {
                note if note.is_empty() => Self::Acting,
                note => (OPENINGS.into_iter().find(|it| **it == *note).map(Self::Opening))
                    .or_else(|| Preface::from_note(&note).map(Box::new).map(Self::Preface))
                    .unwrap_or(Self::Note(note)),
            },
            5 => {
                let after = read_position(&mut reader)?;
                Self::Lent { after, entries: read_entries(&mut reader, after.index)? }
            }
            6 => Self::Claim,
            kind => return Err(WireError::UnknownKind(kind)),
        };
        reader.finish()?;
        Ok(message)
    }
}

impl Hello {
    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        let Report {
            term,
            last,
            applied,
            is_whole,
            lacks_state,
            has_leader,
            can_write_log,
            merit,
            work,
        } = self.report;
        write_group(self.eras.write(self.roster.write(bytes.u64(self.members))), self.group);
        bytes.u64(self.run).u64(self.epoch).u64(self.challenge).u64(self.your_run);
        write_position(bytes.u64(self.refused_run).flag(self.has_recovered), self.your_last);
        write_position(bytes.varint(term), last)
            .varint(applied)
            .flag(is_whole)
            .flag(lacks_state)
            .flag(has_leader)
            .flag(can_write_log);
        bytes.u8(merit as u8).varint(work)
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self {
            members: reader.u64()?,
            roster: Roster::read(reader)?,
            eras: Eras::read(reader)?,
            group: read_group(reader)?,
            run: reader.u64()?,
            epoch: reader.u64()?,
            challenge: reader.u64()?,
            your_run: reader.u64()?,
            refused_run: reader.u64()?,
            has_recovered: reader.flag()?,
            your_last: read_position(reader)?,
            report: Report {
                term: reader.varint()?,
                last: read_position(reader)?,
                applied: reader.varint()?,
                is_whole: reader.flag()?,
                lacks_state: reader.flag()?,
                has_leader: reader.flag()?,
                can_write_log: reader.flag()?,
                merit: *Merit::ALL
                    .get(usize::from(reader.u8()?))
                    .ok_or(WireError::Invalid("merit"))?,
                work: reader.varint()?,
            },
        })
    }
}

/// The link says who sent it, and to whom.
fn write_raft<'a>(bytes: &'a mut Vec<u8>, message: &RaftMessage) -> &'a mut Vec<u8> {
    let kind = RAFT_KINDS.iter().position(|kind| *kind == message.msg_type);
    bytes.u8(kind.expect("no other kind leaves a member") as u8);
    bytes.varint(message.term).varint(message.log_term).varint(message.index);
    bytes
        .varint(message.commit)
        .varint(message.commit_term)
        .flag(message.reject)
        .varint(message.reject_hint);
    write_blob(bytes, &message.context).list(&message.entries, write_entry)
}

fn read_raft(reader: &mut Reader<'_>) -> Result<RaftMessage, WireError> {
    let kind = reader.u8()?;
    let mut message = RaftMessage {
        msg_type: *RAFT_KINDS.get(usize::from(kind)).ok_or(WireError::UnknownKind(kind))?,
        term: reader.varint()?,
        log_term: reader.varint()?,
        index: reader.varint()?,
        commit: reader.varint()?,
        commit_term: reader.varint()?,
        reject: reader.flag()?,
        reject_hint: reader.varint()?,
        context: read_blob(reader)?,
        ..RaftMessage::default()
    };
    let entries = read_entries(reader, message.index)?;
    // A read has no term, and its one entry names it. Raft takes any other message without a term for its own.
    let is_valid = match message.msg_type {
        MessageType::MsgReadIndex => entries.len() == 1 && message.term == 0,
        _ => message.term != 0,
    };
    message.entries = entries.into();
    is_valid.then_some(message).ok_or(WireError::Invalid("message of Raft"))
}

/// Reads the entries that follow `index`.
pub(crate) fn read_entries(
    reader: &mut Reader<'_>,
    mut index: u64,
) -> Result<Vec<Entry>, WireError> {
    reader.list(1 << 20, |reader| {
        index = index.checked_add(1).ok_or(WireError::Invalid("index"))?;
        read_entry(reader, index)
    })
}

pub(crate) fn write_entry<'a>(bytes: &'a mut Vec<u8>, entry: &Entry) -> &'a mut Vec<u8> {
    write_blob(write_blob(bytes.varint(entry.term), &entry.context), &entry.data)
}

pub(crate) fn read_entry(reader: &mut Reader<'_>, index: u64) -> Result<Entry, WireError> {
    let (term, context, data) = (reader.varint()?, read_blob(reader)?, read_blob(reader)?);
    Ok(Entry { index, term, context, data, ..Entry::default() })
}

pub(crate) fn write_group(bytes: &mut Vec<u8>, group: Option<GroupId>) -> &mut Vec<u8> {
    bytes.flag(group.is_some()).bytes(group.as_ref().map_or(&[], |id| id))
}

pub(crate) fn read_group(reader: &mut Reader<'_>) -> Result<Option<GroupId>, WireError> {
    reader.flag()?.then(|| reader.array()).transpose()
}

fn write_blob<'a>(bytes: &'a mut Vec<u8>, blob: &[u8]) -> &'a mut Vec<u8> {
    bytes.varint(blob.len() as u64).bytes(blob)
}

fn read_blob(reader: &mut Reader<'_>) -> Result<Bytes, WireError> {
    let len = usize::try_from(reader.varint()?).or(Err(WireError::Truncated))?;
    reader.bytes(len).map(Bytes::copy_from_slice)
}
