//! What a merge changes in an arming itself, whichever store has it.
//!
//! A close is [held](crate::watch) if the other store has a call that its own had not seen, and that may have revoked
//! it. A justice that has fired counts as awake since its arming, because a firing is no call: nothing says whether the
//! other store's disarming came before it.

use super::history::{Call, Kind, Mention, Subject};
use super::{Contested, Merge, MergePlan, Side};

/// A store, and its mentions of one subject.
type View<'a> = (&'a Side, &'a [Mention]);

impl Merge {
    pub(super) fn amend(&self, plan: &mut MergePlan) {
        // The backup's own disarmings may move too.
        let firings = self.backup.history.calls.iter().filter(|it| it.outlasts_disarming());
        plan.awake[1].extend(firings.filter_map(Call::key));
        // A node that has only restored this store's earlier backup is that store still, and goes by stamps.
        let has_served = self.node.unseen().next().is_some();
        for (ours, theirs) in self.node.history.beside(&self.backup.history) {
            if has_served {
                plan.awake[0].extend(
                    firings_beside_disarmings((&self.node, ours), (&self.backup, theirs))
                        .filter_map(Call::key),
                );
            }
            let views = [(&self.node, ours), (&self.backup, theirs)];
            for (place, (own, other)) in views.into_iter().zip(views.into_iter().rev()).enumerate()
            {
                for (mention, doubt) in doubted(own, other) {
                    let (close, is_backups) = (own.0.history.call(mention), place == 1);
                    // One that has fired may never have left its store, and no close without a slot joins a slot's.
                    let yields = doubt.is_wanted_close()
                        && !doubt.has_fired
                        && (close.has_fired || close.slot.is_none() && doubt.slot.is_some());
                    if is_backups && yields {
                        plan.leave_out(close);
                    } else if close.has_fired || !is_backups && close.stamp > self.begun_at {
                        continue;
                    }
                    plan.held[place].extend(close.key());
                    // A store that had seen the close has ended it.
                    let is_open =
                        own.0.is_shared[mention.place()] || own.0.is_unseen(mention.place());
                    let named = [close, doubt].into_iter().filter(|it| is_open && it.is_wanted());
                    let txids = named.filter_map(Call::key).map(|(_, txid)| txid);
                    plan.disputes.extend(txids.map(|txid| Contested::new(close.owner, txid)));
                }
            }
        }
    }
}

fn calls<'a>((side, mentions): View<'a>) -> impl Iterator<Item = (&'a Mention, &'a Call)> {
    mentions.iter().map(move |mention| (mention, side.history.call(mention)))
}

fn firings_beside_disarmings<'a>(own: View<'a>, other: View<'a>) -> impl Iterator<Item = &'a Call> {
    let is_disarmed = matches!(own.1[0].subject, Subject::Channel(_))
        && calls(other).any(|(_, call)| call.kind == Kind::Ending);
    calls(own).map(|(_, call)| call).filter(move |it| is_disarmed && it.outlasts_disarming())
}

/// Each close of one store that may have been revoked, with a call of the other that says so.
fn doubted<'a>(own: View<'a>, other: View<'a>) -> Vec<(&'a Mention, &'a Call)> {
    // What names a funding that it does not spend is a claim on that channel, and no state of it.
    let may_be_state = |it: &Call| it.slot.is_some() || it.is_state || !it.has_funding;
    let is_coin = matches!(own.1[0].subject, Subject::Coin(_));
    // One that was armed before its funding existed looks like a justice, until some call names that coin, or
    // arms a timed spend of it, which one store would have refused.
    let is_funding = own.1.iter().chain(other.1).any(|mention| mention.is_funding);
    let is_timed = |(_, it): (_, &Call)| it.is_wanted_close() && !it.has_fired && !it.has_funding;
    let is_contested = is_coin && calls(own).chain(calls(other)).any(is_timed);
    let is_at_stake = |(mention, call): &(&Mention, &Call)| {
        let is_fee_coin = is_coin && call.is_state && !mention.is_funding;
        let is_close = call.kind == Kind::Close
            || call.kind == Kind::Guard && (is_funding || is_contested && call.may_be_early);
        is_close && may_be_state(call) && !is_fee_coin
    };
    let closes = Vec::from_iter(calls(own).filter(is_at_stake).filter(|(_, it)| it.is_wanted()));
    if closes.is_empty() {
        return Vec::new();
    }
    let unseen = calls(other).filter(|(mention, _)| other.0.is_unseen(mention.place()));
    let unseen = Vec::from_iter(unseen.filter(|it| !it.1.is_armed() || is_at_stake(it)));
    // Slots without a funding are apart by their wallet's word, and very many may share a fee coin.
    let is_apart = |it: &Call| is_coin && it.slot.is_some() && !it.is_state;
    let beside_apart = Vec::from_iter(unseen.iter().copied().filter(|(_, it)| !is_apart(it)));
    let wanted_there = other.0.wanted(other.1);
    let doubt_of = |(mention, close): (&'a Mention, &Call)| {
        let is_wanted_there = wanted_there.contains(&close.name);
        let revokes = |(theirs, call): &&(&Mention, &Call)| match () {
            _ if call.owner != close.owner => false,
            _ if !is_coin => {
                let ends = call.kind == Kind::Ending || call.name == close.name;
                ends && !call.is_wanted() && !is_wanted_there
            }
            _ if call.kind == Kind::Ending => !close.has_funding && !is_wanted_there,
            _ if theirs.spender == mention.spender => false,
            // Their sequences decide.
            _ if close.slot.is_some() && call.slot == close.slot => false,
            _ if mention.is_funding || theirs.is_funding => true,
            _ if call.is_armed() => call.is_wanted(),
            _ => call.is_wanted() && !is_wanted_there,
        };
        let candidates = if is_apart(close) { &beside_apart } else { &unseen };
        // One that has yet to fire says most.
        let found = candidates.iter().filter(revokes).map(|(_, call)| *call);
        Some((mention, found.min_by_key(|it| !it.is_wanted_close() || it.has_fired)?))
    };
    closes.into_iter().filter_map(doubt_of).collect()
}
