//! A builder tells the couriers that have asked what its tip is, which builders it gossips with, and what its next block costs.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use ferro_pool::Pool;
use ferro_wire::courier::{BuilderSet, BuildersTip, CourierMessage, Report};
use ferro_wire::{LinkId, Moment};

use crate::{CloseReason, Outbox};

/// How often the pool is looked at while it changes.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Reports sent in each interval. So however many couriers ask, and however an attacker moves the
/// price, reporting costs a builder at most 2,000 small messages a second.
const REPORTS_PER_LOOK: usize = 200;
/// A small change of price waits this long to be reported.
const SMALL_CHANGE_DELAY: Duration = Duration::from_secs(2);
/// With thousands of subscribers it waits this long for each, so that a calm market does not keep the
/// builder sending at its limit.
const SMALL_CHANGE_DELAY_EACH: Duration = Duration::from_millis(1);

/// Sends a builder's [`Report`] to each subscriber: at once, after each block, and when it changes.
#[derive(Debug, Default)]
pub struct Reporter {
    /// The cap on courier links bounds it.
    subscribers: BTreeMap<LinkId, Subscriber>,
    /// Present while a round of reports is under way: the subscribers that it has yet to reach.
    rest: Option<Bound<LinkId>>,
    /// The report with which the last round began, and when. A block clears it.
    last_round: Option<(Report, Moment)>,
    /// The pool's count of changes when all subscribers were last known to be up to date.
    settled_changes: Option<u64>,
    next_look_at: Moment,
    /// The gossip links to other builders.
    fellows: BTreeMap<LinkId, BuilderSet>,
}

#[derive(Debug)]
struct Subscriber {
    /// What it was last told.
    tip: Option<BuildersTip>,
    fellows: Option<BuilderSet>,
}

impl Subscriber {
    fn tell(
        &mut self,
        link: LinkId,
        (tip, fellows): (BuildersTip, BuilderSet),
        report: Report,
        outbox: &mut Outbox,
    ) {
        if self.tip.replace(tip) != Some(tip) {
            outbox.send(link, CourierMessage::Tip(tip));
        }
        if self.fellows.replace(fellows) != Some(fellows) {
            outbox.send(link, CourierMessage::Fellows(fellows));
        }
        outbox.send(link, CourierMessage::Prices(report));
    }
}

impl Reporter {
    /// A courier asks for reports. `state` is absent while the builder is not ready.
    pub fn subscribe(
        &mut self,
        link: LinkId,
        state: Option<(&Pool, BuildersTip)>,
        outbox: &mut Outbox,
    ) {
        if self.subscribers.contains_key(&link) {
            return outbox.close(link, CloseReason::Misbehaved("it asked for prices twice"));
        }
        let mut subscriber = Subscriber { tip: None, fellows: None };
        if let Some((pool, tip)) = state {
            // The newcomer is told what the others were, so that one comparison serves for all.
            let report = self.last_round.map_or_else(|| Report::of(pool), |(report, _)| report);
            subscriber.tell(link, (tip, self.fellows()), report, outbox);
        } else {
            self.handle_block();
        }
        self.subscribers.insert(link, subscriber);
    }

    /// A gossip link to another builder is up.
    pub fn handle_fellow_up(&mut self, link: LinkId, bit: BuilderSet) {
        self.fellows.insert(link, bit);
        self.handle_block();
    }

    /// A link is gone, whether or not it was a subscriber's or a fellow's.
    pub fn handle_peer_down(&mut self, link: LinkId) {
        self.subscribers.remove(&link);
        if self.fellows.remove(&link).is_some() {
            self.handle_block();
        }
        if self.subscribers.is_empty() {
            *self = Self { fellows: std::mem::take(&mut self.fellows), ..Self::default() };
        }
    }

    /// The tip has moved. Couriers of older nodes let old reports lapse, so all need a new one.
    pub fn handle_block(&mut self) {
        (self.last_round, self.settled_changes) = (None, None);
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self, pool: &Pool) -> Moment {
        let is_idle = self.subscribers.is_empty()
            || self.settled_changes == Some(pool.totals().stats.changes);
        if is_idle { Moment::NEVER } else { self.next_look_at }
    }

    /// Sends the reports that are due.
    pub fn handle_timeout(
        &mut self,
        pool: &Pool,
        tip: BuildersTip,
        outbox: &mut Outbox,
        now: Moment,
    ) {
        if now < self.poll_timeout(pool) {
            return;
        }
        self.next_look_at = now + LOOK_INTERVAL;
        let report = Report::of(pool);
        if self.rest.is_none() {
            let delay =
                SMALL_CHANGE_DELAY.max(SMALL_CHANGE_DELAY_EACH * self.subscribers.len() as u32);
            match self.last_round {
                Some((sent, _)) if sent == report => {
                    self.settled_changes = Some(pool.totals().stats.changes);
                    return;
                }
                Some((sent, at)) if report.is_near(sent) && now - at < delay => return,
                _ => self.last_round = Some((report, now)),
            }
        }
        let start = self.rest.take().unwrap_or(Bound::Unbounded);
        let fellows = self.fellows();
        let mut links = self.subscribers.range_mut((start, Bound::Unbounded));
        let report = self.last_round.map_or(report, |(report, _)| report);
        for (link, subscriber) in links.by_ref().take(REPORTS_PER_LOOK) {
            subscriber.tell(*link, (tip, fellows), report, outbox);
        }
        self.rest = links.next().map(|(link, _)| Bound::Included(*link));
    }

    fn fellows(&self) -> BuilderSet {
        self.fellows.values().fold(0, |set, bit| set | bit)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_chain::{AcceptAllVerifier, ChainView, MemoryView};
    use ferro_pool::{Limits, Options};
    use ferro_wire::Message;

    use super::*;
    use crate::LinkAction;

    /// Runs the reporter until it rests, and returns each report with its link and its time.
    fn run(
        reporter: &mut Reporter,
        pool: &Pool,
        now: &mut Moment,
    ) -> Vec<(LinkId, Report, Moment)> {
        let (mut outbox, mut sent) = (Outbox::default(), Vec::new());
        while reporter.poll_timeout(pool) != Moment::NEVER {
            *now = reporter.poll_timeout(pool).max(*now);
            reporter.handle_timeout(pool, MemoryView::new().tip().into(), &mut outbox, *now);
            while let Some(action) = outbox.poll() {
                let LinkAction::Send { link, message } = action else { panic!("{action:?}") };
                let mut bytes = Vec::new();
                message.encode(&mut bytes);
                match Message::decode(&bytes) {
                    Ok(Message::Courier(CourierMessage::Prices(report))) => {
                        sent.push((link, report, *now))
                    }
                    Ok(Message::Courier(CourierMessage::Tip(_) | CourierMessage::Fellows(_))) => {}
                    _ => panic!("{message:?}"),
                }
            }
        }
        sent
    }

    #[test]
    fn every_subscriber_hears_of_each_change_and_each_block_at_a_bounded_pace() {
        let limits = Limits { block_vbytes: 1_000, ..Limits::default() };
        let mut pool = Pool::new(limits, Arc::new(AcceptAllVerifier), 1);
        let (mut reporter, mut now) = (Reporter::default(), Moment::START);
        let links: Vec<_> = (0..4_100).map(LinkId).collect();
        links.iter().for_each(|&link| reporter.subscribe(link, None, &mut Outbox::default()));
        run(&mut reporter, &pool, &mut now);

        let tx = TxBuilder::new([Utxo::genesis(0)]).pad(3_000).fee_sat(30_000).build();
        pool.submit(&[tx], &MemoryView::new(), Options::default()).unwrap();
        for _ in 0..2 {
            let sent = run(&mut reporter, &pool, &mut now);
            assert!(sent.iter().map(|it| it.0).eq(links.iter().copied()));
            assert!(sent.iter().all(|it| it.1 == Report::of(&pool)));
            assert_eq!(sent[4_099].2 - sent[0].2, Duration::from_secs(2));
            reporter.handle_block();
        }
    }
}
