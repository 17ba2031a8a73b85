//! A builder whose network is narrow takes offers from only a few fellows, and those give it all of theirs.
//!
//! So each name comes four times and not ten, and payments come in a few large messages.

use std::time::Duration;

use ferro_wire::gossip::feed::{FeedMessage, Reliance};
use ferro_wire::{LinkId, Moment};

use super::context::{Common, Context};
use super::neighbour::Neighbour;

/// It relies on so many of the nearest, since a short round trip needs only a small window.
const NEAREST: usize = 3;
/// Those may be hostile, so it also relies on each of the others in turn, for this long.
const TURN: Duration = Duration::from_secs(4);

/// Tells the fellows what has changed.
pub(super) fn review(
    round_trip: impl Fn(LinkId) -> Option<Duration>,
    common: &mut Common,
    cx: &mut Context<'_>,
) {
    let chosen = cx.strain.narrow_bytes.and_then(|_| choose(round_trip, common, cx.clock.now));
    for (link, neighbour) in &mut common.neighbours {
        let reliance = match &chosen {
            None => Reliance::Partly,
            Some(chosen) if chosen.contains(link) => Reliance::Wholly,
            Some(_) => Reliance::NotAtAll,
        };
        if let Some(told) = neighbour.our_reliance.as_mut().filter(|told| **told != reliance) {
            *told = reliance;
            cx.outbox.send(*link, FeedMessage::Rely(reliance));
        }
    }
}

/// The links that are asked for no pages. Each would list all that the few are about to bring.
pub(super) fn spared(common: &Common, cx: &Context<'_>) -> Vec<LinkId> {
    let is_spared =
        |it: &&Neighbour| !it.peer.is_builder || it.our_reliance == Some(Reliance::NotAtAll);
    let all = cx.strain.narrow_bytes.iter().flat_map(|_| common.neighbours.values());
    all.filter(is_spared).map(|neighbour| neighbour.peer.link).collect()
}

/// A fellow that does not rely on us as usual is narrow itself. Without enough others, there is no choice.
fn choose(
    round_trip: impl Fn(LinkId) -> Option<Duration>,
    common: &Common,
    now: Moment,
) -> Option<Vec<LinkId>> {
    let is_fit =
        |it: &&Neighbour| it.our_reliance.is_some() && it.their_reliance == Reliance::Partly;
    let mut fit = Vec::from_iter(common.neighbours.values().filter(is_fit).map(|it| it.peer.link));
    fit.sort_by_cached_key(|link| round_trip(*link).unwrap_or(Duration::MAX));
    let (nearest, others) = fit.split_at_mut_checked(NEAREST)?;
    others.sort_unstable();
    let turn = (now.as_micros() / TURN.as_micros() as u64).checked_rem(others.len() as u64)?;
    Some([nearest, &[others[turn as usize]][..]].concat())
}
