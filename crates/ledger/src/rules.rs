//! What later facts do to a call (`docs/spec.md` §4).
//!
//! - A firing wakes it, and a disarming ends it if it still sleeps.
//! - An abandonment ends the part that has its txid.
//! - A repeat takes its place. An arming takes no submission's place.
//! - A submission supersedes a part by the three conditions, and what it does not beat goes on. To end a call that
//!   sleeps, it must also spend what is at stake.
//! - A repeat is no new wish, and supersedes nothing. Its first call has done that.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::sync::Arc;

use ferro_chain::{OutPoint, Tx, Txid};

use crate::fact::{Arming, Fact, Origin, Save, Stamp, Subject, What};
use crate::facts::Facts;
use crate::part::{Part, coins};

/// What is left of one call.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// It has ended if there are none.
    pub parts: BTreeSet<Part>,
    /// Whether it is armed, and has neither fired nor ended.
    pub is_asleep: bool,
    /// The transactions that a bump has ended, each with the stamp of that bump.
    pub beaten: BTreeSet<(Txid, Stamp)>,
}

/// Replays the later facts over a call. Nothing is left of one that saves nothing.
pub fn standing(call: &Fact, facts: &Facts) -> Standing {
    standing_at(Stamp(u64::MAX), call, facts)
}

fn standing_at(stamp: Stamp, call: &Fact, facts: &Facts) -> Standing {
    let Some(save) = call.save() else { return Standing::default() };
    let (mut parts, mut beaten) = (BTreeSet::from([save.whole.clone()]), BTreeSet::new());
    let mut asleep = save.arming();
    for fact in facts.kin(call).into_iter().filter(|fact| ***fact > *call && fact.stamp <= stamp) {
        match &fact.what {
            What::Fire(armed_at) if *armed_at == call.stamp => asleep = None,
            What::Disarm(funding) if asleep.is_some_and(|it| it.funding == Some(*funding)) => {
                parts.clear()
            }
            What::Abandon(txid) => parts.retain(|part| !part.has(*txid)),
            What::Save(later) if later.account != save.account => {}
            What::Save(later) if takes_the_place(later, save) && parts.remove(&later.whole) => {}
            What::Save(bump) if bump.origin == Origin::Submission => {
                let value_sat = |coin: &OutPoint| bump.value_sat(coin).or(save.value_sat(coin));
                let is_ended = |part: &Part| {
                    bump.whole.supersedes(part, value_sat)
                        && asleep.is_none_or(|arming| spends_the_stake(bump, part, arming))
                        && first_stamp(fact, facts) == fact.stamp
                };
                for part in Vec::from_iter(parts.extract_if(.., is_ended)) {
                    let lost = part.txs().filter(|tx| bump.whole.covers(tx)).map(Tx::txid);
                    let lost = lost.filter(|txid| !bump.whole.has_member(*txid));
                    beaten.extend(lost.map(|txid| (txid, fact.stamp)));
                    parts.extend(part.left_by(&bump.whole));
                }
            }
            What::Save(_) | What::Fire(_) | What::Disarm(_) => {}
        }
    }
    Standing { is_asleep: asleep.is_some() && !parts.is_empty(), parts, beaten }
}

/// The members and ancestors that a call must not offer: a later bump has left each in no call, and none has saved
/// it since.
pub fn withheld(call: &Fact, facts: &Facts) -> BTreeSet<Txid> {
    let Some(save) = call.save() else { return BTreeSet::new() };
    let since = first_stamp(call, facts);
    let is_withheld = |txid: &Txid| {
        let mut holders = facts.about([Subject::Tx(*txid)]);
        holders.retain(|it| it.save().is_some_and(|it| it.account == save.account));
        let keeps = |holder: &Fact, beaten_at: Stamp| match holder.save() {
            Some(it) if holder.stamp > beaten_at => {
                it.origin == Origin::Submission && it.whole.has_member(*txid)
            }
            _ => standing_at(beaten_at, holder, facts).parts.iter().any(|part| part.has(*txid)),
        };
        let mut beaten = holders.iter().flat_map(|holder| standing(holder, facts).beaten);
        beaten.any(|(lost, at)| {
            lost == *txid && at > since && !holders.iter().any(|it| keeps(it, at))
        })
    };
    save.whole.members().iter().chain(&save.ancestors).map(Tx::txid).filter(is_withheld).collect()
}

/// That of the first call which has asked for the same in the same way, with no removal since.
pub(crate) fn first_stamp(call: &Fact, facts: &Facts) -> Stamp {
    let likeness = |fact: &Fact| fact.save().map(|it| (it.account, discriminant(&it.origin)));
    let is_copy = |fact: &&Arc<Fact>| {
        likeness(fact) == likeness(call)
            && fact.save().map(|it| &it.whole) == call.save().map(|it| &it.whole)
    };
    let earlier = facts.kin(call).into_iter().rev().skip_while(|fact| ***fact >= *call);
    let copies = earlier.take_while(|fact| !fact.is_removal()).filter(is_copy);
    copies.last().map_or(call.stamp, |first| first.stamp)
}

fn takes_the_place(repeat: &Save, save: &Save) -> bool {
    match repeat.origin {
        Origin::Submission => true,
        Origin::Arming(_) => save.arming().is_some(),
        Origin::Remainder => false,
    }
}

/// A payment from the fee coin is only a rival, so a bump must spend from each parent that was missing. If none was,
/// any coin may be the one at stake.
fn spends_the_stake(bump: &Save, part: &Part, arming: &Arming) -> bool {
    let (spent, cheapest) = (coins(bump.with_ancestors()), part.cheapest());
    if arming.awaited.is_empty() {
        let is_own = |coin: &OutPoint| cheapest.iter().any(|tx| tx.txid() == coin.txid);
        return coins(cheapest.iter().copied()).difference(&spent).all(is_own);
    }
    let contested =
        BTreeSet::from_iter(coins(part.txs()).intersection(&spent).map(|coin| coin.txid));
    arming.awaited.is_subset(&contested)
}
