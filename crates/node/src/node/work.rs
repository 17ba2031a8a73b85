//! The node's own work, by the classes between which a [`Scheduler`](ferro_relay::scheduler::Scheduler) chooses.

use std::time::Duration;

use ferro_delivery::Delivery;
use ferro_relay::gossip::Gossip;
use ferro_relay::scheduler::Work;
use ferro_saved::Saved;
use ferro_wire::Moment;

use crate::Node;

/// While the node is awake, its chain and its records get a slice this often, whether or not they ask.
const TIP_REVIEW: Duration = Duration::from_millis(100);

impl Node {
    /// When each class of work next wants an [`Input::Work`](crate::Input::Work), in their order.
    pub fn poll_work(&self) -> [Moment; Work::ALL.len()] {
        let is_in_step = !self.chain.is_between_tips();
        Work::ALL.map(|work| {
            let judging_at = match work {
                _ if !is_in_step => Moment::NEVER,
                Work::Tip => self.saved.poll_timeout(self.tends_records(), self.agreed_height),
                _ => self.intake.poll_work(work).min(self.poll_fork(work)),
            };
            judging_at.min(match work {
                Work::Rescues => (self.peers.poll_timeout())
                    .min(self.delivery.poll_timeout())
                    .min(self.poll_group_timeout())
                    .min(self.poll_heartbeat_timeout())
                    .min(self.poll_pulse_timeout()),
                Work::Tip if self.clock.now >= self.tip_reviewed + TIP_REVIEW => Moment::START,
                Work::Tip => self.poll_chain_timeout().min(self.poll_move_timeout()),
                Work::Fresh => self.poll_pool_timeout(),
                Work::Repair => self.gossip.poll_repair(),
                Work::Payments => self.delivery.poll_patient(),
                Work::Questions | Work::Strangers => Moment::NEVER,
            })
        })
    }

    /// When the node next wants an [`Input::Timer`](crate::Input::Timer). A moment that has passed means that
    /// it has work left, and is only giving other inputs a turn.
    pub fn poll_timeout(&self) -> Moment {
        self.poll_work().into_iter().fold(Moment::NEVER, Moment::min)
    }

    /// Does one slice of each class that is chosen.
    pub(super) fn work(&mut self, is_chosen: impl Fn(Work) -> bool) {
        if is_chosen(Work::Rescues) {
            self.handle_peers_timeout();
        }
        if is_chosen(Work::Tip) {
            self.tip_reviewed = self.clock.now;
            self.handle_chain_timeout();
            self.advance_move();
            self.publish_pool_changes();
        }
        let is_in_step = !self.chain.is_between_tips();
        for work in Work::ALL.into_iter().filter(|work| is_in_step && is_chosen(*work)) {
            self.judge_arrivals(work);
            self.publish_pool_changes();
        }
        if is_chosen(Work::Payments) {
            self.drive_delivery(Delivery::send_patient);
        }
        if is_chosen(Work::Fresh) {
            self.handle_pool_timeout();
        }
        if is_chosen(Work::Repair) && self.gossip.poll_repair() <= self.clock.now {
            self.drive_gossip(Gossip::repair);
        }
        if is_chosen(Work::Tip) && is_in_step {
            self.advance_watching();
            self.drive_saved(Saved::handle_timeout);
            self.carry_while_starting();
        }
        if is_chosen(Work::Rescues) {
            self.handle_delivery_timeout();
            self.handle_heartbeat_timeout();
        }
    }
}
