//! What is known of all the nodes at one moment, and what follows from it: which of them count, and
//! which tip is the gateway's.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bitcoin::hashes::Hash;
use ferro_chain::BlockHash;
use ferro_rpc::Identity;
use serde::Deserialize;
use tokio::time::Instant;

/// What the gateway needs of `getblockchaininfo`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Tip {
    /// Greater is more.
    #[serde(rename = "chainwork", with = "hex::serde")]
    pub work: [u8; 32],
    #[serde(rename = "bestblockhash")]
    pub hash: BlockHash,
    #[serde(rename = "blocks")]
    pub height: u32,
}

/// The rest of what it reads there.
#[derive(Deserialize)]
pub struct Info {
    #[serde(flatten)]
    pub tip: Tip,
    #[serde(default)]
    pub unjudged: u64,
    #[serde(default)]
    pub refused: u64,
    #[serde(default)]
    pub may_be_stale: bool,
    #[serde(default)]
    pub warnings: Vec<String>,
}

/// What is known of one node.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Standing {
    /// Whether it answers, has caught up with the chain, and meets no [`View::objection`].
    pub is_up: bool,
    /// How many times it has gone down.
    pub outages: u64,
    /// Whether it has been given all that another node holds, since it last came up.
    pub is_current: bool,
    /// Whether it was refilled from enough nodes to get back every package that it may have lost.
    /// Only then is a missing record there evidence of anything.
    pub is_complete: bool,
    /// Whether this run of it has ever been complete, by the word of a gateway with the same nodes.
    pub was_complete: bool,
    /// The nodes from which it has been refilled since it came up, and whether each was complete then.
    pub sources: BTreeMap<usize, bool>,
    /// Whether it may lack an acknowledged change that no debt stands for. It or the gateway has
    /// started, or its debts were paid by such nodes. It has not been given all of those changes since.
    pub is_unsound: bool,
    /// Whether it has been down, and no repair has made up for that. It may have missed another
    /// gateway's change, which leaves no debt here.
    pub was_away: bool,
    /// Whether it has records that it has yet to offer to its pool.
    pub is_filling: bool,
    /// Whether its events are being read.
    pub is_streaming: bool,
    /// Whether it has been heard ever since it was on the gateway's present tip.
    pub was_heard_on_tip: bool,
    /// Who last answered at its address. That outlasts an outage, so that a second address of the
    /// same node cannot take over and have its disk counted again.
    pub identity: Option<Identity>,
    /// Whether another address had led to the same node first.
    pub is_twin: bool,
    pub tip: Tip,
    /// Since when it has been up, and on another tip than the gateway's.
    pub behind_since: Option<Instant>,
    /// The least by which its clock is ahead of ours, or behind if negative.
    pub clock_offset_s: f64,
    /// Its own warnings that a package might not be saved.
    pub saving_troubles: Vec<String>,
    /// Whether it says that it has no peers. Then its pool hears of no rival.
    pub is_peerless: bool,
    /// Whether no builder has lately confirmed its tip.
    pub is_stale: bool,
    /// When it last came back from an outage, or found peers again.
    pub rejoined_at: Option<Instant>,
    /// The records that it is known to lack. Those not yet compared are not counted.
    pub missing: u64,
    /// Why its last repair did not give it all, if it did not.
    pub repair_error: Option<String>,
    /// The records that it has been given by repairs.
    pub repaired: u64,
}

/// Every node's standing, and the tip that all answers must come from.
#[derive(Clone, Debug)]
pub struct View {
    pub all: Vec<Standing>,
    /// The most work among the nodes that are up, and never less than has been shown.
    pub tip: Tip,
    /// How often that has moved to nodes that were not heard on the one before. They have nothing of
    /// it to undo, so their events do not take back what was told of it.
    pub jumps: u64,
    /// The last tip that any answer may have come from.
    shown: Tip,
    /// The network that those two are of.
    network: Option<u64>,
}

impl Default for Tip {
    /// Less than any chain has.
    fn default() -> Self {
        Self { work: [0; 32], hash: BlockHash::all_zeros(), height: 0 }
    }
}

impl Standing {
    /// It may come back with any disk.
    pub fn go_down(&mut self) {
        if self.is_up {
            (self.is_up, self.is_current, self.is_complete) = (false, false, false);
            self.sources.clear();
            self.outages += 1;
            self.was_away = true;
        }
    }
}

impl View {
    pub fn new(nodes: usize) -> Self {
        let (tip, shown) = Default::default();
        Self { all: vec![Standing::default(); nodes], tip, jumps: 0, shown, network: None }
    }

    /// Whether to believe node `index` about saved packages. One that has come back may lack records,
    /// and hold some that have ended. So until it is refilled, it is used only if no other answers.
    pub fn is_trusted(&self, index: usize) -> bool {
        let all = &self.all;
        all[index].is_up && (all[index].is_current || !all.iter().any(|it| it.is_current))
    }

    /// Whether the events of node `index` count.
    pub fn is_heard(&self, index: usize) -> bool {
        self.all[index].is_streaming && self.is_trusted(index) && !self.is_stuck(index)
    }

    /// Whether node `index` lacks changes that it cannot save, while another does not. It goes on telling
    /// of packages that have ended.
    pub fn is_stuck(&self, index: usize) -> bool {
        let fails = |it: &Standing| {
            (it.missing > 0 || it.repair_error.is_some()) && !it.saving_troubles.is_empty()
        };
        fails(&self.all[index]) && self.all.iter().any(|it| it.is_up && !fails(it))
    }

    /// Whether node `index` has every acknowledged change that no debt stands for.
    pub fn is_sound(&self, index: usize) -> bool {
        self.all[index].is_up && !self.all[index].is_unsound
    }

    pub fn is_on_tip(&self, index: usize) -> bool {
        self.all[index].tip == self.tip
    }

    /// Whether any node that is up is on the gateway's tip.
    pub fn is_served(&self) -> bool {
        self.all.iter().any(|it| it.is_up && it.tip == self.tip)
    }

    /// Whether `tip` may have been the gateway's at some moment since `start` was.
    pub fn was_tip_since(&self, start: Tip, tip: Tip) -> bool {
        tip == start || tip == self.tip || (start.work < tip.work && tip.work < self.tip.work)
    }

    /// Why node `index` counts as down, however well it answers.
    pub fn objection(&self, index: usize) -> Option<&'static str> {
        let Standing { identity, is_twin, .. } = self.all[index];
        if is_twin {
            return Some("it is the same node as another in the list, and one disk is not two");
        }
        identity
            .filter(|it| Some(it.network) != self.commonest_network())
            .map(|_| "its network file differs from the other nodes'")
    }

    /// Notes who has answered at the address of node `index`. Returns whether that is news.
    pub fn identify(&mut self, index: usize, identity: Identity) -> bool {
        let is_first = |(at, it): (usize, &Standing)| {
            at != index && !it.is_twin && it.identity.is_some_and(|it| it.key == identity.key)
        };
        let is_twin = self.all.iter().enumerate().any(is_first);
        let it = &mut self.all[index];
        if (it.identity, it.is_twin) == (Some(identity), is_twin) {
            return false;
        }
        if is_twin || !it.identity.is_some_and(|it| it.is_same_run(identity)) {
            it.go_down();
            (it.is_unsound, it.was_complete) = (true, false);
        }
        (it.identity, it.is_twin) = (Some(identity), is_twin);
        for index in 0..self.all.len() {
            if self.objection(index).is_some() {
                self.all[index].go_down();
            }
        }
        if let Some(network) = self.commonest_network()
            && self.network.replace(network) != Some(network)
        {
            self.shown = Tip::default();
        }
        true
    }

    /// Notes that a client is about to see something of `tip`.
    pub fn show(&mut self, tip: Tip) {
        if tip == self.tip || tip.work > self.shown.work {
            self.shown = tip;
        }
    }

    /// Goes by the standings as they are now. On a tie it keeps to the tip that it has.
    pub fn choose_tip(&mut self, now: Instant) {
        let is_believed = !self.lacks_votes();
        let tips = self.all.iter().filter(|it| it.is_up && is_believed).map(|it| it.tip);
        let best = tips.min_by_key(|it| (Reverse(it.work), *it != self.shown, *it != self.tip));
        let tip = best.filter(|it| it.work >= self.shown.work).unwrap_or(self.shown);
        let has_moved = std::mem::replace(&mut self.tip, tip) != tip;
        let tells =
            |at: usize| self.all[at].was_heard_on_tip && self.is_heard(at) && self.is_on_tip(at);
        self.jumps += u64::from(has_moved && !(0..self.all.len()).any(tells));
        for at in 0..self.all.len() {
            let was_there = self.is_on_tip(at) || (self.all[at].was_heard_on_tip && !has_moved);
            self.all[at].was_heard_on_tip = was_there && self.is_heard(at);
        }
        for it in &mut self.all {
            let is_behind = it.is_up && it.tip != self.tip;
            it.behind_since = is_behind.then(|| it.behind_since.unwrap_or(now));
        }
    }

    /// Whether fewer than half of the nodes have named the gateway's network. Those may be the
    /// strangers, so the gateway has no tip then.
    pub fn lacks_votes(&self) -> bool {
        let voters = self.all.iter().filter(|it| !it.is_twin).count();
        self.network.is_some_and(|network| 2 * self.votes(network) < voters)
    }

    fn votes(&self, network: u64) -> usize {
        self.named_networks().filter(|it| *it == network).count()
    }

    fn named_networks(&self) -> impl Iterator<Item = u64> {
        self.all.iter().filter(|it| !it.is_twin).filter_map(|it| Some(it.identity?.network))
    }

    /// The network that more nodes have named than any other. With a tie, nobody is believed.
    fn commonest_network(&self) -> Option<u64> {
        let best = self.named_networks().max_by_key(|it| self.votes(*it))?;
        self.named_networks()
            .all(|it| it == best || self.votes(it) < self.votes(best))
            .then_some(best)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tip(height: u8, branch: u8) -> Tip {
        Tip {
            work: [height; 32],
            hash: BlockHash::from_byte_array([branch; 32]),
            height: height.into(),
        }
    }

    /// Node `index` is up with this tip, or down. Returns the gateway's tip.
    fn set(view: &mut View, index: usize, tip: Option<Tip>) -> Tip {
        (view.all[index].is_up, view.all[index].tip) = (tip.is_some(), tip.unwrap_or_default());
        view.choose_tip(Instant::now());
        view.tip
    }

    fn objections(view: &View) -> Vec<bool> {
        (0..view.all.len()).map(|index| view.objection(index).is_some()).collect()
    }

    #[test]
    fn the_tip_is_the_first_with_most_work_and_falls_back_only_if_it_was_never_shown() {
        let mut view = View::new(3);
        assert_eq!(set(&mut view, 1, Some(tip(1, 1))), tip(1, 1));
        assert_eq!(set(&mut view, 0, Some(tip(1, 0))), tip(1, 1));
        view.show(tip(1, 1));
        assert_eq!(set(&mut view, 2, Some(tip(2, 2))), tip(2, 2));
        assert_eq!(set(&mut view, 2, None), tip(1, 1));
        set(&mut view, 2, Some(tip(2, 2)));
        view.show(tip(2, 2));
        assert_eq!((set(&mut view, 2, None), view.is_served()), (tip(2, 2), false));
        assert_eq!((set(&mut view, 0, Some(tip(2, 0))), view.is_served()), (tip(2, 0), true));
    }

    #[test]
    fn the_tip_jumps_when_the_only_node_on_it_falls_silent_and_then_goes_down() {
        let mut view = View::new(2);
        view.all.iter_mut().for_each(|it| it.is_streaming = true);
        (0..2).for_each(|index| _ = set(&mut view, index, Some(tip(1, 1))));
        let jumps = view.jumps;
        set(&mut view, 0, Some(tip(2, 2)));
        set(&mut view, 1, Some(tip(2, 3)));
        view.all[0].is_streaming = false;
        view.choose_tip(Instant::now());
        assert_eq!(view.jumps, jumps);
        set(&mut view, 0, None);
        assert_eq!(view.jumps, jumps + 1);
    }

    #[test]
    fn a_node_whose_repair_hangs_on_its_disk_is_stuck() {
        let mut view = View::new(2);
        (0..2).for_each(|index| _ = set(&mut view, index, Some(tip(1, 1))));
        view.all[0].missing = 1;
        assert!(!view.is_stuck(0));
        view.all[0].saving_troubles.push("packages cannot be saved to the disk".into());
        assert!(view.is_stuck(0));
    }

    #[test]
    fn a_stranger_that_answers_first_is_outvoted_and_its_chain_is_forgotten() {
        let (mut view, who) =
            (View::new(4), |network, key| Identity { network, key, run: 0, doubts: 0 });
        view.identify(0, who(9, [0; 32]));
        set(&mut view, 0, Some(tip(9, 9)));
        view.show(tip(9, 9));
        view.identify(1, who(1, [1; 32]));
        assert_eq!((objections(&view), view.all[0].is_up), (vec![true, true, false, false], false));
        // A twin has no vote.
        view.identify(2, who(1, [1; 32]));
        assert_eq!(objections(&view), [true, true, true, false]);
        view.identify(3, who(1, [3; 32]));
        assert_eq!(objections(&view), [true, false, true, false]);
        assert_eq!(set(&mut view, 1, Some(tip(2, 1))), tip(2, 1));
    }
}
