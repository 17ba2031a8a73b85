//! A ladder never misses, never overpays, and never pays twice.

use ferro_chain::{Tx, Txid};
use ferro_pool::{FeeRate, Pool, Refusal};

use super::Violation;
use super::what_if::pays_at_least;
use crate::model::catalog::conflict;
use crate::model::history::History;
use crate::model::record::{ChainStatus, Climb, Presence, Record, Rung};

/// A ladder is on its dearest acceptable rung from this many blocks before its deadline.
const LAST_BLOCKS: u32 = 2;

impl History {
    /// A block that leaves a pooled rung out obliges the ladder to climb.
    pub(super) fn raise_ladders(&mut self) {
        let span = &self.span;
        if span.connected == 0 || span.disconnected > 0 || span.actions > 1 {
            return;
        }
        for record in
            self.records.live_mut().filter(|record| record.chain_status() == ChainStatus::Open)
        {
            if let Some(climb) = &mut record.climb
                && let Some(shown) = climb.last_shown
            {
                climb.owed = climb.owed.max(shown + 1).min(record.rungs.len() - 1);
            }
        }
    }

    /// Checks that no ladder is too low.
    pub(super) fn check_ladders(&mut self) -> Result<(), Violation> {
        let is_ladder =
            |record: &&Record| record.climb.is_some() && record.presence == Presence::Saved;
        let ladders: Vec<Record> = self.records.live().filter(is_ladder).cloned().collect();
        let template =
            if ladders.is_empty() { Vec::new() } else { self.template(self.setup.subject()) };
        ladders.iter().try_for_each(|ladder| self.check_ladder(ladder, &template))
    }

    fn check_ladder(&mut self, ladder: &Record, template: &[Tx]) -> Result<(), Violation> {
        let (pool, climb) = (self.node().pool(), ladder.climb.expect("it is a ladder"));
        let is_paid = |child: &&Tx| pool.contains(&child.txid()) || self.ledger.is_confirmed(child);
        if ladder.rungs.iter().map(|rung| rung.child()).filter(is_paid).count() > 1 {
            return Err(self.violation("a ladder pays twice", ladder, "two rungs are in"));
        }
        if ladder.is_dormant(pool) {
            return Ok(());
        }
        let pooled = ladder.shown(pool);
        let sent = self.goes_to_builders(ladder, climb.listed).then_some(climb.listed);
        let Some(shown) = pooled.max(sent) else { return Ok(()) };
        if shown != climb.listed {
            let detail = format!("it shows rung {shown}, and is listed on rung {}", climb.listed);
            return Err(self.violation(
                "a ladder is listed on a rung that it does not show",
                ladder,
                &detail,
            ));
        }
        let (least, kind) = if self.is_pressing(&climb) {
            (shown + 1, "a ladder is not on its dearest acceptable rung at its deadline")
        } else if !self.makes_next_block(&ladder.rungs[shown], template) {
            (shown + 1, "a ladder stays on a rung that would not make the next block")
        } else if shown < climb.owed {
            (climb.owed, "a ladder is below a rung that it had reached, or that a block called for")
        } else {
            return Ok(());
        };
        for (index, rung) in ladder.rungs.iter().enumerate().skip(least) {
            if !self.is_pressing(&climb) && self.is_behind_fellows(ladder, rung) {
                break;
            } else if ladder.can_offer(rung, self.node().pool())
                && self.test(&rung.package()).is_ok()
            {
                let detail = format!("it shows rung {shown}, and rung {index} is acceptable");
                return Err(self.violation(kind, ladder, &detail));
            }
        }
        Ok(())
    }

    /// Whether a ladder's deadline is so near that it must outbid even another ladder.
    pub(super) fn is_pressing(&self, climb: &Climb) -> bool {
        self.ledger.height() + LAST_BLOCKS >= climb.deadline_height
    }

    /// Whether a rung pays for the next block, and all that keeps it out are other ladders that do too,
    /// and bystanders that would only have to make room.
    pub(super) fn is_behind_fellows(&mut self, ladder: &Record, rung: &Rung) -> bool {
        let refusals = Vec::from_iter(self.verdicts(&rung.package()).filter_map(Result::err));
        let (node, pool) = (self.node(), self.node().pool());
        let price =
            if self.setup.is_relay { node.going_price() } else { pool.next_block_feerate() };
        let pays = |feerate: Option<FeeRate>| feerate.is_some_and(|it| it.cmp_rate(price).is_ge());
        let is_saved = |other: &&Record| other.presence != Presence::Abandoned;
        let others = self.records.live().filter(is_saved).filter(|other| other.climb.is_some());
        let rungs = Vec::from_iter(others.flat_map(|other| &other.rungs));
        refusals.iter().any(|Refusal { conflicts, feerate, .. }| {
            let ahead = rungs.iter().filter(|rung| {
                let child = rung.child().txid();
                conflicts.contains(&child)
                    && !ladder.holds(&child)
                    && pays(pool.key_of(&child).and_then(|key| pool.chunk_feerate(key)))
            });
            let is_theirs = |txid: &Txid| {
                let has = |txs: &[Tx]| txs.iter().any(|tx| tx.txid() == *txid);
                let tx = self.catalog.get(txid).expect("the model has made it");
                let is_theft = ladder.members().any(|own| conflict(own, tx));
                ahead.clone().any(|rung| has(&rung.members) || has(&rung.unconfirmed) && !is_theft)
            };
            let is_bystander = |txid: &Txid| {
                let tx = self.catalog.get(txid).expect("the model has made it");
                let is_pin = |rung: &&Rung| tx.outpoints().any(|it| it.txid == rung.child().txid());
                !ladder.members().chain(&rung.unconfirmed).any(|own| conflict(own, tx))
                    && !ahead.clone().any(is_pin)
            };
            pays(*feerate)
                && ahead.clone().next().is_some()
                && conflicts
                    .iter()
                    .all(|txid| ladder.holds(txid) || is_theirs(txid) || is_bystander(txid))
        })
    }

    /// Checks that a call for one ladder has not raised another past a rung that now waits behind it.
    pub(super) fn check_no_ladders_fight(&mut self) -> Result<(), Violation> {
        let span = &self.span;
        let is_new = |record: &Record| record.events.contains(&"saved");
        let ladders = self.records.live().filter(|record| record.climb.is_some());
        let (new, old): (Vec<_>, Vec<_>) = ladders.cloned().partition(is_new);
        // A call that fills the pool or the block raises the price for every ladder.
        let is_price_steady = span.pools.windows(2).all(|pair| {
            (pair[0].floor, pair[0].going_price) == (pair[1].floor, pair[1].going_price)
        });
        if !is_price_steady
            || span.actions > 1
            || span.calls != 1
            || span.has_crashed
            || span.has_restored
            || new.is_empty()
        {
            return Ok(());
        }
        for ladder in old.iter().filter(|ladder| ladder.presence == Presence::Saved) {
            let Some(Climb { last_shown: Some(from), listed, highest_foreign, .. }) = ladder.climb
            else {
                continue;
            };
            let has_climbed = from.max(highest_foreign.unwrap_or(0)) < listed;
            // Its deadline takes it to its dearest rung, whoever is in the way.
            let is_last_try = ladder.climb.is_some_and(|climb| self.is_pressing(&climb))
                && ladder.rungs[listed + 1..].iter().all(|it| it.chain_status != ChainStatus::Open);
            if has_climbed && !is_last_try && self.is_behind_fellows(ladder, &ladder.rungs[from]) {
                let detail = format!("it went from rung {from} to rung {listed}");
                return Err(self.violation("a ladder bids against another", ladder, &detail));
            }
        }
        Ok(())
    }

    /// A builder goes by its real template. A relay goes by the going price.
    fn makes_next_block(&mut self, rung: &Rung, template: &[Tx]) -> bool {
        if !self.setup.is_relay {
            return template.iter().any(|tx| tx.txid() == rung.child().txid());
        }
        let price = self.node().going_price();
        self.verdicts(&rung.package())
            .flatten()
            .any(|verdict| pays_at_least(&verdict.accepted, price))
    }

    /// Checks that no ladder has passed a rung that would have done.
    pub(super) fn check_overpayment(&mut self) -> Result<(), Violation> {
        let span = &self.span;
        // Between two tips, the model cannot tell what an earlier pool would have taken.
        let tips = span.connected + span.disconnected;
        let is_clear = tips == 0 || tips == 1 && span.actions == 1;
        for at in 0..self.records.all.len() {
            let ladder = &self.records.all[at];
            let Some(mut climb) = ladder.climb else { continue };
            climb.allowed = climb.allowed.max(climb.highest_foreign.unwrap_or(0));
            climb.allowed = climb.allowed.saturating_add(span.connected as usize);
            let sufficed = |index: &usize| self.always_sufficed(ladder, *index);
            if is_clear
                && !ladder.is_gone()
                && !climb.is_start_unknown
                && let Some(index) = (climb.allowed..climb.highest).find(sufficed)
            {
                let detail = format!("it showed rung {}, where {index} would do", climb.highest);
                return Err(self.violation("a ladder overpays", ladder, &detail));
            }
            climb.allowed = climb.allowed.max(climb.highest);
            climb.is_start_unknown &= !ladder.is_certain() || ladder.is_vague;
            self.records.all[at].climb = Some(climb);
        }
        Ok(())
    }
}

impl Climb {
    /// Near its deadline, a ladder may go to the top.
    pub fn note_tip(&mut self, height: u32) {
        if height + LAST_BLOCKS >= self.deadline_height {
            self.allowed = usize::MAX;
        }
    }
}

impl Record {
    /// Remembers where it stands now that all is checked.
    pub(super) fn note_rest(&mut self, pool: &Pool) {
        let is_sure = self.presence == Presence::Saved;
        self.last_state = (is_sure && !self.has_lost_ancestor()).then(|| self.state(pool));
        let shown = self.shown(pool).filter(|_| is_sure);
        if let Some(climb) = &mut self.climb {
            climb.last_shown = shown.filter(|_| shown > climb.highest_foreign);
            climb.owed = climb.owed.max(climb.last_shown.unwrap_or(0));
        }
    }
}
