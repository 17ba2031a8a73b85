//! Which saved packages would not make the next block.

use crate::{AtRisk, CallId, Hazard, Node, Reply, RiskQuery, RiskStats, SavedReply};

impl Node {
    /// How many are at risk, and the worst of them: of one account, or else of all.
    pub fn risk_stats(&self, viewer: Option<crate::Submitter>) -> RiskStats {
        self.saved.risk_stats(self.saving_price(), viewer)
    }

    pub(super) fn handle_risks(&mut self, id: CallId, query: RiskQuery) {
        let reply = match self.drive_saved(|saved, cx| saved.at_risk(query, cx)) {
            Ok(mut page) => {
                page.records.iter_mut().for_each(|record| self.add_builders_quote(record));
                page.may_be_stale |= self.freshness().is_stale;
                Reply::AtRisk(Box::new(page))
            }
            Err(error) => Reply::Saved(SavedReply::StorageFailed(error)),
        };
        self.reply(id, reply);
    }

    /// The builders may have a rival that this pool lacks. The middle quote counts, so that one of them cannot set it.
    fn add_builders_quote(&self, record: &mut AtRisk) {
        let parcel = record.parcel.filter(|_| record.warning.hazard == Hazard::Rival);
        let refusals = parcel.into_iter().flat_map(|id| self.delivery.refusals(id, self.clock.now));
        let mut quotes = Vec::from_iter(refusals.filter_map(|said| said.refusal.shortfall_sat));
        quotes.sort_unstable();
        record.shortfall_sat = record.shortfall_sat.max(quotes.get(quotes.len() / 2).copied());
    }
}
