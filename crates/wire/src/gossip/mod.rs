//! Gossip's messages and their bytes.

pub mod feed;
mod id;
mod sketch;

use ferro_chain::{OutPoint, Tx};
use ferro_pool::MAX_VACANCIES;
use smallvec::SmallVec;

use self::feed::FeedMessage;
pub use self::id::{Magnitude, Salt, ShortId, sat_per_kvb};
pub use self::sketch::{MAX_CELLS, Sketch};
use crate::{Reader, WireError, Writer};

/// The most offers, ids or packages in one message. It bounds the work of one turn, so that one
/// peer's flood cannot keep the others waiting.
pub const MAX_ITEMS: usize = 2048;
/// The most offers in a page, of which a link has only one under way.
pub const MAX_PAGE_OFFERS: u16 = 8192;
/// The most transactions in one package.
pub const MAX_PACKAGE_TXS: usize = 64;
/// The most digests in [`GossipMessage::Complete`]: a package, and the cluster that it would join.
pub const MAX_HAVE: usize = 128;

/// Transactions that travel and are judged together.
pub type Package = SmallVec<[Tx; 2]>;

/// Which relatives of a transaction are wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// Its unconfirmed ancestors.
    Ancestors,
    /// Those, and the rest of its cluster, which may pay for them.
    Cluster,
}

/// A message of gossip.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GossipMessage {
    /// The first message: the salt of the ids that the sender will offer.
    Open(Salt),
    /// The sender wants no offers under this feerate.
    Floor {
        /// In sat per 1,000 vbytes.
        sat_per_kvb: u64,
    },
    /// What the sender has lately accepted, in that order.
    Announce {
        /// These were offered before and have since been restored, so an earlier refusal of them
        /// may be out of date.
        again: bool,
        /// The sender leaves these to the feeds, and offers them only because the receiver's will not do. Only a peer
        /// with [that feature](crate::peers::Features::FEED) is told so.
        is_fed: bool,
        /// One for each transaction that has no child in its chunk.
        offers: Vec<Offer>,
    },
    /// Asks for offered transactions. Each id gets one package in a [`Deliver`](Self::Deliver).
    Fetch {
        /// Send each one's whole chunk, not only the ancestors that we are not known to have.
        whole_chunks: bool,
        /// As they were offered.
        ids: Vec<ShortId>,
    },
    /// Asks for what else a transaction needs. It gets one package in a
    /// [`Deliver`](Self::Deliver).
    Complete {
        /// The transaction, under the salt of the node that is asked.
        id: ShortId,
        /// Which of its relatives to send.
        scope: Scope,
        /// The first eight bytes of each wtxid that it was refused with. If nothing else is there, nothing is sent.
        have: Vec<u64>,
    },
    /// Answers the oldest requests, in order. An empty package says that there is nothing to send.
    Deliver(Vec<Package>),
    /// The receiver may [push](Self::Push) this many more bytes. Zero withdraws
    /// all earlier invitations.
    Invite(Magnitude),
    /// Packages that the sender has just accepted, as if it had offered the last transaction of each and been asked.
    Push(Vec<Package>),
    /// Asks for a page of offers of what the sender lacks, best chunks first.
    SyncPool {
        /// Where the page starts.
        start: PageStart,
        /// The most offers wanted.
        limit: u16,
        /// The height that the pool must stand on, or it is not worth comparing. That is the sender's
        /// or, while the sender still knows what its tip confirmed, the one below.
        height: u32,
        /// What the sender holds. The page ends where this does.
        sketch: Sketch,
    },
    /// The sender has left a branch, and has its transactions back in the pool without announcing
    /// them. Whoever was never on that branch may lack them, and should sync.
    Undone {
        /// The first eight bytes of the branch's tip.
        tip: u64,
    },
    /// These coins have become cheaper to spend in the sender's pool. Whatever spends them, or is in
    /// the cluster that they come from, should be announced to it again.
    Vacant(Vec<OutPoint>),
    /// How far the sender is from its nearest builder, for those whose parcels it carries.
    Route {
        /// In links.
        hops: u8,
        /// In time, one way.
        millis: u16,
    },
    /// Answers a [`SyncPool`](Self::SyncPool).
    Page {
        /// What follows this page.
        end: PageEnd,
        /// As in an announcement.
        offers: Vec<Offer>,
    },
    /// One of the feed's.
    Feed(FeedMessage),
}

/// A transaction that the sender holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Offer {
    /// Its chunk's feerate, in sat per 1,000 vbytes.
    pub feerate: Magnitude,
    /// Roughly the bytes that fetching it would bring.
    pub size: Magnitude,
    /// Its name on this link.
    pub id: ShortId,
}

/// Where a page of a pool sync starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageStart {
    /// Where the last page that was not a `Peek` ended.
    Next,
    /// At the top of the sketch.
    Top,
    /// The same, without losing the place.
    Peek,
}

/// What follows a page of a pool sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageEnd {
    /// More pages, from a chunk of this magnitude on.
    More(Magnitude),
    /// Nothing: the next page starts at the top again.
    Last,
    /// The sender is not at the height that was asked for, so the page is empty.
    OtherTip,
}

impl GossipMessage {
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(match reader.u8()? {
            0 => Self::Open(Salt(reader.u64()?)),
            1 => Self::Floor { sat_per_kvb: reader.varint()? },
            2 => {
                let flags = Some(reader.u8()?).filter(|flags| *flags < 4);
                let flags = flags.ok_or(WireError::Invalid("flag"))?;
                let offers = reader.list(MAX_ITEMS, read_offer)?;
                Self::Announce { again: flags & 1 != 0, is_fed: flags & 2 != 0, offers }
            }
            3 => {
                Self::Fetch { whole_chunks: reader.flag()?, ids: reader.list(MAX_ITEMS, read_id)? }
            }
            4 => Self::Complete {
                id: read_id(reader)?,
                scope: if reader.flag()? { Scope::Cluster } else { Scope::Ancestors },
                have: reader.list(MAX_HAVE, Reader::u64)?,
            },
            5 => Self::Deliver(read_packages(reader)?),
            6 => Self::Push(read_packages(reader)?),
            7 => Self::SyncPool {
                start: one_of(reader, [PageStart::Next, PageStart::Top, PageStart::Peek])?,
                limit: reader.u16()?,
                height: reader.u32()?,
                sketch: Sketch::read(reader)?,
            },
            8 => Self::Page {
                end: match one_of(reader, [None, Some(PageEnd::Last), Some(PageEnd::OtherTip)])? {
                    None => PageEnd::More(Magnitude(reader.u8()?)),
                    Some(end) => end,
                },
                offers: reader.list(MAX_PAGE_OFFERS.into(), read_offer)?,
            },
            9 => Self::Route { hops: reader.u8()?, millis: reader.u16()? },
            10 => Self::Undone { tip: reader.u64()? },
            11 => Self::Vacant(reader.list(MAX_VACANCIES, |reader| {
                Ok(OutPoint { txid: reader.txid()?, vout: reader.u32()? })
            })?),
            16 => Self::Invite(Magnitude(reader.u8()?)),
            kind => Self::Feed(FeedMessage::read(kind, reader)?),
        })
    }

    pub(crate) fn write(&self, writer: &mut impl Writer) {
        match self {
            Self::Feed(message) => message.write(writer),
            Self::Open(salt) => writer.u8(0).u64(salt.0),
            Self::Floor { sat_per_kvb } => writer.u8(1).varint(*sat_per_kvb),
            Self::Announce { again, is_fed, offers } => {
                writer.u8(2).u8(u8::from(*again) | u8::from(*is_fed) << 1).list(offers, write_offer)
            }
            Self::Fetch { whole_chunks, ids } => {
                writer.u8(3).flag(*whole_chunks).list(ids, write_id)
            }
            Self::Complete { id, scope, have } => write_id(writer.u8(4), id)
                .flag(*scope == Scope::Cluster)
                .list(have, |writer, digest| writer.u64(*digest)),
            Self::Deliver(packages) => writer.u8(5).list(packages, write_package),
            Self::Invite(size) => writer.u8(16).u8(size.0),
            Self::Push(packages) => writer.u8(6).list(packages, write_package),
            Self::SyncPool { start, limit, height, sketch } => {
                sketch.write(writer.u8(7).u8(*start as u8).u16(*limit).u32(*height))
            }
            Self::Undone { tip } => writer.u8(10).u64(*tip),
            Self::Vacant(coins) => {
                writer.u8(11).list(coins, |writer, coin| writer.txid(&coin.txid).u32(coin.vout))
            }
            Self::Route { hops, millis } => writer.u8(9).u8(*hops).u16(*millis),
            Self::Page { end, offers } => match end {
                PageEnd::More(next) => writer.u8(8).u8(0).u8(next.0),
                PageEnd::Last => writer.u8(8).u8(1),
                PageEnd::OtherTip => writer.u8(8).u8(2),
            }
            .list(offers, write_offer),
        };
    }
}

/// The serialized bytes of some transactions.
pub fn bytes_of(txs: &[Tx]) -> u64 {
    txs.iter().map(|tx| u64::from(tx.size())).sum()
}

fn one_of<T: Copy>(reader: &mut Reader<'_>, choices: [T; 3]) -> Result<T, WireError> {
    choices
        .get(usize::from(reader.u8()?))
        .copied()
        .ok_or(WireError::Invalid("place in a pool sync"))
}

fn read_id(reader: &mut Reader<'_>) -> Result<ShortId, WireError> {
    Ok(ShortId { prefix: reader.u32()?, tag: reader.u16()? })
}

fn write_id<'w, W: Writer>(writer: &'w mut W, id: &ShortId) -> &'w mut W {
    writer.u32(id.prefix).u16(id.tag)
}

fn read_offer(reader: &mut Reader<'_>) -> Result<Offer, WireError> {
    let id = read_id(reader)?;
    Ok(Offer { id, feerate: Magnitude(reader.u8()?), size: Magnitude(reader.u8()?) })
}

fn write_offer<'w, W: Writer>(writer: &'w mut W, offer: &Offer) -> &'w mut W {
    write_id(writer, &offer.id).u8(offer.feerate.0).u8(offer.size.0)
}

fn read_packages(reader: &mut Reader<'_>) -> Result<Vec<Package>, WireError> {
    let (counts, txs) = reader.together(|reader, txs| {
        reader.list(MAX_ITEMS, |reader| match usize::from(reader.u8()?) {
            count @ ..=MAX_PACKAGE_TXS => {
                (0..count).try_for_each(|_| txs.read(reader)).and(Ok(count))
            }
            count => Err(WireError::TooMany { count: count as u64, max: MAX_PACKAGE_TXS }),
        })
    })?;
    let mut txs = txs.into_iter();
    Ok(counts.into_iter().map(|count| txs.by_ref().take(count).collect()).collect())
}

fn write_package<'w, W: Writer>(writer: &'w mut W, package: &Package) -> &'w mut W {
    writer.u8(package.len() as u8);
    package.iter().fold(writer, Writer::tx)
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};

    use super::*;
    use crate::Message;

    #[test]
    fn no_content_makes_one_kind_read_as_another() {
        let tx = TxBuilder::new([Utxo::genesis(0)]).build();
        let offer = |tag| Offer {
            id: ShortId { prefix: 0, tag },
            feerate: Magnitude(0),
            size: Magnitude(0),
        };
        let announce =
            |tag| GossipMessage::Announce { again: false, is_fed: true, offers: vec![offer(tag)] };
        let others =
            [GossipMessage::Push(vec![vec![tx; 3].into()]), GossipMessage::Invite(Magnitude(9))];
        for message in (0..3).map(announce).chain(others).map(Message::from) {
            let mut bytes = Vec::new();
            message.encode(&mut bytes);
            assert_eq!(Message::decode(&bytes), Ok(message));
        }
    }
}
