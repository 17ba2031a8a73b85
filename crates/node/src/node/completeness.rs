//! What a node does differently while its saved packages are [incomplete](Incomplete).

use ferro_saved::Saved;

use crate::{AbandonError, Incomplete, Node, Output, Reply, SavedReply, StoreId};

impl Node {
    /// Tells this data directory's saved packages from every other's.
    pub fn store_id(&self) -> StoreId {
        self.saved.store_id()
    }

    /// The mark of a store that may have lost saved packages.
    pub fn incomplete(&self) -> Option<Incomplete> {
        self.saved.incomplete()
    }

    pub(super) fn mark_complete(&mut self) {
        if self.saved.mark_complete() {
            tracing::info!("the saved packages are taken to be complete again");
            self.outputs.push_back(Output::MarkComplete);
        }
    }

    pub(super) fn handle_saved_loss(&mut self, keys: Vec<u64>, mark: Incomplete) {
        tracing::error!(?keys, "{mark}");
        let needs_start = self.group.is_some() || keys.iter().any(Saved::is_watchers);
        let lost = self.saved.write_again(&keys.into_iter().collect(), &self.chain);
        if needs_start {
            // The others have those records, and a member that starts after a loss is sent them all.
            self.outputs.push_back(Output::Restart);
        } else {
            self.saved.write_off(lost, mark);
            self.outputs.push_back(Output::EventsMissed);
        }
    }

    /// Turns a reply that denies a record into one that does not, if that record may have been lost.
    pub(super) fn without_denial(&self, output: Output) -> Output {
        match output {
            Output::Reply(
                id,
                Reply::PackageStatus(None)
                | Reply::Saved(SavedReply::Abandoned(Err(AbandonError::Unknown))),
            ) if let Some(mark) = self.incomplete() => Output::Reply(id, Reply::Incomplete(mark)),
            Output::Reply(id, Reply::PackageStatus(None)) if let Some(member) = self.left_out() => {
                Output::Reply(id, Reply::LeftOut(member))
            }
            other => other,
        }
    }
}
