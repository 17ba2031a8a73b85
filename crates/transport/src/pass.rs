//! How a courier shows, before a handshake has proven anything, that it has been here before.
//!
//! A first message travels in the clear. So it carries a numbered [`Pass`], made from a secret that an
//! earlier handshake has told the builder, and the builder honours each number once.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ferro_wire::{NodeId, Reader, WireError, Writer};
use ring::hmac;
use subtle::ConstantTimeEq;

/// Dials can overtake each other, so a number may be this far behind the highest.
const WINDOW: u64 = u64::BITS as u64;

/// What a builder files a secret under. It is a hash, so nobody else can enrol under it.
pub(crate) type Handle = [u8; 8];

/// What opens one dial.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pass {
    pub(crate) handle: Handle,
    number: u64,
    tag: [u8; 16],
}

/// What a dialler tells a builder under encryption, so that it can check later passes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PassKey {
    secret: [u8; 32],
    /// Passes under this number have been shown already.
    next_number: u64,
}

/// A builder's check of one dialler's passes.
#[derive(Clone, Debug)]
pub(crate) struct PassChecker {
    key: PassKey,
    /// Bit `n` says that the number `n + 1` under the next one has been used.
    used: u64,
}

/// Makes a dialler's passes for one builder.
pub(crate) struct PassMaker {
    secret: [u8; 32],
    next_number: AtomicU64,
}

impl Pass {
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self { handle: reader.array()?, number: reader.u64()?, tag: reader.array()? })
    }

    pub(crate) fn write(&self, writer: &mut impl Writer) {
        writer.bytes(&self.handle).u64(self.number).bytes(&self.tag);
    }
}

impl PassKey {
    pub(crate) fn handle(&self) -> Handle {
        sign(&self.secret, b"handle")
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self { secret: reader.array()?, next_number: reader.u64()? })
    }

    pub(crate) fn write(&self, writer: &mut impl Writer) {
        writer.bytes(&self.secret).u64(self.next_number);
    }

    fn pass(&self, number: u64) -> Pass {
        Pass { handle: self.handle(), number, tag: sign(&self.secret, &number.to_le_bytes()) }
    }
}

impl PassChecker {
    pub(crate) fn new(key: PassKey) -> Self {
        Self { key, used: u64::MAX }
    }

    /// Whether the pass is genuine and unused. If so, it is used from now on.
    pub(crate) fn redeem(&mut self, pass: &Pass) -> bool {
        let is_genuine = bool::from(self.key.pass(pass.number).tag.ct_eq(&pass.tag));
        let Some(after) = pass.number.checked_add(1).filter(|_| is_genuine) else { return false };
        if after > self.key.next_number {
            self.used = self.used.unbounded_shl((after - self.key.next_number).min(WINDOW) as u32);
            self.key.next_number = after;
        }
        let bit = 1u64.unbounded_shl((self.key.next_number - after).min(WINDOW) as u32);
        let is_unused = bit & !self.used != 0;
        self.used |= bit;
        is_unused
    }
}

impl PassMaker {
    /// One for each builder, with a new secret.
    pub(crate) fn for_builders(builders: &[NodeId]) -> HashMap<NodeId, Arc<Self>> {
        builders.iter().map(|builder| (*builder, Arc::new(Self::new()))).collect()
    }

    fn new() -> Self {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).expect("the system has randomness");
        Self { secret, next_number: AtomicU64::new(0) }
    }

    pub(crate) fn next_pass(&self) -> Pass {
        self.key().pass(self.next_number.fetch_add(1, Relaxed))
    }

    pub(crate) fn key(&self) -> PassKey {
        PassKey { secret: self.secret, next_number: self.next_number.load(Relaxed) }
    }
}

fn sign<const N: usize>(secret: &[u8; 32], text: &[u8]) -> [u8; N] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), text);
    *tag.as_ref().first_chunk().expect("it has 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pass_is_honoured_once_in_any_order_and_after_any_number_of_lost_ones() {
        let maker = PassMaker::new();
        let shown_before = maker.next_pass();
        let mut checker = PassChecker::new(maker.key());
        assert!(!checker.redeem(&shown_before));
        let passes = Vec::from_iter((0..1_000).map(|_| maker.next_pass()));
        for at in [1, 0, 2, 999, 940, 998] {
            assert!(checker.redeem(&passes[at]), "{at}");
            assert!(!checker.redeem(&passes[at]), "{at} again");
        }
        assert!([0, 1, 2, 500, 940].iter().all(|at| !checker.redeem(&passes[*at])));
    }

    #[test]
    fn a_forged_pass_is_refused_and_spoils_no_genuine_one() {
        let maker = PassMaker::new();
        let mut checker = PassChecker::new(maker.key());
        let pass = maker.next_pass();
        for number in [1, 1_000, u64::MAX] {
            assert!(!checker.redeem(&Pass { number, ..pass }));
        }
        assert!(!checker.redeem(&Pass { handle: pass.handle, ..PassMaker::new().next_pass() }));
        assert!(checker.redeem(&pass));
    }
}
