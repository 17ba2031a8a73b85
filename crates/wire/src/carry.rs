//! Parcels that other nodes carry to the builders, and the builders' signed answers.
//!
//! A [`Request`] gathers its way back as it goes, so no carrier keeps anything. A [`Statement`] names a
//! parcel by a [`Key`] that follows from its transactions, so no carrier can pass one off for another.

use std::sync::Arc;

use ferro_chain::hashing::sha256;
use ferro_chain::{ChainParams, Tx};
use ferro_pool::Refusal;
use smallvec::SmallVec;

use crate::courier::{
    BuilderSet, Offers, ParcelId, Question, read_offers, read_parcel, read_refusal, start_of,
    write_offers, write_refusal,
};
use crate::heartbeat::Nonce;
use crate::{Reader, WireError, Writer};

/// Keeps the signature from meaning anything else that a builder's key signs.
const DOMAIN: &[u8] = b"ferrocoin receipts";
/// The most nodes that pass one request on: the longest route, and a builder.
pub const MAX_HOPS: usize = 16;
/// The most questions in a request. It bounds the work of one turn.
pub const MAX_ASKED: usize = 256;
/// The most findings in a statement.
pub const MAX_FINDINGS: usize = 1_024;
/// The [rank](Request::rank) of many questions that only renew answers. Only junk has a lower one.
pub const RENEWALS_RANK: u8 = 1;
const MAX_SIBLINGS: usize = 32;

/// The links that a request has come by, each as the node that read it names it. The latest is last.
pub type Path = SmallVec<[u64; 2]>;

/// A message to or from a carrier, on a gossip or courier link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CarryMessage {
    /// On its way to the builders.
    Request(Box<Request>),
    /// On its way back, along what is left of the request's path.
    Reply(Path, Arc<Statement>),
    /// From one builder to another: packages of a [herd](crate::courier::CourierMessage::Herd) that its pool has taken,
    /// or rescues that the other has missed. They get no answer.
    Herd(Offers),
    /// From one builder to another: a batch of the payments that it [sums up](Request::wants_summary), with its number.
    Payments(u64, Offers),
    /// The answer to the batch of that number. Bit `n` says that the pool has its payment `n`.
    Taken(u64, u64),
}

/// What a node wants of some builders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// The way back.
    pub path: Path,
    /// A random number that stands for the source. Builders keep its notices under that.
    pub asker: u64,
    /// The builders that the receiver is to reach.
    pub wanted: BuilderSet,
    /// Whether it may have a deadline, so that it waits for no batch.
    pub is_urgent: bool,
    /// Whether it should go to each of those builders, and not through one of them.
    pub is_wide: bool,
    /// Whether the asker's notices are to come back this way from now on.
    pub subscribes: bool,
    /// Whether the builder that a payment enters by may answer for the others with a [summary](Finding::Summary).
    pub wants_summary: bool,
    /// Picks the builder that passes it on. The source picks another when that fails.
    pub turn: u8,
    /// Higher goes first among the requests of one link. Each carrier lowers it for a busy neighbour.
    pub rank: u8,
    /// What is wanted.
    pub body: Body,
}

/// The kinds of [`Request`]. A parcel's serial is a random salt here.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    /// Please take this package.
    Parcel(ParcelId, Arc<[Tx]>),
    /// Do you hold these?
    Questions(Arc<[Question]>),
}

/// A parcel's name in a statement: a hash of its salt, and of its transactions' names and sizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(pub u64);

/// What a builder says of one parcel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// All of it is in the builder's pool or chain.
    Holding,
    /// It is not, and is worth sending.
    Lacking,
    /// The pool refused the bytes that have this [`digest_of`], so a spoiled copy proves nothing.
    Refused(u64, Box<Refusal>),
    /// Unasked: it was held, and has left the pool.
    Lost,
    /// Unasked: it was not held, and it or what stood in its way has come or gone.
    Hint,
    /// These others have told the builder that they have taken it. They do not sign, and give no notice.
    Summary(BuilderSet),
}

/// One builder's findings for one asker. They prove nothing until [`is_genuine`](Self::is_genuine) has passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    /// The builder's position in [`ChainParams::builders`].
    pub builder: u16,
    /// When it was signed, by the [stamps](crate::heartbeat::Heartbeat::stamp) of that builder's heartbeats.
    pub stamp: u64,
    /// That of the requests.
    pub asker: u64,
    /// Present on the way that the asker has subscribed by. What the builder has signed for it after this stamp is
    /// still so, unless these findings say otherwise.
    pub quiet_since: Option<u64>,
    /// Whether it waits for no batch.
    pub is_urgent: bool,
    /// Oldest first.
    pub findings: Vec<(Key, Finding)>,
    /// The way from its [`leaf`](Self::leaf) to the root of all the statements that were signed together.
    pub siblings: Vec<Nonce>,
    /// The builder's signature over the [`signed_bytes`](Self::signed_bytes) of that root.
    pub signature: [u8; 64],
}

impl Request {
    /// A package that starts at this node, for each of the `wanted` builders.
    pub fn urgent(wanted: BuilderSet, body: Body) -> Self {
        Self { is_urgent: true, is_wide: true, ..Self::patient(wanted, body) }
    }

    /// Anything else that starts at this node, for one builder to pass on.
    pub fn patient(wanted: BuilderSet, body: Body) -> Self {
        let (path, asker, is_urgent, is_wide, subscribes, wants_summary, turn) = Default::default();
        let rank = u8::MAX;
        Self {
            path,
            asker,
            wanted,
            is_urgent,
            is_wide,
            subscribes,
            wants_summary,
            turn,
            rank,
            body,
        }
    }

    /// The same request, for a carrier without a courier to pass on by all its links.
    pub fn into_search(self) -> Self {
        Self { is_urgent: true, subscribes: true, is_wide: false, ..self }
    }

    /// Whether it is [such a one](Self::into_search). No other urgent request subscribes.
    pub fn is_search(&self) -> bool {
        self.is_urgent && self.subscribes
    }

    /// Whether it is how a new parcel first leaves its source. No other patient parcel subscribes.
    pub fn is_first_copy(&self) -> bool {
        matches!(self.body, Body::Parcel(..))
            && if self.is_urgent { self.is_wide } else { self.subscribes }
    }

    fn read(reader: &mut Reader<'_>, wants_summary: bool) -> Result<Self, WireError> {
        let (path, asker) = (read_path(reader)?, reader.u64()?);
        let wanted = BuilderSet::from_le_bytes(reader.array()?);
        let (is_urgent, is_wide, subscribes) = (reader.flag()?, reader.flag()?, reader.flag()?);
        let (turn, rank) = (reader.u8()?, reader.u8()?);
        let body = match reader.flag()? {
            false => Body::Parcel(ParcelId::read(reader)?, read_parcel(reader)?),
            true => Body::Questions(reader.list(MAX_ASKED, Question::read)?.into()),
        };
        Ok(Self {
            path,
            asker,
            wanted,
            is_urgent,
            is_wide,
            subscribes,
            wants_summary,
            turn,
            rank,
            body,
        })
    }

    fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        write_path(writer, &self.path).u64(self.asker).bytes(&self.wanted.to_le_bytes());
        writer.flag(self.is_urgent).flag(self.is_wide).flag(self.subscribes);
        writer.u8(self.turn).u8(self.rank);
        match &self.body {
            Body::Parcel(id, txs) => id.write(writer.flag(false)).list(txs, Writer::tx),
            Body::Questions(questions) => writer.flag(true).list(questions, Question::write),
        }
    }
}

impl Key {
    /// That of a parcel.
    pub fn of(id: ParcelId, txs: &[Tx]) -> Self {
        Self::of_names(id, txs.iter().map(|tx| (start_of(&tx.txid()), tx.vsize())))
    }

    /// The same, from a question about it.
    pub fn asked_by(question: &Question) -> Self {
        Self::of_names(question.id, question.names.iter().map(|name| (name.start, name.vsize)))
    }

    fn of_names(id: ParcelId, names: impl Iterator<Item = (u64, u32)>) -> Self {
        let mut bytes = SmallVec::<[u8; 64]>::from_slice(&id.serial.to_le_bytes());
        for (start, vsize) in names {
            bytes.extend_from_slice(&start.to_le_bytes());
            bytes.extend_from_slice(&vsize.to_le_bytes());
        }
        Self(short_hash(&[&bytes]))
    }
}

/// Names these transactions with their witnesses.
pub fn digest_of(txs: &[Tx]) -> u64 {
    let wtxids = Vec::from_iter(txs.iter().map(Tx::wtxid));
    short_hash(&Vec::from_iter(wtxids.iter().map(AsRef::as_ref)))
}

impl Statement {
    /// One that is yet to be signed, and vouches for nothing else.
    pub fn new(builder: u16, stamp: u64, asker: u64, findings: Vec<(Key, Finding)>) -> Self {
        let (quiet_since, is_urgent, siblings, signature) = (None, false, Vec::new(), [0; 64]);
        Self { builder, stamp, asker, quiet_since, is_urgent, findings, siblings, signature }
    }

    /// The hash of what it says.
    pub fn leaf(&self) -> Nonce {
        let mut bytes = Vec::with_capacity(64 + 9 * self.findings.len());
        self.write_unsigned(bytes.bytes(DOMAIN));
        let hash = sha256(&[&bytes]);
        Nonce(std::array::from_fn(|at| hash[at]))
    }

    /// The root of its batch.
    pub fn root(&self) -> Nonce {
        self.siblings.iter().copied().fold(self.leaf(), Nonce::join)
    }

    /// What a builder signs for the batch with this root.
    pub fn signed_bytes(root: Nonce) -> Vec<u8> {
        [DOMAIN, &root.0].concat()
    }

    /// Checks the signature.
    pub fn is_genuine(&self, params: &ChainParams) -> bool {
        params.is_signed_by(self.builder, &Self::signed_bytes(self.root()), &self.signature)
    }

    /// Whether only a node with [that feature](crate::peers::Features::SUMMARIES) can read it.
    pub fn has_summary(&self) -> bool {
        self.findings.iter().any(|(_, finding)| matches!(finding, Finding::Summary(_)))
    }

    /// Whether it says only that parcels are held, so that nobody has to act on it.
    pub fn is_all_well(&self) -> bool {
        self.findings
            .iter()
            .all(|(_, finding)| matches!(finding, Finding::Holding | Finding::Summary(_)))
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (builder, stamp, asker) = (reader.u16()?, reader.u64()?, reader.u64()?);
        let quiet_since = reader.varint()?.checked_sub(1).map(|span| stamp.wrapping_sub(span));
        let is_urgent = reader.flag()?;
        let findings = reader.list(MAX_FINDINGS, |reader| {
            let key = Key(reader.u64()?);
            match reader.u8()? {
                0 => Ok((key, Finding::Holding)),
                1 => Ok((key, Finding::Lacking)),
                2 => Ok((key, Finding::Refused(reader.u64()?, read_refusal(reader)?))),
                3 => Ok((key, Finding::Lost)),
                4 => Ok((key, Finding::Hint)),
                5 => Ok((key, Finding::Summary(BuilderSet::from_le_bytes(reader.array()?)))),
                _ => Err(WireError::Invalid("finding")),
            }
        })?;
        let siblings = reader.list(MAX_SIBLINGS, |reader| reader.array().map(Nonce))?;
        let signature = reader.array()?;
        Ok(Self { builder, stamp, asker, quiet_since, is_urgent, findings, siblings, signature })
    }

    fn write_unsigned<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        let quiet_for = self.quiet_since.map(|since| self.stamp.wrapping_sub(since));
        writer.u16(self.builder).u64(self.stamp).u64(self.asker);
        writer.varint(quiet_for.map_or(0, |span| span.saturating_add(1))).flag(self.is_urgent);
        writer.list(&self.findings, |writer, (key, finding)| match finding {
            Finding::Holding => writer.u64(key.0).u8(0),
            Finding::Lacking => writer.u64(key.0).u8(1),
            Finding::Lost => writer.u64(key.0).u8(3),
            Finding::Hint => writer.u64(key.0).u8(4),
            Finding::Summary(builders) => writer.u64(key.0).u8(5).bytes(&builders.to_le_bytes()),
            Finding::Refused(digest, refusal) => {
                write_refusal(writer.u64(key.0).u8(2).u64(*digest), refusal)
            }
        })
    }
}

impl CarryMessage {
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(match reader.u8()? {
            kind @ (0 | 3) => Self::Request(Box::new(Request::read(reader, kind == 3)?)),
            1 => Self::Reply(read_path(reader)?, Arc::new(Statement::read(reader)?)),
            2 => Self::Herd(read_offers(reader)?),
            4 => Self::Payments(reader.u64()?, read_offers(reader)?),
            5 => Self::Taken(reader.u64()?, reader.varint()?),
            kind => return Err(WireError::UnknownKind(kind)),
        })
    }

    pub(crate) fn write(&self, writer: &mut impl Writer) {
        match self {
            Self::Request(request) => request.write(writer.u8(3 * u8::from(request.wants_summary))),
            Self::Reply(path, statement) => statement
                .write_unsigned(write_path(writer.u8(1), path))
                .list(&statement.siblings, |writer, sibling| writer.bytes(&sibling.0))
                .bytes(&statement.signature),
            Self::Herd(offers) => write_offers(writer.u8(2), offers),
            Self::Payments(number, offers) => write_offers(writer.u8(4).u64(*number), offers),
            Self::Taken(number, taken) => writer.u8(5).u64(*number).varint(*taken),
        };
    }
}

fn read_path(reader: &mut Reader<'_>) -> Result<Path, WireError> {
    Ok(Path::from_slice(&reader.list(MAX_HOPS, Reader::varint)?))
}

fn write_path<'w, W: Writer>(writer: &'w mut W, path: &Path) -> &'w mut W {
    writer.list(path, |writer, link| writer.varint(*link))
}

fn short_hash(parts: &[&[u8]]) -> u64 {
    u64::from_le_bytes(*sha256(parts).first_chunk().expect("a hash has 32 bytes"))
}
