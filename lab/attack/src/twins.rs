//! Has a node verify the same 1,400 signatures again and again, for a few bytes each time.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::consensus::serialize;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Script, Tx};
use ferro_wire::{Contact, LinkId, Moment};

use super::Brief;
use super::doors::{MOST_INPUTS, REPLANT_GAP};
use super::intruder::{Hands, Tactic, Use, least_script};

/// The time for a bait to be pooled, and for a new link to earn the allowance for a push.
const SETTLING: Duration = Duration::from_secs(4);
/// About what it takes a node to judge all the packages that one bump wakes.
const BUMP_GAP: Duration = Duration::from_secs(7);
/// A node retries a package only so often, so it is pushed again after this many bumps.
const BUMPS_PER_PUSH: u32 = 6;

/// A transaction is pooled with a witness that is 8 bytes too heavy. Many links push its lighter
/// twin, with children that underpay and so are kept for later. Each small bump of the pooled child
/// then has all of them judged again.
#[derive(Default)]
pub(super) struct TwinSignatures {
    bait: Option<Bait>,
    /// When each link next pushes the twin.
    pushes: BTreeMap<LinkId, Moment>,
    children_made: u64,
}

struct Bait {
    light: Tx,
    /// Every fee is this many times what it would be at 1 sat/vB.
    price: u64,
    planted: Moment,
    after_blocks: u64,
    bumps: u64,
    next_bump: Moment,
}

impl Bait {
    fn plant(hands: &mut Hands) -> Self {
        let (coins, price) = (hands.coins(MOST_INPUTS), hands.sat_per_vbyte());
        let shape = |tx: TxBuilder| tx.script(Script::anchor()).fee_sat(96_000 * price);
        let signed = shape(hands.spend(coins.clone())).build();
        // Only a simulated signature takes filler, so the first input has one.
        let with_filler = |bytes| {
            let simulated = shape(TxBuilder::new(coins.clone())).witness_pad(bytes).build();
            let mut tx = signed.to_bitcoin();
            tx.input[0].witness = simulated.to_bitcoin().input.swap_remove(0).witness;
            Tx::decode(&serialize(&tx)).expect("only a witness has changed")
        };
        let bait = Self {
            light: with_filler(0),
            price,
            planted: hands.now,
            after_blocks: hands.blocks_seen,
            bumps: 0,
            next_bump: hands.now + SETTLING + SETTLING / 2,
        };
        let heavy = [with_filler(8), bait.child(1_000)];
        hands.tally.note("staked_sat", 97_000 * price);
        hands.links(Use::Attack).into_iter().for_each(|link| hands.push(link, &heavy));
        bait
    }

    fn child(&self, fee_sat: u64) -> Tx {
        let child = TxBuilder::new([Utxo::of(&self.light, 0)]).script(least_script());
        child.fee_sat(fee_sat * self.price).build()
    }
}

impl Tactic for TwinSignatures {
    /// One link to each victim plants and bumps, and so does one to a node that can pass that on.
    fn links(&self, brief: &Brief) -> Vec<(Contact, Use)> {
        let bumpers = brief.targets.iter().chain(brief.witnesses.last());
        let bumpers = bumpers.map(|node| (*node, Use::Attack));
        bumpers.chain(brief.crowd_at(&brief.targets, Use::Listen)).collect()
    }

    fn strike(&mut self, hands: &mut Hands) {
        let bumpers = hands.links(Use::Attack);
        let may_be_mined = |bait: &Bait| {
            bait.after_blocks < hands.blocks_seen && hands.now >= bait.planted + 2 * REPLANT_GAP
        };
        let has_planters = bumpers.len() > hands.brief.targets.len()
            || !bumpers.is_empty()
                && hands.tally.of("links_opened") > hands.brief.links_each as u64;
        if self.bait.as_ref().is_none_or(may_be_mined) && has_planters {
            self.bait = Some(Bait::plant(hands));
            self.pushes.clear();
        }
        let Some(bait) = &mut self.bait else { return };

        self.pushes.retain(|link, _| hands.is_open(*link));
        for link in hands.links(Use::Listen) {
            let due = self.pushes.entry(link).or_insert(bait.planted + SETTLING);
            if hands.now >= *due {
                *due = hands.now + SETTLING + BUMP_GAP * BUMPS_PER_PUSH;
                for _ in 0..2 {
                    self.children_made += 1;
                    let child = bait.child(100 + self.children_made % 800);
                    hands.tally.note("twins_pushed", 1);
                    hands.push(link, &[bait.light.clone(), child]);
                }
            }
        }
        if hands.now >= bait.next_bump {
            bait.next_bump = hands.now + BUMP_GAP;
            bait.bumps += 1;
            let bump = [bait.child(1_000 + 100 * bait.bumps)];
            hands.tally.note("staked_sat", 100 * bait.price);
            bumpers.into_iter().for_each(|link| hands.push(link, &bump));
        }
    }
}
