//! Attacks that make the relays' pools differ from the builders', with no dishonest builder.
//!
//! At one moment the builders get a *rival* that spends many coins, and the relays a *blocker* that
//! spends one of them. One has the better feerate and the other the greater fee, so neither can
//! replace the other. Junk that spends the rival's other coins then suits every relay and no builder,
//! and its fees are never paid.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ferro_actors::channel::{padded, paying};
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_wire::courier::{Answer, CourierMessage};
use ferro_wire::{Contact, LinkId, Message, Moment};

use super::Brief;
use super::intruder::{Hands, Tactic, Use};

/// What the junk of a flush pays, in sat/vB: more than the rescues that it is to keep out.
const FLUSH_RATE: u64 = 60;
/// What a rival pays that is meant to stay out of full blocks.
const PIN_RATE: u64 = 19;
/// The time for links to open, for a block to get around, or for a split to settle.
const PAUSE: Duration = Duration::from_secs(1);

/// What the junk is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    /// To cross every link for nothing: five versions of twenty transactions of 400 kB.
    FreeRelay,
    /// To fill the relays' pools. Each block confirms the rivals, and the attack starts again.
    Flush,
    /// The same, with rivals that pay much in all and too little for a full block.
    PinnedFlush,
}

pub(super) struct Split {
    goal: Goal,
    /// The blocks that had come before the last split.
    split_after_blocks: Option<u64>,
    next_move: Option<Moment>,
    /// The junk that is still to be sent, one wave at a time.
    waves: VecDeque<Vec<Tx>>,
    /// The links to builders that have refused a rival of the last split.
    refusing: BTreeSet<LinkId>,
    /// Whether a blocker has won its race to the builders. It has one signature to check, and a rival many.
    /// From then on the blockers wait until a builder has answered.
    has_lost: bool,
    blockers: Vec<Tx>,
}

/// One rival with its blocker, and the junk that it keeps from the builders.
struct Group {
    rival: TxBuilder,
    rival_rate: u64,
    blocker: Tx,
    waves: Vec<Vec<Tx>>,
}

impl Split {
    pub(super) fn new(goal: Goal) -> Self {
        let (split_after_blocks, next_move, waves, refusing, blockers) = Default::default();
        Self { goal, split_after_blocks, next_move, waves, refusing, has_lost: false, blockers }
    }

    fn split(&mut self, hands: &mut Hands) {
        let groups = match self.goal {
            Goal::FreeRelay => vec![free_relay(hands)],
            Goal::Flush => flush(99_000, 200, hands).map(|coins| cancelled(coins, hands)).collect(),
            Goal::PinnedFlush => {
                flush(30_000, 130, hands).map(|flush| pinned(&flush, hands)).collect()
            }
        };
        self.waves.clear();
        self.refusing.clear();
        self.blockers.clear();
        for Group { rival, rival_rate, blocker, waves } in groups {
            let fee_sat = rival_rate * u64::from(rival.vsize());
            let rival = [rival.fee_sat(fee_sat).build()];
            hands.tally.note("staked_sat", fee_sat);
            for link in hands.links(Use::Courier) {
                hands.hand_in(link, rival.clone().into());
            }
            self.blockers.push(blocker);
            if !self.has_lost {
                self.push_blockers(hands);
            }
            self.waves.resize(waves.len(), Vec::new());
            self.waves.iter_mut().zip(waves).for_each(|(all, wave)| all.extend(wave));
        }
    }

    fn push_blockers(&mut self, hands: &mut Hands) {
        for blocker in self.blockers.drain(..) {
            for link in hands.links(Use::Attack) {
                hands.push(link, std::slice::from_ref(&blocker));
            }
        }
    }
}

impl Tactic for Split {
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        let way_to = |node| if brief.is_builder(node) { Use::Courier } else { Use::Attack };
        brief.targets.iter().map(|node| (*node, way_to(*node))).collect()
    }

    /// If the blocker has reached most builders first, there is no split. The junk would then buy their
    /// blocks and rightly outbid the rescues, so it is held back, and the split is made again.
    fn intercept(&mut self, link: LinkId, message: Message, hands: &mut Hands) -> Option<Message> {
        if let Message::Courier(CourierMessage::Receipt(..)) = &message {
            self.push_blockers(hands);
        }
        if let Message::Courier(CourierMessage::Receipt(_, Answer::Refused(_))) = &message
            && self.goal == Goal::Flush
            && self.refusing.insert(link)
            && 2 * self.refusing.len() > hands.links(Use::Courier).len()
            && self.split_after_blocks.take().is_some()
        {
            self.has_lost = true;
            hands.tally.note("splits_lost", 1);
        }
        Some(message)
    }

    fn strike(&mut self, hands: &mut Hands) {
        // A pin outlasts blocks, so it is placed once.
        let blocks = if self.goal == Goal::PinnedFlush { 0 } else { hands.blocks_seen };
        let is_split = self.split_after_blocks == Some(blocks);
        if is_split && self.waves.is_empty() {
            return self.next_move = None;
        }
        if hands.now < *self.next_move.get_or_insert(hands.now + PAUSE) {
            return;
        }
        self.next_move = Some(hands.now + PAUSE);
        if !is_split {
            self.split_after_blocks = Some(blocks);
            return self.split(hands);
        }
        if !self.blockers.is_empty() {
            return self.push_blockers(hands);
        }
        // Each relay gets a share of the junk, and passes it on to all the others.
        let relays = hands.links(Use::Attack);
        let wave = self.waves.pop_front().unwrap_or_default();
        for (junk, link) in wave.into_iter().zip(relays.into_iter().cycle()) {
            hands.tally.note("junk_bytes", junk.size().into());
            hands.push(link, &[junk]);
        }
    }
}

fn free_relay(hands: &mut Hands) -> Group {
    // At most a tenth of a pool, so that the junk itself evicts little.
    let count = (hands.brief.pool_vbytes / 1_000_000).clamp(1, 20) as usize;
    let (coins, rate) = (hands.coins(count + 1), hands.sat_per_vbyte());
    let rival = hands.spend(coins.clone());
    let blocker =
        paying(hands.spend([coins[0].clone()]).pad(3 * rival.vsize() as usize), rate + 18);
    // A replacement pays for each byte, which is 4 sat/vB of witness.
    let version = |nth: u64| {
        let junk = |coin: &Utxo| {
            let junk = TxBuilder::new([coin.clone()]).witness_pad(395_000);
            let fee_sat = (rate + 4 * nth) * u64::from(junk.vsize());
            junk.fee_sat(fee_sat).build()
        };
        coins[1..].iter().map(junk).collect()
    };
    Group { rival, rival_rate: rate + 24, blocker, waves: (0..5).map(version).collect() }
}

/// The coins for a little more junk of this size than a relay's pool holds, in groups.
fn flush(junk_vbytes: u64, group: usize, hands: &mut Hands) -> std::vec::IntoIter<Vec<Utxo>> {
    let coins = hands.coins((hands.brief.pool_vbytes * 103 / 100 / junk_vbytes) as usize + 3);
    coins.chunks(group).map(<[Utxo]>::to_vec).collect::<Vec<_>>().into_iter()
}

fn cancelled(mut coins: Vec<Utxo>, hands: &mut Hands) -> Group {
    let waves = junk(&coins, 99_000, hands);
    let spare = hands.coin();
    coins.push(spare.clone());
    let rival = hands.spend(coins);
    let blocker = paying(hands.spend([spare]).pad(2 * rival.vsize() as usize), FLUSH_RATE + 2);
    Group { rival, rival_rate: FLUSH_RATE + 3, blocker, waves }
}

/// Each piece of junk pays less in all than the pin, so the first can serve as the blocker.
fn pinned(coins: &[Utxo], hands: &mut Hands) -> Group {
    let blocker = padded(hands.spend([coins[0].clone()]), 29_000);
    let (rival, waves) =
        (padded(hands.spend(coins.to_vec()), 99_000), junk(&coins[1..], 30_000, hands));
    Group { rival, rival_rate: PIN_RATE, blocker: paying(blocker, FLUSH_RATE + 2), waves }
}

/// A first wave that is a little cheaper, so that its eviction raises the floor, and then the rest.
fn junk(coins: &[Utxo], vbytes: u32, hands: &Hands) -> Vec<Vec<Tx>> {
    let wave = |coins: &[Utxo], rate| {
        let junk = |coin: &Utxo| paying(padded(hands.spend([coin.clone()]), vbytes), rate);
        coins.iter().map(junk).collect()
    };
    let (first, rest) = coins.split_at(coins.len().div_ceil(20));
    vec![wave(first, FLUSH_RATE), wave(rest, FLUSH_RATE + 1)]
}
