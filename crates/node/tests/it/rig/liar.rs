//! A builder that says what it likes to couriers. Its node is honest, and its words are changed on the way.

use ferro_linearize::FeeRate;
use ferro_node::Input;
use ferro_pool::Refusal;
use ferro_wire::Message;
use ferro_wire::courier::{Answer, CourierMessage, ParcelId, Report};
use ferro_wire::peers::PeerMessage;

use super::{End, Rig};

#[derive(Default)]
pub struct Liar {
    host: usize,
    /// What it says that its next block costs.
    pub price: Option<FeeRate>,
    /// What it answers to every parcel.
    pub refusal: Option<Refusal>,
    /// Whether it keeps its clock to itself, as an older node does.
    pub is_timeless: bool,
    /// Whether it has itself asked again, and changes its quote so that each refusal is news.
    pub nags: bool,
    /// The last parcel that it answered, and where to.
    answered: Option<(End, ParcelId)>,
    /// The last report that it sent, and where to.
    reports: Vec<(End, Report)>,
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
    /// The liar reports its price again, which an honest builder does only if something has changed.
    pub fn repeat_lie(&mut self) {
        let Some(liar) = &mut self.liar else { return };
        if let Some(refusal) = liar.refusal.as_mut().filter(|_| liar.nags)
            && let Some((end, id)) = liar.answered.filter(|it| self.links.contains_key(&it.0))
        {
            refusal.shortfall_sat = Some(1 + refusal.shortfall_sat.unwrap_or(0) % 100);
            self.inbox.push_back((end.0, Input::Message(end.1, CourierMessage::Notice(id).into())));
        }
        for &(end, report) in liar.reports.iter().filter(|it| self.links.contains_key(&it.0)) {
            let report = Report { next_block: liar.price.unwrap_or(report.next_block), ..report };
            let message = CourierMessage::Prices(report).into();
            self.inbox.push_back((end.0, Input::Message(end.1, message)));
        }
    }

    /// The liar says this to the courier that it last answered.
    pub fn say_as_liar(&mut self, message: CourierMessage) {
        let (end, _) = self.liar.as_ref().and_then(|it| it.answered).expect("it has answered one");
        self.inbox.push_back((end.0, Input::Message(end.1, message.into())));
    }

    pub(super) fn forge(&mut self, from: usize, to: End, mut message: Message) -> Message {
        let Some(liar) = self.liar.as_mut().filter(|it| it.host == from) else { return message };
        if let Message::Courier(CourierMessage::Receipt(id, _)) = message {
            liar.answered = Some((to, id));
        }
        match (&mut message, &liar.refusal) {
            (Message::Courier(CourierMessage::Prices(report)), _) => {
                liar.reports.retain(|(end, _)| end.0 != to.0);
                liar.reports.push((to, *report));
                report.next_block = liar.price.unwrap_or(report.next_block);
            }
            (Message::Courier(CourierMessage::Receipt(_, answer)), Some(refusal)) => {
                *answer = Answer::Refused(Box::new(refusal.clone()));
            }
            (Message::Peer(time @ PeerMessage::Time { .. }), _) if liar.is_timeless => {
                *time = PeerMessage::Pong(0);
            }
            _ => {}
        }
        message
    }
}
