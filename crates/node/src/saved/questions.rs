//! Statuses that wait for the disk.

use ferro_chain::Txid;
use ferro_relay::Moment;

use super::disk::Store;
use super::status::LocalStatus;
use crate::CallId;

/// A client's question about a package.
#[derive(Clone, Copy)]
pub(crate) struct Question {
    pub(crate) id: CallId,
    pub(crate) txid: Txid,
    /// When it is answered at the latest, if it has had to wait before.
    pub(crate) until: Moment,
}

/// The questions about ladders whose climbs are being written, with the keys of their notes. The network is
/// shown a rung at once, but a client is not told of one that a kill could take back. Each has a client waiting.
#[derive(Default)]
pub(super) struct HeldQuestions(Vec<(u64, Question)>);

impl HeldQuestions {
    /// Keeps a question if `answer` cannot be given yet, and returns whether it has.
    pub(super) fn hold(
        &mut self,
        question: Question,
        answer: &LocalStatus,
        store: &Store,
        now: Moment,
    ) -> bool {
        let Some(key) = answer.note_key else { return false };
        let until = store.climb_wait(key, now).map_or(now, |it| it.min(question.until));
        self.0.extend((now < until).then_some((key, Question { until, ..question })));
        now < until
    }

    /// Takes those that are to be asked again.
    pub(super) fn release(&mut self, store: &Store, now: Moment) -> Vec<Question> {
        let is_over = |(key, it): &mut (u64, Question)| {
            it.until <= now || store.climb_wait(*key, now).is_none()
        };
        self.0.extract_if(.., is_over).map(|(_, question)| question).collect()
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        self.0.iter().map(|(_, it)| it.until).min().unwrap_or(Moment::NEVER)
    }
}
