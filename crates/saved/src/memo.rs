//! What a wallet says of a record beside its transactions. Only a slot changes what is sent.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use ferro_chain::hashing::sha256;
use ferro_chain::{OutPoint, Txid};
use ferro_linearize::FeeRate;
use ferro_wire::{Reader, WireError, Writer};

use crate::Submitter;

/// Room for an outpoint in hex, and a customer's name.
const MAX_LABEL_BYTES: usize = 128;

/// The optional parts of a submission or an arming.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Memo {
    /// The wallet's own name for it.
    pub label: Option<Label>,
    /// That of a package. A ladder has its own.
    pub deadline: Option<Deadline>,
    /// What an armed package pays, or an armed ladder's top rung. Without its parent, the node may be unable to tell.
    pub fee_sat: Option<u64>,
    /// The slot of an arming.
    pub claim: Option<Claim>,
}

/// A place in a series of armings, of which only the latest may fire.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The wallet's name for the series.
    pub slot: Label,
    /// A higher one ends the lower.
    pub sequence: u64,
}

/// Why an arming was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadClaim {
    /// The highest that the slot has had.
    #[error("this slot has had sequence {0}, so a lower one is an old state")]
    Lower(u64),
    /// The state with this sequence has left the node, or is about to.
    #[error(
        "sequence {0} of this slot may be public, or its time has come: do not revoke that state. \
         The slot takes no later one"
    )]
    Shown(u64),
    /// The record with this txid is due, and is held back.
    #[error(
        "the time of this slot's record {0} has come, and it may have been sent before this store's \
         loss or restore. It is held back now. Call `abandonpackage` on it only if you have already \
         revoked it, and otherwise do not revoke that state"
    )]
    Held(Txid),
    /// Another store may have the slot too.
    #[error(
        "this store was restored from another, which could still publish the old state, so do not \
         revoke that. The operator must stop that store so that it cannot start by itself, and then \
         call `markcomplete` here"
    )]
    Fenced,
    /// The record with this txid closes the same channel.
    #[error(
        "the armed record {0} closes this channel from another slot, and would still fire. Arm this \
         one in that slot, or first call `abandonpackage` on that record"
    )]
    OtherSlot(Txid),
    /// The record with this txid spends that coin, and nothing says which of the two is to fire.
    #[error(
        "the armed record {0} also spends {1} once its timelock ends, and either could confirm. Arm both \
         with one `slot`, and the newer with a higher `sequence`, or call `abandonpackage` on the older"
    )]
    Contested(Txid, OutPoint),
}

/// When a package must have confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadline {
    /// In the block at this height.
    Height(u32),
    /// So many blocks after an armed one's start, which is counted as a ladder's is.
    Blocks(u32),
}

/// A short line of text, which can steer no terminal and split no line of a log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label(Arc<str>);

/// Why some text is no [`Label`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected 1 to {MAX_LABEL_BYTES} bytes of text, without control characters")]
pub struct BadLabel;

/// Each field that is present is stored behind its tag. A tag of 0 ends them.
mod tag {
    pub const LABEL: u8 = 1;
    pub const HEIGHT: u8 = 2;
    pub const BLOCKS: u8 = 3;
    pub const FEE: u8 = 4;
    pub const BEST: u8 = 5;
    pub const CLAIM: u8 = 6;
}

impl Memo {
    /// As a record holds it. Most have none.
    pub fn shared(self) -> Option<Arc<Self>> {
        (self != Self::default()).then(|| Arc::new(self))
    }

    /// That of a repeat, which keeps whatever it does not say anew. A wallet's node may send it again by itself.
    pub(crate) fn over(self, earlier: &Self) -> Self {
        Self {
            label: self.label.or_else(|| earlier.label.clone()),
            deadline: self.deadline.or(earlier.deadline),
            fee_sat: self.fee_sat.or(earlier.fee_sat),
            claim: self.claim.or_else(|| earlier.claim.clone()),
        }
    }

    pub(crate) fn blocks(&self) -> Option<u32> {
        if let Some(Deadline::Blocks(blocks)) = self.deadline { Some(blocks) } else { None }
    }

    /// An armed row also has the `best` that it can pay.
    pub(crate) fn write<'a>(
        &self,
        best: Option<FeeRate>,
        bytes: &'a mut Vec<u8>,
    ) -> &'a mut Vec<u8> {
        if let Some(label) = &self.label {
            label.write(bytes.u8(tag::LABEL));
        }
        match self.deadline {
            Some(Deadline::Height(height)) => _ = bytes.u8(tag::HEIGHT).u32(height),
            Some(Deadline::Blocks(blocks)) => _ = bytes.u8(tag::BLOCKS).u32(blocks),
            None => {}
        }
        if let Some(fee_sat) = self.fee_sat {
            bytes.u8(tag::FEE).varint(fee_sat);
        }
        if let Some(FeeRate { fee, size }) = best {
            bytes.u8(tag::BEST).varint(fee.cast_unsigned()).u32(size);
        }
        if let Some(Claim { slot, sequence }) = &self.claim {
            slot.write(bytes.u8(tag::CLAIM)).u64(*sequence);
        }
        bytes.u8(0)
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<(Self, Option<FeeRate>), WireError> {
        let (mut memo, mut best) = (Self::default(), None);
        while let tag @ 1.. = reader.u8()? {
            match tag {
                tag::LABEL => memo.label = Some(Label::read(reader)?),
                tag::HEIGHT => memo.deadline = Some(Deadline::Height(reader.u32()?)),
                tag::BLOCKS => memo.deadline = Some(Deadline::Blocks(reader.u32()?)),
                tag::FEE => memo.fee_sat = Some(reader.varint()?),
                tag::CLAIM => {
                    memo.claim = Some(Claim { slot: Label::read(reader)?, sequence: reader.u64()? })
                }
                tag::BEST => {
                    let fee = reader.varint()?.try_into().map_err(|_| WireError::Invalid("fee"))?;
                    best = Some(FeeRate::new(fee, reader.u32()?));
                }
                _ => return Err(WireError::Invalid("field of a memo")),
            }
        }
        Ok((memo, best))
    }
}

impl Claim {
    /// What its slot is indexed under. No transaction has this id.
    pub(crate) fn key(&self, owner: Submitter) -> Txid {
        // No name has the byte that parts it from an account's id.
        let account = owner.account().map(|id| [&[0][..], &id.to_le_bytes()].concat());
        let hash = sha256(&[b"slot", self.slot.0.as_bytes(), &account.unwrap_or_default()]);
        Reader::new(&hash).txid().expect("a hash has 32 bytes")
    }
}

impl Label {
    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        bytes.u8(self.0.len() as u8).bytes(self.0.as_bytes())
    }

    /// An import may have any bytes here.
    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let len = reader.u8()?.into();
        let text = str::from_utf8(reader.bytes(len)?).ok();
        text.and_then(|text| text.parse().ok()).ok_or(WireError::Invalid("label"))
    }
}

impl FromStr for Label {
    type Err = BadLabel;

    fn from_str(text: &str) -> Result<Self, BadLabel> {
        let fits = (1..=MAX_LABEL_BYTES).contains(&text.len());
        (fits && !text.contains(char::is_control)).then(|| Self(text.into())).ok_or(BadLabel)
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
