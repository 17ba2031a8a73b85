//! Whether a routed arming has been overtaken by a submission or an abandonment.
//!
//! Those wait in a line of their own. So this is asked when the arming is judged, and counts the calls in that line.

use ferro_pool::blockers::Subject;

use super::armed::Armed;
use crate::calls::Calls;
use crate::catalog::Entry;
use crate::records::Records;

/// Whether a call of its account that is not among the entries up to `after` names its transactions or spends their coins.
pub(super) fn is_overtaken(armed: &Armed, after: u64, calls: &Calls, records: &Records) -> bool {
    let catalog = &records.catalog;
    if after >= records.highest_index() && calls.is_idle() {
        return false;
    }
    let Ok(arming) = armed.open() else { return false };
    let is_unknown = |entry: &Entry| {
        let is_call = !entry.was_armed && (entry.is_of_group || !catalog.is_of_member());
        let is_own = entry.submitter == armed.owner && catalog.is_committed(entry);
        is_call && is_own && entry.index() > after
    };
    let subjects = armed.txids.iter().copied().map(Subject::Tx);
    let mut kin =
        subjects.chain(arming.coins().map(Subject::Coin)).flat_map(|it| catalog.candidates(it));
    kin.any(|(_, entry)| is_unknown(entry))
        || calls.has_wallets_call_on(armed.owner, arming.all_txs())
}
