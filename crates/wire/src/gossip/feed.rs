//! The feed's messages, which only peers with [that feature](crate::peers::Features::FEED) are sent.

use ferro_chain::{BuilderKey, ChainParams};

use super::{
    MAX_PAGE_OFFERS, Magnitude, Offer, Package, read_offer, read_packages, write_offer,
    write_package,
};
use crate::{Reader, WireError, Writer};

/// Keeps the signature from meaning anything else that a builder's key signs.
const DOMAIN: &[u8] = b"ferrocoin feed";
/// The most relays that a stamp passes.
pub const MAX_PATH: usize = 12;

/// A message about the feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FeedMessage {
    /// What the sender needs of the receiver, and has for it.
    Standing(Standing),
    /// Send me your batches from now on, or stop.
    Follow(bool),
    /// You get no more of mine.
    Dismiss,
    /// What the sender's pool has taken from its feed, parents first.
    Batch {
        /// Each is judged by itself.
        packages: Vec<Package>,
        /// The newest word of the feed's root, if the sender has not passed that on yet.
        stamp: Option<Box<Stamp>>,
    },
    /// What the sender's feed brought some seconds ago, and it still holds.
    Audit(Vec<Offer>),
    /// From one builder to another: how much the sender wants to be offered from now on.
    Rely(Reliance),
}

/// How far a builder relies on a fellow's offers. One whose network is narrow takes them from only a few.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reliance {
    /// As on any other's, so a share of them will do.
    #[default]
    Partly = 0,
    /// It needs them all, and soon.
    Wholly = 1,
    /// It wants none.
    NotAtAll = 2,
}

/// Where a node stands in the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    /// Its feed brings what pays this or more. The largest magnitude means that it has no feed.
    pub fed_from: Magnitude,
    /// Its distance from its root, if it would take the receiver as a follower.
    pub hops: Option<u8>,
}

impl Standing {
    /// That of a node which has said nothing.
    pub const UNFED: Self = Self { fed_from: Magnitude::MAX, hops: None };
}

/// Shows that a feed still leads to a builder. Only `builder` and `millis` are signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The root's position in [`ChainParams::builders`].
    pub builder: u16,
    /// Its own time. Only differences mean anything.
    pub millis: u64,
    /// Its signature.
    pub signature: [u8; 64],
    /// The highest floor on the way from there.
    pub floor: Magnitude,
    /// The ages of the backlogs on that way, together, in tenths of a second. It overtakes what is in those.
    pub lag_tenths: u8,
    /// A random name for each relay on that way.
    pub path: Vec<u32>,
}

impl Stamp {
    /// Signs one.
    pub fn new(key: &BuilderKey, millis: u64, floor: Magnitude) -> Self {
        let signature = key.sign_bytes(&signed_bytes(millis));
        Self { builder: key.index(), millis, signature, floor, lag_tenths: 0, path: Vec::new() }
    }

    /// Checks the signature.
    pub fn is_genuine(&self, params: &ChainParams) -> bool {
        params.is_signed_by(self.builder, &signed_bytes(self.millis), &self.signature)
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self {
            builder: reader.u16()?,
            millis: reader.u64()?,
            signature: reader.array()?,
            floor: Magnitude(reader.u8()?),
            lag_tenths: reader.u8()?,
            path: reader.list(MAX_PATH, Reader::u32)?,
        })
    }

    fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        writer.u16(self.builder).u64(self.millis).bytes(&self.signature).u8(self.floor.0);
        writer.u8(self.lag_tenths).list(&self.path, |writer, name| writer.u32(*name))
    }
}

fn signed_bytes(millis: u64) -> Vec<u8> {
    [DOMAIN, &millis.to_le_bytes()].concat()
}

impl FeedMessage {
    pub(super) fn read(kind: u8, reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(match kind {
            17 => Self::Standing(Standing {
                fed_from: Magnitude(reader.u8()?),
                hops: Some(reader.u8()?).filter(|hops| *hops != u8::MAX),
            }),
            18 => Self::Follow(reader.flag()?),
            19 => Self::Dismiss,
            20 => Self::Batch {
                packages: read_packages(reader)?,
                stamp: reader.flag()?.then(|| Stamp::read(reader).map(Box::new)).transpose()?,
            },
            21 => Self::Audit(reader.list(MAX_PAGE_OFFERS.into(), read_offer)?),
            22 => Self::Rely(match reader.u8()? {
                0 => Reliance::Partly,
                1 => Reliance::Wholly,
                2 => Reliance::NotAtAll,
                _ => return Err(WireError::Invalid("reliance")),
            }),
            _ => return Err(WireError::UnknownKind(kind)),
        })
    }

    pub(super) fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        match self {
            Self::Standing(Standing { fed_from, hops }) => {
                writer.u8(17).u8(fed_from.0).u8(hops.unwrap_or(u8::MAX))
            }
            Self::Follow(is_on) => writer.u8(18).flag(*is_on),
            Self::Dismiss => writer.u8(19),
            Self::Rely(reliance) => writer.u8(22).u8(*reliance as u8),
            Self::Batch { packages, stamp } => {
                writer.u8(20).list(packages, write_package).flag(stamp.is_some());
                stamp.iter().fold(writer, |writer, stamp| stamp.write(writer))
            }
            Self::Audit(offers) => writer.u8(21).list(offers, write_offer),
        }
    }
}

impl From<FeedMessage> for crate::Message {
    fn from(message: FeedMessage) -> Self {
        Self::Gossip(super::GossipMessage::Feed(message))
    }
}
