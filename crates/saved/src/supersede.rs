//! When a later record ends an earlier one (`docs/spec.md` §4).
//!
//! The rule looks only at what the two calls submitted. Neither the pool nor the state of the chain
//! has a say, so every node that has both comes to the same answer, whenever and in whatever order
//! they arrive. Evicting is not enough, and nor is a double spend. If the later one spends a coin that
//! the earlier does not, it can be cycled out through that coin, and then the earlier must still be
//! there to come back.
//!
//! Only the members that it beats are lost. The others go on as a [remainder](super::remainder).

use std::cell::LazyCell;
use std::collections::BTreeSet;

use ferro_chain::{OutPoint, Tx, Txid};

use super::ancestors::parents;
use super::cramped::Room;
use super::record::Record;

/// About what the superseded records with the same outside coins may take, without their witnesses.
/// Stops a loop of bumps, which no quota refuses, from filling the disk.
const KEPT_BYTES: u64 = 256 << 10;

/// However little later records with the same outside coins pay, a record outlasts only this many times
/// its [`successors_kept`]. That bounds a loop of bumps whose parents change or whose fees fall.
pub(super) const UNBEATEN_FACTOR: usize = 4;

/// What the dearest rung of a record spends and pays, as far as it takes to compare two of them.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bid {
    /// A hash of all the coins that it spends, those of its own members too.
    shape: u32,
    /// The low bits of what its outputs hold, which is less by as much as its fee is more.
    left_sat: u32,
}

impl Bid {
    pub(super) fn of(record: &Record) -> Self {
        let outputs = dearest(record).flat_map(Tx::outputs).map(|output| output.value_sat as u32);
        let shape = hash_of(dearest(record).flat_map(Tx::outpoints));
        Self { shape, left_sat: outputs.fold(0, u32::wrapping_add) }
    }

    /// Whether it spends the same coins and pays no less, and so ends whatever `other` does.
    pub(super) fn outdoes(self, other: Self) -> bool {
        self.shape == other.shape && other.left_sat.wrapping_sub(self.left_sat).cast_signed() >= 0
    }
}

/// The coins that each rung of a record spends.
pub(super) struct Spends {
    /// Those of its members, which are in every rung.
    shared: BTreeSet<OutPoint>,
    rungs: Vec<BTreeSet<OutPoint>>,
}

impl Spends {
    pub(super) fn of(record: &Record) -> Self {
        let rungs = record.rungs().iter().map(|rung| rung.child.outpoints().collect());
        Self { shared: coins_of(record.members.iter()), rungs: rungs.collect() }
    }

    /// Whether every rung either has `tx` or double-spends it.
    pub(super) fn covers(&self, tx: &Tx) -> bool {
        let meets = |coins: &BTreeSet<OutPoint>| tx.outpoints().any(|coin| coins.contains(&coin));
        meets(&self.shared) || !self.rungs.is_empty() && self.rungs.iter().all(meets)
    }
}

/// Whether `later` ends `earlier`. A later ladder pays what its dearest
/// rung does, and an earlier one what its cheapest does.
pub(super) fn supersedes(
    later: &Record,
    earlier: &Record,
    value_sat: impl Fn(&OutPoint) -> Option<u64>,
) -> bool {
    may_be_meant_for(later, earlier)
        && margin_sat(later, (earlier, 0), value_sat).is_some_and(|margin_sat| margin_sat > 0)
}

/// Whether every rung of `later` double-spends some transaction that `earlier` has submitted.
pub(super) fn beats_a_member(later: &Record, earlier: &Record) -> bool {
    let spends = Spends::of(later);
    earlier.submitted_txs().any(|tx| spends.covers(tx) && later.find(&tx.txid()).is_none())
}

/// Whether `record` spends a coin of `tx`, and does not have that transaction.
pub(super) fn double_spends(record: &Record, tx: &Tx) -> bool {
    let coins = BTreeSet::from_iter(tx.outpoints());
    record.find(&tx.txid()).is_none()
        && record.all_txs().flat_map(Tx::outpoints).any(|coin| coins.contains(&coin))
}

/// How much more `later` pays than this rung of `earlier`, if nothing but its fee and the order of their calls
/// can keep it from superseding that.
///
/// The coins that both sides spend add the same to both fees, so their values are not needed.
/// `value_sat` is asked only for a coin that `later` leaves out, and that neither record creates.
pub(super) fn margin_sat(
    later: &Record,
    (earlier, rung): (&Record, usize),
    value_sat: impl Fn(&OutPoint) -> Option<u64>,
) -> Option<i128> {
    if later.submitter != earlier.submitter || !later.may_follow(earlier) {
        return None;
    }
    let new = new_members(later, earlier);
    let coins = coins_of(new.iter().copied());
    let is_double_spent = |tx: &&Tx| tx.outpoints().any(|coin| coins.contains(&coin));
    // To double-spend only an ancestor is not enough: that may be somebody else's payment.
    // Nor is a double spend by some rungs, which may never be shown.
    let spends = LazyCell::new(|| Spends::of(later));
    let is_beaten = |tx: &Tx| is_double_spent(&tx) && spends.covers(tx);
    if !(0..earlier.rung_count()).all(|rung| earlier.package(rung).any(is_beaten)) {
        return None;
    }
    let old: Vec<&Tx> = earlier.package(rung).filter(is_double_spent).collect();
    let old_coins = coins_of(old.iter().copied());
    // A parent that both have stays when the bump goes, so another of its outputs is an added coin.
    let is_own = |coin: &OutPoint| new.iter().any(|tx| tx.txid() == coin.txid);
    let is_covered = |coin: &OutPoint| old_coins.contains(coin) || is_own(coin);
    let value_sat = |coin: &OutPoint| match later.find(&coin.txid).or(earlier.find(&coin.txid)) {
        Some(parent) => Some(parent.output(coin.vout)?.value_sat),
        None => value_sat(coin),
    };
    let fee_sat = |txs: &[&Tx], own: &BTreeSet<OutPoint>, others: &BTreeSet<OutPoint>| {
        let inputs = own.difference(others).map(|coin| value_sat(coin).map(i128::from));
        let outputs =
            txs.iter().flat_map(|tx| tx.outputs()).map(|output| i128::from(output.value_sat));
        Some(inputs.sum::<Option<i128>>()? - outputs.sum::<i128>())
    };
    coins.iter().all(is_covered).then_some(())?;
    Some(fee_sat(&new, &coins, &old_coins)? - fee_sat(&old, &old_coins, &coins)?)
}

/// The bytes whose relay `later` must pay for, to replace `earlier` in a pool.
pub(super) fn new_bytes(later: &Record, earlier: &Record) -> u64 {
    new_members(later, earlier).iter().map(|tx| tx.bytes().len() as u64).sum()
}

/// Whether `later` may have been meant for `earlier`. A repeat is no new wish: it has a higher stamp, but ends only
/// what its first call could have ended. A call that was held up is stamped when it arrives, so if the stamps are in
/// the wrong order, they say nothing.
pub(super) fn may_be_meant_for(later: &Record, earlier: &Record) -> bool {
    let is_first_call = later.first_called_at() == later.timestamp;
    later.is_of_a_call()
        && (later.fuse.is_none() && (is_first_call || later.timestamp < earlier.timestamp)
            || earlier.timestamp < later.first_called_at()
            || earlier.fuse.iter().any(|fuse| later.may_end_armed(earlier, &fuse.awaited)))
}

/// Coins under which to look for the records that `later` supersedes: each such record spends at
/// least one of them. Where there is a choice, this takes the coin that the fewest records spend,
/// as counted by `crowd`. In a loop of bumps with fresh coins, the contested coin would lead to
/// every earlier bump.
pub(super) fn telling_coins(later: &Record, crowd: impl Fn(OutPoint) -> usize) -> Vec<OutPoint> {
    let outside = |tx: &Tx| -> Vec<OutPoint> {
        tx.outpoints().filter(|coin| is_outside(coin, later)).collect()
    };
    // The child of a new member is new too, so its outside coins are all the earlier record's.
    let told_by_a_child: BTreeSet<Txid> =
        dearest(later).filter(|tx| !outside(tx).is_empty()).flat_map(parents).collect();
    let coins = |tx: &Tx| match outside(tx).into_iter().min_by_key(|coin| crowd(*coin)) {
        Some(rarest) => vec![rarest],
        None => tx.outpoints().collect(),
    };
    dearest(later).filter(|tx| !told_by_a_child.contains(&tx.txid())).flat_map(coins).collect()
}

/// The coins that the dearest rung of a record spends and does not create.
pub(super) fn outside_coins(record: &Record) -> impl Iterator<Item = OutPoint> {
    dearest(record).flat_map(Tx::outpoints).filter(|coin| is_outside(coin, record))
}

/// A superseded record is forgotten once this many later ones that [outdo](Bid::outdoes) it are superseded
/// too. What it ended is then ended by those, unless all are rungs of an old ladder. So there are as
/// many as a ladder can have, if they are small.
pub(super) fn successors_kept(record: &Record) -> u8 {
    // Nodes may hold different witnesses, and must forget the same records.
    let bytes: u64 = dearest(record).map(|tx| u64::from((tx.weight() - tx.size()) / 3)).sum();
    (KEPT_BYTES / bytes.max(1)).clamp(2, Room::now().bumps_kept.into()) as u8
}

/// The same in any order, and on every node.
pub(super) fn hash_of(coins: impl Iterator<Item = OutPoint>) -> u32 {
    let hash = |coin: OutPoint| {
        let txid: &[u8; 32] = coin.txid.as_ref();
        mix(u64::from_le_bytes(*txid.first_chunk().expect("it has 32")) ^ u64::from(coin.vout))
    };
    coins.map(hash).fold(0, u64::wrapping_add) as u32
}

/// The last step of SplitMix64.
fn mix(mut word: u64) -> u64 {
    word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

/// The members of `later` that `earlier` neither has nor descends from.
fn new_members<'a>(later: &'a Record, earlier: &Record) -> Vec<&'a Tx> {
    let mut new: Vec<&Tx> = dearest(later).collect();
    let mut shared: Vec<Txid> =
        earlier.names().chain(earlier.submitted_txs().flat_map(parents)).collect();
    while let Some(txid) = shared.pop() {
        if let Some(at) = new.iter().position(|tx| tx.txid() == txid) {
            shared.extend(parents(new.swap_remove(at)));
        }
    }
    new
}

fn dearest(record: &Record) -> impl Iterator<Item = &Tx> {
    record.package(record.rung_count() - 1)
}

/// Whether no member of the dearest rung of `record` creates `coin`.
fn is_outside(coin: &OutPoint, record: &Record) -> bool {
    dearest(record).all(|tx| tx.txid() != coin.txid)
}

fn coins_of<'a>(txs: impl Iterator<Item = &'a Tx>) -> BTreeSet<OutPoint> {
    txs.flat_map(Tx::outpoints).collect()
}
