//! A store that may be out of date publishes no close.
//!
//! A *close* is a row that has a slot or spends its own `funding`. Its wallet may have revoked it in a call that this store
//! lacks. So it is held if it was imported, or was here when the store came into doubt, until its wallet arms it again or
//! the operator releases it. One row, the [`Hold`], says which those are.

use std::time::Duration;

use ferro_wire::Moment;

use super::adoption::Note;
use super::changes::Changes;
use super::request::{Source, Step, WatchChange};
use super::row::{Amendment, Hold, Key, Row};
use super::slots::RowSlot;
use super::table::{Table, read};
use crate::context::Context;
use crate::disk::Store;
use crate::disk::format::Serial;
use crate::{CallId, Incomplete, Loss, Reply, StorageError};

/// Written into a stopped node's store, it has the next start hold every close.
pub const DOUBT_MARK: (u64, Vec<u8>) = (Key::Doubt.number(), Vec::new());
/// An amendment that has had no effect is tried again after this long.
const PERIOD: Duration = Duration::from_millis(100);
/// How long the operator's word waits for the disk, or for a leader.
const PATIENCE: Duration = Duration::from_secs(5);

/// Brings this node's doubt, and its operator's word, into the [`Hold`]. A member asks its leader.
#[derive(Default)]
pub(super) struct Holds {
    /// The RPC server bounds these.
    vouching: Vec<Vouching>,
    retry_at: Moment,
}

/// The operator has said that this is the only store, and that it has all that will come.
struct Vouching {
    id: CallId,
    releases: bool,
    /// The last serial that this is said of, once any doubt has been written.
    upto: Option<u64>,
    until: Moment,
}

/// Whether a later state than this row's may have gone in a lone node's loss.
///
/// A loss that the node found as it ran has no position, and has brought back no old state. But any loss may have taken
/// the [`Hold`], so a store without one spares no row then. Nor does it ever spare an import, which may be later than the
/// damage that took its hold.
fn is_before_loss(row: &Row, mark: Incomplete, has_hold: bool) -> bool {
    mark.doubts(Serial(row.judged_at))
        || !has_hold && (row.is_copy || mark == Incomplete { loss: Loss::Damaged, position: 0 })
}

/// What a start must doubt. A member's logged rows are its group's, which mends them.
pub(super) fn doubt_at_start(
    table: &mut Table,
    is_member: bool,
    store: &Store,
) -> Result<(), StorageError> {
    let (is_marked, loss) = (store.get(DOUBT_MARK.0)?.is_some(), store.reader().incomplete());
    table.doubts_own = is_marked || loss.is_some();
    if is_marked {
        table.unwritten_doubt = Some(u64::MAX);
    } else if let Some(loss) = loss.filter(|_| !is_member) {
        for slot in table.closes.members_from(RowSlot(0)) {
            let row = read::<Row>(Key::Row(slot), store)?
                .filter(|row| is_before_loss(row, loss, table.hold().is_some()));
            table.unwritten_doubt = table.unwritten_doubt.max(row.map(|row| row.serial));
        }
    }
    table.doubt_closes();
    Ok(())
}

impl Table {
    /// Whether this row is a close that may have been revoked.
    pub fn holds_back(&self, slot: RowSlot, row: &Row) -> bool {
        let is_own = self.is_own(slot);
        let mut holds = self.holds.iter().filter(|(at, _)| self.is_own(**at) == is_own);
        self.closes.contains(slot)
            && (is_own && self.doubts_own
                || self.unwritten_doubt.is_some_and(|upto| row.serial <= upto)
                || holds.any(|(_, hold)| hold.covers(row)))
    }

    /// The lone node's, or that of the group's log.
    pub fn hold(&self) -> Option<(RowSlot, Hold)> {
        let mut holds = self.holds.iter().filter(|(slot, _)| !self.is_own(**slot));
        holds.next_back().map(|(slot, hold)| (*slot, *hold))
    }

    /// Whether the store whose backup was restored here may still fire its own states.
    pub fn is_fenced(&self) -> bool {
        self.hold().is_some_and(|(_, hold)| hold.fenced > 0)
    }
}

impl Hold {
    fn covers(self, row: &Row) -> bool {
        row.serial <= self.doubted || row.is_copy && row.serial > self.released
    }

    /// The same amendment may come twice, or late. So each names the last serial that it is about.
    pub fn amended(self, Amendment { doubts, releases, lifts }: Amendment) -> Self {
        let unless_covered = |serial, upto| if serial <= upto { 0 } else { serial };
        Self {
            doubted: unless_covered(self.doubted, releases).max(doubts),
            released: self.released.max(releases),
            fenced: unless_covered(self.fenced, lifts),
        }
    }
}

impl Holds {
    pub fn vouch(&mut self, id: CallId, releases: bool, now: Moment) {
        self.vouching.push(Vouching { id, releases, upto: None, until: now + PATIENCE });
        self.retry_at = Moment::START;
    }

    pub fn poll_timeout(&self, table: &Table) -> Moment {
        let is_idle = self.vouching.is_empty() && table.unwritten_doubt.is_none();
        if is_idle { Moment::NEVER } else { self.retry_at }
    }

    pub fn run_slice(
        &mut self,
        (table, changes): (&mut Table, &mut Changes),
        store: &mut Store,
        cx: &mut Context<'_>,
    ) {
        if self.poll_timeout(table) == Moment::NEVER {
            return;
        }
        let doubt = lacking_doubt(table, store, cx);
        let amendment = doubt.or(self.answer(table, changes, cx));
        if cx.clock.now < self.retry_at {
            return;
        }
        self.retry_at = cx.clock.now + PERIOD;
        match (amendment, &mut cx.log) {
            (Some(amendment), Some(log)) => {
                let leader = log.leader();
                leader.inspect(|leader| log.send(*leader, Note::amending(amendment, table)));
            }
            (Some(amendment), None) if !changes.has_own_change() => {
                changes.push(None, WatchChange::of(Source::Node, [Step::Amend(amendment)]), None);
            }
            _ => {}
        }
    }

    /// Replies to the operator, and returns what the first of the other calls waits for.
    fn answer(
        &mut self,
        table: &Table,
        changes: &mut Changes,
        cx: &Context<'_>,
    ) -> Option<Amendment> {
        // Until then the doubt rests on the mark that the operator is about to clear.
        let has_doubt = table.unwritten_doubt.is_some()
            || table.doubts_own
                && table.closes.members_from(RowSlot(0)).take(1).any(|it| table.is_own(it));
        let mut awaited = None;
        self.vouching.retain_mut(|Vouching { id, releases, upto, until }| {
            let lacking = (!has_doubt).then(|| {
                let lifts = *upto.get_or_insert(table.head.last_serial);
                let amendment =
                    Amendment { doubts: 0, releases: u64::from(*releases) * lifts, lifts };
                table.hold().filter(|(_, it)| it.amended(amendment) != *it).map(|_| amendment)
            });
            let reply = match (lacking, &cx.log) {
                (Some(None), _) => Reply::Watching(Ok(0)),
                _ if cx.clock.now < *until => {
                    awaited = awaited.or(lacking.flatten());
                    return true;
                }
                (_, Some(_)) => Reply::Undecided,
                (_, None) => {
                    Reply::InDoubt(StorageError::InDoubt("the disk takes no write".into()))
                }
            };
            changes.replies.push((*id, reply));
            false
        });
        awaited
    }
}

/// What the table must say before this node may forget its doubt, if that is known yet.
fn lacking_doubt(table: &mut Table, store: &mut Store, cx: &Context<'_>) -> Option<Amendment> {
    if cx.log.as_deref().is_some_and(|log| !log.is_caught_up()) {
        return None;
    }
    let doubts = table.unwritten_doubt?.min(table.head.last_serial);
    let is_written =
        table.closes.is_empty() || table.hold().is_some_and(|(_, hold)| hold.doubted >= doubts);
    if is_written && store.get(DOUBT_MARK.0).is_ok_and(|mark| mark.is_some()) {
        store.delete_later(DOUBT_MARK.0);
    }
    table.unwritten_doubt = (!is_written).then_some(doubts);
    table.unwritten_doubt.map(|doubts| Amendment { doubts, ..Amendment::default() })
}
