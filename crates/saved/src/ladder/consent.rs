//! How far a group lets one member raise a ladder.
//!
//! A rung that any member shows is the group's for good, so a group would pay the highest bid of all its pools. But
//! a pool may be late for a block or for gossip, or keep what the builders have dropped. So only the leader's pool or a
//! builder's is a reason to climb. Any other member asks only for what blocks, builders and the deadline call for.
//! Without a leader it shows more only for its deadline, or [for a rival](super::leaderless).

use std::time::Duration;

use ferro_wire::courier::Priority;

use super::choice::review;
use super::climb::Climb;
use super::payments::Plea;
use super::prospects::Contender;
use crate::catalog::Entry;
use crate::chain_status::Outlook;
use crate::context::Context;
use crate::log::Log;
use crate::record::Record;

/// How long a deadline waits for the leader, whose log may have just ended the ladder or put that deadline off.
const LEADERS_TIME: Duration = Duration::from_secs(2);

/// What a member may do about the rung that its own pool has chosen.
pub(crate) struct Consent {
    pub to_show: usize,
    /// A higher rung, which the leader is to log first.
    pub to_ask: Option<u8>,
}

impl Consent {
    pub fn of(
        (entry, record, outlook): (&Entry, &Record, &Outlook),
        climb: &mut Climb,
        (chosen, is_pressing): (usize, bool),
        log: &dyn Log,
        cx: &Context<'_>,
    ) -> Self {
        let mut highest = climb.known(record, outlook, cx).max(entry.logged_rung.into());
        let has_leader = log.leader().is_some();
        // A call can come from a wallet that has seen a block which this member has not even heard of. So a ladder that
        // has yet to climb waits until a builder has named no higher tip.
        let has_tip = !log.lacks_block()
            && (climb.least() > 0
                || climb.progress.base != 0 && cx.reached_height() == cx.tip_height());
        let wanted = if is_pressing || has_tip && (log.is_leading() || cx.is_builder) {
            chosen
        } else {
            outlook.choices().find(|rung| *rung >= climb.least()).unwrap_or(chosen).min(chosen)
        };
        // Gossip can bring an armed ladder's parent ahead of the entry that has both that and a bump.
        let is_follower =
            has_leader && !log.is_leading() && (entry.serial.is_logged() || entry.was_armed);
        climb.pressed_since = is_pressing.then(|| climb.pressed_since.unwrap_or(cx.clock.now));
        if climb.pressed_since.is_some_and(|at| !is_follower || at + LEADERS_TIME <= cx.clock.now) {
            highest = wanted;
        } else if let Some(quoted) = climb.quoted.take().filter(|_| !has_leader) {
            highest = highest.max(quoted.into());
        } else if let Some(opening) = climb.opening.filter(|_| has_tip && !has_leader) {
            // A rescue needs no leader, and a ladder's first rung is no climb.
            return Self { to_show: chosen.min(highest.max(opening.into())), to_ask: None };
        }
        // The ending of a ladder from before the group may be at a member that has yet to hand it in.
        let can_ask = has_leader
            && !log.lacks_block()
            && log.is_caught_up()
            && (entry.is_of_group || log.is_complete())
            && entry.serial.is_logged();
        let to_ask = (can_ask && wanted > highest).then_some(wanted as u8);
        Self { to_show: chosen.min(highest), to_ask }
    }
}

/// What a member would ask for, if it gave in to the builders' `plea`. That leaves its ladder as it is.
pub(crate) fn ask_for_plea(
    plea: &Plea,
    (entry, ladder, mut climb): (&Entry, &Contender<'_>, Climb),
    cx: &mut Context<'_>,
) -> Option<Plea> {
    cx.log.as_deref()?.leader()?;
    climb.note_request(plea.rung, false);
    let wish = (review(ladder, &mut climb, cx).rung, false);
    let ladder = (entry, ladder.record, ladder.outlook);
    let rung = Consent::of(ladder, &mut climb, wish, cx.log.as_deref()?, cx).to_ask?;
    Some(Plea { rung, rivals: plea.rivals.clone() })
}

/// Where a parked ladder may start before any builder has refused it. A relay's pool may have a rival that the builders
/// have dropped, so that only says which rung pays their price.
pub(crate) fn opening_rung(record: &Record, chosen: usize, cx: &Context<'_>) -> u8 {
    let price = Priority::from(cx.going_price);
    let paying = record.rungs().iter().position(|rung| rung.priority >= price);
    paying.filter(|_| !cx.is_builder).unwrap_or(chosen) as u8
}
