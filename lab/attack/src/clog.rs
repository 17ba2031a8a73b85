//! Gets an honest node blamed, by its own peers, for junk that it forwards.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_wire::{Contact, Moment};

use super::Brief;
use super::intruder::{Hands, Tactic, Use, least_script};

/// The transactions of a heap, at the usual strength: ten for each idle link.
const JUNK_PER_IDLE_LINK: usize = 10;
const MAX_JUNK: usize = 1_400;
/// Junk is carried at once. The blocker is heavier and is only pushed, and so travels slowly.
const JUNK_FILLER_BYTES: usize = 24_000;
const BLOCKER_FILLER_BYTES: usize = 40_000;
/// The spoiler's lead on the blocker: long enough to be verified, and too short to be passed on.
const LEAD: Duration = Duration::from_millis(60);
/// The time for both to be pooled, after which the heap follows.
const SETTLING: Duration = Duration::from_millis(500);
/// The spoiler and the blocker race each other, so the race is run again and again on fresh coins.
const RACE_GAP: Duration = Duration::from_secs(15);

/// The last target is a wallet's node, and the others are its next hops. They get one *spoiler*,
/// and it gets a *blocker*, which keeps the spoiler out of its pool. Then it gets a heap of heavy
/// transactions that each conflict with the spoiler. It forwards them, and the next hops refuse them
/// all. Idle links at those hops shrink its share of their patience.
#[derive(Default)]
pub(super) struct PushClog {
    /// Made ahead, since signing them takes longer than the race.
    ready: Option<(Tx, Vec<Tx>)>,
    /// What the wallet's node is still to get, and when.
    heap: VecDeque<(Moment, Tx)>,
    next_race: Option<Moment>,
}

impl Tactic for PushClog {
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        let racers = brief.targets.iter().map(|node| (*node, Use::Listen));
        racers.chain(brief.crowd_at(brief.next_hops(), Use::Attack)).collect()
    }

    fn strike(&mut self, hands: &mut Hands) {
        let Some(&wallet) = hands.brief.targets.last() else { return };
        let Some(&to_wallet) = hands.links_to(wallet, Use::Listen).first() else { return };
        while let Some((_, junk)) = self.heap.pop_front_if(|(due, _)| *due <= hands.now) {
            hands.tally.note("junk_bytes", junk.size().into());
            let is_blocker = junk.size() as usize > BLOCKER_FILLER_BYTES;
            if is_blocker {
                hands.push(to_wallet, &[junk])
            } else {
                hands.carry(to_wallet, &[junk])
            }
        }
        if hands.now < *self.next_race.get_or_insert(hands.now + Duration::from_secs(1)) {
            return;
        }
        let Some((spoiler, heap)) = self.ready.take() else {
            self.ready = Some(prepare(hands));
            self.next_race = Some(hands.now + Duration::from_millis(500));
            return;
        };
        for link in hands.links(Use::Listen).into_iter().filter(|link| *link != to_wallet) {
            hands.push(link, std::slice::from_ref(&spoiler));
        }
        let times = [LEAD].into_iter().chain(std::iter::repeat(LEAD + SETTLING));
        self.heap = times.map(|delay| hands.now + delay).zip(heap).collect();
        self.next_race = Some(hands.now + RACE_GAP);
    }
}

/// The spoiler, and the junk from the blocker on.
/// The junk has the better feerate and the spoiler the greater fee, so neither replaces the other.
fn prepare(hands: &mut Hands) -> (Tx, Vec<Tx>) {
    let coins = hands.coins((JUNK_PER_IDLE_LINK * hands.brief.links_each).min(MAX_JUNK));
    let junk = |(nth, coin): (usize, &Utxo)| {
        let junk = TxBuilder::new([coin.clone()]).script(least_script());
        let junk =
            junk.witness_pad(if nth == 0 { BLOCKER_FILLER_BYTES } else { JUNK_FILLER_BYTES });
        let fee_sat = hands.fee_sat(&junk) * 21 / 20;
        junk.fee_sat(fee_sat).build()
    };
    let heap = coins.iter().enumerate().map(junk).collect();
    let spoiler = hands.spend(coins);
    let fee_sat = hands.fee_sat(&spoiler);
    hands.tally.note("staked_sat", fee_sat);
    (spoiler.fee_sat(fee_sat).build(), heap)
}
