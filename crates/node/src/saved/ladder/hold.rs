//! Keeps a ladder from climbing while the wallet may have ended it at the other nodes behind a gateway.
//!
//! A climb cannot be taken back. So a node that has cause for *doubt* counts it, and waits until its
//! gateway has seen that count and compared it with the others. The deadline still comes first, in
//! case the gateway is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_chain::{OutPoint, ScriptKind, Tx, Txid};
use ferro_pool::blockers::Subject;
use ferro_wire::Moment;

use crate::saved::catalog::{Catalog, RecordSlot};
use crate::saved::context::Context;
use crate::saved::disk::format::Serial;
use crate::saved::record::Record;

/// A builder can name a rival before gossip has brought it. That is waited for this long, and once in
/// a block, so that neither a liar nor a row of pins that only builders hold can stop a ladder.
const GOSSIP: Duration = Duration::from_secs(2);
const SIGHASH_ALL: u8 = 1;

/// Which ladders may have ended without this node's knowledge.
#[derive(Debug, Default)]
pub(in crate::saved) struct Hold {
    has_gateway: bool,
    /// How many doubts it has had, and how many of them a gateway has answered.
    doubts: u64,
    answered: u64,
    /// The doubt that its last absence raised, about the records before this one.
    absence: Option<(u64, Serial)>,
    /// The last doubt about each ladder that has had one of its own.
    rivals: BTreeMap<RecordSlot, Rival>,
    /// The doubt about each ladder that another copy has said is ended. It has only one, or a builder could
    /// repeat the word after the gateway has answered it.
    sealed: BTreeMap<RecordSlot, (Serial, u64)>,
    /// The doubt that a refill under way has raised, and the ladders that have come since. The source
    /// of one may lack its ending.
    refill: Option<(u64, BTreeSet<Serial>)>,
    /// When each wait for gossip ends, in order.
    waits: BTreeSet<(Moment, RecordSlot)>,
    /// Those that have had a look meanwhile, and need another.
    held: BTreeSet<RecordSlot>,
}

/// A transaction that may be what the wallet has replaced a ladder with.
#[derive(Clone, Copy, Debug)]
struct Rival {
    txid: Txid,
    ladder: Serial,
    doubt: u64,
    /// If only its txid is known: the tip's height then, and until when it is waited for.
    rumour: Option<(u32, Moment)>,
}

impl Hold {
    pub fn note_gateway(&mut self) {
        self.has_gateway = true;
    }

    pub fn has_gateway(&self) -> bool {
        self.has_gateway
    }

    pub fn doubts(&self) -> u64 {
        self.doubts
    }

    /// The node has been down or paused since it saved the records before `next`.
    pub fn note_absence(&mut self, next: Serial) {
        self.doubts += 1;
        self.absence = Some((self.doubts, next));
    }

    /// A gateway has compared the node with the others since it had this many `doubts`. Returns the
    /// ladders that were held.
    pub fn answer(&mut self, doubts: u64) -> BTreeSet<RecordSlot> {
        self.answered = self.answered.max(doubts.min(self.doubts));
        self.refill.take_if(|(doubt, _)| *doubt <= self.answered);
        std::mem::take(&mut self.held)
    }

    /// A gateway is about to give the node what it lacks, from one source after another.
    pub fn note_refill(&mut self) {
        (self.has_gateway, self.doubts) = (true, self.doubts + 1);
        self.refill.get_or_insert_default().0 = self.doubts;
    }

    /// A ladder has come from another node, or from a backup.
    pub fn note_import(&mut self, ladder: Serial) {
        if let Some((_, ladders)) = &mut self.refill {
            ladders.insert(ladder);
        }
    }

    /// Doubts a ladder if one of these valid transactions is the wallet's own replacement for it.
    pub fn note_rivals(
        &mut self,
        (slot, record): (RecordSlot, &Record),
        mut rivals: impl Iterator<Item = Tx>,
        catalog: &Catalog,
        cx: &Context<'_>,
    ) {
        let is_news = |tx: &Tx| is_unsaved(tx.txid(), catalog) && is_own(tx, record, cx);
        if !self.has_gateway {
            return;
        }
        let Some(txid) = rivals.find(is_news).map(|it| it.txid()) else { return };
        let ladder = catalog[slot].serial;
        if self.rival(slot, ladder).is_none_or(|it| it.txid != txid || it.rumour.is_some()) {
            self.doubt(slot, txid, ladder, None);
        }
    }

    /// Doubts a ladder if another copy of it `has_ended`.
    pub fn note_seals(&mut self, slot: RecordSlot, ladder: Serial, has_ended: impl Fn() -> bool) {
        if self.has_gateway && self.seal(slot, ladder).is_none() && has_ended() {
            self.doubts += 1;
            self.sealed.insert(slot, (ladder, self.doubts));
        }
    }

    /// A builder has refused a ladder's rung because of these.
    pub fn note_conflicts(
        &mut self,
        slot: RecordSlot,
        conflicts: &[Txid],
        catalog: &Catalog,
        cx: &Context<'_>,
    ) {
        let (ladder, height) = (catalog[slot].serial, cx.tip_height());
        let stands = |it: Rival| it.rumour.map_or(it.doubt > self.answered, |(at, _)| at == height);
        let is_unknown = |txid: &&Txid| !cx.pool.contains(txid) && is_unsaved(**txid, catalog);
        if self.has_gateway
            && !self.rival(slot, ladder).is_some_and(stands)
            && let Some(txid) = conflicts.iter().find(is_unknown)
        {
            let until = cx.clock.now + GOSSIP;
            self.waits.insert((until, slot));
            self.doubt(slot, *txid, ladder, Some((height, until)));
        }
    }

    /// Whether a ladder whose deadline is not near must stay where it is.
    pub fn keeps(&mut self, slot: RecordSlot, serial: Serial, cx: &Context<'_>) -> bool {
        let absence = self.absence.filter(|(_, next)| serial < *next).map(|(doubt, _)| doubt);
        let is_awaited = |it: &Rival| {
            it.rumour.is_none_or(|(height, until)| {
                height == cx.tip_height() && cx.clock.now < until && !cx.pool.contains(&it.txid)
            })
        };
        let rival = self.rival(slot, serial).filter(is_awaited).map(|it| it.doubt);
        let doubt = absence.max(rival).max(self.seal(slot, serial));
        let doubt =
            doubt.max(self.refill.as_ref().filter(|it| it.1.contains(&serial)).map(|it| it.0));
        let is_in_doubt = self.has_gateway && doubt > Some(self.answered);
        self.held.extend(is_in_doubt.then_some(slot));
        is_in_doubt
    }

    pub fn is_waiting(&self) -> bool {
        !self.waits.is_empty()
    }

    /// Takes a ladder that has waited long enough for gossip.
    pub fn next_overdue(&mut self, now: Moment) -> Option<RecordSlot> {
        self.waits.first().filter(|(until, _)| *until <= now)?;
        self.waits.pop_first().map(|(_, slot)| slot)
    }

    fn seal(&self, slot: RecordSlot, ladder: Serial) -> Option<u64> {
        self.sealed.get(&slot).filter(|it| it.0 == ladder).map(|(_, doubt)| *doubt)
    }

    fn rival(&self, slot: RecordSlot, ladder: Serial) -> Option<Rival> {
        self.rivals.get(&slot).copied().filter(|it| it.ladder == ladder)
    }

    fn doubt(
        &mut self,
        slot: RecordSlot,
        txid: Txid,
        ladder: Serial,
        rumour: Option<(u32, Moment)>,
    ) {
        self.doubts += 1;
        self.rivals.insert(slot, Rival { txid, ladder, doubt: self.doubts, rumour });
    }
}

/// What the pool has that spends the same coins as one of a ladder's transactions.
pub(in crate::saved) fn pooled_spenders<'a>(
    tx: &'a Tx,
    cx: &'a Context<'_>,
) -> impl Iterator<Item = Tx> {
    tx.outpoints().filter_map(|coin| cx.pool.tx(cx.pool.spender(&coin)?).cloned())
}

/// A stranger may replay what the wallet saved here earlier, but that is no news.
fn is_unsaved(txid: Txid, catalog: &Catalog) -> bool {
    catalog.find(Subject::Tx(txid)).next().is_none()
}

/// Whether `rival` is signed as a whole by a key that signs a rung, double-spends every rung, and brings in
/// no other confirmed coin. A script or an anchor proves nothing, and nor does a parent's input: others can
/// spend those.
fn is_own(rival: &Tx, ladder: &Record, cx: &Context<'_>) -> bool {
    let spends = |tx: &Tx, coin: OutPoint| tx.outpoints().any(|it| it == coin);
    let kind = |coin: OutPoint| match ladder.find(&coin.txid) {
        Some(parent) => Some(ScriptKind::of(parent.output(coin.vout)?.script)),
        None => Some(cx.chain.coin(&coin)?.script.kind()),
    };
    let is_signed = rival.inputs().any(|input| {
        matches!(input.witness.iter().next(), Some([0, ..] | [.., SIGHASH_ALL]))
            && ladder.rungs().iter().any(|rung| spends(&rung.child, input.outpoint))
            && kind(input.outpoint) == Some(ScriptKind::P2wpkh)
    });
    let is_covered = |coin: OutPoint| {
        cx.chain.coin(&coin).is_none() || ladder.submitted_txs().any(|tx| spends(tx, coin))
    };
    let is_beaten =
        |rung| ladder.package(rung).any(|tx| rival.outpoints().any(|coin| spends(tx, coin)));
    is_signed && (0..ladder.rung_count()).all(is_beaten) && rival.outpoints().all(is_covered)
}
