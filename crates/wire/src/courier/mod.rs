//! The courier's messages and their bytes.

mod advice;
mod builder_set;
mod check;
mod parcel_id;
mod report;

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_pool::{Reason, Refusal};

pub use self::builder_set::{BuilderSet, builder_bit};
pub use self::check::{Checked, MAX_NAMES, MAX_QUESTIONS, Name, Question, start_of};
pub use self::parcel_id::{ParcelId, Priority};
pub use self::report::{BuildersTip, Report};
use crate::{Reader, WireError, Writer};

/// The most transactions in a parcel. A package has 64, but saved ancestors come on top.
pub const MAX_PARCEL_TXS: usize = 512;
/// The most transactions in a batch of offers, so that it has no more to be judged than one offer can.
pub const MAX_BATCH_TXS: usize = 64;
/// The most parcels that one message says are held.
pub const MAX_HELD: usize = 256;
/// A refusal is cut to this many conflicts and this much text, so a builder that lies cannot fill
/// the sender's memory.
const MAX_CONFLICTS: usize = 128;
const MAX_DETAIL_BYTES: usize = 256;

/// Packages with at most [`MAX_BATCH_TXS`] transactions in all.
pub type Offers = Vec<(ParcelId, Arc<[Tx]>)>;

/// A message on a courier link. The builder answers each `Offer` with one `Receipt`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CourierMessage {
    /// Please take this package.
    Offer(ParcelId, Arc<[Tx]>),
    /// The builder's answer.
    Receipt(ParcelId, Answer),
    /// Several offers. Each is answered by a `Receipt`, or in a `Held`.
    Batch(Offers),
    /// A `Batch` that few builders are sent. Please [pass on](crate::carry::CarryMessage::Herd) what is new to you.
    Herd(Offers),
    /// The answer [`Holding`](Answer::Holding) to each of these, which came in batches.
    Held(Vec<ParcelId>),
    /// The package was held, and has left the pool.
    Notice(ParcelId),
    /// It was not held, and it or what stood in its way has come or gone.
    Hint(ParcelId),
    /// The sender has used much of the waste that the builder tolerates. It should send only new parcels
    /// for this long, in whole milliseconds.
    SlowDown(Duration),
    /// The sender has used all of it, and will not be read for this long.
    Paused(Duration),
    /// Which of these parcels are in your pool?
    Check(Vec<Question>),
    /// The answer to the oldest `Check`. The first on each link answers none: it starts the count of lapses.
    Checked(Checked),
    /// The count of lapses, unasked. It comes with each heartbeat.
    Vouch(u64),
}

/// What a builder says about a package.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// All of it is in the builder's pool or chain.
    Holding,
    /// The builder's pool refused it.
    Refused(Box<Refusal>),
    /// It was not judged, because the builder is catching up or its endpoint is crowded.
    Later,
}

impl Answer {
    /// The answer for a package that the pool has refused.
    pub fn refused(refusal: &Refusal) -> Self {
        Self::Refused(abridged(refusal))
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        match reader.u8()? {
            0 => Ok(Self::Holding),
            1 => Ok(Self::Later),
            2 => read_refusal(reader).map(Self::Refused),
            _ => Err(WireError::Invalid("answer")),
        }
    }

    fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        match self {
            Self::Holding => writer.u8(0),
            Self::Later => writer.u8(1),
            Self::Refused(refusal) => write_refusal(writer.u8(2), refusal),
        }
    }
}

/// The part of a refusal that travels.
pub fn abridged(refusal: &Refusal) -> Box<Refusal> {
    let (shortfall_sat, advice) = (refusal.shortfall_sat, refusal.advice.clone());
    let room = MAX_DETAIL_BYTES - advice::suffix_of(&advice).len();
    let detail = &refusal.detail[..refusal.detail.floor_char_boundary(room)];
    let conflicts = refusal.conflicts.iter().take(MAX_CONFLICTS).copied().collect();
    let plain = Refusal::new(refusal.reason, detail.to_owned());
    Box::new(Refusal { conflicts, shortfall_sat, advice, ..plain })
}

pub(crate) fn read_refusal(reader: &mut Reader<'_>) -> Result<Box<Refusal>, WireError> {
    let reason = Reason::from_code(reader.u8()?).ok_or(WireError::Invalid("reason"))?;
    let shortfall_sat = Some(reader.varint()?).filter(|sat| *sat > 0);
    let conflicts = reader.list(MAX_CONFLICTS, Reader::txid)?;
    let text = String::from_utf8(reader.list(MAX_DETAIL_BYTES, Reader::u8)?);
    let text = text.map_err(|_| WireError::Invalid("text"))?;
    let (detail, advice) = advice::split(&text);
    Ok(Box::new(Refusal { conflicts, shortfall_sat, advice, ..Refusal::new(reason, detail) }))
}

pub(crate) fn write_refusal<'w, W: Writer>(writer: &'w mut W, refusal: &Refusal) -> &'w mut W {
    let suffix = advice::suffix_of(&refusal.advice);
    writer
        .u8(refusal.reason.code())
        .varint(refusal.shortfall_sat.unwrap_or(0))
        .list(&refusal.conflicts, Writer::txid)
        .varint((refusal.detail.len() + suffix.len()) as u64)
        .bytes(refusal.detail.as_bytes())
        .bytes(suffix.as_bytes())
}

pub(crate) fn read_parcel(reader: &mut Reader<'_>) -> Result<Arc<[Tx]>, WireError> {
    read_txs(reader, MAX_PARCEL_TXS)
}

pub(crate) fn read_offers(reader: &mut Reader<'_>) -> Result<Offers, WireError> {
    let mut room = MAX_BATCH_TXS;
    let offers = reader.list(MAX_BATCH_TXS, |reader| {
        let (id, txs) = (ParcelId::read(reader)?, read_txs(reader, room)?);
        room -= txs.len();
        Ok((id, txs))
    })?;
    if offers.is_empty() {
        return Err(WireError::Invalid("empty batch"));
    }
    Ok(offers)
}

pub(crate) fn write_offers<'w, W: Writer>(writer: &'w mut W, offers: &Offers) -> &'w mut W {
    writer.list(offers, |writer, (id, txs)| id.write(writer).list(txs, Writer::tx))
}

fn read_txs(reader: &mut Reader<'_>, most: usize) -> Result<Arc<[Tx]>, WireError> {
    let txs = reader.txs(most)?;
    if txs.is_empty() { Err(WireError::Invalid("empty package")) } else { Ok(txs.into()) }
}

impl CourierMessage {
    /// The packages that it offers.
    pub fn offers(&self) -> impl Iterator<Item = (ParcelId, &[Tx])> {
        let (single, batch) = match self {
            Self::Offer(id, txs) => (Some((*id, &txs[..])), &[][..]),
            Self::Batch(offers) | Self::Herd(offers) => (None, &offers[..]),
            _ => (None, &[][..]),
        };
        single.into_iter().chain(batch.iter().map(|(id, txs)| (*id, &txs[..])))
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(match reader.u8()? {
            0 => Self::Offer(ParcelId::read(reader)?, read_parcel(reader)?),
            2 => Self::Receipt(ParcelId::read(reader)?, Answer::read(reader)?),
            3 => Self::Notice(ParcelId::read(reader)?),
            4 => Self::Hint(ParcelId::read(reader)?),
            5 => Self::Batch(read_offers(reader)?),
            6 => Self::Held(reader.list(MAX_HELD, ParcelId::read)?),
            7 => Self::Herd(read_offers(reader)?),
            9 => Self::Check(reader.list(MAX_QUESTIONS, Question::read)?),
            10 => Self::Checked(Checked { held: reader.u16()?, lapses: reader.varint()? }),
            11 => Self::Vouch(reader.varint()?),
            15 => Self::SlowDown(Duration::from_millis(reader.u32()?.into())),
            16 => Self::Paused(Duration::from_millis(reader.u32()?.into())),
            kind => return Err(WireError::UnknownKind(kind)),
        })
    }

    pub(crate) fn write(&self, writer: &mut impl Writer) {
        match self {
            Self::Offer(id, txs) => id.write(writer.u8(0)).list(txs, Writer::tx),
            Self::Batch(offers) => write_offers(writer.u8(5), offers),
            Self::Herd(offers) => write_offers(writer.u8(7), offers),
            Self::Held(ids) => writer.u8(6).list(ids, |writer, id| id.write(writer)),
            Self::Check(questions) => writer.u8(9).list(questions, Question::write),
            Self::Checked(Checked { held, lapses }) => writer.u8(10).u16(*held).varint(*lapses),
            Self::Vouch(lapses) => writer.u8(11).varint(*lapses),
            Self::Receipt(id, answer) => answer.write(id.write(writer.u8(2))),
            Self::Notice(id) => id.write(writer.u8(3)),
            Self::Hint(id) => id.write(writer.u8(4)),
            Self::SlowDown(span) => write_span(writer.u8(15), *span),
            Self::Paused(span) => write_span(writer.u8(16), *span),
        };
    }
}

fn write_span<W: Writer>(writer: &mut W, span: Duration) -> &mut W {
    writer.u32(span.as_millis().try_into().unwrap_or(u32::MAX))
}
