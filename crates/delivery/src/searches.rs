//! A *search* is the last resort of a node without a courier: a parcel that goes by every gossip link.
//!
//! Routes follow outbound links, but the only honest way to a builder may be a link that the other side has dialled. Any
//! stranger can claim to be that one, so each relay without a courier gives a search to all. Anyone can start one too, so
//! searches have allowances of their own, and count toward no link's load.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_relay::{Budget, Generations};
use ferro_wire::carry::{Body, Key, MAX_HOPS, Request, digest_of};
use ferro_wire::courier::BuilderSet;
use ferro_wire::{LinkId, Moment};

use crate::contents::request_bytes;

/// The copies that one link's searches are assured of, in bytes a second and at once. A new link has none yet.
pub(crate) const ASSURED_BYTES: (u64, u64) = (2 << 10, 1 << 20);
/// What all links share beyond that.
const SPARE_BYTES: (u64, u64) = (128 << 10, 1 << 20);
/// A search counts as at least this many copies, since each of a builder's neighbours may bring it one.
pub(crate) const LEAST_COPIES: usize = 16;
/// A search that comes again this soon has come by another link.
pub(crate) const ECHO: Duration = Duration::from_secs(10);

/// Which of its neighbours' searches a carrier passes on.
pub(crate) struct Searches {
    assured: BTreeMap<LinkId, Budget>,
    spare: Budget,
    /// Each with whether it had few hops left. Such a copy must not stand for one that can go further.
    passed: Generations<(Name, bool), Moment, 1_024>,
}

impl Searches {
    pub fn new(now: Moment) -> Self {
        let spare = Budget::new(SPARE_BYTES.0, SPARE_BYTES.1, now);
        Self { assured: BTreeMap::new(), spare, passed: Generations::default() }
    }

    pub fn handle_peer_up(&mut self, link: LinkId, now: Moment) {
        let mut assured = Budget::new(ASSURED_BYTES.0, ASSURED_BYTES.1, now);
        assured.spend(ASSURED_BYTES.1, now);
        self.assured.insert(link, assured);
    }

    pub fn handle_peer_down(&mut self, link: LinkId) {
        self.assured.remove(&link);
    }

    /// Whether a search from this link is new, and is covered both by its allowance and by that for all `copied` bytes.
    pub fn admit(
        &mut self,
        (from, request): (LinkId, &Request),
        copies: usize,
        copied: &mut Budget,
        now: Moment,
    ) -> bool {
        let Some((name, assured)) = name_of(request).zip(self.assured.get_mut(&from)) else {
            return false;
        };
        let key = (name, request.path.len() > MAX_HOPS / 2);
        let bytes = request_bytes(&request.body) * copies.max(LEAST_COPIES) as u64;
        let is_admitted = self.passed.get(&key).is_none_or(|at| now - *at >= ECHO)
            && copied.left(now) >= bytes
            && (assured.try_spend(bytes, now) || self.spare.try_spend(bytes, now));
        if is_admitted {
            copied.spend(bytes, now);
            self.passed.insert(key, now);
        }
        is_admitted
    }
}

/// What tells a parcel's request from others.
pub(crate) type Name = (u64, BuilderSet);

/// Questions have none.
pub(crate) fn name_of(request: &Request) -> Option<Name> {
    let Body::Parcel(id, txs) = &request.body else { return None };
    Some((Key::of(*id, txs).0 ^ digest_of(txs), request.wanted))
}
