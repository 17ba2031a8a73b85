//! A builder that says what it likes. Its node is honest, and its words are changed on the way.

use std::sync::Arc;

use ferro_linearize::FeeRate;
use ferro_node::Input;
use ferro_pool::Refusal;
use ferro_wire::Message;
use ferro_wire::courier::{Answer, CourierMessage, ParcelId};
use ferro_wire::heartbeat::{Heartbeat, HeartbeatMessage};

use super::{End, Rig, builder_key};

#[derive(Default)]
pub struct Liar {
    host: usize,
    /// What it says that its next block costs.
    pub price: Option<FeeRate>,
    /// What it answers to every parcel.
    pub refusal: Option<Refusal>,
    /// Whether it has itself asked again, and changes its quote so that each refusal is news.
    pub nags: bool,
    /// The last parcel that it answered, and where to.
    answered: Option<(End, ParcelId)>,
    /// The last heartbeat that it sent, and where to.
    reports: Vec<(End, Arc<Heartbeat>)>,
}

impl Liar {
    /// It tells the truth until it is given a price or a refusal.
    pub fn new(host: usize) -> Self {
        Self { host, ..Self::default() }
    }

    /// A host that starts again gives the names of its links to others.
    pub(super) fn forget(&mut self, host: usize) {
        self.answered.take_if(|(end, _)| end.0 == host);
        self.reports.retain(|(end, _)| end.0 != host);
    }
}

impl Rig {
    /// The liar reports its price again, which an honest builder does only every few seconds.
    pub fn repeat_lie(&mut self) {
        let Some(liar) = &mut self.liar else { return };
        if let Some(refusal) = liar.refusal.as_mut().filter(|_| liar.nags)
            && let Some((end, id)) =
                liar.answered.filter(|answered| self.links.contains_key(&answered.0))
        {
            refusal.shortfall_sat = Some(1 + refusal.shortfall_sat.unwrap_or(0) % 100);
            self.inbox.push_back((end.0, Input::Message(end.1, CourierMessage::Notice(id).into())));
        }
        let from = liar.host;
        for (end, heartbeat) in liar.reports.clone() {
            if self.links.contains_key(&end) {
                let message = self.forge(from, end, HeartbeatMessage::Beat(heartbeat).into());
                self.inbox.push_back((end.0, Input::Message(end.1, message)));
            }
        }
    }

    pub(super) fn forge(&mut self, from: usize, to: End, mut message: Message) -> Message {
        let Some(liar) = self.liar.as_mut().filter(|liar| liar.host == from) else {
            return message;
        };
        if let Message::Courier(CourierMessage::Receipt(id, _)) = message {
            liar.answered = Some((to, id));
        }
        match (&mut message, &liar.refusal) {
            (
                Message::Heartbeat(
                    HeartbeatMessage::Beat(heartbeat) | HeartbeatMessage::Answer(heartbeat, _),
                ),
                _,
            ) if usize::from(heartbeat.builder) == from => {
                liar.reports.retain(|(end, _)| end.0 != to.0);
                liar.reports.push((to, heartbeat.clone()));
                if let Some(price) = liar.price {
                    let (key, mut status) =
                        (builder_key(from, &self.hosts[from].settings.params), heartbeat.status);
                    status.report.next_block = price;
                    *heartbeat =
                        Arc::new(Heartbeat::new(&key, heartbeat.stamp, status, heartbeat.root));
                }
            }
            (Message::Courier(CourierMessage::Receipt(_, answer)), Some(refusal)) => {
                *answer = Answer::Refused(Box::new(refusal.clone()));
            }
            _ => {}
        }
        message
    }
}
