//! A node that a lost block keeps apart from the others: they cannot follow its branch, or it cannot leave it.
//!
//! The only way out is to give up the coins, and make them again along their chain. The other blocks stay, but
//! what they confirmed is undone. So the node does it only on the word of those who can give it another chain, and
//! otherwise leaves it to the operator. A lost block that they have built on costs nothing.

use std::time::Duration;

use ferro_chain::{HeaderId, Loss};
use ferro_relay::peers::Trust;
use ferro_wire::Moment;

use super::peer_tips::PeerTip;
use super::{Action, Context, Readiness};

/// How long a peer that has the block gets to show it.
const SHOWING: Duration = Duration::from_secs(3);
/// If the tip waits for the block, peers that have left it are asked too, and get this long to send it.
const SENDING: Duration = Duration::from_secs(10);
/// A disk that is away for less than this is not taken for a bad one. The block is tried again meanwhile,
/// by the tip or by the peers that want it.
const OUTAGE: Duration = Duration::from_secs(300);
const POLL_PERIOD: Duration = Duration::from_millis(300);
/// Lost blocks that are looked at. Peers ask for the lowest that they lack, so that one is found first.
const MOST_LOST: usize = 64;

impl Readiness {
    /// Restarts the node if it has been isolated for long enough, and says when to look again.
    pub(super) fn review_lost_block(&mut self, cx: &Context<'_>) -> Moment {
        let (now, lost) = (cx.clock.now, cx.chain.lost_bodies(MOST_LOST));
        let patience =
            lost.into_iter().filter_map(|block| Some((self.patience_for(cx, block)?, block))).min();
        let since = &mut self.isolated_since;
        let Some((patience, block)) = patience else {
            *since = Moment::NEVER;
            return Moment::NEVER;
        };
        *since = now.min(*since);
        if now >= *since + patience {
            *since = Moment::NEVER;
            let why = "a block is lost that no peer has, and the others have gone on without it";
            let error = cx.chain.give_up(why, &[block]);
            tracing::error!(%error, "starting again");
            self.actions.push_back(Action::Restart);
        }
        now + POLL_PERIOD
    }

    /// How long to wait for this block, if the chain is to be given up otherwise.
    fn patience_for(&self, cx: &Context<'_>, block: HeaderId) -> Option<Duration> {
        let (tips, is_stuck) = (cx.all_tips(), cx.chain.awaits_lost_body());
        let is_isolated = is_stuck && self.has_a_way_round(cx, block, &tips)
            || self.is_only_ours(cx, block, &tips);
        is_isolated.then(|| match cx.chain.loss_of(block) {
            Some(Loss::MayPass) => OUTAGE,
            _ if is_stuck => SENDING,
            _ => SHOWING,
        })
    }

    /// Whether a named node can give us as much as the tip is heading for.
    fn has_a_way_round(&self, cx: &Context<'_>, block: HeaderId, tips: &[PeerTip]) -> bool {
        tips.iter().any(|peer| self.keeps_chain_without(cx, peer, block, cx.best_height()))
    }

    /// Whether no peer whose word counts may have this block, and builders go on without it, having had all that
    /// comes before. It takes two where there are two, so that one cannot lie. A sole builder has no rival
    /// to yield to.
    fn is_only_ours(&self, cx: &Context<'_>, block: HeaderId, tips: &[PeerTip]) -> bool {
        let tree = cx.chain.tree();
        let may_have = |peer: &PeerTip| peer.tip.is_none_or(|tip| tree.leads_to(block, tip));
        let goes_on = |peer: &&PeerTip| {
            peer.is_builder && self.keeps_chain_without(cx, peer, block, tree[block].height() - 1)
        };
        tips.iter().filter(goes_on).count() >= cx.other_builders().clamp(1, 2)
            && !tips.iter().any(|peer| peer.counts() && may_have(peer))
    }

    fn keeps_chain_without(
        &self,
        cx: &Context<'_>,
        peer: &PeerTip,
        block: HeaderId,
        min_height: u32,
    ) -> bool {
        let tree = cx.chain.tree();
        let will_do = |tip: HeaderId| {
            tree[tip].height() >= min_height
                && !tree[tip].is_invalid()
                && !tree.leads_to(block, tip)
        };
        peer.trust == Trust::Named
            && peer.is_ready
            && peer.is_whole
            && peer.tip.is_some_and(will_do)
    }
}
