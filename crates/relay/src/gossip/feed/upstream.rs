//! Whom a relay follows, and for how long.
//!
//! What a peer says of its distance only decides who is asked first. It keeps its follower only while fresh stamps of a
//! builder come, audits find little that it has left out, and the pool takes nearly all that it sends.

use std::time::Duration;

use ferro_wire::gossip::feed::{FeedMessage, MAX_PATH, Stamp};
use ferro_wire::gossip::{Magnitude, Package};
use ferro_wire::{LinkId, Moment};

use super::audits::AUDITED_BY;
use super::backlog::{Arrival, OLDEST};
use super::misses::Misses;
use super::{Parting, budget};
use crate::Budget;
use crate::gossip::marks::Way;
use crate::gossip::{Context, Gossip, PassCause, UNASKED};

/// A stamp counts for this long.
const FRESH_FOR: Duration = Duration::from_secs(2);
/// An upstream that has been stale for this long is left, if there is another, and after the second span in any case.
/// A crowded host stalls for seconds, and all the relays below it would otherwise change places each time.
const PATIENCE: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(20)];
/// Offers go on for this long after the first stamp, until the neighbours have told of all that came before it.
const OVERLAP: Duration = Duration::from_millis(1_500);
/// After a tick that is this late, the node has this long to read the stamps that have waited for it.
const STALL: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(500));
/// By how much a root's clock may fall behind ours with each stamp.
const DRIFT: Duration = Duration::from_millis(2);
/// What an upstream may waste at once.
const WASTED_BYTES: u64 = 8 << 20;
/// What a stamp counts as among wasted bytes, so that an upstream cannot have thousands verified.
const STAMP_BYTES: u64 = 4 << 10;
/// Audits still name what came before an upstream's time, or before a floor fell, for this long.
const AUDITS_TRAIL: Duration = Duration::from_secs(8);
/// A feed that says it trails by the first of these is a last resort. At the second it is left, if there is a prompt one.
const LAGGING: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(5)];
const LAGGING_HOPS: u8 = 64;
/// A node that is short of time waits this long for a stale upstream, since the fault may be its own.
const OVERLOADED_PATIENCE: Duration = Duration::from_secs(6);
/// A second failed audit within this time is a siege, which lasts for half as long.
const SIEGE: Duration = Duration::from_secs(60);
/// For how long a peer with no strike is not asked again. Each strike makes that four times longer, up to this many.
const SHUNNING: (Duration, u32) = (Duration::from_millis(2_500), 4);

pub(super) struct Following {
    /// This node's name in paths.
    name: u32,
    pub(super) upstream: Option<Upstream>,
    /// Our former followers may still claim a feed until then, so only peers with at most these hops are asked.
    descendants: (Moment, u8),
    audit_failed_at: Option<Moment>,
    pub(super) besieged_until: Moment,
}

pub(super) struct Upstream {
    pub(super) link: LinkId,
    since: Moment,
    fresh_until: Moment,
    /// Whether the last tick found that past.
    is_stale: bool,
    /// When its first stamp came.
    began_at: Moment,
    /// Its last stamp, and when that would have come if it had been as quick as the quickest.
    last: Option<(Box<Stamp>, Moment)>,
    /// What that said of the backlogs above us, and what we last said with our own.
    lag: (Duration, Duration),
    /// Until then it may have shed what it was too far behind to judge, which is not withholding.
    excused_until: Moment,
    /// Whether our followers have yet to get that.
    has_news: bool,
    /// The highest floor lately, ours or the feed's, and until when that counts.
    highest_floor: (Magnitude, Moment),
    waste: Budget,
    /// The link's total of wasted bytes, as far as it has been charged or forgiven.
    charged_bytes: u64,
    pub(super) misses: Misses,
}

impl Following {
    pub(super) fn new(name: u32) -> Self {
        let (upstream, descendants, audit_failed_at, besieged_until) = Default::default();
        Self { name, upstream, descendants, audit_failed_at, besieged_until }
    }

    pub(super) fn link(&self) -> Option<LinkId> {
        self.upstream.as_ref().map(|upstream| upstream.link)
    }

    pub(super) fn hops(&self) -> Option<u8> {
        let (stamp, _) = self.upstream.as_ref()?.last.as_ref()?;
        Some(stamp.path.len() as u8 + 1)
    }

    pub(super) fn is_stale(&self) -> bool {
        self.upstream.as_ref().is_some_and(|upstream| upstream.is_stale)
    }

    /// By its own word, the upstream has brought all that its root had then.
    pub(super) fn brought_until(&self) -> Option<Moment> {
        let (stamp, due_at) = self.upstream.as_ref()?.last.as_ref()?;
        Some(due_at.earlier_by(lag_of(stamp)))
    }

    /// Our hops, if our stamps are fresh and their paths have room for this node. A lag counts as many more.
    pub(super) fn hops_to_give(&self) -> Option<u8> {
        let hops = self.hops().filter(|hops| usize::from(*hops) <= MAX_PATH && !self.is_stale())?;
        Some(hops + if self.upstream.as_ref()?.lag.1 > LAGGING[0] { LAGGING_HOPS } else { 0 })
    }

    pub(super) fn remove_peer(&mut self, link: LinkId) {
        self.upstream.take_if(|upstream| upstream.link == link);
    }

    /// The least feerate that the feed can be left to bring to a pool with this floor.
    pub(super) fn fed_from(&mut self, floor: Magnitude, now: Moment) -> Magnitude {
        let Some(Upstream { last: Some((stamp, _)), began_at, highest_floor, .. }) =
            &mut self.upstream
        else {
            return Magnitude::MAX;
        };
        if stamp.floor.max(floor) >= highest_floor.0 || now >= highest_floor.1 {
            *highest_floor = (stamp.floor.max(floor), now + AUDITS_TRAIL);
        }
        match stamp.floor {
            _ if now < *began_at + OVERLAP => Magnitude::MAX,
            higher if higher > floor => Magnitude(higher.0.saturating_add(1)),
            _ => Magnitude(0),
        }
    }

    /// The upstream should have brought whatever an audit now names above this feerate.
    pub(super) fn answers_above(&self, now: Moment) -> Magnitude {
        let upstream = self.upstream.as_ref().filter(|it| now - it.began_at >= AUDITS_TRAIL);
        let above = |Magnitude(floor)| Magnitude(floor.max(1) - 1);
        upstream.map_or(Magnitude::MAX, |upstream| above(upstream.highest_floor.0))
    }

    /// The stamp for our followers, once for each that has come. Our own backlog is `lag` old.
    pub(super) fn take_stamp(&mut self, floor: Magnitude, lag: Duration) -> Option<Box<Stamp>> {
        let upstream = self.upstream.as_mut()?;
        upstream.lag.1 = upstream.lag.0 + lag;
        let (stamp, _) =
            upstream.last.as_ref().filter(|_| std::mem::take(&mut upstream.has_news))?;
        let mut stamp = Some(stamp.clone()).filter(|stamp| stamp.path.len() < MAX_PATH)?;
        stamp.path.push(self.name);
        stamp.floor = stamp.floor.max(floor);
        stamp.lag_tenths = (upstream.lag.1.as_millis() / 100).try_into().unwrap_or(u8::MAX);
        Some(stamp)
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        let upstream = self.upstream.as_ref().filter(|upstream| !upstream.is_stale);
        upstream.map_or(Moment::NEVER, |upstream| upstream.fresh_until)
    }
}

impl Upstream {
    pub(super) fn has_news(&self) -> bool {
        self.has_news
    }

    /// Takes the link's total of wasted bytes, and says whether that is within its allowance.
    pub(super) fn charge(&mut self, wasted_bytes: u64, now: Moment) -> bool {
        let bytes = wasted_bytes.saturating_sub(self.charged_bytes);
        self.charged_bytes += bytes;
        self.waste.try_spend(bytes, now)
    }

    /// A block has overtaken this much of the backlog, which may now be a waste through no fault of the upstream.
    pub(super) fn forgive(&mut self, bytes: u64, wasted_bytes: u64) {
        self.charged_bytes = self.charged_bytes.max(wasted_bytes + bytes);
    }

    /// Stamps must keep pace with our own clock, so neither a recording nor a slow trickle stays fresh.
    fn hear(&mut self, stamp: Box<Stamp>, now: Moment) {
        let due_at = match &self.last {
            Some((last, _)) if last.builder == stamp.builder && last.millis >= stamp.millis => {
                return;
            }
            Some((last, at)) if last.builder == stamp.builder => {
                let step = Duration::from_millis(stamp.millis - last.millis).min(now - *at);
                now.min(*at + step + DRIFT)
            }
            _ => now,
        };
        self.lag.0 = lag_of(&stamp);
        if self.lag.0 > OLDEST / 2 {
            self.excused_until = now + OLDEST;
        }
        self.began_at = self.began_at.min(now);
        self.fresh_until = self.fresh_until.max(due_at + FRESH_FOR);
        (self.last, self.has_news) = (Some((stamp, due_at)), true);
    }
}

impl Gossip {
    /// Queues the upstream's packages, unless its stamp ends it.
    pub(super) fn handle_batch(
        &mut self,
        packages: Vec<Package>,
        stamp: Option<Box<Stamp>>,
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        let Following { name, upstream, .. } = &mut self.feed.following;
        let now = cx.clock.now;
        let Some(upstream) = upstream else { return Ok(()) };
        if packages.iter().any(Package::is_empty) {
            return Err("an empty package in a batch");
        }
        let (link, backlog) = (upstream.link, &mut self.feed.backlog);
        for package in packages {
            backlog.fresh.push(Arrival { link, at: now, package });
        }
        // Offers would cost more, and so would fetching what the audits name of this.
        if let Some(until) = backlog.shed(now) {
            self.feed.inbox.forget_audits(until + AUDITED_BY);
            self.common.stats.sheddings += 1;
        }
        let parting = match stamp {
            Some(stamp) if !stamp.is_genuine(cx.roots.params) => return Err("a forged stamp"),
            Some(stamp) if stamp.path.contains(name) => Some(Parting::Stale),
            Some(_) if !upstream.waste.try_spend(STAMP_BYTES, now) => Some(Parting::Junk),
            stamp => {
                stamp.into_iter().for_each(|stamp| upstream.hear(stamp, now));
                None
            }
        };
        match parting {
            Some(parting) => self.leave_upstream(parting, cx),
            None => self.end_slice(cx),
        }
        Ok(())
    }

    /// Says whether the upstream is to be left, at a tick that may itself be late.
    pub(super) fn review_upstream(
        &mut self,
        late_by: Duration,
        cx: &Context<'_>,
    ) -> Option<Parting> {
        let now = cx.clock.now;
        let (other, is_behind) = (self.best_candidate(now), self.downloads.is_short_of_time(now));
        let hops = other.and_then(|link| self.feed.members[&link].standing.hops);
        let has_prompt_other = hops.is_some_and(|hops| hops < LAGGING_HOPS);
        let brought_until = self.feed.following.brought_until().unwrap_or(now);
        let upstream = self.feed.following.upstream.as_mut()?;
        if late_by > STALL.0 && !upstream.is_stale {
            upstream.fresh_until = upstream.fresh_until.max(now + STALL.1);
        }
        upstream.is_stale = now >= upstream.fresh_until;
        let marks = &self.common.inventory.marks;
        let was_brought = |key| Some(marks.way(key, cx.pool.tx(key)?).is_some_and(Way::is_brought));
        let judged_until = self.feed.backlog.judged_until().min(brought_until);
        let patience = match upstream.last {
            Some(_) if other.is_none() => PATIENCE[1],
            Some(_) if is_behind => OVERLOADED_PATIENCE,
            Some(_) => PATIENCE[0],
            None => Duration::ZERO,
        };
        let parting = match () {
            () if now >= upstream.fresh_until + patience => Parting::Stale,
            () if !cx.is_ready => Parting::Blameless,
            () if upstream.is_stale => return None,
            () if upstream.lag.0 > LAGGING[1] && has_prompt_other && !is_behind => Parting::Late,
            () => match upstream.misses.review(was_brought, judged_until)? {
                Parting::Withholding if now < upstream.excused_until => Parting::Late,
                parting => parting,
            },
        };
        // Audits bring what a late one has yet to, and cost less than offers.
        (parting != Parting::Late || has_prompt_other).then_some(parting)
    }

    /// Looks for what the backlog has shed, once there is time.
    pub(super) fn catch_up_on_shed(&mut self, now: Moment) {
        let has_time = self.feed.backlog.fresh.is_empty() && self.downloads.slice_bytes() > 0;
        if let Some(link) = self.feed.following.link().filter(|_| has_time)
            && std::mem::take(&mut self.feed.backlog.has_shed)
        {
            self.sync.note_missed(link, PassCause::Dropped, now);
        }
    }

    /// The other neighbour that is nearest to a root. Strangers are left out, or anyone could be it.
    fn best_candidate(&self, now: Moment) -> Option<LinkId> {
        let (feed, (until, hops)) = (&self.feed, self.feed.following.descendants);
        let most_hops = if now < until { hops } else { u8::MAX };
        let ranks = feed.members.iter().filter_map(|(&link, member)| {
            let neighbour = &self.common.neighbours[&link];
            let hops = member.standing.hops.filter(|hops| *hops <= most_hops)?;
            let is_fit = !neighbour.is_stranger()
                && !feed.followers.contains(link)
                && feed.following.link() != Some(link)
                && now >= member.shunned_until;
            let hops = if neighbour.peer.is_builder { 0 } else { hops.max(1) };
            let round_trip = self.sync.round_trip(link).unwrap_or(Duration::MAX);
            is_fit.then_some((member.strikes, hops, round_trip, link))
        });
        ranks.min().map(|(.., link)| link)
    }

    /// Asks that one, if we follow none.
    pub(super) fn choose_upstream(&mut self, cx: &mut Context<'_>) {
        let now = cx.clock.now;
        if self.feed.following.upstream.is_some() {
            return;
        }
        let Some(link) = self.best_candidate(now) else { return };
        cx.outbox.send(link, FeedMessage::Follow(true));
        self.feed.following.upstream = Some(Upstream {
            link,
            since: now,
            fresh_until: now + FRESH_FOR,
            is_stale: false,
            began_at: Moment::NEVER,
            last: None,
            lag: Default::default(),
            excused_until: Moment::START,
            has_news: false,
            highest_floor: Default::default(),
            waste: budget((UNASKED.chosen.0, WASTED_BYTES), now),
            charged_bytes: self.common.neighbours[&link].stats.wasted_bytes,
            misses: Misses::new(now),
        });
    }

    /// Returns to offers, unless the node is short of time. Our own followers stay, since another upstream is usually found before they notice.
    pub(super) fn leave_upstream(&mut self, parting: Parting, cx: &mut Context<'_>) {
        let (following, now) = (&mut self.feed.following, cx.clock.now);
        if let Some(hops) = following.hops().filter(|_| self.feed.followers.count() > 0) {
            following.descendants = (now + FRESH_FOR, hops);
        }
        let Some(Upstream { link, since, .. }) = following.upstream.take() else { return };
        let (strikes, name) = match parting {
            Parting::Blameless => (0, "blameless"),
            Parting::Stale => (1, "stale"),
            Parting::Late => (1, "late"),
            Parting::Junk => (2, "junk"),
            Parting::Withholding => (3, "withholding"),
        };
        if parting == Parting::Withholding
            && following.audit_failed_at.replace(now).is_some_and(|at| now - at < SIEGE)
        {
            following.besieged_until = now + SIEGE / 2;
        }
        if let Some(member) = self.feed.members.get_mut(&link) {
            let former = if now - since < SIEGE { member.strikes } else { 0 };
            member.strikes = (former + strikes).min(SHUNNING.1);
            member.shunned_until = now + SHUNNING.0 * 4_u32.pow(member.strikes);
        }
        if strikes > 1 && self.feed.backlog.forget(link) {
            self.sync.note_missed(link, PassCause::Dropped, now);
        }
        tracing::debug!(link = link.0, why = name, "left the feed");
        *self.common.stats.partings.entry(name).or_default() += 1;
        cx.outbox.send(link, FeedMessage::Follow(false));
        self.tell_standing(cx);
        self.ticker.wake(now);
    }
}

fn lag_of(stamp: &Stamp) -> Duration {
    Duration::from_millis(100 * u64::from(stamp.lag_tenths))
}
