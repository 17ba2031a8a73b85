//! What waits for a host's processor. The daemon's scheduler says what goes next, and the links of one class
//! of work take turns.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_node::{Input, Node};
use ferro_relay::scheduler::{Scheduler, Source, Turn, Work};
use ferro_wire::{Lane, LinkId, Message, Moment, Purpose};

use super::{Host, Surroundings};
use crate::engine::Process;
use crate::engine::event::{Event, Scheduled};
use crate::engine::links::USUAL;

/// Events whose time has come.
#[derive(Default)]
pub(super) struct Backlog {
    scheduler: Scheduler,
    calls: VecDeque<Scheduled>,
    links: [VecDeque<Waiter>; Work::ALL.len()],
}

enum Waiter {
    /// Its wire has the events, in the queue with this number.
    Link(LinkId, usize),
    Caller(Scheduled),
}

impl Backlog {
    /// The processor has nothing to do.
    pub(super) fn rest(&mut self, now: Moment) {
        self.scheduler.next(|_| false);
        self.scheduler.backlogs([false; _], now);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.calls.is_empty() && self.links.iter().all(VecDeque::is_empty)
    }
}

impl Host {
    /// Queues the events that are due, and deals with those that need no processor.
    pub(super) fn collect_events(&mut self, world: &mut Surroundings<'_>) {
        while self.queue.peek().is_some_and(|next| next.at <= self.now)
            && let Some(scheduled) = self.queue.pop()
        {
            match *scheduled.event {
                Event::Synced { .. } | Event::LogSynced { .. } | Event::Local { .. } => {
                    self.backlog.calls.push_back(scheduled);
                }
                Event::Connect { .. } => {
                    self.backlog.links[Work::Strangers as usize]
                        .push_back(Waiter::Caller(scheduled));
                }
                Event::Accepted { to, .. }
                | Event::Received { to, .. }
                | Event::Resume { to }
                | Event::Reset { to }
                    if self.wire(to).is_some() =>
                {
                    let queue = self.queue_for(to.link, &scheduled.event);
                    let due = &mut self.wire(to).expect("it was just there").due[queue];
                    due.push_back(scheduled);
                    if due.len() == 1 {
                        self.queue_link(to.link, queue);
                    }
                }
                _ => self.handle(*scheduled.event, scheduled.at, world),
            }
        }
    }

    /// Takes one input, if any waits. `timers` says when each class of the process's own work is due.
    pub(super) fn take_turn(
        &mut self,
        timers: [Moment; Work::ALL.len()],
        world: &mut Surroundings<'_>,
    ) {
        self.backlog.scheduler.favoured = self.node().and_then(Node::catches_up_by);
        self.backlog.scheduler.is_pulling = self.node().is_some_and(|node| node.strain().is_short);
        let (began, Backlog { scheduler, calls, links }) = (self.now, &mut self.backlog);
        let is_waiting = |(work, source): Turn| match source {
            Source::Calls => work == Work::Rescues && !calls.is_empty(),
            Source::Links => !links[work as usize].is_empty(),
            Source::Own => timers[work as usize] <= began,
        };
        let Some(turn @ (work, source)) = scheduler.next(is_waiting) else { return };
        if let Some(Process::Honest(node)) = &mut self.process {
            node.set_backlogs(scheduler.backlogs([false; _], began));
        }
        let waiter = match source {
            Source::Calls => calls.pop_front().map(Waiter::Caller),
            Source::Links => links[work as usize].pop_front(),
            Source::Own => None,
        };
        match waiter {
            Some(Waiter::Caller(scheduled)) => self.handle(*scheduled.event, scheduled.at, world),
            Some(Waiter::Link(link, queue)) => self.serve_link(link, queue, world),
            None => self.feed(Input::Work(work), world.atlas.costs.turn, world),
        }
        self.backlog.scheduler.charge(turn, self.now - began);
    }

    /// As in the transport, a satoshi buys a microsecond, and a second can be saved up.
    pub(super) fn credit(&mut self, link: LinkId, fee_sat: u64) {
        if let Some(wire) = self.links.wires.get_mut(&link) {
            wire.credit =
                (wire.credit + Duration::from_micros(fee_sat)).min(Duration::from_secs(1));
        }
    }

    fn serve_link(&mut self, link: LinkId, queue: usize, world: &mut Surroundings<'_>) {
        let (began, wire) = (self.now, self.links.wires.get_mut(&link));
        let Some(scheduled) = wire.and_then(|wire| wire.due[queue].pop_front()) else { return };
        self.handle(*scheduled.event, scheduled.at, world);
        let Some(wire) = self.links.wires.get_mut(&link) else { return };
        wire.credit = wire.credit.saturating_sub(self.now - began);
        let due = &mut wire.due[queue];
        if due.is_empty() { due.shrink_to_fit() } else { self.queue_link(link, queue) }
    }

    /// As in the transport, a proven link that has been greeted is read ahead.
    fn queue_for(&self, link: LinkId, event: &Event) -> usize {
        let Event::Received { frame, .. } = event else { return USUAL };
        match frame.content.as_ref().map_or(Lane::Usual, Message::lane) {
            Lane::Usual => USUAL,
            _ if !matches!(self.work_of(link), Work::Fresh | Work::Repair) => USUAL,
            Lane::Express => Work::Rescues as usize,
            _ if self.work_of(link) == Work::Repair => Work::Payments as usize,
            Lane::Tip | Lane::Bulk => Work::Tip as usize,
        }
    }

    fn queue_link(&mut self, link: LinkId, queue: usize) {
        let work = if queue == USUAL { self.work_of(link) as usize } else { queue };
        self.backlog.links[work].push_back(Waiter::Link(link, queue));
    }

    fn work_of(&self, link: LinkId) -> Work {
        let wire = &self.links.wires[&link];
        let peer = self.node().and_then(|node| node.peers().info(link)).map(|info| info.peer);
        let is_chosen = wire.is_outbound || peer.is_some_and(|peer| peer.is_builder);
        match peer.map(|peer| peer.purpose) {
            None if self.node().is_some_and(|node| node.is_group_link(link)) => Work::Rescues,
            _ if !is_chosen && wire.credit.is_zero() => Work::Strangers,
            Some(Purpose::Gossip) => Work::Fresh,
            Some(Purpose::Courier) if !wire.is_outbound => Work::Repair,
            _ => Work::Rescues,
        }
    }
}
